"""Every rank's rehearsals run, and find what no checkpoint holds."""

from textwrap import dedent

import pytest

from tests.sandbox.fault_runs import assert_finishes_without_faults
from tideover.rank.rehearsal.rehearsal import _Result
from tideover.rank.rehearsal.replica import Report

COUNTER_SETUP = """
import ctypes
libc = ctypes.CDLL(None)

def count_call():
    count = ctypes.c_int.in_dll(libc, "optind")  # No checkpoint holds the C library's data.
    count.value += 1
    return count.value
"""
# Set-up code, and a step that computes `value` in another thread.
THREADED_STEPS = {
    "new_thread": (
        "import threading",
        """
        values = []
        thread = threading.Thread(target=lambda: values.append(count_call()))
        thread.start()
        thread.join()
        value = values[0]
        """,
    ),
    "pool": (
        "from concurrent.futures import ThreadPoolExecutor\npool = ThreadPoolExecutor(1)",
        "value = pool.submit(count_call).result()",
    ),
    "queue_worker": (
        """
        import queue, threading
        tasks, results = queue.Queue(), queue.Queue()

        def run_tasks():
            while True:
                results.put(tasks.get()())

        threading.Thread(target=run_tasks, daemon=True).start()
        """,
        "tasks.put(count_call)\nvalue = results.get()",
    ),
}
# Set-up code, and a step that writes `value` to `path`.
WRITING_STEPS = {
    "open_log": ('log = open(path, "w")', "print(value, file=log)"),
    "appended_log": ("", 'with open(path, "a") as log:\n    print(value, file=log)'),
    "renamed_file": (
        "import uuid",
        """
        (part := output_directory / uuid.uuid4().hex).write_text(str(value))
        part.replace(path)
        """,
    ),
    "netcdf": (
        """
        import netCDF4
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("time", None)
            file.createVariable("value", "f8", ("time",))
        """,
        """
        with netCDF4.Dataset(path, "a") as file:
            file["value"][len(file["value"])] = value
        """,
    ),
}


def remove_allreduce(sandbox):
    """Let the ranks of model.py drift apart."""
    path = sandbox.current_directory / "model.py"
    path.write_text(path.read_text().replace("comm.allreduce(step % 7)", "1"))


def assert_hidden_state_is_found(sandbox, *options):
    launcher = sandbox.start_launcher("--spares", 0, *options)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "not in the state" in launcher.stderr_path.read_text()
    assert "is incomplete" not in launcher.stderr_path.read_text()


def test_hidden_state_is_found_on_rank_that_lags_behind_its_neighbour(sandbox):
    """Rank 1 ends each step with the message of the next step in its queue."""
    sandbox.step_seconds = 0
    sandbox.write_program(
        setup=COUNTER_SETUP,
        step="""
        if comm.rank == 0:
            comm.send(step, 1)
            time.sleep(0.001)
        else:
            time.sleep(0.05)
            state["u"] += comm.recv(source=0) + count_call()
            comm.Iprobe(0, tag=1)
        """,
    )
    remove_allreduce(sandbox)
    assert_hidden_state_is_found(sandbox)


def test_rehearsal_finds_hidden_state_despite_early_message(sandbox):
    """Rank 0 sends its next message while rank 1 waits for the slower rank 2."""
    sandbox.step_seconds = 0
    sandbox.write_program(
        setup=COUNTER_SETUP,
        step="""
        if comm.rank == 1:
            comm.send(step, dest=0)
            comm.send(step, dest=2)
            state["u"] += comm.recv(source=0) + comm.recv(source=2) + count_call()
        else:
            time.sleep(0.02 * comm.rank)
            state["u"] += comm.sendrecv(step, dest=1, source=1)
        """,
    )
    remove_allreduce(sandbox)
    assert_hidden_state_is_found(sandbox, "--nodes", 3)


def test_rehearsal_memory_is_bounded_by_state_size(sandbox):
    """A step makes 60 transposes of an 8 MiB state, so each rank receives 480 MiB in it."""
    sandbox.write_program(
        setup="""
        import resource

        state["field"], transposed = np.ones(1 << 20), np.empty(1 << 20)
        """,
        step="""
        for _ in range(60):
            comm.Alltoall(state["field"], transposed)
            state["field"][:] = transposed
        """,
        end="""
        if comm.rank == 0:
            print("peak_mebibytes", resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10)
        """,
        step_count=8,
    )
    expected = sandbox.run_reference()
    launcher = sandbox.start_launcher("--spares", 0)
    sandbox.assert_output(launcher, expected)
    reference_peak, peak = (
        int(command.stdout_path.read_text().split()[-1]) for command in sandbox.commands[:2]
    )
    assert peak <= reference_peak + 200
    assert "a step receives more than 128 MiB" in launcher.stderr_path.read_text()


def test_rehearsal_replays_steps_that_write_netcdf(sandbox):
    sandbox.write_program(
        setup=COUNTER_SETUP + "import netCDF4",
        step="""
        with netCDF4.Dataset(output_directory / f"latest_{comm.rank}.nc", "w") as file:
            file.createDimension("x", 4)
            file.createVariable("u", "f8", ("x",))[:] = state["u"]
        state["u"] += count_call()
        """,
    )
    assert_hidden_state_is_found(sandbox)


