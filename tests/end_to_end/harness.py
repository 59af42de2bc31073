"""Runs `tideover` commands as a user would, and observes the job through its store."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from tideover.node.admin.client import query_status
from tideover.store.event_log import read_events
from tideover.store.location import open_store

TOKEN = "end-to-end-test-token"
JOB_NAME = "job"
# Only bounds a failing test. No assertion depends on how fast the job is.
TIMEOUT_SECONDS = 200
STENCIL = ["-m", "tideover.examples.stencil"]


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

    def start_command(self, name, *arguments, **variables):
        """Start `tideover NAME` on this job."""
        arguments = [name, "--store", self.store_path, "--job", JOB_NAME, *arguments]
        environment = {**self.environment, **variables}
        command = Command(self.directory, f"{name}-{len(self.commands)}", arguments, environment)
        self.commands.append(command)
        return command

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
            status = query_status(self.store, TOKEN)
            return status if status is not None and predicate(status) else None

        return wait_until(get_matching_status, description)

    def read_events(self, entry_type=object):
        return [entry for entry in read_events(self.store) if isinstance(entry, entry_type)]

    def find_file_server(self):
        """Return the process that `--store-bandwidth` starts."""
        children = psutil.Process(self.launcher.process.pid).children()
        return next(item for item in children if "tideover.cluster.store_process" in item.cmdline())

    def read_summary(self):
        return json.loads(self.summary_path.read_text())

    def check_history(self):
        """Assert that `tideover check` finds no violation."""
        check = self.start_command("check")
        assert check.wait() == 0, check.stdout + check.stderr

    def finish(self):
        """Assert that the launcher finishes the job and keeps the promises. Return the summary."""
        assert self.launcher.wait() == 0, self.launcher.stderr
        self.check_history()
        return self.read_summary()

    def close(self):
        for command in self.commands:
            command.kill()
