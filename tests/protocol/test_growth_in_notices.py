"""CORE-604: without a spare, checkpoints follow a bundle that may grow during the notice."""

import pytest
from msgspec.structs import replace

from tests.protocol.scripted_job import COMMITTED_STEP, MEASUREMENTS, ScriptedJob


@pytest.mark.parametrize("may_grow", [True, False])
def test_early_checkpoint_is_repeated_only_while_the_bundle_may_grow(may_grow):
    job = ScriptedJob()
    job.run_round()
    job.report_notice("node-1", 70)
    job.run_rounds(1)
    job.capture_cut(COMMITTED_STEP + 1)
    for _ in range(3):  # The copies of the previous commit come first.
        job.finish_fetches()
    job.confirm_append()
    job.measurements = replace(MEASUREMENTS, may_grow=may_grow)
    job.run_rounds(3)
    assert job.directives["node-0"].cut is None
    job.run_rounds(5)
    assert (job.directives["node-0"].cut is not None) == may_grow
