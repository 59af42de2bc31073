"""A rank that waits in a file call can be frozen, and no such wait counts as the program's."""

import contextlib
import hashlib
import os
import random
import shutil
import signal
import textwrap
import time
from pathlib import Path

import psutil
import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import list_children, wait_until
from tests.harness.sandbox_job import SandboxJob
from tideover.protocol import history
from tideover.support.libc import Call

MIB = 1 << 20
# The bandwidth starts a server that can be suspended.
STORE_OPTIONS = ("--store-bandwidth=1GB/s", "--spares=2", "--notice=5min")
PROLOGUE = """
import hashlib, os, random
from gate import pass_gate, report
from mpi4py import MPI

comm, MIB = MPI.COMM_WORLD, 1 << 20
buffer = memoryview(random.Random(0).randbytes(2 * MIB))
blocks = [buffer[index : index + MIB] for index in range(BLOCK_COUNT)]
"""
# With a notice or a `--max-loss` of 8 s, a file server takes 83 MB, or twice that for a freeze.
APPENDING_SOURCE = """
pass_gate(comm)
if comm.rank == 0:
    descriptor = os.open("history", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    report("call")
    assert os.writev(descriptor, blocks) == len(blocks) * MIB
comm.Barrier()
"""
MAPPING_SOURCE = """
import mmap
if comm.rank == 0:
    descriptor = os.open("history", os.O_RDWR | os.O_CREAT)
    os.writev(descriptor, blocks)
pass_gate(comm)
if comm.rank == 0:
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    report("call")
    assert mapping[:] == b"".join(blocks)
comm.Barrier()
"""


def create_data(block_count):
    buffer = memoryview(random.Random(0).randbytes(2 * MIB))
    return b"".join(buffer[index : index + MIB] for index in range(block_count))


def start_job(job, block_count, source, *options):
    sandbox_job = SandboxJob(job)
    text = PROLOGUE.replace("BLOCK_COUNT", str(block_count)) + textwrap.dedent(source)
    sandbox_job.add_input("model.py", text.encode())
    sandbox_job.start(2, 1, *STORE_OPTIONS, *options, "model.py")
    return sandbox_job


@contextlib.contextmanager
def suspend_process(process):
    process.suspend()
    try:
        yield
    finally:
        process.resume()


def start_call(job):
    job.gates.open_count = 1
    job.wait_until(lambda: job.gates.list_reports("call", 0), "the call")


def is_blocked_in_writev(process):
    number = Path(f"/proc/{process.pid}/syscall").read_text().split()[0]
    return number == str(Call.WRITEV.value) and process.status() != psutil.STATUS_TRACING_STOP


def is_blocked_in_page_fault(process):
    number = Path(f"/proc/{process.pid}/syscall").read_text().split()[0]
    return number == "-1" and process.status() in (psutil.STATUS_SLEEPING, psutil.STATUS_DISK_SLEEP)


def reclaim_during_call(sandbox_job, rank):
    """Suspend the store, open gate 0, and move `rank` once rank 0 has begun its call."""
    job, status = sandbox_job.job, sandbox_job.advance_to_gate(0)
    node = gated.find_node(status, rank)
    takeover_count = len(job.read_events(history.TakeoverFinished))
    with suspend_process(job.find_file_server()):
        start_call(job)
        os.kill(node.pid, signal.SIGTERM)
        job.wait_for_events(history.TakeoverFinished, takeover_count + 1)
    assert sandbox_job.finish()["rollback_count"] == 0
    assert job.gates.list_reports("call", 0) == [0]


@pytest.mark.parametrize("stripe_owner", [0, 1])
def test_takeover_interrupts_a_write_that_waits_for_the_store(job, stripe_owner):
    """EXT-10. The write exceeds even the overdraft, so it must be restarted."""
    source = f"""
        if comm.rank == {stripe_owner}:
            with open("history", "wb", buffering=0) as file:
                for offset in range(0, len(blocks) * MIB, 16 * MIB):
                    os.pwrite(file.fileno(), b"x", offset)
        pass_gate(comm)
        if comm.rank == 0:
            descriptor = os.open("history", os.O_WRONLY)
            os.write(descriptor, b"header")
            report("call")
            assert os.writev(descriptor, blocks) == len(blocks) * MIB
            os.write(descriptor, b"trailer")
        comm.Barrier()
    """
    reclaim_during_call(start_job(job, 560, source), stripe_owner)
    is_equal = job.read_output()["history"] == b"header" + create_data(560) + b"trailer"
    assert is_equal


