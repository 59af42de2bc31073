"""Turns failed ranks, hangs, deadlocks and broken links into a recovery or a diagnosis."""

import math
from collections import Counter
from dataclasses import dataclass, field

from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.departures import Departures
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.loss_bound import LossBound
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap, is_restorable
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.stalled_links import find_stalled_groups
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.identifiers import NO_EPOCH, Epoch, parse_epoch
from tideover.protocol.messages import LinkFailure, Progress
from tideover.protocol.records import Outcome

MAX_ATTEMPTS = 3
# A program that fails whenever it saves passes the step of its last failure, but commits nothing.
MAX_ATTEMPTS_WITHOUT_COMMIT = 6
# Set-up and the code after job.run may take this many step timeouts.
OUTSIDE_STEP_TIMEOUTS = 6
# A replacement moves to an idle node after this multiple of the measured set-up, plus two failure
# timeouts, which a user raises for an overloaded machine, but at least this slack.
REPLAY_TIME_FACTOR = 4
MIN_REPLAY_SLACK_SECONDS = 10.0
# A link's failures count together if they are at most this many failure timeouts apart.
LINK_MEMORY_TIMEOUTS = 10


def describe_exhausted_attempts(step_failure_count: int, commit_failure_count: int) -> str | None:
    """Return why the job must stop, given its failures at one step and since one commit."""
    if step_failure_count >= MAX_ATTEMPTS:
        return f"giving up after {MAX_ATTEMPTS} attempts"
    if commit_failure_count >= MAX_ATTEMPTS_WITHOUT_COMMIT:
        return f"giving up after {MAX_ATTEMPTS_WITHOUT_COMMIT} attempts with no new checkpoint"
    return None


