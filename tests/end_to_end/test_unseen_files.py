"""Files and writers that no check sees. See the README's known issues."""

import time
from textwrap import dedent

import numpy as np
import pytest

from tests.end_to_end.test_library_files import stop_and_resume_job
from tests.sandbox.fault_runs import DELAY_SETUP, assert_survives_node_loss, assert_survives_reclaim
from tests.sandbox.harness import wait_until


def test_k8_outside_log_after_rollback(sandbox):
    sandbox.write_program(
        setup=DELAY_SETUP,
        step="""
        delay_rank_one(step)
        comm.Barrier()
        if comm.rank == 0:
            with open("steps.log", "a") as log:
                print(step, file=log)
        """,
    )
    assert_survives_node_loss(sandbox)
    lines = (sandbox.current_directory / "steps.log").read_text().split()
    assert lines == list(map(str, range(200)))


@pytest.mark.parametrize("fault", ["loss", "reclaim", "stop"])
def test_outside_logs_equal_those_of_mpiexec(sandbox, fault):
    sandbox.write_program(
        setup=DELAY_SETUP
        + dedent("""
        import logging
        logging.basicConfig(filename="shared.log", level="INFO")
        logging.info("rank %d starts", comm.rank)
        table = open(f"table_{comm.rank}.log", "a")
        if not table.tell():
            print("step,u", file=table)
        """),
        step="""
        delay_rank_one(step)
        comm.Barrier()
        logging.info("rank %d is in step %d", comm.rank, step)
        print(step, state["u"][0], sep=",", file=table)
        if step % 10 == 9:
            with open(f"late_{comm.rank}.log", "ab") as file:
                state["u"].tofile(file)
        """,
        end='print("end", file=table)',
    )
    if fault == "loss":
        assert_survives_node_loss(sandbox)
    elif fault == "reclaim":
        assert_survives_reclaim(sandbox)
    else:
        expected = sandbox.run_reference()
        sandbox.assert_output(stop_and_resume_job(sandbox, 40), expected)
    paths = list((sandbox.root / "reference").glob("*.log"))
    assert len(paths) == 5
    for path in paths:
        actual, expected = (sandbox.current_directory / path.name).read_bytes(), path.read_bytes()
        if path.name == "shared.log":
            actual, expected = sorted(actual.splitlines()), sorted(expected.splitlines())
        assert actual == expected, path.name


def run_with_input_change(sandbox, change_input, error_pattern):
    expected = sandbox.run_reference()
    launcher = sandbox.run_with_reclaim(before_notice=change_input)
    sandbox.assert_output_or_error(launcher, expected, f"failed: .*{error_pattern}")


def test_k9_growing_file_read_to_its_end(sandbox):
    path = sandbox.current_directory / "forcing.bin"
    np.ones(4).tofile(path)

    def append_record():
        with path.open("ab") as file:
            np.ones(4).tofile(file)

    sandbox.write_program(step='state["u"] += np.fromfile("forcing.bin").sum() if step else 0')
    run_with_input_change(sandbox, append_record, "forcing.bin")


def test_k9_existence_test_in_step(sandbox):
    sandbox.write_program(step='state["u"] += step > 0 and os.path.exists("storm.flag")')
    run_with_input_change(sandbox, (sandbox.current_directory / "storm.flag").touch, "storm.flag")


def test_existence_test_is_checked_with_ignore_divergence(sandbox):
    sandbox.write_program(
        step="""
        state["u"] += step > 0 and os.path.exists("storm.flag")
        if step == 8:
            print("gated", file=sys.stderr)
            while os.path.exists("gate"):
                time.sleep(0.05)
        """,
        step_count=12,
    )
    (gate_path := sandbox.current_directory / "gate").touch()
    launcher = sandbox.start_launcher("--spares", 0, "--ignore-divergence")
    assert wait_until(lambda: "gated" in launcher.stderr_path.read_text())
    gate_path.rename(sandbox.current_directory / "storm.flag")
    assert launcher.wait_for_exit() == 1
    assert "'storm.flag', for which steps test" in launcher.stderr_path.read_text()


