"""Writes page sections that hold their own pages, and so need no page store."""

import contextlib
import os
import struct
from collections.abc import Sequence

from tideover.checkpoint.pages import PAGE_BYTES, compute_table_bytes, encode_trailer
from tideover.image.capture import Capture
from tideover.image.page_writing import FreeSlots, SectionTarget, compute_section_bound
from tideover.support.libc import create_memory_file

_EXTENT_PAGE_COUNT = 64


def compute_stored_bounds(capture: Capture) -> list[int]:
    """Return the largest size of each rank's section."""
    return [
        extent_count * _EXTENT_PAGE_COUNT * PAGE_BYTES + compute_table_bytes(page_count)
        for extent_count, page_count in zip(
            _count_extents(capture), capture.page_counts, strict=True
        )
    ]


def write_stored_sections(capture: Capture, descriptors: Sequence[int]) -> list[int]:
    """Write each section at the start of its file, and return their sizes."""
    with contextlib.ExitStack() as stack:

        def create_file(data: bytes) -> int:
            stack.callback(os.close, descriptor := create_memory_file("tideover-section"))
            os.write(descriptor, data)
            return descriptor

        targets = []
        for descriptor, page_count, extent_count in zip(
            descriptors, capture.page_counts, _count_extents(capture), strict=True
        ):
            extents = struct.pack("2q", 0, extent_count) + b"".join(
                struct.pack("2I", index * _EXTENT_PAGE_COUNT, _EXTENT_PAGE_COUNT)
                for index in range(extent_count)
            )
            tables = create_file(bytes(compute_section_bound(page_count)))
            targets.append(SectionTarget(tables, FreeSlots(create_file(extents), descriptor)))
        capture.write_pages(targets)
        return list(map(_append_tables, targets, capture.page_counts))


def _count_extents(capture: Capture) -> list[int]:
    pairs = zip(capture.page_counts, capture.writer_counts, strict=True)
    return [page_count // _EXTENT_PAGE_COUNT + writer_count for page_count, writer_count in pairs]


def _append_tables(target: SectionTarget, page_count: int) -> int:
    stored_count = (
        int.from_bytes(os.pread(target.slots.extents, 8, 0), "little") * _EXTENT_PAGE_COUNT
    )
    trailer = encode_trailer(stored_count, page_count)
    tables = os.pread(target.descriptor, compute_table_bytes(page_count) - len(trailer), 0)
    offset = stored_count * PAGE_BYTES
    return offset + os.pwrite(target.slots.memory, tables + trailer, offset)
