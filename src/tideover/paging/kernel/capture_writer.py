"""Writes the tables of a page section, and copies the pages that its base lacks into free slots.

The base is an earlier section whose pages the store holds. Several writers, in any processes, can
fill distinct parts of one section.
"""

import errno
import mmap
import struct

from xxhash import xxh3_128_digest

from tideover.native.functions import (
    add_atomically,
    call_system,
    callback,
    fence_memory,
    native,
    stream_line,
)
from tideover.native.structures import Array, Int32, Structure, UInt32
from tideover.paging.kernel.hashing import (
    DIGEST_BYTES,
    LINE_BYTES,
    PAGE_BYTES,
    Digest,
    exchange_page,
    is_same_digest,
    load_page,
)
from tideover.paging.kernel.system_calls import map_memory, unmap_memory
from tideover.paging.slots import DISK_SLOT, MAX_EXTENT_PAGES
from tideover.support.call_numbers import Call

NO_INDEX = 0xFFFF_FFFF  # `ABSENT` and `ZERO_PAGE` of `checkpoint.pages`.
EXTENT_TABLE_HEADER_BYTES = 16  # The index of the next free extent, and the count of extents.
SCRATCH_HEADER_BYTES = 64  # How many of the base's digests the writers have claimed for indexing.
# One digest in this many is an anchor: its position in the base is indexed.
ANCHOR_INTERVAL = 8
_INDEXED_DIGEST_COUNT = 8192  # Per claim.
_ZERO_FIRST_WORD, _ZERO_SECOND_WORD = struct.unpack("<2q", xxh3_128_digest(bytes(PAGE_BYTES)))
_HUGE_PAGE_BYTES = MAX_EXTENT_PAGES * PAGE_BYTES
_WINDOW_BYTES = 2 * _HUGE_PAGE_BYTES  # An extent can cross the boundary of a huge page.
_RESERVED_BYTES = _WINDOW_BYTES + _HUGE_PAGE_BYTES
_READ, _READ_WRITE = mmap.PROT_READ, mmap.PROT_READ | mmap.PROT_WRITE
# The kernel ignores the second flag. With it the seccomp filter does not stop for the tracer.
_SHARED = mmap.MAP_SHARED | mmap.MAP_DENYWRITE
_ANONYMOUS, _MAP_FIXED = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, 0x10
_MADVISE, _PWRITE64, _MADV_POPULATE_READ = int(Call.MADVISE), int(Call.PWRITE64), 22
_ENOSPC, _EIO = errno.ENOSPC, errno.EIO


class IndexArray(Array[UInt32]):
    pass


class ExtentTable(Structure):
    next_index: int
    extent_count: int


class Extent(Structure):
    first_slot: UInt32
    page_count: UInt32


class WriterDescriptors(Structure):
    """An absent file has -1."""

    section: Int32
    extents: Int32
    memory: Int32
    disk: Int32
    base: Int32


class WriterSettings(Structure):
    """The section starts its file, and is followed by scratch space for the base's anchors.

    Attributes:
        anchor_count: A power of 2.
        base_offset: Of the base's digests in its file.
    """

    page_count: int
    scratch_offset: int
    anchor_count: int
    extent_table_bytes: int
    base_offset: int
    base_count: int


class Writer(Structure):
    """The state of one thread. `open_writer` initialises all but the first three fields.

    Attributes:
        buffer: An aligned page for the copy that has been hashed last.
        shift: A page's position in the base minus that in the section, at the last match.
        window: The address at which the current extent is mapped, or gathered for the disk.
        window_slot: The slot at `window`.
        pending_target: Where the page in `buffer` still has to go, or 0.
        error: The negated number of the first error.
    """

    settings: WriterSettings
    descriptors: WriterDescriptors
    buffer: int
    section: int
    locations: IndexArray
    sequence: IndexArray
    extents: ExtentTable
    base_mapping: int
    base_digests: int
    anchors: IndexArray
    shift: int
    reservation: int
    window: int
    window_slot: int
    next_slot: int
    end_slot: int
    pending_target: int
    error: int


