"""One group's part in a checkpoint: a consistent cut of processes, messages and files.

| Barrier  | Each group has before it                       | It guarantees                       |
|----------|------------------------------------------------|-------------------------------------|
| arrived  | reached the step limit, or waited long enough  | no freeze delays a late group       |
| frozen   | stopped its ranks and flushed their mappings   | every write is in a file server     |
| saved    | taken its snapshots                            | no later write is in a snapshot     |

Every group decides from the same values, so all go on or all try again. A group that is cancelled
may thaw early and spoil the other groups' snapshots. But it then reports no capture, and the
checkpoint never commits.
"""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from tideover.agent.cache.buffers import Buffer, CacheError
from tideover.agent.context import NodeContext
from tideover.agent.files.service import FileService
from tideover.agent.sandboxes.barriers import Barriers
from tideover.agent.sandboxes.incarnation import Incarnation
from tideover.agent.sandboxes.step_limit import StepLimit
from tideover.agent.tasks import gather_all, run_in_thread
from tideover.checkpoint.piece import PieceLabel
from tideover.errors import ProgramError
from tideover.protocol import events, instructions
from tideover.supervisor import messages
from tideover.units import format_duration

# After this time without a step boundary, the groups try to cut wherever their ranks are.
BOUNDARY_TIMEOUT_SECONDS = 1.0
# After a freeze that has failed, the ranks run for a time that doubles between these bounds.
MIN_BACKOFF_SECONDS = 0.005
MAX_BACKOFF_SECONDS = 1.0


class RepeatedCutError(Exception):
    """The other groups have used this group's values from an earlier try at the same checkpoint."""


class Vote(msgspec.Struct, frozen=True, array_like=True):
    """`nonce` is unique to one `Cut` object."""

    nonce: str
    position: messages.Position


class Capture(NamedTuple):
    """The group's pieces. The ranks are still frozen."""

    position: messages.Position
    buffers: list[Buffer]
    byte_counts: list[int]
    pause_seconds: float


def combine_positions(positions: Sequence[messages.Position]) -> messages.Position:
    """Return the position of the whole job."""
    message_count = sum(item.byte_balance for item in positions)
    obstacles = [item.obstacle for item in positions if item.obstacle]
    is_final = all(item.is_final for item in positions)
    if message_count and not is_final:
        obstacles.append(f"{message_count} message(s) have been sent and not received")
    return messages.Position(
        lowest_step=min(item.lowest_step for item in positions),
        highest_step=max(item.highest_step for item in positions),
        is_final=is_final,
        obstacle=obstacles[0] if obstacles else None,
        byte_balance=message_count,
    )


