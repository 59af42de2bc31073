"""Executes the instructions that fetch and upload bundles."""

import time
from collections import deque
from typing import NamedTuple

from tideover.agent.cache.buffers import CacheError
from tideover.agent.cache.bundles import Bundle
from tideover.agent.cache.peer_fetch import BundleMissingError, PeerFetch
from tideover.agent.cache.spill import prepare_capture
from tideover.agent.cache.store_transfer import StoreFetch, TransferCancelledError, Upload
from tideover.agent.context import NodeContext
from tideover.errors import CorruptDataError, StoreError
from tideover.protocol import events, history, instructions
from tideover.protocol.identifiers import BundleKey
from tideover.store.checkpoints import PieceEntry, compute_bundle_digest
from tideover.store.throttle import TokenBucket
from tideover.support.tasks import run_in_thread

Fetch = PeerFetch | StoreFetch

TRANSFER_SAMPLE_COUNT = 3
# The time of a fetch that moves less of its bundle says little about the link.
MIN_MEASURED_SHARE = 0.25


class FetchSample(NamedTuple):
    """A fetch from a peer. `link_bytes` includes those of concurrent fetches.

    It leaves out the `saved_bytes` of compression, since the next bundle may not shrink.
    """

    bundle_bytes: int
    link_bytes: int
    seconds: float
    saved_bytes: int = 0


