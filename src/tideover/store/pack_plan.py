"""Decides which packs a bundle's upload reuses, and which pages go into each new pack."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tideover.store.packs import DIGEST_BYTES, Digests, Indices, Pack, locate_pages
from tideover.store.s3_settings import PART_SIZE
from tideover.support.libc import PAGE_SIZE

MAX_PACK_PAGES = (8 * PART_SIZE - PAGE_SIZE) // (PAGE_SIZE + DIGEST_BYTES)
# Fewer pages are not divided among the streams of an upload.
MIN_PACK_PAGES = MAX_PACK_PAGES // 4
# Only the largest of the packs below `MIN_PACK_PAGES` are reused, so that they do not accumulate.
MAX_SMALL_PACK_COUNT = 4
# This bounds the size of a stored bundle, and what a restore reads, at 4/3 of its pages.
MIN_LIVE_SHARE = 0.75


class PackPlan(NamedTuple):
    """Indices are those of the bundle's digests.

    Attributes:
        copies: The packs to reuse, each with the pages to upload if its copy fails.
        uploads: The pages of each new pack, and whether they are static.
    """

    copies: list[tuple[Pack, Indices]]
    uploads: list[tuple[Indices, bool]]


def plan_packs(
    digests: Digests,
    is_shared: NDArray[np.bool_],
    stored: Sequence[Pack],
    reusable: Sequence[Pack],
    stream_count: int,
) -> PackPlan:
    """Cover each of the distinct `digests` that `stored`, the bundle's own packs, lack.

    Pages with similar lifetimes share a pack: those from a `reusable` pack that is mostly dead,
    those that `is_shared` with another checkpoint on the node, and the others.
    """
    packs = [*stored, *reusable]
    pack_indices = locate_pages(packs, digests)[0]
    groups = group_indices(pack_indices, len(packs))
    live_indices = [
        index
        for index in range(len(stored), len(packs))
        if len(groups[index]) >= MIN_LIVE_SHARE * len(packs[index].digests)
    ]
    live_indices.sort(key=lambda index: -len(groups[index]))
    large_count = sum(len(groups[index]) >= MIN_PACK_PAGES for index in live_indices)
    reused_indices = live_indices[: large_count + MAX_SMALL_PACK_COUNT]
    is_covered = np.zeros(len(packs) + 1, np.bool_)  # The last entry is that of index -1.
    is_covered[: len(stored)] = is_covered[reused_indices] = True
    is_new = pack_indices < 0
    lifetimes = [
        (~is_new & ~is_covered[pack_indices], True),
        (is_new & is_shared, True),
        (is_new & ~is_shared, False),
    ]
    uploads = [
        (indices, is_static)
        for is_selected, is_static in lifetimes
        for indices in _split_pages(np.flatnonzero(is_selected), stream_count)
    ]
    return PackPlan([(packs[index], groups[index]) for index in reused_indices], uploads)


def group_indices(pack_indices: Indices, pack_count: int) -> list[Indices]:
    """Return for each pack the ascending indices at which `pack_indices` names it."""
    order = np.argsort(pack_indices, kind="stable")
    ends = np.cumsum(np.bincount(pack_indices + 1, minlength=pack_count + 1))
    return np.split(order, ends[:-1])[1:]


def _split_pages(indices: Indices, stream_count: int) -> list[Indices]:
    min_count = -(-len(indices) // MAX_PACK_PAGES)
    pack_count = max(min_count, min(stream_count, len(indices) // MIN_PACK_PAGES))
    return np.array_split(indices, pack_count) if pack_count else []