class Cut:
    """Executes one `Capture`. A buffer is released only after its writer has answered or exited."""

    def __init__(
        self,
        context: NodeContext,
        request: instructions.Capture,
        group: int,
        incarnation: Incarnation,
        files: FileService,
        barriers: Barriers,
        limit: StepLimit,
    ) -> None:
        self.is_frozen = False
        self._context = context
        self._request = request
        self._group = group
        self._incarnation = incarnation
        self._files = files
        self._barriers = barriers
        self._limit = limit
        self._nonce = secrets.token_hex(8)
        self._barrier_numbers = itertools.count()
        self._buffers: dict[int, Buffer] = {}
        self._byte_counts: dict[int, int] = {}
        self._frozen_at = 0.0
        self._is_cancelled = False

    async def run(self) -> Capture:
        """Raise `ProgramError` if the ranks cannot be saved within half of `--max-loss`."""
        try:
            position, frozen = await self._freeze_all_groups()
            await self._write_pieces(position.lowest_step, frozen)
            await self._exchange(position)
        except BaseException:
            for buffer in self._buffers.values():
                self._context.cache.pool.release(buffer)
            raise
        finally:
            self.is_frozen = False
        indices = sorted(self._buffers)
        return Capture(
            position,
            [self._buffers[index] for index in indices],
            [self._byte_counts[index] for index in indices],
            time.monotonic() - self._frozen_at,
        )

    async def _freeze_all_groups(self) -> tuple[messages.Position, messages.Frozen]:
        """Return the job's position, and this group's state."""
        timeout_seconds = self._context.settings.parameters.max_loss_seconds / 2
        run_seconds, backoff_seconds = 0.0, MIN_BACKOFF_SECONDS
        while True:
            start_time = time.monotonic()
            request = messages.AwaitBoundary(BOUNDARY_TIMEOUT_SECONDS)
            own_position = await self._incarnation.call(request, messages.Position)
            position = await self._exchange(own_position)
            if position.obstacle is None:
                self._frozen_at, self.is_frozen = time.monotonic(), True
                frozen = await self._incarnation.call(messages.Freeze(), messages.Frozen)
                position = await self._exchange(frozen.position)
                if position.obstacle is None:
                    return position, frozen
                self.is_frozen = False
                await self._run_without_limit(backoff_seconds)
                backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
            else:
                self._limit.move_to(max(self._limit.step, position.highest_step + 1))
                self._incarnation.send(messages.Proceed())
            # A longer try has waited for a paused node, which is no fault of the program.
            max_seconds = BOUNDARY_TIMEOUT_SECONDS + MAX_BACKOFF_SECONDS
            run_seconds += min(time.monotonic() - start_time, max_seconds)
            if run_seconds > timeout_seconds:
                raise ProgramError(_describe_failure(position, timeout_seconds))

    async def _run_without_limit(self, seconds: float) -> None:
        self._limit.lift()
        self._incarnation.send(messages.Proceed())
        await asyncio.sleep(seconds)
        name, step = str(next(self._barrier_numbers)), self._limit.place_ahead()
        self._limit.move_to(
            max(await self._barriers.exchange(self._request.checkpoint_id, name, step))
        )
        self._incarnation.send(messages.Proceed())

    async def _exchange(self, position: messages.Position) -> messages.Position:
        name, vote = str(next(self._barrier_numbers)), Vote(self._nonce, position)
        votes = await self._barriers.exchange(self._request.checkpoint_id, name, vote)
        if votes[self._group].nonce != self._nonce:
            raise RepeatedCutError
        return combine_positions([item.position for item in votes])

    async def _write_pieces(self, step: int, frozen: messages.Frozen) -> None:
        writers = [self._write_images(step, frozen), self._write_files(step, frozen)]
        task = asyncio.create_task(gather_all(writers))
        try:
            await asyncio.shield(task)
        except asyncio.CancelledError:
            self._is_cancelled = True
            with contextlib.suppress(Exception):
                await task
            raise

    async def _write_images(self, step: int, frozen: messages.Frozen) -> None:
        await gather_all(itertools.starmap(self._acquire_buffer, enumerate(frozen.byte_bounds)))
        if self._is_cancelled:  # The ranks have thawed.
            return
        descriptors = [self._buffers[index].descriptor for index in range(len(frozen.byte_bounds))]
        request = messages.WritePieces(self._request.checkpoint_id, step)
        reply = await self._incarnation.call(request, messages.PiecesWritten, descriptors)
        self._byte_counts.update(enumerate(reply.byte_counts))

    async def _write_files(self, step: int, frozen: messages.Frozen) -> None:
        index = self._context.settings.parameters.group_size
        label = PieceLabel(self._context.job_id, self._request.checkpoint_id, self._group, index)
        self._buffers[index], self._byte_counts[index] = await self._files.take_snapshot(
            label, step, list(frozen.file_references)
        )

    async def _acquire_buffer(self, index: int, byte_count: int) -> None:
        context, user = self._context, (self._request.instance_id, index)
        buffer = context.cache.pool.take_free(byte_count, user)
        while buffer is None:
            try:
                buffer = await run_in_thread(context.cache.pool.acquire, byte_count, user)
            except CacheError as error:
                if self._is_cancelled:
                    raise
                key = (self._request.checkpoint_id, self._group)
                context.submit(events.AllocationFailed(key, str(error)))
                await asyncio.sleep(context.settings.parameters.heartbeat_seconds)
        self._buffers[index] = buffer


def _describe_failure(position: messages.Position, timeout_seconds: float) -> str:
    return (
        f"the program could not be saved for {format_duration(timeout_seconds)}, half of "
        f"--max-loss. At the last try, in step {position.lowest_step}: {position.obstacle}. If "
        "that phase ends by itself, raise --max-loss"
    )
