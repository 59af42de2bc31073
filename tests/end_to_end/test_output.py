"""Output files and printed lines equal those of an uninterrupted run under mpiexec or python."""

import fcntl
import os
import signal

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import read_files
from tideover.protocol import history

ARGUMENTS = [*gated.FREQUENT_CHECKPOINTS, "--store-interval", "0.3s", gated.VARIED_MODEL]


def group_by_rank(lines):
    """Each line starts with its rank. The order between ranks is not defined."""
    return sorted(lines, key=lambda line: line.partition(" ")[0])


@pytest.mark.parametrize(("node_count", "ranks_per_node"), [(1, 1), (1, 2), (2, 2)])
def test_output_through_takeovers_and_rollbacks(job, node_count, ranks_per_node):
    rank_count = node_count * ranks_per_node
    gated.start_gated(job, node_count, ranks_per_node, *ARGUMENTS)
    status = gated.wait_for_progress(job)
    for rank in (0, rank_count - 1):
        source = gated.find_node(status, rank)
        gated.reclaim(job, source)
        lost = gated.find_node(gated.wait_for_progress(job, source), rank)
        gated.kill(lost)
        status = gated.wait_for_progress(job, lost)
    gated.open_gate(job)

    summary = job.finish()
    expected_files, expected_lines = gated.run_unprotected(job, rank_count, gated.VARIED_MODEL)
    assert expected_files["open_0.log"].endswith(b"after job.run\n")
    assert read_files(job.output_path) == expected_files
    assert group_by_rank(job.launcher.stdout.splitlines()) == group_by_rank(expected_lines)
    assert summary["takeover_count"] == 2


def test_output_through_the_loss_of_every_node(job):
    store_step = 0
    for _ in range(2):
        launcher = gated.start_gated(job, 2, 1, *ARGUMENTS)
        status = job.wait_for_status(lambda status, step=store_step: status.store_step > step + 10)
        store_step = status.store_step
        launcher.kill()
    gated.open_gate(job)
    gated.start_gated(job, 2, 1, *ARGUMENTS)

    job.finish()
    expected_files, expected_lines = gated.run_unprotected(job, 2, gated.VARIED_MODEL)
    assert read_files(job.output_path) == expected_files
    lines = job.launcher.stdout.splitlines()
    assert len(set(lines)) == len(lines) >= 2
    assert set(lines) <= set(expected_lines)


def test_work_directory_is_locked(job):
    job.write_program(is_held=True)
    work_directory = job.root / "work"
    job.start_model_agent("--nodes", 1, "--work-directory", work_directory)
    job.wait_for_step(2)

    def is_locked(path):  # As systemd-tmpfiles tests it.
        descriptor = os.open(path, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        finally:
            os.close(descriptor)
        return False

    assert any(map(is_locked, [work_directory, *work_directory.iterdir()]))


CRASHING_PROGRAM = """
import gate, os, signal, sys, time, tideover
from mpi4py import MPI
job = tideover.init()
rank = job.comm.rank

def advance(state, step):
    print(f"rank {rank} step {step} ...", end="", flush=True)
    if (rank, step) == (1, 3) and gate.is_first_visit(rank):
        os.kill(os.getpid(), signal.SIGKILL)
    job.comm.barrier()
    print(" done")

job.run(advance, {}, 5)
print(f"rank {rank} exits", end="", flush=True)
if rank == 1:
    MPI.Finalize()
    os._exit(0)
if rank == 2:
    MPI.Finalize()
    os.execv("/bin/true", ["true"])
if rank == 3:
    sys.exit(0)
time.sleep(0.5)
"""


def test_line_that_a_crash_interrupts_is_whole_and_ranks_may_exit_in_any_way(job):
    (job.directory / "model.py").write_text(CRASHING_PROGRAM)
    job.start("--nodes", 2, "--ranks-per-node", 2, "--spares", 0, "model.py")

    assert job.launcher.wait() == 0, job.launcher.stderr
    endings = ["exits", *(f"step {step} ... done" for step in range(5))]
    expected_lines = {f"rank {rank} {ending}" for rank in range(4) for ending in endings}
    assert sorted(job.launcher.stdout.splitlines()) == sorted(expected_lines)
    assert "rank 1 step 3 ...\n" in job.launcher.stderr


def test_overwritten_files_do_not_make_a_takeover_wait_for_the_store(job):
    gated.start_gated(job, 2, 1, "--store-bandwidth", "1GB/s", *ARGUMENTS)
    gated.wait_for_progress(job)
    source = gated.find_node(gated.wait_for_progress(job), 1)
    server = job.find_file_server()
    server.suspend()
    os.kill(source.pid, signal.SIGTERM)
    job.wait_for_events(history.TakeoverFinished)
    server.resume()
    gated.wait_for_progress(job, source)

    assert gated.finish_and_compare(job, 2, gated.VARIED_MODEL)["rollback_count"] == 0
