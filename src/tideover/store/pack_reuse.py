"""Decides which earlier packs a bundle's upload may reuse, and which of them it reads back.

A restore falls back from a damaged checkpoint to its predecessor, so the two share no pack, and the
packs come from the checkpoint before that. See journal/static-page-damage.md.
"""

import contextlib
from collections.abc import Sequence
from typing import NamedTuple

import xxhash

from tideover.errors import ConfigurationError, CorruptDataError
from tideover.protocol.identifiers import BundleKey, parse_epoch
from tideover.protocol.records import Record
from tideover.store.checkpoints import CheckpointStore
from tideover.store.commit_log import CommitLog
from tideover.store.packs import Pack, PackStore

# Each pack is read back at least once in this many of its reuses.
VERIFICATION_PERIOD = 8
# All reused packs are read back if they have at most these bytes, or one period's share of the
# bundle. That is usual, since they are compressed.
MIN_VERIFIED_BYTES = 64 << 20


class ReusablePacks(NamedTuple):
    """`reuse_count` is one more than that of the checkpoint that `packs` come from."""

    packs: list[Pack]
    reuse_count: int = 0


def claim_reusable_packs(
    packs: PackStore, checkpoints: CheckpointStore, log: CommitLog, key: BundleKey
) -> ReusablePacks:
    """Return the packs that the bundle `key` may reuse. Blocks, and raises `StoreError`.

    The return of `job.run` ends any running flush, and also gets that one's packs.
    """
    tail = None
    with contextlib.suppress(ConfigurationError, CorruptDataError):  # The node's own read reports.
        tail = log.read_tail()
    if tail is None:
        return ReusablePacks([])
    checkpoint_id, group = key
    others = [item for item in tail.commits if item.checkpoint_id != checkpoint_id]
    stored_ids = [item.checkpoint_id for item in others if item.level == "store"]
    source_ids = stored_ids[1:2]
    if tail.flush and _is_return(tail, checkpoint_id):
        source_ids.append(tail.flush.checkpoint_id)
    if not source_ids:
        return ReusablePacks([])
    reuse_count = (checkpoints.read_reuse_count((source_ids[0], group)) or 0) + 1
    # Of two concurrent uploads, at least one sees the other's count.
    checkpoints.write_reuse_count(key, reuse_count)
    concurrent_keys = [(item, group) for item in _list_concurrent_ids(checkpoints, tail, key[0])]
    if any(checkpoints.read_reuse_count(item) is not None for item in concurrent_keys):
        return ReusablePacks([], reuse_count)
    excluded_names = set(packs.list_names((stored_ids[0], group)) if stored_ids else ())
    reusable = []
    for source in ((item, group) for item in source_ids):
        reusable += packs.read_packs(source, sorted({*packs.list_names(source)} - excluded_names))
    return ReusablePacks(reusable, reuse_count)


def select_verified_names(reused: Sequence[Pack], reuse_count: int, bundle_bytes: int) -> set[str]:
    """Return the names of the packs that are read back before their reuse."""
    max_bytes = max(MIN_VERIFIED_BYTES, bundle_bytes // VERIFICATION_PERIOD)
    period = 1 if sum(pack.byte_count for pack in reused) <= max_bytes else VERIFICATION_PERIOD
    phases = {pack.name: xxhash.xxh32_intdigest(pack.name.encode()) for pack in reused}
    return {name for name, phase in phases.items() if not (phase + reuse_count) % period}


def _is_return(tail: Record, checkpoint_id: str) -> bool:
    return any(
        item.checkpoint_id == checkpoint_id and item.stage == "return" for item in tail.commits
    )


def _list_concurrent_ids(checkpoints: CheckpointStore, tail: Record, own_id: str) -> set[str]:
    """Return the other checkpoints that can still become store commits, and may have objects."""
    ids = {item for item in checkpoints.list_ids() if parse_epoch(item) > parse_epoch(own_id)}
    ids.update(item.checkpoint_id for item in tail.commits if item.level == "memory")
    if tail.flush and not _is_return(tail, own_id):
        ids.add(tail.flush.checkpoint_id)
    return ids - {own_id}
