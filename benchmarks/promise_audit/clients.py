"""Calls `tideover checkpoint` and `load_checkpoint` during the faults, and checks the answers."""

import re
import time
from collections.abc import Iterator

import tideover
from benchmarks.promise_audit.checks import index_records
from benchmarks.promise_audit.recording import Recording
from tideover.errors import TideoverError

CALL_INTERVAL_SECONDS = 6


def call_commands(recording: Recording) -> None:
    """Request a checkpoint and load it, until the job ends. Record the successful calls."""
    calls = recording.calls
    while not recording.is_finished.wait(CALL_INTERVAL_SECONDS):
        start_time = time.time()
        result = recording.run_command("checkpoint", "--timeout", "60s")
        if result.returncode != 0:
            continue
        call = {"start": start_time, "end": time.time()}
        calls.append(call | {"step": int(re.findall(r"step (\d+)", result.stdout)[-1])})
        try:
            checkpoint = tideover.load_checkpoint(recording.store_location, recording.job_name)
        except TideoverError as error:
            calls[-1]["error"] = str(error)
        else:
            calls[-1]["loaded_step"] = checkpoint.step
            calls[-1]["totals"] = {
                rank: state["total"] for rank, state in checkpoint.states.items()
            }


def check_calls(recording: Recording, reference: Recording) -> Iterator[str]:
    """A checkpoint has the steps before its call if a rank survived, and the reference's values."""
    expected = index_records(reference)
    for call in recording.calls:
        if "step" not in call:
            continue
        surviving_pids = {item["pid"] for item in recording.records if item["time"] > call["end"]}
        # A rank that has started step N has completed N steps.
        last_steps = {
            item["pid"]: item["step"]
            for item in recording.records
            if item["pid"] in surviving_pids and item["time"] < call["start"]
        }
        if call["step"] < (required_step := min(last_steps.values(), default=0)):
            yield f"checkpoint: returned step {call['step']} after step {required_step}"
        if "error" in call:
            yield f"export: {call['error']}"
        elif "totals" not in call:
            continue
        elif call["loaded_step"] < call["step"]:
            yield f"export: loaded step {call['loaded_step']} after step {call['step']} was stored"
        elif any(
            total != expected["end", rank, call["loaded_step"] - 1]["total"]
            for rank, total in call["totals"].items()
        ):
            yield f"export: the states of step {call['loaded_step']} differ from the reference's"
