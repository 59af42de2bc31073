"""Open bugs: a checkpoint, a takeover or the end of a job waits needlessly."""

import pytest

from tests.harness.commands import require_precondition
from tests.simulation.test_takeovers import NOTICE, list_methods, run_long_transfers


@pytest.mark.xfail(strict=True, reason="KB-42: a bound address makes a takeover wait for a commit")
def test_takeover_of_a_group_with_a_host_address_needs_no_commit():
    for world in run_long_transfers(NOTICE, has_host_address=True):
        methods = require_precondition(list_methods(world), "a takeover")
        assert "pause" not in methods
