"""A periodic cut waits, within a bound, for the nodes that allocate its slots."""

import math

import msgspec
import pytest

from tests.simulation import host
from tests.simulation.run import run_scenario, select_entries
from tests.simulation.scenarios import Scenario
from tideover.protocol import events, history
from tideover.protocol.coordinator.cut_schedule import FIRST_CUT_SECONDS, MAX_PREPARATION_SECONDS


def find_second_cut_time(monkeypatch, preparation_end_time, max_loss_seconds):
    """The first cut precedes the launch. Only one node prepares."""
    original_init = host.Host.__init__

    def init_host(self, world, index, *arguments):
        original_init(self, world, index, *arguments)
        handle = self.machine.handle

        def handle_event(event, now):
            if isinstance(event, events.Sampled) and world.now < preparation_end_time:
                costs = msgspec.structs.replace(event.measurements, is_preparing=index == 1)
                event = msgspec.structs.replace(event, measurements=costs)
            return handle(event, now)

        self.machine.handle = handle_event

    monkeypatch.setattr(host.Host, "__init__", init_host)
    settings = {"checkpoint_interval_seconds": None, "max_loss_seconds": max_loss_seconds}
    world = run_scenario(Scenario(step_count=150, boundary_stride=0, settings=settings))
    phases = select_entries(world, history.PhaseStarted)
    return [entry.time for entry in phases if entry.phase == "snapshot"][1]


@pytest.mark.parametrize(
    ("preparation_end_time", "max_loss_seconds", "expected_time"),
    [
        (0, 600, FIRST_CUT_SECONDS),
        (20, 600, 20),
        (math.inf, 600, FIRST_CUT_SECONDS + MAX_PREPARATION_SECONDS),
        (math.inf, 30, 0.8 * 30),
    ],
)
def test_cut_waits_for_preparation(
    monkeypatch, preparation_end_time, max_loss_seconds, expected_time
):
    cut_time = find_second_cut_time(monkeypatch, preparation_end_time, max_loss_seconds)
    assert cut_time == pytest.approx(expected_time, abs=3)
