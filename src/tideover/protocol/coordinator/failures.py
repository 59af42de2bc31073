"""Turns failed ranks, hangs, deadlocks and broken links into a recovery or a diagnosis."""

import math
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from tideover.protocol.coordinator.attempts import MAX_ATTEMPTS, Attempts
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.departures import Departures
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.load_failures import LoadFailures
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.stalled_links import find_stalled_groups, find_undelivered_groups
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.identifiers import NO_EPOCH, Epoch, parse_epoch
from tideover.protocol.messages import Failure, LinkFailure, Progress
from tideover.protocol.records import Outcome
from tideover.protocol.steps import Stage

# Set-up, the code after job.run, a load and a capture may take this many step timeouts.
OUTSIDE_STEP_TIMEOUTS = 6
# A load that uses neither the CPU nor the store moves to a spare after at least this time.
MIN_IDLE_LOAD_SECONDS = 20.0
# A link's failures count together if they are at most this many failure timeouts apart.
LINK_MEMORY_TIMEOUTS = 10
# After this many failure timeouts every node has confirmed its sample, or has been removed.
STALL_TIMEOUTS = 2


def _describe_hang(progress: Progress, busy_seconds: float, timeout_seconds: float) -> str | None:
    location = f"in step {progress.step}"
    if progress.stage in (Stage.SETUP, Stage.RETURNED):
        timeout_seconds *= OUTSIDE_STEP_TIMEOUTS
        location = "in set-up or step 0" if progress.stage == Stage.SETUP else "after job.run"
    if busy_seconds <= timeout_seconds:
        return None
    return (
        f"rank(s) {', '.join(map(str, progress.busy_ranks))} made no progress {location} for "
        f"{timeout_seconds:g} s (raise --step-timeout if that is normal)"
    )


