"""Records the ranks' reports, the job's status and the results of operating commands."""

import contextlib
import itertools
import json
import os
import socketserver
import subprocess
import sys
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

COMMAND = [sys.executable, "-m", "tideover"]
TIMEOUT_SECONDS = 420
JOB_NAME = "audit"
DUMMY_TOKEN = "promise-audit-dummy-token-0123456789"

Item = dict[str, Any]


def create_environment(host: str, port: int, step_seconds: float, node_name: str) -> dict[str, str]:
    """Return the environment of ranks that report to the recorder at `host` and `port`."""
    return {"TIDEOVER_TOKEN": DUMMY_TOKEN, **os.environ} | {
        "AUDIT_HOST": host,
        "AUDIT_PORT": str(port),
        "AUDIT_NODE": node_name,
        "AUDIT_STEP_SECONDS": str(step_seconds),
    }


def start_server(
    address: tuple[str, int], add_record: Callable[[Item], None]
) -> socketserver.TCPServer:
    """Pass each JSON line that arrives at `address` to `add_record`, in background threads.

    Process ids are reused, so a `pid` becomes "PID-INDEX", with the index of its connection.
    """
    connection_indices = itertools.count()

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            index = next(connection_indices)
            with contextlib.suppress(ConnectionError):
                for line in self.rfile:
                    if line.endswith(b"\n"):
                        record = json.loads(line)
                        if "pid" in record:
                            record["pid"] = f"{record['pid']}-{index}"
                        add_record(record)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 256

    server = Server(address, Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


class Recording(ABC):
    """One job. `records` are the ranks' reports, and `faults` the isolated faults.

    After `finish`, `job_directory` holds the job's commit log, event log and output.
    """

    poll_seconds = 0.3
    timeout_seconds = TIMEOUT_SECONDS

    def __init__(
        self,
        directory: Path,
        store_location: str,
        job_name: str,
        address: tuple[str, int],
        step_seconds: float,
    ) -> None:
        directory.mkdir(parents=True)
        self.directory = directory
        self.store_location = store_location
        self.job_name = job_name
        self.job_directory = directory / "store" / job_name
        self.records: list[Item] = []
        self.statuses: list[Item] = []
        self.faults: list[Item] = []
        self.calls: list[Item] = []
        self.exit_code: int | None = None
        self.is_finished = threading.Event()
        self._server = start_server(address, self.add_record)
        port = self._server.server_address[1]
        self.environment = create_environment("127.0.0.1", port, step_seconds, "local")
        self.location_options = ["--store", store_location, "--job", job_name]
        self._deadline = time.monotonic() + self.timeout_seconds

    @abstractmethod
    def is_running(self) -> bool:
        """Return whether the job can still make progress."""

    @abstractmethod
    def collect_results(self) -> None:
        """Set `exit_code` and fill `job_directory`."""

    @abstractmethod
    def read_streams(self) -> list[list[str]]:
        """Return the lines of standard output, in lists that must each be free of repeats."""

    def check_missing_lines(self, lines: set[str], notes: list[str]) -> Iterator[str]:
        """Yield a violation for those of `lines`, which `logs` lacks, that no fault explains."""
        yield from (f"logs: {line!r} is missing" for line in sorted(lines))

    def add_record(self, record: Item) -> None:
        self.records.append(record)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Run an operating command on the job."""
        command = [*COMMAND, *arguments, *self.location_options]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True)

    def wait_until(self, predicate: Callable[[Item], bool]) -> Item | None:
        """Poll the status until `predicate` holds. Return None on exit or on the timeout."""
        while self.is_running() and time.monotonic() < self._deadline:
            result = self.run_command("status", "--json")
            if result.returncode == 0:
                status: Item = json.loads(result.stdout) | {"time": time.time()}
                self.statuses.append(status)
                if predicate(status):
                    return status
            time.sleep(self.poll_seconds)
        return None

    def finish(self) -> None:
        """Wait for the job's end, and save the record in `directory`."""
        self.wait_until(lambda _: False)
        self.is_finished.set()
        self.collect_results()
        self._server.shutdown()
        self.records.sort(key=lambda record: record["time"])
        for name in ("records", "statuses", "faults", "calls"):
            lines = [json.dumps(item) + "\n" for item in getattr(self, name)]
            (self.directory / f"{name}.jsonl").write_text("".join(lines))


class LocalRecording(Recording):
    """A job under `tideover run`, whose last arguments are `arguments`."""

    def __init__(self, directory: Path, arguments: list[str], step_seconds: float) -> None:
        store_location = str(directory / "store")
        super().__init__(directory, store_location, JOB_NAME, ("127.0.0.1", 0), step_seconds)
        self._command = [*COMMAND, "run", *self.location_options, *arguments]
        self._launch_count = 0
        self.launch()

    def launch(self) -> None:
        """Start the job's command, or start it again."""
        self._launch_count += 1
        with (
            open(self.directory / f"stdout_{self._launch_count}", "w") as stdout,
            open(self.directory / "stderr", "a") as stderr,
        ):
            self.launcher = subprocess.Popen(
                self._command, env=self.environment, stdout=stdout, stderr=stderr
            )

    def is_running(self) -> bool:
        return self.launcher.poll() is None

    def collect_results(self) -> None:
        self.launcher.kill()
        self.exit_code = self.launcher.wait()

    def read_streams(self) -> list[list[str]]:
        return [path.read_text().splitlines() for path in self.directory.glob("stdout_*")]
