import itertools
import multiprocessing
import os
import queue
import re
import subprocess
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import nullcontext
from unittest.mock import Mock

import psutil
import pytest

from tests.sandbox.harness import wait_until
from tideover.errors import ProgramError
from tideover.output import background_writers
from tideover.output.background_writers import wait_for_background_writers


def write_after_delay(path):
    time.sleep(0.05)
    path.write_text("data")


@pytest.mark.parametrize("executor_class", [ThreadPoolExecutor, ProcessPoolExecutor])
def test_queued_tasks_finish_and_idle_workers_are_accepted(tmp_path, executor_class):
    with executor_class(1) as executor:
        for name in "abc":
            executor.submit(write_after_delay, tmp_path / name)
            wait_for_background_writers(tmp_path)
            assert (tmp_path / name).read_text() == "data"


def test_thread_that_serves_a_queue_finishes_its_items(tmp_path):
    paths = queue.Queue()
    thread = threading.Thread(target=lambda: list(map(write_after_delay, iter(paths.get, None))))
    thread.start()
    try:
        for name in "abc":
            paths.put(tmp_path / name)
            wait_for_background_writers(tmp_path)
            assert (tmp_path / name).read_text() == "data"
    finally:
        paths.put(None)
        thread.join()


def test_child_that_names_an_output_file_finishes(tmp_path):
    with subprocess.Popen(["sh", "-c", 'sleep 0.05; echo data > "$0"', tmp_path / "file"]):
        wait_for_background_writers(tmp_path)
        assert (tmp_path / "file").read_text() == "data\n"


def test_child_that_keeps_an_output_file_open_is_an_error(tmp_path, monkeypatch):
    monkeypatch.setattr(background_writers, "TIMEOUT_SECONDS", 0.1)
    with (
        (tmp_path / "file").open("w") as file,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file),
        pytest.raises(ProgramError, match="child process 'cat' is still at work"),
    ):
        wait_for_background_writers(tmp_path)


def test_daemon_thread_that_writes_finishes_its_items(tmp_path):
    paths = queue.Queue()
    thread = threading.Thread(
        target=lambda: [write_after_delay(path) for path in iter(paths.get, None)], daemon=True
    )
    thread.start()
    for name in "abc":
        paths.put(tmp_path / name)
        wait_for_background_writers(tmp_path)
        assert (tmp_path / name).read_text() == "data"
    paths.put(None)
    thread.join()


def test_tasks_of_a_pool_and_a_process_finish(tmp_path):
    with multiprocessing.Pool(1) as pool:
        pool.map_async(write_after_delay, [tmp_path / "a", tmp_path / "b"])
        wait_for_background_writers(tmp_path)
        assert (tmp_path / "b").read_text() == "data"
    process = multiprocessing.Process(target=write_after_delay, args=[tmp_path / "c"])
    process.start()
    wait_for_background_writers(tmp_path)
    assert (tmp_path / "c").read_text() == "data"
    process.join()


def write_after_child(path):
    subprocess.run(["sleep", "0.2"], check=True)
    path.write_text("data")


def test_process_that_waits_for_its_child_finishes_and_one_that_waits_for_work_is_left(tmp_path):
    queue = multiprocessing.Queue()
    processes = [
        multiprocessing.Process(target=write_after_child, args=[tmp_path / "a"]),
        multiprocessing.Process(target=queue.get),
    ]
    for process in processes:
        process.start()
    wait_for_background_writers(tmp_path)
    assert (tmp_path / "a").read_text() == "data"
    assert processes[1].is_alive()
    queue.put(None)
    for process in processes:
        process.join()


@pytest.fixture(autouse=True)
def workers(monkeypatch):
    workers = background_writers.DaemonWorkers()
    workers.start_setup()
    monkeypatch.setattr(background_writers, "daemon_workers", workers)
    return workers


