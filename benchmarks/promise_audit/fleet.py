"""Audit a job on separate machines, whose faults come from outside. Exits with 1 on a violation.

python -m benchmarks.promise_audit.fleet prepare CASE_DIRECTORY --workload NAME --seed N --steps N
python -m benchmarks.promise_audit.fleet record CASE_DIRECTORY --directory DIRECTORY
    --listen HOST:PORT --store LOCATION --job NAME --rank-count N

Copy the case to every machine. Once the store answers, start `record` on one that no fault hits,
and then `promise_audit.supervisor` on the others. A machine's clock may be stepped, but not to a
time that it has shown before.
"""

import argparse
import bisect
import json
import math
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.promise_audit import checks, missing_lines
from benchmarks.promise_audit.cases import WORKLOADS, create_case, load_case
from benchmarks.promise_audit.operations import Operator
from benchmarks.promise_audit.recording import Item, Recording
from benchmarks.promise_audit.verdicts import (
    audit_job,
    format_counts,
    print_result,
    record_reference,
)
from tideover.store.location import open_store

# The time for the agents' last lines and events, and for the effects of a notice after an exit.
SETTLING_SECONDS = 4
EXPECTED_EXIT_CODES = {0, 75, -9}


class FleetRecording(Recording):
    """`messages` are the supervisors' reports. All times are converted to this machine's clock."""

    poll_seconds = 0.7
    timeout_seconds = 900

    def __init__(
        self, directory: Path, store_location: str, job_name: str, address: tuple[str, int]
    ) -> None:
        self.messages: list[Item] = []
        self._clock_offsets: dict[str, list[tuple[float, float]]] = defaultdict(list)
        super().__init__(directory, store_location, job_name, address, 0)

    def add_record(self, record: Item) -> None:
        if "rank" in record:
            self.records.append(record | {"node_pid": record["host"]})
        else:
            self.messages.append(record | {"arrival_time": time.time()})

    def is_running(self) -> bool:
        return not self.statuses or self.statuses[-1]["state"] not in ("finished", "failed")

    def correct_time(self, host: str, host_time: float) -> float:
        """Convert a time with the nearest sample of its machine's clock. `host` has a suffix."""
        samples = self._clock_offsets[host.rpartition("-")[0]]
        index = bisect.bisect(samples, (host_time,))
        neighbours = samples[max(0, index - 1) : index + 1]
        return host_time + min(neighbours, key=lambda item: abs(item[0] - host_time))[1]

    def _measure_clock_offsets(self) -> None:
        """An agent's sample with the least delay relates its monotonic clock to this machine's."""
        samples = [message for message in self.messages if message["kind"] == "clock"]
        offsets: dict[str, float] = defaultdict(lambda: math.inf)
        for sample in samples:
            offset = sample["arrival_time"] - sample["monotonic_time"]
            offsets[sample["host"]] = min(offsets[sample["host"]], offset)
        for sample in sorted(samples, key=lambda sample: sample["time"]):
            offset = sample["monotonic_time"] + offsets[sample["host"]] - sample["time"]
            self._clock_offsets[sample["host"].rpartition("-")[0]].append((sample["time"], offset))

    def _list_notices(self) -> Iterator[Item]:
        """The ranks of a node that leaves meanwhile, drained or with a notice, may move too."""
        exit_times = {
            item["host"]: item["time"] for item in self.messages if item.get("exit_code") == 75
        }
        for notice in self.messages:
            if notice.get("is_isolated"):
                start_time = notice["time"]
                end_time = exit_times.get(notice["host"], start_time + checks.MAX_LOSS_SECONDS)
                end_time += SETTLING_SECONDS
                hosts = [
                    host
                    for host, exit_time in exit_times.items()
                    if start_time < exit_time < end_time + 2 * SETTLING_SECONDS
                ]
                yield {"kind": "notice", "node_pids": hosts, "start": start_time, "end": end_time}

    def get_clock_spread(self) -> float:
        """Return the largest difference between two machines' clocks."""
        offsets = [offset for samples in self._clock_offsets.values() for _, offset in samples]
        return max(offsets) - min(offsets)

    def collect_results(self) -> None:
        time.sleep(2 * SETTLING_SECONDS)
        while self.statuses and self.run_command("status").returncode != 0:  # A store outage.
            time.sleep(SETTLING_SECONDS)
        self.exit_code = 0 if self.statuses and self.statuses[-1]["state"] == "finished" else 1
        self._measure_clock_offsets()
        self.messages = [message for message in self.messages if message["kind"] != "clock"]
        for item in (*self.records, *self.messages):
            item["time"] = self.correct_time(item["host"], item["time"])
        self.faults += self._list_notices()
        lines = [json.dumps(item) + "\n" for item in self.messages]
        (self.directory / "messages.jsonl").write_text("".join(lines))
        store = open_store(self.store_location, self.job_name, self.environment["TIDEOVER_TOKEN"])
        for prefix in ("log", "events", "output"):
            for key in store.list_keys(prefix):
                (self.job_directory / key).parent.mkdir(parents=True, exist_ok=True)
                (self.job_directory / key).write_bytes(store.get(key) or b"")

    def check_missing_lines(self, lines: set[str], notes: list[str]) -> Iterator[str]:
        return missing_lines.check_missing_lines(self.messages, lines, notes)

    def read_streams(self) -> list[list[str]]:
        """Agents repeat the lines of recomputed steps, so only the set of lines is compared."""
        return [list({item["text"] for item in self.messages if item["kind"] == "stdout"})]