@native
def _get_section_bytes(settings: WriterSettings) -> int:
    return settings.scratch_offset + SCRATCH_HEADER_BYTES + 4 * settings.anchor_count


@native
def _get_base_bytes(settings: WriterSettings) -> int:
    return settings.base_offset % PAGE_BYTES + settings.base_count * DIGEST_BYTES


@native
def _check_result(writer: Writer, result: int) -> int:
    if result < 0 and not writer.error:
        writer.error = result
    return result


@native
def _map_file(writer: Writer, descriptor: int, offset: int, size: int, access: int) -> int:
    return _check_result(writer, map_memory(0, size, access, _SHARED, descriptor, offset))


@native
def open_writer(writer: Writer) -> None:
    """Map the files. `close_writer` must follow, also after an error."""
    settings, descriptors = writer.settings, writer.descriptors
    writer.error = writer.shift = writer.pending_target = writer.base_mapping = 0
    writer.next_slot = writer.end_slot = 0
    writer.window_slot = -1
    section_bytes, extent_bytes = _get_section_bytes(settings), settings.extent_table_bytes
    writer.section = _map_file(writer, descriptors.section, 0, section_bytes, _READ_WRITE)
    writer.extents = ExtentTable(
        _map_file(writer, descriptors.extents, 0, extent_bytes, _READ_WRITE)
    )
    writer.reservation = _check_result(writer, map_memory(0, _RESERVED_BYTES, 0, _ANONYMOUS, -1, 0))
    writer.window = writer.reservation + _HUGE_PAGE_BYTES - 1 & -_HUGE_PAGE_BYTES
    writer.locations = IndexArray(writer.section + settings.page_count * DIGEST_BYTES)
    writer.sequence = IndexArray(writer.locations + 4 * settings.page_count)
    writer.anchors = IndexArray(writer.section + settings.scratch_offset + SCRATCH_HEADER_BYTES)
    if settings.base_count:
        offset, size = settings.base_offset & -PAGE_BYTES, _get_base_bytes(settings)
        writer.base_mapping = _map_file(writer, descriptors.base, offset, size, _READ)
        writer.base_digests = writer.base_mapping + settings.base_offset - offset
    if not writer.error:
        _index_anchors(writer)


@native
def _index_anchors(writer: Writer) -> None:
    """The index is only a hint, so collisions, races and its former content need no care."""
    settings = writer.settings
    while True:
        start = add_atomically(writer.section + settings.scratch_offset, _INDEXED_DIGEST_COUNT)
        if start >= settings.base_count:
            return
        for position in range(start, min(start + _INDEXED_DIGEST_COUNT, settings.base_count)):
            digest = Digest(writer.base_digests + position * DIGEST_BYTES)
            if not digest.first_word & ANCHOR_INTERVAL - 1:
                writer.anchors[digest.second_word & settings.anchor_count - 1] = position


@native
def _has_base_digest(writer: Writer, position: int, digest: Digest) -> bool:
    if not 0 <= position < writer.settings.base_count:
        return False
    return is_same_digest(Digest(writer.base_digests + position * DIGEST_BYTES), digest)


@native
def _is_in_base(writer: Writer, index: int, digest: Digest) -> bool:
    """A page mostly keeps its position. If it does not, the next anchor finds the new shift."""
    if _has_base_digest(writer, index + writer.shift, digest):
        return True
    if digest.first_word & ANCHOR_INTERVAL - 1:
        return False
    position = writer.anchors[digest.second_word & writer.settings.anchor_count - 1]
    if not _has_base_digest(writer, position, digest):
        return False
    writer.shift = position - index
    return True


@native
def _finish_extent(writer: Writer) -> None:
    """Write the gathered pages, if the extent is on the disk."""
    fence_memory()
    if writer.window_slot < DISK_SLOT:
        return
    offset, size = 0, (writer.next_slot - writer.window_slot) * PAGE_BYTES
    start = (writer.window_slot - DISK_SLOT) * PAGE_BYTES
    while offset < size and not writer.error:
        address, descriptor = writer.window + offset, writer.descriptors.disk
        result = call_system(_PWRITE64, descriptor, address, size - offset, start + offset, 0, 0)
        offset += _check_result(writer, result if result else -_EIO)


