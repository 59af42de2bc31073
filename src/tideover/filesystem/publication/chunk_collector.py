"""Deletes the chunks that no checkpoint needs, or will need. The functions block.

Given a *base* commit, a chunk is garbage if its origin precedes the base, and neither the base nor
another commit of the log's tail refers to it. Every later state continues one of those commits, and
creates only chunks of later origins. So garbage stays garbage: any node may delete it at any later
time, with no lock and no fence. See journal/chunk-collection.md.
"""

import contextlib
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from tideover.errors import CorruptDataError
from tideover.filesystem.content import chunk_ids
from tideover.filesystem.content.extents import Block
from tideover.filesystem.content.piece import GroupManifest
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.protocol.identifiers import NO_EPOCH, Epoch, format_epoch, parse_epoch
from tideover.protocol.records import Commit, EarlierCommit, Record
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog

THREAD_COUNT = 16
BATCH_KEY_COUNT = 16  # The deletions of one thread between two syncs of a directory.
ROUND_KEY_COUNT = 4 * THREAD_COUNT * BATCH_KEY_COUNT  # Those between two checks for the run's end.

_EPOCH = re.compile(r"[0-9]+-[0-9]+-[0-9]+")

# The chunks of one checkpoint: for each origin, the concatenation of their sorted digests.
References = dict[bytes, bytes]


class PublishedCommit(NamedTuple):
    """`digests` has those of the bundles that `references` were read from, by group."""

    digests: tuple[str, ...]
    references: References


def create_references(groups: Iterable[tuple[GroupManifest, Iterable[Block]]]) -> References:
    """Return the chunks with an origin that each group's tables and blocks consist of."""
    digests: defaultdict[bytes, set[bytes]] = defaultdict(set)
    for manifest, blocks in groups:
        sources = {extent.source for block in blocks for extent in block}
        for chunk_id in sources.union(manifest.metadata, manifest.contents):
            digests[chunk_ids.get_origin(chunk_id)].add(chunk_ids.get_digest(chunk_id))
    return {origin: b"".join(sorted(items)) for origin, items in digests.items() if origin}


def read_horizon(store: Store, job_id: str, log: CommitLog) -> Epoch:
    """Return the epoch of the latest base. An earlier state may lack chunks without any damage."""
    return max(_list_horizons(store, job_id, log), default=NO_EPOCH)


def _list_horizons(store: Store, job_id: str, log: CommitLog) -> list[Epoch]:
    """A backup that is restored in place may leave horizons beyond its log."""
    names = [key.rpartition("/")[2] for key in store.list_keys(_get_horizon_prefix(job_id))]
    commits = (*tail.commits, *tail.revoked) if (tail := log.read_tail()) else ()
    max_epoch = max((parse_epoch(item.checkpoint_id) for item in commits), default=NO_EPOCH)
    return [item for item in _parse_epochs(names) if item <= max_epoch]


def _get_horizon_prefix(job_id: str) -> str:
    return f"{get_record_prefix(job_id)}/horizons"


def _parse_epochs(names: Iterable[str]) -> list[Epoch]:
    return sorted(parse_epoch(name) for name in names if _EPOCH.fullmatch(name))


