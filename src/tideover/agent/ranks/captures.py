"""Agrees on a step with the ranks of one instance, and collects their pieces."""

import asyncio
import math
import time
from collections.abc import Callable, Iterable

from tideover.agent.cache.buffers import Buffer, CacheError
from tideover.agent.cache.bundles import Bundle
from tideover.agent.context import NodeContext
from tideover.agent.ranks.rank_process import RankProcess
from tideover.agent.tasks import run_in_thread
from tideover.protocol import events, instructions
from tideover.protocol.messages import CaptureSummary, Failure
from tideover.rank import messages
from tideover.rank.shared_words import LEAD_STEPS, NO_LIMIT, STEP, STEP_NANOSECONDS, SharedWords
from tideover.transport.shared_memory import fence_memory

# Bounds on the assumed time from setting a limit to learning the cut.
MIN_DECISION_SECONDS = 0.002
MAX_DECISION_SECONDS = 0.25
# A cut is put off by a step for zero-copy capture only if that is short against a notice.
MAX_LEAD_SECONDS = 2.0


class Captures:
    """Runs one cut at a time.

    A buffer that was lent to a rank is reused only after the rank has answered or exited.

    Attributes:
        is_held: All ranks hold at their step.
        requested_step: The step of the last request since the ranks loaded a checkpoint.
        pause_seconds: The longest time that a rank needed for its last capture.
    """

    def __init__(
        self,
        context: NodeContext,
        instance_id: str,
        group: int,
        words: SharedWords,
        ranks: list[RankProcess],
        flush_lines: Callable[[], None],
    ) -> None:
        self.is_held = False
        self.requested_step = 0
        self.pause_seconds = 0.0
        self._context = context
        self._instance_id = instance_id
        self._group = group
        self._words = words
        self._ranks = ranks
        self._flush_lines = flush_lines
        self._has_second_buffers = False
        self._limit_set_at = 0.0
        self._decision_seconds = MIN_DECISION_SECONDS
        self._limit_id: str | None = None
        self._request: instructions.Capture | None = None
        self._lent: dict[tuple[str, int], Buffer] = {}
        self._pinned: dict[int, Buffer] = {}
        self._results: dict[int, tuple[messages.Captured, Buffer]] = {}

    def set_limit(self, checkpoint_id: str) -> None:
        """Set the limit far enough ahead that the cut is usually known before a rank reaches it."""
        ranks, limit = self._words.ranks, self._words.limit
        self._limit_id, self._limit_set_at = checkpoint_id, time.monotonic()
        if self.is_held:
            limit[0] = max(words[STEP] for words in ranks)
        else:
            step_seconds = max(words[STEP_NANOSECONDS] for words in ranks) / 1e9
            margin = 1 + (int(2 * self._decision_seconds / step_seconds) if step_seconds else 0)
            if step_seconds < MAX_LEAD_SECONDS:
                # A short step could start before the request arrives.
                lead_factor = 2 if step_seconds < MAX_DECISION_SECONDS else 1
                margin += lead_factor * max(words[LEAD_STEPS] for words in ranks)
            # A rank may still serve a cancelled request, and then passes a limit at that step.
            limit[0] = max(max(words[STEP] for words in ranks) + margin, self.requested_step + 1)
            fence_memory()
            while (highest_step := max(words[STEP] for words in ranks)) >= limit[0]:
                limit[0] = highest_step + margin
                fence_memory()
        self._context.submit(events.LimitSet(self._instance_id, checkpoint_id, limit[0]))

    def start(self, request: instructions.Capture) -> None:
        """Move the limit to the cut, and lend each rank a buffer."""
        elapsed_seconds = time.monotonic() - self._limit_set_at
        self._decision_seconds = min(
            max(elapsed_seconds, 0.75 * self._decision_seconds, MIN_DECISION_SECONDS),
            MAX_DECISION_SECONDS,
        )
        self._request = request
        self._words.limit[0] = self.requested_step = request.step
        for rank in self._ranks:
            self._lend_buffer(rank, request)

    def cancel(self) -> None:
        """Lift the limit and withdraw the request."""
        self._words.limit[0] = NO_LIMIT
        self._request = None
        self._release(buffer for _, buffer in self._results.values())
        self._results.clear()
        for rank in self._ranks if self._limit_id else ():
            rank.send(messages.CancelCapture(self._limit_id or ""))
        self._limit_id = None

    def is_due(self, rank: RankProcess) -> bool:
        """Return whether the rank is at the cut and has yet to capture, or to get its buffer."""
        return rank.words[STEP] >= self._get_due_step(rank)

    def has_missed(self, rank: RankProcess) -> bool:
        """Return whether the rank went on without a capture. A blocked rank has begun its step."""
        return rank.words[STEP] + bool(rank.blocked_call) > self._get_due_step(rank)

    def release_lent_buffers(self) -> None:
        """Take the buffers back after all ranks have exited."""
        for buffers in (self._lent, self._pinned):
            self._release(buffers.values())
            buffers.clear()

    def handle_pin(
        self, rank: RankProcess, message: messages.BufferPinned | messages.BufferUnpinned
    ) -> None:
        """Keep a buffer from reuse while arrays of the rank live in it."""
        if isinstance(message, messages.BufferPinned):
            self._pinned[rank.index] = self._lent[message.checkpoint_id, rank.index]
            self._context.cache.pool.retain(self._pinned[rank.index])
        else:
            self._release([self._pinned.pop(rank.index)])

    def handle(
        self,
        rank: RankProcess,
        message: messages.Captured | messages.CaptureCancelled | messages.BufferTooSmall,
    ) -> None:
        """Apply a rank's answer."""
        buffer, request = self._lent.pop((message.checkpoint_id, rank.index)), self._request
        is_current = request is not None and request.checkpoint_id == message.checkpoint_id
        if is_current and isinstance(message, messages.Captured):
            rank.piece_bytes = message.byte_count + message.padding_bytes
            self._results[rank.index] = (message, buffer)
            if request is not None and len(self._results) == len(self._ranks):
                self._finish(request)
            return
        self._release([buffer])
        if is_current and request is not None and isinstance(message, messages.BufferTooSmall):
            rank.piece_bytes = message.byte_count
            self._lend_buffer(rank, request)

    def _get_due_step(self, rank: RankProcess) -> float:
        request = self._request
        return math.inf if request is None or rank.index in self._results else request.step

    def _lend_buffer(self, rank: RankProcess, request: instructions.Capture) -> None:
        pool, user = self._context.cache.pool, (self._instance_id, rank.index)

        def send_request(buffer: Buffer) -> None:
            if self._request is not request or rank.has_exited:
                pool.release(buffer)
                return
            self._lent[request.checkpoint_id, rank.index] = buffer
            message = messages.CaptureRequest(
                request.checkpoint_id,
                request.step,
                request.is_hold,
                buffer.buffer_id,
                buffer.capacity,
                buffer.has_huge_pages,
            )
            rank.send(message, [buffer.descriptor])

        async def allocate() -> None:
            key = (request.checkpoint_id, self._group)
            while self._request is request:
                try:
                    send_request(await run_in_thread(pool.acquire, rank.piece_bytes, user))
                    return
                except CacheError as error:
                    self._context.submit(events.AllocationFailed(key, str(error)))
                await asyncio.sleep(self._context.settings.parameters.heartbeat_seconds)

        if free_buffer := pool.take_free(rank.piece_bytes, user):
            send_request(free_buffer)
        else:
            self._context.tasks.start(allocate())

    def _finish(self, request: instructions.Capture) -> None:
        context = self._context
        results = [self._results[index][0] for index in range(len(self._ranks))]
        first = results[0]
        for rank, result in zip(self._ranks, results, strict=True):
            if (result.step, result.is_final) != (first.step, first.is_final):
                message = (
                    f"ranks {self._ranks[0].rank} and {rank.rank} disagree on the last step; "
                    "step_count and until must give the same answer on every rank"
                )
                context.submit(events.InstanceFailed(self._instance_id, Failure("error", message)))
                return
        buffers = [self._results.pop(index)[1] for index in range(len(self._ranks))]
        self._words.limit[0] = NO_LIMIT
        self._request = self._limit_id = None
        self.is_held = request.is_hold
        self.pause_seconds = max(result.seconds for result in results)
        # Once this checkpoint commits, no rollback prints the lines before it again.
        self._flush_lines()
        key = (request.checkpoint_id, self._group)
        bundle = Bundle(key, buffers, [result.byte_count for result in results])
        for index, result in enumerate(results):
            for part_index, digest in (result.part_digests or {}).items():
                bundle.part_digests[index, part_index] = digest
        context.cache.add_unhashed(bundle)
        context.tasks.start(context.cache.compute_digests(bundle))
        # A compiled model's piece of step 0 is empty.
        if first.step and not (self._has_second_buffers or request.is_hold or first.is_final):
            # The ranks would otherwise wait for this allocation at the next cut.
            self._has_second_buffers = True
            context.tasks.start(self._reserve_buffers())
        summary = CaptureSummary(
            checkpoint_id=request.checkpoint_id,
            step=first.step,
            is_final=first.is_final,
            message_balance=sum(result.message_balance for result in results),
            byte_count=sum(bundle.byte_counts),
            pause_seconds=self.pause_seconds,
        )
        context.submit(events.CaptureDone(self._instance_id, summary))

    async def _reserve_buffers(self) -> None:
        byte_counts = [rank.piece_bytes for rank in self._ranks]
        await self._context.cache.reserve_buffers(byte_counts)

    def _release(self, buffers: Iterable[Buffer]) -> None:
        for buffer in buffers:
            self._context.cache.pool.release(buffer)
