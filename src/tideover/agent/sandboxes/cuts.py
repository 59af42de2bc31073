"""Stops and releases the ranks of one sandbox, for cuts, holds, pauses and the step gate."""

import asyncio
import time
from collections.abc import Callable

from msgspec.structs import replace

from tideover.agent.context import NodeContext
from tideover.agent.files.service import FileService
from tideover.agent.sandboxes.capture import Capture
from tideover.agent.sandboxes.step_limit import StepLimit
from tideover.errors import ProgramError
from tideover.protocol import events, instructions
from tideover.protocol.messages import CaptureSummary, Failure
from tideover.protocol.steps import NO_LIMIT, Stage, get_stage
from tideover.supervisor import messages


class SandboxCuts:
    """Executes the phases of one cut at a time.

    Attributes:
        is_held: The ranks are frozen or not yet launched, and stay so until `resume`.
        is_at_boundary: Held ranks all wait at a step boundary, or are not yet launched.
        pause_seconds: How long the last capture froze the ranks.
    """

    def __init__(
        self,
        context: NodeContext,
        instance_id: str,
        limit: StepLimit,
        files: FileService,
        send: Callable[[messages.Message], None],
        fail: Callable[[Failure], None],
    ) -> None:
        self.is_held = self.is_at_boundary = True
        self.pause_seconds = 0.0
        self._context = context
        self._instance_id = instance_id
        self._limit, self._files = limit, files
        self._send = send
        self._fail = fail
        self._cut_id: str | None = None
        self._frozen_at: float | None = None
        self._is_paused = self._is_approaching = self._awaits_freeze = False
        self._capture: tuple[Capture, asyncio.Task[None]] | None = None
        self._lock = asyncio.Lock()  # The writers of a cancelled capture may still be at work.

    @property
    def is_stopped(self) -> bool:
        """Whether the ranks do not run."""
        return self.is_held or self._is_paused or self._frozen_at is not None

    @property
    def is_stopping(self) -> bool:
        """Whether a freeze or a pause has been ordered."""
        return self._is_paused or self._frozen_at is not None

    @property
    def is_awaited(self) -> bool:
        """Whether the sandbox owes the answer to a freeze or a capture."""
        is_written = self._capture is not None and self._capture[0].is_written
        return self._awaits_freeze or (self._lock.locked() and not is_written)

    def execute(self, instruction: instructions.InstanceInstruction) -> None:
        """Start to carry out an instruction that concerns the limit or the freeze."""
        limit = self._limit
        match instruction:
            case instructions.SetLimit():
                self._cut_id = instruction.cut_id
                if instruction.limit is not None:
                    limit.cut_limit = instruction.limit
                elif self.is_held and self.is_at_boundary:
                    limit.cut_limit = max(limit.get_steps())
                else:
                    limit.place_ahead()
                event = events.LimitSet(self._instance_id, self._cut_id, limit.cut_limit)
                self._context.submit(event)
            case instructions.AwaitBoundary():
                limit.cut_limit, self._is_approaching = instruction.limit, True
            case instructions.Freeze():
                self._frozen_at, self._awaits_freeze = time.monotonic(), True
                self._is_approaching = False
                # Paused ranks must not run on to their next call.
                timeout_seconds = None if self._is_paused else instruction.call_timeout_seconds
                self._send(messages.Freeze(self._cut_id or "", timeout_seconds))
            case instructions.EndCut():
                cut_limit = limit.cut_limit if instruction.keeps_limit else NO_LIMIT
                self.end_cut(is_held=instruction.is_held)
                limit.cut_limit = cut_limit
            case instructions.SetPaused():
                self._is_paused = instruction.is_paused
            case instructions.SetReturnAllowed():
                limit.may_return = instruction.is_allowed
        self.proceed()

    def end_cut(self, *, is_held: bool) -> None:
        """Give up the running cut, if there is one."""
        for item in self._capture or ():
            item.cancel()
        self._cut_id = self._frozen_at = self._capture = None
        self._limit.cut_limit, self.is_held = NO_LIMIT, is_held
        self._is_approaching = self._awaits_freeze = False

    def resume(self) -> None:
        """End the hold."""
        self.is_held = False
        self.proceed()

    def proceed(self) -> None:
        """Apply the limits and the pause, unless the ranks must stay frozen."""
        self._limit.update()
        if not self.is_held and self._frozen_at is None:
            self._send(messages.Proceed(self._is_paused))

    def handle_boundary(self, words: tuple[int, ...]) -> None:
        """Each rank has exited, or has waited with one of `words`, perhaps at an old limit."""
        if self._limit.update():
            self.proceed()
        if not all(map(self._limit.is_reached, words)):
            return
        if words and get_stage(min(words)) == Stage.RETURNED:
            self._context.submit(events.ReturnReached(self._instance_id))
        if self._is_approaching and self._cut_id:
            self._context.submit(events.BoundaryReached(self._instance_id, self._cut_id))

    def handle_frozen(self, event: messages.Frozen) -> None:
        """Pass on the position, unless its cut has ended."""
        if event.cut_id == self._cut_id:
            self._awaits_freeze = False
            self.is_at_boundary = event.position.boundary_words is not None
            cause = self._files.get_wait_cause() if event.is_timeout else None
            position = replace(event.position, wait_cause=cause)
            self._context.submit(events.Frozen(self._instance_id, event.cut_id, position))

    def start_capture(self, request: instructions.Capture, capture: Capture) -> None:
        """Run `capture` in the background."""
        self._capture = capture, self._context.tasks.start(self._run_capture(request, capture))

    async def _run_capture(self, request: instructions.Capture, capture: Capture) -> None:
        context = self._context
        try:
            async with self._lock:
                bundle = await capture.run()
        except ProgramError as error:
            self._fail(Failure("error", str(error)))
            return
        except ConnectionError:
            return  # The instance reports the end of its sandbox.
        self.is_held, seconds = request.is_hold, 0.0
        if self._frozen_at is not None:
            seconds = self.pause_seconds = time.monotonic() - self._frozen_at
        context.cache.add_unhashed(bundle)
        saving = context.tasks.start(context.save_lines(request.is_switch))
        context.tasks.start(
            context.cache.compute_digests(bundle, is_switch=request.is_switch, prerequisite=saving)
        )
        byte_count = bundle.count_stored_bytes()
        summary = CaptureSummary(request.checkpoint_id, request.step, byte_count, seconds)
        context.submit(events.CaptureDone(self._instance_id, request.cut_id, summary))
