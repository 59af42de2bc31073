"""Work and memory growth of which no surviving node or stored object has a record."""

import asyncio

import pytest

from tests.simulation.run import run_seeds
from tests.simulation.scenarios import Fault
from tests.simulation.test_save_requests import SETTINGS, check_confirmed_commit
from tideover.agent import growth
from tideover.protocol.messages import Measurements

LOST_IN_OUTAGE = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="CORE-901: `checkpoint` omits the work of nodes that are all lost in a store outage",
)


@pytest.mark.parametrize("outage_seconds", [0.1, pytest.param(30, marks=LOST_IN_OUTAGE)])
def test_confirmed_checkpoint_has_the_work_done_in_a_store_outage(outage_seconds):
    for world in run_seeds(
        Fault(5, "store_outage", duration=outage_seconds),
        Fault(31, "kill", "all"),
        Fault(50, "save_request"),
        seed_count=1,
        step_count=300,
        settings=SETTINGS,
    ):
        check_confirmed_commit(world)


SLOW_LINK = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="CORE-902: after only small bundles, a notice assumes a link of 125 MB/s",
)


@pytest.mark.parametrize("bytes_per_second", [250e6, pytest.param(25e6, marks=SLOW_LINK)])
def test_estimate_covers_arrays_that_are_filled_late_in_a_notice(monkeypatch, bytes_per_second):
    """The last safe moment follows from the estimate, so the hold's copy ends too late."""
    rank_bytes, bundle_bytes = 400 << 20, 4 << 20
    monkeypatch.setattr(growth, "read_rank_bytes", lambda: rank_bytes)
    meter = growth.GrowthMeter(None)
    asyncio.run(meter.note_capture("first", ()))
    asyncio.run(meter.note_capture("early", ("first",), is_departing=True))
    costs = Measurements(transfer_seconds=bundle_bytes / bytes_per_second)
    costs = meter.extrapolate_costs(costs, "early", bundle_bytes, rank_bytes, bytes_per_second)
    assert costs.transfer_seconds >= rank_bytes / bytes_per_second
