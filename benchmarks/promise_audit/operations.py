"""Uses the operating commands and reads `output/` during the faults, and checks the answers."""

import json
import random
import re
import subprocess
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
import xxhash

import tideover
from benchmarks.promise_audit.cases import Case
from benchmarks.promise_audit.checks import get_committed_steps, index_records, read_output
from benchmarks.promise_audit.particles import compute_digest
from benchmarks.promise_audit.recording import COMMAND, Item, Recording
from tideover.errors import TideoverError
from tideover.store.location import open_store

CALL_INTERVAL_SECONDS = 2
# The workloads append a line to the first file in every step, and rewrite the second.
LOG_PATH, LATEST_PATH = "log_0.txt", "latest_3.txt"


class Operator:
    """Adds each call's `command`, times and result to `recording.calls`."""

    def __init__(self, recording: Recording, case: Case) -> None:
        self._recording = recording
        self._case = case
        self._generator = random.Random(case.seed)
        self._token = recording.environment["TIDEOVER_TOKEN"]
        self._store = open_store(recording.store_location, recording.job_name, self._token)
        self._metrics_url = ""

    def run(self) -> None:
        """Call the commands in random order until the job ends."""
        recording = self._recording
        while not recording.records:
            if recording.is_finished.wait(CALL_INTERVAL_SECONDS):
                return
        functions = [self.save_checkpoint, self.drain_node, self.clean_job, self.scrape_metrics]
        functions += [self.read_files] * 3
        functions += [] if self._case.is_compiled else [self.load_states, self.export_particles]
        command = [*COMMAND, "metrics", "--listen=127.0.0.1:0", *recording.location_options]
        with subprocess.Popen(
            command, env=recording.environment, stdout=subprocess.PIPE, text=True
        ) as server:
            assert server.stdout is not None
            self._metrics_url = server.stdout.readline().strip()
            try:
                while not recording.is_finished.wait(CALL_INTERVAL_SECONDS):
                    function = self._generator.choice(functions)
                    call = {"command": function.__name__, "start": time.time()}
                    try:
                        call |= function()
                    except (TideoverError, OSError) as error:
                        call["failure"] = f"{type(error).__name__}: {error}"
                    recording.calls.append(call | {"end": time.time()})
            finally:
                server.terminate()

    def _run_command(self, *arguments: str) -> str:
        result = self._recording.run_command(*arguments)
        if result.returncode != 0:
            raise TideoverError(result.stderr)
        return result.stdout

    def save_checkpoint(self) -> Item:
        text = self._run_command("checkpoint", "--timeout", "30s")
        return {"step": int(re.findall(r"step (\d+)", text)[-1])}

    def drain_node(self) -> Item:
        nodes = json.loads(self._run_command("status", "--json"))["nodes"]
        if not (node_ids := [node["id"] for node in nodes if node["ranks"]]):
            raise TideoverError("no node runs ranks")
        node_id = self._generator.choice(node_ids)
        self._run_command("drain", node_id, "--timeout", "30s")
        return {"node_id": node_id}

    def clean_job(self) -> Item:
        return {"text": self._run_command("clean")}

    def scrape_metrics(self) -> Item:
        if not self._metrics_url:
            raise TideoverError("`tideover metrics` has exited")
        with urllib.request.urlopen(self._metrics_url) as response:
            samples = re.findall(r"(?m)^tideover_(\w+)\{.*\} (\S+)$", response.read().decode())
        return {"metrics": {name: float(value) for name, value in samples}}

    def read_files(self) -> Item:
        log, latest = (self._store.get(f"output/{path}") for path in (LOG_PATH, LATEST_PATH))
        result: Item = {}
        if log:
            result |= {"log_bytes": len(log), "log_digest": xxhash.xxh3_64_intdigest(log)}
        if latest is not None:
            result["latest_steps"] = sorted({int(line.split()[0]) for line in latest.splitlines()})
            result["is_latest_whole"] = latest.endswith(b" .\n")
        return result

    def load_states(self) -> Item:
        location, job_name = self._recording.store_location, self._recording.job_name
        checkpoint = tideover.load_checkpoint(location, job_name, token=self._token)
        digests = [(rank, compute_digest(state)) for rank, state in checkpoint.states.items()]
        return {"loaded_step": checkpoint.step, "field": "state", "digests": digests}

    def export_particles(self) -> Item:
        directory = self._recording.directory / f"export_{len(self._recording.calls)}"
        self._run_command("export", "--key=particles", "--format=npz", f"--output={directory}")
        archives = [dict(np.load(path)) for path in directory.iterdir()]
        digests = [(int(a["tideover_rank"]), compute_digest(a["particles"])) for a in archives]
        step = int(archives[0]["tideover_step"])
        return {"loaded_step": step, "field": "particles", "digests": digests}


