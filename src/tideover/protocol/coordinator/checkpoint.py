"""One checkpoint attempt at a time: agree on the cut, collect the captures, append the record."""

import math
from collections import deque
from dataclasses import dataclass, field

from tideover.protocol import history, intervals
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.redundancy import Redundancy
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import CaptureSummary, Cut, Hold
from tideover.protocol.records import Commit, Outcome


@dataclass
class Attempt:
    """One try at a checkpoint.

    Attributes:
        is_hold: Ranks stay at the cut after they capture, so that they can be moved.
        is_output: Captures the output directories after all ranks have exited.
        is_saved: Every bundle was on enough safe nodes, or in the store, at the last look.
        missed_since: Since when a group has been past the cut without a capture.
    """

    checkpoint_id: str
    started_at: float
    is_hold: bool
    is_output: bool = False
    step: int | None = None
    summaries: dict[int, CaptureSummary] = field(default_factory=dict)
    digests: dict[int, str] = field(default_factory=dict)
    is_captured: bool = False
    is_saved: bool = False
    captured_at: float | None = None
    missed_since: float | None = None

    @property
    def byte_count(self) -> int:
        """The size of the bundles that are captured so far."""
        return sum(summary.byte_count for summary in self.summaries.values())


@dataclass(eq=False)
class Checkpoints:
    """Runs attempts.

    Attributes:
        attempt: The attempt that has no record yet.
        hold: The attempt at whose cut the ranks stay. It outlives its own commit.
        started_at: The start of the checkpoint interval.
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
    started_at: float = -math.inf
    group_bytes: dict[int, int] = field(default_factory=dict)
    # When this coordinator's recorded commit and its pending one were captured.
    _cut_times: deque[tuple[str, float]] = field(default_factory=lambda: deque(maxlen=2))

    def get_interval(self) -> float:
        """Return the time between periodic checkpoints."""
        seconds_per_loss = intervals.estimate_seconds_per_sudden_loss(
            self._environment.parameters, self._log.observed_seconds, self._log.sudden_loss_count
        )
        return intervals.compute_checkpoint_interval(
            self._environment.parameters,
            intervals.estimate_checkpoint_cost(self._costs.highest),
            self._costs.latency_seconds,
            seconds_per_loss,
        )

    def restart_interval(self, time: float) -> None:
        """Count the checkpoint interval from `time`."""
        self.started_at = time

    def list_unsaved_bootstrap_keys(self) -> list[BundleKey]:
        """Return the bootstrap logs that a replacement may need, and that lack copies."""
        header = self._map.header
        if header.launch_id is None or header.state == "launching" or self._termination.outcome:
            return []
        digests = [None] * len(self._environment.groups)
        groups = self._redundancy.list_unsaved_groups(header.launch_id, digests)
        keys = ((header.launch_id, group) for group in groups)
        return [key for key in keys if self._inventory.is_available(key, None)]

    def get_cut_time(self, checkpoint_id: str) -> float:
        """Return when the newest commit was captured, or -inf if that was under another leader."""
        return dict(self._cut_times).get(checkpoint_id, -math.inf)

    def get_cut(self) -> Cut | None:
        """Return the cut that the agents must follow."""
        attempt = self.attempt if self.attempt and not self.attempt.is_captured else self.hold
        return Cut(attempt.checkpoint_id, attempt.step, attempt.is_hold) if attempt else None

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
        cut = Cut(hold.checkpoint_id, hold.step, is_hold=True)
        has_record = hold is not self.attempt
        return Hold(cut, dict(hold.summaries), dict(hold.digests), has_record, is_released)

    def adopt_hold(self, hold: Hold) -> None:
        """Continue the hold of the coordinator that delegated its role."""
        self.hold = Attempt(
            hold.cut.checkpoint_id,
            self._environment.now,
            is_hold=True,
            step=hold.cut.step,
            summaries=dict(hold.summaries),
            digests=dict(hold.digests),
            is_captured=len(hold.summaries) == len(self._environment.groups),
        )
        self.attempt = None if hold.has_record else self.hold
        if hold.is_released:
            self.hold = None

    def start_attempt(self, *, is_hold: bool) -> None:
        """Start an attempt, in place of any other."""
        self.attempt = Attempt(self._environment.create_id(), self._environment.now, is_hold)
        self.hold = self.attempt if is_hold else None
        self.started_at = self._environment.now
        self._environment.output.append(history.PhaseStarted(phase="snapshot"))

    def start_output(self, step: int) -> None:
        """Start to capture the output directories of the exited ranks."""
        self.attempt = Attempt(
            self._environment.create_id(), self._environment.now, False, is_output=True, step=step
        )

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

    def release_ranks(self) -> None:
        """End the hold and any unfinished cut. A captured attempt can still commit."""
        self.hold = None
        if self.attempt and not self.attempt.is_captured:
            self.attempt = None

    def collect_captures(self) -> None:
        """Take the limits, the captures and the digests from the routed instances' reports."""
        attempt, instances = self.attempt, self._map.list_instances()
        if attempt is None:
            return
        checkpoint_id = attempt.checkpoint_id
        if attempt.step is None:
            limits = [instance.limit if instance else None for instance in instances]
            steps = [limit[1] for limit in limits if limit and limit[0] == checkpoint_id]
            if len(steps) == len(instances):
                attempt.step = max(steps)
            return
        if not attempt.is_captured:
            for group, instance in enumerate(instances):
                summary = instance.capture if instance else None
                if summary and summary.checkpoint_id == checkpoint_id:
                    attempt.summaries[group] = summary
            if len(attempt.summaries) == len(instances):
                self._validate(attempt)
        for group in attempt.summaries:
            key = (checkpoint_id, group)
            if group not in attempt.digests:
                for digest in self._members.get_copies(key).values():
                    if digest:
                        attempt.digests[group] = digest
            if not self._inventory.is_available(key, attempt.digests.get(group)):
                self.abort_attempt()

    def restart_if_missed(self) -> None:
        """Abort a cut that ranks passed without a capture."""
        attempt = self.attempt
        if attempt is None or attempt.step is None or attempt.is_captured or attempt.is_output:
            return
        groups = [
            group
            for group, sample in enumerate(self._map.list_samples())
            if sample and sample.has_missed_cut and group not in attempt.summaries
        ]
        if not groups:
            attempt.missed_since = None
        elif attempt.missed_since is None:
            attempt.missed_since = self._environment.now
        elif (
            self._environment.now - attempt.missed_since
            > self._environment.parameters.failure_timeout_seconds
        ):
            self._environment.report_problem(
                f"restarting the checkpoint of step {attempt.step}: group {groups[0]} passed that "
                "step without a capture"
            )
            self.abort_attempt()

    def commit_if_saved(self) -> None:
        """Append the record of a saved attempt as soon as the log is free."""
        attempt = self.attempt
        if attempt is None:
            return
        attempt.is_saved = self._is_saved(attempt)
        if not attempt.is_saved or self._log.pending:
            return
        keys = [(attempt.checkpoint_id, group) for group in self._environment.groups]
        digests = tuple(attempt.digests[group] for group in self._environment.groups)
        commit = Commit(
            checkpoint_id=attempt.checkpoint_id,
            step=attempt.summaries[0].step,
            level="store" if all(map(self._inventory.is_stored, keys)) else "memory",
            is_final=attempt.summaries[0].is_final,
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
            cut_time = attempt.started_at if attempt.captured_at is None else attempt.captured_at
            self._cut_times.append((attempt.checkpoint_id, cut_time))
            self._environment.output.append(history.PhaseStarted(phase="commit"))
            self._log.append(self._log.tail.with_commit(commit, self._environment.parameters.keep))

    def _is_saved(self, attempt: Attempt) -> bool:
        """A checkpoint can be restored in place only together with the bootstrap logs."""
        if not attempt.is_captured or len(attempt.digests) < len(self._environment.groups):
            return False
        digests = list(map(attempt.digests.get, self._environment.groups))
        if self._redundancy.list_unsaved_groups(attempt.checkpoint_id, digests):
            return False
        return attempt.is_output or not self.list_unsaved_bootstrap_keys()

    def _validate(self, attempt: Attempt) -> None:
        summaries = attempt.summaries
        first = summaries[0]
        balance = sum(summary.message_balance for summary in summaries.values())
        error = None
        for group, summary in summaries.items():
            if (summary.step, summary.is_final) != (first.step, first.is_final):
                size = self._environment.parameters.group_size
                error = (
                    "the ranks disagree on the last step; step_count and until must give the same "
                    f"answer on every rank: rank 0 {_describe_end(first)}, and rank "
                    f"{group * size} {_describe_end(summary)}"
                )
        if error is None and balance:
            error = (
                f"{balance} message(s) sent before step {first.step} were not received before it; "
                "a step must receive every message that is sent in it"
            )
        if error is not None:
            self._termination.end_job(Outcome("failed", error))
            self.abort_attempt()
            return
        attempt.is_captured, attempt.captured_at = True, self._environment.now
        if not attempt.is_output:
            self.group_bytes = {group: summary.byte_count for group, summary in summaries.items()}


def _describe_end(summary: CaptureSummary) -> str:
    return f"{'ended' if summary.is_final else 'goes on'} at step {summary.step}"