class ChunkCollector:
    """One node's collector. Its attributes only save requests.

    `read_references` reads a store commit's pieces, or raises `CorruptDataError`.
    """

    def __init__(
        self,
        store: Store,
        job_id: str,
        log: CommitLog,
        read_references: Callable[[Commit | EarlierCommit], References],
    ) -> None:
        self._store, self._job_id, self._log = store, job_id, log
        self._read_references = read_references
        self._references: dict[str, References] = {}  # By checkpoint id.
        self._swept_digests: dict[bytes, set[bytes]] = {}  # What was kept of each origin.

    def collect_garbage(self, max_base_id: str, published: PublishedCommit | None) -> None:
        """Delete what is garbage with the latest possible base.

        Args:
            max_base_id: No earlier commit will be published, so none needs its chunks for that.
            published: The commit `max_base_id`, if its tables are known.

        Raises:
            CorruptDataError: A commit that the job keeps cannot be read, so nothing was deleted.
        """
        if (tail := self._read_running_tail()) is None:
            return
        base_ids = [item.checkpoint_id for item in tail.commits if item.level == "store"]
        base_ids = [item for item in base_ids if parse_epoch(item) <= parse_epoch(max_base_id)]
        commits = self._list_newest_commits(tail, max_base_id) if published else []
        if published and commits and commits[-1].digests == published.digests:
            self._add_references(max_base_id, published.references)
            base_ids.insert(0, max_base_id)
        base_id = next((item for item in base_ids if self._is_valid_base(tail, item)), None)
        self._forget_references(tail, base_id)
        if base_id is not None:
            self._sweep_origins(parse_epoch(base_id), self._list_kept_references(tail, base_id))

    def _read_running_tail(self) -> Record | None:
        """The tables of an output commit are unknown, and it may outlive every other commit."""
        tail = self._log.read_tail()
        return tail if tail and not (tail.output or tail.outcome) else None

    def _list_newest_commits(self, tail: Record, base_id: str) -> list[Commit]:
        """Return each record's newest commit, back to `base_id`. All of them continue that one.

        The result is empty if a revocation may have returned the job to an earlier state.
        """
        record: Record | None = tail
        commits = []
        while record and record.newest_commit:
            commits.append(record.newest_commit)
            if record.newest_commit.checkpoint_id == base_id:
                return commits
            if record.kind == "revoke":
                break
            record = self._log.read(record.index - 1)
        return []

    def _is_valid_base(self, tail: Record, base_id: str) -> bool:
        """Each memory commit whose tables are unknown must continue the base."""
        commits = (*tail.commits, *filter(None, [tail.flush]))
        memory_ids = {item.checkpoint_id for item in commits if item.level == "memory"}
        later_ids = {item.checkpoint_id for item in self._list_newest_commits(tail, base_id)}
        return bool(later_ids) and memory_ids - self._references.keys() <= later_ids

    def _forget_references(self, tail: Record, base_id: str | None) -> None:
        commits = (*tail.commits, *tail.revoked, *filter(None, [tail.flush]))
        kept_ids = {base_id, *(item.checkpoint_id for item in commits)}
        kept_ids.update(item.checkpoint_id for item in tail.earlier)
        self._references = {key: item for key, item in self._references.items() if key in kept_ids}

    def _list_kept_references(self, tail: Record, base_id: str) -> list[References]:
        commits: list[Commit | EarlierCommit] = [i for i in tail.commits if i.level == "store"]
        for commit in commits + list(tail.earlier):
            self._load_references(commit)
        for commit in (item for item in tail.revoked if item.level == "store"):
            with contextlib.suppress(CorruptDataError):  # Nothing restores it.
                self._load_references(commit)
        assert base_id in self._references, f"the tables of the base {base_id} are unknown"
        return list(self._references.values())

    def _load_references(self, commit: Commit | EarlierCommit) -> None:
        if commit.checkpoint_id not in self._references:
            self._add_references(commit.checkpoint_id, self._read_references(commit))

    def _add_references(self, checkpoint_id: str, references: References) -> None:
        """Checkpoints share the values of their unchanged origins."""
        known = {item: item for other in self._references.values() for item in other.values()}
        shared = {origin: known.get(item, item) for origin, item in references.items()}
        self._references[checkpoint_id] = shared

    def _sweep_origins(self, horizon: Epoch, kept: list[References]) -> None:
        """An origin is listed again once its kept chunks have changed, or if it has none."""
        keys, swept_digests = list[str](), dict[bytes, set[bytes]]()
        names = self._store.list_directories(chunk_ids.get_job_prefix(self._job_id))
        for epoch in (item for item in _parse_epochs(names) if item < horizon):
            origin = chunk_ids.create_origin(self._job_id, epoch)
            swept_digests[origin] = digests = {item[origin] for item in kept if origin in item}
            if not digests or digests != self._swept_digests.get(origin):
                keys += self._list_garbage(origin, digests)
        if keys:
            self._raise_horizon(horizon)
        for start in range(0, len(keys), ROUND_KEY_COUNT):
            if start and self._read_running_tail() is None:
                return
            starts = range(start, min(start + ROUND_KEY_COUNT, len(keys)), BATCH_KEY_COUNT)
            batches = [keys[item : item + BATCH_KEY_COUNT] for item in starts]
            map_in_threads(self._delete_keys, batches, THREAD_COUNT)
        self._swept_digests = swept_digests

    def _list_garbage(self, origin: bytes, kept_digests: Iterable[bytes]) -> list[str]:
        prefix, size = chunk_ids.get_origin_prefix(origin), chunk_ids.DIGEST_BYTES
        kept = {
            item[i : i + size].hex() for item in kept_digests for i in range(0, len(item), size)
        }
        keys = self._store.list_keys(prefix)
        assert all(key.startswith(f"{prefix}/") for key in keys), f"a wrong listing of {prefix}"
        return [key for key in keys if key.rpartition("/")[2] not in kept]

    def _raise_horizon(self, horizon: Epoch) -> None:
        prefix = _get_horizon_prefix(self._job_id)
        self._store.put(f"{prefix}/{format_epoch(horizon)}", b"")
        # With two, a listing that overlaps the next change still finds one.
        for epoch in _list_horizons(self._store, self._job_id, self._log)[:-2]:
            self._store.delete(f"{prefix}/{format_epoch(epoch)}")

    def _delete_keys(self, keys: Sequence[str]) -> None:
        with self._store.batch_writes() as store:
            for key in keys:
                store.delete(key)
