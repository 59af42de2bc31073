"""Runs scenarios and checks their histories."""

import dataclasses
import math

from tests.simulation.invariants import require
from tests.simulation.scenarios import Scenario
from tests.simulation.world import World
from tideover.analysis.checker.promises import check_history
from tideover.analysis.summary import summarize
from tideover.protocol.history import NodeKilled

SEED_COUNT = 6


def run_scenario(scenario, trace=None):
    """Return the finished world. Raise `InvariantError` if a property does not hold."""
    world = World(scenario, trace)
    world.run()
    for verdict in check_world(world):
        require(not verdict.violations, f"check {verdict.promise}: {verdict.violations[:1]}")
    if scenario.clock_offset_seconds:
        for verdict in check_world(world, list_entries_of_separate_machines(world)):
            require(not verdict.violations, f"partial {verdict.promise}: {verdict.violations[:1]}")
    summary = summarize(world.entries, "finished")
    for name in () if world.are_spares_drained else scenario.forbidden_counts:
        require(not getattr(summary, name), f"{name} is {getattr(summary, name)}; expected 0")
    for name in world.notice_bounds.list_forbidden_counts():
        count = getattr(summary, name)
        require(not count, f"P4: {name} is {count}, although the copies fit into the notice")
    return world


def run_seeds(*faults, seed_count=SEED_COUNT, **settings):
    scenario = Scenario(faults=faults, **settings)
    return [run_scenario(dataclasses.replace(scenario, seed=seed)) for seed in range(seed_count)]


def select_entries(world, entry_type):
    return [entry for entry in world.entries if isinstance(entry, entry_type)]


def list_counts(worlds, name):
    return [getattr(summarize(world.entries, "finished"), name) for world in worlds]


def list_entries_of_separate_machines(world):
    """Return the log without a launcher, and without the last second of each killed node."""
    kill_times = {item.member_id: item.time for item in world.entries if type(item) is NodeKilled}
    return [
        entry
        for entry in world.entries
        if entry.node_id != "launcher" and entry.time < kill_times.get(entry.node_id, math.inf) - 1
    ]


def check_world(world, entries=None):
    entries = sorted(world.entries if entries is None else entries, key=lambda entry: entry.time)
    return check_history(world.store.records, entries, world.scenario.clock_offset_seconds)