def record_job(arguments: argparse.Namespace) -> bool:
    """Record the job to its end, and return whether it passed."""
    case, rank_count = load_case(arguments.case), arguments.rank_count
    host, _, port = arguments.listen.rpartition(":")
    directory = arguments.directory
    recording = FleetRecording(directory / "job", arguments.store, arguments.job, (host, int(port)))
    probe_job_name = arguments.job + missing_lines.PROBE_JOB_SUFFIX
    probe_store = open_store(
        arguments.store, probe_job_name, recording.environment["TIDEOVER_TOKEN"], create=True
    )
    with ThreadPoolExecutor() as executor:
        probes = executor.submit(missing_lines.write_probes, probe_store, recording.is_finished)
        operator = executor.submit(Operator(recording, case).run)
        future = executor.submit(record_reference, directory / "reference", case, rank_count)
        recording.finish()
    operator.result()
    probes.result()
    if (reference := future.result()).exit_code != 0:
        return print_result("reference", ["the uninterrupted run failed"], [])
    violations, notes = audit_job(recording, reference, case, rank_count, recording.correct_time)
    violations += checks.check_communication(reference, rank_count)
    result = recording.run_command(
        "check", f"--clock-tolerance={recording.get_clock_spread() + 1:.0f}s"
    )
    violations += [f"tideover check: {result.stdout}{result.stderr}"] if result.returncode else []
    exits = [item for item in recording.messages if "exit_code" in item]
    notes.append("agents: " + format_counts(f"with code {item['exit_code']}" for item in exits))
    violations += [
        f"P6: agent {item['host']} exited with code {item['exit_code']}"
        for item in exits
        if item["exit_code"] not in EXPECTED_EXIT_CODES
    ]
    return print_result(arguments.job, violations, notes)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare, record = commands.add_parser("prepare"), commands.add_parser("record")
    for command in (prepare, record):
        command.add_argument("case", type=Path)
    prepare.add_argument("--workload", choices=WORKLOADS[:3], required=True)
    prepare.add_argument("--seed", type=int, required=True)
    prepare.add_argument("--steps", type=int, required=True)
    record.add_argument("--directory", type=Path, required=True)
    record.add_argument("--rank-count", type=int, required=True)
    for name in ("--listen", "--store", "--job"):
        record.add_argument(name, required=True)
    arguments = parser.parse_args()
    if arguments.command == "record":
        return record_job(arguments)
    create_case(arguments.workload, arguments.seed, arguments.steps, arguments.case)
    return True


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
