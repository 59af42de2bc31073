"""The piece cache: the bundles that this node holds."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Iterator, Sequence

from tideover.agent.cache.buffers import Buffer, BufferPool
from tideover.agent.cache.cores import RankCores
from tideover.protocol import events
from tideover.protocol.identifiers import BundleKey
from tideover.store.checkpoints import PieceEntry, compute_bundle_digest
from tideover.store.digests import combine_part_digests, compute_part_digest, count_parts, get_part
from tideover.support.tasks import gather_all

MIN_SHARE_BYTES = 4 << 20

Part = tuple[int, int]
"""The index of a piece, and that of a part in it."""


class Bundle:
    """The immutable pieces of one group for one checkpoint, indexed by rank within the group.

    Attributes:
        entries: Resolves to the sizes and digests. Peers may copy the bytes before it does.
        part_digests: Those that are known so far.
        share_count: The streams of each transfer, which must all agree on it; 0 before the first.
    """

    def __init__(
        self,
        key: BundleKey,
        buffers: list[Buffer],
        byte_counts: list[int],
    ) -> None:
        self.key = key
        self.share_count = 0
        self.buffers = buffers
        self.byte_counts = byte_counts
        self.entries: asyncio.Future[list[PieceEntry]] = asyncio.get_running_loop().create_future()
        self.part_digests: dict[Part, bytes] = {}
        self.reference_count = 1

    def get_view(self, index: int) -> memoryview:
        """Return the bytes of one piece."""
        return self.buffers[index].view[: self.byte_counts[index]]

    def get_part(self, part: Part) -> memoryview:
        """Return the bytes of one part."""
        return get_part(self.get_view(part[0]), part[1])

    def hash_part(self, part: Part, known: dict[Part, bytes]) -> bytes:
        """Return a part's digest from `known`, after adding it if needed. Thread-safe."""
        return known.get(part) or known.setdefault(part, compute_part_digest(self.get_part(part)))

    async def compute_entries(self, known: dict[Part, bytes], cores: RankCores) -> list[PieceEntry]:
        """Hash the parts that are not in `known`, in threads."""

        def hash_parts(parts: list[Part]) -> None:
            for part in parts:
                self.hash_part(part, known)

        shares = enumerate(split_parts(self.byte_counts, cores.choose_share_count()))
        await gather_all(cores.run_share(index, hash_parts, parts) for index, parts in shares)
        return create_entries(self.byte_counts, known)


