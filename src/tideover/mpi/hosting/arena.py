"""The engine's code and state for one process, at one address in it and in the supervisor."""

import ctypes
import errno
import mmap
import os
import struct
from typing import TypeVar

from tideover.errors import ProgramError
from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane.state import BUCKET_COUNT, Buckets, MemoBuckets, Plane
from tideover.mpi.hosting.loader import read_engine_image
from tideover.mpi.settings import MpiSettings
from tideover.native import heap
from tideover.native.structures import Int32Array, Int64Array, Structure, get_size
from tideover.support.address_space import RUNTIME_ADDRESSES, get_first_runtime_descriptor
from tideover.support.alignment import round_up
from tideover.support.libc import PAGE_SIZE, Call, call_kernel, create_memory_file
from tideover.support.limits import MIN_ARENA_BYTES, get_address_space_limit
from tideover.support.procfs import read_cpu_flags
from tideover.transport.engine import rings, sockets, state
from tideover.transport.engine.flow_control import compute_window
from tideover.transport.shared_memory import ChannelLayout

Created = TypeVar("Created", bound=Structure)

_GIB = 1 << 30
# The lower half of the runtime's addresses. A query arena serves a process that is not the rank's.
_ARENAS = RUNTIME_ADDRESSES[: 384 * _GIB]
_QUERY_ARENAS = RUNTIME_ADDRESSES[384 * _GIB : 416 * _GIB]
CHANNELS_ADDRESS = _QUERY_ARENAS.stop
WORDS_ADDRESS = RUNTIME_ADDRESSES.start + 511 * _GIB
MAILBOXES_ADDRESS = WORDS_ADDRESS + _GIB // 2
_QUERY_ARENA_SIZE = 32 << 20
# Under `ulimit -v`, an arena takes this share of its rank's, and all together of the supervisor's.
_RANK_ADDRESS_SPACE_SHARE, _SUPERVISOR_ADDRESS_SPACE_SHARE = 1 / 16, 1 / 2
_SHRINK_MARGIN = 1 << 20
_MAP_FIXED_NOREPLACE = 0x100000

_POLL_NANOSECONDS = 10_000_000
# If ranks outnumber cores, a wait yields for this long, and then sleeps.
_OVERSUBSCRIBED_POLL_NANOSECONDS = 100_000
# Less than the wait for a step boundary, so that frequent cuts do not hide a deadlock.
_BLOCKED_NANOSECONDS = 500_000_000


def create_structure(structure_class: type[Created]) -> Created:
    """Return a zeroed structure from the selected heap."""
    return structure_class(heap.allocate_zeros(get_size(structure_class)))


def store_bytes(data: bytes) -> int:
    """Return the address of a copy of `data` in the selected heap."""
    address = heap.allocate(len(data))
    ctypes.memmove(address, data, len(data))
    return address


def compute_arena_size(settings: MpiSettings, pid: int) -> int:
    """Return the size for the communicating process `pid`, or with 0 for one of this limit."""
    size = _get_arena_spacing(settings)
    supervisor_share = _SUPERVISOR_ADDRESS_SPACE_SHARE / settings.local_rank_count
    for process, share in ((pid, _RANK_ADDRESS_SPACE_SHARE), (0, supervisor_share)):
        if (limit := get_address_space_limit(process)) is not None:
            size = min(size, max(MIN_ARENA_BYTES, int(share * limit) & -PAGE_SIZE))
    return size


def _get_arena_spacing(settings: MpiSettings) -> int:
    share_count = max(settings.local_rank_count, min(settings.rank_count, 32))
    return 256 * _GIB // share_count & -PAGE_SIZE


def _map_file(descriptor: int, addresses: range, size: int) -> int:
    access, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED_NOREPLACE
    for address in addresses[:-1]:
        try:
            call_kernel(Call.MMAP, address, size, access, flags, descriptor, 0)
        except OSError as error:
            if error.errno != errno.EEXIST:
                raise
        else:
            call_kernel(Call.MADVISE, address, size, mmap.MADV_DONTFORK)
            call_kernel(Call.MADVISE, address, size, mmap.MADV_DONTDUMP)
            return address
    raise ProgramError(
        f"More than {len(addresses) - 1} processes of one node use MPI at the same time."
    )


