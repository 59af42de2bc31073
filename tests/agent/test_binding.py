"""Ranks are bound to cores, and the program never sees that."""

import os
import subprocess
import uuid

import pytest

from tideover.supervisor import binding, reservation
from tideover.support.libc import Call
from tideover.tracing.affinity import HiddenAffinities
from tideover.tracing.tracee import Tracee

CPUS = os.sched_getaffinity(0)

pytestmark = pytest.mark.skipif(len(CPUS) < 2, reason="a binding is visible only with two CPUs")

# Each period of the binding passes several times between the gates.
PROGRAM = """
import os, subprocess, sys, threading, time
import gate
from mpi4py import MPI
comm, seen = MPI.COMM_WORLD, set()

def record_affinity():
    assert os.sched_getscheduler(0) == os.SCHED_OTHER
    seen.add(len(os.sched_getaffinity(0)))

def record_child():
    seen.add(int(subprocess.check_output(["env", "-u", "OMP_NUM_THREADS", "nproc"])))

for _ in range(4):
    time.sleep(1.5)
    record_child()
    (thread := threading.Thread(target=record_affinity)).start()
    thread.join()
    record_affinity()
    gate.pass_gate(comm)
os.sched_setaffinity(0, {cpu := max(os.sched_getaffinity(0))})
time.sleep(1.5)
open(f"seen_{comm.rank}", "w").write(f"{seen} {os.sched_getaffinity(0) == {cpu}}")
"""


class Ranks:
    """Two idle processes, whose cores no other job can reserve."""

    def __init__(self):
        self.processes = [subprocess.Popen(["cat"], stdin=subprocess.PIPE) for _ in range(2)]
        self.pids, self.reports = [process.pid for process in self.processes], []
        self.tracees = {pid: Tracee(pid, pid) for pid in self.pids}
        self.affinities = HiddenAffinities(self.tracees)
        self.binding = binding.CoreBinding(
            self.affinities, self.pids.copy, self.reports.append, is_enabled=True
        )

    def update(self):
        self.binding.due_time = 0
        self.binding.update()
        return self.list_affinities()

    def list_affinities(self):
        return list(map(os.sched_getaffinity, self.pids))


@pytest.fixture
def ranks(monkeypatch):
    monkeypatch.setattr(reservation, "NAME_PREFIX", f"\0{uuid.uuid4()}-")
    monkeypatch.setattr(binding, "MAX_WAITING_SHARE", 1e6)
    ranks = Ranks()
    yield ranks
    for process in ranks.processes:
        process.communicate()


def test_each_rank_gets_its_own_core_which_no_image_shows(ranks):
    (first,), (second,) = bound = ranks.update()
    assert first != second
    assert ranks.reports == [(first, second)]
    assert set(map(os.sched_getscheduler, ranks.pids)) == {os.SCHED_BATCH}
    ranks.binding.suspend()
    assert ranks.update() == bound
    assert list(map(ranks.affinities.read_settings, ranks.pids)) == [(CPUS, os.SCHED_OTHER)] * 2


def test_contended_core_is_released(ranks, monkeypatch):
    ranks.update()
    monkeypatch.setattr(binding, "MAX_WAITING_SHARE", -1)
    assert ranks.update() == [CPUS, CPUS]
    assert ranks.reports[-1] == ()


def test_no_binding_during_a_query_or_after_the_program_has_chosen(ranks):
    ranks.update()
    first, second = ranks.tracees.values()
    ranks.affinities.begin_call(first, Call.SCHED_GETAFFINITY, 0)
    assert [len(cpus) for cpus in ranks.update()] == [len(CPUS), 1]
    ranks.affinities.begin_call(second, Call.SCHED_SETAFFINITY, 0)
    second.exit_handler = None
    assert ranks.update() == [CPUS, CPUS]


def test_restored_affinity_of_the_program_stays(ranks):
    os.sched_setaffinity(ranks.pids[0], {max(CPUS)})
    assert ranks.update() == [{max(CPUS)}, CPUS]


def test_program_sees_all_cpus_through_faults(job, sandbox_job):
    (job.directory / "model.py").write_text(PROGRAM)
    sandbox_job.start(2, 1, "model.py")
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    assert job.read_output() == {f"seen_{rank}": b"{%d} True" % len(CPUS) for rank in range(2)}