def test_steps_may_test_for_files_of_the_job_and_wait_for_an_input(sandbox):
    sandbox.write_program(
        setup="from pathlib import Path",
        step="""
        sorted([os.path.exists(name) for name in ("flag", "link", "directory", "link/model.py")])
        comm.Barrier()
        if comm.rank == 0 and step == 6:
            Path("flag").touch(), os.symlink(".", "link"), os.mkdir("directory")
        if comm.rank == 0 and step == 8:
            os.remove("flag"), Path("request").touch()
        while step == 9 and not os.path.exists("reply") and float(sys.argv[1]) > 0.003:
            time.sleep(0.01)
        if not os.path.exists("reply"):
            seconds = 0.01
            time.sleep(seconds)
        comm.Barrier()
        """,
        step_count=12,
    )
    expected = sandbox.run_reference()
    launcher = sandbox.start_launcher("--spares", 0)
    assert wait_until((sandbox.current_directory / "request").exists)
    (sandbox.current_directory / "reply").touch()
    sandbox.assert_output(launcher, expected)


def test_file_that_a_lost_step_wrote_has_not_appeared(sandbox):
    sandbox.write_program(
        setup=DELAY_SETUP,
        step="""
        if comm.rank == 1 and not os.path.exists("spin_up.npy") and step >= 79:
            np.save("spin_up.npy", state["u"])
        delay_rank_one(step)
        comm.Barrier()
        """,
    )
    assert_survives_node_loss(sandbox)


def test_k9_edit_between_reads_of_two_ranks(sandbox):
    path = sandbox.current_directory / "rate.txt"
    path.write_text("1")

    def edit_after_checkpoint():
        sandbox.run_tideover("checkpoint")
        path.write_text("2")

    sandbox.write_program(
        step="""
        if step == (5, 190)[comm.rank]:
            state["u"] += np.loadtxt("rate.txt")
        """
    )
    sandbox.step_seconds = 0.08
    run_with_input_change(sandbox, edit_after_checkpoint, "rate.txt")


def test_k9_position_in_pipe(sandbox):
    sandbox.write_program(
        setup="""
        import subprocess
        source = subprocess.Popen(["seq", "1000"], stdout=subprocess.PIPE)
        """,
        step='state["u"] += int(source.stdout.readline()) if step in (0, 20, 190) else 0',
    )
    assert_survives_reclaim(sandbox, step=40, error_pattern="pipe|source")


def test_k11_daemon_thread_without_writer_name(sandbox):
    sandbox.write_program(
        setup="""
        import threading

        def emit_record(step, value):
            time.sleep(20 * float(sys.argv[1]))
            with open(output_directory / f"record_{step}_{comm.rank}.txt", "w") as file:
                print(value, file=file)
        """,
        step="""
        if step % 5 == 0:
            threading.Thread(target=emit_record, args=(step, state["u"][0]), daemon=True).start()
        """,
        end="time.sleep(2)",
    )
    assert_survives_reclaim(sandbox, error_pattern="thread")


def test_k11_daemon_thread_that_was_busy_for_30_seconds(sandbox):
    sandbox.write_program(
        setup="""
        import queue, threading
        tasks = queue.Queue()

        def write_records():
            while True:
                step, u = tasks.get()
                time.sleep((900 if step == 2 else 30) * float(sys.argv[1]))
                np.save(output_directory / f"u_{step}_{comm.rank}.npy", u)
                tasks.task_done()

        threading.Thread(target=write_records, daemon=True).start()
        """,
        step="""
        if step % 20 == 2:
            tasks.put((step, state["u"].copy()))
        """,
        end="tasks.join()",
    )
    expected = sandbox.run_reference()
    launcher = sandbox.start_launcher()
    time.sleep(25)
    if status := sandbox.wait_for_step(50):
        sandbox.reclaim_node(status)
    sandbox.assert_output_or_error(launcher, expected, "failed: .*thread")


def test_k11_daemon_thread_that_polls_a_counter(sandbox):
    sandbox.write_program(
        setup="""
        import ctypes, threading
        libc, counts = ctypes.CDLL(None), {"requested": 0, "taken": 0}

        def poll():
            while True:
                steps = range(counts["taken"], counts["requested"])
                counts["taken"] = steps.stop
                time.sleep(25 * float(sys.argv[1]))
                for step in steps:
                    path = output_directory / f"mark_{step}_{comm.rank}"
                    libc.close(libc.creat(bytes(path), 0o644))

        threading.Thread(target=poll, daemon=True).start()
        """,
        step='counts["requested"] = step + 1',
        end="while not (output_directory / f'mark_199_{comm.rank}').exists(): time.sleep(0.1)",
    )
    assert_survives_reclaim(sandbox, error_pattern="thread")