@pytest.mark.parametrize("is_process", [False, True])
@pytest.mark.parametrize("kind", ["timer", "writer", "started by a step", "heartbeat"])
def test_endless_daemon_is_an_error_unless_it_is_a_timer(
    tmp_path, monkeypatch, workers, is_process, kind
):
    is_timer = kind == "timer" or (kind != "writer" and not is_process)
    timeout_seconds = 60 if kind == "timer" else 4
    monkeypatch.setattr(background_writers, "TIMEOUT_SECONDS", timeout_seconds if is_timer else 0.1)
    has_started, is_stopped = multiprocessing.RawValue("b"), multiprocessing.RawValue("b")

    def poll():
        if kind in ("writer", "heartbeat"):
            workers.note_write()
        has_started.value = True
        while not is_stopped.value:
            time.sleep(0.1)
            if kind == "heartbeat":
                workers.note_write()

    worker = (multiprocessing.Process if is_process else threading.Thread)(target=poll, daemon=True)
    worker.start()
    wait_until(lambda: has_started.value, period_seconds=0.01)
    if kind != "started by a step":
        workers.finish_setup()
    error = pytest.raises(ProgramError, match=re.escape(f"{worker.name!r} is still at work"))
    try:
        for _ in range(2):
            with nullcontext() if is_timer else error:
                wait_for_background_writers(tmp_path)
    finally:
        is_stopped.value = True
        worker.join()


@pytest.mark.parametrize("queue_class", [queue.Queue, queue.SimpleQueue])
def test_daemon_thread_of_setup_finishes_its_items_whatever_it_calls(
    tmp_path, workers, queue_class
):
    items, results = queue_class(), []

    def serve():
        while item := items.get():
            time.sleep(0.05)
            results.append(item)

    thread = threading.Thread(target=serve, daemon=True)
    thread.start()
    workers.finish_setup()
    wait_for_background_writers(tmp_path)
    for item in (1, 2):
        items.put(item)
        wait_for_background_writers(tmp_path)
        assert results[-1:] == [item]
    items.put(0)
    thread.join()


def test_writer_that_makes_progress_is_awaited_beyond_the_timeout(tmp_path, monkeypatch):
    cpu_seconds = itertools.count(step=1000)
    monkeypatch.setattr(background_writers, "TIMEOUT_SECONDS", 0.001)
    monkeypatch.setattr(background_writers, "measure_cpu_seconds", lambda _: next(cpu_seconds))
    threading.Thread(target=write_after_delay, args=[tmp_path / "a"]).start()
    wait_for_background_writers(tmp_path)
    assert (tmp_path / "a").read_text() == "data"


def test_helper_that_waits_for_its_next_request_is_accepted(tmp_path, monkeypatch):
    monkeypatch.setattr(background_writers, "TIMEOUT_SECONDS", 10)
    command = ["sh", "-c", "while read name; do sleep 0.05; echo data > $name; done"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, cwd=tmp_path, bufsize=0) as helper:
        for name in "ab":
            helper.stdin.write(f"{name}\n".encode())
            wait_for_background_writers(tmp_path)
            assert (tmp_path / name).read_text() == "data\n"


def test_other_ranks_are_not_examined(tmp_path, monkeypatch):
    examined_pids = []
    monkeypatch.setattr(background_writers, "list_child_pids", {-1: [-2, -3]}.get)
    monkeypatch.setattr(background_writers, "_has_own_program", examined_pids.append)
    monkeypatch.setattr(os, "waitid", Mock(side_effect=ChildProcessError))
    wait_for_background_writers(tmp_path, -1, {-2})
    assert examined_pids == [-3]


def test_exiting_child_without_a_directory_is_no_writer(tmp_path, monkeypatch):
    monkeypatch.setattr(psutil.Process, "cwd", Mock(side_effect=FileNotFoundError))
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE):
        wait_for_background_writers(tmp_path)
    psutil.Process.cwd.assert_called()


def test_idle_pool_that_inherited_an_output_file_is_accepted(tmp_path):
    context = multiprocessing.get_context("fork")
    with open(tmp_path / "log", "w"), context.Pool(1) as pool:
        result = pool.apply_async(write_after_delay, [tmp_path / "file"])
        wait_for_background_writers(tmp_path)
        assert result.ready() and (tmp_path / "file").read_text() == "data"
