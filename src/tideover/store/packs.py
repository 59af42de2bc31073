"""Packs: the objects that hold the pages of a stored bundle.

A pack has `pack_blocks`, and then a table: the digest of each page, and the end of each block. Its
name, `ORIGIN.PAGE_COUNT.TABLE_OFFSET.TABLE_DIGEST.pages`, starts with the checkpoint that uploaded
it, and determines its layout and its pages.

A bundle's packs are all those in its own directory, and they are deleted only with its checkpoint.
A later checkpoint reuses a pack by a copy within the store. See journal/incremental-flush.md.
"""

import contextlib
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from tideover.errors import CorruptDataError, StoreError
from tideover.protocol.identifiers import BundleKey
from tideover.store.base import Bytes, Store
from tideover.store.checkpoints import get_checkpoint_prefix, stream_object
from tideover.store.pack_blocks import BLOCK_PAGES
from tideover.store.verified_reads import repeat_failed_read

DIGEST_BYTES = 16
TABLE_READER_COUNT = 8
_PACK_NAME = re.compile(r"[0-9-]+\.([0-9]{1,9})\.([0-9]{1,12})\.([0-9a-f]{32})\.pages")

Digests = NDArray[np.int64]
"""Two words for each page."""
Indices = NDArray[np.int64]
ErrorHandler = Callable[[StoreError], None]
"""If it returns, the request is repeated, and a download resumes where it stopped."""


class Pack(NamedTuple):
    """`key` is the bundle in whose directory the pack is."""

    key: BundleKey
    name: str
    digests: Digests
    block_ends: Indices

    @property
    def byte_count(self) -> int:
        """The size of the object."""
        return int(self.block_ends[-1]) + self.digests.nbytes + self.block_ends.nbytes

    def get_block_offset(self, block_index: int) -> int:
        """Return where a block starts, or with the number of blocks where the table does."""
        return int(self.block_ends[block_index - 1]) if block_index else 0

    def encode_table(self) -> bytes:
        """Return what follows the blocks."""
        return self.digests.tobytes() + self.block_ends.tobytes()


def create_pack(key: BundleKey, digests: Digests, block_sizes: Sequence[int]) -> Pack:
    """Name a new pack of the bundle `key`."""
    pack = Pack(key, "", digests, np.cumsum(block_sizes, dtype=np.int64))
    digest = xxhash.xxh3_128_hexdigest(pack.encode_table())
    return pack._replace(name=f"{key[0]}.{len(digests)}.{sum(block_sizes)}.{digest}.pages")