def test_takeover_interrupts_a_read_that_waits_for_the_store(job):
    """After the first takeover, only the store has the bytes that follow the first 2 MiB."""
    source = """
        data = b"".join(blocks)
        if comm.rank == 0:
            descriptor = os.open("history", os.O_RDWR | os.O_CREAT)
            os.write(descriptor, b"header" + data + b"trailer")
        pass_gate(comm)
        if comm.rank == 0:
            os.pwrite(descriptor, data[MIB : 3 * MIB], 6)
            os.lseek(descriptor, 6, os.SEEK_SET)
            report("call")
            print(hashlib.sha256(os.read(descriptor, len(data))).hexdigest())
            print(os.read(descriptor, 100).decode())
        comm.Barrier()
    """
    sandbox_job = start_job(job, 8, source)
    sandbox_job.advance_to_gate(0)
    sandbox_job.commit()
    job.wait_until(lambda: "history" in job.read_output() or sandbox_job.commit(), "the upload")
    sandbox_job.reclaim(0)
    reclaim_during_call(sandbox_job, 0)
    data = create_data(8)
    expected = hashlib.sha256(data[MIB : 3 * MIB] + data[2 * MIB :]).hexdigest()
    assert sandbox_job.stdout.split() == [expected, "trailer"]


@pytest.mark.parametrize(
    "expression",
    [
        "os.stat(path + '/file').st_size",
        "open(path + '/file', 'a').tell()",
        "len(os.listdir(path))",
    ],
    ids=["stat", "open", "list"],
)
def test_takeover_interrupts_a_call_that_waits_for_the_record_of_a_directory(job, expression):
    """FILE-118. The store records a directory outside the launch directory at its first use."""
    (path := job.root / "tmp" / "tables").mkdir()
    (path / "file").write_text("x")
    source = f"""
        os.stat(path := {str(path)!r})
        pass_gate(comm)
        if comm.rank == 0:
            report("call")
            print({expression})
        comm.Barrier()
    """
    sandbox_job = start_job(job, 0, source)
    reclaim_during_call(sandbox_job, 0)
    assert sandbox_job.stdout == "1\n"


def test_takeover_succeeds_during_a_large_append(job):
    """EXT-10. The append cannot be restarted, and exceeds twice the limit of unstored bytes."""
    sandbox_job = start_job(job, 560, APPENDING_SOURCE)
    node = gated.find_node(sandbox_job.advance_to_gate(0), 0)
    with suspend_process(job.find_file_server()):
        start_call(job)
        (process,) = gated.list_rank_processes(job, node)
        wait_until(lambda: is_blocked_in_writev(process), "the append")  # A freeze before it works.
        os.kill(node.pid, signal.SIGTERM)
        job.wait_for_events(history.TakeoverFinished, 1)
    assert sandbox_job.finish()["rollback_count"] == 0
    is_equal = job.read_output()["history"] == create_data(560)
    assert is_equal


def start_mapping_job(job, *options):
    """Return a job at gate 0, after which rank 0 faults on pages that only the store has."""
    sandbox_job = start_job(job, 8, MAPPING_SOURCE, *options)
    sandbox_job.advance_to_gate(0)
    sandbox_job.commit()
    job.wait_until(lambda: "history" in job.read_output() or sandbox_job.commit(), "the upload")
    sandbox_job.commit()  # By its end, the file server too knows that the store has the chunks.
    sandbox_job.reclaim(0)
    return sandbox_job


@pytest.mark.parametrize("rank", [0, 1])
def test_takeover_succeeds_during_a_page_fault(job, rank):
    """EXT-10. The store stays suspended until `rank` has moved."""
    sandbox_job = start_mapping_job(job)
    status = sandbox_job.advance_to_gate(0)
    (process,) = gated.list_rank_processes(job, gated.find_node(status, 0))
    takeover_count = len(job.wait_for_events(history.TakeoverFinished))
    with suspend_process(job.find_file_server()):
        start_call(job)
        wait_until(lambda: is_blocked_in_page_fault(process), "the page fault")
        os.kill(gated.find_node(status, rank).pid, signal.SIGTERM)
        job.wait_for_events(history.TakeoverFinished, takeover_count + 1)
    assert sandbox_job.finish()["rollback_count"] == 0
    assert job.gates.list_reports("call", 0) == [0]


