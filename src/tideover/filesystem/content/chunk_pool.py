"""The chunks that a group's files refer to.

Invariant: a referenced chunk is *pending*, and then on this node and in each snapshot, or it is in
the store, which keeps it while a checkpoint needs it, or its origin is not before the last one.
"""

import asyncio
import contextlib
import itertools
import time
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple, Protocol

from tideover.errors import CorruptDataError
from tideover.filesystem.agent_messages import (
    FetchChunk,
    StoreCachedChunks,
    StoreChunk,
    StoreRequest,
)
from tideover.filesystem.content.chunk_ids import get_digest
from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.disk_cache import DiskCache, Location
from tideover.filesystem.content.shared_calls import SharedCalls
from tideover.filesystem.waits import Waits

# Writers wait above this. It bounds a piece, and so the duration of a takeover.
MAX_PENDING_BYTES = 256 << 20
# The same for the pending chunks that the disk has refused.
MAX_MEMORY_BYTES = 8 << 20
# The writes that a freeze can neither restart nor wait for may reach this multiple of both.
OVERDRAFT_FACTOR = 2
# Once the store has taken nothing for that long, the disk also takes the most that one call writes.
OUTAGE_SECONDS, OUTAGE_OVERDRAFT_BYTES = 2.0, 2 << 30
MEMORY_CACHE_CHUNK_COUNT = 8
UPLOAD_COUNT = 16
MAX_BATCH_COUNT = 8  # The chunks of one upload, if the queue has enough for all uploaders.
# A chunk that is overwritten or deleted this soon never reaches the store.
UPLOAD_DELAY_SECONDS = 2.0


class CallAgent(Protocol):
    async def __call__(self, request: StoreRequest, *descriptors: int) -> bytes: ...


class PendingChunk(NamedTuple):
    """A chunk that the store is not known to have. `read` is thread-safe."""

    digest: bytes
    size: int
    holder: Location | bytes
    due_time: float
    is_new: bool = False  # It is from no piece.

    def read(self) -> bytes:
        """Return the verified chunk, or raise `CorruptDataError`."""
        if isinstance(self.holder, bytes):
            return self.holder
        return self.holder.read_verified(self.digest)


