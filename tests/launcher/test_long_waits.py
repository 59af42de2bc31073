"""The launcher names each wait that has no timeout."""

import asyncio
import contextlib
import os
import queue
import signal
import threading

import pytest

from tests.harness.commands import TIMEOUT_SECONDS
from tideover.launcher.display import Display
from tideover.launcher.helper_process import HelperProcess
from tideover.support import console


@pytest.fixture
def messages(monkeypatch):
    monkeypatch.setattr(console, "LONG_WAIT_SECONDS", 0)
    monkeypatch.setattr(console, "print_message", (items := queue.SimpleQueue()).put)
    return items


def test_wait_for_a_suspended_helper_names_its_pid(messages):
    process = HelperProcess("tideover.launcher.store_process", {})
    os.kill(process.pid, signal.SIGSTOP)
    (thread := threading.Thread(target=asyncio.run, args=[process.close()])).start()
    try:
        assert f"process {process.pid} to clean up" in messages.get(timeout=TIMEOUT_SECONDS)
    finally:
        os.kill(process.pid, signal.SIGKILL)
        thread.join()
        process.discard_if_unused()


def test_wait_for_the_reader_of_standard_output_is_named(messages):
    reader, writer = os.pipe()
    display = Display(writer)
    display.show_output(bytes(1 << 22))
    (thread := threading.Thread(target=display.close)).start()
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, writer)
        stack.callback(thread.join)
        stack.callback(os.close, reader)
        assert "the reader of standard output" in messages.get(timeout=TIMEOUT_SECONDS)
