"""Rewrites a damaged pack, with its own name and bytes, in every checkpoint that has it."""

import contextlib
from collections.abc import Callable

import numpy as np

from tideover.archive.stored_pages import PageRange, Pages, StoredPages
from tideover.checkpoint.pages import PAGE_BYTES
from tideover.errors import CorruptDataError
from tideover.store.base import Bytes
from tideover.store.pack_blocks import compress_block, list_block_slices
from tideover.store.packs import Indices, Pack, PackStore


def repair_pack(packs: PackStore, pack: Pack, pace: Callable[[int], None]) -> None:
    """Do nothing if a page of `pack` is intact in no checkpoint. Blocks, and raises `StoreError`.

    `pace` is called with the size of each downloaded part.
    """
    if (parts := _rebuild_parts(packs, pack, pace)) is None:
        return
    packs.upload_pack(pack, parts)
    for key in packs.list_other_keys(pack.key):
        copy = pack._replace(key=key)
        if pack.name in packs.list_names(key) and not _is_intact(packs, copy, pace):
            # Until the copy ends, a reader takes the pages from `pack`.
            packs.store.delete(packs.get_object_key(copy))
            if not packs.copy_pack(pack, key):
                packs.upload_pack(copy, parts)


def _rebuild_parts(packs: PackStore, pack: Pack, pace: Callable[[int], None]) -> list[Bytes] | None:
    pages = np.empty((len(pack.digests), PAGE_BYTES), np.uint8)

    def accept_pages(indices: Indices, buffer: Pages, rows: Indices) -> None:
        pages[indices] = buffer[rows]

    try:
        StoredPages(packs, pack.key).download_range(_select_all_pages(pack), accept_pages, pace)
    except CorruptDataError:
        return None
    parts: list[Bytes] = []
    for index, selected in enumerate(list_block_slices(len(pages))):
        byte_count = pack.get_block_offset(index + 1) - pack.get_block_offset(index)
        plain = pages[selected].reshape(-1).data
        block = plain if byte_count == len(plain) else compress_block(plain)
        if block is None or len(block) != byte_count:  # Another version has compressed it.
            return None
        parts.append(block)
    return [*parts, pack.encode_table()]


def _is_intact(packs: PackStore, pack: Pack, pace: Callable[[int], None]) -> bool:
    with contextlib.suppress(CorruptDataError):
        stored = StoredPages(packs, pack.key, may_substitute=lambda: False)
        stored.download_range(_select_all_pages(pack), lambda *_: None, pace)
        return True
    return False


def _select_all_pages(pack: Pack) -> PageRange:
    indices = np.arange(len(pack.digests))
    return PageRange(pack, indices, indices)
