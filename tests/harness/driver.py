"""Runs `tideover` commands as a user would, on loopback, and observes the job through its store."""

import contextlib
import json
import os
import re
import shutil
import signal
import tempfile
import time
from pathlib import Path

import msgspec
from typer.testing import CliRunner

from tests.harness.commands import (
    MPIEXEC,
    PYTHON,
    TIDEOVER,
    TIMEOUT_SECONDS,
    Command,
    assert_equal_files,
    kill_processes,
    list_process_tree,
    read_files,
    send_signal,
    wait_until,
)
from tests.harness.gates import GateServer
from tests.harness.model import format_program
from tideover.admin.client import query_status
from tideover.cli.main import app
from tideover.errors import TideoverError
from tideover.protocol import history
from tideover.protocol.status import JobStatus
from tideover.store.event_log import read_events
from tideover.store.location import open_store

TOKEN = "end-to-end-test-token"
JOB_NAME = "job"
PROGRAMS = Path(__file__).with_name("programs")
STENCIL = ["-m", "tideover.examples.stencil"]
RANK_VARIABLES = {
    "MKL_NUM_THREADS": "1",
    "NUMBA_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "PYTHONHASHSEED": "0",
}
# With these, MPICH reduces in the order that tideover documents.
COLLECTIVE_VARIABLES = {
    "MPIR_CVAR_DEVICE_COLLECTIVES": "none",
    "MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM": "recursive_doubling",
    "MPIR_CVAR_IALLREDUCE_INTRA_ALGORITHM": "sched_recursive_doubling",
    "MPIR_CVAR_REDUCE_INTRA_ALGORITHM": "binomial",
    "MPIR_CVAR_IREDUCE_INTRA_ALGORITHM": "sched_binomial",
    "MPIR_CVAR_SCAN_INTRA_ALGORITHM": "recursive_doubling",
    "MPIR_CVAR_ISCAN_INTRA_ALGORITHM": "sched_recursive_doubling",
}
# The event log grows once a second, and reading it is not cheap.
EVENT_POLL_SECONDS = 0.2


