"""`status` names the cause of a stall, and drops a problem that has ended."""

from tests.simulation.run import select_entries
from tests.simulation.scenarios import Fault, Scenario
from tests.simulation.world import World
from tideover.protocol import history
from tideover.protocol.cache import CacheState
from tideover.protocol.messages import Refusal


def record_statuses(scenario):
    """Return the finished world, and the time and value of the coordinator's sampled statuses."""
    world, statuses = World(scenario), []
    world.invariants.check_status = lambda status: statuses.append((world.now, status))
    world.run()
    return world, statuses


def test_switch_is_named_while_it_stalls_the_job():
    scenario = Scenario(
        faults=(Fault(20, "reclaim", "follower", 60),),
        step_count=250,
        transfer_seconds=8.0,
        changed_share=1.0,
        settings={"uses_shadows": False, "max_loss_seconds": 600.0},
    )
    world, statuses = record_statuses(scenario)

    assert len(select_entries(world, history.TakeoverFinished)) == 1
    messages = [status.message for _, status in statuses if status.state == "running"]
    assert any(text.startswith("the ranks wait while the group of rank") for text in messages)
    assert messages[-1] == ""


def test_refusal_of_a_copy_that_is_no_longer_ordered_is_not_shown(monkeypatch):
    refusals = (Refusal(("retired", 0), 700.0, "the cache is full"),)
    monkeypatch.setattr(CacheState, "list_refusals", lambda self: refusals)

    _, statuses = record_statuses(Scenario(faults=()))

    assert statuses
    assert not [status for _, status in statuses if "lacks room" in status.message]
