"""Merges one writer's small log batches, so that a long job leaves few objects.

A merged object lists the minute, name and content of each batch. It is written before the batches
are deleted, and its key follows theirs, so an ascending listing that misses a batch has the object.
"""

import collections
import contextlib
import re
import secrets

import msgspec

from tideover.errors import StoreError
from tideover.store.base import Store
from tideover.store.log_checksums import add_checksum

MERGED_PREFIX = "merged-"
OBJECT_NAME = re.compile(rf"(?:{MERGED_PREFIX})?[0-9]+-(?:all|[0-9]+_[0-9]+)-[0-9a-f]+")
MAX_MERGED_MINUTES = 15
MAX_MERGED_BYTES = 1 << 20
_DELETIONS_PER_BATCH = 2

MergedBatches = list[tuple[int, str, bytes]]


class BatchMerger:
    """A failed request only leaves batches unmerged. It is not thread-safe."""

    def __init__(self, store: Store, prefix: str) -> None:
        self._store, self._prefix = store, prefix
        self._batches: MergedBatches = []
        self._byte_count = 0
        self._merged_keys: collections.deque[str] = collections.deque()

    def add_written_batch(self, minute: int, name: str, data: bytes) -> None:
        """Each call makes at most four requests, since a checkpoint may wait for it."""
        if len(data) < MAX_MERGED_BYTES:
            self._batches.append((minute, name, data))
            self._byte_count += len(data)
        with contextlib.suppress(StoreError):
            for _ in range(min(_DELETIONS_PER_BATCH, len(self._merged_keys))):
                self._store.delete(self._merged_keys.popleft())
        is_old = self._batches and minute - self._batches[0][0] >= MAX_MERGED_MINUTES
        if is_old or self._byte_count >= MAX_MERGED_BYTES:
            batches, self._batches, self._byte_count = self._batches, [], 0
            with contextlib.suppress(StoreError):
                self._merge_batches(batches)

    def _merge_batches(self, batches: MergedBatches) -> None:
        keys = [f"{self._prefix}/{minute}/{name}" for minute, name, _ in batches]
        if self._store.get_size(keys[0]) is None:  # `clean` has deleted the oldest batches.
            return
        minutes, names, _ = zip(*batches, strict=True)
        ranges = list(map(parse_rank_range, names))
        ranks = [rank for item in ranges for rank in item] if all(ranges) else []
        name = MERGED_PREFIX + create_object_name(min(map(parse_milliseconds, names)), ranks)
        data = add_checksum(msgspec.msgpack.encode(batches))
        self._store.put(f"{self._prefix}/{max(minutes)}/{name}", data)
        self._merged_keys += keys


def create_object_name(milliseconds: int, ranks: list[int]) -> str:
    """An empty `ranks` stands for all."""
    rank_range = f"{min(ranks)}_{max(ranks)}" if ranks else "all"
    return f"{milliseconds:013d}-{rank_range}-{secrets.token_hex(8)}"


def parse_milliseconds(name: str) -> int:
    return int(name.removeprefix(MERGED_PREFIX).partition("-")[0])


def parse_rank_range(name: str) -> list[int]:
    """Return the lowest and the highest rank, or an empty list for all."""
    text = name.split("-")[-2]
    return [] if text == "all" else list(map(int, text.split("_")))