@pytest.mark.parametrize("call", ["append", "page_fault"])
def test_wait_for_the_store_that_no_freeze_can_end_does_not_fail_the_job(job, call):
    """EXT-1, CORE-104. The notice causes tries at a cut, for four times the program's allowance."""
    options = ("--max-loss=8s", "--checkpoint-interval=3s")
    if call == "append":
        sandbox_job = start_job(job, 256, APPENDING_SOURCE, *options)
    else:
        sandbox_job = start_mapping_job(job, *options)
    node = gated.find_node(sandbox_job.advance_to_gate(0), 1)
    with suspend_process(job.find_file_server()):
        start_call(job)
        os.kill(node.pid, signal.SIGTERM)
        time.sleep(16)  # The length of the outage.
    sandbox_job.finish()
    is_equal = job.read_output()["history"] == create_data(256 if call == "append" else 8)
    assert is_equal


@pytest.mark.parametrize(
    ("interval", "call"), [("0.3s", "None"), ("5m", "os.stat('/proc/self')")], ids=["cut", "rank"]
)
def test_lost_work_directory_is_a_fault_of_the_node(job, interval, call):
    """CORE-110. A cut or a rank is the first to miss the sandbox's mounts."""
    # The removal may be late, so the call is repeated at the gate of the last step.
    job.write_program(step=f"{call}\nif step == 199: gate.pass_gate(comm, lambda: {call})")
    expected = job.run_reference()
    options = (f"--checkpoint-interval={interval}", *gated.LONG_FAILURE_TIMEOUT)
    directories = [job.root / f"work-{index}" for index in range(2)]
    for directory in directories:
        directory.mkdir()
    agents = [job.start_model_agent(*options, "--work-directory", item) for item in directories]
    job.wait_for_step(1, "committed_step")
    for path in list(directories[1].rglob("*-root")):
        while path.exists():  # The file server creates files meanwhile, and the agent removes them.
            shutil.rmtree(path, ignore_errors=True)
    job.wait_for_events(history.RecoveryStarted)
    for agent in agents:
        job.assert_output(agent, expected)


def test_no_rank_leaves_a_hold_before_its_file_server(job):
    """KB-1. The survivor's server is suspended while its group waits for a replacement."""
    source = """
        import itertools, os, time
        from gate import report

        rank = int(os.environ["PMI_RANK"])
        for step in itertools.count():
            if report("step", rank, step):
                break
            time.sleep(0.01)
    """
    (job.directory / "model.py").write_text(textwrap.dedent(source))
    options = ("--listen=127.0.0.1:0", "--nodes=2", "--pack-delay=1h", *gated.LONG_FAILURE_TIMEOUT)

    def start_agent():
        return job.start_command("agent", *options, "model.py")

    start_agent(), start_agent()
    job.wait_until(lambda: all(gated.read_trace(job, rank) for rank in (0, 1)), "the ranks")
    job.run_command("checkpoint")
    nodes = job.wait_for_status(lambda status: len(status.nodes) == 2).nodes
    survivor, lost = sorted(nodes, key=lambda node: not node.is_coordinator)
    job.kill_nodes([lost])
    job.wait_for_events(history.Loaded, 1, lambda entry: entry.node_id == survivor.id)
    ((rank,), (other_rank,)) = survivor.ranks, lost.ranks
    with suspend_process(find_group_server(job, survivor)):
        counts = [len(gated.read_trace(job, item)) for item in (rank, other_rank)]
        start_agent()
        job.wait_for_events(history.Resumed, 2, lambda entry: entry.node_id == survivor.id)
        wait_until(lambda: len(gated.read_trace(job, other_rank)) > counts[1] + 50, "50 steps")
        (process,) = gated.list_rank_processes(job, survivor)
        assert process.status() == psutil.STATUS_TRACING_STOP
        assert len(gated.read_trace(job, rank)) == counts[0]
    wait_until(lambda: len(gated.read_trace(job, rank)) > counts[0], "the survivor's next step")


def find_group_server(job, node):
    """The file server is the keeper's other child, besides the supervisor."""
    supervisor = gated.list_rank_processes(job, node)[0].parent()
    (server,) = (item for item in list_children(supervisor.parent()) if item != supervisor)
    return server
