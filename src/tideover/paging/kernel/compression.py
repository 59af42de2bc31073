"""Compresses single pages into LZ4's block format. `expand_page` also runs in frozen processes.

A sequence has a token with two lengths, literal bytes, and a match's 16-bit distance. The last
sequence has only literals.
"""

from tideover.native.functions import allocate_on_stack, clear_bytes, copy_bytes, native
from tideover.native.structures import Array, Int64Array, UInt8, UInt16, UInt32
from tideover.paging.slots import PAGE_BYTES

_MIN_MATCH_BYTES, _MAX_TOKEN_LENGTH = 4, 15
_LAST_MATCH_START, _LAST_MATCH_END = PAGE_BYTES - 12, PAGE_BYTES - 5
_HASH_BITS, _HASH_FACTOR = 11, 2654435761
_TABLE_BYTES = 2 << _HASH_BITS
_SKIP_SHIFT = 5  # The search's stride grows by 1 after each 32 bytes without a match.


class Bytes(Array[UInt8]):
    pass


class HalfWords(Array[UInt16]):
    pass


class Words(Array[UInt32]):
    pass


@native
def _write_length(target: Bytes, position: int, length: int) -> int:
    """Write what the token cannot hold of `length`, and return the next position."""
    length -= _MAX_TOKEN_LENGTH
    while length >= 0:
        target[position] = min(length, 255)
        position, length = position + 1, length - 255
    return position


@native
def _write_literals(target: Bytes, position: int, source: int, count: int, match: int) -> int:
    target[position] = min(count, _MAX_TOKEN_LENGTH) << 4 | min(match, _MAX_TOKEN_LENGTH)
    position = _write_length(target, position + 1, count)
    copy_bytes(target + position, source, count)
    return position + count


@native
def _find_match_end(page: Bytes, end: int, distance: int) -> int:
    while end + 8 <= _LAST_MATCH_END:
        if Int64Array(page + end)[0] != Int64Array(page + end - distance)[0]:
            break
        end += 8
    while end < _LAST_MATCH_END and page[end] == page[end - distance]:
        end += 1
    return end


@native
def compress_page(page: Bytes, target: Bytes, max_size: int) -> int:
    """Return the compressed size, or 0 if it exceeds `max_size`. `target` has room for a page."""
    table = HalfWords(allocate_on_stack(_TABLE_BYTES))
    clear_bytes(table, _TABLE_BYTES)
    start, position, size = 0, 1, 0
    while position <= _LAST_MATCH_START and size + position - start <= max_size:
        word = Words(page + position)[0]
        bucket = (word * _HASH_FACTOR & 0xFFFF_FFFF) >> 32 - _HASH_BITS
        distance = position - table[bucket]
        table[bucket] = position
        if Words(page + position - distance)[0] != word:
            position += 1 + (position - start >> _SKIP_SHIFT)
            continue
        end = _find_match_end(page, position + _MIN_MATCH_BYTES, distance)
        match = end - position - _MIN_MATCH_BYTES
        size = _write_literals(target, size, page + start, position - start, match)
        HalfWords(target + size)[0] = distance
        size = _write_length(target, size + 2, match)
        start = position = end
    if size + PAGE_BYTES - start > max_size:
        return 0
    size = _write_literals(target, size, page + start, PAGE_BYTES - start, 0)
    return size if size <= max_size else 0


@native
def _read_length(source: Bytes, cursor: Int64Array, size: int, length: int) -> int:
    is_continued = length == _MAX_TOKEN_LENGTH
    while is_continued and cursor[0] < size:
        is_continued = source[cursor[0]] == 255
        length += source[cursor[0]]
        cursor[0] += 1
    return length


@native
def expand_page(source: Bytes, size: int, page: Bytes) -> bool:
    """Return whether `source` gives a whole page. Invalid input stays within both buffers."""
    cursor, end = Int64Array(allocate_on_stack(8)), 0
    cursor[0] = 0
    while cursor[0] < size:
        token = source[cursor[0]]
        cursor[0] += 1
        count = _read_length(source, cursor, size, token >> 4)
        start = cursor[0]
        if count > min(size - start, PAGE_BYTES - end):
            return False
        for offset in range(count):
            page[end + offset] = source[start + offset]
        start, end = start + count, end + count
        if start + 2 > size:
            return start == size and end == PAGE_BYTES
        distance, cursor[0] = HalfWords(source + start)[0], start + 2
        count = _MIN_MATCH_BYTES + _read_length(source, cursor, size, token & _MAX_TOKEN_LENGTH)
        if not 0 < distance <= end or count > PAGE_BYTES - end:
            return False
        for offset in range(end, end + count):
            page[offset] = page[offset - distance]
        end += count
    return False
