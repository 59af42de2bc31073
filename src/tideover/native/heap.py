"""The memory of native structures: a heap at a fixed address, or else the C library's.

Interpreted code can allocate from a selected heap too, while no native code uses that heap.
"""

from errno import ENOMEM
from mmap import MADV_REMOVE, PAGESIZE

from tideover.native import libc
from tideover.native.functions import clear_bytes, get_heap_word, native
from tideover.native.structures import Int64Array, Structure

_HEADER_SIZE, _ALIGNMENT = 16, 64
# The first lists have the free blocks of each bit length. The others cache blocks of one size.
_BIN_COUNT, _MAX_CACHED_BLOCK_SIZE, _MAX_CACHED_SIZE = 64, 4096, 1 << 18
SIZE_CLASS_COUNT = _BIN_COUNT + _MAX_CACHED_BLOCK_SIZE // _ALIGNMENT + 1
_MAX_SEARCH_LENGTH = 8
# The freed bytes that stay resident. Beyond the minimum, only those that were needed repeatedly.
_MIN_RETAINED_SIZE, _MAX_RETAINED_SIZE = 32 << 20, 512 << 20
_FIRST_RELEASED_BIN = 14
# The low bits of `_Block.extent`.
_IS_FREE, _FOLLOWS_FREE_BLOCK = 1, 2


class Heap(Structure):
    """Adjacent free blocks are merged. The addresses from `top` to `end` are unused.

    Attributes:
        free_lists: The first block of each of `SIZE_CLASS_COUNT` lists.
        exhaustion_message: A C string that is printed before an abort.
        peak_size: The maximum of `used_size` since pages were last released, as `peak_top` is.
        released_size: The released bytes that have not been needed again.
        reused_size: Those that have.
    """

    top: int
    end: int
    free_lists: Int64Array
    exhaustion_message: int
    cached_size: int
    used_size: int
    peak_size: int
    peak_top: int
    released_size: int
    reused_size: int


class _Block(Structure):
    """Only a free or cached block has `next`. A free one has `previous`, and ends with its size."""

    extent: int
    allocation_size: int
    next: "_Block"
    previous: "_Block"


@native
def select_heap(heap: Heap) -> None:
    Int64Array(get_heap_word())[0] = heap


@native
def get_heap() -> Heap:
    return Heap(Int64Array(get_heap_word())[0])


