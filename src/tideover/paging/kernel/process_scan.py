"""Reads a process's mappings, private pages and descriptors from /proc, as proc(5) describes them.

In a frozen process this work, which grows with the memory, runs on that process's core.
"""

import errno

from tideover.native.functions import allocate_on_stack, call_system, callback, native
from tideover.native.structures import (
    Array,
    Int32Array,
    Int64Array,
    Structure,
    UInt8,
    UInt16,
    get_size,
)
from tideover.paging.kernel.hashing import PAGE_BYTES
from tideover.paging.kernel.page_map import (
    IS_GUARD,
    SCAN_BYTES,
    Regions,
    RegionScan,
    read_regions,
    start_scan,
)
from tideover.paging.kernel.system_calls import close_descriptor, open_file
from tideover.support.address_space import RUNTIME_ADDRESSES, RUNTIME_DESCRIPTION_MARK
from tideover.support.call_numbers import Call

BUFFER_BYTES = 64 << 10
PRIVATE_PAGES, GUARD_PAGES = 1, 2
OWNED_DESCRIPTOR, OWNERLESS_DESCRIPTOR, RUNTIME_DESCRIPTOR = 0, 1, 2
_READ, _PREAD64 = int(Call.READ), int(Call.PREAD64)
_GETDENTS64 = int(Call.GETDENTS64)
_FCNTL, _F_GETSIG, _F_GETOWN_EX = int(Call.FCNTL), 11, 16
_ENOBUFS, _ESRCH = errno.ENOBUFS, errno.ESRCH
_RUNTIME_START, _RUNTIME_END = RUNTIME_ADDRESSES.start, RUNTIME_ADDRESSES.stop
_NEWLINE, _SPACE, _ZERO, _NINE, _UPPER_A, _UPPER_Z, _LOWER_A, _SHARED = b"\n 09AZas"
# The first 8 bytes of lines of smaps.
_RESIDENT_KEY, _ANONYMOUS_KEY, _SWAP_KEY, _FLAGS_KEY = (
    int.from_bytes(key, "little") for key in (b"Rss:    ", b"Anonymou", b"Swap:   ", b"VmFlags:")
)
_KEY_BYTES = 8
# The last byte of an entry of the page map.
_IS_PRESENT_OR_SWAPPED, _IS_FILE_PAGE, _IS_GUARD = 0xC0, 0x20, 0x04
_RECORD_LENGTH_OFFSET, _NAME_OFFSET = 16, 19  # In struct linux_dirent64.


class ByteArray(Array[UInt8]):
    pass


class LengthArray(Array[UInt16]):
    pass


class Output(Structure):
    """`size` of the `capacity` bytes at `address` are used."""

    address: int
    capacity: int
    size: int


class _Mapping(Structure):
    index: int
    start: int
    end: int
    is_listed: bool
    is_scanned: bool
    resident_kib: int
    anonymous_kib: int
    swap_kib: int


_MAPPING_BYTES = get_size(_Mapping)


@native
def _append_word(output: Output, value: int) -> None:
    """A `size` beyond the capacity shows an overflow."""
    if output.size + 8 <= output.capacity:
        Int64Array(output.address + output.size)[0] = value
    output.size += 8


@native
def _append_text(output: Output, text: ByteArray, terminator: int) -> None:
    """Append the line at `text`, with `terminator` in place of its newline."""
    index = 0
    while True:
        is_end = text[index] == _NEWLINE
        if output.size < output.capacity:
            ByteArray(output.address)[output.size] = terminator if is_end else text[index]
        output.size += 1
        index += 1
        if is_end:
            return


@native
def _parse_number(text: ByteArray, base: int) -> int:
    """Parse lower-case digits up to the first character that precedes "0"."""
    value = index = 0
    while text[index] >= _ZERO:
        value = value * base + text[index] - (_ZERO if text[index] <= _NINE else _LOWER_A - 10)
        index += 1
    return value


@native
def _skip_word(text: ByteArray) -> ByteArray:
    """Return the text after a run of characters from "0" on, and the separators that follow."""
    index = 0
    while text[index] >= _ZERO:
        index += 1
    index += 1
    while text[index] == _SPACE:
        index += 1
    return ByteArray(text + index)


@native
def _append_range(ranges: Output, mapping: _Mapping, kind: int, start: int, end: int) -> None:
    if kind:
        _append_word(ranges, mapping.index)
        _append_word(ranges, kind)
        _append_word(ranges, start)
        _append_word(ranges, end)


@native
def _scan_regions(page_map: int, mapping: _Mapping, regions: Regions, ranges: Output) -> int:
    """This needs Linux 6.15. Unlike a read of the page map, it looks at the page tables alone."""
    scan = RegionScan(allocate_on_stack(SCAN_BYTES))
    start_scan(scan, page_map, mapping.start, mapping.end, regions)
    scan.returned_categories = IS_GUARD
    while scan.start < scan.end:
        count = read_regions(scan)
        if count < 0:
            return count
        for index in range(count):
            kind = GUARD_PAGES if regions[index].categories else PRIVATE_PAGES
            _append_range(ranges, mapping, kind, regions[index].start, regions[index].end)
    return 0


