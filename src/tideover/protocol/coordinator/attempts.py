"""Counts the crashes, hangs and unwarned losses since the job last advanced, and ends the job.

The counts are in the commit log, since the fault may also kill every coordinator. See
journal/giving-up-by-progress.md.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.records import FailedAttempts, Outcome

MAX_ATTEMPTS = 3
# A program that fails whenever it saves passes the step of its last failure, but commits nothing.
MAX_ATTEMPTS_WITHOUT_COMMIT = 6
# For each group. Reclaims spread over the groups, and a loss of many nodes counts once for each.
MAX_LOSS_COUNT = 12
_KILL_ADVICE = "Check whether the system kills the nodes for lack of memory or disk space"


@dataclass(eq=False)
class Attempts:
    """Keeps `Log.failed_attempts`."""

    _environment: Environment
    _members: Members
    _log: Log
    _map: RankMap
    _termination: Termination
    _progress_count: int | None = None  # In the last round, if the ranks ran.
    _resumed_at: float = -math.inf  # That of the plan in the last round.

    @property
    def failure_count(self) -> int:
        """The crashes and hangs since the job last advanced."""
        return self._log.failed_attempts.failure_count

    def count_failure(self, message: str, *, is_hang: bool) -> bool:
        """Count a crash or a hang. Return False if the job ends for it."""
        state, cut_number = self._log.failed_attempts, self._get_cut_number()
        state = replace(
            state,
            failure_count=state.failure_count + 1,
            failed_step=max(state.failed_step, self._map.get_job_step()),
            first_cut_number=state.first_cut_number if state.failure_count else cut_number,
            has_hang=state.has_hang or is_hang,
            commit_failure_count=state.commit_failure_count + 1,
            last_cut_number=cut_number,
        )
        self._log.set_failed_attempts(state)
        if state.failure_count >= MAX_ATTEMPTS:
            reason = f"{MAX_ATTEMPTS} attempts"
        elif state.commit_failure_count >= MAX_ATTEMPTS_WITHOUT_COMMIT:
            reason = f"{MAX_ATTEMPTS_WITHOUT_COMMIT} attempts with no new checkpoint"
        else:
            return True
        self._termination.end_job(Outcome("failed", f"giving up after {reason}: {message}"))
        return False

    def count_losses(self, groups: Sequence[int], reason: str, advice: str = _KILL_ADVICE) -> None:
        """Count that the nodes of `groups`, if there are any, are lost unexpectedly."""
        if not groups:
            return
        state = self._reset_loss_counts(self._log.failed_attempts)
        counts = Counter(state.loss_counts) + Counter(groups)
        # If the loss revokes commits, every attempt makes them again.
        cut_number = max(state.loss_cut_number, self._get_cut_number())
        self._log.set_failed_attempts(
            replace(state, loss_counts=dict(counts), loss_cut_number=cut_number)
        )
        group, count = counts.most_common(1)[0]
        if count >= MAX_LOSS_COUNT:
            rank = self._environment.parameters.list_ranks(group)[0]
            message = (
                f"giving up after {count} nodes of group {group} (rank {rank}) were lost "
                f"with no new checkpoint: {reason}. {advice}"
            )
            self._termination.end_job(Outcome("failed", message))

    def count_missing_groups(self) -> None:
        """Count the groups that the adopted plan lacks, after the loss of a coordinator."""
        state = self._reset_loss_counts(self._log.failed_attempts)
        groups = [group for group, route in enumerate(self._map.plan.routes) if route is None]
        if state.is_unwarned or not state.loss_counts:
            self.count_losses(groups, "the coordinator stopped answering")

    def reset_passed_counts(self) -> None:
        """Reset the counts if the job has advanced. Call this once in each round."""
        state = self._log.failed_attempts
        if self._resumed_at != self._map.resumed_at:
            self._resumed_at = self._map.resumed_at
            state = self._note_restore(state)
        if state != FailedAttempts():
            self._log.set_failed_attempts(self._reset_loss_counts(self._reset_failures(state)))

    def record_counts(self) -> None:
        """Append the counts if they have changed and the log is free."""
        log, own = self._log, self._members.by_node.get(self._environment.leader.node_id)
        if log.failed_attempts.loss_counts:
            hosts = (own, *map(self._map.get_owner, self._environment.groups))
            is_unwarned = all(member is not None and member.is_safe for member in hosts)
            log.set_failed_attempts(replace(log.failed_attempts, is_unwarned=is_unwarned))
        has_changed = log.failed_attempts != (log.tail.failed_attempts or FailedAttempts())
        if has_changed and log.pending is None and own and not own.state.is_store_unreachable:
            log.append(log.tail.with_failed_attempts())

    def _get_cut_number(self) -> int:
        newest = self._log.tail.newest_commit
        return newest.cut_number if newest else 0

    def _reset_loss_counts(self, state: FailedAttempts) -> FailedAttempts:
        """A lost node's last sample is old, so its step does not tell where the fault is."""
        if self._get_cut_number() <= state.loss_cut_number:
            return state
        return replace(
            state, loss_counts={}, loss_cut_number=0, is_unwarned=False, restored_cut_number=None
        )

    def _note_restore(self, state: FailedAttempts) -> FailedAttempts:
        """While revoked commits are repeated, one that has outlasted a loss is progress."""
        cut_number, highest = self._get_cut_number(), state.restored_cut_number
        if cut_number >= state.loss_cut_number or (highest is not None and cut_number <= highest):
            return state
        if highest is not None:
            state = replace(state, loss_counts={}, is_unwarned=False)
        return replace(state, restored_cut_number=cut_number)

    def _reset_failures(self, state: FailedAttempts) -> FailedAttempts:
        """One step or one commit more proves nothing: either may precede the fault."""
        cut_number, is_running = self._get_cut_number(), self._map.header.state == "running"
        if cut_number != state.last_cut_number:
            state = replace(state, commit_failure_count=0, last_cut_number=0)
        if not state.failure_count:
            return state
        previous_count = self._progress_count
        self._progress_count = count = self._map.count_progress() if is_running else None
        has_moved = count is not None and previous_count is not None and count > previous_count
        # The commits of a hung program have the hang too.
        has_commits = cut_number > state.first_cut_number + 1 and (has_moved or not state.has_hang)
        if has_commits or (is_running and self._map.get_job_step() > state.failed_step + 1):
            self._progress_count = None
            return replace(
                state, failure_count=0, failed_step=0, first_cut_number=0, has_hang=False
            )
        return replace(state, first_cut_number=min(state.first_cut_number, cut_number))
