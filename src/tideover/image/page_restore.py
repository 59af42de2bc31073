"""Writes the pages of all restored processes."""

import mmap
import os
from collections.abc import Sequence
from typing import NamedTuple

from tideover.image.contents import PageSections, Range, open_descriptor
from tideover.image.records import MemoryArea
from tideover.support.libc import Call
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedProcess


class MappedSpace(NamedTuple):
    """`kept_ranges` is the result of `map_address_space` for `process`."""

    process: StoppedProcess
    areas: list[MemoryArea]
    kept_ranges: dict[int, Range]


def write_pages(spaces: Sequence[MappedSpace], sections: PageSections) -> int:
    """Return how many pages had their content already."""
    for process, areas, kept_ranges in spaces:
        batch = CallBatch()
        for start, end in kept_ranges.values():
            batch.add_call(Call.MADVISE, start, end - start, mmap.MADV_DONTNEED)
        process.leader.run_batch(batch)
        # A tracer may write any private page through this file, whatever its protection.
        with open_descriptor(f"/proc/{process.pid}/mem", os.O_WRONLY) as descriptor:
            for area in areas:
                sections.write_runs(descriptor, area.pages, area.file is not None)
    return 0