@native
def allocate(size: int) -> int:
    """Return `size` uninitialised bytes, aligned to 16."""
    heap = get_heap()
    if not heap:
        return libc.allocate(size)
    block_size, block = size + _HEADER_SIZE + _ALIGNMENT - 1 & -_ALIGNMENT, _Block(0)
    if block_size <= _MAX_CACHED_BLOCK_SIZE:
        block = _Block(heap.free_lists[_BIN_COUNT + block_size // _ALIGNMENT])
    if block:
        heap.free_lists[_BIN_COUNT + block_size // _ALIGNMENT] = block.next
        heap.cached_size -= block_size
    else:
        block = _allocate_block(heap, block_size)
    block.allocation_size = size
    return block + _HEADER_SIZE


@native
def allocate_zeros(size: int) -> int:
    address = allocate(size)
    clear_bytes(address, size)
    return address


@native
def allocate_permanently(size: int) -> int:
    """Return zeros that are never freed, and that therefore must not separate free blocks."""
    heap = get_heap()
    if not heap:
        return libc.allocate_zeros(size)
    heap.end = heap.end - size & -_ALIGNMENT
    if heap.end < heap.top:
        libc.abort_with_error(heap.exhaustion_message, ENOMEM)
    clear_bytes(heap.end, size)
    return heap.end


@native
def free(address: int) -> None:
    heap = get_heap()
    if not heap:
        libc.free(address)
    elif address:
        block = _Block(address - _HEADER_SIZE)
        block_size = block.extent & -_ALIGNMENT
        if block_size <= _MAX_CACHED_BLOCK_SIZE and heap.cached_size < _MAX_CACHED_SIZE:
            block.next = _Block(heap.free_lists[_BIN_COUNT + block_size // _ALIGNMENT])
            heap.free_lists[_BIN_COUNT + block_size // _ALIGNMENT] = block
            heap.cached_size += block_size
        else:
            _free_block(heap, block)


@native
def get_allocation_size(address: int) -> int:
    """Return the size with which `address` was allocated from a heap."""
    return _Block(address - _HEADER_SIZE).allocation_size


@native
def _get_bin(block_size: int) -> int:
    index = 7
    while block_size >> index:
        index += 1
    return index


@native
def _find_block(heap: Heap, block_size: int, fits_at_top: bool) -> _Block:
    index = _get_bin(block_size)
    block, count = _Block(heap.free_lists[index]), 0
    while block and block.extent < block_size:
        count += 1
        block = _Block(0) if fits_at_top and count == _MAX_SEARCH_LENGTH else block.next
    while not block and 1 << index <= heap.top - heap - heap.used_size:
        index += 1
        block = _Block(heap.free_lists[index])
    return block


@native
def _allocate_block(heap: Heap, block_size: int) -> _Block:
    heap.top = heap.top + _ALIGNMENT - 1 & -_ALIGNMENT
    fits_at_top = 0 < block_size <= heap.end - heap.top
    block = _find_block(heap, block_size, fits_at_top)
    if block:
        _unlink_block(heap, block)
        remaining_size = (block.extent & -_ALIGNMENT) - block_size
        if remaining_size:
            _link_block(heap, _Block(block + block_size), remaining_size)
        else:
            _Block(block + block_size).extent &= ~_FOLLOWS_FREE_BLOCK
    else:
        if not fits_at_top:
            libc.abort_with_error(heap.exhaustion_message, ENOMEM)
        block = _Block(heap.top)
        heap.top += block_size
        heap.peak_top = max(heap.peak_top, heap.top)
    block.extent = block_size
    heap.used_size += block_size
    if heap.used_size > heap.peak_size:
        reused_size = min(heap.used_size - heap.peak_size, heap.released_size)
        heap.released_size -= reused_size
        heap.reused_size += reused_size
        heap.peak_size = heap.used_size
    return block


@native
def _link_block(heap: Heap, block: _Block, block_size: int) -> None:
    """Both neighbours of `block` are in use."""
    index = _get_bin(block_size)
    block.extent, Int64Array(block + block_size - 8)[0] = block_size | _IS_FREE, block_size
    block.next, block.previous = _Block(heap.free_lists[index]), _Block(0)
    if block.next:
        block.next.previous = block
    heap.free_lists[index] = block
    _Block(block + block_size).extent |= _FOLLOWS_FREE_BLOCK


@native
def _unlink_block(heap: Heap, block: _Block) -> None:
    if block.previous:
        block.previous.next = block.next
    else:
        heap.free_lists[_get_bin(block.extent)] = block.next
    if block.next:
        block.next.previous = block.previous


@native
def _free_block(heap: Heap, block: _Block) -> None:
    start, end = block + 0, block + (block.extent & -_ALIGNMENT)
    heap.used_size -= end - start
    if block.extent & _FOLLOWS_FREE_BLOCK:
        start -= Int64Array(start - 8)[0]
        _unlink_block(heap, _Block(start))
    if end == heap.top:
        heap.top = start
    else:
        if _Block(end).extent & _IS_FREE:
            _unlink_block(heap, _Block(end))
            end += _Block(end).extent & -_ALIGNMENT
        _link_block(heap, _Block(start), end - start)
    retained_size = min(_MIN_RETAINED_SIZE + heap.reused_size, _MAX_RETAINED_SIZE)
    if heap.peak_size - heap.used_size > retained_size:
        _release_free_pages(heap)


@native
def _release_free_pages(heap: Heap) -> None:
    for index in range(_FIRST_RELEASED_BIN, _BIN_COUNT):
        block = _Block(heap.free_lists[index])
        while block:
            release_pages(block + _ALIGNMENT, block + (block.extent & -_ALIGNMENT) - 8)
            block = block.next
    release_pages(heap.top, min(heap.peak_top, heap.end))
    heap.released_size += heap.peak_size - heap.used_size
    heap.peak_size, heap.peak_top = heap.used_size, heap.top


@native
def release_pages(start: int, end: int) -> None:
    """Return the whole pages from `start` to `end` to the kernel. Interpreted code keeps them."""
    start = start + PAGESIZE - 1 & -PAGESIZE
    if start < end & -PAGESIZE:
        libc.madvise(start, (end & -PAGESIZE) - start, MADV_REMOVE)
