"""One try at a consistent cut of processes, messages and files. See journal/cut-anywhere.md.

| Phase    | Each group                                     | Ends when                          |
|----------|------------------------------------------------|------------------------------------|
| limit    | sets a limit just ahead of its ranks           | all have; the highest is the cut's |
| approach | lets its ranks run up to that step boundary    | all are there, or at a timeout     |
| freeze   | stops its ranks, flushes and drains            | all are frozen, no byte in flight  |
| save     | saves its processes, messages and files        | all have; only then does one thaw  |
| backoff  | runs freely, since a group had an obstacle     | a timeout, with the next try       |

So every write and every sent byte that an image remembers has reached the group that saves it, and
no later one has. A frozen group only reads, so a stale report overstates the bytes in flight.

A switch needs no boundary, so it starts with "freeze". Only the moving groups stop and save. The
others pause their links to those, and report the bytes in flight on them.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from tideover.protocol.identifiers import Epoch
from tideover.protocol.messages import Cut, CutLabel, CutPhase, InstanceReport, Position, WaitCause
from tideover.protocol.records import CommitStage
from tideover.protocol.steps import Stage, get_stage, get_step

_COMMIT_STAGES: dict[Stage, CommitStage] = {Stage.STEPS: "steps", Stage.RETURNED: "steps"}


@dataclass
class CutState:
    """What the coordinator knows of a try.

    Attributes:
        changed_at: When the phase began, or when the bytes in flight last fell.
        has_arrived: In "approach": every group is at a boundary.
        positions: In "freeze": those of all groups, once all are frozen.
        wait_cause: That of the position with `obstacle`.
        moving_groups: With `call_timeout_seconds`, as in `Cut`.
    """

    cut_id: str
    changed_at: float
    phase: CutPhase = "limit"
    limit: int = 0
    label: CutLabel | None = None
    has_arrived: bool = False
    positions: tuple[Position, ...] = ()
    obstacle: str | None = None
    moving_groups: tuple[int, ...] = ()
    call_timeout_seconds: float | None = None
    wait_cause: WaitCause | None = None

    @property
    def is_drained(self) -> bool:
        """Whether all groups are frozen, and no byte is between two of them."""
        return bool(self.positions) and not sum(item.byte_balance for item in self.positions)

    def enter_phase(self, phase: CutPhase, now: float) -> None:
        """Order the next phase."""
        self.phase, self.changed_at = phase, now

    def create_order(self, checkpoint_id: str = "", *, is_hold: bool = False) -> Cut:
        """Return the cut of the directives."""
        if self.label is None:
            checkpoint_id, is_hold = "", False
        return Cut(
            self.cut_id, self.phase, self.limit, checkpoint_id, self.label, is_hold,
            self.moving_groups, self.call_timeout_seconds,
        )  # fmt: skip

    def collect_reports(self, instances: Sequence[InstanceReport | None], now: float) -> None:
        """Apply the groups' answers to the present phase."""
        cuts = (instance.cut for instance in instances if instance)
        reports = [report for report in cuts if report and report.cut_id == self.cut_id]
        if len(reports) < len(instances):
            self.has_arrived, self.positions = False, ()
        elif self.phase == "limit" and all(item.limit is not None for item in reports):
            self.limit = max(item.limit or 0 for item in reports)
            self.enter_phase("approach", now)
        elif self.phase == "approach":
            self.has_arrived = all(item.has_arrived for item in reports)
        elif self.phase == "freeze":
            positions = tuple(item.position for item in reports if item.position)
            self.obstacle, self.wait_cause = next(
                ((item.obstacle, item.wait_cause) for item in positions if item.obstacle),
                (None, None),
            )
            if len(positions) == len(reports) and positions != self.positions:
                self.positions, self.changed_at = positions, now

    def list_boundary_words(self) -> list[int]:
        """Return the distinct words of the frozen job's ranks, if all of them wait at the limit."""
        positions = self._list_stopped_positions()
        if any(item.boundary_words is None for item in positions):
            return []
        return sorted({word for item in positions for word in item.boundary_words or ()})

    def begin_save(self, now: float, plan_epoch: Epoch, *, may_return: bool) -> None:
        """Name the position of the drained job, and order the captures."""
        positions = self._list_stopped_positions()
        words, word = self.list_boundary_words(), min(item.lowest_word for item in positions)
        is_boundary = len(words) == 1 and words[0] > 0
        stage = _COMMIT_STAGES.get(get_stage(word), "collectives")
        if is_boundary and get_stage(words[0]) == Stage.RETURNED:
            stage = "return"
        elif may_return:
            stage = "epilogue"
        is_final = all(item.is_final for item in positions)
        self.label = CutLabel(get_step(word), is_boundary, is_final, stage, plan_epoch)
        self.enter_phase("save", now)

    def _list_stopped_positions(self) -> Sequence[Position]:
        return [self.positions[group] for group in self.moving_groups] or self.positions
