"""Runs one scenario and checks its history."""

from tests.simulation.invariants import require
from tests.simulation.world import World
from tideover.analysis.checker import check_history
from tideover.analysis.summary import summarize


def run_scenario(scenario, trace=None):
    """Return the finished world. Raise `InvariantError` if a property does not hold."""
    world = World(scenario, trace)
    world.run()
    for verdict in check_world(world):
        require(not verdict.violations, f"check {verdict.promise}: {verdict.violations[:1]}")
    if scenario.is_lossless:
        summary = summarize(world.entries, "finished")
        for name in ("rollback", "relaunch", "revocation", "recomputed_step"):
            require(not getattr(summary, f"{name}_count"), f"full notices caused a {name}")
    return world


def check_world(world):
    entries = sorted(world.entries, key=lambda entry: entry.time)
    return check_history(world.store.records, entries, world.scenario.clock_offset_seconds)
