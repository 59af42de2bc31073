"""Seeds of the simulator that break an invariant."""

import pytest

from tests.simulation.invariants import InvariantError
from tests.simulation.run import run_scenario
from tests.simulation.scenarios import generate_scenario


@pytest.mark.xfail(
    strict=True, raises=InvariantError, reason="CORE-910: a correct program fails after 3 attempts"
)
def test_crash_and_other_faults_do_not_fail_the_job():
    assert run_scenario(generate_scenario(30005)).store.records[-1].outcome.state == "finished"


@pytest.mark.xfail(
    strict=True, raises=InvariantError, reason="CORE-911: check reports a missing final state"
)
@pytest.mark.parametrize("seed", [90030335, 90030454])
def test_revoked_final_state_is_not_reported_as_stored(seed):
    assert run_scenario(generate_scenario(seed)).store.records[-1].outcome.state == "finished"
