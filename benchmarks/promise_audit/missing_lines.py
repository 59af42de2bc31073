"""Attributes each line that `tideover logs` lacks to the loss of the agents that printed it.

The recorder writes a new value to the store every second, and each machine reports the values that
it reads. A report thus shows that the store was writable and that the machine could reach it.
"""

import contextlib
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator

from benchmarks.promise_audit.recording import Item
from tideover.errors import StoreError
from tideover.store.base import Store

PROBE_JOB_SUFFIX = "-probe"
PROBE_KEY = "probe"
PROBE_PERIOD_SECONDS = 1.0
# A log's write interval and its retry delay are 1 s each. Two more probes allow for the write.
MAX_PROBE_COUNT = 4


def write_probes(store: Store, is_finished: threading.Event) -> None:
    while not is_finished.wait(PROBE_PERIOD_SECONDS):
        with contextlib.suppress(StoreError):
            store.put(PROBE_KEY, str(time.time()).encode())


def read_probes(store: Store, report_probe: Callable[[], None]) -> None:
    """Call `report_probe` for each new value. Never returns."""
    previous_value = None
    while True:
        with contextlib.suppress(StoreError):
            if (value := store.get(PROBE_KEY)) != previous_value:
                previous_value = value
                report_probe()
        time.sleep(PROBE_PERIOD_SECONDS / 2)


def check_missing_lines(
    messages: list[Item], missing_lines: set[str], notes: list[str]
) -> Iterator[str]:
    """A missing line is among the last of each agent that printed it.

    That agent was lost with its machine. `messages` are the supervisors' reports, in their order
    of arrival.
    """
    messages_by_host, printer_hosts = defaultdict(list), defaultdict(set)
    for message in messages:
        messages_by_host[message["host"]].append(message)
        if message["kind"] == "stdout":
            printer_hosts[message["text"]].add(message["host"])
    for line in missing_lines - printer_hosts.keys():
        yield f"logs: {line!r} is missing, and no agent printed it"
    for host, reports in messages_by_host.items():
        lines = [item for item in reports if item["kind"] == "stdout"]
        indices = [index for index, item in enumerate(lines) if item["text"] in missing_lines]
        if not indices:
            continue
        start_time = lines[indices[0]]["time"]
        exit_report = next((item for item in reports if item["kind"] == "exit"), None)
        end_time = (exit_report or reports[-1])["time"]
        probe_times = [item["time"] for item in reports if item["kind"] == "probe"]
        probe_count = sum(start_time < probe_time <= end_time for probe_time in probe_times)
        cause = f"exited with code {exit_report['exit_code']}" if exit_report else "was lost"
        summary = (
            f"{host} {cause} at {end_time:.0f}: {len(indices)} missing lines in its last "
            f"{end_time - start_time:.1f} s, with {probe_count} successful store probes"
        )
        notes.append(summary)
        if any(
            item["text"] not in missing_lines and printer_hosts[item["text"]] == {host}
            for item in lines[indices[0] :]
        ):
            yield f"logs: a later line is stored: {summary}"
        if exit_report:
            yield f"logs: the agent was not lost: {summary}"
        elif probe_count > MAX_PROBE_COUNT:
            yield f"logs: the store was available: {summary}"
