"""Runs pytest while it suspends the tests' processes at random, to find tests that need speed.

Usage: python -m tests.harness.stalls -n 4 tests/faults

A test that suspends a process itself may find it resumed, so check the report of each failure.
"""

import random
import signal
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil

from tests.harness.commands import list_children, list_process_tree, send_signal

STALL_SECONDS = (1, 3)
GAP_SECONDS = (0, 8)
WHOLE_TREE_PROBABILITY = 0.25


def can_suspend(process):
    """A traced process would not stop, and a stopped one must not be resumed."""
    with suppress(OSError):
        status = Path(f"/proc/{process.pid}/status").read_text()
        return "TracerPid:\t0\n" in status and "State:\tT" not in status
    return False


def stall_repeatedly(worker, is_finished):
    """Suspend one process of the tree of `worker`, or all of them."""
    while not is_finished.wait(random.uniform(*GAP_SECONDS)):
        processes = list(filter(can_suspend, list_process_tree(worker)))
        if processes and random.random() > WHOLE_TREE_PROBABILITY:
            processes = [random.choice(processes)]
        send_signal(processes, signal.SIGSTOP)
        is_finished.wait(random.uniform(*STALL_SECONDS))
        send_signal(processes, signal.SIGCONT)


def main():
    controller = psutil.Popen([sys.executable, "-m", "pytest", *sys.argv[1:]])
    workers, is_finished = set(), threading.Event()
    try:
        while controller.poll() is None:
            for worker in set(list_children(controller)) - workers:
                workers.add(worker)
                threading.Thread(target=stall_repeatedly, args=(worker, is_finished)).start()
            time.sleep(1)
    finally:
        is_finished.set()
    return controller.returncode


if __name__ == "__main__":
    sys.exit(main())
