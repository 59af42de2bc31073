"""Maps positions in a file's view to byte ranges of the file."""

import itertools
from collections.abc import Iterator

from tideover.mpi.objects.tables import FileView
from tideover.mpi.objects.type_maps import TypeMap, list_runs


def _iterate_runs(view: FileView, position: int) -> Iterator[tuple[int, int]]:
    """Yield the view's byte ranges without end, from `position`, which counts etypes."""
    filetype, runs = view.filetype, list_runs(view.filetype)
    if len(runs) == 1 and filetype.size == filetype.extent:
        yield view.displacement + runs[0][0] + position * view.etype.size, 2**63
    tile, skipped_size = divmod(position * view.etype.size, filetype.size)
    tile_offsets = itertools.count(view.displacement + tile * filetype.extent, filetype.extent)
    offset = next(tile_offsets)
    for start, size in runs:
        if skipped_size < size:
            yield offset + start + skipped_size, size - skipped_size
        skipped_size = max(skipped_size - size, 0)
    for offset in tile_offsets:
        for start, size in runs:
            yield offset + start, size


def list_ranges(view: FileView, position: int, byte_count: int) -> list[int]:
    """Return the offset and the size of each range of the next `byte_count` bytes, in one list."""
    ranges: list[int] = []
    end = None
    for offset, size in _iterate_runs(view, position) if byte_count else ():
        if offset == end:
            ranges[-1] += size
        else:
            ranges += offset, size
        end = offset + size
        if (byte_count := byte_count - size) <= 0:
            ranges[-1] += byte_count
            break
    return ranges


def compute_byte_offset(view: FileView, position: int) -> int:
    return next(_iterate_runs(view, position))[0] if view.filetype.size else view.displacement


def is_within_one_run(view: FileView, position: int, byte_count: int) -> bool:
    """Return whether `byte_count` bytes from `position` are in one run of one filetype."""
    skipped_size = position * view.etype.size % view.filetype.size
    ends = itertools.accumulate(size for _, size in list_runs(view.filetype))
    return skipped_size + byte_count <= next(end for end in ends if end > skipped_size)


def compute_end_position(view: FileView, file_size: int) -> int:
    """Return the number of etypes that start before the end of the file."""
    byte_count = 0
    for start, size in list_runs(view.filetype):
        length = max(file_size - view.displacement - start, 0)
        tile_count, rest = divmod(length, view.filetype.extent)
        byte_count += tile_count * size + min(rest, size)
    return -(-byte_count // view.etype.size)


def is_ascending(type_map: TypeMap, may_overlap: bool) -> bool:
    """Return whether the displacements start at 0 or above, and never decrease."""
    minimum = 0
    for start, size in list_runs(type_map):
        if start < minimum:
            return False
        minimum = start if may_overlap else start + size
    return True
