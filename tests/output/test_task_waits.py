"""A background writer that waits for a child process or for a pool's task is still at work."""

import contextlib
import itertools
import multiprocessing
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

import psutil
import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim
from tests.sandbox.harness import wait_until
from tideover.errors import ProgramError
from tideover.output import background_writers
from tideover.output.background_writers import measure_cpu_seconds, wait_for_background_writers
from tideover.output.worker_activity import Activity, get_activity, get_process_activity
from tideover.rank.outside import worker_processes

pytestmark = pytest.mark.isolated

CONTEXT = multiprocessing.get_context("fork")
IS_OPEN = pytest.mark.xfail(reason="OUT-9", raises=pytest.fail.Exception)


@pytest.fixture(autouse=True)
def workers(monkeypatch):
    workers = background_writers.DaemonWorkers()
    workers.start_setup()
    monkeypatch.setattr(background_writers, "daemon_workers", workers)
    monkeypatch.setattr(background_writers, "TIMEOUT_SECONDS", 0.5)
    monkeypatch.setattr(background_writers, "measure_cpu_seconds", lambda _: 0.0)
    return workers


@contextlib.contextmanager
def start_waiting_thread(kind, *, is_daemon):
    future, (read_descriptor, write_descriptor) = Future(), os.pipe()
    target = {
        "future": future.result,
        "run": lambda: subprocess.run("cat", stdin=read_descriptor, capture_output=True),
        "check_output": lambda: subprocess.check_output("cat", stdin=read_descriptor),
    }[kind]
    thread = threading.Thread(target=lambda: target(), name="writer", daemon=is_daemon)
    thread.start()
    try:
        wait_until(lambda: get_activity(thread) is Activity.AWAITING_TASK, period_seconds=0.01)
        yield
    finally:
        future.set_result(None)
        os.close(write_descriptor)
        thread.join()
        os.close(read_descriptor)


@pytest.mark.parametrize("is_daemon", [False, True])
@pytest.mark.parametrize("kind", ["future", "run", "check_output"])
def test_thread_that_waits_for_task_is_awaited(tmp_path, kind, is_daemon):
    with (
        start_waiting_thread(kind, is_daemon=is_daemon),
        pytest.raises(ProgramError, match="'writer' is still at work"),
    ):
        wait_for_background_writers(tmp_path)


def test_daemon_thread_of_setup_that_runs_server_is_accepted(tmp_path, workers):
    with start_waiting_thread("run", is_daemon=True):
        workers.finish_setup()
        wait_for_background_writers(tmp_path)


def wait_for_child(child_pid):
    with subprocess.Popen(["sleep", "1000"], stdout=subprocess.PIPE) as child:
        child_pid.value = child.pid
        child.communicate()


def wait_for_pool(child_pid):
    future = ThreadPoolExecutor(1).submit(time.sleep, 1000)
    child_pid.value = -1
    future.result()


def sleep_before_first_write(child_pid):
    child_pid.value = -1
    time.sleep(1000)


@pytest.mark.parametrize(
    ("target", "is_from_setup"),
    [
        (wait_for_child, False),
        pytest.param(wait_for_pool, False, marks=IS_OPEN),
        pytest.param(sleep_before_first_write, True, marks=IS_OPEN),
    ],
)
def test_process_in_unfinished_task_is_awaited(tmp_path, workers, target, is_from_setup):
    child_pid = CONTEXT.RawValue("i")
    process = CONTEXT.Process(target=target, args=[child_pid], name="writer")
    process.start()
    try:
        wait_until(lambda: child_pid.value and get_process_activity(process.pid) != Activity.BUSY)
        if is_from_setup:
            workers.finish_setup()
        with pytest.raises(ProgramError, match="'writer' is still at work"):
            wait_for_background_writers(tmp_path)
    finally:
        if child_pid.value > 0:
            psutil.Process(child_pid.value).kill()
        process.kill()
        process.join()


def test_worker_process_that_waits_for_its_pool_survives_reclaim(sandbox):
    setup = """
        import multiprocessing
        from concurrent.futures import ThreadPoolExecutor
        def write_files():
            with ThreadPoolExecutor(1) as pool:
                for step in iter(requests.get, None):
                    pool.submit(time.sleep, 15 * float(sys.argv[1])).result()
                    np.save(output_directory / f"{comm.rank}_{step}", step)
        requests = multiprocessing.SimpleQueue()
        writer = multiprocessing.get_context("fork").Process(target=write_files)
        writer.start()
        """
    step = "if step % 10 == 0: requests.put(step)"
    sandbox.write_program(setup=setup, step=step, end="requests.put(None)\nwriter.join()")
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_answers_of_worker_process_are_no_progress(monkeypatch, workers):
    """Each answer uses more CPU time than a writer needs for progress."""

    def get_slow_activity(*_):
        start_seconds = time.thread_time()
        while time.thread_time() - start_seconds < 2 * background_writers.MIN_CPU_SECONDS:
            pass
        return Activity.AWAITING_TASK

    def describe_writer():
        assert next(poll_counts) < 4, "the wait continues without progress"
        return workers.describe_worker()

    poll_counts = itertools.count()
    monkeypatch.setattr(background_writers, "TIMEOUT_SECONDS", -1)
    monkeypatch.setattr(background_writers, "measure_cpu_seconds", measure_cpu_seconds)
    monkeypatch.setattr(workers, "exempt_timers", lambda _: False)
    monkeypatch.setattr(worker_processes, "daemon_workers", workers)
    monkeypatch.setattr(worker_processes, "is_own_module", lambda _: True)
    monkeypatch.setattr(worker_processes.WorkerVariables, "get_activity", get_slow_activity)
    monkeypatch.setattr(
        background_writers, "get_process_activity", lambda _: Activity.AWAITING_ITEM
    )
    worker_processes.connect_worker_processes()
    CONTEXT.Process(target=signal.pause, name="writer").start()
    with pytest.raises(ProgramError, match="'writer' is still at work"):
        background_writers.wait_for_writers(describe_writer)
