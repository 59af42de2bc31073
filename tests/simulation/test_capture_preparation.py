"""Grown ranks are saved soon, once their nodes have allocated the slots or a timeout has passed."""

import math

import msgspec
import pytest

from tests.simulation import host
from tests.simulation.run import run_scenario, select_entries
from tests.simulation.scenarios import Scenario
from tideover.protocol import events, history
from tideover.protocol.coordinator.cut_schedule import FIRST_CUT_SECONDS, MAX_PREPARATION_SECONDS


def list_cut_times(monkeypatch, start_time, end_time, max_loss_seconds, **options):
    """Omit the cut before the launch. Only one node prepares."""
    original_init = host.Host.__init__

    def init_host(self, world, index, *arguments):
        original_init(self, world, index, *arguments)
        handle = self.machine.handle

        def handle_event(event, now):
            if isinstance(event, events.Sampled) and start_time <= world.now < end_time:
                costs = msgspec.structs.replace(event.measurements, is_preparing=index == 1)
                event = msgspec.structs.replace(event, measurements=costs)
            return handle(event, now)

        self.machine.handle = handle_event

    monkeypatch.setattr(host.Host, "__init__", init_host)
    settings = {"checkpoint_interval_seconds": None, "max_loss_seconds": max_loss_seconds}
    world = run_scenario(
        Scenario(**{"step_count": 200, "boundary_stride": 0} | options, settings=settings)
    )
    phases = select_entries(world, history.PhaseStarted)
    return [entry.time for entry in phases if entry.phase == "snapshot"][1:]


@pytest.mark.parametrize(
    ("start_time", "end_time", "max_loss_seconds", "expected_times"),
    [
        (0, 0, 600, [FIRST_CUT_SECONDS]),
        (5, 20, 600, [20]),
        (20, 25, 600, [FIRST_CUT_SECONDS, 25]),
        (5, math.inf, 600, [5 + MAX_PREPARATION_SECONDS]),
        (5, math.inf, 30, [0.8 * 30]),
    ],
)
def test_cut_follows_preparation(
    monkeypatch, start_time, end_time, max_loss_seconds, expected_times
):
    times = list_cut_times(monkeypatch, start_time, end_time, max_loss_seconds)
    assert [time for time in times if time < 40] == pytest.approx(expected_times, abs=3)


def test_first_boundary_is_not_saved_during_the_preparation(monkeypatch):
    times = list_cut_times(monkeypatch, 2, 20, 600, boundary_stride=1, setup_seconds=6)
    assert times[0] == pytest.approx(20, abs=3)
