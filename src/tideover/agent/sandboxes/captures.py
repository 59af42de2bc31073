"""Follows the coordinator's cuts for one sandbox, and hands the captured bundles to the cache."""

import asyncio
from collections.abc import Callable

from tideover.agent.cache.bundles import Bundle
from tideover.agent.context import NodeContext
from tideover.agent.sandboxes.cut import Capture, Cut, RepeatedCutError
from tideover.agent.sandboxes.step_limit import StepLimit
from tideover.errors import ProgramError
from tideover.protocol import events, instructions
from tideover.protocol.messages import CaptureSummary, Failure


class SandboxCaptures:
    """Runs one cut at a time.

    Attributes:
        is_held: The ranks are frozen or not yet launched, and stay so until the instance resumes.
        has_missed_cut: This group cannot complete the current checkpoint.
        pause_seconds: How long the last capture froze the ranks.
    """

    def __init__(
        self,
        context: NodeContext,
        instance_id: str,
        group: int,
        limit: StepLimit,
        proceed: Callable[[], None],
        handle_end: Callable[[int], None],
        fail: Callable[[Failure], None],
    ) -> None:
        self.is_held = True
        self.has_missed_cut = False
        self.pause_seconds = 0.0
        self._context = context
        self._instance_id = instance_id
        self._group = group
        self._limit = limit
        self._proceed = proceed
        self._handle_end = handle_end
        self._fail = fail
        self._task: asyncio.Task[None] | None = None
        self._cut: Cut | None = None
        self._lock = asyncio.Lock()  # The writers of a cancelled cut may still be at work.

    @property
    def is_frozen(self) -> bool:
        """Whether a cut has stopped the ranks."""
        return self._cut is not None and self._cut.is_frozen

    def set_limit(self, checkpoint_id: str) -> None:
        """Held ranks can be captured where they are, and running ones at their next step."""
        if self.is_held:
            self._limit.move_to(self._limit.get_highest_step())
        else:
            self._limit.place_ahead()
        self._context.submit(events.LimitSet(self._instance_id, checkpoint_id, self._limit.step))

    def start(self, request: instructions.Capture, create_cut: Callable[[], Cut]) -> None:
        """Move the limit to the cut, and capture in the background."""
        self._limit.move_to(request.step)
        self._proceed()
        self._task = self._context.tasks.start(self._capture(request, create_cut))

    def cancel(self) -> None:
        """Lift the limit, and give up the running cut."""
        if self._task and not self._task.cancelling():
            self._task.cancel()
        self.has_missed_cut = False
        self._limit.lift()
        self._proceed()

    async def _capture(self, request: instructions.Capture, create_cut: Callable[[], Cut]) -> None:
        try:
            async with self._lock:
                self._cut = create_cut()
                self._finish(request, await self._cut.run())
        except RepeatedCutError:
            self.has_missed_cut = True
        except ProgramError as error:
            self._fail(Failure("error", str(error)))
        except ConnectionError:
            pass  # The instance reports the end of its sandbox.

    def _finish(self, request: instructions.Capture, capture: Capture) -> None:
        context, position = self._context, capture.position
        self.is_held, self.pause_seconds = request.is_hold, capture.pause_seconds
        self._limit.lift()
        self._proceed()
        bundle = Bundle((request.checkpoint_id, self._group), capture.buffers, capture.byte_counts)
        context.cache.add_unhashed(bundle)
        context.tasks.start(context.cache.compute_digests(bundle))
        if position.is_final:
            self._handle_end(position.lowest_step)
        summary = CaptureSummary(
            checkpoint_id=request.checkpoint_id,
            step=position.lowest_step,
            is_final=position.is_final,
            message_balance=0,
            byte_count=sum(capture.byte_counts),
            pause_seconds=capture.pause_seconds,
        )
        context.submit(events.CaptureDone(self._instance_id, summary))
