"""Open bugs: a checkpoint, a takeover or the end of a job waits needlessly."""

import psutil
import pytest

from tests.harness.commands import require_precondition
from tests.simulation.test_takeovers import NOTICE, list_methods, run_long_transfers
from tests.tracing.conftest import driver

__all__ = ["driver"]


@pytest.mark.xfail(strict=True, reason="KB-41: a stopped process blocks every checkpoint")
def test_stopped_child_is_saved_and_stays_stopped(driver):
    driver.start_expressions("child = subprocess.Popen(['sleep', 'infinity'])")
    driver.evaluate("child.send_signal(signal.SIGSTOP), os.waitpid(child.pid, os.WUNTRACED)")
    driver.freeze_and_thaw()  # Unlike `restore`, this does not repeat a refused attempt.
    driver.restore()
    assert driver.list_ranks()[1].status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)


@pytest.mark.xfail(strict=True, reason="KB-42: a bound address makes a takeover wait for a commit")
def test_takeover_of_a_group_with_a_host_address_needs_no_commit():
    for world in run_long_transfers(NOTICE, has_host_address=True):
        methods = require_precondition(list_methods(world), "a takeover")
        assert "pause" not in methods
