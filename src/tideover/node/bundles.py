"""The piece cache: the bundles that this node holds."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Sequence

import xxhash

from tideover.node.buffers import Buffer, BufferPool
from tideover.node.tasks import gather_all, run_in_thread
from tideover.protocol import events
from tideover.protocol.identifiers import BundleKey
from tideover.store.checkpoints import PieceEntry, compute_bundle_digest

HASH_THREAD_COUNT = 4


class Bundle:
    """The immutable pieces of one group for one checkpoint, indexed by rank within the group.

    Attributes:
        entries: Resolves to the sizes and digests. Peers may copy the bytes before it does.
        is_wave: One rank's piece for its shadow. The protocol does not know of it.
    """

    def __init__(
        self,
        key: BundleKey,
        buffers: list[Buffer],
        byte_counts: list[int],
        *,
        is_wave: bool = False,
    ) -> None:
        self.key = key
        self.is_wave = is_wave
        self.buffers = buffers
        self.byte_counts = byte_counts
        self.entries: asyncio.Future[list[PieceEntry]] = asyncio.get_running_loop().create_future()
        self.reference_count = 1

    def get_view(self, index: int) -> memoryview:
        """Return the bytes of one piece."""
        return self.buffers[index].view[: self.byte_counts[index]]

    async def compute_entries(self) -> list[PieceEntry]:
        """Hash the pieces in threads."""
        digests = [""] * len(self.buffers)

        def hash_pieces(indices: Sequence[int]) -> None:
            for index in indices:
                digests[index] = xxhash.xxh3_128_hexdigest(self.get_view(index))

        shares = split_indices(self.byte_counts, HASH_THREAD_COUNT)
        await gather_all(run_in_thread(hash_pieces, indices) for indices in shares)
        return list(map(PieceEntry, self.byte_counts, digests))


class BundleCache:
    """Holds bundles. A released bundle's buffers are reused once nothing reads them any more."""

    def __init__(self, pool: BufferPool, submit: Callable[[events.Event], None]) -> None:
        self.pool = pool
        self.bundles: dict[BundleKey, Bundle] = {}
        self._submit = submit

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
        entries = await bundle.compute_entries()
        bundle.entries.set_result(entries)
        if self.bundles.get(bundle.key) is bundle and not bundle.is_wave:
            self._submit(events.BundleReady(bundle.key, compute_bundle_digest(bundle.key, entries)))
        self.unpin(bundle)

    async def verify(self, bundle: Bundle) -> bool:
        """Hash a pinned bundle again, and report it if it has changed."""
        is_valid = await bundle.compute_entries() == await bundle.entries
        if not is_valid:
            self.report_corruption(bundle)
        return is_valid

    def report_corruption(self, bundle: Bundle) -> None:
        """Tell the protocol, which releases the bundle."""
        self._submit(events.BundleCorrupt(bundle.key))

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


def split_indices(byte_counts: Sequence[int], share_count: int) -> list[list[int]]:
    """Divide the pieces into at most `share_count` similar shares, or fewer if they are small."""
    share_count = max(1, min(share_count, len(byte_counts), sum(byte_counts) >> 22))
    shares: list[list[int]] = [[] for _ in range(share_count)]
    totals = [0] * share_count
    for index in sorted(range(len(byte_counts)), key=lambda item: -byte_counts[item]):
        smallest = totals.index(min(totals))
        shares[smallest].append(index)
        totals[smallest] += byte_counts[index]
    return shares