@native
def _scan_pages(page_map: int, mapping: _Mapping, entries: ByteArray, ranges: Output) -> int:
    """Append the ranges of `mapping` that no file provides, and its guard ranges."""
    if mapping.anonymous_kib << 10 == mapping.end - mapping.start:
        _append_range(ranges, mapping, PRIVATE_PAGES, mapping.start, mapping.end)
        return 0
    former_size = ranges.size
    if mapping.anonymous_kib == mapping.resident_kib:  # No page is a file's.
        if not _scan_regions(page_map, mapping, Regions(entries), ranges):
            return 0
        ranges.size = former_size
    kind, start, address = 0, mapping.start, mapping.start
    while address < mapping.end:
        size = min(BUFFER_BYTES, (mapping.end - address) // PAGE_BYTES * 8)
        result = call_system(_PREAD64, page_map, entries, size, address // PAGE_BYTES * 8, 0, 0)
        if result != size:
            return result if result < 0 else -_ESRCH
        for offset in range(7, size, 8):
            flags, page_kind = entries[offset], 0
            if flags & _IS_GUARD:
                page_kind = GUARD_PAGES
            elif flags & _IS_PRESENT_OR_SWAPPED and not flags & _IS_FILE_PAGE:
                page_kind = PRIVATE_PAGES
            if page_kind != kind:
                _append_range(ranges, mapping, kind, start, address)
                kind, start = page_kind, address
            address += PAGE_BYTES
    _append_range(ranges, mapping, kind, start, address)
    return 0


@native
def _handle_line(line: ByteArray, mapping: _Mapping, text: Output) -> bool:
    """Return whether `line` is the last one of a listed mapping."""
    key = Int64Array(line)[0]
    if not _UPPER_A <= line[0] <= _UPPER_Z:
        mapping.start, mapping.end = _parse_number(line, 16), _parse_number(_skip_word(line), 16)
        mapping.is_scanned = _skip_word(_skip_word(line))[3] != _SHARED and (
            mapping.end <= _RUNTIME_START or mapping.start >= _RUNTIME_END
        )
        mapping.is_listed = mapping.start >= 0
        if mapping.is_listed:
            mapping.index += 1
            _append_text(text, line, 0)
    elif key == _RESIDENT_KEY:
        mapping.resident_kib = _parse_number(_skip_word(line), 10)
    elif key == _ANONYMOUS_KEY:
        mapping.anonymous_kib = _parse_number(_skip_word(line), 10)
    elif key == _SWAP_KEY:
        mapping.swap_kib = _parse_number(_skip_word(line), 10)
    elif key == _FLAGS_KEY and mapping.is_listed:
        _append_text(text, ByteArray(line + _KEY_BYTES), _NEWLINE)
        return True
    return False


@native
def _scan_mappings(
    smaps: int, page_map: int, buffer: ByteArray, text: Output, ranges: Output
) -> int:
    mapping, size = _Mapping(allocate_on_stack(_MAPPING_BYTES)), 0
    mapping.index = -1
    while True:
        result = call_system(_READ, smaps, buffer + size, BUFFER_BYTES - _KEY_BYTES - size, 0, 0, 0)
        if result <= 0:
            return result if result or not size else -_ENOBUFS
        size, start = size + result, 0
        for index in range(size):
            if buffer[index] == _NEWLINE:
                is_last = _handle_line(ByteArray(buffer + start), mapping, text)
                start = index + 1
                if is_last and mapping.is_scanned and mapping.anonymous_kib + mapping.swap_kib:
                    result = _scan_pages(
                        page_map, mapping, ByteArray(buffer + BUFFER_BYTES), ranges
                    )
                    if result:
                        return result
        remainder = 0
        while start + remainder < size and buffer[start + remainder]:  # No call of memmove(3).
            buffer[remainder] = buffer[start + remainder]
            remainder += 1
        size = remainder


@callback
def scan_memory(
    smaps_path: int, page_map_path: int, buffer: ByteArray, text: Output, ranges: Output
) -> int:
    """Describe the mappings outside the kernel's addresses, and the pages outside the runtime's.

    Args:
        buffer: Twice `BUFFER_BYTES`.
        text: Gets for each mapping its line of `maps`, a zero byte, its `VmFlags` and a newline.
        ranges: Gets for each range of pages its mapping's index, its kind, its start and its end.
    """
    smaps = open_file(smaps_path)
    page_map = open_file(page_map_path)
    result = min(smaps, page_map)
    if result >= 0:
        result = _scan_mappings(smaps, page_map, buffer, text, ranges)
    close_descriptor(smaps)
    close_descriptor(page_map)
    if text.size > text.capacity or ranges.size > ranges.capacity:
        return -_ENOBUFS
    return result


@native
def _classify_descriptor(descriptor: int) -> int:
    """An ownerless descriptor has no settings of F_SETOWN and F_SETSIG."""
    signal_number = call_system(_FCNTL, descriptor, _F_GETSIG, 0, 0, 0, 0)
    if signal_number == RUNTIME_DESCRIPTION_MARK:
        return RUNTIME_DESCRIPTOR
    owner = Int32Array(allocate_on_stack(8))  # struct f_owner_ex
    if signal_number or call_system(_FCNTL, descriptor, _F_GETOWN_EX, owner, 0, 0, 0) or owner[1]:
        return OWNED_DESCRIPTOR
    return OWNERLESS_DESCRIPTOR


@callback
def list_own_descriptors(path: int, buffer: int, numbers: Output) -> int:
    """List /proc/self/fd. `numbers` gets each number, and the result of `_classify_descriptor`."""
    directory = open_file(path)
    if directory < 0:
        return directory
    while True:
        size, offset = call_system(_GETDENTS64, directory, buffer, BUFFER_BYTES, 0, 0, 0), 0
        if size <= 0:
            break
        while offset < size:
            name = ByteArray(buffer + offset + _NAME_OFFSET)
            number = _parse_number(name, 10)
            if name[0] >= _ZERO and number != directory:
                _append_word(numbers, number)
                _append_word(numbers, _classify_descriptor(number))
            offset += LengthArray(buffer + offset + _RECORD_LENGTH_OFFSET)[0]
    close_descriptor(directory)
    return -_ENOBUFS if numbers.size > numbers.capacity else size
