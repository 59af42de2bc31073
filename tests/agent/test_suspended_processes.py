"""KB-63: a suspended process of the runtime does not count as one that computes."""

import signal
import subprocess

import pytest

from tests.harness.commands import wait_until
from tideover.agent.process_usage import (
    CPU_WINDOW_SECONDS,
    ActivityMeter,
    ProcessUsage,
    read_descendants,
)


def test_stopped_child_is_reported_as_suspended():
    with subprocess.Popen(["sleep", "infinity"]) as child:
        try:
            assert not read_descendants()[child.pid].is_suspended
            child.send_signal(signal.SIGSTOP)
            wait_until(lambda: read_descendants()[child.pid].is_suspended, "the stop")
        finally:
            child.kill()


@pytest.mark.parametrize("is_suspended", [False, True])
def test_one_idle_window_ends_the_activity_beside_a_suspended_process(is_suspended):
    meter, results = ActivityMeter(), []
    for index, cpu_seconds in enumerate([0, 5, 5]):
        usage = ProcessUsage(0, 0, 0, cpu_seconds, "runtime", is_suspended)
        meter.add_sample({1: usage}, now := index * CPU_WINDOW_SECONDS)
        results.append(meter.is_computing(now))
    assert results[1:] == [True, not is_suspended]
    assert meter.suspended_pids == ({1} if is_suspended else set())