class PackStore:
    """The packs of one job. Methods block, are thread-safe and raise `StoreError`."""

    def __init__(self, store: Store, job_id: str, handle_error: ErrorHandler | None = None) -> None:
        self.store = store
        self._prefix = get_checkpoint_prefix(job_id)
        self._handle_error = handle_error

    def get_directory(self, key: BundleKey) -> str:
        """Return the prefix of a bundle's packs."""
        return f"{self._prefix}/{key[0]}/{key[1]}"

    def get_object_key(self, pack: Pack) -> str:
        """Return the key of a pack in the store."""
        return f"{self.get_directory(pack.key)}/{pack.name}"

    def list_names(self, key: BundleKey) -> list[str]:
        """Return the sorted names of a bundle's packs. `sync_packs` makes them durable."""
        while True:
            try:
                keys = self.store.list_keys(self.get_directory(key))
            except StoreError as error:
                if self._handle_error is None:
                    raise
                self._handle_error(error)
            else:
                names = (item.rpartition("/")[2] for item in keys)
                return list(filter(_PACK_NAME.fullmatch, names))

    def read_packs(self, key: BundleKey, names: Sequence[str]) -> list[Pack]:
        """Read the tables of the packs `names`. Leave out a pack that is damaged or deleted."""

        def read_pack(name: str) -> Pack | None:
            with contextlib.suppress(CorruptDataError):
                return repeat_failed_read(self.store, lambda: self._read_table(key, name))
            return None

        with ThreadPoolExecutor(TABLE_READER_COUNT, "pack-table") as executor:
            return [pack for pack in executor.map(read_pack, names) if pack is not None]

    def list_other_keys(self, key: BundleKey) -> list[BundleKey]:
        """Return the bundles of the same group in all other checkpoints."""
        ids = self.store.list_directories(self._prefix)
        return [(item, key[1]) for item in ids if item != key[0]]

    def read_other_packs(self, key: BundleKey) -> list[Pack]:
        """Read the tables of the packs of the same group in all other checkpoints."""
        keys = self.list_other_keys(key)
        return [pack for item in keys for pack in self.read_packs(item, self.list_names(item))]

    def sync_packs(self, packs: Iterable[Pack]) -> None:
        """Make packs durable whose writer may have died before it synced their names."""
        if keys := list(map(self.get_object_key, packs)):
            self.store.sync_keys(keys)

    def upload_pack(self, pack: Pack, parts: Iterable[Bytes]) -> None:
        """Write a pack. `parts` yields the blocks of its verified pages, and then its table."""
        self.store.put_stream(self.get_object_key(pack), parts, byte_count=pack.byte_count)

    def copy_pack(self, pack: Pack, key: BundleKey) -> bool:
        """Return whether the bundle `key` now has a durable copy of `pack`.

        It has none if the pack's checkpoint was deleted meanwhile, or if the store cannot copy.
        """
        target_key = self.get_object_key(pack._replace(key=key))
        with contextlib.suppress(StoreError):  # During an outage the next request raises too.
            self.store.copy(self.get_object_key(pack), target_key)
        if self.store.get_size(target_key) != pack.byte_count:
            return False
        self.store.sync_keys([target_key])
        return True

    def stream_blocks(self, pack: Pack, first_index: int) -> Iterator[Bytes]:
        """Yield the unverified bytes of a pack from the block `first_index` on."""
        return self._stream(self.get_object_key(pack), pack.get_block_offset(first_index))

    def _read_table(self, key: BundleKey, name: str) -> Pack:
        match = _PACK_NAME.fullmatch(name)
        assert match is not None
        object_key, page_count = f"{self.get_directory(key)}/{name}", int(match[1])
        table = b"".join(self._stream(object_key, int(match[2])))
        digest, block_count = xxhash.xxh3_128_hexdigest(table), -(-page_count // BLOCK_PAGES)
        if (len(table), digest) != (page_count * DIGEST_BYTES + block_count * 8, match[3]):
            raise CorruptDataError(f"the table of {object_key} has the digest {digest}")
        words = np.frombuffer(table, np.int64)
        return Pack(key, name, words[: 2 * page_count].reshape(-1, 2), words[2 * page_count :])

    def _stream(self, object_key: str, offset: int) -> Iterator[Bytes]:
        try:
            yield from stream_object(self.store, object_key, offset, self._handle_error)
        except FileNotFoundError:
            raise CorruptDataError(f"{object_key} is missing from the store") from None


def locate_pages(packs: Sequence[Pack], digests: Digests) -> tuple[Indices, Indices]:
    """Return for each digest the index of the first pack that has it or -1, and its index there."""
    table = np.concatenate([np.empty((0, 2), np.int64), *(pack.digests for pack in packs)])
    page_counts = [len(pack.digests) for pack in packs]
    rows = find_digests(table, digests)
    # Row -1 selects the last entry, which stands for no pack.
    pack_indices = np.repeat([*range(len(packs)), -1], [*page_counts, 1])[rows]
    return pack_indices, rows - np.cumsum([0, *page_counts])[pack_indices]


def find_digests(table: Digests, queries: Digests) -> Indices:
    """Return for each of `queries` the first equal row of `table`, or -1."""
    index_mask = (1 << max(len(table), len(queries)).bit_length()) - 1

    def sort_rows(digests: Digests) -> Indices:
        """Return a digest's prefix and its row in each word. Values sort faster than indices."""
        words = digests[:, 0] & ~index_mask
        words |= np.arange(len(words))
        words.sort()
        return words

    rows = np.full(len(queries), -1)
    if not len(table):
        return rows
    table_words, pending = sort_rows(table), sort_rows(queries)
    cursors = np.searchsorted(table_words, pending & ~index_mask)
    while len(pending):  # Each pass tries the next row with the same prefix.
        words = table_words.take(cursors, mode="clip")
        has_prefix = (cursors < len(table)) & ((words ^ pending) & ~index_mask == 0)
        pending, cursors = pending[has_prefix], cursors[has_prefix]
        table_rows, query_rows = words[has_prefix] & index_mask, pending & index_mask
        equal_words = table.take(table_rows, axis=0) == queries.take(query_rows, axis=0)
        is_equal = equal_words[:, 0] & equal_words[:, 1]
        rows[query_rows[is_equal]] = table_rows[is_equal]
        pending, cursors = pending[~is_equal], cursors[~is_equal] + 1
    return rows
