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
    summary = summarize(world.entries, "finished")
    for name in scenario.forbidden_counts:
        require(not getattr(summary, name), f"{name} is {getattr(summary, name)}; expected 0")
    return world


def check_world(world):
    entries = sorted(world.entries, key=lambda entry: entry.time)
    return check_history(world.store.records, entries, world.scenario.clock_offset_seconds)
