import queue
import subprocess
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest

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
