"""The PAGEMAP_SCAN request of /proc/PID/pagemap, which Linux has from 6.7 on."""

from tideover.native.functions import allocate_on_stack, call_system, native
from tideover.native.structures import Array, Inline, Structure, get_size
from tideover.support.call_numbers import Call

_IS_PRESENT, _IS_SWAPPED = 1 << 3, 1 << 4
IS_GUARD = 1 << 8  # From Linux 6.15 on.
_IOCTL, _PAGEMAP_SCAN = int(Call.IOCTL), 0xC0606610


class _Request(Structure):
    """`struct pm_scan_arg`."""

    size: int
    flags: int
    start: int
    end: int
    walk_end: int
    regions: int
    region_capacity: int
    max_page_count: int
    inverted_categories: int
    required_categories: int
    any_categories: int
    returned_categories: int


class Region(Structure):
    start: int
    end: int
    categories: int


class Regions(Array[Inline[Region]]):
    pass


class RegionScan(Structure):
    """Lists the present or swapped pages from `start` to `end`, some `regions` at a time.

    Attributes:
        returned_categories: The pages of a region are equal in these.
    """

    page_map: int
    start: int
    end: int
    regions: Regions
    returned_categories: int


_REQUEST_BYTES = get_size(_Request)
_REGION_CAPACITY = 64
REGIONS_BYTES, SCAN_BYTES = _REGION_CAPACITY * get_size(Region), get_size(RegionScan)


@native
def start_scan(scan: RegionScan, page_map: int, start: int, end: int, regions: int) -> None:
    """Select every present or swapped page. `regions` has `REGIONS_BYTES`."""
    scan.page_map, scan.start, scan.end, scan.regions = page_map, start, end, Regions(regions)
    scan.returned_categories = 0


@native
def read_regions(scan: RegionScan) -> int:
    """Return the count of the next regions and advance `scan.start`, or return a negated error."""
    request = _Request(allocate_on_stack(_REQUEST_BYTES))
    request.size, request.flags = _REQUEST_BYTES, 0
    request.start, request.end = scan.start, scan.end
    request.walk_end = request.max_page_count = 0
    request.regions, request.region_capacity = scan.regions, _REGION_CAPACITY
    request.required_categories = request.inverted_categories = 0
    request.any_categories = _IS_PRESENT | _IS_SWAPPED
    request.returned_categories = scan.returned_categories
    count = call_system(_IOCTL, scan.page_map, _PAGEMAP_SCAN, request, 0, 0, 0)
    scan.start = scan.regions[count - 1].end if count == _REGION_CAPACITY else scan.end
    return count
