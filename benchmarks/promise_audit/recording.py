"""Runs the workload under `tideover run`, and records the ranks' reports and the job's status."""

import json
import os
import socketserver
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

COMMAND = [sys.executable, "-m", "tideover"]
TIMEOUT_SECONDS = 900


class Recording:
    """One job. `records` are the ranks' reports, and `faults` the signals that were sent."""

    def __init__(
        self, directory: Path, options: list[str], program: list[str], step_seconds: float
    ) -> None:
        directory.mkdir(parents=True)
        self.directory = directory
        self.job_directory = directory / "store" / "audit"
        self.records: list[dict] = []
        self.statuses: list[dict] = []
        self.faults: list[dict] = []
        self.launch_count = 0
        self.is_finished = threading.Event()
        records = self.records

        class Handler(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                for line in self.rfile:
                    if line.endswith(b"\n"):
                        records.append(json.loads(line))

        class Server(socketserver.ThreadingTCPServer):
            daemon_threads = True
            request_queue_size = 256

        self._server = Server(("127.0.0.1", 0), Handler)
        self._environment = os.environ | {
            "TIDEOVER_TOKEN": "promise-audit-dummy-token-0123456789",
            "AUDIT_PORT": str(self._server.server_address[1]),
            "AUDIT_STEP_SECONDS": str(step_seconds),
        }
        self._location = ["--store", str(directory / "store"), "--job", "audit"]
        self._arguments = [*COMMAND, "run", *self._location, *options, *program]
        self._deadline = time.monotonic() + TIMEOUT_SECONDS
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        self.launch()

    def launch(self) -> None:
        """Start the job's command, or start it again."""
        self.launch_count += 1
        with (
            open(self.directory / f"stdout_{self.launch_count}", "w") as stdout,
            open(self.directory / "stderr", "a") as stderr,
        ):
            self.launcher = subprocess.Popen(
                self._arguments, env=self._environment, stdout=stdout, stderr=stderr
            )

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess:
        """Run an operating command on the job."""
        command = [*COMMAND, *arguments, *self._location]
        return subprocess.run(command, env=self._environment, capture_output=True, text=True)

    def wait_until(self, predicate: Callable[[dict], bool]) -> dict | None:
        """Poll the status until `predicate` holds. Return None on exit or on the timeout."""
        while self.launcher.poll() is None and time.monotonic() < self._deadline:
            result = self.run_command("status", "--json")
            if result.returncode == 0:
                status = json.loads(result.stdout) | {"time": time.time()}
                self.statuses.append(status)
                if predicate(status):
                    return status
            time.sleep(0.3)
        return None

    def finish(self) -> None:
        """Wait for the job's end, and save the record in `directory`."""
        self.wait_until(lambda _: False)
        self.launcher.kill()
        self.launcher.wait()
        self.is_finished.set()
        self._server.shutdown()
        self.records.sort(key=lambda record: record["time"])
        for name in ("records", "statuses", "faults"):
            lines = [json.dumps(item) + "\n" for item in getattr(self, name)]
            (self.directory / f"{name}.jsonl").write_text("".join(lines))

    def read_lines(self, launch_index: int) -> list[str]:
        """Return the standard output of one launcher. The first has index 1."""
        return (self.directory / f"stdout_{launch_index}").read_text().splitlines()