class ChunkPool:
    """Uploads new chunks in the background, and fetches evicted ones on demand.

    Attributes:
        origin: That of the new chunks.
    """

    def __init__(
        self,
        call_agent: CallAgent,
        waits: Waits,
        directory: str,
        disk_budget_bytes: int,
        max_pending_bytes: int,
    ) -> None:
        self.origin = b""
        self._call_agent, self._waits = call_agent, waits
        self._disk = DiskCache(directory, disk_budget_bytes)
        room_bytes = max(disk_budget_bytes // 2, MAX_MEMORY_BYTES)
        self._max_pending_bytes = min(room_bytes, max_pending_bytes, MAX_PENDING_BYTES)
        self._reference_counts: Counter[bytes] = Counter()
        self._ids: dict[bytes, bytes] = {}  # Those of referenced chunks, by their digest.
        self._pending: dict[bytes, PendingChunk] = {}
        self._queue: dict[bytes, PendingChunk] = {}  # Pending, and not being uploaded.
        self._pending_bytes = self._memory_bytes = 0
        self._progress_time = 0.0  # Since then, chunks have been pending and none has been removed.
        self._snapshot_due_time = 0.0  # No chunk of the last snapshot is due later.
        self._memory_cache: dict[bytes, bytes] = {}
        self._fetches: SharedCalls[bytes, bytes] = SharedCalls()
        self._has_room, self._has_work = asyncio.Event(), asyncio.Event()

    def add(self, data: bytes | memoryview) -> bytes:
        """Return the id of a chunk, which the caller must `retain` before it next awaits."""
        digest = compute_digest(data)
        chunk_id = self._ids.get(digest) or digest + self.origin
        if chunk_id not in self._reference_counts:
            self._add_pending(chunk_id, data, is_new=True)
        return chunk_id

    def restore(self, digest: bytes, data: memoryview) -> None:
        """Copy a chunk of a piece, if a loaded extent refers to it."""
        if digest in self._reference_counts:
            self._add_pending(digest, data, is_new=False)

    def retain(self, digest: bytes) -> None:
        self._reference_counts[digest] += 1
        self._ids[get_digest(digest)] = digest

    def retain_all(self, digests: Iterable[bytes]) -> None:
        self._reference_counts.update(digests)
        self._ids = dict(
            zip(map(get_digest, self._reference_counts), self._reference_counts, strict=True)
        )

    def release(self, digest: bytes) -> None:
        self._reference_counts[digest] -= 1
        if not self._reference_counts[digest]:
            del self._reference_counts[digest]
            self._ids.pop(get_digest(digest), None)
            self._remove_pending(digest)
            self._disk.remove(digest)

    def take_snapshot(self) -> list[PendingChunk]:
        """Return the pending chunks, which stay readable, and upload them without delay."""
        self._snapshot_due_time = time.monotonic() + UPLOAD_DELAY_SECONDS
        self._has_work.set()
        return list(self._pending.values())

    def has_room(self) -> bool:
        """Return whether the store has caught up enough for another chunk."""
        return self._compute_fill_share() < 1

    async def wait_for_room(self) -> None:
        """May fail with `waits.REFUSAL_ERRNO`."""
        while not (self.has_room() or (self._waits.allows_overdraft and self._may_overdraw())):
            self._has_room.clear()
            await self._waits.wait_for_store(self._has_room.wait())

    def read_local(self, digest: bytes, offset: int, size: int) -> bytes | None:
        """Return a range of a chunk, or None if it must be fetched."""
        holder = self._find_holder(digest)
        if not isinstance(holder, Location):
            return holder and holder[offset : offset + size]
        try:
            is_whole = size == holder.size  # One digest is faster than those of the sectors.
            return holder.read_verified(digest) if is_whole else holder.read(offset, size)
        except CorruptDataError:
            if digest in self._pending:
                raise  # It ends the server, and the job rolls back.
            self._disk.remove(digest)
            return None

    def is_referenced(self, digest: bytes) -> bool:
        return digest in self._reference_counts

    def find_copy(self, digest: bytes) -> bytes | None:
        """Return the whole chunk if this node has it intact, to repair the store's."""
        holder = self._find_holder(digest)
        with contextlib.suppress(CorruptDataError):
            return holder.read_verified(digest) if isinstance(holder, Location) else holder
        return None

    async def fetch(self, digest: bytes) -> bytes:
        """Return a chunk from the store, and cache it. May fail with `waits.REFUSAL_ERRNO`."""
        return await self._waits.wait_for_store(self._fetches.call(digest, self._fetch))

    async def upload_chunks(self) -> None:
        """Run until cancelled. Raise `CorruptDataError` if the disk has lost a pending chunk."""
        await asyncio.gather(*(self._run_uploader() for _ in range(UPLOAD_COUNT)))

    def _find_holder(self, digest: bytes) -> Location | bytes | None:
        if chunk := self._pending.get(digest):
            return chunk.holder
        return self._disk.find(digest) or self._memory_cache.get(digest)

    async def _fetch(self, digest: bytes) -> bytes:
        data = await self._call_agent(FetchChunk(digest))
        if not self._disk.add(digest, data, is_pinned=False):
            self._memory_cache[digest] = data
            if len(self._memory_cache) > MEMORY_CACHE_CHUNK_COUNT:
                del self._memory_cache[next(iter(self._memory_cache))]
        return data

    async def _run_uploader(self) -> None:
        while True:
            if (delay_seconds := self._compute_delay()) == 0:
                await self._upload_oldest()
                continue
            self._has_work.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay_seconds):
                    await self._has_work.wait()

    async def _upload_oldest(self) -> None:
        count = min(MAX_BATCH_COUNT, 1 + len(self._queue) // UPLOAD_COUNT)
        chunks = list(itertools.islice(self._queue.values(), count))
        digest, first = chunks[0].digest, chunks[0].holder
        if isinstance(first, bytes):
            del self._queue[digest]
            await self._call_agent(StoreChunk(digest, first))
            self._remove_pending(digest)
            return
        batch = [
            (chunk.digest, chunk.holder.offset, chunk.size, chunk.is_new)
            for chunk in chunks
            if isinstance(chunk.holder, Location) and chunk.holder.file is first.file
        ]
        for digest, *_ in batch:
            del self._queue[digest]
        if message := await self._call_agent(StoreCachedChunks(batch), first.file.descriptor):
            raise CorruptDataError(message.decode())
        for digest, *_ in batch:
            self._remove_pending(digest)

    def _compute_delay(self) -> float | None:
        """Return the seconds until the oldest queued chunk is due, or None if there is none."""
        if not self._queue:
            return None
        due_time = next(iter(self._queue.values())).due_time
        if due_time <= self._snapshot_due_time or self._compute_fill_share() >= 0.5:
            return 0
        return max(0, due_time - time.monotonic())

    def _may_overdraw(self) -> bool:
        max_bytes = OVERDRAFT_FACTOR * self._max_pending_bytes
        if time.monotonic() - self._progress_time > OUTAGE_SECONDS:
            max_bytes += OUTAGE_OVERDRAFT_BYTES
        is_memory_full = self._memory_bytes >= OVERDRAFT_FACTOR * MAX_MEMORY_BYTES
        return self._pending_bytes < max_bytes and not is_memory_full

    def _compute_fill_share(self) -> float:
        pending_share = self._pending_bytes / self._max_pending_bytes
        return max(pending_share, self._memory_bytes / MAX_MEMORY_BYTES)

    def _add_pending(self, digest: bytes, data: bytes | memoryview, *, is_new: bool) -> None:
        holder = self._disk.add(digest, data, is_pinned=True) or bytes(data)
        due_time = time.monotonic() + UPLOAD_DELAY_SECONDS
        chunk = PendingChunk(digest, len(data), holder, due_time, is_new)
        if not self._pending:
            self._progress_time = time.monotonic()
        self._pending[digest] = self._queue[digest] = chunk
        self._count_pending(chunk, 1)
        self._has_work.set()

    def _count_pending(self, chunk: PendingChunk, sign: int) -> None:
        self._pending_bytes += sign * chunk.size
        self._memory_bytes += sign * chunk.size * isinstance(chunk.holder, bytes)

    def _remove_pending(self, digest: bytes) -> None:
        if chunk := self._pending.pop(digest, None):
            self._queue.pop(digest, None)
            self._disk.unpin(digest)
            self._count_pending(chunk, -1)
            self._progress_time = time.monotonic()
            self._has_room.set()
