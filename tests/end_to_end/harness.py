"""Runs `tideover` commands as a user would, and observes the job through its store."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
from typer.testing import CliRunner

from tideover.admin.client import query_status
from tideover.cli.main import app
from tideover.protocol import history
from tideover.store.commit_log import JobDeletedError
from tideover.store.event_log import read_events
from tideover.store.location import open_store

TOKEN = "end-to-end-test-token"
JOB_NAME = "job"
# Only bounds a failing test. No assertion depends on how fast the job is.
TIMEOUT_SECONDS = 200
STENCIL = ["-m", "tideover.examples.stencil"]
MPIEXEC = Path(sys.executable).with_name("mpiexec")
RANK_VARIABLES = {
    "MKL_NUM_THREADS": "1",
    "NUMBA_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "PYTHONHASHSEED": "0",
}


def wait_until(predicate, description):
    """Return the first true result of `predicate`."""
    deadline, cpu_time = time.monotonic() + TIMEOUT_SECONDS, time.thread_time()
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timed out waiting for {description}"
        # A status query at every 20 ms would take much of a core from the job.
        time.sleep(min(0.1, max(0.02, 20 * (time.thread_time() - cpu_time))))
        cpu_time = time.thread_time()
    return result


def read_files(directory):
    """Return the contents of all files below `directory`, by relative path."""
    paths = (path for path in Path(directory).rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


class Command:
    """One running `tideover` process, with its standard streams in files."""

    def __init__(self, directory, name, arguments, environment):
        self._paths = [directory / f"{name}.{stream}" for stream in ("stdout", "stderr")]
        with self._paths[0].open("wb") as stdout, self._paths[1].open("wb") as stderr:
            self.process = subprocess.Popen(
                [sys.executable, "-m", "tideover", *map(str, arguments)],
                cwd=directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                start_new_session=True,
            )

    @property
    def stdout(self):
        return self._paths[0].read_text(errors="replace")

    @property
    def stderr(self):
        return self._paths[1].read_text(errors="replace")

    def wait(self):
        return self.process.wait(TIMEOUT_SECONDS)

    def kill(self):
        """Kill the process and all of its descendants at once."""
        if self.process.poll() is None:
            root = psutil.Process(self.process.pid)
            processes = [root, *root.children(recursive=True)]
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                for process in processes:
                    try:
                        process.send_signal(signal_number)
                    except psutil.NoSuchProcess:
                        continue
            self.process.wait()


class JobDriver:
    """One job in a temporary directory."""

    def __init__(self, directory):
        self.directory = directory
        self.store_path = directory / "store"
        self.output_path = self.store_path / JOB_NAME / "output"
        self.summary_path = directory / "summary.json"
        self.commands = []
        self.launcher = None
        (directory / "tmp").mkdir()
        self.environment = {
            **{key: value for key, value in os.environ.items() if not key.startswith("TIDEOVER_")},
            "TIDEOVER_TOKEN": TOKEN,
            "TMPDIR": str(directory / "tmp"),
            "XDG_STATE_HOME": str(directory / "state"),
        }

    @property
    def store(self):
        return open_store(str(self.store_path), JOB_NAME, create=True)

    def start_tideover(self, *arguments, **variables):
        """Start `tideover` with exactly these arguments."""
        name = f"{arguments[0]}-{len(self.commands)}"
        command = Command(self.directory, name, arguments, {**self.environment, **variables})
        self.commands.append(command)
        return command

    def start_command(self, name, *arguments, **variables):
        """Start `tideover NAME` on this job."""
        job_options = ["--store", self.store_path, "--job", JOB_NAME]
        return self.start_tideover(name, *job_options, *arguments, **variables)

    def run_command(self, name, *arguments, **variables):
        """Assert that `tideover NAME` succeeds on this job. Return its standard output."""
        command = self.start_command(name, *arguments, **variables)
        assert command.wait() == 0, command.stdout + command.stderr
        return command.stdout

    def serve_store(self, *options):
        """Start `tideover store serve` on loopback. Return its URL."""
        address = ["--listen", "127.0.0.1:0"]
        server = self.start_tideover("store", "serve", self.store_path, *address, *options)
        wait_until(lambda: server.stdout.endswith("\n"), "the server's URL")
        return server.stdout.strip()

    def start(self, *arguments):
        """Start `tideover run`."""
        self.launcher = self.start_command("run", "--summary", self.summary_path, *arguments)
        return self.launcher

    def start_agent(self, *arguments, **variables):
        """Start `tideover agent` on loopback, in a failure domain of its own."""
        options = ["--listen", "127.0.0.1:0", "--failure-domain", f"zone-{len(self.commands)}"]
        return self.start_command("agent", *options, *arguments, **variables)

    def wait_for_status(self, predicate, description="a status"):
        """Return the first live status that satisfies `predicate`."""

        def get_matching_status():
            if self.launcher is not None:
                assert self.launcher.process.poll() is None, self.launcher.stderr
            try:
                status = query_status(self.store, TOKEN)
            except JobDeletedError:  # `--fresh` has yet to create the new job.
                return None
            return status if status is not None and predicate(status) else None

        return wait_until(get_matching_status, description)

    def read_events(self, entry_type=object):
        return [entry for entry in read_events(self.store) if isinstance(entry, entry_type)]

    def list_takeover_methods(self):
        return [entry.method for entry in self.read_events(history.TakeoverFinished)]

    def find_file_server(self):
        """Return the process that `--store-bandwidth` starts."""
        children = psutil.Process(self.launcher.process.pid).children()
        return next(
            item for item in children if "tideover.launcher.store_process" in item.cmdline()
        )

    def read_summary(self):
        return json.loads(self.summary_path.read_text())

    def check_history(self):
        """Assert that `tideover check` finds no violation. In this process it needs no imports."""
        arguments = ["check", "--store", str(self.store_path), "--job", JOB_NAME]
        result = CliRunner().invoke(app, arguments, env=self.environment, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        assert "Verdict: " in result.output

    def finish(self):
        """Assert that the launcher finishes the job and keeps the promises. Return the summary."""
        assert self.launcher.wait() == 0, self.launcher.stderr
        self.check_history()
        return self.read_summary()

    def close(self):
        for command in self.commands:
            command.kill()

    def print_status(self):
        """Print the stored status and the newest events, which pytest shows after a failure."""
        directory = Path(self.store_path, JOB_NAME)
        with contextlib.suppress(OSError):  # A running job replaces these files.
            event_paths = sorted(directory.glob("events/*/*"), key=os.path.getmtime)[-8:]
            for path in [directory / "status.json", *event_paths]:
                print(path, path.read_text(errors="replace")[-4000:], sep="\n")

    def print_errors(self):
        """Print each command's standard error, which pytest shows if the test has failed."""
        for command in self.commands:
            print(command.process.args, command.stderr, sep="\n")
