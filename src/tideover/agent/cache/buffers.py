"""Pre-faulted buffers for pieces, in memory up to a budget and on disk beyond it."""

import contextlib
import errno
import itertools
import math
import mmap
import os
import tempfile
import threading
import time
from collections.abc import Callable, Hashable, Iterator

from tideover.agent.cache.mappings import allocate_huge_pages, map_file
from tideover.errors import ConfigurationError
from tideover.support.alignment import round_up
from tideover.support.libc import create_memory_file
from tideover.support.limits import describe_shortage, measure_usable_disk
from tideover.support.units import format_size

# A buffer that this many captures have not used is freed.
MAX_IDLE_CAPTURES = 4
# Room for a piece's header to grow.
SLACK_BYTES = 64 << 10
SLACK_SHARE = 128
# An allocation measures the budget again if it is older than this.
MAX_BUDGET_AGE_SECONDS = 0.2
# The page store leaves at least this share of the memory budget to buffers.
MIN_BUFFER_SHARE = 0.04

_buffer_ids = itertools.count()


class CacheError(ConfigurationError):
    """A buffer could not be allocated or written. The bundles that the node holds are intact."""


class CacheTruncatedError(Exception):
    """This node's memory or disk cannot be trusted, so the node must be replaced."""


class Buffer:
    """A file, mapped in the agent, that ranks map too and that `sendfile` reads.

    Attributes:
        user: Who used it last. A rank prefers its own buffers, which it has mapped already.
    """

    def __init__(
        self, descriptor: int, capacity: int, *, is_in_memory: bool, has_huge_pages: bool = False
    ) -> None:
        self.buffer_id = next(_buffer_ids)
        self.descriptor = descriptor
        self.capacity = capacity
        self.is_in_memory = is_in_memory
        self.user: Hashable = None
        self.idle_count = 0
        self.has_huge_pages = has_huge_pages
        self.view = map_file(descriptor, capacity, is_populated=is_in_memory)

    def write_to_disk(self, offset: int, source: memoryview) -> None:
        """Write past the page cache. `offset` and the address and size of `source` are aligned."""
        with convert_write_errors():
            try:
                _write_all(self.descriptor, offset, source, os.O_DIRECT)
            except OSError as error:
                if error.errno != errno.EINVAL:  # The file system has no direct I/O.
                    raise
                _write_all(self.descriptor, offset, source, 0)

    def sync_to_disk(self) -> None:
        """Raise the error of any write that the kernel has deferred."""
        with convert_write_errors():
            os.fdatasync(self.descriptor)

    def check_size(self) -> None:
        """End this node if the file has shrunk. A rank's SIGBUS would be blamed on the program."""
        size = os.fstat(self.descriptor).st_size
        if size < self.capacity:
            raise CacheTruncatedError(
                f"a file of the piece cache has {size} bytes, expected {self.capacity}"
            )


