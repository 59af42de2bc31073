"""Cuts that find no step boundary, and what a rollback to one prints."""

import signal
import sys
import textwrap
from pathlib import Path

import pytest

from tests.harness import gated_jobs as gated
from tideover.protocol import history
from tideover.store.commit_log import CommitLog

PROGRAMS = Path(__file__).with_name("programs")


def add_program(sandbox_job, source):
    sandbox_job.add_input("model.py", textwrap.dedent(source).encode())


def read_tail(job):
    return CommitLog(job.store).read_tail()


@pytest.mark.parametrize(("node_count", "ranks_per_node"), [(3, 1), (2, 2)])
def test_halo_loop_with_a_server_and_half_sent_messages(sandbox_job, node_count, ranks_per_node):
    sandbox_job.add_programs(PROGRAMS / "halo_model.py")
    sandbox_job.start(node_count, ranks_per_node, "halo_model.py")
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "halo_model.py")
    assert sandbox_job.gates.arrivals == [0, 1, 0, 1, 2, 3]
    assert read_tail(sandbox_job.job).newest_boundary_commit is None


def test_set_up_a_long_step_and_the_epilogue_are_saved_where_they_are(sandbox_job):
    source = """
        from gate import pass_gate
        from mpi4py import MPI
        import tideover

        def wait_and_print(text):
            if job.comm.rank == 0:
                pass_gate()
            job.comm.Barrier()
            print(job.comm.rank, text, flush=True)
            with open(f"log-{job.comm.rank}", "a") as file:
                print(text, file=file)

        for _ in range(20):
            MPI.COMM_WORLD.Barrier()
        job = tideover.init()
        wait_and_print("set-up")
        job.run(lambda state, step: wait_and_print(step) if step in (2, 3) else None, {}, 5)
        wait_and_print("epilogue")
    """
    add_program(sandbox_job, source)
    job, positions = sandbox_job.job, []
    sandbox_job.start(2, 1, "model.py")
    for index in range(3):
        sandbox_job.advance_to_gate(index)
        sandbox_job.commit()
        commit = read_tail(job).newest_store_commit
        positions.append((commit.step, commit.stage, commit.is_boundary))
        (sandbox_job.reclaim if index % 2 else sandbox_job.kill)(index % 2)
    sandbox_job.gates.open_count = 3
    job.wait_until(lambda: sandbox_job.gates.arrivals[-1] == 3, "the epilogue")
    assert read_tail(job).newest_boundary_commit.stage == "return"
    job.run_command("checkpoint")
    gated.kill(gated.find_node(job.query_status(), 1))
    job.wait_for_events(history.RecoveryFinished, 4)
    summary = sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "model.py")
    assert positions == [(0, "collectives", False), (2, "steps", False), (3, "steps", False)]
    assert summary["relaunch_count"] == 0


def test_lines_on_a_timer_and_a_killed_launcher_repeat_no_other_line(sandbox_job):
    source = """
        import gate

        for index in range(3):
            if gate.is_first_visit(0, index):
                print("slow", index, flush=True)
            print("result", index, flush=True)
            gate.pass_gate()
    """
    add_program(sandbox_job, source)
    job = sandbox_job.job
    sandbox_job.start(1, 1, "model.py")
    sandbox_job.advance_to_gate(0)
    sandbox_job.commit()
    sandbox_job.advance_to_gate(1)
    sandbox_job.kill(0)
    sandbox_job.advance_to_gate(2)
    job.wait_until(lambda: "result 2" in job.run_command("logs"), "the stored line")
    job.wait_until(lambda: "result 2" in job.launcher.stdout, "the printed line")
    job.launcher.process.send_signal(signal.SIGKILL)
    job.launcher.wait()
    sandbox_job.stdout = job.launcher.stdout
    sandbox_job.start(1, 1, "--failure-timeout", "5s", "model.py")
    sandbox_job.finish()
    expected = [f"{text} {index}" for index in range(3) for text in ("slow", "result")]
    assert sandbox_job.stdout.splitlines() == expected
    logged = [line for line in job.run_command("logs").splitlines() if line.startswith("[rank 0]")]
    assert logged == [f"[rank 0] {line}" for line in expected]


def test_thread_that_computes_while_the_others_wait_is_no_deadlock(sandbox_job):
    source = """
        import threading
        from gate import pass_gate
        from mpi4py import MPI

        def send_after_gate():
            pass_gate()
            MPI.COMM_WORLD.send("done", 0)

        threading.Thread(target=send_after_gate).start()
        print(MPI.COMM_WORLD.recv(), flush=True)
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        MPI.COMM_WORLD.recv()
    """
    add_program(sandbox_job, source)
    job = sandbox_job.job
    sandbox_job.start(1, 1, "--failure-timeout", "5s", "--checkpoint-interval", "1s", "model.py")
    sandbox_job.advance_to_gate(0)
    job.wait_until(lambda: read_tail(job).newest_commit.cut_number > 12, "commits during the wait")
    sandbox_job.gates.release()
    assert job.launcher.wait() == 1
    assert job.launcher.stdout == "done\n"
    assert "deadlock: no rank can continue" in job.launcher.stderr


def test_pool_that_works_while_the_rank_waits_is_no_deadlock(sandbox_job):
    source = """
        import multiprocessing
        from gate import pass_gate
        from mpi4py import MPI

        pool = multiprocessing.get_context("fork").Pool(2)
        pool.apply_async(pass_gate, callback=lambda _: MPI.COMM_WORLD.send("done", 0))
        print(MPI.COMM_WORLD.recv(), flush=True)
        MPI.COMM_WORLD.recv()
    """
    add_program(sandbox_job, source)
    job = sandbox_job.job
    sandbox_job.start(1, 1, "--failure-timeout", "5s", "--checkpoint-interval", "1s", "model.py")
    sandbox_job.advance_to_gate(0)
    job.wait_until(lambda: read_tail(job).newest_commit.cut_number > 12, "commits during the wait")
    sandbox_job.gates.release()
    assert job.launcher.wait() == 1
    assert job.launcher.stdout == "done\n"
    assert "deadlock: no rank can continue" in job.launcher.stderr


def test_status_names_an_obstacle_and_shows_calls_without_steps(sandbox_job):
    source = """
        import os, time
        from gate import is_released
        from mpi4py import MPI

        os.read(descriptor := os.open("/proc/meminfo", os.O_RDONLY), 1)
        while not is_released():
            MPI.COMM_WORLD.sendrecv(0, 0)
            time.sleep(0.05)
        os.close(descriptor)
    """
    add_program(sandbox_job, source)
    sandbox_job.start(1, 1, "--checkpoint-interval", "1s", "model.py")
    status = sandbox_job.job.wait_for_status(
        lambda status: "is reading /proc/meminfo" in status.message and status.call_count > 1
    )
    assert status.message.startswith("no checkpoint can be taken: rank 0 ")
    sandbox_job.finish()
    assert "no checkpoint can be taken" in sandbox_job.job.launcher.stderr
