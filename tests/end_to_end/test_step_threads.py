"""Daemon threads that a step starts."""

import argparse
import logging
import os
import queue
import threading
import time

import pytest

from tests.sandbox import harness
from tests.sandbox.fault_runs import assert_survives_reclaim
from tests.sandbox.harness import wait_until
from tideover.output import polling_threads
from tideover.output.worker_activity import (
    Activity,
    get_activity,
    is_in_endless_loop,
    is_in_timer_loop,
    polls_for_items,
    polls_for_requests,
)


def test_thread_that_sleeps_in_a_loop_before_it_writes_is_awaited(sandbox):
    sandbox.write_program(
        setup="""
        import threading

        def write_mark(step):
            deadline = time.monotonic() + 25 * float(sys.argv[1])
            while time.monotonic() < deadline:
                time.sleep(0.3)
            (output_directory / f"mark_{step}_{comm.rank}").write_text(str(step))
        """,
        step="""
        if step % 5 == 0:
            threading.Thread(target=write_mark, args=[step], daemon=True).start()
        """,
        end="time.sleep(2)",
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_thread_that_only_prints_until_a_flag_changes_is_a_timer():
    flags = [True]

    def report_progress():
        while flags:
            print("alive")
            time.sleep(0.1)

    (thread := threading.Thread(target=report_progress, daemon=True)).start()
    try:
        assert wait_until(lambda: is_in_endless_loop(thread), timeout_seconds=20)
    finally:
        flags.clear()
        thread.join()


def test_thread_that_prints_and_moves_files_is_no_timer(tmp_path):
    is_released, paths = threading.Event(), [tmp_path / "frame"]
    paths[0].touch()

    def archive_files():
        for path in paths:
            is_released.wait()
            os.replace(path, f"{path}.old")
            print("archived")

    (thread := threading.Thread(target=archive_files, daemon=True)).start()
    try:
        assert wait_until(lambda: is_in_timer_loop(thread))
        assert not is_in_endless_loop(thread)
    finally:
        is_released.set()
        thread.join()


def test_thread_whose_helper_takes_the_items_polls():
    has_started, is_released = threading.Event(), threading.Event()

    class Writer(threading.Thread):
        tasks = queue.Queue()

        def run(self):
            has_started.set()
            while not is_released.wait():
                if not self.tasks.empty():
                    self.handle_task()

        def handle_task(self):
            self.tasks.get()

    (thread := Writer(daemon=True)).start()
    try:
        has_started.wait()
        assert polls_for_items(thread)
    finally:
        is_released.set()
        thread.join()


@pytest.mark.parametrize("target", ["path", "none", "logger"])
def test_thread_that_polls_a_flag_is_awaited_if_it_can_write_output(tmp_path, target):
    flags, logger = {"is_running": True}, logging.Logger("results")
    logger.addHandler(logging.FileHandler(tmp_path / "log", delay=True))
    destination = {"path": tmp_path / "log", "logger": logger}.get(target)

    def poll():
        while flags["is_running"]:
            if flags.get("is_due"):
                print(destination)
            time.sleep(0.1)

    (thread := threading.Thread(target=poll, daemon=True)).start()
    try:
        assert wait_until(lambda: get_activity(thread) is Activity.SLEEPING)
        is_awaited = wait_until(lambda: polls_for_requests(thread, tmp_path), timeout_seconds=2)
        assert bool(is_awaited) == (target != "none")
    finally:
        flags["is_running"] = False
        thread.join()


def test_watchdog_that_reads_no_variable_of_the_steps_is_not_awaited(tmp_path):
    def watch_load():
        while not (tmp_path / "end").exists():
            if os.getloadavg()[0] < 0:
                (tmp_path / "warning").touch()
            time.sleep(0.1)

    (thread := threading.Thread(target=watch_load, daemon=True)).start()
    try:
        assert wait_until(lambda: get_activity(thread) is Activity.SLEEPING)
        assert not polls_for_requests(thread, tmp_path)
    finally:
        (tmp_path / "end").touch()
        thread.join()


@pytest.mark.parametrize("shared", [argparse.Namespace(), type("Shared", (), {}), harness])
def test_thread_that_polls_an_attribute_is_awaited(tmp_path, shared):
    def poll():
        while not (tmp_path / "end").exists():
            if getattr(shared, "request", None):
                (tmp_path / "result").touch()
            time.sleep(0.1)

    (thread := threading.Thread(target=poll, daemon=True)).start()
    try:
        assert wait_until(lambda: get_activity(thread) is Activity.SLEEPING)
        assert wait_until(lambda: polls_for_requests(thread, tmp_path), timeout_seconds=5)
    finally:
        (tmp_path / "end").touch()
        thread.join()


def test_watchdog_with_a_stop_event_is_awaited_only_once(tmp_path, monkeypatch):
    finished = threading.Event()

    def watch_load():
        while not finished.is_set():
            if os.getloadavg()[0] < 0:
                (tmp_path / "warning").touch()
            time.sleep(0.1)

    (thread := threading.Thread(target=watch_load, daemon=True)).start()
    try:
        assert wait_until(lambda: is_wait_skipped(thread, tmp_path, monkeypatch))
    finally:
        finished.set()
        thread.join()


def is_wait_skipped(thread, directory, monkeypatch):
    """Return whether a checkpoint goes on without waiting for a sleep of the polling `thread`."""
    awaited_threads, identify_sleep = [], polling_threads._identify_sleep
    is_polling = polls_for_requests(thread, directory)
    with monkeypatch.context() as patch:
        patch.setattr(
            polling_threads,
            "_identify_sleep",
            lambda item: awaited_threads.append(item) or identify_sleep(item),
        )
        polling_threads.wait_for_polling_threads(directory)
    return is_polling and thread not in awaited_threads


def test_thread_that_was_idle_is_awaited_after_a_request(tmp_path, monkeypatch):
    shared = argparse.Namespace(is_running=True, is_due=False)

    def poll():
        while shared.is_running:
            if shared.is_due:
                shared.is_due = False
                time.sleep(0.3)
                (tmp_path / "result").write_text("data")
            time.sleep(0.05)

    (thread := threading.Thread(target=poll, daemon=True)).start()
    try:
        for is_taken in (False, True):
            assert wait_until(lambda: is_wait_skipped(thread, tmp_path, monkeypatch))
            shared.is_due = True
            assert not is_taken or wait_until(lambda: not shared.is_due)
            polling_threads.wait_for_polling_threads(tmp_path)
            (tmp_path / "result").unlink()
    finally:
        shared.is_running = False
        thread.join()


@pytest.mark.xfail(reason="K11: a thread that outlasts the timeout is a timer", strict=False)
def test_polling_thread_with_a_long_period_is_awaited(tmp_path, monkeypatch):
    monkeypatch.setattr(polling_threads, "_TIMEOUT_SECONDS", 0.1)
    requests, log = ["data"], (tmp_path / "log").open("wb", 0)

    def poll():
        while requests:
            text = requests.pop()
            time.sleep(3)
            log.write(text.encode())

    (thread := threading.Thread(target=poll, daemon=True)).start()
    try:
        wait_until(lambda: not requests)
        polling_threads.wait_for_polling_threads(tmp_path)
        assert (tmp_path / "log").read_text() == "data"
    finally:
        thread.join()
        log.close()


@pytest.mark.xfail(reason="K11: a changed variable may be a request", strict=True)
def test_watchdog_that_reads_the_progress_is_awaited_only_once(tmp_path, monkeypatch):
    shared = argparse.Namespace(is_running=True, step=0)

    def watch_progress():
        while shared.is_running:
            if shared.step < 0:
                (tmp_path / "warning").touch()
            time.sleep(0.05)

    (thread := threading.Thread(target=watch_progress, daemon=True)).start()
    try:
        wait_until(lambda: is_wait_skipped(thread, tmp_path, monkeypatch))
        shared.step = 1
        assert is_wait_skipped(thread, tmp_path, monkeypatch)
    finally:
        shared.is_running = False
        thread.join()


def test_thread_that_polls_a_pipe_is_always_awaited(tmp_path, monkeypatch):
    finished, (reader, writer) = threading.Event(), os.pipe()

    def copy_lines():
        while not finished.is_set():
            if data := os.read(reader, 1024):
                (tmp_path / "log").write_bytes(data)
            time.sleep(0.05)

    os.close(writer)
    (thread := threading.Thread(target=copy_lines, daemon=True)).start()
    try:
        assert wait_until(lambda: polls_for_requests(thread, tmp_path))
        assert not any(is_wait_skipped(thread, tmp_path, monkeypatch) for _ in range(5))
    finally:
        finished.set()
        thread.join()
        os.close(reader)