class Arena:
    """A sparse memory file with the library, then `plane`, then its heap."""

    def __init__(self, settings: MpiSettings, rank: int, communicates: bool, pid: int = 0) -> None:
        image, addresses, self.size = read_engine_image(), _QUERY_ARENAS, _QUERY_ARENA_SIZE
        spacing = self.size
        if communicates:
            addresses, spacing = _ARENAS, _get_arena_spacing(settings)
            self.size = compute_arena_size(settings, pid)
        addresses = range(addresses.start, addresses.stop + 1, spacing)
        self._is_limited, self._gap = self.size < spacing, range(0)
        self.descriptor = create_memory_file(f"tideover-mpi-{rank}")
        os.ftruncate(self.descriptor, self.size)
        self.address = _map_file(self.descriptor, addresses, self.size)
        image.load(self.address)
        self.plane = plane = Plane(self.address + round_up(len(image.memory), PAGE_SIZE))
        plane.entry_address = self.address + image.entry_offset
        plane.arena_size = self.address + self.size - plane
        plane.heap.free_lists = Int64Array(plane + get_size(Plane))
        plane.heap.top = plane.heap.free_lists + 8 * heap.SIZE_CLASS_COUNT
        plane.heap.end = self.address + self.size
        self.select()
        self._fill_plane(settings, rank)
        if communicates:
            self._add_rings(settings, rank)

    def select(self) -> None:
        """Make interpreted code allocate from this arena."""
        heap.select_heap(self.plane.heap)

    def _fill_plane(self, settings: MpiSettings, rank: int) -> None:
        plane, engine = self.plane, self.plane.engine
        prefix = f"tideover: the MPI library of rank {rank}"
        plane.failure_message = store_bytes(f"{prefix} cannot continue\0".encode())
        purpose = "for unreceived messages and packed buffers"
        usual_message, self._limit_message = (
            store_bytes(f"{prefix} needs more than {size} {purpose}\0".encode())
            for size in (f"{self.size >> 20} MiB", "its share of `ulimit -v`")
        )
        plane.heap.exhaustion_message = self._limit_message if self._is_limited else usual_message
        plane.first_descriptor = get_first_runtime_descriptor()
        plane.buckets = Buckets(heap.allocate(8 * BUCKET_COUNT))  # New memory is zeroed.
        plane.memo_buckets = MemoBuckets(heap.allocate(8 * constants.MEMO_BUCKET_COUNT))
        plane.key_words = Int64Array(heap.allocate(8 * constants.MAX_KEY_WORD_COUNT))
        plane.handled_arguments = Int64Array(heap.allocate(8 * constants.MAX_ARGUMENT_COUNT))
        plane.rank_count = settings.rank_count
        plane.uses_tree_order = settings.reduction_order == "pairwise"
        plane.is_oversubscribed = settings.local_rank_count > len(os.sched_getaffinity(0))
        engine.rank, engine.initial_window = rank, compute_window(settings.rank_count)
        engine.peers = state.Peers(heap.allocate_zeros(8 * settings.rank_count))
        calls_size = state.HEADER_SIZE * state.RECENT_CALL_COUNT
        engine.recent_calls = state.Headers(heap.allocate(calls_size))
        engine.staging, engine.blocked_time = (
            heap.allocate(sockets.STAGING_SIZE),
            _BLOCKED_NANOSECONDS,
        )
        engine.poll_time = (
            _OVERSUBSCRIBED_POLL_NANOSECONDS if plane.is_oversubscribed else _POLL_NANOSECONDS
        )

    def _add_rings(self, settings: MpiSettings, rank: int) -> None:
        plane, engine, own = self.plane, self.plane.engine, rank - settings.first_rank
        layout = ChannelLayout(settings.local_rank_count)
        plane.step = state.Word(WORDS_ADDRESS + settings.step_offsets[own])
        plane.limit = state.Word(WORDS_ADDRESS + settings.limit_offset)
        engine.sleep_flag = state.Word(CHANNELS_ADDRESS + layout.get_sleep_flag_offset(own))
        pool = engine.pool
        pool.memory = CHANNELS_ADDRESS + layout.get_cells_offset(own)
        pool.bypasses_caches = "sse4a" in read_cpu_flags()  # Only AMD has it.
        pool.cells = state.Cells(heap.allocate_zeros(get_size(state.Cell) * rings.CELL_COUNT))
        pool.multicast_cells = Int32Array(heap.allocate_zeros(4 * rings.CELL_COUNT))
        # The ranks create their links themselves, since that takes quadratic time here.
        engine.first_local_rank, engine.local_rank_count = settings.first_rank, layout.group_size
        engine.first_ring, engine.second_ring = (create_structure(state.Ring) for _ in range(2))
        for peer, ring in enumerate((engine.first_ring, engine.second_ring)):
            layout.locate_ring(ring, CHANNELS_ADDRESS, own, peer)

    def shrink_heap(self, size: int) -> range:
        """Limit the arena to about `size` bytes. Return the addresses that it has given up.

        The permanent allocations stay at the former end. A margin on both sides lets another thread
        finish the allocation that it is in.
        """
        arena_heap = self.plane.heap
        end = round_up(max(self.address + size, arena_heap.top + _SHRINK_MARGIN), PAGE_SIZE)
        addresses = range(end + _SHRINK_MARGIN, arena_heap.end - _SHRINK_MARGIN & -PAGE_SIZE)
        if addresses:
            arena_heap.end, arena_heap.exhaustion_message = end, self._limit_message
            self._gap = addresses
        return addresses

    def encode_attachment(self) -> bytes:
        """Return the client's `Attachment`."""
        image, address = read_engine_image(), self.address
        size = self._gap.start - address if self._gap else self.size
        code = address + image.code_pages.start, len(image.code_pages)
        entries = address + image.imports_offset, self.plane, address + image.attach_offset
        return struct.pack("<7q", address, size, *code, *entries)

    def get_upper_part(self) -> tuple[int, int, int]:
        """Return the address, size and offset of what `encode_attachment` omits, or zeros."""
        offset = self._gap.stop - self.address
        return (self._gap.stop, self.size - offset, offset) if self._gap else (0, 0, 0)

    def close(self) -> None:
        """Free the memory, also if a process still maps it."""
        call_kernel(Call.MUNMAP, self.address, self.size)
        os.ftruncate(self.descriptor, 0)
        os.close(self.descriptor)
