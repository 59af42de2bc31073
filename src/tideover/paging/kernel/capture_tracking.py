"""Skips the pages that have not been written since the base, and protects further static ones.

The base is the process's last capture. A protected page has had its present content since before
that, because the first write removes the protection. Only pages that have stayed equal for a whole
interval are protected, since that write costs a fault.
"""

from tideover.native.functions import allocate_on_stack, native
from tideover.paging.kernel import page_map
from tideover.paging.kernel.capture_writer import Writer, is_unchanged, keep_pages, write_pages
from tideover.paging.kernel.hashing import PAGE_BYTES
from tideover.paging.kernel.page_map import REGIONS_BYTES, SCAN_BYTES, RegionScan

# Fewer pages do not pay for the system call, and for the interruption of the prefetching.
MIN_PROTECTED_PAGE_COUNT = 32


@native
def _protect_range(descriptor: int, start: int, end: int) -> None:
    if end - start >= MIN_PROTECTED_PAGE_COUNT * PAGE_BYTES:
        page_map.protect_pages(descriptor, start, end)


@native
def _write_range(
    writer: Writer, descriptor: int, start: int, end: int, first_index: int, shift: int
) -> None:
    """Write the range's pages, and protect those that equal the base's."""
    page_count, static_start = (end - start) // PAGE_BYTES, start
    writer.shift = shift
    write_pages(writer, start, page_count, first_index)
    if writer.error:
        return
    for index in range(page_count):
        if not is_unchanged(writer, first_index + index, shift):
            _protect_range(descriptor, static_start, start + index * PAGE_BYTES)
            static_start = start + (index + 1) * PAGE_BYTES
    _protect_range(descriptor, static_start, end)


@native
def write_tracked_pages(
    writer: Writer, descriptor: int, address: int, page_count: int, first_index: int, shift: int
) -> None:
    """Like `write_pages`, for pages whose addresses the base has at their indices plus `shift`.

    `descriptor` is that of the process's page map.
    """
    scan = RegionScan(allocate_on_stack(SCAN_BYTES))
    start, end, index = address, address + page_count * PAGE_BYTES, first_index
    page_map.start_scan(scan, descriptor, start, end, allocate_on_stack(REGIONS_BYTES))
    scan.required_categories = page_map.IS_PROTECTABLE | page_map.IS_WRITTEN
    scan.inverted_categories = page_map.IS_WRITTEN
    while scan.start < end:
        for position in range(page_map.read_regions(scan)):
            region = scan.regions[position]
            _write_range(writer, descriptor, start, region.start, index, shift)
            index += (region.start - start) // PAGE_BYTES
            start, kept_count = region.end, (region.end - region.start) // PAGE_BYTES
            keep_pages(writer, kept_count, index, shift)
            index += kept_count
    _write_range(writer, descriptor, start, end, index, shift)
