"""The node's pages, each once: in one memory file up to the budget, and in one disk file beyond."""

import contextlib
import fcntl
import os
import socket
import threading
from collections import deque
from collections.abc import Iterator

import numpy as np
import psutil

from tideover.agent.cache.buffers import (
    MAX_BUDGET_AGE_SECONDS,
    BufferPool,
    CacheError,
    CacheTruncatedError,
    convert_write_errors,
)
from tideover.agent.cache.cores import RankCores
from tideover.agent.cache.mappings import HUGE_PAGE_BYTES, allocate_huge_pages, map_file
from tideover.agent.cache.page_index import (
    Digests,
    Extents,
    Locations,
    PageIds,
    PageIndex,
    SlotTier,
    call_native,
    count_slots,
    list_slots,
)
from tideover.errors import CorruptDataError
from tideover.paging.kernel import page_streams, store_io
from tideover.paging.slots import DISK_SLOT, MIN_PACKED, MISSING, PAGE_BYTES, SLOT_MASK
from tideover.support.alignment import round_up
from tideover.support.libc import create_memory_file, get_address
from tideover.support.limits import limit_cache_size, measure_usable_disk
from tideover.support.units import format_size

HUGE_PAGE_SLOTS = HUGE_PAGE_BYTES // PAGE_BYTES
# Shorter runs of free memory slots are allocated last, but before the file grows.
MIN_MEMORY_RUN_PAGES = 16
# The disk file grows, while it can, rather than take shorter writes.
MIN_DISK_RUN_PAGES = 64
# The memory file keeps the size that it has needed during this many captures.
DEMAND_CAPTURE_COUNT = 8


def create_scratch(page_count: int = store_io.SCRATCH_PAGES) -> memoryview:
    """Return a buffer that is aligned for direct I/O."""
    memory = np.empty((page_count + 1) * PAGE_BYTES, np.uint8)  # A new mapping would fault.
    return memory[-memory.ctypes.data % PAGE_BYTES :][: page_count * PAGE_BYTES].data


