"""A departing node's transfer time follows the memory that its ranks use now."""

import asyncio

import pytest

from tideover.agent import growth
from tideover.protocol.messages import Measurements

GB = 10**9


def extrapolate(monkeypatch, sizes, measured_seconds, bytes_per_second, link_cap=None):
    """`sizes` has the resident bytes at the commit's capture, at a later one, and now."""
    monkeypatch.setattr(growth, "read_rank_bytes", iter(sizes).__next__)
    meter = growth.GrowthMeter(link_cap)
    asyncio.run(meter.note_capture("commit", ()))
    asyncio.run(meter.note_capture("attempt", ("commit", "attempt")))
    costs = Measurements(transfer_seconds=measured_seconds)
    costs = meter.extrapolate_costs(costs, "commit", sizes[0] // 2, sizes[2], bytes_per_second)
    return costs.transfer_seconds, costs.has_grown


def test_growth_since_the_commit_crosses_the_link_at_the_measured_rate(monkeypatch):
    assert extrapolate(monkeypatch, [2 * GB, 40 * GB, 41 * GB], 0.5, 2 * GB) == (20, True)


def test_small_growth_and_pages_of_zeros_leave_the_measurement(monkeypatch):
    assert extrapolate(monkeypatch, [40 * GB, 40 * GB, 45 * GB], 10, 2 * GB) == (10, False)


@pytest.mark.parametrize(("link_cap", "expected_seconds"), [(None, 8), (10**7, 100)])
def test_rate_of_a_small_bundle_is_not_extrapolated(monkeypatch, link_cap, expected_seconds):
    assert extrapolate(monkeypatch, [0, 0, GB], 0.5, 10**6, link_cap) == (expected_seconds, True)


def test_initialized_arrays_count_until_a_later_capture_is_as_small(monkeypatch):
    """ROMS has 0.2 GB of distinct pages before its first step, and 2 GB after it."""
    monkeypatch.setattr(growth, "read_rank_bytes", lambda: 3 * GB)
    meter, costs, results = growth.GrowthMeter(None), Measurements(transfer_seconds=0.2), []
    for checkpoint_id in ("first", "second"):
        asyncio.run(meter.note_capture(checkpoint_id, ("first",)))
        result = meter.extrapolate_costs(costs, checkpoint_id, GB // 5, 3 * GB, GB)
        results.append((result.transfer_seconds, result.has_grown))
    assert results == [(3, True), (0.2, False)]


@pytest.mark.parametrize(("rank_bytes", "shared_bytes"), [(3 * GB, 0), (GB, 2 * GB)])
def test_all_resident_memory_counts_after_a_capture_in_the_departure(
    monkeypatch, rank_bytes, shared_bytes
):
    """CORE-604. Constant arrays may be filled, or shared memory added, before the hold."""
    monkeypatch.setattr(growth, "read_rank_bytes", lambda: rank_bytes)
    monkeypatch.setattr(growth, "read_shared_bytes", lambda: shared_bytes)
    meter, costs = growth.GrowthMeter(None), Measurements(transfer_seconds=1)
    asyncio.run(meter.note_capture("first", ()))
    asyncio.run(meter.note_capture("early", ("first",), is_departing=True))
    asyncio.run(meter.sample_shared_memory())
    costs = meter.extrapolate_costs(costs, "early", GB, rank_bytes, GB)
    assert (costs.transfer_seconds, costs.may_grow) == (3, True)
