"""A rank is not blocked while a timer or another process can wake one of its threads."""

import os
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest

from tests.harness.commands import kill_processes, wait_until
from tideover.supervisor.blocked_calls import BlockedCalls
from tideover.supervisor.idle_threads import list_thread_states

PROGRAM = """
import os, signal, subprocess, threading
reader, writer = os.pipe()
{wake_source}
print(flush=True)
{wait}
"""
WAITS = {"futex": "threading.Event().wait()", "process": "os.read(reader, 1)"}
WAKE_SOURCES = {
    "none": "",
    "alarm": "signal.signal(signal.SIGALRM, print); signal.alarm(10**6)",
    "child": "child = subprocess.Popen(['sleep', 'infinity'])",
}


@pytest.mark.parametrize("activity", WAITS)
@pytest.mark.parametrize("wake_source", WAKE_SOURCES)
def test_waiting_thread_is_blocked_only_without_a_wake_source(activity, wake_source):
    source = PROGRAM.format(wake_source=WAKE_SOURCES[wake_source], wait=WAITS[activity])
    command, events = [sys.executable, "-c", source], []
    with subprocess.Popen(command, stdout=subprocess.PIPE, env={"PATH": os.defpath}) as process:
        process.stdout.readline()
        pid, children = process.pid, psutil.Process(process.pid).children()
        try:
            wait_until(lambda: list_thread_states([pid])[0].activity == activity, "the wait")
            mpi = SimpleNamespace(describe_threads=lambda _: (pid, set()), list_pids=lambda: [pid])
            pids = [pid, *(child.pid for child in children)]
            calls = BlockedCalls(mpi, lambda: pids, lambda _: wake_source == "alarm", events.append)

            def update_calls():
                calls.set_call(0, "MPI_Recv")
                calls.update(is_frozen=False)
                return events

            if wake_source == "none":
                wait_until(update_calls, "the report")
            else:
                assert not any(update_calls() for _ in range(3))
        finally:
            kill_processes([psutil.Process(pid), *children])