class BufferPool:
    """Reuses buffers, since a fresh one costs several copies' time. Thread-safe.

    Attributes:
        measure_budget: Returns the current `memory_budget_bytes`. It may block.
        disk_budget_bytes: The last measured room for buffers on disk, with those that exist.
        own_bundle_bytes: The capacity that one capture of this node's ranks takes; 0 if unknown.
        page_memory_bytes, page_disk_bytes: The page store's files, which share the budgets.
        has_disk: False if files in `spill_directory` would take the memory that the ranks need.
    """

    def __init__(self, memory_budget_bytes: int, spill_directory: str) -> None:
        self.memory_budget_bytes = memory_budget_bytes
        self.spill_directory = spill_directory
        self.buffer_memory_bytes = self.own_bundle_bytes = 0
        self.page_memory_bytes = self.page_disk_bytes = 0
        self._refused_bytes = 0  # The largest buffer that found no room since the last capture.
        self.measure_budget: Callable[[], int] = lambda: self.memory_budget_bytes
        self.disk_budget_bytes = math.inf
        self.has_disk = True
        self._budget_lock = threading.Lock()
        self._budget_time = -math.inf
        self._allocation_count = 0
        self._free: list[Buffer] = []
        self._disk_capacities: dict[int, int] = {}  # By buffer id.
        self._lock = threading.Lock()

    @property
    def memory_bytes(self) -> int:
        """The memory of the buffers and the page store."""
        return self.buffer_memory_bytes + self.page_memory_bytes

    @property
    def disk_bytes(self) -> int:
        """The disk space of the buffers and the page store."""
        with self._lock:
            return sum(self._disk_capacities.values()) + self.page_disk_bytes

    @property
    def page_budget_bytes(self) -> int:
        """The part of the memory budget that the buffers leave to the page store."""
        min_bytes = int(MIN_BUFFER_SHARE * self.memory_budget_bytes)
        buffer_bytes = max(min_bytes, self.buffer_memory_bytes + self._refused_bytes)
        return max(0, self.memory_budget_bytes - buffer_bytes)

    @property
    def has_refused(self) -> bool:
        """Whether a buffer has found no room since the last capture."""
        return bool(self._refused_bytes)

    @property
    def is_budget_invalid(self) -> bool:
        """Whether the budget was measured for smaller ranks, if at all."""
        return self._budget_time == -math.inf

    def set_own_bundle_bytes(self, byte_count: int) -> None:
        """Make the next allocation measure the budget, if the ranks have grown by a tenth."""
        if byte_count > 1.1 * self.own_bundle_bytes:
            self._budget_time = -math.inf
        self.own_bundle_bytes = byte_count

    @contextlib.contextmanager
    def count_allocation(self) -> Iterator[None]:
        """Suspend the measurement of the budget."""
        with self._budget_lock:
            self._allocation_count += 1
        try:
            yield
        finally:
            with self._budget_lock:
                self._allocation_count -= 1

    def update_budget(self, max_age_seconds: float = 0.0) -> None:
        """Measure the budget, unless an allocation under way would falsify the result. Blocks."""
        with self._budget_lock:
            is_due = time.monotonic() - self._budget_time >= max_age_seconds
            if is_due and (self.is_budget_invalid or not self._allocation_count):
                self.memory_budget_bytes = self.measure_budget()
                self._budget_time = time.monotonic()

    def take_free(
        self, byte_count: int, user: Hashable, *, may_use_memory: bool = True
    ) -> Buffer | None:
        """Return a suitable free buffer, but none on disk while memory is left. Never blocks."""
        with self._lock:
            suitable = [item for item in self._free if _is_suitable(item, byte_count)]
            if not may_use_memory:
                suitable = [item for item in suitable if not item.is_in_memory]
            elif self._fits_in_memory(byte_count):
                suitable = [item for item in suitable if item.is_in_memory]
            if not suitable:
                return None
            buffer = min(
                suitable,
                key=lambda item: (
                    not item.is_in_memory,
                    item.user != user,
                    item.user is not None,
                    item.capacity,
                ),
            )
            self._free.remove(buffer)
        buffer.check_size()
        buffer.user, buffer.idle_count = user, 0
        return buffer

    def acquire(self, byte_count: int, user: Hashable = None) -> Buffer:
        """Return a buffer of at least `byte_count` bytes. Blocks while it allocates one."""
        try:
            buffer = self.take_free(byte_count, user) or self._allocate(byte_count)
        except CacheError:  # Free buffers of other sizes may take the room.
            with self._lock:
                unused, self._free = self._free, []
            for item in unused:
                self.destroy(item)
            buffer = self._allocate(byte_count)
        buffer.user = user
        return buffer

    def acquire_on_disk(self, byte_count: int) -> Buffer:
        """Like `acquire`, but outside the memory budget."""
        free_buffer = self.take_free(byte_count, None, may_use_memory=False)
        return free_buffer or self._allocate(byte_count, may_use_memory=False)

    def acquire_preferring_disk(self, byte_count: int) -> Buffer:
        """Like `acquire_on_disk`, but use what is left of the memory budget if the disk is full."""
        try:
            return self.acquire_on_disk(byte_count)
        except CacheError:
            return self.acquire(byte_count)

    def release(self, buffer: Buffer) -> None:
        """Make a buffer available again."""
        with self._lock:
            self._free.append(buffer)

    def free_idle_buffers(self) -> None:
        """Count one capture, and free the buffers that have been idle for too many. Blocks."""
        self._refused_bytes = 0
        with self._lock:
            for buffer in self._free:
                buffer.idle_count += 1
            idle = [buffer for buffer in self._free if buffer.idle_count > MAX_IDLE_CAPTURES]
            self._free = [buffer for buffer in self._free if buffer not in idle]
        for buffer in idle:
            self.destroy(buffer)

    def free_excess_buffers(self) -> None:
        """Free the unused buffers in memory that exceed the budget. Blocks."""
        while self.memory_bytes > self.memory_budget_bytes:
            with self._lock:
                buffer = next((item for item in self._free if item.is_in_memory), None)
                if buffer is None:
                    return
                self._free.remove(buffer)
            self.destroy(buffer)

    def destroy(self, buffer: Buffer) -> None:
        """Free a buffer's pages, even if a rank still maps it."""
        del buffer.view
        os.ftruncate(buffer.descriptor, 0)
        os.close(buffer.descriptor)
        with self._lock:
            self.buffer_memory_bytes -= buffer.capacity * buffer.is_in_memory
            self._disk_capacities.pop(buffer.buffer_id, None)

    def create_file(self) -> int:
        """Return the descriptor of an empty, unnamed file in the spill directory."""
        with tempfile.TemporaryFile(dir=self.spill_directory) as file:
            return os.dup(file.fileno())

    def _find_smaller(self, byte_count: int, *, is_in_memory: bool) -> Buffer | None:
        """Return a free buffer that a piece has outgrown, and whose file can be extended."""
        buffers = (
            item
            for item in self._free
            if item.is_in_memory == is_in_memory and item.capacity < byte_count <= 2 * item.capacity
        )
        return max(buffers, key=lambda item: item.capacity, default=None)

    def _fits_in_memory(self, byte_count: int) -> bool:
        smaller = self._find_smaller(byte_count, is_in_memory=True)
        added_bytes = get_capacity(byte_count) - (smaller.capacity if smaller else 0)
        return self.memory_bytes + added_bytes <= self.memory_budget_bytes

    def _allocate(self, byte_count: int, *, may_use_memory: bool = True) -> Buffer:
        self.update_budget(MAX_BUDGET_AGE_SECONDS)
        try:
            with self.count_allocation():
                return self._create_buffer(byte_count, may_use_memory)
        except CacheError:
            if may_use_memory:
                self._refused_bytes = max(self._refused_bytes, get_capacity(byte_count))
            raise

    def _create_buffer(self, byte_count: int, may_use_memory: bool) -> Buffer:
        capacity = get_capacity(byte_count)
        with self._lock:
            is_in_memory = may_use_memory and self._fits_in_memory(byte_count)
            if not (is_in_memory or self.has_disk):
                raise CacheError(
                    f"the ranks leave the piece cache {format_size(self.memory_budget_bytes)} of "
                    f"memory, too little for another {format_size(capacity)}, and "
                    f"{self.spill_directory} is in memory too; see --cache-directory"
                )
            self.buffer_memory_bytes += capacity * is_in_memory
            if smaller := self._find_smaller(byte_count, is_in_memory=is_in_memory):
                self._free.remove(smaller)
                self.buffer_memory_bytes -= smaller.capacity * is_in_memory
                self._disk_capacities.pop(smaller.buffer_id, None)
        descriptor = None
        try:
            if smaller:
                descriptor = smaller.descriptor
                del smaller.view
            elif is_in_memory:
                descriptor = create_memory_file("tideover-piece")
            else:
                descriptor = self.create_file()
            if is_in_memory:
                os.ftruncate(descriptor, capacity)
            elif capacity - os.fstat(descriptor).st_size > measure_usable_disk(
                self.spill_directory
            ):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            has_huge_pages = is_in_memory and allocate_huge_pages(descriptor, 0, capacity)
            # Allocating now turns a full disk into an error here instead of a SIGBUS in a rank.
            os.posix_fallocate(descriptor, 0, capacity)
            buffer = Buffer(
                descriptor, capacity, is_in_memory=is_in_memory, has_huge_pages=has_huge_pages
            )
        except OSError as error:
            if descriptor is not None:
                os.close(descriptor)
            with self._lock:
                self.buffer_memory_bytes -= capacity * is_in_memory
            location = "memory" if is_in_memory else self.spill_directory
            raise CacheError(
                f"the piece cache could not allocate {format_size(capacity)} in {location}: "
                f"{describe_shortage(error) or error.strerror}; see --cache-memory and "
                "--cache-directory"
            ) from error
        if not is_in_memory:
            with self._lock:
                self._disk_capacities[buffer.buffer_id] = capacity
        return buffer


def get_capacity(byte_count: int) -> int:
    """Return the size of a new buffer for a piece of `byte_count` bytes."""
    padded = byte_count + byte_count // SLACK_SHARE + SLACK_BYTES
    return round_up(padded, mmap.PAGESIZE)


@contextlib.contextmanager
def convert_write_errors() -> Iterator[None]:
    """Raise a `CacheError` for an `OSError`."""
    try:
        yield
    except OSError as error:
        raise CacheError(
            f"the piece cache could not write to its disk: {error.strerror}; see --cache-directory"
        ) from error


def _write_all(descriptor: int, offset: int, source: memoryview, flags: int) -> None:
    """Open the file again, since `flags` must not apply to `sendfile`."""
    writer = os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY | flags)
    try:
        while source:
            byte_count = os.pwrite(writer, source, offset)
            source, offset = source[byte_count:], offset + byte_count
    finally:
        os.close(writer)


def _is_suitable(buffer: Buffer, byte_count: int) -> bool:
    return byte_count <= buffer.capacity <= 3 * get_capacity(byte_count)
