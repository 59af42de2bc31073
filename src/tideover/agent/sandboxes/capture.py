"""Saves the processes, messages and files of one frozen group as a bundle."""

import asyncio
import contextlib
import itertools

from tideover.agent.cache.buffers import Buffer, CacheError
from tideover.agent.cache.bundles import Bundle
from tideover.agent.cache.spill import prepare_full_capture
from tideover.agent.cache.staging import Staging
from tideover.agent.context import NodeContext
from tideover.agent.files.service import FileService
from tideover.agent.sandboxes.incarnation import Incarnation
from tideover.checkpoint.piece import PieceLabel, PieceWriter, compute_piece_bound
from tideover.filesystem.references import FileReference
from tideover.protocol import events, instructions
from tideover.supervisor import messages
from tideover.support.tasks import gather_all, run_in_thread


class Capture:
    """Releases a buffer only after its writer has answered or exited.

    Attributes:
        is_written: The sandbox has done its part. The capture may still wait for the launcher.
    """

    def __init__(
        self,
        context: NodeContext,
        request: instructions.Capture,
        group: int,
        incarnation: Incarnation,
        files: FileService,
    ) -> None:
        self.is_written = False
        self._context = context
        self._request = request
        self._group = group
        self._incarnation = incarnation
        self._files = files
        self._rank_count = context.settings.parameters.group_size
        self._buffers: dict[int, Buffer] = {}
        self._byte_counts: dict[int, int] = {}
        self._staging: Staging | None = None
        self._is_cancelled = False

    def cancel(self) -> None:
        """Send no further request, since the ranks thaw. The caller cancels the task of `run`."""
        self._is_cancelled = True

    async def run(self) -> Bundle:
        """Return the bundle, which is not hashed yet."""
        task = asyncio.create_task(self._write_pieces())
        try:
            await asyncio.shield(task)
            self.is_written = True
            await self._context.wait_for_lines()
        except BaseException:
            with contextlib.suppress(Exception):
                await task
            for buffer in self._buffers.values():
                self._context.cache.pool.release(buffer)
            if self._staging:
                self._staging.close()
            raise
        indices = sorted(self._buffers)
        return Bundle(
            (self._request.checkpoint_id, self._group),
            [self._buffers[index] for index in indices],
            [self._byte_counts[index] for index in indices],
            self._staging,
        )

    async def _write_pieces(self) -> None:
        if self._request.is_output:
            writers = [
                *map(self._write_empty_piece, range(self._rank_count)),
                self._write_files(()),
            ]
        elif self._is_cancelled:
            return
        else:
            sizes = await self._incarnation.call(messages.MeasurePieces(), messages.PiecesMeasured)
            writers = [
                self._write_images(sizes),
                self._write_files(sizes.file_references),
            ]
        await gather_all(writers)

    async def _write_images(self, sizes: messages.PiecesMeasured) -> None:
        context, rank_count = self._context, len(sizes.byte_bounds)
        await gather_all(itertools.starmap(self._acquire_buffer, enumerate(sizes.byte_bounds)))
        request = messages.WritePieces(self._request.checkpoint_id, self._request.step)
        buffers = [self._buffers[index].descriptor for index in range(rank_count)]
        while True:
            self._staging = staging = await context.cache.open_staging(
                self._group, sizes.slot_bound
            )
            if self._is_cancelled:
                return
            if staging.base:
                self._supply_base(staging.base, rank_count)
            descriptors = [*buffers, *staging.descriptors]
            reply = await self._incarnation.call(request, messages.PiecesWritten, descriptors)
            if reply.error is None or self._is_cancelled:
                break
            staging.close()
            context.tasks.start(prepare_full_capture(context.cache, self._group))
            reason = f"{reply.error}; see --cache-memory and --cache-directory"
            if (missing_count := sizes.slot_bound - staging.slot_count) > 0:
                reason = str(context.cache.page_store.create_room_error(missing_count))
            await self._wait_for_room(reason)
        self._byte_counts.update(enumerate(reply.byte_counts))
        await gather_all(map(self._write_empty_piece, range(rank_count, self._rank_count)))

    def _supply_base(self, base: Bundle, rank_count: int) -> None:
        """A piece starts with its page section, and that with the digests if it holds no page."""
        digest_counts = tuple(map(len, base.pages.ids[:rank_count]))  # A piece may be damaged.
        descriptors = [buffer.descriptor for buffer in base.buffers[:rank_count]]
        self._incarnation.send(messages.SupplyBase(digest_counts), descriptors)

    async def _write_empty_piece(self, index: int) -> None:
        await self._acquire_buffer(index, compute_piece_bound())
        writer = PieceWriter(
            self._buffers[index].view, self._create_label(index), self._request.step
        )
        self._byte_counts[index] = writer.finish()

    async def _write_files(self, references: tuple[FileReference, ...]) -> None:
        if self._is_cancelled:  # The file server may be that of the next sandbox already.
            return
        index = self._rank_count
        self._buffers[index], self._byte_counts[index] = await self._files.take_snapshot(
            self._create_label(index), self._request.step, list(references)
        )

    def _create_label(self, index: int) -> PieceLabel:
        return PieceLabel(self._context.job_id, self._request.checkpoint_id, self._group, index)

    async def _acquire_buffer(self, index: int, byte_count: int) -> None:
        context, user = self._context, (self._request.instance_id, index)
        buffer = context.cache.pool.take_free(byte_count, user)
        while buffer is None:
            try:
                buffer = await run_in_thread(context.cache.pool.acquire, byte_count, user)
            except CacheError as error:
                if self._is_cancelled:
                    raise
                await self._wait_for_room(str(error))
        self._buffers[index] = buffer

    async def _wait_for_room(self, reason: str) -> None:
        key = (self._request.checkpoint_id, self._group)
        self._context.submit(events.AllocationFailed(key, reason))
        await asyncio.sleep(self._context.settings.parameters.heartbeat_seconds)