def test_k11_polling_daemon_thread_that_writes_natively(sandbox):
    sandbox.write_program(
        setup="""
        import collections, ctypes, threading
        libc, pending_steps = ctypes.CDLL(None), collections.deque()

        def poll():
            while True:
                steps = [pending_steps.popleft() for _ in range(len(pending_steps))]
                time.sleep(25 * float(sys.argv[1]))
                for step in steps:
                    path = output_directory / f"mark_{step}_{comm.rank}"
                    libc.close(libc.creat(bytes(path), 0o644))

        threading.Thread(target=poll, daemon=True).start()
        """,
        step="pending_steps.append(step)",
        end="while not (output_directory / f'mark_199_{comm.rank}').exists(): time.sleep(0.1)",
    )
    assert_survives_reclaim(sandbox, error_pattern="thread")


def test_k11_link_to_input_file(sandbox):
    (sandbox.current_directory / "grid.txt").write_text("grid")
    sandbox.write_program(
        setup="""
        if comm.rank == 0:
            (output_directory / "grid.txt").symlink_to(os.path.abspath("grid.txt"))
        """,
        step_count=10,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher(), expected)


def test_standard_output_redirected_to_outside_log_has_each_line_once(sandbox):
    sandbox.write_program(
        setup=DELAY_SETUP
        + "os.dup2(os.open(f'{comm.rank}.log', os.O_WRONLY | os.O_APPEND | os.O_CREAT), 1)",
        step="delay_rank_one(step); comm.Barrier(); print(step)",
    )
    assert_survives_node_loss(sandbox)
    for rank in range(2):
        lines = (sandbox.current_directory / f"{rank}.log").read_text().split()
        assert lines == list(map(str, range(200)))


def test_steps_write_netcdf_snapshots_to_a_temporary_directory(sandbox):
    """In a rehearsal HDF5 reads each file before it creates it, long after the step."""
    sandbox.write_program(
        setup="import glob, tempfile, xarray; directory = tempfile.TemporaryDirectory()",
        step="""
        if step % 4 == 3:
            xarray.Dataset({"u": ("x", state["u"])}).to_netcdf(f"{directory.name}/{step:03}.nc")
        """,
        end="""
        paths = sorted(glob.glob(f"{directory.name}/*.nc"))
        records = [xarray.load_dataset(path).u.values for path in paths]
        np.save(output_directory / f"history_{comm.rank}.npy", records)
        """,
    )
    assert_survives_reclaim(sandbox)


@pytest.mark.parametrize("file", ["tempfile.TemporaryFile()", "tempfile.mkdtemp() + '/history'"])
@pytest.mark.parametrize("item_count", [200, 3_000_000])
def test_history_in_a_mapped_temporary_file_survives_a_reclaim(sandbox, file, item_count):
    sandbox.write_program(
        setup=f"import tempfile; history = np.memmap({file}, 'f8', 'w+', shape={item_count})",
        step='history[step] = state["u"][0]',
        end='np.save(output_directory / f"history_{comm.rank}.npy", np.array(history[:200]))',
    )
    assert_survives_reclaim(sandbox)


def test_rank_may_write_a_file_between_the_reads_of_two_others(sandbox):
    (sandbox.current_directory / "status").write_text("0")
    sandbox.write_program(
        step="""
        if step == 2 * comm.rank:
            np.savetxt("status", [1]) if comm.rank == 1 else print(np.loadtxt("status"))
        """,
        step_count=6,
    )
    expected = sandbox.run_reference(3)
    sandbox.assert_output(sandbox.start_launcher("--nodes", 3, "--spares", 0), expected)


def test_forked_worker_runs_the_inherited_handler_of_sigterm(sandbox):
    sandbox.write_program(
        setup="""
        import multiprocessing, pathlib, signal
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
        worker = multiprocessing.get_context("fork").Process(target=os.read, args=(os.pipe()[0], 1))
        worker.start()
        while "pipe" not in pathlib.Path(f"/proc/{worker.pid}/wchan").read_text():
            time.sleep(0.01)
        worker.terminate()
        worker.join(30)
        worker.kill()
        assert worker.exitcode == 3
        """,
        step_count=2,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher("--spares", 0), expected)


def test_forked_child_has_the_built_in_exit(sandbox):
    """In a Python function, a signal handler's exception could prevent the exit."""
    sandbox.write_program(
        setup="""
        if not (pid := os.fork()):
            os._exit(hasattr(os._exit, "__code__"))
        assert os.waitpid(pid, 0)[1] == 0
        """,
        step_count=2,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher("--spares", 0), expected)