@native
def _claim_extent(writer: Writer) -> None:
    """Only the current extent is mapped, so a process's resident size hardly grows."""
    _finish_extent(writer)
    index = add_atomically(writer.extents, 1)
    if index >= writer.extents.extent_count:
        _check_result(writer, -_ENOSPC)
        return
    extent, window = Extent(writer.extents + EXTENT_TABLE_HEADER_BYTES + 8 * index), writer.window
    slot, former_slot = extent.first_slot, writer.window_slot
    writer.next_slot, writer.end_slot = slot, slot + extent.page_count
    if slot >= DISK_SLOT:
        writer.window_slot = slot
        if former_slot < DISK_SLOT:
            flags = _ANONYMOUS | _MAP_FIXED
            _check_result(writer, map_memory(window, _WINDOW_BYTES, _READ_WRITE, flags, -1, 0))
        return
    writer.window_slot = slot & -MAX_EXTENT_PAGES
    if writer.window_slot != former_slot:
        descriptor, offset = writer.descriptors.memory, writer.window_slot * PAGE_BYTES
        flags = _SHARED | _MAP_FIXED
        _check_result(
            writer, map_memory(window, _WINDOW_BYTES, _READ_WRITE, flags, descriptor, offset)
        )
    # For a memory file this maps writable pages, 16 for each fault, and a failure is no signal.
    address, size = (
        window + (slot - writer.window_slot) * PAGE_BYTES,
        extent.page_count * PAGE_BYTES,
    )
    _check_result(writer, call_system(_MADVISE, address, size, _MADV_POPULATE_READ, 0, 0, 0))


@native
def _add_entry(writer: Writer, index: int, digest: Digest) -> bool:
    """Enter a page without a slot. Return False if it is zeros."""
    is_zero = digest.first_word == _ZERO_FIRST_WORD and digest.second_word == _ZERO_SECOND_WORD
    writer.locations[index], writer.sequence[index] = NO_INDEX, NO_INDEX if is_zero else index
    return not is_zero


@native
def write_pages(writer: Writer, address: int, page_count: int, first_index: int) -> None:
    """Add the pages at `address` to the section from `first_index` on, unless there is an error.

    A page is stored from the copy that was hashed, since the kernel writes to a thread's rseq area
    at any time. That store overlaps the reading of the next page.
    """
    for index in range(first_index, first_index + page_count):
        if writer.error:
            return
        source = address + (index - first_index) * PAGE_BYTES
        digest = Digest(writer.section + index * DIGEST_BYTES)
        if writer.pending_target:
            exchange_page(source, digest, writer.buffer, writer.pending_target)
            writer.pending_target = 0
        else:
            load_page(source, digest, writer.buffer)
        if not _add_entry(writer, index, digest) or _is_in_base(writer, index, digest):
            continue
        if writer.next_slot == writer.end_slot:
            _claim_extent(writer)
        writer.locations[index] = writer.next_slot
        writer.pending_target = writer.window + (writer.next_slot - writer.window_slot) * PAGE_BYTES
        writer.next_slot += 1


@native
def close_writer(writer: Writer) -> int:
    """Store the last pages, and unmap the files. Return 0, or the negated error number."""
    if not writer.error:
        for offset in range(0, PAGE_BYTES if writer.pending_target else 0, LINE_BYTES):
            stream_line(writer.pending_target + offset, writer.buffer + offset)
        _finish_extent(writer)
    unmap_memory(writer.reservation, _RESERVED_BYTES)
    unmap_memory(writer.base_mapping, _get_base_bytes(writer.settings))
    unmap_memory(writer.extents, writer.settings.extent_table_bytes)
    unmap_memory(writer.section, _get_section_bytes(writer.settings))
    return writer.error


@callback
def open_local_writer(writer: Writer) -> int:
    open_writer(writer)
    return writer.error


@callback
def write_local_pages(writer: Writer, address: int, page_count: int, first_index: int) -> int:
    write_pages(writer, address, page_count, first_index)
    return writer.error


@callback
def close_local_writer(writer: Writer) -> int:
    return close_writer(writer)
