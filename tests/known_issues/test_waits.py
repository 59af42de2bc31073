"""Open bugs: a checkpoint, a takeover or the end of a job waits needlessly."""

import asyncio
from types import SimpleNamespace

import psutil
import pytest

from tests.fleet.test_provisioning import PROVISIONING, SETTINGS, create_node
from tests.harness.commands import require_precondition
from tests.simulation.test_takeovers import NOTICE, list_methods, run_long_transfers
from tests.tracing.conftest import driver
from tideover.agent.provisioning.provisioner import Provisioner
from tideover.protocol.status import JobStatus
from tideover.store.location import open_store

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


@pytest.mark.xfail(strict=True, reason="KB-47: a recorded request waits for --boot-timeout")
def test_new_coordinator_makes_the_requests_that_were_only_recorded(tmp_path, monkeypatch):
    """The first coordinator dies between the record of its requests and their commands."""
    store, clock, commands = open_store(str(tmp_path), "job", create=True), [10_000], []
    virtual_time = SimpleNamespace(time=lambda: clock[0], monotonic=lambda: clock[0])
    monkeypatch.setattr("tideover.agent.provisioning.provisioner.time", virtual_time)
    monkeypatch.setattr(Provisioner, "_start_command", lambda _, kind, name: commands.append(kind))
    status = JobStatus(state="starting", nodes=(create_node("first"),))
    context = SimpleNamespace(call_store=asyncio.to_thread)
    first, second = (Provisioner(PROVISIONING, SETTINGS, store, "id") for _ in range(2))
    asyncio.run(first.reconcile(context, lambda: status))
    require_precondition("request" in commands, "the first coordinator records a request")
    commands.clear()
    while clock[0] < 10_000 + PROVISIONING.boot_timeout_seconds / 2:
        clock[0] += 10
        asyncio.run(second.reconcile(context, lambda: status))
    assert "request" in commands
