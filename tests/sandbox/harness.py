"""Runs tideover jobs on loopback, through the commands beside the running interpreter.

An AssertionError is a fault of the product. A PreconditionError means that a test could not
create its scenario.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from textwrap import dedent, indent

import msgspec
import psutil

from tideover.admin.client import query_status
from tideover.errors import TideoverError
from tideover.store.location import open_store

TIDEOVER, PYTHON, MPIEXEC = (
    Path(sys.executable).with_name(name) for name in ("tideover", "python", "mpiexec")
)
# Only bounds a failing test. No assertion depends on how fast the job is.
TIMEOUT_SECONDS = 120
STEP_COUNT = 200
PROGRAM_TEMPLATE = """\
import os, sys, time
import numpy as np
import tideover
from mpi4py import MPI

job = tideover.init()
comm, output_directory = MPI.COMM_WORLD, job.output_directory
state = dict(u=np.full(4, 1.0 + comm.rank))
{setup}

def advance(state, step):
    time.sleep(float(sys.argv[1]))
    state["u"] += comm.allreduce(step % 7)
{step}

job.run(advance, state, step_count={step_count})
np.save(output_directory / f"final_{{comm.rank}}.npy", state["u"])
{end}
"""


class PreconditionError(Exception):
    """The scenario of a test did not occur, so the test has no verdict."""


def wait_until(predicate, timeout_seconds=TIMEOUT_SECONDS, period_seconds=0.1):
    """Return the first true result of `predicate`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(period_seconds)
    return None


def require_precondition(value, description):
    if not value:
        raise PreconditionError(f"precondition not met: {description}")
    return value


