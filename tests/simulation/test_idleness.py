"""Scenarios in which nodes become idle between checkpoints, as they do by default."""

import math
from statistics import mean

import pytest

from tests.simulation import world as world_module
from tests.simulation.host import Host
from tests.simulation.run import run_seeds, select_entries
from tests.simulation.scenarios import FAILURE_TIMEOUT_SECONDS, LOSS_COUNTS, Fault
from tideover.protocol import history
from tideover.protocol.idleness import IdleDetector
from tideover.protocol.node import Node

POLL_SECONDS = 0.0625
SETTINGS = {
    "seed_count": 2,
    "step_count": 75,
    "poll_seconds": POLL_SECONDS,
    "message_delay_seconds": 0.0005,
    "settings": {
        "checkpoint_interval_seconds": 20.0,
        "store_interval_seconds": 600.0,
        "max_loss_seconds": 600.0,
        "step_timeout_seconds": 600.0,
    },
}


class ObservedNode(Node):
    def __init__(self, description, parameters, start_index):
        super().__init__(description, parameters, start_index)
        self.detector, self.is_idle = IdleDetector(self, parameters), False
        self._is_polling = False

    def handle(self, event, now):
        super().handle(event, now)
        if not self._is_polling and self.detector.note_event(event, now):
            self.is_idle = False

    def poll(self, now):
        self._is_polling = True
        output = super().poll(now)
        self._is_polling = False
        self.detector.note_output(output, now)
        if status := self.get_status(now):
            self.detector.note_status(status)
        self.is_idle = self.detector.is_idle(now)
        return output


class IdlingHost(Host):
    """While it is idle, it samples once per idle period, or when its ranks are blocked."""

    def __init__(self, world, index, start_index):
        self.sample_times, self._period_index = [], -math.inf
        super().__init__(world, index, start_index)

    def deliver(self, event):
        self._is_poll_scheduled, was_scheduled = True, self._is_poll_scheduled
        super().deliver(event)
        self._is_poll_scheduled = was_scheduled
        if not self.machine.is_idle:
            self.call_later(0.0, self._poll)

    def _tick(self):
        period_index = self.world.now // self.world.parameters.idle_period_seconds
        is_blocked = any(item.get_progress().blocked_calls for item in self.instances.values())
        if self.machine.is_idle and not is_blocked and period_index == self._period_index:
            self.call_later(POLL_SECONDS, self._tick)
            return
        self._period_index = period_index
        self.sample_times.append(self.world.now)
        super()._tick()


@pytest.fixture(autouse=True)
def use_idling_hosts(monkeypatch):
    monkeypatch.setattr("tests.simulation.host.Node", ObservedNode)
    monkeypatch.setattr(world_module, "Host", IdlingHost)


def test_every_node_samples_once_per_period_between_checkpoints():
    for world in run_seeds(group_count=1, spare_count=3, **SETTINGS):
        period_seconds = world.parameters.idle_period_seconds
        start, end = 9.5 * period_seconds + 4, 19.5 * period_seconds + 4
        for host in world.hosts.values():
            assert sum(start <= time < end for time in host.sample_times) == 10
        assert len(select_entries(world, history.CoordinatorStarted)) == 1


@pytest.mark.parametrize("time", [10.0, 10.15, 10.3, 10.45])
def test_silent_member_is_lost_within_the_failure_timeout(time):
    for world in run_seeds(Fault(time, "silent_kill", "follower"), **SETTINGS):
        [kill] = select_entries(world, history.NodeKilled)
        [loss] = select_entries(world, history.NodeLost)
        assert loss.time - kill.time <= FAILURE_TIMEOUT_SECONDS + 2 * POLL_SECONDS


@pytest.mark.parametrize("kind", ["silent_kill", "deadlock"])
def test_idle_nodes_react_as_soon_as_active_ones(kind, monkeypatch):
    def measure_reaction(time):
        [world] = run_seeds(Fault(time, kind, "coordinator"), **SETTINGS | {"seed_count": 1})
        entries = select_entries(world, history.CoordinatorStarted | history.JobEnded)
        return entries[1].time - time

    times = [10 + index / 10 for index in range(6)]  # Each phase of the heartbeats.
    idle_seconds = mean(map(measure_reaction, times))
    monkeypatch.setattr(IdleDetector, "is_idle", lambda self, now: False)
    # The runs draw different step times. A reaction at the idle period would add 0.6 s.
    assert idle_seconds <= mean(map(measure_reaction, times)) + 4 * POLL_SECONDS


@pytest.mark.parametrize("selector", ["follower", "coordinator"])
def test_notice_to_an_idle_job_costs_no_step(selector):
    run_seeds(Fault(10, "reclaim", selector, 8), forbidden_counts=LOSS_COUNTS, **SETTINGS)
