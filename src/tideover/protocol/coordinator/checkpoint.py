"""One checkpoint attempt at a time: agree on the cut, collect the captures, append the record."""

import math
from collections import deque
from dataclasses import dataclass, field, replace

from tideover.protocol import history, intervals
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.cut import CutState
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.redundancy import Redundancy
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.messages import CaptureSummary, Cut, CutLabel, Hold
from tideover.protocol.records import Commit


@dataclass
class Attempt:
    """One attempt at a checkpoint.

    Attributes:
        is_hold: Ranks stay at the cut after they capture, so that they can be moved.
        cut: The present try at its cut.
        is_saved: Every bundle was on enough nodes, or in the store, at the last look.
    """

    checkpoint_id: str
    started_at: float
    is_hold: bool
    cut: CutState
    summaries: dict[int, CaptureSummary] = field(default_factory=dict)
    digests: dict[int, str] = field(default_factory=dict)
    is_captured: bool = False
    is_saved: bool = False
    captured_at: float | None = None
    saved_at: float | None = None

    @property
    def is_output(self) -> bool:
        """Whether it captures the output directories after all ranks have exited."""
        return self.cut.phase == "output"

    @property
    def byte_count(self) -> int:
        """The size of the bundles that are captured so far."""
        return sum(summary.byte_count for summary in self.summaries.values())

    def export_state(self, *, has_record: bool, is_released: bool) -> Hold:
        """Return it in the form that a successor adopts."""
        cut = self.cut.create_order(self.checkpoint_id, is_hold=True)
        summaries, digests = dict(self.summaries), dict(self.digests)
        return Hold(self.checkpoint_id, cut, summaries, digests, has_record, is_released)