@dataclass(eq=False)
class Failures:
    """Watches the instances and the links between their nodes."""

    _environment: Environment
    _members: Members
    _log: Log
    _costs: Costs
    _map: RankMap
    _hosts: Hosts
    _departures: Departures
    _checkpoints: Checkpoints
    _takeovers: Takeovers
    _recovery: Recovery
    _termination: Termination
    _loss_bound: LossBound
    stall_eviction_count: int = 0
    _attempt_count: int = 0
    _failed_step: int = 0
    _failure_epoch: Epoch = NO_EPOCH
    _slow_replay_count: int = 0
    _failure_counts: Counter[int] = field(default_factory=Counter)  # By the committed step.
    _signalled_groups: set[tuple[str, int]] = field(default_factory=set)
    _busy_since: dict[tuple[str, str, int], float] = field(default_factory=dict)
    _stall: tuple[object, float] | None = None
    _broken_links: dict[LinkFailure, float] = field(default_factory=dict)
    _link_failed_at: dict[frozenset[str], float] = field(default_factory=dict)
    _stalled_links: set[frozenset[str]] = field(default_factory=set)

    def set_stall_eviction_count(self, count: int) -> None:
        """Set the number of evictions for stalled links since the newest committed step."""
        self.stall_eviction_count = count

    def note_pause(self) -> None:
        """Restart the timers after the coordinator's own process was suspended."""
        self._busy_since.clear()
        self._stall = None

    def detect_failures(self, *, is_sampling: bool) -> None:
        """Act on failed ranks and, with `is_sampling`, on hung and deadlocked ones."""
        is_running = self._map.header.state == "running"
        if is_running and self._attempt_count and self._map.get_job_step() > self._failed_step + 1:
            self._attempt_count = 0
        self._check_broken_links()
        self._check_failures()
        self._check_exit_balance()
        if not is_sampling:
            return
        self._check_hangs()
        self._checkpoints.restart_if_missed()
        self._check_deadlock()

    def handle_link_failure(self, member: Member, failure: LinkFailure) -> None:
        """Roll back if a current rank connection broke. Evict one end if the link fails again."""
        peer = self._members.by_node.get(failure.peer_node_id)
        if peer is None:
            return
        if failure.generation is not None:
            if self._termination.outcome is not None or not self._is_current(failure):
                return
            self._broken_links.setdefault(failure, self._environment.now)
        if peer is not member and not peer.is_quarantined and not member.is_quarantined:
            self._count_link_failure(member, peer)

    def _check_broken_links(self) -> None:
        """A dying node's rank connections break just before its loss is seen, so wait for it."""
        for failure, time in list(self._broken_links.items()):
            if not self._is_current(failure):
                del self._broken_links[failure]
            elif self._environment.now - time >= self._environment.parameters.heartbeat_seconds:
                del self._broken_links[failure]
                reason = f"a rank's connection to {failure.peer_node_id} is broken"
                if failure.instance_id == failure.peer_instance_id:
                    reason = f"a process of the model on {failure.peer_node_id} has ended"
                self._recovery.roll_back(reason)

    def _is_current(self, failure: LinkFailure) -> bool:
        """A route changes at a hold, with no message in flight, so old connections may break."""
        if failure.generation != self._map.header.generation:
            return False
        routed_ids = self._map.routed_ids
        is_reporter_routed = failure.instance_id is None or failure.instance_id in routed_ids
        return is_reporter_routed and failure.peer_instance_id in routed_ids

    def _count_link_failure(self, member: Member, peer: Member) -> None:
        now, timeout = self._environment.now, self._environment.parameters.failure_timeout_seconds
        self._link_failed_at = {
            link: time
            for link, time in self._link_failed_at.items()
            if now - time < LINK_MEMORY_TIMEOUTS * timeout
        }
        link = frozenset((member.node_id, peer.node_id))
        first_failed_at = self._link_failed_at.setdefault(link, now)
        if now - first_failed_at < timeout or peer.heard_at <= first_failed_at + timeout / 2:
            return
        self._evict_one_end(member, peer)

    def _evict_one_end(self, member: Member, peer: Member) -> None:
        """Links to nodes that are evicted already count too, in case that was the wrong end."""
        links = self._stalled_links.union(self._link_failed_at)
        counts = Counter(node_id for link in links for node_id in link)
        leader_id = self._environment.leader.node_id
        evicted = max(
            (peer, member), key=lambda item: (counts[item.node_id], item.node_id != leader_id)
        )
        self.evict_node(
            evicted, f"the link between {member.node_id} and {peer.node_id} keeps failing"
        )

    def evict_node(self, member: Member, reason: str) -> None:
        """Replace the member's instances, and dismiss it once its bundles are saved."""
        self._departures.quarantine_nodes((member.node_id,))
        self._environment.report_problem(f"evicting {member.node_id}: {reason}")
        if self._termination.outcome is None:
            self._recovery.remove_node(member, reason)

    def _check_failures(self) -> None:
        crashes: dict[int, str] = {}
        interruptions: dict[int, str] = {}
        for group, instance in enumerate(self._map.list_instances()):
            owner = self._map.get_owner(group) if instance and instance.failure else None
            if instance is None or (owner and owner.state.fault):  # `NodeFaults` acts on that.
                continue
            failure = instance.failure
            if failure is None:
                if self._map.header.state == "restoring" and not is_restorable(instance):
                    self._recovery.relaunch("ranks have left job.run or not yet reached it")
                    return
            elif failure.kind in ("error", "divergence", "inexact"):
                self._termination.end_job(Outcome("failed", failure.message))
                return
            elif failure.kind == "no_step":
                if not self._recovery.repeat_last_steps():
                    self._termination.end_job(Outcome("failed", failure.message))
                return
            elif failure.kind == "mismatch":
                self._recovery.relaunch(
                    f"a rank could not replay earlier communication calls: {failure.message}"
                )
                return
            elif failure.kind == "interrupted":
                interruptions[group] = failure.message
            else:
                crashes[group] = failure.message
        if crashes:
            self._retry(next(iter(crashes.values())), tuple(crashes))
        elif interruptions:
            reason = next(iter(interruptions.values()))
            self._recovery.restart_instances(reason, tuple(interruptions))

    def _check_exit_balance(self) -> None:
        """No rank sees a message that arrives after its exit."""
        if not self._recovery.is_returning or self._termination.outcome is not None:
            return
        balances = [item.exit_balance if item else None for item in self._map.list_instances()]
        if None not in balances and (count := sum(filter(None, balances))):
            message = (
                f"{count} message(s) that ranks sent after job.run were not received. Receive "
                "every message, and make the same collective calls on all ranks"
            )
            self._termination.end_job(Outcome("failed", message))

    def _check_hangs(self) -> None:
        previous, self._busy_since = self._busy_since, {}
        for group, route in self._hosts.list_all_routes():
            instance = self._members.get_instance(route)
            progress = self._members.get_progress(route)
            if instance is None or progress is None or not progress.busy_ranks:
                continue
            # A model that waits for a paused rank inside its own MPI library appears to be busy.
            if instance.phase == "running" and self._loss_bound.is_waiting:
                continue
            marker = (route.instance_id, instance.phase, progress.step)
            since = self._busy_since[marker] = previous.get(marker, self._environment.now)
            is_replay = instance.phase == "starting" and instance.generation is None
            if is_replay and self._is_replay_overdue(self._environment.now - since):
                self._slow_replay_count += 1
                self.evict_node(
                    self._members.by_node[route.node_id],
                    f"its ranks have not finished set-up in {self._environment.now - since:.0f} s",
                )
                return
            # No default can tell a long step from an endless loop, so only a fixed one ends it.
            if progress.is_computing and not self._environment.parameters.is_step_timeout_fixed:
                if not is_replay:
                    del self._busy_since[marker]
                continue
            timeout = self._compute_step_timeout()
            location = f"in step {progress.step}"
            if instance.phase in ("starting", "finishing"):
                timeout *= OUTSIDE_STEP_TIMEOUTS
                location = (
                    "in set-up or step 0" if instance.phase == "starting" else "after job.run"
                )
            if self._environment.now - since > timeout:
                message = (
                    f"rank(s) {', '.join(map(str, progress.busy_ranks))} made no progress "
                    f"{location} for {timeout:g} s (raise --step-timeout if that is normal)"
                )
                self._hosts.exclude_instance(route.instance_id)
                if self._takeovers.is_standby(group, route):
                    self._takeovers.discard_standby(group, message, may_retry=True)
                else:
                    self._retry(message, (group,))
                return

    def _compute_step_timeout(self) -> float:
        """The default knows nothing of the program, so it adapts to steps that are merely slow."""
        parameters = self._environment.parameters
        if parameters.is_step_timeout_fixed:
            return parameters.step_timeout_seconds
        seconds = max(parameters.step_timeout_seconds, 2 * self._costs.highest.longest_step_seconds)
        return math.ldexp(seconds, self._attempt_count)

    def _is_replay_overdue(self, elapsed_seconds: float) -> bool:
        """The timeout doubles with each eviction, in case set-up is now slow on every node."""
        setup_seconds = self._costs.highest.setup_seconds
        slack_seconds = 2 * self._environment.parameters.failure_timeout_seconds
        timeout = REPLAY_TIME_FACTOR * setup_seconds + max(MIN_REPLAY_SLACK_SECONDS, slack_seconds)
        is_late = setup_seconds > 0 and elapsed_seconds > timeout * 2**self._slow_replay_count
        return is_late and bool(self._hosts.list_spares())

    def _check_deadlock(self) -> None:
        header, cut = self._map.header, self._checkpoints.get_cut()
        samples: list[Progress] = []
        is_at_limit = self._loss_bound.is_waiting or (cut is not None and cut.step is None)
        if header.state in ("launching", "running") and not is_at_limit:
            samples = [item for item in self._map.list_samples() if item and not item.busy_ranks]
        calls = [call for sample in samples for call in sample.blocked_calls]
        if len(samples) < self._environment.parameters.group_count or not calls:
            self._stall = None
            return
        marker = (header.epoch, samples)
        if self._stall is None or self._stall[0] != marker:
            self._stall = (marker, self._environment.now)
        # Every node has confirmed its sample by then, or has been removed.
        if (
            self._environment.now - self._stall[1]
            < 2 * self._environment.parameters.failure_timeout_seconds
        ):
            return
        self._stall = None
        if pairs := find_stalled_groups(samples):
            self._handle_stalled_links(pairs)
            return
        description = "; ".join(calls[:8]) + ("; ..." if calls[8:] else "")
        if sum(sample.in_flight_balance for sample in samples):
            self._retry(f"messages between ranks do not arrive: {description}", ())
            return
        self._termination.end_job(
            Outcome(
                "failed",
                f"deadlock: no rank can continue and no message is in flight. {description}. "
                "All ranks must make the same collective calls, receive each message in the step "
                "in which it is sent, and end at the same step",
            )
        )

    def _handle_stalled_links(self, pairs: list[tuple[int, int]]) -> None:
        """Roll back, which opens new connections. Evict one end of a link that stalls again.

        The network is at fault if replacing more nodes than the job has brought no commit.
        """
        ends = {
            frozenset((sender.node_id, receiver.node_id)): (sender, receiver)
            for pair in pairs
            if (sender := self._map.get_owner(pair[0]))
            and (receiver := self._map.get_owner(pair[1]))
        }
        repeated = [link for link in ends if link in self._stalled_links]
        self._stalled_links.update(ends)
        reason = f"data between {' and '.join(sorted(next(iter(ends))))} does not arrive"
        if not repeated:
            self._recovery.roll_back(reason)
        elif self.stall_eviction_count < self._environment.parameters.group_count + MAX_ATTEMPTS:
            self.stall_eviction_count += 1
            self._evict_one_end(*ends[repeated[0]])
        else:
            message = (
                f"giving up after {self.stall_eviction_count} evictions with no new checkpoint: "
                f"{reason}; check the network's MTU"
            )
            self._termination.end_job(Outcome("failed", message))

    def _is_in_failed_attempt(self, group: int) -> bool:
        """Return whether the group's instance predates the last failure, and has not run since."""
        instance = self._map.list_instances()[group]
        return (
            instance is not None
            and parse_epoch(instance.instance_id) < self._failure_epoch
            and instance.generation != self._map.header.generation
        )

    def _attribute_to_notice(self, group: int) -> bool:
        """SIGTERM to all processes of a node explains one failure of each of its groups."""
        owner = self._map.get_owner(group)
        if owner is None or owner.state.notice_seconds is None:
            return False
        is_first = (owner.node_id, group) not in self._signalled_groups
        self._signalled_groups.add((owner.node_id, group))
        return is_first

    def _retry(self, message: str, lost_groups: tuple[int, ...]) -> None:
        """Roll back, unless the job has failed too often at one step or since one commit."""
        counted_groups = [group for group in lost_groups if not self._attribute_to_notice(group)]
        if lost_groups and all(map(self._is_in_failed_attempt, counted_groups)):
            self._environment.report_problem(message)
            self._recovery.roll_back(message, lost_groups)
            return
        self._failure_epoch = self._environment.create_epoch()
        commit = self._log.tail.newest_commit
        committed_step = commit.step if commit else 0
        self._failure_counts[committed_step] += 1
        previous_step = self._failed_step if self._attempt_count else 0
        self._failed_step = max(self._map.get_job_step(), previous_step)
        self._attempt_count += 1
        commit_failure_count = self._failure_counts[committed_step]
        if reason := describe_exhausted_attempts(self._attempt_count, commit_failure_count):
            self._termination.end_job(Outcome("failed", f"{reason}: {message}"))
        else:
            self._environment.report_problem(message)
            self._recovery.roll_back(message, lost_groups)
