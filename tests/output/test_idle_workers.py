"""A forked worker that runs in the output directory, and waits for its next request."""

import multiprocessing
import os
import threading

import pytest

from tideover.errors import ProgramError
from tideover.output import background_writers


@pytest.mark.xfail(reason="K11: a child with threads is at work", raises=ProgramError, strict=True)
def test_idle_worker_with_a_thread_is_not_awaited(tmp_path, monkeypatch):
    monkeypatch.setattr(background_writers, "TIMEOUT_SECONDS", 0.5)
    context = multiprocessing.get_context("fork")
    requests, has_started = context.SimpleQueue(), context.Event()

    def serve_requests():
        os.chdir(tmp_path)
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        has_started.set()
        requests.get()

    (worker := context.Process(target=serve_requests, daemon=True)).start()
    try:
        has_started.wait()
        background_writers.wait_for_background_writers(tmp_path)
    finally:
        worker.kill()
        worker.join()