@dataclass(eq=False)
class Checkpoints:
    """Runs attempts.

    Attributes:
        attempt: The attempt that has no record yet.
        hold: The attempt at whose cut the ranks stay. It outlives its own commit.
        switch: A hold of the moving groups alone, which is never committed. It excludes any other
            cut, and yields to a hold.
        standing_cut: Becomes an attempt if the ranks reach its step boundary.
        started_at: The start of the checkpoint interval.
        obstructed_interval_seconds: Bounds that interval, once the program has delayed a cut long.
    """

    _environment: Environment
    _members: Members
    _log: Log
    _inventory: Inventory
    _redundancy: Redundancy
    _costs: Costs
    _map: RankMap
    _termination: Termination
    attempt: Attempt | None = None
    hold: Attempt | None = None
    switch: Attempt | None = None
    standing_cut: CutState | None = None
    started_at: float = -math.inf
    obstructed_interval_seconds: float = math.inf
    group_bytes: dict[int, int] = field(default_factory=dict)
    # When this coordinator's recorded commit and its pending one were captured.
    _cut_times: deque[tuple[str, float]] = field(default_factory=lambda: deque(maxlen=2))

    def get_interval(self) -> float:
        """Return the time between periodic checkpoints."""
        seconds_per_loss = intervals.estimate_seconds_per_sudden_loss(
            self._environment.parameters, self._log.observed_seconds, self._log.sudden_loss_count
        )
        seconds = intervals.compute_checkpoint_interval(
            self._environment.parameters,
            intervals.estimate_checkpoint_cost(self._costs.highest),
            self._costs.latency_seconds,
            seconds_per_loss,
        )
        return min(seconds, self.obstructed_interval_seconds)

    def reserve_obstacle_time(self) -> None:
        """Start each later cut early enough for the longest obstacle that the program may have."""
        max_loss_seconds = self._environment.parameters.max_loss_seconds
        self.obstructed_interval_seconds = intervals.OBSTRUCTED_INTERVAL_SHARE * max_loss_seconds

    def restart_interval(self, time: float) -> None:
        """Count the checkpoint interval from `time`."""
        self.started_at = time

    def get_cut_time(self, checkpoint_id: str) -> float:
        """Return when the newest commit was captured, or -inf if that was under another leader."""
        return dict(self._cut_times).get(checkpoint_id, -math.inf)

    def get_cutting_attempt(self) -> Attempt | None:
        """Return the attempt, hold or switch whose cut the agents must follow."""
        is_cutting = self.attempt is not None and not self.attempt.is_captured
        return self.attempt if is_cutting else self.hold or self.switch

    def get_cut(self) -> Cut | None:
        """Return the cut that the agents must follow."""
        if (attempt := self.get_cutting_attempt()) is not None:
            return attempt.cut.create_order(attempt.checkpoint_id, is_hold=attempt.is_hold)
        return self.standing_cut.create_order() if self.standing_cut else None

    def get_captured_hold(self) -> Attempt | None:
        """Return the hold if every rank has reached it."""
        return self.hold if self.hold and self.hold.is_captured else None

    def export_hold(self, *, is_evacuating: bool) -> Hold | None:
        """Return the hold, or an attempt that cannot be repeated, for a successor to adopt."""
        hold, attempt = self.hold, self.attempt
        if self._termination.outcome and attempt and not attempt.is_output:
            hold = attempt  # Its ranks have ended, so it cannot be repeated.
        is_released = hold is None
        if is_released and attempt and attempt.is_captured and (attempt.is_hold or is_evacuating):
            hold = attempt
        if hold is None:
            return None
        return hold.export_state(has_record=hold is not self.attempt, is_released=is_released)

    def export_switch(self) -> Hold | None:
        """Return the switch, for a successor to adopt."""
        return (
            self.switch.export_state(has_record=False, is_released=False) if self.switch else None
        )

    def adopt_hold(self, hold: Hold) -> None:
        """Continue the hold or the switch of the coordinator that delegated its role."""
        now, cut = self._environment.now, hold.cut
        state = CutState(cut.cut_id, now, cut.phase, cut.limit, cut.label)
        attempt = Attempt(
            hold.checkpoint_id,
            now,
            is_hold=True,
            cut=replace(
                state,
                moving_groups=cut.moving_groups,
                call_timeout_seconds=cut.call_timeout_seconds,
            ),
            summaries=dict(hold.summaries),
            digests=dict(hold.digests),
            is_captured=len(hold.summaries) == len(cut.moving_groups or self._environment.groups),
        )
        if cut.moving_groups:
            self.switch = attempt
        else:
            self.attempt = None if hold.has_record else attempt
            self.hold = None if hold.is_released else attempt

    def create_cut(self) -> CutState:
        """Return a new try."""
        return CutState(self._environment.create_id(), self._environment.now)

    def restart_cut(self, attempt: Attempt) -> CutState:
        """Give the attempt a new try, and return that."""
        attempt.cut = self.create_cut()
        return attempt.cut

    def set_standing_cut(self, cut: CutState | None) -> None:
        """Start or give up the wait for a step boundary."""
        self.standing_cut = cut

    def start_attempt(self, *, is_hold: bool) -> Attempt:
        """Start an attempt, in place of any other. It continues a standing cut."""
        cut, self.standing_cut = self.standing_cut or self.create_cut(), None
        self.attempt = Attempt(self._environment.create_id(), self._environment.now, is_hold, cut)
        self.hold, self.switch = self.attempt if is_hold else None, None
        self.started_at = self._environment.now
        self._environment.output.append(history.PhaseStarted(phase="snapshot"))
        return self.attempt

    def start_switch(self, groups: tuple[int, ...], call_timeout_seconds: float | None) -> None:
        """Start to stop and save `groups`, in place of any standing cut."""
        cut = replace(self.create_cut(), phase="freeze", call_timeout_seconds=call_timeout_seconds)
        cut, self.standing_cut = replace(cut, moving_groups=groups), None
        self.switch = Attempt(self._environment.create_id(), self._environment.now, True, cut)

    def end_switch(self) -> None:
        """Let the groups of any switch go on, wherever they are routed."""
        self.switch = None

    def start_output(self, final_commit: Commit) -> None:
        """Start to capture the output directories of the exited ranks."""
        label = CutLabel(final_commit.step, False, True, final_commit.stage)
        cut = replace(self.create_cut(), phase="output", label=label)
        self.attempt, self.switch = Attempt(cut.cut_id, self._environment.now, False, cut), None

    def cancel_output(self) -> None:
        """Drop a repeated capture of the output directories, because the recorded one is usable."""
        if self.attempt and self.attempt.is_output:
            self.attempt = None

    def abort_attempt(self) -> None:
        """Drop the attempt, and make the next one due."""
        if self.hold is self.attempt:
            self.hold = None
        self.attempt = None
        self.started_at = -math.inf

    def end_hold(self) -> None:
        """Release the ranks if they are held, up to the limit of any standing cut."""
        if self.hold is not None:
            cut = self.standing_cut
            self.release_ranks()
            self.standing_cut = cut

    def release_ranks(self) -> None:
        """End the hold and any unfinished cut. A captured attempt can still commit."""
        self.hold = self.switch = self.standing_cut = None
        if self.attempt and not self.attempt.is_captured:
            self.attempt = None

    def collect_captures(self) -> None:
        """Take the captures and the digests from the routed instances' reports."""
        if self.attempt and not self._collect_bundles(self.attempt):
            self.abort_attempt()
        if self.switch and not self._collect_bundles(self.switch):
            self.end_switch()

    def _collect_bundles(self, attempt: Attempt) -> bool:
        """Return False if a captured bundle is lost."""
        checkpoint_id, instances = attempt.checkpoint_id, self._map.list_instances()
        if not attempt.is_captured:
            for group, instance in enumerate(instances):
                summary = instance.capture if instance else None
                if summary and summary.checkpoint_id == checkpoint_id:
                    attempt.summaries[group] = summary
            if len(attempt.summaries) == len(attempt.cut.moving_groups or instances):
                attempt.is_captured, attempt.captured_at = True, self._environment.now
                if not (attempt.is_output or attempt.cut.moving_groups):
                    summaries = attempt.summaries.items()
                    self.group_bytes = {group: item.byte_count for group, item in summaries}
        for group in attempt.summaries:
            key = (checkpoint_id, group)
            if group not in attempt.digests:
                for digest in self._members.get_copies(key).values():
                    if digest:
                        attempt.digests[group] = digest
            instance = instances[group]
            has_moved = attempt is self.switch and not (instance and instance.capture)
            if not (has_moved or self._inventory.is_available(key, attempt.digests.get(group))):
                return False
        return True

    def commit_if_saved(self) -> None:
        """Append the record of a saved attempt as soon as the log is free."""
        attempt, now = self.attempt, self._environment.now
        self._costs.note_attempt_wait(0.0)
        if attempt is None:
            return
        attempt.is_saved = self._is_saved(attempt)
        if attempt.is_saved:
            attempt.saved_at = attempt.saved_at or now
        elif attempt.captured_at is not None:
            self._costs.note_attempt_wait(now - attempt.captured_at)
        label, newest = attempt.cut.label, self._log.tail.newest_commit
        if not attempt.is_saved or self._log.pending or label is None:
            return
        keys = [(attempt.checkpoint_id, group) for group in self._environment.groups]
        digests = tuple(attempt.digests[group] for group in self._environment.groups)
        commit = Commit(
            checkpoint_id=attempt.checkpoint_id,
            step=label.step,
            level="store" if all(map(self._inventory.is_stored, keys)) else "memory",
            is_final=label.is_final,
            cut_number=(newest.cut_number if newest else 0) + 1,
            is_boundary=label.is_boundary,
            stage=label.stage,
            plan_epoch=label.plan_epoch,
            observed_seconds=round(self._log.observed_seconds, 3),
            digests=digests,
            holders=tuple(
                tuple(member.node_id for member in self._members.list_holders(key, digest))
                for key, digest in zip(keys, digests, strict=True)
            ),
            largest_group_bytes=max(summary.byte_count for summary in attempt.summaries.values()),
            group_bytes=tuple(
                attempt.summaries[group].byte_count for group in self._environment.groups
            ),
        )
        self.attempt = None
        if attempt.is_output:
            self._log.append(self._log.tail.with_output(commit))
        else:
            if commit.level == "store" and attempt.captured_at is not None:
                self._log.note_upload(self._environment.now - attempt.captured_at)
            if commit.level == "memory" and attempt.saved_at and attempt.captured_at is not None:
                self._costs.note_replication(attempt.saved_at - attempt.captured_at)
            cut_time = attempt.started_at if attempt.captured_at is None else attempt.captured_at
            self._cut_times.append((attempt.checkpoint_id, cut_time))
            self._environment.output.append(history.PhaseStarted(phase="commit"))
            self._log.append(self._log.tail.with_commit(commit, self._environment.parameters.keep))

    def _is_saved(self, attempt: Attempt) -> bool:
        if not attempt.is_captured or len(attempt.digests) < len(self._environment.groups):
            return False
        digests = list(map(attempt.digests.get, self._environment.groups))
        groups = self._redundancy.list_unsaved_groups(attempt.checkpoint_id, digests)
        now, parameters = self._environment.now, self._environment.parameters
        if now - attempt.started_at <= self._costs.transfer_timeout_seconds:
            return not groups
        # If notices come faster than copies end, some holder is always departing.
        limits = (self._costs.latency_seconds, now + parameters.failure_timeout_seconds)
        return all(
            self._redundancy.is_saved_with_departing(
                (attempt.checkpoint_id, group), digests[group], *limits
            )
            for group in groups
        )
