import asyncio
from unittest.mock import AsyncMock, MagicMock

from tideover.agent.cache import transfers
from tideover.agent.cache.bundles import Bundle, BundleCache
from tideover.protocol import events, history
from tideover.protocol.cache import CacheState
from tideover.protocol.instructions import StartFetch
from tideover.protocol.messages import Measurements, Source
from tideover.protocol.takeover_policy import is_shadow_worthwhile
from tideover.store.checkpoints import PieceEntry, compute_bundle_digest


def test_upload_that_finishes_after_its_cancellation_is_recorded(monkeypatch):
    key = ((1, 0, 1), 0)
    context = MagicMock(save_events=AsyncMock())
    bundle = context.cache.pin.return_value
    bundle.key = key
    bundle.entries.result.return_value = []
    monkeypatch.setattr(transfers, "Upload", MagicMock(return_value=MagicMock(run=AsyncMock())))
    node_transfers = transfers.Transfers(context)

    node_transfers.start_upload(key)
    node_transfers.cancel_upload(key)
    asyncio.run(context.tasks.start.call_args.args[0])

    context.submit.assert_not_called()
    context.record.assert_called_once_with(
        history.BundleStored(*key, digest=compute_bundle_digest(key, []))
    )


def test_upload_is_reported_only_after_its_entry_is_durable(monkeypatch):
    context = MagicMock()
    context.save_events = AsyncMock()
    bundle = context.cache.pin.return_value
    bundle.key, bundle.entries.result.return_value = ((1, 0, 1), 0), []
    monkeypatch.setattr(transfers, "Upload", MagicMock(return_value=MagicMock(run=AsyncMock())))
    transfers.Transfers(context).start_upload(bundle.key)
    coroutine = context.tasks.start.call_args.args[0]

    asyncio.run(coroutine)

    names = [call[0] for call in context.method_calls if "." not in call[0]]
    assert names == ["record", "save_events", "submit"]


def test_upload_whose_event_follows_its_cancellation_is_not_reported():
    key, output = ("1-0-1", 0), []
    cache = CacheState(output=output, retry_seconds=1)

    cache.handle(events.UploadDone(key, "digest"), now=0)

    assert not cache.stored


def test_corruption_of_a_replaced_copy_does_not_release_its_successor():
    key, state = ("1-0-1", 0), CacheState(output=[], retry_seconds=1)
    cache = BundleCache(MagicMock(), lambda event: state.handle(event, now=0))

    async def report_both_copies():
        old_copy, new_copy = Bundle(key, [], []), Bundle(key, [], [])
        state.expect(key)
        cache.add_verified(new_copy, [], MagicMock())
        cache.report_corruption(old_copy)
        assert key in state.digests
        cache.report_corruption(new_copy)
        assert key not in state.digests

    asyncio.run(report_both_copies())


def measure_fetches(monkeypatch, *fetches):
    """Return `transfer_seconds` after fetches of (bundle bytes, bytes on the link, seconds)."""
    key, clock = ("1-0-1", 0), MagicMock(return_value=0.0)
    context = MagicMock(received_bytes=0)
    context.cache.bundles, context.cache.has_all_pages = [key], AsyncMock()

    remaining_fetches = iter(fetches)

    async def run_fetch(fetch, verify_entries):
        bundle_bytes, link_bytes, seconds = next(remaining_fetches)
        context.received_bytes += link_bytes
        clock.return_value += seconds
        fetch.buffers[0] = MagicMock()
        return [PieceEntry(bundle_bytes, "digest")]

    monkeypatch.setattr(transfers, "time", MagicMock(monotonic=clock))
    monkeypatch.setattr(transfers, "Bundle", MagicMock())
    monkeypatch.setattr(transfers.PeerFetch, "run", run_fetch)
    node_transfers = transfers.Transfers(context)
    for _ in fetches:
        node_transfers.start_fetch(StartFetch(key, Source("peer", "address"), None))
        asyncio.run(context.tasks.start.call_args.args[0])
    return node_transfers.transfer_seconds


def test_transfer_time_excludes_the_share_of_concurrent_fetches(monkeypatch):
    assert measure_fetches(monkeypatch, (100, 300, 6.0)) == 2.0


def test_small_bundle_of_the_start_does_not_prevent_a_shadow(monkeypatch):
    """A rank's first image precedes its imports. The link carries 10 MB/s."""
    seconds = measure_fetches(monkeypatch, (25_000, 25_000, 1 / 64), (30e6, 15e6, 1.5))
    assert seconds == 3.0
    assert is_shadow_worthwhile(Measurements(capture_seconds=0.03, transfer_seconds=seconds))


def test_latency_of_a_small_bundle_is_not_taken_for_the_rate(monkeypatch):
    """The node's own rank has most pages of the second bundle, so that fetch gives no rate."""
    assert measure_fetches(monkeypatch, (25_000, 25_000, 0.25), (23e6, 4e6, 0.5)) == 0.5