@dataclass(eq=False)
class Failures:
    """Watches the instances and the links between their nodes."""

    _environment: Environment
    _members: Members
    _attempts: Attempts
    _costs: Costs
    _map: RankMap
    _hosts: Hosts
    _departures: Departures
    _checkpoints: Checkpoints
    _takeovers: Takeovers
    _recovery: Recovery
    _termination: Termination
    stall_eviction_count: int = 0
    _failure_epoch: Epoch = NO_EPOCH
    _load_failures: dict[int, LoadFailures] = field(default_factory=dict)  # By group.
    _signalled_groups: set[tuple[str, int]] = field(default_factory=set)
    _busy_seconds: dict[object, float] = field(default_factory=dict)
    _sampled_at: float = math.inf
    _stall: tuple[object, float] | None = None
    _broken_links: dict[LinkFailure, float] = field(default_factory=dict)
    _link_failed_at: dict[frozenset[str], float] = field(default_factory=dict)
    _stalled_links: set[frozenset[str]] = field(default_factory=set)

    def set_stall_eviction_count(self, count: int) -> None:
        """Set the number of evictions for stalled links since the newest committed step."""
        self.stall_eviction_count = count

    def note_pause(self) -> None:
        """Restart the timers after the coordinator's own process was suspended."""
        self._busy_seconds.clear()
        self._stall = None

    def detect_failures(self, *, is_sampling: bool) -> None:
        """Act on failed ranks and, with `is_sampling`, on hung and deadlocked ones."""
        self._forget_load_failures()
        self._check_broken_links()
        self._check_failures()
        self._check_standbys()
        if not is_sampling:
            return
        self._check_hangs()
        self._check_drain()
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
                self._recovery.roll_back(reason)

    def _is_current(self, failure: LinkFailure) -> bool:
        """A route changes at a hold, with drained links, so old connections may break."""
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
        reason = f"the link between {member.node_id} and {peer.node_id} keeps failing"
        if self._termination.outcome is None:
            advice = "Check that no firewall separates the nodes"
            self._attempts.count_losses(self._map.list_groups(evicted), reason, advice)
        self.evict_node(evicted, reason)

    def evict_node(self, member: Member, reason: str) -> None:
        """Replace the member's instances, and dismiss it once its bundles are saved."""
        self._departures.quarantine_nodes((member.node_id,))
        self._environment.report_problem(f"evicting {member.node_id}: {reason}")
        if self._termination.outcome is None:
            self._recovery.remove_node(member, reason)

    def _check_failures(self) -> None:
        crashes: dict[int, Failure] = {}
        for group, instance in enumerate(self._map.list_instances()):
            failure = instance.failure if instance else None
            owner = self._map.get_owner(group) if failure else None
            if failure is None or (owner and owner.state.fault):  # `NodeFaults` acts on that.
                continue
            if failure.is_in_load and owner and self._replace_loader(group, owner, failure):
                return
            if failure.kind == "error":
                self._termination.end_job(Outcome("failed", failure.message))
                return
            crashes[group] = failure
        if crashes:
            failure = min(crashes.values(), key=lambda item: item.is_cause_removed)
            self._retry(failure.message, tuple(crashes), is_counted=not failure.is_cause_removed)

    def _check_standbys(self) -> None:
        for group, takeover in list(self._takeovers.by_group.items()):
            standby = self._members.get_instance(takeover.target)
            if standby and standby.failure and not takeover.is_speculative:
                member = self._members.by_node[takeover.target.node_id]
                if member.is_safe and member.state.fault is None:
                    self._replace_standby(group, member, standby.failure)

    def _forget_load_failures(self) -> None:
        for group, failures in list(self._load_failures.items()):
            instance = self._map.list_instances()[group]
            is_new = instance is not None and instance.instance_id != failures.routed_id
            if instance and is_new and instance.phase == "running":
                del self._load_failures[group]

    def _record_load_failure(self, group: int, member: Member, failure: Failure) -> bool:
        """Return whether another attempt on `member` is useless."""
        failures = self._load_failures.setdefault(group, LoadFailures(self._environment.now))
        route = self._map.plan.routes[group]
        return failures.record_failure(member.node_id, failure, route.instance_id if route else "")

    def _evict_or_give_up(self, group: int, member: Member, message: str) -> None:
        """A checkpoint that no node can load would fail the job at its next loss."""
        failures = self._load_failures[group]
        if failures.is_exhausted(self._hosts.list_spares()):
            reason = f"giving up after {failures.node_count} attempts on different nodes"
            self._termination.end_job(Outcome("failed", f"{reason}: {message}"))
        else:
            self.evict_node(member, message)

    def _replace_loader(self, group: int, member: Member, failure: Failure) -> bool:
        """Return False if the routed instance's failed load counts as any other failure.

        A job that has lost a node waits for a suitable one, as it does for any.
        """
        is_unsuitable = self._record_load_failure(group, member, failure)
        is_replacement = failure.is_first_load and self._map.header.state == "restoring"
        if not is_unsuitable or not (is_replacement or self._hosts.list_spares()):
            return False
        self._evict_or_give_up(group, member, f"group {group} does not load: {failure.message}")
        return True

    def _replace_standby(self, group: int, member: Member, failure: Failure) -> None:
        self._takeovers.release_standby(group)
        message = f"a replacement for group {group} has failed: {failure.message}"
        if not failure.is_cause_removed and self._record_load_failure(group, member, failure):
            self._evict_or_give_up(group, member, message)
        else:
            self._environment.report_problem(message)

    def _check_hangs(self) -> None:
        """No default can tell a long step from an endless loop, so only a fixed timeout ends it."""
        now, is_fixed = self._environment.now, self._environment.parameters.is_step_timeout_fixed
        elapsed_seconds, self._sampled_at = max(0.0, now - self._sampled_at), now
        previous, self._busy_seconds = self._busy_seconds, {}
        is_waiting_for_store = self._map.is_waiting_for_store()
        progress_count = self._map.count_progress() if is_fixed else 0
        failure_timeout = self._environment.parameters.failure_timeout_seconds
        idle_timeout = max(MIN_IDLE_LOAD_SECONDS, STALL_TIMEOUTS * failure_timeout)
        for group, route in self._hosts.list_all_routes():
            instance = self._members.get_instance(route)
            progress = self._members.get_progress(route)
            if instance is None or progress is None:
                continue
            timeout, message, is_hang = self._compute_step_timeout(), None, False
            if progress.is_awaited and (is_fixed or not progress.is_computing):
                marker: object = (route.instance_id, instance.phase, instance.cut)
                seconds = previous.get(marker, -elapsed_seconds)
                seconds += 0.0 if is_waiting_for_store else elapsed_seconds
                self._busy_seconds[marker] = seconds
                reason = f"the sandbox of group {group} has not answered for {seconds:.0f} s"
                is_overdue = seconds > OUTSIDE_STEP_TIMEOUTS * timeout
                is_idle = instance.phase == "loading" and not progress.is_computing
                is_stuck = is_overdue or (is_idle and seconds > idle_timeout)
                if is_stuck and self._evict_stuck_node(route.node_id, reason):
                    return
                message = reason if is_overdue else None
            has_steps = (progress.stage or progress.step) and not progress.is_in_post
            if is_fixed and progress.busy_ranks and has_steps:
                count = progress.step if progress.stage else progress_count
                marker = (route.instance_id, instance.generation, progress.stage, count)
                seconds = previous.get(marker, -elapsed_seconds)
                seconds += 0.0 if progress.is_stopped or is_waiting_for_store else elapsed_seconds
                self._busy_seconds[marker] = seconds
                if message is None:
                    message, is_hang = _describe_hang(progress, seconds, timeout), True
            if message is not None:
                self._hosts.exclude_instance(route.instance_id)
                if self._takeovers.is_standby(group, route):
                    member = self._members.by_node[route.node_id]
                    self._replace_standby(group, member, Failure("crash", message))
                else:
                    self._retry(message, (group,), is_hang=is_hang)
                return

    def _evict_stuck_node(self, node_id: str, reason: str) -> bool:
        """Return False if there is no spare, or if other nodes have been no better."""
        if not self._hosts.list_spares() or self.stall_eviction_count >= MAX_ATTEMPTS:
            return False
        self.stall_eviction_count += 1
        self.evict_node(self._members.by_node[node_id], reason)
        return True

    def _compute_step_timeout(self) -> float:
        """The default knows nothing of the program, so it adapts to steps that are merely slow."""
        parameters = self._environment.parameters
        if parameters.is_step_timeout_fixed:
            return parameters.step_timeout_seconds
        seconds = max(parameters.step_timeout_seconds, 2 * self._costs.highest.longest_step_seconds)
        return math.ldexp(seconds, self._attempts.failure_count)

    def _check_drain(self) -> None:
        """The frozen job's bytes in flight must keep falling."""
        cut = self._checkpoints.attempt.cut if self._checkpoints.attempt else None
        if cut is None or cut.phase != "freeze" or not cut.positions or cut.is_drained:
            return
        timeout = STALL_TIMEOUTS * self._environment.parameters.failure_timeout_seconds
        if self._environment.now - cut.changed_at > timeout:
            if pairs := find_stalled_groups(list(filter(None, self._map.list_samples()))):
                self._handle_stalled_links(pairs)
            else:
                self._retry("the bytes in flight between the ranks do not arrive", ())

    def _check_deadlock(self) -> None:
        header, samples = self._map.header, list(filter(None, self._map.list_samples()))
        is_stopped = any(item.is_stopped or item.is_waiting_for_store for item in samples)
        if header.state != "running" or is_stopped or not self._map.is_blocked():
            self._stall = None
            return
        if not self._map.has_lock_wait():  # Then only threads that may call MPI matter.
            samples = [replace(item, idle_switch_count=None) for item in samples]
        marker, now = (header.epoch, samples), self._environment.now
        if self._stall is None or self._stall[0] != marker:
            self._stall = (marker, now)
        timeout = STALL_TIMEOUTS * self._environment.parameters.failure_timeout_seconds
        if now - self._stall[1] < timeout:
            return
        self._stall = None
        if pairs := find_stalled_groups(samples) or find_undelivered_groups(samples):
            self._handle_stalled_links(pairs)
            return
        if any(sample.traffic is None for sample in samples):
            return
        calls = [call for sample in samples for call in sample.blocked_calls]
        description = "; ".join(calls[:8]) + ("; ..." if calls[8:] else "")
        advice = "All ranks must make the same collective calls, and end at the same step"
        if self._map.has_lock_wait():
            advice = "The holder of a file lock must not wait for a rank that waits for that lock"
        message = f"deadlock: no rank can continue and no message is in flight. {description}"
        self._termination.end_job(Outcome("failed", f"{message}. {advice}"))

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

    def _retry(
        self,
        message: str,
        lost_groups: tuple[int, ...],
        *,
        is_hang: bool = False,
        is_counted: bool = True,
    ) -> None:
        """Roll back, unless the job has failed too often since it last advanced."""
        counted_groups = [group for group in lost_groups if not self._attribute_to_notice(group)]
        # A service manager may also stop a node because its rank has died.
        signalled_groups = [group for group in lost_groups if group not in counted_groups]
        self._attempts.count_losses(signalled_groups, message)
        if lost_groups and all(map(self._is_in_failed_attempt, counted_groups)):
            self._environment.report_problem(message)
            self._recovery.roll_back(message, lost_groups)
            return
        self._failure_epoch = self._environment.create_epoch()
        if not is_counted or self._attempts.count_failure(message, is_hang=is_hang):
            self._environment.report_problem(message)
            self._recovery.roll_back(message, lost_groups)
