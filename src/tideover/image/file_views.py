"""Reaches the bytes of a file behind the end of its shared mapping, as mremap(2) lets a program.

A *view* is a temporary copy of the mapping, which starts with its last page.
"""

import bisect
import contextlib
import errno
import mmap
from collections.abc import Iterator

from tideover.errors import RetryError
from tideover.image.state import InspectedProcess
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.batch import CallBatch

VIEW_ADDRESSES = RUNTIME_ADDRESSES[960 << 30 : 1020 << 30]
_MREMAP_TO_ADDRESS, _MADV_POPULATE_READ = 3, 22


def count_further_pages(mapping: procfs.Mapping, inspected: InspectedProcess) -> int:
    """Return how many pages the file has behind the shared `mapping`."""

    def is_beyond_end(page_index: int) -> bool:
        batch = _create_view_batch(mapping, page_index)
        address = VIEW_ADDRESSES.start + page_index * PAGE_SIZE
        index = batch.add_call(Call.MADVISE, address, PAGE_SIZE, _MADV_POPULATE_READ)
        _add_unmap_call(batch)
        inspected.leader.run_batch(batch, check=False)
        if min(batch.results[:index]) < 0 or batch.results[index] not in (0, -errno.EFAULT):
            raise _create_error(mapping, inspected)
        return bool(batch.results[index])

    max_index, high = len(VIEW_ADDRESSES) // PAGE_SIZE - 1, 1
    while not is_beyond_end(high):
        if high == max_index:
            raise _create_error(mapping, inspected)
        high = min(2 * high, max_index)
    return bisect.bisect_left(range(high), True, high // 2 + 1, key=is_beyond_end) - 1


@contextlib.contextmanager
def map_view(
    mapping: procfs.Mapping, page_count: int, inspected: InspectedProcess
) -> Iterator[None]:
    """Map `page_count` further pages, from the second page of `VIEW_ADDRESSES` on."""
    try:
        with contextlib.suppress(RetryError):  # A SIGSTOP stays pending until the thaw.
            inspected.leader.run_batch(_create_view_batch(mapping, page_count))
        yield
    finally:
        _add_unmap_call(batch := CallBatch())
        with contextlib.suppress(RetryError):
            inspected.leader.run_batch(batch)


def _create_view_batch(mapping: procfs.Mapping, page_count: int) -> CallBatch:
    batch, address = CallBatch(), VIEW_ADDRESSES.start
    batch.add_call(Call.MREMAP, mapping.end - PAGE_SIZE, 0, PAGE_SIZE, _MREMAP_TO_ADDRESS, address)
    batch.add_call(Call.MUNLOCK, address, PAGE_SIZE)
    batch.add_call(Call.MPROTECT, address, PAGE_SIZE, mmap.PROT_READ)
    batch.add_call(Call.MREMAP, address, PAGE_SIZE, (1 + page_count) * PAGE_SIZE, 0)
    return batch


def _add_unmap_call(batch: CallBatch) -> None:
    batch.add_call(Call.MUNMAP, VIEW_ADDRESSES.start, len(VIEW_ADDRESSES))


def _create_error(mapping: procfs.Mapping, inspected: InspectedProcess) -> RetryError:
    return RetryError(
        f"{inspected.label} has at {mapping.start:#x} a shared mapping of a file without a name or"
        f" a descriptor, whose further bytes exceed {len(VIEW_ADDRESSES) >> 30} GiB or its limits"
    )
