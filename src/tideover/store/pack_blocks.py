"""The blocks of a pack: consecutive pages, either plain or as one Zstandard frame.

A frame is padded to whole pages, and a block is plain if and only if it has its pages' size.
"""

import contextlib

import zstandard

from tideover.store.base import Bytes
from tideover.support.alignment import round_up
from tideover.support.libc import PAGE_SIZE

BLOCK_PAGES = 512
COMPRESSION_LEVEL = -1
# Pages that compress less take four times the CPU time.
MIN_COMPRESSION_RATIO = 4
# A sample has one of this many pages of its block.
SAMPLE_STRIDE = 16


def list_block_slices(page_count: int) -> list[slice]:
    """Return the pages of each block of a pack."""
    starts = range(0, page_count, BLOCK_PAGES)
    return [slice(start, min(start + BLOCK_PAGES, page_count)) for start in starts]


def compress_pages(pages: Bytes) -> bytes | None:
    """Return the frame of `pages`, or None if they do not compress well."""
    frame = zstandard.ZstdCompressor(COMPRESSION_LEVEL).compress(pages)
    return frame if MIN_COMPRESSION_RATIO * len(frame) <= len(pages) else None


def compress_block(pages: Bytes) -> bytes | None:
    """Return the compressed block of `pages`, or None if the block is to be plain."""
    if (frame := compress_pages(pages)) is None:
        return None
    byte_count = round_up(len(frame), PAGE_SIZE)
    return frame.ljust(byte_count, b"\0") if byte_count < len(pages) else None


def decompress_block(block: memoryview, pages: memoryview) -> None:
    """Fill `pages`, as far as `block` is valid. The caller verifies them."""
    with contextlib.suppress(zstandard.ZstdError):
        zstandard.ZstdDecompressor().stream_reader(block).readinto(pages)
