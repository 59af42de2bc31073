"""Skips the pages that have not been written since the base, and protects further static ones.

The base is the process's last capture. A protected page has had its present content since before
that, because the first write removes the protection. Only pages that have stayed equal for a whole
interval are protected, since that write costs a fault.
"""

from tideover.native.functions import allocate_on_stack, call_system, native
from tideover.native.structures import Structure
from tideover.paging.kernel import page_map
from tideover.paging.kernel.capture_writer import Writer, is_unchanged, keep_pages, write_pages
from tideover.paging.kernel.hashing import PAGE_BYTES
from tideover.paging.kernel.page_map import REGIONS_BYTES, SCAN_BYTES, RegionScan
from tideover.support.call_numbers import Call

# Fewer pages do not pay for the system call, and for the interruption of the prefetching.
MIN_PROTECTED_PAGE_COUNT = 32
_HUGE_PAGE_BYTES = 2 << 20
_JOINED_SHARE = 8  # A capture joins at most one in this many huge pages.
_MADVISE, _MADV_POPULATE_WRITE, _MADV_COLLAPSE = int(Call.MADVISE), 23, 25


class Tracking(Structure):
    """For pages whose addresses the base has at their indices plus `shift`.

    Attributes:
        page_map: A descriptor of the process's page map.
        has_huge_pages: The kernel may give their mapping huge pages.
    """

    page_map: int
    shift: int
    has_huge_pages: int


@native
def _protect_range(tracking: Tracking, start: int, end: int) -> None:
    if tracking.has_huge_pages:  # Protecting a part would split one.
        start, end = start + _HUGE_PAGE_BYTES - 1 & -_HUGE_PAGE_BYTES, end & -_HUGE_PAGE_BYTES
    if end - start >= MIN_PROTECTED_PAGE_COUNT * PAGE_BYTES:
        page_map.protect_pages(tracking.page_map, start, end)


@native
def _join_huge_pages(tracking: Tracking, start: int, end: int) -> None:
    """A write splits a protected huge page, and the kernel joins none that has protected parts."""
    scan = RegionScan(allocate_on_stack(SCAN_BYTES))
    page_map.start_scan(scan, tracking.page_map, start, end, allocate_on_stack(REGIONS_BYTES))
    scan.required_categories = scan.inverted_categories = page_map.IS_HUGE | page_map.IS_ZERO_PAGE
    remaining_count = (end - start) // _HUGE_PAGE_BYTES // _JOINED_SHARE + 1
    while scan.start < end:
        for position in range(page_map.read_regions(scan)):
            region = scan.regions[position]
            first = region.start + _HUGE_PAGE_BYTES - 1 & -_HUGE_PAGE_BYTES
            for address in range(first, region.end & -_HUGE_PAGE_BYTES, _HUGE_PAGE_BYTES):
                remaining_count -= 1
                if (
                    call_system(_MADVISE, address, _HUGE_PAGE_BYTES, _MADV_POPULATE_WRITE, 0, 0, 0)
                    or call_system(_MADVISE, address, _HUGE_PAGE_BYTES, _MADV_COLLAPSE, 0, 0, 0)
                    or not remaining_count
                ):
                    return


@native
def _write_range(
    writer: Writer, tracking: Tracking, start: int, end: int, first_index: int
) -> None:
    """Write the range's pages, and protect those that equal the base's."""
    page_count, static_start = (end - start) // PAGE_BYTES, start
    writer.shift = tracking.shift
    write_pages(writer, start, page_count, first_index)
    if writer.error:
        return
    for index in range(page_count):
        if not is_unchanged(writer, first_index + index, tracking.shift):
            _protect_range(tracking, static_start, start + index * PAGE_BYTES)
            static_start = start + (index + 1) * PAGE_BYTES
    _protect_range(tracking, static_start, end)


@native
def write_tracked_pages(
    writer: Writer, tracking: Tracking, address: int, page_count: int, first_index: int
) -> None:
    """Like `write_pages`."""
    start, end, index = address, address + page_count * PAGE_BYTES, first_index
    if tracking.has_huge_pages:
        _join_huge_pages(tracking, start, end)
    scan = RegionScan(allocate_on_stack(SCAN_BYTES))
    page_map.start_scan(scan, tracking.page_map, start, end, allocate_on_stack(REGIONS_BYTES))
    scan.required_categories = page_map.IS_PROTECTABLE | page_map.IS_WRITTEN
    scan.inverted_categories = page_map.IS_WRITTEN
    while scan.start < end:
        for position in range(page_map.read_regions(scan)):
            region = scan.regions[position]
            _write_range(writer, tracking, start, region.start, index)
            index += (region.start - start) // PAGE_BYTES
            start, kept_count = region.end, (region.end - region.start) // PAGE_BYTES
            keep_pages(writer, kept_count, index, tracking.shift)
            index += kept_count
    _write_range(writer, tracking, start, end, index)
