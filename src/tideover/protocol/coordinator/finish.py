"""What follows the commit of the ranks' exit: the final output."""

from dataclasses import dataclass, field
from typing import Literal

from tideover.protocol import history
from tideover.protocol.cache import OUTDATED_OUTPUT_MESSAGE
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.save_requests import SaveRequests
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.records import Commit, Outcome


@dataclass(eq=False)
class Finish:
    """The output directories are captured after all ranks have exited, committed and published."""

    _environment: Environment
    _members: Members
    _log: Log
    _map: RankMap
    _checkpoints: Checkpoints
    _takeovers: Takeovers
    _save_requests: SaveRequests
    _transfers: Transfers
    _termination: Termination
    _inventory: Inventory
    _published_groups: dict[str, set[int]] = field(default_factory=dict)
    _are_instances_kept: bool = False

    def is_flush_skipped(self) -> bool:
        """Return whether the user does without the final state, and the job is going to finish."""
        newest, outcome = self._log.tail.newest_commit, self._termination.outcome
        return (
            self._environment.parameters.skips_final_flush
            and (newest is not None and newest.is_final)
            and (outcome is None or outcome.state == "finished")
            and not self._save_requests.needs_flush()
        )

    def finish_ranks(self, final_commit: Commit) -> None:
        """Capture the output directories, once every instance has the state of `final_commit`."""
        self._takeovers.cancel_all()
        self._takeovers.suspend_all()
        if not (self._checkpoints.attempt and self._checkpoints.attempt.is_output):
            self._checkpoints.release_ranks()
        is_idle = self._checkpoints.attempt is None and self._log.pending is None
        if is_idle and self._have_all_exited():
            self._checkpoints.start_output(final_commit)
            self._environment.output.append(history.PhaseStarted(phase="final_output"))

    def must_remove_instances(self, output_commit: Commit | None) -> bool:
        """Keep them during the publication, whose damaged chunks their caches can repair.

        Nothing moves or restores them then, so any fault or notice ends them all.
        """
        were_kept, state = self._are_instances_kept, self._map.header.state
        self._are_instances_kept = (
            output_commit is not None
            and state == "running"
            and self._termination.outcome is None
            and self._have_all_exited()
            and not self._takeovers.by_group
            and all(
                (owner := self._map.get_owner(group)) and owner.is_safe and not owner.is_suspected
                for group in self._environment.groups
            )
        )
        is_publishing = were_kept or output_commit is not None
        return is_publishing and state != "waiting" and not self._are_instances_kept

    def find_publishable_output(self) -> Commit | None:
        """Return the recorded output commit if every group of it is published or held.

        Return None while the steps must be repeated because the final state is lost.
        """
        commit, pending = self._log.tail.output, self._log.pending
        if commit is None or (pending is not None and pending.output != commit):
            return None
        if (checkpoint_id := commit.checkpoint_id) in self._inventory.unusable_ids:
            return None
        published = self._published_groups.setdefault(checkpoint_id, set())
        for member in self._members.by_node.values():
            published.update(key[1] for key in member.state.published if key[0] == checkpoint_id)
        is_publishable = all(
            group in published or self._members.list_holders((checkpoint_id, group), digest)
            for group, digest in enumerate(commit.digests)
        )
        newest = self._log.tail.newest_commit
        has_final_commit = newest is not None and newest.is_final
        is_complete = has_final_commit or self._environment.parameters.skips_final_flush
        return commit if is_publishable and is_complete else None

    def lacks_final_state(self) -> bool:
        """Return whether the store must get the final state before the job may finish."""
        return self._describe_final_state() == "flushing"

    def is_stop_publishing(self) -> bool:
        """Return whether a stop waits for its files in `output/`. A node's fault ends that."""
        newest, environment = self._find_stop_commit(), self._environment
        if newest is None:
            return False
        owners = list(map(self._map.get_owner, environment.groups))
        own_member = self._members.by_node.get(environment.leader.node_id)
        can_publish = all(
            item and item.is_safe and not item.state.is_store_unreachable
            for item in (own_member, *owners)
        )
        return can_publish and any(
            item and item.state.published_commit_id != newest.checkpoint_id for item in owners
        )

    def report_unconfirmed_publication(self) -> None:
        """Call before a stop's record. After a rollback, an owner may have nothing to publish."""
        if (newest := self._find_stop_commit()) is None:
            return
        is_confirmed = self._map.header.state == "running" and all(
            owner and owner.state.published_commit_id == newest.checkpoint_id
            for owner in map(self._map.get_owner, self._environment.groups)
        )
        if not is_confirmed:
            self._environment.output.append(history.Problem(message=OUTDATED_OUTPUT_MESSAGE))

    def order_publication(self, commit: Commit) -> None:
        """Publish the output commit, and finish the job when all of it is published."""
        published = self._published_groups[commit.checkpoint_id]
        for group, digest in enumerate(commit.digests):
            if group not in published:
                self._transfers.publish((commit.checkpoint_id, group), digest)
        if len(published) == len(commit.digests) and self._termination.outcome is None:
            self._termination.end_job(Outcome("finished"))
            self._environment.output.append(history.OutputCompleted(self._describe_final_state()))

    def _find_stop_commit(self) -> Commit | None:
        """Return the commit whose files a stop publishes."""
        newest = self._log.tail.newest_commit
        is_stopped = self._termination.outcome == Outcome("stopped")
        return newest if is_stopped and newest and not newest.is_final else None

    def _have_all_exited(self) -> bool:
        generation = self._map.header.generation
        return all(
            item and item.has_exited and item.generation == generation
            for item in self._map.list_instances()
        )

    def _describe_final_state(self) -> Literal["stored", "flushing", "skipped"]:
        newest = self._log.tail.newest_commit
        if newest is not None and newest.is_final and newest.level == "store":
            return "stored"
        return "skipped" if self._environment.parameters.skips_final_flush else "flushing"