def send_signal(processes, signal_number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def list_process_tree(process):
    with suppress(psutil.NoSuchProcess):
        return [process, *process.children(recursive=True)]
    return []


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def assert_equal_files(actual, expected):
    names = sorted(name for name in {*actual, *expected} if actual.get(name) != expected.get(name))
    assert not names, f"exit code 0, but these output files are wrong, missing or extra: {names}"


class Command(subprocess.Popen):
    """A child process whose standard output and standard error go to files."""

    def __init__(self, arguments, log_stem, **keywords):
        self.stdout_path, self.stderr_path = Path(f"{log_stem}.out"), Path(f"{log_stem}.err")
        with self.stdout_path.open("a") as stdout, self.stderr_path.open("a") as stderr:
            streams = {"stdin": subprocess.DEVNULL, "stdout": stdout, "stderr": stderr}
            super().__init__(list(map(str, arguments)), **streams, **keywords)
        self.process = psutil.Process(self.pid)

    def has_exited(self):
        return self.poll() is not None

    def describe_result(self):
        return f"exit code {self.poll()}, standard error:\n{self.stderr_path.read_text()[-1500:]}"

    def wait_for_exit(self, timeout_seconds=TIMEOUT_SECONDS):
        has_exited = wait_until(self.has_exited, timeout_seconds)
        assert has_exited, f"no exit within {timeout_seconds:g} s; {self.describe_result()}"
        return self.returncode


class Sandbox:
    """One job with its own current directory, store and token. It signals only its descendants."""

    def __init__(self, root):
        self.root, self.current_directory, self.store = root, root / "current", root / "store"
        for name in ("current", "home", "logs", "tmp"):
            (root / name).mkdir()
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("TIDEOVER_", "XDG_", "GIT_", "PYTEST_"))
        }
        self.environment.update(
            HOME=str(root / "home"), TMPDIR=str(root / "tmp"), TIDEOVER_TOKEN=os.urandom(16).hex()
        )
        self.commands, self.job_commands, self.known_processes = [], [], set()
        self.step_seconds = 0.04

    def write_program(self, setup="", step="", end="", step_count=STEP_COUNT):
        """Write model.py from PROGRAM_TEMPLATE, with code for set-up, each step and the end."""
        step = indent(dedent(step), "    ")
        source = PROGRAM_TEMPLATE.format(
            setup=dedent(setup), step=step, end=dedent(end), step_count=step_count
        )
        (self.current_directory / "model.py").write_text(source)

    def start_command(self, *arguments, directory=None):
        log_stem = self.root / "logs" / str(len(self.commands))
        directory = directory or self.current_directory
        self.commands.append(
            Command(arguments, log_stem, cwd=directory, env=self.environment, process_group=0)
        )
        return self.commands[-1]

    def run_tideover(self, name, *options):
        command = self.start_command(
            TIDEOVER, name, "--store", self.store, "--job", "job", *options
        )
        command.wait_for_exit()
        return command

    def run_reference(self, rank_count=2):
        """Run a copy of the current directory under mpiexec, and return its output files."""
        directory = shutil.copytree(self.current_directory, self.root / "reference")
        arguments = (MPIEXEC, "-n", rank_count, PYTHON, "model.py", 0.003)
        command = self.start_command(*arguments, directory=directory)
        has_succeeded = wait_until(command.has_exited) and command.returncode == 0
        require_precondition(has_succeeded, f"mpiexec succeeds; {command.describe_result()}")
        return require_precondition(read_files(directory / "output"), "mpiexec writes output")

    def _start_job(self, name, *options, prefix=(), directory=None):
        arguments = (*prefix, TIDEOVER, name, "--store", self.store, "--job", "job", *options)
        command = self.start_command(*arguments, "model.py", self.step_seconds, directory=directory)
        self.job_commands = [item for item in self.job_commands if not item.has_exited()]
        self.job_commands.append(command)
        return command

    def start_launcher(self, *options):
        return self._start_job("run", "--summary", self.root / "summary.json", *options)

    def start_agent(self, *options, **keywords):
        name = f"host{len(self.commands)}"
        identity = ("--listen", "127.0.0.1:0", "--node-id", name, "--failure-domain", name)
        return self._start_job("agent", *identity, *options, **keywords)

    def get_status(self):
        command = self.run_tideover("status", "--json")
        return {"nodes": []} if command.returncode else json.loads(command.stdout_path.read_text())

    def query_coordinator(self):
        """Like `get_status`, whose new process can take as long as the job on a busy machine."""
        status = None
        with suppress(TideoverError):  # The launcher has yet to create the job.
            store = open_store(str(self.store), "job")
            status = query_status(store, self.environment["TIDEOVER_TOKEN"])
        return json.loads(msgspec.json.encode(status)) if status else {"nodes": []}

    def wait_for_status(self, predicate, timeout_seconds=TIMEOUT_SECONDS, get_status=None):
        """Return the first status that satisfies `predicate`, or None on a timeout or job exit."""
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline and not all(map(Command.has_exited, self.job_commands)):
            if predicate(status := (get_status or self.get_status)()):
                return status
            time.sleep(0.1)
        return None

    def wait_for_step(self, step, field="step", get_status=None):
        """Return a status whose `field` is at least `step`, or None if the job exits before."""
        status = self.wait_for_status(
            lambda item: item["nodes"] and (item[field] or 0) >= step, get_status=get_status
        )
        command = self.job_commands[0]
        assert status or command.has_exited(), f"{field} < {step}; {command.describe_result()}"
        return status

    def list_own_processes(self):
        for command in self.commands:
            if not command.has_exited():
                self.known_processes.update(list_process_tree(command.process))
        return [process for process in self.known_processes if process.is_running()]

    def list_node_processes(self, node):
        """Return the agent of a node from the status, followed by its descendants."""
        agents = [process for process in self.list_own_processes() if process.pid == node["pid"]]
        return list_process_tree(agents[0]) if agents else []

    def reclaim_node(self, status, rank=0):
        """Send a notice to the node that runs `rank` according to `status`."""
        for node in status["nodes"]:
            if rank in node["ranks"]:
                send_signal(self.list_node_processes(node)[:1], signal.SIGTERM)

    def run_with_reclaim(self, *options, step=40, rank=0, before_notice=None):
        """Run the job to its exit, with a notice for the node of `rank` once `step` is reached."""
        launcher = self.start_launcher(*options)
        if status := self.wait_for_step(step, get_status=self.query_coordinator):
            if before_notice:
                before_notice()
            self.reclaim_node(status, rank)
        if launcher.wait_for_exit() == 0:
            self.require_interruption()
        return launcher

    def read_summary(self):
        return json.loads((self.root / "summary.json").read_text())

    def require_interruption(self):
        require_precondition(self.read_summary()["interruptions"], "a fault precedes the last step")

    def read_output(self):
        return read_files(self.store / "job" / "output")

    def assert_output(self, command, expected):
        """Assert that `command` exits with 0, and that the output files equal `expected`."""
        assert command.wait_for_exit() == 0, command.describe_result()
        assert_equal_files(self.read_output(), expected)

    def assert_output_or_error(self, command, expected, pattern=""):
        """Like `assert_output`, but accept exit code 1 if standard error matches `pattern`."""
        if command.wait_for_exit() != 1:
            self.assert_output(command, expected)
            return
        is_named = re.search(pattern, command.stderr_path.read_text(), re.IGNORECASE)
        assert is_named, f"no match for {pattern!r}; {command.describe_result()}"

    def kill_processes(self):
        send_signal(self.list_own_processes(), signal.SIGSTOP)
        send_signal(self.list_own_processes(), signal.SIGKILL)
        for command in self.commands:
            command.wait()

    def print_logs(self):
        """pytest shows this for a failed test: the last status and each command's messages."""
        status_commands = [command for command in self.commands if "status" in command.args[:2]]
        for command in status_commands[-1:]:
            print("last status:", command.stdout_path.read_text())
        for command in self.commands:
            if command not in status_commands:
                print(command.args, f"exit code {command.returncode}")
                print(command.stderr_path.read_text(errors="replace")[-6000:])
