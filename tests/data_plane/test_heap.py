"""The heap of an engine, run by the interpreter."""

import ctypes
import mmap
import random

import pytest

from tideover.native import heap
from tideover.native.structures import Int64Array, get_size
from tideover.support.libc import get_address

HEAP_SIZE = 1 << 26


@pytest.fixture
def selected_heap():
    memory, previous = memoryview(mmap.mmap(-1, HEAP_SIZE)), heap.get_heap()
    selected = heap.Heap(get_address(memory))
    selected.free_lists = Int64Array(selected + get_size(heap.Heap))
    selected.top = selected.free_lists + 8 * heap.SIZE_CLASS_COUNT
    selected.end = selected + HEAP_SIZE
    heap.select_heap(selected)
    yield selected
    heap.select_heap(previous)


@pytest.mark.parametrize("seed", range(3))
def test_blocks_never_overlap_and_are_merged(selected_heap, seed):
    generator, contents = random.Random(seed), {}
    selected_heap.cached_size = 1 << 30 if seed else 0  # A cached block is not merged.

    def free_block(address):
        data = contents.pop(address)
        assert ctypes.string_at(address, heap.get_allocation_size(address)) == data
        heap.free(address)

    for _ in range(5000):
        if generator.randrange(400) < len(contents):
            free_block(generator.choice(list(contents)))
            continue
        data = generator.randbytes(generator.randrange(1 << generator.randrange(18)))
        address = heap.allocate(len(data))
        assert address % 16 == 0
        assert address not in contents
        ctypes.memmove(address, data, len(data))
        contents[address] = data
        assert heap.allocate_permanently(8) >= selected_heap.top
    assert selected_heap.peak_top - selected_heap < 2 * selected_heap.peak_size
    for address in list(contents):
        free_block(address)
    if seed:
        assert selected_heap.used_size == 0
        assert selected_heap.top - selected_heap < mmap.PAGESIZE
