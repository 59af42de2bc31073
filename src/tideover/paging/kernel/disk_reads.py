"""Reads scattered and repeated slots of the page store's disk file in few requests.

A request costs as much as 40 pages, and a model's pages alternate between the disk, the memory and
zeros. See journal/disk-reads.md.
"""

from tideover.native.functions import copy_bytes, native
from tideover.native.structures import Int64Array, Structure
from tideover.paging.kernel.hashing import LINE_BYTES, PAGE_BYTES
from tideover.paging.kernel.store_io import transfer_all
from tideover.support.call_numbers import Call

MAX_READ_COUNT = 2048
_BUFFER_PAGES = 256
_MAX_GAP_PAGES = 32  # Of unneeded slots within one request.
_ORDINAL_BITS = 16
_ORDINAL_MASK = (1 << _ORDINAL_BITS) - 1
_BUFFER_BYTES = _BUFFER_PAGES * PAGE_BYTES
_ARRAY_BYTES = 8 * MAX_READ_COUNT
DISK_READS_BYTES = 2 * PAGE_BYTES + _BUFFER_BYTES + 3 * _ARRAY_BYTES
_PREAD = int(Call.PREAD64)


class DiskReads(Structure):
    """The pages that have yet to be read, by their ordinals.

    Attributes:
        keys: Each page's slot, shifted, plus its ordinal.
        tags: The caller's.
    """

    descriptor: int
    count: int
    buffer: int
    keys: Int64Array
    targets: Int64Array
    tags: Int64Array


@native
def create_disk_reads(address: int, descriptor: int) -> DiskReads:
    """`address` has `DISK_READS_BYTES`."""
    reads = DiskReads(address)
    reads.descriptor, reads.count = descriptor, 0
    reads.buffer = address + 2 * PAGE_BYTES - 1 & -PAGE_BYTES
    reads.keys = Int64Array(reads.buffer + _BUFFER_BYTES)
    reads.targets = Int64Array(reads.keys + _ARRAY_BYTES)
    reads.tags = Int64Array(reads.targets + _ARRAY_BYTES)
    return reads


@native
def add_disk_read(reads: DiskReads, slot: int, target: int, tag: int) -> None:
    """`reads` has fewer than `MAX_READ_COUNT` pages, and `target` is aligned."""
    ordinal = reads.count
    reads.keys[ordinal] = slot << _ORDINAL_BITS | ordinal
    reads.targets[ordinal], reads.tags[ordinal] = target, tag
    reads.count += 1


@native
def _sort_keys(keys: Int64Array, count: int) -> None:
    """Shell's sort, which is quick for the usual few ascending runs."""
    gap = 1
    while 3 * gap + 1 < count:
        gap = 3 * gap + 1
    while gap:
        for start in range(gap, count):
            key, position = keys[start], start
            while position >= gap and keys[position - gap] > key:
                keys[position] = keys[position - gap]
                position -= gap
            keys[position] = key
        gap //= 3


@native
def _copy_page(target: int, source: int) -> None:
    """A longer copy would call the C library, which a restored process cannot use yet."""
    for offset in range(0, PAGE_BYTES, LINE_BYTES):
        copy_bytes(target + offset, source + offset, LINE_BYTES)


@native
def finish_disk_reads(reads: DiskReads) -> int:
    """Fill the targets, and return 0 or the negated number of an error. Only `count` is reset."""
    keys, count, start, first_error = reads.keys, reads.count, 0, 0
    reads.count = 0
    _sort_keys(keys, count)
    while start < count:
        first_slot = last_slot = keys[start] >> _ORDINAL_BITS
        target, end, is_direct = reads.targets[keys[start] & _ORDINAL_MASK], start + 1, True
        while end < count:
            slot = keys[end] >> _ORDINAL_BITS
            if slot - last_slot > _MAX_GAP_PAGES or slot - first_slot >= _BUFFER_PAGES:
                break
            expected_target = target + (end - start) * PAGE_BYTES
            is_adjacent = reads.targets[keys[end] & _ORDINAL_MASK] == expected_target
            is_direct = is_direct and is_adjacent and slot == last_slot + 1
            last_slot, end = slot, end + 1
        address, size = target if is_direct else reads.buffer, last_slot + 1 - first_slot
        offset = first_slot * PAGE_BYTES
        error = transfer_all(_PREAD, reads.descriptor, address, size * PAGE_BYTES, offset)
        first_error = first_error or error
        for position in range(end if is_direct or error else start, end):
            source = address + ((keys[position] >> _ORDINAL_BITS) - first_slot) * PAGE_BYTES
            _copy_page(reads.targets[keys[position] & _ORDINAL_MASK], source)
        start = end
    return first_error