class JobDriver:
    """One job. It signals only its own descendants, and `close` kills them all.

    Attributes:
        directory: The launch directory.
        root: Holds the store, the commands' logs, HOME and TMPDIR. By default it is `directory`.
        store_location: The value of `--store`.
        job_commands: The launchers and agents, without those that had exited at the last start.
        step_seconds: The duration of a step of `write_program`'s model.
        executable: The result of `build_model`, which takes the place of that model.
    """

    def __init__(self, directory, root=None):
        self.directory, self.root = directory, root or directory
        self.store_location = self.store_path = self.root / "store"
        self.output_path = self.store_path / JOB_NAME / "output"
        self.summary_path = self.root / "summary.json"
        self.commands, self.job_commands, self.launcher = [], [], None
        self.step_seconds, self.executable = 0.04, None
        self.gates = GateServer()
        self._known_processes = set()
        for name in ("home", "logs", "tmp"):
            (self.root / name).mkdir()
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("TIDEOVER_", "XDG_", "GIT_", "PYTEST_"))
        } | {
            "GATE_PORT": str(self.gates.port),
            "HOME": str(self.root / "home"),
            "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONPATH": str(PROGRAMS),
            "TIDEOVER_TOKEN": TOKEN,
            "TMPDIR": str(self.root / "tmp"),
        }

    @property
    def store(self):
        return open_store(str(self.store_path), JOB_NAME, create=True)

    # Commands

    def start_process(self, *arguments, directory=None, **variables):
        """Start any program. A variable whose value is None is removed from the environment."""
        environment = {**self.environment, **variables}
        environment = {name: value for name, value in environment.items() if value is not None}
        log_stem = self.root / "logs" / str(len(self.commands))
        self.commands.append(Command(arguments, log_stem, directory or self.directory, environment))
        return self.commands[-1]

    def start_tideover(self, *arguments, prefix=(), executable=TIDEOVER, **keywords):
        """Start `tideover` with exactly these arguments, after the words of `prefix`."""
        command = self.start_process(*prefix, executable, *arguments, **keywords)
        if arguments[0] in ("run", "agent"):
            self.job_commands = [item for item in self.job_commands if not item.has_exited()]
            self.job_commands.append(command)
        return command

    def start_command(self, name, *arguments, **keywords):
        """Start `tideover NAME` on this job."""
        job_options = ["--store", self.store_location, "--job", JOB_NAME]
        return self.start_tideover(name, *job_options, *arguments, **keywords)

    def try_command(self, name, *arguments, **keywords):
        """Run `tideover NAME` on this job to its exit, and return the `Command`."""
        command = self.start_command(name, *arguments, **keywords)
        command.wait()
        return command

    def run_command(self, name, *arguments, **keywords):
        """Assert that `tideover NAME` succeeds on this job. Return its standard output."""
        command = self.try_command(name, *arguments, **keywords)
        assert command.returncode == 0, command.stdout + command.stderr
        return command.stdout

    def serve_store(self, *options):
        """Start `tideover store serve` on loopback. Return its URL."""
        address = ["--listen", "127.0.0.1:0"]
        server = self.start_tideover("store", "serve", self.store_path, *address, *options)
        wait_until(lambda: server.stdout.endswith("\n"), "the server's URL")
        return server.stdout.strip()

    def start(self, *arguments, **keywords):
        """Start `tideover run`."""
        options = ["--summary", self.summary_path]
        self.launcher = self.start_command("run", *options, *arguments, **keywords)
        return self.launcher

    def start_agent(self, *arguments, **keywords):
        """Start `tideover agent` on loopback, in a failure domain of its own."""
        options = ["--listen", "127.0.0.1:0", "--failure-domain", f"zone-{len(self.commands)}"]
        return self.start_command("agent", *options, *arguments, **keywords)

    def finish(self):
        """Assert that the launcher finishes the job and keeps the promises. Return the summary."""
        assert self.launcher.wait() == 0, self.launcher.stderr
        self.check_history()
        return self.read_summary()

    def close(self):
        self.kill_processes()
        self.gates.close()

    # The model of `model.py`

    def write_program(self, *sections, **keywords):
        """Write model.py, with the arguments of `format_program`."""
        (self.directory / "model.py").write_text(format_program(*sections, **keywords))

    def list_model_arguments(self):
        return ["--exec", self.executable] if self.executable else ["model.py", self.step_seconds]

    def start_model(self, *options, **keywords):
        return self.start(*options, *self.list_model_arguments(), **keywords)

    def start_model_agent(self, *options, **keywords):
        name = f"host{len(self.commands)}"
        identity = ("--node-id", name, "--failure-domain", name)
        arguments = (*identity, *options, *self.list_model_arguments())
        return JobDriver.start_agent(self, *arguments, **keywords)

    def run_reference(self, rank_count=2):
        """Run the model under mpiexec, and return its output files."""
        if self.executable:
            inputs = read_files(self.directory)
            files = read_files(self.run_mpiexec(rank_count, self.executable))
            files = {name: data for name, data in files.items() if inputs.get(name) != data}
        else:
            files = read_files(self.run_mpiexec(rank_count, PYTHON, "model.py", 0.003) / "output")
        assert files, "mpiexec wrote no output"
        return files

    def copy_launch_directory(self):
        """Return a new copy of the launch directory, without the driver's own files."""
        parent = Path(tempfile.mkdtemp(prefix="reference-", dir=self.root))
        private_paths = {self.store_path, *self.root.glob("reference-*")}
        private_paths |= {self.root / name for name in ("home", "logs", "tmp")}
        return shutil.copytree(
            self.directory,
            parent / "launch",
            symlinks=True,
            ignore=lambda path, names: [n for n in names if Path(path, n) in private_paths],
        )

    def run_mpiexec(self, rank_count, *command, directory=None, executable=MPIEXEC, **variables):
        """Run `command` with all gates open, in a copy of the launch directory. Return the copy.

        Each rank's lines go to `.stdout-RANK` beside it, since `mpiexec` would mix them.
        """
        directory = directory or self.copy_launch_directory()
        options = ["-n", rank_count, "-outfile-pattern", directory.parent / ".stdout-%r"]
        variables = {**COLLECTIVE_VARIABLES, "GATE_PORT": None, **variables}
        process = self.start_process(
            executable, *options, *command, directory=directory, **variables
        )
        assert process.wait() == 0, f"mpiexec fails: {process.describe_result()}"
        return directory

    def assert_output(self, command, expected):
        """Release the program, and assert that `command` succeeds with the files `expected`."""
        self.gates.release()
        assert command.wait() == 0, command.describe_result()
        assert_equal_files(self.read_output(), expected)

    def assert_output_or_error(self, command, expected, pattern):
        """Like `assert_output`, but accept exit code 1 if standard error matches `pattern`."""
        self.gates.release()
        if command.wait() == 1:
            assert re.search(pattern, command.stderr, re.IGNORECASE), command.describe_result()
        else:
            self.assert_output(command, expected)

    # Observation

    def read_status(self):
        """Return the result of `tideover status`, which may be a stored one, or None."""
        command = self.try_command("status", "--json")
        return None if command.returncode else msgspec.json.decode(command.stdout, type=JobStatus)

    def query_status(self):
        """Return the coordinator's status, or None. A new process would take much longer."""
        if str(self.store_location).startswith("s3://"):  # Its keys are only in `environment`.
            status = self.read_status()
            return status if status and status.nodes and not status.is_outdated else None
        with contextlib.suppress(TideoverError):  # The launcher has yet to create the job.
            return query_status(open_store(str(self.store_path), JOB_NAME), TOKEN)

    def wait_until(self, predicate, description, timeout_seconds=TIMEOUT_SECONDS):
        """Like the function `wait_until`, but fail as soon as no launcher or agent is left."""

        def evaluate():
            has_ended = self.job_commands and all(map(Command.has_exited, self.job_commands))
            result = predicate()
            assert result or not has_ended, (
                f"the job ended before {description}: {self.job_commands[-1].describe_result()}"
            )
            return result

        return wait_until(evaluate, description, timeout_seconds)

    def wait_for_status(self, predicate, description="a status", timeout_seconds=TIMEOUT_SECONDS):
        """Return the first live status that satisfies `predicate`."""

        def get_matching_status():
            status = self.query_status()
            return status if status is not None and predicate(status) else None

        return self.wait_until(get_matching_status, description, timeout_seconds)

    def wait_for_step(self, step, field="step"):
        """Return a live status whose `field` is at least `step`."""
        return self.wait_for_status(
            lambda status: status.nodes and getattr(status, field) >= step, f"{field} >= {step}"
        )

    def read_events(self, entry_type=object):
        return [entry for entry in read_events(self.store) if isinstance(entry, entry_type)]

    def wait_for_events(self, entry_type, count=1, predicate=lambda entry: True):
        """Return the matching entries of the event log once there are `count` of them."""

        def get_entries():
            entries = list(filter(predicate, self.read_events(entry_type)))
            if len(entries) < count:
                time.sleep(EVENT_POLL_SECONDS)
                return None
            return entries

        return self.wait_until(get_entries, f"{count} entries of {entry_type}")

    def list_takeover_methods(self):
        return [entry.method for entry in self.read_events(history.TakeoverFinished)]

    def read_summary(self):
        return json.loads(self.summary_path.read_text())

    def read_output(self):
        return read_files(self.output_path)

    def check_history(self):
        """Assert that `tideover check` finds no violation. In this process it needs no imports."""
        arguments = ["check", "--store", str(self.store_path), "--job", JOB_NAME]
        result = CliRunner().invoke(app, arguments, env=self.environment, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        assert "Verdict: " in result.output

    def print_logs(self):
        """Print the stored status, the newest events and each command's standard error."""
        directory = self.store_path / JOB_NAME
        with contextlib.suppress(OSError):  # A running job replaces these files.
            event_paths = sorted(directory.glob("events/*/*"), key=os.path.getmtime)[-8:]
            for path in [directory / "status.json", *event_paths]:
                print(path, path.read_text(errors="replace")[-4000:], sep="\n")
        for command in self.commands:
            if "status" not in command.process.args[:2]:
                print(command.process.args, f"exit code {command.returncode}")
                print(command.stderr[-6000:])

    # Processes

    def list_own_processes(self):
        """Return all descendants, also those that have lost their parent since an earlier call."""
        for command in self.commands:
            self._known_processes.update(command.list_processes())
        return [process for process in self._known_processes if process.is_running()]

    def list_node_processes(self, node):
        """Return the agent of a node from the status, followed by its descendants."""
        agents = [process for process in self.list_own_processes() if process.pid == node.pid]
        return list_process_tree(agents[0]) if agents else []

    def find_file_server(self):
        """Return the process that `--store-bandwidth` starts."""
        processes = self.launcher.list_processes()
        return next(
            item for item in processes if "tideover.launcher.store_process" in item.cmdline()
        )

    def reclaim_node(self, status, rank=0):
        """Send a notice to the node that runs `rank` according to `status`."""
        for node in status.nodes:
            if rank in node.ranks:
                send_signal(self.list_node_processes(node)[:1], signal.SIGTERM)

    def kill_nodes(self, nodes):
        kill_processes([process for node in nodes for process in self.list_node_processes(node)])

    def kill_processes(self):
        send_signal(self.list_own_processes(), signal.SIGSTOP)
        send_signal(self.list_own_processes(), signal.SIGKILL)
        for command in self.commands:
            command.process.wait()