def check_operations(recording: Recording, reference: Recording) -> Iterator[str]:
    """Check the results of the successful calls. A fault may make a call fail."""
    expected, committed_steps = index_records(reference), get_committed_steps(recording)
    expected_log = read_output(reference.job_directory / "output")[LOG_PATH]
    stored_step = 0
    for call in recording.calls:
        if "Traceback" in call.get("failure", ""):
            yield f"operations: {call['command']} crashed: {call['failure']}"
        stored_step = max(stored_step, call.get("step", 0))
        if "node_id" in call and any(
            status["time"] > call["end"] + 5 and node["id"] == call["node_id"] and node["ranks"]
            for status in recording.statuses
            for node in status["nodes"]
        ):
            yield f"drain: {call['node_id']} runs ranks after the command said that it had left"
        if "log_bytes" in call:
            prefix = expected_log[: call["log_bytes"]]
            is_prefix = xxhash.xxh3_64_intdigest(prefix) == call["log_digest"]
            if not is_prefix or prefix[-1:] != b"\n" or prefix.count(b"\n") not in committed_steps:
                yield f"output: {LOG_PATH} was that of no committed step: {call}"
        if (steps := call.get("latest_steps")) is not None and not (
            call["is_latest_whole"] and len(steps) == 1 and steps[0] + 1 in committed_steps
        ):
            yield f"output: {LATEST_PATH} was that of no committed step: {call}"
        if (step := call.get("loaded_step")) is not None:
            if step < stored_step or step not in committed_steps:
                yield f"export: got step {step} after step {stored_step} was stored"
            for rank, digest in call["digests"]:
                # No step starts from the final state, whose digests are in the output files.
                report = expected.get(("start", rank, step))
                if report is not None and report[call["field"]] != digest:
                    yield f"export: {call['field']} of rank {rank} differs at step {step}"
    scrapes = [call["metrics"] for call in recording.calls if call.get("metrics", {}).get("up")]
    for previous, scrape in pairwise(scrapes):
        if scrape["committed_step"] not in committed_steps:
            yield f"metrics: no record names the committed step in {scrape}"
        for name in ("sudden_losses_total", "elections_total"):
            if scrape[name] < previous[name]:
                yield f"metrics: {name} fell from {previous[name]} to {scrape[name]}"


def read_logs(recording: Recording, *options: str) -> dict[str, list[str]]:
    """Return the lines of standard output that `tideover logs` shows for each rank."""
    lines = defaultdict(list)
    for rank, line in re.findall(
        r"(?m)^\[rank (\d+)\] (.*)$", recording.run_command("logs", *options).stdout
    ):
        lines[rank].append(line)
    return lines


def check_finished_job(
    recording: Recording, reference: Recording, notes: list[str]
) -> Iterator[str]:
    """`logs` has each line once, and `report` and `clean` work. The latter keeps the output."""
    lines = read_logs(recording)
    missing_lines: set[str] = set()
    stored_lines = read_logs(recording, "--repeats")
    for rank, expected_lines in read_logs(reference).items():
        if extra_lines := Counter(lines[rank]) - Counter(expected_lines):
            yield f"logs: rank {rank} has repeated or unexpected lines: {list(extra_lines)[:2]}"
        if hidden_lines := set(stored_lines[rank]) - set(lines[rank]):
            yield f"logs: {len(hidden_lines)} lines of rank {rank} appear only with --repeats"
        missing_lines |= set(expected_lines) - set(stored_lines[rank])
    notes.append(f"{len(missing_lines)} lines missing from the logs")
    yield from recording.check_missing_lines(missing_lines, notes)
    token = recording.environment["TIDEOVER_TOKEN"]
    store = open_store(recording.store_location, recording.job_name, token)
    for arguments in (["report", f"--output={recording.directory / 'report.html'}"], ["clean"]):
        if (result := recording.run_command(*arguments)).returncode != 0:
            yield f"operations: {arguments[0]} failed: {result.stderr}"
    files = {key.removeprefix("output/"): store.get(key) for key in store.list_keys("output")}
    if files != read_output(reference.job_directory / "output"):
        yield "clean: the output differs afterwards"
