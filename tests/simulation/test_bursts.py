"""Notices that come faster than a bundle crosses a link, at the real times of large models."""

from dataclasses import replace

import pytest

from tests.simulation.fleets import create_coupled_lab, create_storm
from tests.simulation.run import run_scenario
from tideover.analysis.summary import summarize


@pytest.mark.parametrize(("seed", "node_count"), [(2, 53), (17, 26)])
def test_coupled_lab_loses_no_commit_and_no_step_to_13_short_notices(seed, node_count):
    scenario = create_coupled_lab(seed, group_count=node_count)
    counts = ("revocation_count", "relaunch_count", "recomputed_step_count")
    world = run_scenario(replace(scenario, forbidden_counts=counts))
    assert summarize(world.entries, "finished").injected_fault_count == 13


def test_no_hold_and_no_recovery_lasts_until_the_end_of_a_storm():
    scenario = create_storm(0, 40, 24)
    summary = summarize(run_scenario(scenario).entries, "finished")
    assert summary.rollback_count == 1
    assert max(item.seconds for item in summary.interruptions) < 4 * scenario.transfer_seconds
