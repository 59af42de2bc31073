"""The memory of native structures: a heap at a fixed address, or else the C library's.

Interpreted code can allocate from a selected heap too, while no native code uses that heap.
"""

from errno import ENOMEM
from mmap import MADV_REMOVE, PAGESIZE

from tideover.native import libc
from tideover.native.functions import clear_bytes, get_heap_word, native
from tideover.native.structures import Int64Array, Structure

SIZE_CLASS_COUNT = 64
_MIN_SIZE_CLASS = 6
# The pages of a free block of this class or a larger one go back to the kernel.
_MIN_RELEASED_CLASS = 26
_HEADER_SIZE = 16


class Heap(Structure):
    """Blocks whose sizes are powers of two. The addresses from `top` to `end` are unused.

    Attributes:
        free_lists: The first free block of each size class.
        exhaustion_message: A C string that is printed before an abort.
    """

    top: int
    end: int
    free_lists: Int64Array
    exhaustion_message: int


class _Block(Structure):
    """Precedes an allocation. `size` is the next block of the list while this one is free."""

    size_class: int
    size: int


@native
def select_heap(heap: Heap) -> None:
    Int64Array(get_heap_word())[0] = heap


@native
def get_heap() -> Heap:
    return Heap(Int64Array(get_heap_word())[0])


@native
def allocate(size: int) -> int:
    """Return `size` uninitialised bytes, aligned to 16."""
    heap, size_class = get_heap(), _MIN_SIZE_CLASS
    if not heap:
        return libc.allocate(size)
    while 1 << size_class < size + _HEADER_SIZE and size_class < SIZE_CLASS_COUNT - 2:
        size_class += 1
    block = _Block(heap.free_lists[size_class])
    if block:
        heap.free_lists[size_class] = block.size
    else:
        alignment = min(1 << size_class, PAGESIZE)
        block = _Block(heap.top + alignment - 1 & -alignment)
        if 1 << size_class > heap.end - block:
            libc.abort_with_error(heap.exhaustion_message, ENOMEM)
        heap.top = block + (1 << size_class)
    block.size_class, block.size = size_class, size
    return block + _HEADER_SIZE


@native
def allocate_zeros(size: int) -> int:
    address = allocate(size)
    clear_bytes(address, size)
    return address


@native
def free(address: int) -> None:
    heap = get_heap()
    if not heap:
        libc.free(address)
    elif address:
        block = _Block(address - _HEADER_SIZE)
        if block.size_class >= _MIN_RELEASED_CLASS:
            libc.madvise(block + PAGESIZE, (1 << block.size_class) - PAGESIZE, MADV_REMOVE)
        block.size = heap.free_lists[block.size_class]
        heap.free_lists[block.size_class] = block


@native
def get_allocation_size(address: int) -> int:
    """Return the size with which `address` was allocated from a heap."""
    return _Block(address - _HEADER_SIZE).size