def create_stream(connection: socket.socket) -> page_streams.Stream:
    """Return the state of one thread's `send_pages` or `receive_pages`, without compression."""
    stream = page_streams.Stream.create()
    buffers = create_scratch(), create_scratch(page_streams.FRAME_BUFFER_BYTES // PAGE_BYTES + 1)
    vars(stream)["_buffers"] = buffers
    stream.scratch, stream.buffer = map(get_address, buffers)
    stream.descriptor, stream.min_backlog_bytes = connection.fileno(), -1
    return stream


def _list_addresses(buffer: memoryview, page_count: int) -> Locations:
    return get_address(buffer) + PAGE_BYTES * np.arange(page_count)


class PageStore:
    """Shares the budgets of `pool`. Methods block, and are thread-safe.

    A reader keeps a reference to its pages, and uses locations only within `index.hold_locations`.
    """

    def __init__(self, pool: BufferPool, cores: RankCores) -> None:
        self.index = PageIndex(cores)
        self._pool = pool
        self._files = files = store_io.Files.create()
        files.memory_descriptor, files.disk_descriptor = create_memory_file("tideover-pages"), -1
        # The mapping never moves, since native code uses it without a lock.
        mapped_bytes = round_up(limit_cache_size(psutil.virtual_memory().total), HUGE_PAGE_BYTES)
        self._view = map_file(files.memory_descriptor, mapped_bytes, is_populated=False)
        files.memory_address = get_address(self._view)
        self._has_direct_io = False
        self._peak_slot_counts = deque([0], DEMAND_CAPTURE_COUNT)  # One for each capture.
        self._memory_lock, self._disk_lock = threading.RLock(), threading.Lock()

    @property
    def descriptors(self) -> list[int]:
        """The memory file, and the disk file once it exists."""
        descriptors = (self._files.memory_descriptor, self._files.disk_descriptor)
        return [descriptor for descriptor in descriptors if descriptor >= 0]

    @property
    def used_slots(self) -> int:
        """The slots of both files that are not free."""
        return self.index.memory.state.used_count + self.index.disk.state.used_count

    @property
    def max_memory_slots(self) -> int:
        """The size that the budget allows the memory file."""
        return min(self._pool.page_budget_bytes, len(self._view)) // PAGE_BYTES

    @property
    def memory_room_slots(self) -> int:
        """The slots that are free within the budget, with those that the file can grow by."""
        return self.max_memory_slots - self.index.memory.state.used_count

    @property
    def demanded_slots(self) -> int:
        """The most memory slots that were used or reserved during the recent captures."""
        return max(self._peak_slot_counts.copy())

    def note_demand(self, reserved_count: int = 0) -> None:
        """Raise `demanded_slots` to the used memory slots plus `reserved_count`."""
        slot_count = self.index.memory.state.used_count + reserved_count
        self._peak_slot_counts[-1] = max(self._peak_slot_counts[-1], slot_count)

    def count_capture(self) -> None:
        """Let `demanded_slots` forget the oldest capture."""
        self._peak_slot_counts.append(0)

    def check_size(self) -> None:
        """End this node if the memory file has shrunk. Does not block."""
        if not self._memory_lock.acquire(blocking=False):
            return  # The holder checks it.
        size = os.fstat(self._files.memory_descriptor).st_size
        expected_size = self.index.memory.slot_count * PAGE_BYTES
        self._memory_lock.release()
        if size < expected_size:
            raise CacheTruncatedError(
                f"a file of the piece cache has {size} bytes, expected {expected_size}"
            )

    def take_slots(
        self, page_count: int, *, may_use_memory: bool = True, may_use_disk: bool = True
    ) -> Extents:
        """Allocate `page_count` slots, or as many as there is room for, first in memory."""
        index, parts = self.index, [np.empty((0, 2), np.uint32)]
        index.collect_garbage()
        if self._pool.is_budget_invalid:
            self._pool.update_budget(MAX_BUDGET_AGE_SECONDS)

        def count_missing(tier: SlotTier) -> int:
            count = page_count - sum(map(count_slots, parts))
            return count if tier is index.disk else min(count, max(0, self.memory_room_slots))

        tiers = [
            (index.memory, MIN_MEMORY_RUN_PAGES, self.grow_memory),
            (index.disk, MIN_DISK_RUN_PAGES, self._grow_disk),
        ]
        for tier, min_run_pages, grow in tiers[not may_use_memory : 1 + may_use_disk]:
            while missing_count := count_missing(tier):
                parts.append(index.take_extents(tier, missing_count, min_run_pages))
                if tier is index.memory and tier.free_count and count_missing(tier):
                    parts.append(index.take_extents(tier, count_missing(tier)))
                if (missing_count := count_missing(tier)) and not grow(missing_count):
                    parts.append(index.take_extents(tier, missing_count))
                    break
        self.note_demand()
        return np.concatenate(parts)

    @contextlib.contextmanager
    def allocate_slots(self, count: int, **options: bool) -> Iterator[Locations]:
        """Like `take_slots`, but raise `CacheError` for fewer. Unused slots are freed."""
        extents = self.take_slots(count, **options)
        try:
            if missing_count := count - count_slots(extents):
                raise self.create_room_error(missing_count)
            yield list_slots(extents)
        finally:
            self.index.release_extents(extents)

    def create_room_error(self, page_count: int) -> CacheError:
        """Describe a failed allocation."""
        pool = self._pool
        return CacheError(
            f"the piece cache has no room for another {format_size(page_count * PAGE_BYTES)}: it "
            f"may use {format_size(pool.memory_budget_bytes)} of memory, and "
            f"{pool.spill_directory} {'has no space left' if pool.has_disk else 'is in memory too'}"
            "; see --cache-memory and --cache-directory"
        )

    def grow_memory(self, page_count: int) -> bool:
        """Add `page_count` resident slots, as far as the budget allows. Return whether it did."""
        tier, descriptor = self.index.memory, self._files.memory_descriptor
        if tier.slot_count >= self.max_memory_slots:
            return False
        self._pool.update_budget(MAX_BUDGET_AGE_SECONDS)
        with self._pool.count_allocation():
            with self._memory_lock:
                self.check_size()
                start = tier.slot_count
                end = min(round_up(start + page_count, HUGE_PAGE_SLOTS), self.max_memory_slots)
                if end <= start or tier.state.slot_limit < start:
                    return False
                os.ftruncate(descriptor, end * PAGE_BYTES)
                extents = self.index.append_slots(tier, end - start)
                self._pool.page_memory_bytes = end * PAGE_BYTES
            allocate_huge_pages(descriptor, start * PAGE_BYTES, end * PAGE_BYTES)
            try:
                os.posix_fallocate(descriptor, start * PAGE_BYTES, (end - start) * PAGE_BYTES)
            except OSError:  # The slots stay allocated, since a write to one could raise SIGBUS.
                return False
        self.index.release_extents(extents)
        return True

    def trim_memory(self, min_slot_count: int) -> None:
        """Give the free slots at the end of the memory file back to the kernel."""
        with self._memory_lock:
            self.check_size()
            self.index.trim_slots(self.index.memory, min_slot_count)
            self._pool.page_memory_bytes = self.index.memory.slot_count * PAGE_BYTES
            os.ftruncate(self._files.memory_descriptor, self._pool.page_memory_bytes)

    def trim_disk(self, min_slot_count: int) -> None:
        """Like `trim_memory`."""
        with self._disk_lock, contextlib.suppress(OSError):
            self.index.trim_slots(self.index.disk, min_slot_count)
            self._pool.page_disk_bytes = self.index.disk.slot_count * PAGE_BYTES
            os.ftruncate(self._files.disk_descriptor, self._pool.page_disk_bytes)

    def sync_to_disk(self) -> None:
        """Raise the error of any write that the kernel or the device has deferred."""
        if self.index.disk.state.used_count:
            with convert_write_errors():
                os.fdatasync(self._files.disk_descriptor)

    def read_pages(self, ids: PageIds, target: memoryview) -> None:
        """Copy pages into the aligned `target`, unverified."""
        with self.index.hold_locations():
            arguments = (self.index.get_locations(ids), len(ids), get_address(target))
            if error := call_native(store_io.read_pages, self._files, *arguments):
                raise CorruptDataError(f"a cached page cannot be read: {os.strerror(-error)}")

    def write_pages(self, ids: PageIds, addresses: Locations) -> None:
        """Store the verified pages at the aligned `addresses`."""
        with self.allocate_slots(len(ids)) as slots:
            self._write_slots(addresses, slots)
            self.confirm_pages(ids, slots)

    def confirm_pages(self, ids: PageIds, slots: Locations) -> None:
        """Make the filled `slots` the locations of the pages that are still missing."""
        self._sync_slots(slots)
        self.index.add_locations(ids, slots)

    def move_pages(
        self, ids: PageIds, first_slot: int, max_count: int, *, may_use_memory: bool
    ) -> int:
        """Move up to `max_count` pages out of the memory from `first_slot` on. Return how many.

        Raises:
            CacheError: There is no room for them, or the disk has failed.
        """
        with self.index.hold_locations():
            locations = self.index.get_locations(ids)
            indices = np.flatnonzero((locations >= first_slot) & (locations < DISK_SLOT))
            indices = np.sort(indices[np.unique(ids[indices], return_index=True)[1]])[:max_count]
            if not len(indices):
                return 0
            old = locations[indices]
            with self.allocate_slots(len(old), may_use_memory=may_use_memory) as slots:
                self._write_slots(self._files.memory_address + old * PAGE_BYTES, slots)
                self._sync_slots(slots)
                self.index.move_pages(ids[indices], old, slots)
        return len(old)

    def compress_pages(self, ids: PageIds) -> None:
        """Compress the untried pages in memory. Raise `CacheError` if it has no free slot."""
        with self.index.hold_locations():
            ids = self.index.select_untried(ids[self.index.select_distinct([ids])[0]])
            locations = self.index.get_locations(ids)
            is_plain = (locations >= 0) & (locations < DISK_SLOT)
            self._pack_pages(ids[is_plain], locations[is_plain])

    def move_compressed_pages(self, ids: PageIds, first_slot: int) -> None:
        """Like `move_pages`. They are expanded if the memory has no room for them."""
        with self.index.hold_locations():
            ids = ids[self.index.select_distinct([ids])[0]]
            old = self.index.get_locations(ids)
            is_moved = (old >= MIN_PACKED) & (old & SLOT_MASK >= first_slot)
            try:
                self._pack_pages(ids[is_moved], old[is_moved])
            except CacheError:
                for batch_ids, batch_old, pages in self._read_batches(ids[is_moved], old[is_moved]):
                    with self.allocate_slots(len(batch_ids)) as slots:
                        self._write_slots(_list_addresses(pages, len(slots)), slots)
                        self._sync_slots(slots)
                        self.index.move_pages(batch_ids, batch_old, slots)

    def verify_pages(self, ids: PageIds) -> bool:
        """Return whether all pages are here and have their digests. Drop those that do not."""
        is_invalid, scratch = np.empty(len(ids), np.bool_), create_scratch()
        with self.index.hold_locations():
            locations, digests = self.index.get_locations(ids), self.index.get_digests(ids)
            arguments = (locations, digests, len(ids), get_address(scratch), is_invalid)
            call_native(store_io.verify_pages, self._files, *arguments)
            if invalid_count := np.count_nonzero(is_invalid):
                missing = np.full(invalid_count, MISSING)
                self.index.move_pages(ids[is_invalid], locations[is_invalid], missing)
        return not invalid_count

    def send_pages(self, stream: page_streams.Stream, locations: Locations) -> None:
        """The socket reads `locations` until the peer has received them."""
        arguments = (stream, locations, len(locations))
        if error := -call_native(page_streams.send_pages, self._files, *arguments):
            self.check_size()
            raise OSError(error, os.strerror(error))

    def receive_pages(
        self, stream: page_streams.Stream, slots: Locations, digests: Digests
    ) -> None:
        """Fill `slots`. Raise `CorruptDataError` unless the pages have `digests`."""
        arguments = (stream, slots, digests, len(slots))
        result = call_native(page_streams.receive_pages, self._files, *arguments)
        if result == page_streams.RECEIVED_CORRUPT:
            raise CorruptDataError("a page has a wrong digest")
        if result:
            with convert_write_errors() if result > 0 else contextlib.nullcontext():
                raise OSError(abs(result), os.strerror(abs(result)))

    def _read_batches(
        self, ids: PageIds, locations: Locations
    ) -> Iterator[tuple[PageIds, Locations, memoryview]]:
        """Skip a batch that cannot be read. The next verification reports it."""
        pages, size = create_scratch(), store_io.SCRATCH_PAGES
        for start in range(0, len(ids), size):
            batch = locations[start : start + size]
            if not call_native(
                store_io.read_pages, self._files, batch, len(batch), get_address(pages)
            ):
                yield ids[start : start + size], batch, pages

    def _pack_pages(self, ids: PageIds, locations: Locations) -> None:
        packed = create_scratch()
        for batch_ids, old, pages in self._read_batches(ids, locations):
            new = np.empty(len(old), np.int64)
            arguments = (get_address(pages), len(old), get_address(packed), new)
            slot_count = call_native(store_io.pack_pages, *arguments)
            with self.allocate_slots(slot_count, may_use_disk=False) as slots:
                self._write_slots(_list_addresses(packed, slot_count), slots)
                is_packed = new != MISSING
                new = new[is_packed] & ~SLOT_MASK | slots[new[is_packed] & SLOT_MASK]
                self.index.move_pages(batch_ids[is_packed], old[is_packed], new)
            self.index.mark_tried(batch_ids)

    def _sync_slots(self, slots: Locations) -> None:
        """Do not let other bundles share a page whose write the kernel has only buffered."""
        if not self._has_direct_io and slots.max(initial=0) >= DISK_SLOT:
            self.sync_to_disk()

    def _write_slots(self, addresses: Locations, slots: Locations) -> None:
        if error := -call_native(store_io.write_pages, self._files, addresses, slots, len(slots)):
            with convert_write_errors():
                raise OSError(error, os.strerror(error))

    def _grow_disk(self, page_count: int) -> bool:
        pool, tier = self._pool, self.index.disk
        if not pool.has_disk:
            return False
        with self._disk_lock:
            try:
                free_bytes = measure_usable_disk(pool.spill_directory)
                page_count = round_up(page_count, HUGE_PAGE_SLOTS)
                page_count = min(page_count, free_bytes // PAGE_BYTES)
                if page_count < MIN_DISK_RUN_PAGES:
                    return False
                offset = tier.slot_count * PAGE_BYTES
                os.posix_fallocate(self._open_disk_file(), offset, page_count * PAGE_BYTES)
            except OSError:
                return False
            self.index.release_extents(self.index.append_slots(tier, page_count))
            pool.page_disk_bytes = tier.slot_count * PAGE_BYTES
        return True

    def _open_disk_file(self) -> int:
        if self._files.disk_descriptor < 0:
            descriptor = self._pool.create_file()
            with contextlib.suppress(OSError):  # The file system has no direct I/O.
                fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
                self._has_direct_io = True
            self._files.disk_descriptor = descriptor
        return self._files.disk_descriptor