class Transfers:
    """The running fetches and uploads.

    Attributes:
        flush_bucket: Paces everything that this node writes to the store in bulk.
    """

    def __init__(self, context: NodeContext) -> None:
        self.flush_bucket = TokenBucket(None)
        self._context = context
        self._rate_samples: deque[FetchSample] = deque(maxlen=TRANSFER_SAMPLE_COUNT)
        self._last_samples: dict[int, FetchSample] = {}  # By group.
        self._fetches: dict[BundleKey, Fetch] = {}
        self._uploads: dict[BundleKey, Upload] = {}

    @property
    def bytes_per_second(self) -> float:
        """The highest rate of the recent fetches from peers, or 0.

        The rate of a small bundle, as at a program's start, shows only the latency. If the largest
        bundle is far larger than all those, its own fetch counts, with the pages that it shared.
        """
        samples = self._rate_samples
        if largest := self._find_largest_sample():
            min_bytes = MIN_MEASURED_SHARE * largest.bundle_bytes
            if all(item.bundle_bytes < min_bytes for item in samples):
                return largest.bundle_bytes / largest.seconds
        return max((item.link_bytes / item.seconds for item in samples), default=0.0)

    @property
    def transfer_seconds(self) -> float:
        """The time for the largest held group's bundle, at `bytes_per_second`."""
        largest = self._find_largest_sample()
        return largest.bundle_bytes / self.bytes_per_second if largest else 0.0

    @property
    def upload_seconds(self) -> float:
        """See `Measurements.upload_seconds`. It is 0 while an upload has measured no rate."""
        times = [item.meter.project_seconds(time.monotonic()) for item in self._uploads.values()]
        return max(times) if times and all(times) else 0.0

    def project_fetch_times(self) -> tuple[tuple[BundleKey, float], ...]:
        """See `Measurements.fetch_times`."""
        return tuple(
            (key, seconds)
            for key, fetch in self._fetches.items()
            if isinstance(fetch, PeerFetch)
            and (seconds := fetch.meter.project_seconds(time.monotonic()))
        )

    def add_sample(self, group: int, sample: FetchSample) -> None:
        """Record a completed fetch of a bundle of `group`."""
        self._last_samples[group] = sample
        if sample.link_bytes + sample.saved_bytes >= MIN_MEASURED_SHARE * sample.bundle_bytes:
            self._rate_samples.append(sample)

    def start_fetch(self, instruction: instructions.StartFetch) -> None:
        """Fetch in the background."""
        context, key, source = self._context, instruction.key, instruction.source
        fetch = PeerFetch(context, key, source) if source else StoreFetch(context, key)
        self._fetches[key] = fetch
        if isinstance(fetch, PeerFetch):
            context.arrivals[key] = fetch.arrival
        context.tasks.start(self._run_fetch(fetch, instruction))

    def cancel_fetch(self, key: BundleKey) -> None:
        """Stop a fetch, with no further event."""
        if fetch := self._fetches.pop(key, None):
            fetch.cancel()

    def start_upload(self, key: BundleKey) -> None:
        """Upload in the background."""
        bundle = self._context.cache.pin(key)
        upload = self._uploads[key] = Upload(self._context, bundle, self.flush_bucket)
        self._context.tasks.start(self._run_upload(upload, bundle))

    def cancel_upload(self, key: BundleKey) -> None:
        """Stop an upload, with no further event."""
        if upload := self._uploads.pop(key, None):
            upload.cancel()

    def _find_largest_sample(self) -> FetchSample | None:
        groups = self._last_samples.keys() & {key[1] for key in self._context.cache.bundles}
        return max((self._last_samples[group] for group in groups), default=None)

    async def _run_fetch(self, fetch: Fetch, instruction: instructions.StartFetch) -> None:
        context, key, start_time = self._context, instruction.key, time.monotonic()
        start_bytes = context.received_bytes

        def verify_entries(entries: list[PieceEntry]) -> None:
            is_complete = len(entries) == context.settings.piece_count
            digest = compute_bundle_digest(key, entries)
            if not is_complete or instruction.digest not in (None, digest):
                raise CorruptDataError("its list of pieces does not match the commit record")

        failure = None
        try:
            with context.cache.count_transfer():
                entries = await fetch.run(verify_entries)
                for buffer in fetch.buffers.values():
                    if not buffer.is_in_memory:
                        await run_in_thread(buffer.sync_to_disk)
                if context.cache.pool.page_disk_bytes:
                    await run_in_thread(context.cache.page_store.sync_to_disk)
                if not await context.cache.has_all_pages(fetch.pages):
                    raise BundleMissingError("this node has lost one of its pages meanwhile")
        except CacheError as error:
            failure = events.FetchFailed(key, "cache", str(error))
        except BundleMissingError as error:
            failure = events.FetchFailed(key, "missing", str(error))
        except CorruptDataError as error:
            failure = events.FetchFailed(key, "corrupt", str(error))
        except (OSError, StoreError, TransferCancelledError) as error:
            if isinstance(error, StoreError):
                context.report_store_error(error)
            failure = events.FetchFailed(key, "unreachable", str(error))
        is_current = self._fetches.get(key) is fetch
        if is_current:
            del self._fetches[key]
        bundle = None
        if isinstance(fetch, PeerFetch):
            bundle = fetch.arrival.bundle
            fetch.arrival.end_fetch(is_complete=is_current and failure is None)
            if context.arrivals.get(key) is fetch.arrival:
                del context.arrivals[key]
        if is_current and failure is None:
            byte_counts = [entry.byte_count for entry in entries]
            buffers = [fetch.buffers[index] for index in range(len(entries))]
            bundle = bundle or Bundle(key, buffers, byte_counts)
            if isinstance(fetch, PeerFetch):
                # Concurrent fetches share the link, and shared pages do not cross it.
                bundle_bytes = sum(entry.total_bytes for entry in entries)
                link_bytes = context.received_bytes - start_bytes
                seconds = time.monotonic() - start_time
                sample = FetchSample(bundle_bytes, link_bytes, seconds, fetch.meter.saved_bytes)
                self.add_sample(key[1], sample)
            context.cache.add_verified(bundle, entries, fetch.pages)
            return
        if bundle is None:
            for buffer in fetch.buffers.values():
                context.cache.pool.release(buffer)
        else:  # A load may still read its pieces.
            fetch.pages.owner_count += 1
            context.cache.unpin(bundle)
        context.cache.keep_leftover(key[1], fetch.pages)
        if failure and failure.cause == "cache":
            context.cache.release_leftover(key[1])
        if is_current and failure is not None:
            context.submit(failure)
            if failure.cause == "cache":
                await prepare_capture(context.cache)

    async def _run_upload(self, upload: Upload, bundle: Bundle) -> None:
        with self._context.cache.unpinning(bundle):
            event: events.Event
            try:
                await upload.run()
                digest = compute_bundle_digest(bundle.key, bundle.entries.result())
                # Also after a late cancellation: a coordinator may find the bundle in the store.
                self._context.record(history.BundleStored(*bundle.key, digest=digest))
                await self._context.save_events()
                event = events.UploadDone(bundle.key, digest)
            except TransferCancelledError:
                return
            except CorruptDataError:
                await self._context.cache.verify(bundle)  # Others may share the damage.
                event = events.BundleCorrupt(bundle.key)
        if self._uploads.get(bundle.key) is upload:
            del self._uploads[bundle.key]
            self._context.submit(event)
