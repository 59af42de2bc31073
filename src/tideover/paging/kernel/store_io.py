"""Moves pages between the page store's files and memory.

A function returns 0 or a negative error number, unless it says otherwise. A scratch buffer has
`SCRATCH_PAGES` pages and is aligned for direct I/O.
"""

import errno

from tideover.native.functions import (
    allocate_on_stack,
    call_system,
    callback,
    clear_bytes,
    copy_bytes,
    native,
)
from tideover.native.structures import Int64Array, Structure
from tideover.paging.kernel.compression import Bytes, compress_page, expand_page
from tideover.paging.kernel.hashing import hash_page
from tideover.paging.kernel.store_index import FlagArray
from tideover.paging.slots import (
    DISK_SLOT,
    MIN_PACKED,
    MISSING,
    OFFSET_SHIFT,
    PAGE_BYTES,
    SIZE_SHIFT,
    SLOT_MASK,
    ZEROS,
)
from tideover.support.call_numbers import Call

SCRATCH_PAGES = 256
_SCRATCH_VECTOR_BYTES = 16 * SCRATCH_PAGES
# A larger page would often have a slot to itself.
_MAX_PACKED_BYTES = PAGE_BYTES // 2
_PREAD, _PWRITE, _PWRITEV = int(Call.PREAD64), int(Call.PWRITE64), int(Call.PWRITEV)
_EBADMSG = errno.EBADMSG
_EINTR, _EIO, _ENODATA, _ECONNRESET = errno.EINTR, errno.EIO, errno.ENODATA, errno.ECONNRESET


class Files(Structure):
    """`memory_address` is that of a mapping of the whole memory file."""

    memory_descriptor: int
    memory_address: int
    disk_descriptor: int


@native
def is_in_memory(location: int) -> bool:
    """Return whether the page is at the start of a slot of the memory file."""
    return 0 <= location < DISK_SLOT


@native
def get_packed_offset(location: int) -> int:
    """Return where a compressed page starts in the memory file."""
    return (location & SLOT_MASK) * PAGE_BYTES + (location >> OFFSET_SHIFT) % PAGE_BYTES


@native
def measure_run(locations: Int64Array, start: int, end: int) -> int:
    """Return how many pages from `start` on, and before `end`, are in consecutive slots."""
    position = start + 1
    if not 0 <= locations[start] < MIN_PACKED:
        return 1
    while position < end and locations[position] == locations[position - 1] + 1:
        position += 1
    return position - start


@native
def transfer_all(number: int, descriptor: int, address: int, size: int, argument: int) -> int:
    """Repeat a system call until `size` bytes have moved. `argument` is an offset or flags."""
    has_offset = number in (_PREAD, _PWRITE)
    while size:
        result = call_system(number, descriptor, address, size, argument, 0, 0)
        if result > 0:
            address, size = address + result, size - result
            argument += result if has_offset else 0
        elif result != -_EINTR:
            return result if result else -_EIO if has_offset else -_ECONNRESET
    return 0


@native
def has_digest(address: int, digest: Int64Array) -> bool:
    actual = Int64Array(allocate_on_stack(16))
    hash_page(address, actual)
    return actual[0] == digest[0] and actual[1] == digest[1]


@native
def copy_run(files: Files, location: int, page_count: int, target: int) -> int:
    offset, size = (location & SLOT_MASK) * PAGE_BYTES, page_count * PAGE_BYTES
    if location == MISSING:
        return -_ENODATA
    if location == ZEROS:
        clear_bytes(target, size)
        return 0
    if location >= MIN_PACKED:
        source = Bytes(files.memory_address + get_packed_offset(location))
        return 0 if expand_page(source, location >> SIZE_SHIFT, Bytes(target)) else -_EBADMSG
    if location & DISK_SLOT:
        return transfer_all(_PREAD, files.disk_descriptor, target, size, offset)
    copy_bytes(target, files.memory_address + offset, size)
    return 0


@callback
def read_pages(files: Files, locations: Int64Array, count: int, target: int) -> int:
    """Copy pages to consecutive addresses from the aligned `target`."""
    position = 0
    while position < count:
        run = measure_run(locations, position, count)
        error = copy_run(files, locations[position], run, target + position * PAGE_BYTES)
        if error:
            return error
        position += run
    return 0


@callback
def verify_pages(
    files: Files,
    locations: Int64Array,
    digests: int,
    count: int,
    scratch: int,
    invalid_flags: FlagArray,
) -> int:
    """Flag each page that is missing, cannot be read or lacks its digest."""
    position = 0
    while position < count:
        location, error = locations[position], 0
        run = measure_run(locations, position, min(count, position + SCRATCH_PAGES))
        address = files.memory_address + location * PAGE_BYTES
        if not is_in_memory(location):
            address, error = scratch, copy_run(files, location, run, scratch)
        for page in range(run):
            digest = Int64Array(digests + 16 * (position + page))
            is_valid = not error and has_digest(address + page * PAGE_BYTES, digest)
            invalid_flags[position + page] = not is_valid
        position += run
    return 0


@callback
def write_pages(files: Files, addresses: Int64Array, slots: Int64Array, count: int) -> int:
    """Copy the pages at the aligned `addresses` into `slots`."""
    vector = Int64Array(allocate_on_stack(_SCRATCH_VECTOR_BYTES))
    position = 0
    while position < count:
        offset, run = (slots[position] & SLOT_MASK) * PAGE_BYTES, 1
        if slots[position] & DISK_SLOT:
            run = measure_run(slots, position, min(count, position + SCRATCH_PAGES))
            for page in range(run):
                vector[2 * page], vector[2 * page + 1] = addresses[position + page], PAGE_BYTES
            result = call_system(_PWRITEV, files.disk_descriptor, vector, run, offset, 0, 0)
            if result < PAGE_BYTES and result != -_EINTR:
                return result if result < 0 else -_EIO
            run = max(result, 0) // PAGE_BYTES
        else:
            copy_bytes(files.memory_address + offset, addresses[position], PAGE_BYTES)
        position += run
    return 0


@callback
def pack_pages(source: int, count: int, target: int, locations: Int64Array) -> int:
    """Compress consecutive pages into the pages at `target`, and return how many it filled.

    Write the locations as if `target` were slot 0, and `MISSING` for a page that stays too large.
    """
    buffer, slot, offset = Bytes(allocate_on_stack(PAGE_BYTES)), -1, PAGE_BYTES
    for position in range(count):
        size = compress_page(Bytes(source + position * PAGE_BYTES), buffer, _MAX_PACKED_BYTES)
        locations[position] = MISSING
        if size:
            if offset + size > PAGE_BYTES:
                slot, offset = slot + 1, 0
            copy_bytes(target + slot * PAGE_BYTES + offset, buffer, size)
            locations[position] = slot | offset << OFFSET_SHIFT | size << SIZE_SHIFT
            offset += size
    return slot + 1