class BundleCache:
    """Holds bundles. A released bundle's buffers are reused once nothing reads them any more.

    Attributes:
        local_groups: The groups that have an instance on this node.
        incoming_bytes: The capacity that each running fetch of another node's bundle takes.
    """

    def __init__(
        self,
        pool: BufferPool,
        submit: Callable[[events.Event], None],
        cores: RankCores | None = None,
    ) -> None:
        self.pool = pool
        self.cores = cores or RankCores()
        self.bundles: dict[BundleKey, Bundle] = {}
        self.local_groups: set[int] = set()
        self.incoming_bytes: dict[object, int] = {}
        self._submit = submit

    async def reserve_buffers(self, byte_counts: Sequence[int]) -> None:
        """Allocate on all cores, so that there is a free buffer for each size."""
        missing, share_count = self.pool.list_missing(byte_counts), self.cores.share_count
        await gather_all(
            self.cores.run_share(index, self.pool.add_free, missing[index::share_count])
            for index in range(min(share_count, len(missing)))
        )

    def add_verified(self, bundle: Bundle, entries: list[PieceEntry]) -> None:
        """Hold a bundle that was fetched."""
        self.release(bundle.key)
        self.bundles[bundle.key] = bundle
        bundle.entries.set_result(entries)
        self._submit(events.BundleReady(bundle.key, compute_bundle_digest(bundle.key, entries)))

    def add_unhashed(self, bundle: Bundle) -> None:
        """Hold a bundle that this node's ranks produced. Call `compute_digests` next."""
        self.release(bundle.key)
        self.bundles[bundle.key] = bundle
        bundle.reference_count += 1

    async def compute_digests(self, bundle: Bundle) -> None:
        """Hash a bundle that `add_unhashed` added, and announce it."""
        entries = await bundle.compute_entries(bundle.part_digests, self.cores)
        bundle.entries.set_result(entries)
        if self.bundles.get(bundle.key) is bundle:
            self._submit(events.BundleReady(bundle.key, compute_bundle_digest(bundle.key, entries)))
        self.unpin(bundle)

    async def verify(self, bundle: Bundle) -> bool:
        """Hash a pinned bundle again, and report it if it has changed."""
        is_valid = await bundle.compute_entries({}, self.cores) == await bundle.entries
        if not is_valid:
            self.report_corruption(bundle)
        return is_valid

    def report_corruption(self, bundle: Bundle) -> None:
        """Tell the protocol, which releases the bundle unless another copy has replaced it."""
        is_released = self.bundles.get(bundle.key) is not bundle
        self._submit(events.BundleCorrupt(bundle.key, is_released))

    def release(self, key: BundleKey) -> None:
        """Drop a bundle."""
        if bundle := self.bundles.pop(key, None):
            self.unpin(bundle)

    def pin(self, key: BundleKey) -> Bundle:
        """Return a held bundle, which stays readable until `unpin`."""
        bundle = self.bundles[key]
        for buffer in bundle.buffers:
            buffer.check_size()
        bundle.reference_count += 1
        return bundle

    def pin_newest(self, group: int) -> Bundle | None:
        """Pin the group's newest hashed bundle, if there is one."""
        for key, bundle in reversed(self.bundles.items()):
            if key[1] == group and bundle.entries.done():
                return self.pin(key)
        return None

    def unpin(self, bundle: Bundle) -> None:
        """Undo one `pin`."""
        bundle.reference_count -= 1
        if not bundle.reference_count:
            for buffer in bundle.buffers:
                self.pool.release(buffer)

    @contextlib.contextmanager
    def unpinning(self, bundle: Bundle) -> Iterator[None]:
        """Unpin `bundle` at the end of the block."""
        try:
            yield
        finally:
            self.unpin(bundle)


def create_entries(byte_counts: Sequence[int], part_digests: dict[Part, bytes]) -> list[PieceEntry]:
    """Return the entries of pieces whose parts have these digests."""
    entries = []
    for index, byte_count in enumerate(byte_counts):
        digests = (part_digests[index, part_index] for part_index in range(count_parts(byte_count)))
        entries.append(PieceEntry(byte_count, combine_part_digests(digests)))
    return entries


def split_parts(byte_counts: Sequence[int], share_count: int) -> list[list[Part]]:
    """Divide the parts into at most `share_count` equal runs, or fewer if they are small."""
    share_count = max(1, min(share_count, sum(byte_counts) // MIN_SHARE_BYTES))
    parts = [
        (index, part_index)
        for index, byte_count in enumerate(byte_counts)
        for part_index in range(count_parts(byte_count))
    ]
    bounds = [len(parts) * share // share_count for share in range(share_count + 1)]
    return [parts[start:end] for start, end in itertools.pairwise(bounds)]


def split_indices(byte_counts: Sequence[int], share_count: int) -> list[list[int]]:
    """Divide the pieces into at most `share_count` similar shares, or fewer if they are small."""
    share_count = max(1, min(share_count, len(byte_counts), sum(byte_counts) // MIN_SHARE_BYTES))
    shares: list[list[int]] = [[] for _ in range(share_count)]
    totals = [0] * share_count
    for index in sorted(range(len(byte_counts)), key=lambda item: -byte_counts[item]):
        smallest = totals.index(min(totals))
        shares[smallest].append(index)
        totals[smallest] += byte_counts[index]
    return shares
