"""A stop is recorded after the files of its commit are in `output/`."""

import pytest

from tests.simulation.host import Host
from tests.simulation.run import select_entries
from tests.simulation.scenarios import Fault, Scenario
from tests.simulation.test_job_end import run_until
from tests.simulation.test_operations import RARE_CHECKPOINTS
from tests.simulation.world import World
from tideover.protocol import events, history
from tideover.protocol.cache import OUTDATED_OUTPUT_MESSAGE

PUBLICATION_SECONDS = 30


@pytest.fixture(autouse=True)
def delay_publications(monkeypatch):
    start_operation = Host._start_operation

    def start_slow_operation(host, kind, key, delay, *arguments, **keywords):
        is_slow = isinstance(arguments[-1], events.PublishDone) and host.world.now > 6
        delay = PUBLICATION_SECONDS if is_slow else delay
        start_operation(host, kind, key, delay, *arguments, **keywords)

    monkeypatch.setattr(Host, "_start_operation", start_slow_operation)


def run_until_stopped(*faults):
    """Return the world, and the groups that have published the stop's commit."""
    faults = (Fault(6, "stop", "follower"), *faults)
    world = World(Scenario(faults=faults, settings=RARE_CHECKPOINTS))
    run_until(world, lambda: world.store.records and world.store.records[-1].outcome)
    checkpoint_id = world.store.records[-1].newest_commit.checkpoint_id
    entries = select_entries(world, history.OutputPublished)
    return world, {entry.group for entry in entries if entry.checkpoint_id == checkpoint_id}


def test_stop_waits_for_a_slow_publication():
    """OPS-604"""
    world, groups = run_until_stopped()
    assert groups == set(range(world.scenario.group_count))
    assert not select_entries(world, history.Problem)


@pytest.mark.parametrize(
    "fault",
    [Fault(12, "reclaim", "node-1", 20), Fault(12, "kill", "node-1")],
    ids=lambda fault: fault.kind,
)
def test_notice_or_loss_ends_the_wait_with_a_message(fault):
    world, groups = run_until_stopped(fault)
    assert not groups
    run_until(world, lambda: select_entries(world, history.NodeExited) and world.now > 30)
    assert OUTDATED_OUTPUT_MESSAGE in {
        item.message for item in select_entries(world, history.Problem)
    }


@pytest.mark.parametrize("time", [6.1, 6.5, 12])
@pytest.mark.parametrize("kind", ["kill", "silent_kill", "reclaim"])
def test_loss_of_the_only_publisher_is_reported(monkeypatch, kind, time):
    """OPS-701: only the first group's node, which also coordinates, writes to `output/`."""
    start_operation = Host._start_operation

    def finish_other_groups(host, kind, key, delay, *arguments, **keywords):
        if kind == "publish" and key[1] > 0:
            host.call_later(delay, host.deliver, events.PublishDone(key))
        else:
            start_operation(host, kind, key, delay, *arguments, **keywords)

    monkeypatch.setattr(Host, "_start_operation", finish_other_groups)
    world, groups = run_until_stopped(Fault(time, kind, "coordinator", 20))
    run_until(world, lambda: select_entries(world, history.NodeExited) and world.now > 30)
    messages = {item.message for item in select_entries(world, history.Problem)}
    assert 0 in groups or OUTDATED_OUTPUT_MESSAGE in messages  # A new owner may publish.


@pytest.mark.parametrize("selector", ["node-1", "all"])
def test_message_precedes_the_record_of_the_stop(selector):
    """OPS-701: the launcher does not wait until a publishing node has exited."""
    world, groups = run_until_stopped(Fault(12, "reclaim", selector, 20))
    assert not groups
    assert OUTDATED_OUTPUT_MESSAGE in {
        item.message for item in select_entries(world, history.Problem)
    }
