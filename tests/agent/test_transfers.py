import asyncio
from unittest.mock import AsyncMock, MagicMock

from tideover.agent.cache import transfers
from tideover.agent.cache.bundles import Bundle, BundleCache
from tideover.protocol import events, history
from tideover.protocol.cache import CacheState
from tideover.protocol.instructions import StartFetch
from tideover.protocol.messages import Source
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


def test_transfer_time_excludes_the_share_of_concurrent_fetches(monkeypatch):
    key, clock = ("1-0-1", 0), MagicMock(return_value=0.0)
    context = MagicMock(received_bytes=0)
    context.cache.bundles, context.cache.has_all_pages = [key], AsyncMock()

    async def fetch_beside_two_others(fetch, verify_entries):
        context.received_bytes, clock.return_value = 300, 6.0
        fetch.buffers[0] = MagicMock()
        return [PieceEntry(100, "digest")]

    monkeypatch.setattr(transfers, "time", MagicMock(monotonic=clock))
    monkeypatch.setattr(transfers, "Bundle", MagicMock())
    monkeypatch.setattr(transfers.PeerFetch, "run", fetch_beside_two_others)
    node_transfers = transfers.Transfers(context)

    node_transfers.start_fetch(StartFetch(key, Source("peer", "address"), None))
    asyncio.run(context.tasks.start.call_args.args[0])

    assert node_transfers.transfer_seconds == 2.0
