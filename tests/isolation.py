"""Runs a test that is marked `isolated` in a new interpreter, and kills whatever it leaves.

A fork of a pytest-xdist worker inherits the locks of its other threads and the pipes to the
controller, and a worker's exit joins the children and feeder threads of `multiprocessing`.
pytest-timeout bounds neither that exit nor the wait for the end of those pipes.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time

import pytest

CHILD_VARIABLE = "IS_ISOLATED_TEST"
TIMEOUT_SECONDS = 240
# `os._exit` skips the exit handlers, which join threads and children.
SOURCE = "import os, sys, pytest; os._exit(pytest.main(sys.argv[1:]))"


def run_isolated_test(item):
    """The child's process group is killed before the child is reaped, so its id is not reused."""
    # `tmp_path` may be too long for the path of a manager's socket.
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as log_file:
        options = ["-q", "-n0", "--runxfail", "-pno:cacheprovider"]
        process = subprocess.Popen(
            [sys.executable, "-uc", SOURCE, *options, f"{item.path}::{item.name}"],
            cwd=item.config.rootpath,
            env=os.environ | {CHILD_VARIABLE: "1", "PYTEST_ADDOPTS": "", "TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            process_group=0,
        )
        deadline, flags = time.monotonic() + TIMEOUT_SECONDS, os.WEXITED | os.WNOHANG | os.WNOWAIT
        try:
            while not os.waitid(os.P_PID, process.pid, flags) and time.monotonic() < deadline:
                time.sleep(0.02)
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        if process.returncode:
            log_file.seek(0)
            output = log_file.read().decode(errors="replace")
            pytest.fail(f"exit code {process.returncode}\n{output}", pytrace=False)
