"""Run one machine's agent until the job has finished, and report to `promise_audit.fleet`.

python -m benchmarks.promise_audit.supervisor --case DIRECTORY --recorder HOST:PORT --name NAME
    --store LOCATION --job NAME [OPTIONS OF TIDEOVER AGENT]...

SIGTERM is a notice that no other fault overlaps, and SIGUSR1 one whose cost is not checked. The
agent is killed at the deadline, and a new one starts a few seconds after any exit.
"""

import argparse
import json
import os
import secrets
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from benchmarks.promise_audit.cases import load_case
from benchmarks.promise_audit.missing_lines import PROBE_JOB_SUFFIX, read_probes
from benchmarks.promise_audit.recording import COMMAND, DUMMY_TOKEN, create_environment
from tideover.store.location import open_store

CLOCK_PERIOD_SECONDS = 0.5
RESTART_DELAY_SECONDS = 5


class Supervisor:
    """Each agent gets its own `host` in the reports: the machine's name and a random suffix."""

    def __init__(self, arguments: argparse.Namespace, agent_options: list[str]) -> None:
        self._arguments = arguments
        self._command = [*COMMAND, "agent", *agent_options, f"--node-id={arguments.name}"]
        self._command += [f"--store={arguments.store}", f"--job={arguments.job}"]
        self._command += [f"--notice={arguments.notice_seconds}s"]
        self._command += load_case(arguments.case).get_arguments()
        host, _, port = arguments.recorder.rpartition(":")
        self._recorder_address = host, int(port)
        self._connection = socket.create_connection(self._recorder_address)
        self._lock = threading.Lock()
        self._host = f"{arguments.name}-0"
        self._notice_signals: list[int] = []

    def send_record(self, kind: str, **fields: object) -> None:
        record = {"kind": kind, "host": self._host, "time": time.time(), **fields}
        with self._lock:
            self._connection.sendall(json.dumps(record).encode() + b"\n")

    def send_clock_samples(self) -> None:
        while True:
            self.send_record("clock", monotonic_time=time.monotonic())
            time.sleep(CLOCK_PERIOD_SECONDS)

    def send_probes(self) -> None:
        token = os.getenv("TIDEOVER_TOKEN", DUMMY_TOKEN)
        store = open_store(self._arguments.store, self._arguments.job + PROBE_JOB_SUFFIX, token)
        read_probes(store, lambda: self.send_record("probe"))

    def forward_lines(self, kind: str, lines: Iterable[str]) -> None:
        for line in lines:
            if line.endswith("\n"):
                self.send_record(kind, text=line[:-1])

    def run_agent(self) -> int:
        """Run one agent to its end, and return its exit code."""
        self._host = f"{self._arguments.name}-{secrets.token_hex(4)}"
        environment = create_environment(
            *self._recorder_address, self._arguments.step_seconds, self._host
        )
        agent = subprocess.Popen(
            self._command,
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            encoding="utf-8",
        )
        threads = [
            threading.Thread(target=self.forward_lines, args=arguments, daemon=True)
            for arguments in (("stdout", agent.stdout), ("stderr", agent.stderr))
        ]
        for thread in threads:
            thread.start()
        self._notice_signals.clear()
        while agent.poll() is None and not self._notice_signals:
            time.sleep(0.05)
        if agent.poll() is None:
            self.send_record("notice", is_isolated=self._notice_signals[0] == signal.SIGTERM)
            agent.terminate()
        try:
            agent.wait(self._arguments.notice_seconds)
        except subprocess.TimeoutExpired:
            agent.kill()
        for thread in threads:
            thread.join(RESTART_DELAY_SECONDS)
        self.send_record("exit", exit_code=agent.wait())
        return agent.wait()

    def run(self) -> None:
        for signal_number in (signal.SIGTERM, signal.SIGUSR1):
            signal.signal(signal_number, lambda number, _: self._notice_signals.append(number))
        for target in (self.send_clock_samples, self.send_probes):
            threading.Thread(target=target, daemon=True).start()
        while self.run_agent() != 0:
            time.sleep(RESTART_DELAY_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--case", type=Path, required=True)
    for name in ("--recorder", "--store", "--job"):
        parser.add_argument(name, required=True)
    parser.add_argument("--name", required=True, help="this machine's name in the reports")
    parser.add_argument("--step-seconds", type=float, default=0.1)
    parser.add_argument("--notice-seconds", type=float, default=20)
    Supervisor(*parser.parse_known_args()).run()


if __name__ == "__main__":
    main()
