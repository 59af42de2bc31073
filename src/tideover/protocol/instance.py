"""The agent's state machine for one instance: the rank processes of one group.

    starting -> held <-> running
                 ^ |        |
                 | v        |
                loading <---+                (any phase) -> failed

    held -> shadowing -> held, with the state of no checkpoint

Invariant: an instance enters a generation only from `held`, with the state of that generation's
position. Inside its generation it may hold and resume freely. Ranks that a cut has frozen stay so
for as long as the directive has that cut.
"""

import math
from typing import Any

from msgspec.structs import replace

from tideover.protocol import events, history, instructions
from tideover.protocol.cache import CacheState
from tideover.protocol.identifiers import Ballot
from tideover.protocol.instructions import Output
from tideover.protocol.messages import (
    CaptureSummary,
    Cut,
    CutReport,
    Directive,
    InstanceOrder,
    InstanceReport,
    Pause,
    Plan,
    PlanHeader,
    Position,
    Route,
)
from tideover.protocol.risk import MIN_OBSTACLE_SECONDS, OBSTACLE_FACTOR, RiskClock
from tideover.protocol.steps import get_step


class InstanceState:
    """Moves one instance towards its order.

    Attributes:
        report: The instance's state, as the coordinator sees it.
        unusable_id: A checkpoint that could not be loaded for lack of its output data.
        interrupted_word: The highest step word at which a rollback interrupted its ranks.
        risk_clock: Measures the time that its ranks have run since the newest commit.
    """

    def __init__(
        self, order: InstanceOrder, launch_id: str, cache: CacheState, output: Output
    ) -> None:
        self.report = InstanceReport(order.instance_id, order.group, launch_id, "starting")
        self.unusable_id: str | None = None
        self.interrupted_word = 0
        self.risk_clock = RiskClock()
        self._id = order.instance_id
        self._group = order.group
        self._cache = cache
        self._output = output
        self._held_step = 0
        self._has_joined = False
        self._loading = ("", "")
        self._loading_copy_id: object = None
        self._hold_id: str | None = None  # That of the present hold or switch.
        self._early_load: instructions.Load | None = None
        self._cut: Cut | None = None
        self._source_capture: CaptureSummary | None = None
        self._base_id: str | None = None  # That of the order.
        self._is_logging = self._is_pulling = self._is_pull_cancelled = False
        self._max_risk_seconds = math.inf
        self._final_risk_seconds: float | None = None  # Set while the bound is exceeded.
        self._committed_id: str | None = None
        self._may_return = self._has_logged_exit = False
        output.append(instructions.StartInstance(self._id, self._group))
        self._record(history.InstanceStarted, launch_id=launch_id)

    def handle(self, event: events.InstanceEvent) -> None:
        """Apply an event from the ranks. One that a later instruction overtook is ignored."""
        phase = self.report.phase
        match event:
            case events.InstanceReady() if phase == "starting":
                self._hold(self.report.launch_id, 0)
            case events.CutEvent() if self.report.cut and self.report.cut.cut_id == event.cut_id:
                self._apply_answer(self.report.cut, event)
            case events.LoadDone() if phase == "loading":
                checkpoint_id, digest = self._loading
                self._hold(checkpoint_id, event.step)
                self._record(
                    history.Loaded,
                    checkpoint_id=checkpoint_id,
                    step=event.step,
                    digest=event.digest or digest,
                    interrupted_step=get_step(event.interrupted_word) if self._has_joined else None,
                )
                self.note_interruption(event.interrupted_word)
                self._has_joined = False
            case events.LoadFailed(cause="address") if phase == "loading":
                self._update(phase="held", refused_id=self._loading[0])
            case events.LoadFailed() if phase == "loading":
                self._update(phase="held")
                if not self._is_pull_cancelled:
                    self._output.append(history.Problem(message=event.message))
                if self._is_pulling:
                    self._update(failed_pull_id=self._loading[0])
                elif event.cause == "bundle":
                    key = (self._loading[0], self._group)
                    if self._cache.copy_ids.get(key) is self._loading_copy_id:
                        self._cache.release(key, is_corrupt=True)
                else:
                    self.unusable_id = self._loading[0]
                    self._output.append(
                        history.BundleUnusable(self.unusable_id, self._group, cause="output")
                    )
            case events.ShadowEnded() if phase == "shadowing":
                if event.checkpoint_id == self.report.shadow_id:
                    self._end_shadow(event.problem)
            case events.ReturnReached() if phase in ("running", "held"):
                self._update(has_returned=True)
            case events.EndReached() if phase in ("running", "held"):
                self._update(has_exited=True)
            case events.InstanceFailed() if phase != "failed":
                self.note_interruption(event.word)
                self._release_incomplete_bundle()
                is_in_load = phase == "loading"
                is_first_load = is_in_load and not self._has_joined
                failure = replace(event.failure, is_in_load=is_in_load, is_first_load=is_first_load)
                self._update(phase="failed", failure=failure, pause=None, cut=None)
                self._record(history.InstanceEnded, reason=event.failure.message)

    def note_interruption(self, word: int) -> None:
        """The ranks lose their state of `word`, which counts only if they ran in the job."""
        if self._has_joined:
            self.interrupted_word = max(self.interrupted_word, word)

    def stop(self, *, saves_evidence: bool) -> None:
        """Kill the ranks. With `saves_evidence`, upload their files."""
        self._output.append(instructions.StopInstance(self._id, saves_evidence))
        if self.report.phase != "failed" and not self._has_logged_exit:
            self._record(history.InstanceEnded, reason="removed")
        self._release_incomplete_bundle()

    def bound_risk(self, max_seconds: float, now: float) -> None:
        """Pause the ranks while `max_seconds` or more are at risk. Call this after `reconcile`."""
        self._max_risk_seconds = max_seconds
        self.risk_clock.advance(now, is_running=self._is_working() and not self.report.pause)
        self._update_pause()

    def reconcile(
        self, order: InstanceOrder, plan: Plan, directive: Directive, ballot: Ballot
    ) -> None:
        """Issue the instructions that the order calls for in the present phase."""
        header, self._committed_id = plan.header, directive.committed_id
        self._hold_id = (
            directive.cut.checkpoint_id if directive.cut and directive.cut.is_hold else None
        )
        route = plan.routes[self._group]
        is_routed = route is not None and route.instance_id == self._id
        if is_routed != self.report.is_routed:
            self._update(is_routed=is_routed)
        self._source_capture = order.source_capture or self._source_capture
        is_pulling = self.report.phase == "loading" and self._is_pulling
        if is_pulling and order.position != self._loading[0] and not self._is_pull_cancelled:
            self._is_pull_cancelled = True
            self._output.append(instructions.CancelPull(self._id))
        if self.report.phase in ("starting", "loading", "failed"):
            return
        self._follow_base(order.base_id)
        if not is_routed and route is not None and self._follow_shadow(order, route):
            return
        is_preloaded = not is_routed and self.report.position not in (None, self.report.launch_id)
        if is_preloaded and order.position is None and directive.cut is not None:
            self._update(position=None)
            self._output.append(instructions.PrepareLoad(self._id))
        is_current = is_routed and self.report.generation == header.generation
        is_at_position = self.report.position is not None and self.report.position == order.position
        if not is_routed or header.state != "running" or not (is_current or is_at_position):
            self._follow_cut(None)
            if not is_current and not is_at_position:
                self._load(order)
            return

        if directive.may_return != self._may_return:
            self._may_return = directive.may_return
            self._output.append(instructions.SetReturnAllowed(self._id, self._may_return))
        cut = directive.cut
        is_held_at_cut = cut is not None and cut.checkpoint_id == self.report.position
        if self.report.phase == "held" and cut is not None and cut.phase == "freeze":
            self._follow_cut(None)  # Only running ranks can be frozen.
            self._resume(header, ballot)
        # The limit precedes Resume, so that ranks that are held at a boundary stay there.
        self._follow_cut(cut if self._cut or not is_held_at_cut else None)
        if self.report.phase == "held" and not is_held_at_cut:
            self._resume(header, ballot)

    def _follow_base(self, base_id: str | None) -> None:
        """End the log or the shadow that the order no longer has."""
        if self._is_logging and base_id != self._base_id:
            self._is_logging = False
            self._output.append(instructions.StopLog(self._id))
        if self.report.phase == "shadowing" and base_id != self.report.shadow_id:
            self._output.append(instructions.StopShadow(self._id))
            self._end_shadow("it was cancelled")
        self._base_id = base_id

    def _follow_shadow(self, order: InstanceOrder, source: Route) -> bool:
        """Start the shadow, which runs once per base. Return whether to load nothing."""
        base_id = order.base_id
        if base_id is None:
            return False
        if self.report.position == base_id != self.report.shadow_id:
            self._update(phase="shadowing", position=None, shadow_id=base_id)
            self._output.append(instructions.StartShadow(self._id, base_id, source))
            self._record(history.ShadowStarted, checkpoint_id=base_id)
        return self.report.phase == "shadowing" or order.position == self.report.shadow_id

    def _end_shadow(self, problem: str | None) -> None:
        self._update(phase="held")
        self._record(history.ShadowEnded, problem=problem)

    def _load(self, order: InstanceOrder) -> None:
        if self.report.phase not in ("held", "running") or order.position is None:
            return
        digest = self._cache.digests.get((order.position, self._group))
        is_loadable = order.position not in (self.unusable_id, self.report.launch_id)
        is_standby = not self.report.is_routed
        is_precopy = is_standby and not (order.source or order.position == self._hold_id)
        is_loadable &= not (is_standby and order.position == self.report.refused_id)
        load = instructions.Load(self._id, order.position, order.source, is_precopy, is_standby)
        if order.source is None:
            if is_loadable and not (is_precopy or self._has_joined):
                self._follow_fetch(load)
            is_loadable &= digest is not None and order.digest in (None, digest)
        if not is_loadable or order.position == self.report.failed_pull_id:
            return
        self._set_pause(None)
        self._loading, self._is_logging = (order.position, digest or ""), False
        self._is_pulling, self._is_pull_cancelled = order.source is not None, False
        self._loading_copy_id = self._cache.copy_ids.get((order.position, self._group))
        self._update(phase="loading", generation=None, position=None)
        self._update(has_returned=False, has_exited=False)
        self._output.append(load)

    def _follow_fetch(self, load: instructions.Load) -> None:
        """Start a load that the job waits for, once for each fetch of its bundle."""
        is_fetching = self._cache.is_fetching_from_peer((load.checkpoint_id, self._group))
        if is_fetching and load != self._early_load:
            self._update(position=None)
            self._output.append(instructions.StartEarlyLoad(self._id, load))
        self._early_load = load if is_fetching else None

    def _resume(self, header: PlanHeader, ballot: Ballot) -> None:
        self._record(
            history.Resumed,
            ballot=ballot,
            generation=header.generation,
            position=self.report.position,
            step=self._held_step,
        )
        if self.report.generation != header.generation:
            position, capture = self.report.position or "", self._source_capture
            is_takeover = capture is not None and capture.checkpoint_id == position
            self.risk_clock.restart(position, capture if is_takeover else None)
            self._source_capture = None
        self._has_joined = True
        self._update(phase="running", generation=header.generation, position=None)
        self._update_pause()  # It precedes Resume too.
        self._output.append(instructions.Resume(self._id, header.generation))

    def _follow_cut(self, cut: Cut | None) -> None:
        if self._cut and (cut is None or cut.cut_id != self._cut.cut_id):
            is_held, keeps_limit = self.report.phase == "held", bool(cut and cut.limit)
            self._output.append(instructions.EndCut(self._id, is_held, keeps_limit))
            self._release_incomplete_bundle()
            self._update(cut=None, capture=None)
        previous, self._cut = self._cut, cut
        if cut is None or cut.phase == "backoff" or (previous and previous.phase == cut.phase):
            return
        if not cut.stops_group(self._group):
            if self.report.cut is None:
                self._update(cut=CutReport(cut.cut_id))
                self._output.append(
                    instructions.PauseLinks(self._id, cut.cut_id, cut.moving_groups)
                )
            return
        if self.report.cut is None:
            self._update(cut=CutReport(cut.cut_id))
            if cut.phase != "output":
                self._output.append(instructions.SetLimit(self._id, cut.cut_id, cut.limit or None))
            elif not self._has_logged_exit:
                self._has_logged_exit = True
                self._record(history.InstanceEnded, reason="exited")
        if cut.phase == "approach":
            self._output.append(instructions.AwaitBoundary(self._id, cut.limit))
        elif cut.phase == "freeze":
            self._output.append(instructions.Freeze(self._id, cut.call_timeout_seconds))
        elif cut.label and (cut.phase == "output" or (previous and previous.phase == "freeze")):
            self._cache.expect((cut.checkpoint_id, self._group))
            arguments = (cut.cut_id, cut.checkpoint_id, cut.label.step, cut.is_hold)
            kinds = (cut.phase == "output", bool(cut.moving_groups))
            self._output.append(instructions.Capture(self._id, *arguments, *kinds))

    def _apply_answer(self, report: CutReport, event: events.CutEvent) -> None:
        match event:
            case events.LimitSet():
                self._update(cut=replace(report, limit=event.limit))
            case events.BoundaryReached():
                self._update(cut=replace(report, has_arrived=True))
            case events.Frozen():
                self._update(cut=replace(report, position=event.position))
            case events.LinksPaused():
                position = Position(0, None, False, event.obstacle, event.byte_balance)
                self._update(cut=replace(report, position=position))
            case events.CaptureDone():
                self._finish_capture(event.summary)

    def _is_working(self) -> bool:
        report = self.report
        is_waiting = report.has_exited or (report.has_returned and not self._may_return)
        is_stopped = self._cut is not None and self._cut.stops_group(self._group)
        is_frozen = is_stopped and report.cut is not None and report.cut.position is not None
        return report.phase == "running" and not is_waiting and not is_frozen

    def _update_pause(self) -> None:
        """An obstacle to a cut can end only while the ranks run, so a pause allows for that."""
        self.risk_clock.note_commit(self._committed_id)
        is_obstructed = self._cut is not None and self._cut.phase == "backoff"
        is_running = self.report.phase == "running" and not self.report.has_exited
        seconds, max_seconds = self.risk_clock.seconds_at_risk, self._max_risk_seconds
        if seconds < max_seconds:
            self._final_risk_seconds = None
        elif self._final_risk_seconds is None:
            self._final_risk_seconds = max(
                OBSTACLE_FACTOR * max_seconds, seconds + MIN_OBSTACLE_SECONDS
            )
        is_final = self._final_risk_seconds is not None and seconds >= self._final_risk_seconds
        is_paused = is_running and (is_final or (seconds >= max_seconds and not is_obstructed))
        self._set_pause(Pause(self._committed_id, is_final) if is_paused else None)

    def _set_pause(self, pause: Pause | None) -> None:
        if (pause is None) != (self.report.pause is None):
            self._output.append(instructions.SetPaused(self._id, pause is not None))
        if pause != self.report.pause:
            self._update(pause=pause)

    def _finish_capture(self, summary: CaptureSummary) -> None:
        summary = replace(summary, seconds_at_risk=self.risk_clock.seconds_at_risk)
        is_hold = self._cut is not None and self._cut.is_hold
        if is_hold:
            summary = replace(summary, earlier_risks=self.risk_clock.list_capture_risks())
        self.risk_clock.note_capture(summary.checkpoint_id)
        self._update(capture=summary)
        if summary.checkpoint_id == self._base_id:
            self._is_logging = True
            self._output.append(instructions.StartLog(self._id, summary.checkpoint_id))
        if is_hold:
            self._hold(summary.checkpoint_id, summary.step)
        self._record(
            history.Captured,
            checkpoint_id=summary.checkpoint_id,
            step=summary.step,
            is_hold=is_hold,
            pause_seconds=summary.pause_seconds,
        )

    def _release_incomplete_bundle(self) -> None:
        if self._cut and self._cut.checkpoint_id and self.report.capture is None:
            self._cache.release((self._cut.checkpoint_id, self._group))
        self._cut = None

    def _hold(self, position: str, step: int) -> None:
        self._held_step = step
        self._update(phase="held", position=position)

    def _update(self, **changes: Any) -> None:
        self.report = replace(self.report, **changes)

    def _record(self, entry_type: type[history.InstanceEntry], **fields: Any) -> None:
        self._output.append(entry_type(instance_id=self._id, group=self._group, **fields))
