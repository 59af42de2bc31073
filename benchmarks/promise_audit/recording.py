"""Records a job from outside: the ranks' reports, its status, and the tokens in `output/`."""

import contextlib
import json
import os
import socket
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

from benchmarks.promise_audit.tokens import TOKEN_PATTERN
from tests.harness.driver import JobDriver

SAMPLE_SECONDS = 0.5
STATUS_FIELDS = ("committed_step", "store_step", "has_declared_steps")


@dataclass
class Record:
    """Everything that the checks use.

    Attributes:
        reports: By id, with those of undone work.
        published_tokens: For each token that `output/` has ever shown, the file's name.
        isolated_faults: For each fault that overlaps no other: its kind, its times, and the other
            nodes' rank processes that ended.
        statuses: Every status that was read, with its time.
        corrupt_steps: Those of the commits in the store that a fault has corrupted.
        hosts: For each launcher or separate agent, its lines and exit code. An agent also has the
            time of its kill and the (start, end) of its pauses.
        logged_lines: The result of `tideover logs`.
        may_repeat_lines: A launcher or a separate agent was killed.
        errors: Unexpected exits and timeouts.
    """

    rank_count: int
    reports: dict = field(default_factory=dict)
    published_tokens: dict = field(default_factory=dict)
    isolated_faults: list = field(default_factory=list)
    statuses: list = field(default_factory=list)
    corrupt_steps: list = field(default_factory=list)
    files: dict = field(default_factory=dict)
    hosts: list = field(default_factory=list)
    logged_lines: list = field(default_factory=list)
    may_repeat_lines: bool = False
    has_separate_agents: bool = False
    log: list = field(default_factory=list)
    events: list = field(default_factory=list)
    errors: list = field(default_factory=list)


class RecordedJob(JobDriver):
    """A job whose `record` grows until `close`."""

    def __init__(self, root, rank_count):
        (root / "launch").mkdir()
        super().__init__(root / "launch", root)
        self.record = Record(rank_count)
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
        self.environment["AUDIT_PORT"] = str(self._listener.getsockname()[1])
        self._is_closed = threading.Event()
        self._sampler = threading.Thread(target=self._sample_output, daemon=True)
        self._sampler.start()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def query_status(self):
        if status := super().query_status():
            values = {name: getattr(status, name) for name in STATUS_FIELDS}
            self.record.statuses.append(values | {"time": time.time()})
        return status

    def _accept_connections(self):
        with contextlib.suppress(OSError):  # `close` shuts the listener down.
            while connection := self._listener.accept()[0]:
                threading.Thread(target=self._read_report, args=[connection], daemon=True).start()

    def _read_report(self, connection):
        with contextlib.suppress(ConnectionError), connection, connection.makefile("rb") as file:
            if (line := file.readline()).endswith(b"\n"):  # Otherwise the rank was killed.
                time_text, _, data = line.partition(b" ")
                report = json.loads(data) | {"time": float(time_text)}
                self.record.reports.setdefault(report["id"], report)

    def _sample_output(self):
        while not self._is_closed.wait(SAMPLE_SECONDS):
            self.query_status()
            for directory, _, names in os.walk(self.output_path):
                for name in names:
                    with contextlib.suppress(FileNotFoundError):
                        for token in TOKEN_PATTERN.findall(Path(directory, name).read_bytes()):
                            self.record.published_tokens.setdefault(token.decode(), name)

    def close(self):
        super().close()
        self._is_closed.set()
        self._sampler.join()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
