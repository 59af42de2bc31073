"""The agent's state machine for one instance: the rank processes of one group.

    pending -> starting -> held <-> running -> finishing -> exited
                            ^ |        |
                            | v        |
                           loading <---+                (any phase) -> failed

Invariant: an instance enters a generation only from `held`, with the state of that generation's
position. Inside its generation it may hold and resume freely. A held standby may shadow the
routed instance; it gets the position of a hold only when the plan routes to it during that hold.
"""

import math
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from tideover.protocol import events, history, instructions
from tideover.protocol.cache import CacheState
from tideover.protocol.identifiers import Ballot, Epoch
from tideover.protocol.instructions import Output
from tideover.protocol.messages import (
    Cut,
    Directive,
    InstanceOrder,
    InstanceReport,
    Pause,
    Plan,
    PlanHeader,
    ShadowReport,
)
from tideover.protocol.risk import RiskClock


class InstanceState:
    """Moves one instance towards its order.

    Attributes:
        report: The instance's state, as the coordinator sees it.
        unusable_id: A checkpoint that could not be loaded for lack of its output data.
        interrupted_step: The highest step at which a rollback interrupted its ranks.
        risk_clock: Measures the time that its ranks have run since the newest commit.
    """

    def __init__(
        self, order: InstanceOrder, launch_id: str, cache: CacheState, output: Output
    ) -> None:
        self.report = InstanceReport(order.instance_id, order.group, launch_id, "pending")
        self.unusable_id: str | None = None
        self.interrupted_step = 0
        self.risk_clock = RiskClock()
        self._id = order.instance_id
        self._group = order.group
        self._cache = cache
        self._output = output
        self._held_step = 0
        self._has_joined = False
        self._loading = ("", "")
        self._loading_copy_id: object = None
        self._cut: Cut | None = None
        self._is_capture_requested = False
        self._standby_order = order  # The last one that named a hold.
        self._pause_id: str | None = None  # That of the limit at which the ranks wait for a commit.
        self._pause_count = 0
        self._max_risk_seconds = math.inf
        self._committed_id: str | None = None
        self._shadow_generation: Epoch | None = None
        self._shadow_hold_id: str | None = None

    def handle(self, event: events.InstanceEvent) -> None:
        """Apply an event from the ranks. One that a later instruction overtook is ignored."""
        phase = self.report.phase
        match event:
            case events.SetupDone() if phase == "starting":
                self._hold(self.report.launch_id, event.step)
                self._update(step_count=event.step_count)
                self._record(history.SetupFinished, seconds=event.seconds)
            case events.LimitSet() if self._is_cutting(event.checkpoint_id):
                self._update(limit=(event.checkpoint_id, event.step))
            case events.LimitSet() if event.checkpoint_id == self._pause_id:
                self._update(pause=Pause(self._committed_id, event.step))
            case events.CaptureDone() if self._is_cutting(event.summary.checkpoint_id):
                self._finish_capture(event)
            case events.LoadDone() if phase == "loading":
                checkpoint_id, digest = self._loading
                self._hold(checkpoint_id, event.step)
                self._record(
                    history.Loaded,
                    checkpoint_id=checkpoint_id,
                    step=event.step,
                    digest=digest,
                    interrupted_step=event.interrupted_step if self._has_joined else None,
                )
                self.note_interruption(event.interrupted_step)
                self._has_joined = False
            case events.LoadFailed() if phase == "loading":
                self._update(phase="held")
                self._output.append(history.Problem(message=event.message))
                if event.cause == "bundle":
                    key = (self._loading[0], self._group)
                    if self._cache.copy_ids.get(key) is self._loading_copy_id:
                        self._cache.release(key, is_corrupt=True)
                else:
                    self.unusable_id = self._loading[0]
                    self._output.append(
                        history.BundleUnusable(self.unusable_id, self._group, cause="output")
                    )
            case events.ShadowChanged() if self._is_shadowing(event.shadow_id):
                self._update(shadow=ShadowReport(event.shadow_id, event.state, event.checkpoint_id))
                if event.checkpoint_id is not None:
                    self._held_step = event.step
                    self._record(
                        history.Synchronized, checkpoint_id=event.checkpoint_id, step=event.step
                    )
            case events.EndReached() if phase in ("running", "held"):
                self._update(end_step=event.step)
            case events.InstanceExited() if phase == "finishing":
                self._update(phase="exited", exit_balance=event.message_balance)
                self._record(history.InstanceEnded, reason="exited")
            case events.InstanceFailed() if phase != "failed":
                self.note_interruption(event.step)
                self._release_incomplete_bundles()
                self._pause_id = None
                self._update(phase="failed", failure=event.failure, pause=None)
                self._record(
                    history.InstanceEnded,
                    reason=event.failure.message,
                    is_divergence=event.failure.kind in ("divergence", "inexact") or UNSET,
                    needs_earlier_commit=event.failure.kind == "no_step" or UNSET,
                )

    def note_interruption(self, step: int) -> None:
        """The ranks lose their state of `step`, which counts only if they ran in the job."""
        if self._has_joined:
            self.interrupted_step = max(self.interrupted_step, step)

    def stop(self, *, saves_evidence: bool) -> None:
        """Kill the ranks, if they have started. With `saves_evidence`, upload their files."""
        if self.report.phase == "pending":
            return
        self._output.append(instructions.StopInstance(self._id, saves_evidence))
        if self.report.phase not in ("exited", "failed"):
            self._record(history.InstanceEnded, reason="removed")
        self._release_incomplete_bundles()

    def bound_risk(self, max_seconds: float, now: float) -> None:
        """Pause the ranks while `max_seconds` or more are at risk. Call this after `reconcile`."""
        self._max_risk_seconds = max_seconds
        self.risk_clock.advance(now, is_running=self._is_stepping() and self._pause_id is None)
        self._update_pause()

    def reconcile(
        self, order: InstanceOrder, plan: Plan, directive: Directive, ballot: Ballot
    ) -> None:
        """Issue the instructions that the order calls for in the present phase."""
        header, self._committed_id = plan.header, directive.committed_id
        route = plan.routes[self._group]
        is_routed = route is not None and route.instance_id == self._id
        if is_routed != self.report.is_routed:
            self._update(is_routed=is_routed)
        if not is_routed and order.position is not None:
            self._standby_order = order
        if self.report.phase == "pending":
            is_live = is_routed and header.state == "launching"
            self._start(header, is_live=is_live, has_commit=directive.committed_id is not None)
        if self.report.phase in ("pending", "starting", "loading", "failed"):
            return
        self._follow_shadow_order(order, plan)
        if order.shadow_id is not None:
            return
        is_current = is_routed and self.report.generation == header.generation
        is_at_position = self.report.position is not None and self.report.position == order.position
        if not is_routed or header.state != "running" or not (is_current or is_at_position):
            self._follow_cut(None)
            if not is_current and not is_at_position:
                self._load(order)
            return

        cut = directive.cut
        is_held_at_cut = cut is not None and cut.checkpoint_id == self.report.position
        # The limit precedes Resume, so that ranks that are held already stay at their step.
        self._follow_cut(cut if self._cut or not is_held_at_cut else None)
        if self.report.phase == "held" and not is_held_at_cut:
            self._resume(header, ballot)
        is_ended = self.report.phase == "running" and self.report.end_step is not None
        if directive.may_return and is_ended and cut is None:
            self._end_pause()
            self._update(phase="finishing")
            self._output.append(instructions.ReturnFromRun(self._id))

    def _start(self, header: PlanHeader, *, is_live: bool, has_commit: bool) -> None:
        launch_id = self.report.launch_id
        if is_live:
            self._cache.expect((launch_id, self._group))
        elif not self._cache.digests.get((launch_id, self._group)):
            return
        generation = header.generation if is_live else None
        self._update(phase="starting", generation=generation)
        self._output.append(
            instructions.StartInstance(self._id, self._group, launch_id, generation, has_commit)
        )
        self._record(history.InstanceStarted, launch_id=launch_id, is_replay=not is_live)

    def _follow_shadow_order(self, order: InstanceOrder, plan: Plan) -> None:
        shadow, header, source = self.report.shadow, plan.header, plan.routes[self._group]
        if shadow is not None and shadow.shadow_id != order.shadow_id:
            is_switch = self.report.is_routed and header.generation == self._shadow_generation
            is_at_hold = is_switch and shadow.checkpoint_id == order.position
            self._update(shadow=None, position=shadow.checkpoint_id if is_at_hold else None)
            self._output.append(instructions.StopShadow(self._id))
        if order.shadow_id is None or source is None or self.report.phase != "held":
            return
        if self.report.shadow is None:
            self._shadow_generation, self._shadow_hold_id = header.generation, None
            self._update(shadow=ShadowReport(order.shadow_id), position=None, generation=None)
            self._output.append(
                instructions.StartShadow(self._id, order.shadow_id, source, header.generation)
            )
        if order.position not in (None, self._shadow_hold_id):
            self._shadow_hold_id = order.position
            self._output.append(instructions.FinishShadow(self._id))

    def _is_shadowing(self, shadow_id: str) -> bool:
        return self.report.shadow is not None and self.report.shadow.shadow_id == shadow_id

    def _load(self, order: InstanceOrder) -> None:
        if self.report.phase not in ("held", "running") or order.position is None:
            return
        digest = self._cache.digests.get((order.position, self._group))
        is_loadable = order.position not in (self.unusable_id, self.report.launch_id)
        if digest is None or order.digest not in (None, digest) or not is_loadable:
            return
        self._end_pause()
        self._loading = (order.position, digest)
        self._loading_copy_id = self._cache.copy_ids[order.position, self._group]
        self._update(phase="loading", generation=None, position=None, end_step=None)
        self._output.append(instructions.Load(self._id, order.position))

    def _resume(self, header: PlanHeader, ballot: Ballot) -> None:
        self._record(
            history.Resumed,
            ballot=ballot,
            generation=header.generation,
            position=self.report.position,
            step=self._held_step,
        )
        if self.report.generation != header.generation:
            position, order = self.report.position or "", self._standby_order
            seconds = order.seconds_at_risk if order.position == position else 0.0
            self.risk_clock.restart(position, seconds)
        self._has_joined = True
        self._update(phase="running", generation=header.generation, position=None)
        self._update_pause()  # Its limit precedes Resume too.
        self._output.append(instructions.Resume(self._id, header.generation))

    def _follow_cut(self, cut: Cut | None) -> None:
        if self._cut and (cut is None or cut.checkpoint_id != self._cut.checkpoint_id):
            if self.report.capture is None:
                self._output.append(instructions.CancelCut(self._id))
                self._cache.release((self._cut.checkpoint_id, self._group))
            self._cut = None
            self._is_capture_requested = False
            self._update(limit=None, capture=None)
        if cut is None or self.report.phase == "finishing":
            return
        has_ranks = self.report.phase != "exited"
        if self._cut is None and has_ranks:
            self._end_pause()
            self._output.append(instructions.SetLimit(self._id, cut.checkpoint_id))
        self._cut = cut
        if cut.step is not None and not self._is_capture_requested:
            self._is_capture_requested = True
            self._cache.expect((cut.checkpoint_id, self._group))
            self._output.append(
                instructions.Capture(self._id, cut.checkpoint_id, cut.step, cut.is_hold)
            )

    def _is_stepping(self) -> bool:
        return self.report.phase == "running" and self.report.end_step is None

    def _update_pause(self) -> None:
        report = self.report
        self.risk_clock.note_commit(self._committed_id)
        has_cut_limit = self._cut is not None and report.capture is None
        if not self._is_stepping() or self.risk_clock.seconds_at_risk < self._max_risk_seconds:
            self._end_pause()
        elif self._pause_id is None and not has_cut_limit:
            self._pause_count += 1
            self._pause_id = f"pause-{self._pause_count}"
            self._output.append(instructions.SetLimit(self._id, self._pause_id))
        elif report.pause is not None and report.pause.committed_id != self._committed_id:
            self._update(pause=Pause(self._committed_id, report.pause.step))

    def _end_pause(self) -> None:
        if self._pause_id is not None:
            self._pause_id = None
            self._update(pause=None)
            self._output.append(instructions.CancelCut(self._id))

    def _finish_capture(self, event: events.CaptureDone) -> None:
        summary = replace(event.summary, seconds_at_risk=self.risk_clock.seconds_at_risk)
        self.risk_clock.note_capture(summary.checkpoint_id)
        is_hold = self._cut is not None and self._cut.is_hold
        self._update(capture=summary)
        if is_hold:
            self._hold(summary.checkpoint_id, summary.step)
        self._record(
            history.Captured,
            checkpoint_id=summary.checkpoint_id,
            step=summary.step,
            is_hold=is_hold,
            pause_seconds=summary.pause_seconds,
        )

    def _release_incomplete_bundles(self) -> None:
        if self.report.phase == "starting" and self.report.generation is not None:
            self._cache.release((self.report.launch_id, self._group))
        if self._cut and self.report.capture is None:
            self._cache.release((self._cut.checkpoint_id, self._group))
        self._cut = None

    def _is_cutting(self, checkpoint_id: str) -> bool:
        return self._cut is not None and self._cut.checkpoint_id == checkpoint_id

    def _hold(self, position: str, step: int) -> None:
        self._held_step = step
        self._update(phase="held", position=position)

    def _update(self, **changes: Any) -> None:
        self.report = replace(self.report, **changes)

    def _record(self, entry_type: type[history.InstanceEntry], **fields: Any) -> None:
        self._output.append(entry_type(instance_id=self._id, group=self._group, **fields))