@pytest.mark.parametrize("name", THREADED_STEPS)
def test_rehearsal_replays_steps_that_use_threads(sandbox, name):
    setup, step = map(dedent, THREADED_STEPS[name])
    sandbox.write_program(setup=COUNTER_SETUP + setup, step=f'{step}\nstate["u"] += value')
    assert_hidden_state_is_found(sandbox)


def write_output_program(sandbox, name, value, step_count=200):
    setup, step = map(dedent, WRITING_STEPS[name])
    sandbox.write_program(
        setup=f'{COUNTER_SETUP}path = output_directory / f"history_{{comm.rank}}"\n{setup}',
        step=f"value = {value}\n{step}",
        step_count=step_count,
    )


@pytest.mark.parametrize("name", WRITING_STEPS)
def test_rehearsal_finds_hidden_state_that_reaches_only_output(sandbox, name):
    write_output_program(sandbox, name, "count_call()")
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "wrote other bytes to the output file 'history_" in launcher.stderr_path.read_text()


def test_output_that_depends_on_clock_is_not_compared(sandbox):
    """The day is the same in all replicas but the one with distorted clocks."""
    write_output_program(sandbox, "open_log", 'time.strftime("%F"), count_call()', step_count=60)
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 0, launcher.describe_result()
    assert "is incomplete" not in launcher.stderr_path.read_text()


def test_replica_that_waits_for_missing_thread_is_reported(sandbox):
    sandbox.write_program(
        setup="""
        import threading
        barrier = threading.Barrier(2)

        def meet_main_thread():
            while True:
                barrier.wait()

        threading.Thread(target=meet_main_thread, daemon=True).start()
        """,
        step="barrier.wait()",
        step_count=8,
    )
    assert_finishes_without_faults(sandbox)
    assert "a step waited for a thread" in sandbox.commands[1].stderr_path.read_text()


def test_rehearsal_respects_memory_limit_of_control_group(sandbox):
    """The ranks read a control group that has 100 MB free, and each has a state of 64 MiB."""
    root = sandbox.root / "cgroup"
    root.mkdir()
    files = {"membership": "0::/", "memory.max": 10**9, "memory.current": 9 * 10**8}
    for name, content in (files | {"memory.stat": ""}).items():
        (root / name).write_text(str(content))
    sandbox.write_program(
        setup=f"""
        import pathlib, tideover.memory
        tideover.memory.CGROUP_ROOT = pathlib.Path("{root}")
        tideover.memory.MEMBERSHIP_FILE = pathlib.Path("{root}/membership")
        state["field"] = np.ones(8 << 20)
        """,
        step_count=8,
    )
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 0, launcher.describe_result()
    assert "too little memory is free" in launcher.stderr_path.read_text()


def test_difference_that_does_not_recur_stops_job(sandbox):
    """Only the first rehearsal has the change between its fork and its piece."""
    sandbox.write_program(
        setup=COUNTER_SETUP,
        step="""
        if step == 2:
            count_call()
        state["u"] += ctypes.c_int.in_dll(libc, "optind").value
        """,
    )
    assert_hidden_state_is_found(sandbox)


def test_control_that_equals_rank_by_chance_proves_nothing():
    """The rank ran on between the two replays, and changed the output file that they read."""
    expected, control = Report(states=[{"u": 1}]), Report(states=[{"u": 1}])
    restored = Report(states=[{"u": 2}], has_read_output=True)
    result = _Result(4, expected, restored, [control], False, 0.0, is_blocking=False)
    assert not result.is_due_to_restore()
    assert result._replace(is_blocking=True).is_due_to_restore()


def test_step_that_reads_back_its_output_is_not_refused(sandbox):
    sandbox.write_program(
        setup='path = output_directory / f"sum_{comm.rank}.npy"\nnp.save(path, 0)',
        step='np.save(path, np.load(path) + 1)\nstate["u"] += np.load(path) % 2',
    )
    assert_finishes_without_faults(sandbox)


def test_difference_from_later_output_is_not_fatal_without_control(sandbox):
    """The first replica raises, the second differs, and those with a control equal the rank."""
    sandbox.write_program(
        setup="""
        path = output_directory / f"count_{comm.rank}.npy"
        np.save(path, 0)
        forks = []
        os.register_at_fork(before=lambda: forks.append(None))
        """,
        step="""
        lead = np.load(path) - step
        np.save(path, step + 1)
        assert len(forks) > 2 or lead == 0
        state["u"] += lead * (len(forks) == 3)
        """,
    )
    assert_finishes_without_faults(sandbox)


def test_log_that_library_reopens_with_another_descriptor_is_not_refused(sandbox):
    sandbox.write_program(
        setup="""
        import logging
        path = output_directory / f"{comm.rank}.log"
        logging.root.addHandler(logging.FileHandler(path))
        """,
        step="""
        descriptor = os.dup2(logging.root.handlers[0].stream.fileno(), 500 + step)
        logging.warning("before step %d", step)
        logging.root.handlers[0].setStream(open(descriptor, "a")).close()
        np.save(output_directory / f"latest_{comm.rank}.npy", step)
        """,
        step_count=60,
    )
    assert_finishes_without_faults(sandbox)
