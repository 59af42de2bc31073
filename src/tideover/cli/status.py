"""`tideover status`."""

import re
import sys
import time
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli.console import format_table
from tideover.cli.job_lookup import open_job
from tideover.cli.options import DEFAULT_STORE, StoredJobOption, StoreOption, TokenFileOption
from tideover.cli.resume_command import COMMAND_PLACEHOLDER
from tideover.errors import StoreError
from tideover.support.units import format_duration, format_size

if TYPE_CHECKING:
    from tideover.admin.client import JobClient
    from tideover.protocol.status import JobStatus, NodeStatus

WATCH_PERIOD_SECONDS = 1.0
MIN_STALL_SECONDS = 10.0
MIN_EQUAL_SPEED = 0.95


def show_status(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print JSON, not a table.")] = False,
    is_watching: Annotated[
        bool, typer.Option("--watch", help="Refresh every second until the job ends.")
    ] = False,
    token_file: TokenFileOption = None,
) -> None:
    """Show a job's progress and its nodes."""
    import msgspec
    from rich.live import Live
    from rich.text import Text

    job_name, client = open_job(store, job, token_file)
    statuses = _watch_status(client) if is_watching else [client.read_status()]
    if is_watching and not is_json and sys.stdout.isatty():
        with Live(auto_refresh=False) as live:
            for job_status in statuses:
                live.update(Text(format_status(job_name, job_status)), refresh=True)
        return
    for job_status in statuses:
        if is_json:
            text = msgspec.json.encode(job_status).decode()
            print(text if is_watching else msgspec.json.format(text), flush=True)
        else:
            text = format_status(job_name, job_status)
            print(f"{text}\n" if is_watching else text, flush=True)


def _watch_status(client: "JobClient") -> Iterator["JobStatus"]:
    """Yield the status periodically. During a store outage, repeat the last one with the error."""
    from msgspec.structs import replace

    yield (job_status := client.read_status())
    client.store.has_long_timeouts = False
    while not job_status.has_ended:
        time.sleep(WATCH_PERIOD_SECONDS)
        try:
            job_status = client.read_status()
        except StoreError as error:
            job_status = replace(job_status, message=f"this status is out of date: {error}")
        yield job_status


def format_status(job_name: str, job_status: "JobStatus") -> str:
    """Return the job's figures, and a table of its nodes."""
    from tideover.agent.progress import advances_without_steps, describe_stall

    total = "" if job_status.step_count is None else f" of {job_status.step_count}"
    rows = [
        ("Job", job_name),
        ("State", job_status.state),
        ("Step", f"{job_status.step}{total}"),
    ]
    if advances_without_steps(job_status, MIN_STALL_SECONDS):
        rows.append(("Step rate", "none: the ranks communicate without a collective of all ranks"))
        rows.append(("Communication calls", f"{job_status.call_count:,}"))
    elif job_status.step_seconds and job_status.state == "running":
        rows.append(("Step rate", _format_step_rate(job_status.step_seconds)))
    rows.append(("Committed step", str(job_status.committed_step)))
    rows.append(("Step in the store", str(job_status.store_step)))
    if job_status.nodes:
        rows.append(("Work at risk", format_duration(job_status.seconds_at_risk)))
    if job_status.checkpoint_interval_seconds is not None:
        rows.append(
            ("Checkpoint interval", format_duration(job_status.checkpoint_interval_seconds))
        )
    if job_status.checkpoint_cost_seconds is not None:
        rows.append(("Cost of a checkpoint", format_duration(job_status.checkpoint_cost_seconds)))
    elif job_status.state == "running":
        rows.append(("Cost of a checkpoint", "unknown"))
    if job_status.flush_slowdown is not None:
        rows.append(("Slowdown in a flush", f"{job_status.flush_slowdown:.1%}"))
    if job_status.step_count and job_status.step_seconds and job_status.state == "running":
        remaining_step_count = job_status.step_count - job_status.step
        rows.append(("ETA", format_duration(remaining_step_count * job_status.step_seconds)))
    rows += _summarize_hosts([node for node in job_status.nodes if node.ranks])
    sections = [format_table(rows), job_status.message.rstrip()]
    if stall := describe_stall(job_status, MIN_STALL_SECONDS):
        sections[1] = f"Not advancing: {stall}"
    if job_status.state in ("stopped", "failed") or job_status.is_outdated:
        sections.append(_describe_resume(job_status))
    if job_status.last_problem_time is not None:
        age = format_duration(max(0.0, time.time() - job_status.last_problem_time))
        sections.append(f"Last problem, {age} ago: {job_status.last_problem}")
    if job_status.nodes:
        header = (
            "NODE",
            "PID",
            "DOMAIN",
            "RANKS",
            "STATE SIZE",
            "MEMORY",
            "SPEED",
            "REPLICAS",
            "NOTES",
        )
        sections.append(format_table([header, *map(_format_node, job_status.nodes)]))
    return "\n\n".join(filter(None, sections))


def _format_step_rate(step_seconds: float) -> str:
    units = ((1, "second"), (60, "minute"), (3600, "hour"))
    seconds, name = next((item for item in units if step_seconds <= item[0]), units[-1])
    rate = seconds / step_seconds
    return f"{rate:,.{0 if rate >= 100 else 2}f} per {name}"


def _summarize_hosts(nodes: Sequence["NodeStatus"]) -> Iterator[tuple[str, str]]:
    if used_bytes := sum(node.used_memory_bytes for node in nodes):
        fullest = min(nodes, key=lambda node: node.free_memory_bytes)
        free_size = format_size(fullest.free_memory_bytes)
        yield "Memory", f"{format_size(used_bytes)}; the least free is {free_size}, on {fullest.id}"
    if speeds := [(node.relative_speed, node.id) for node in nodes if node.relative_speed]:
        speed, node_id = min(speeds)
        text = f"{node_id}, at {speed:.0%} of the median speed"
        yield "Slowest node", text if speed < MIN_EQUAL_SPEED else "none: the speeds are equal"


def _describe_resume(job_status: "JobStatus") -> str:
    condition = {"stopped": "To resume it", "failed": "To resume it once the cause is removed"}.get(
        job_status.state, "If no node is left, to resume it"
    )
    if job_status.has_permanent_failure:
        return (
            "Its checkpoints are incomplete, so it cannot be resumed. Start it again with --fresh."
        )
    if not job_status.resume_command:
        return (
            f"{condition}, repeat its command without --fresh, and for agents with a new --run-id."
        )
    command = job_status.resume_command
    masked_options = re.findall(rf"(--[a-z-]+) {COMMAND_PLACEHOLDER}\b", command)
    note = "".join(f" and your {option}" for option in masked_options)
    return f"{condition}, run this where it ran, with the same variables{note}:\n  {command}"


def format_ranks(ranks: Sequence[int]) -> str:
    """Return ranks as ranges: `0-3,8`."""
    members = set(ranks)
    starts = sorted(rank for rank in members if rank - 1 not in members)
    ends = sorted(rank for rank in members if rank + 1 not in members)
    return ",".join(
        str(start) if start == end else f"{start}-{end}"
        for start, end in zip(starts, ends, strict=True)
    )


def _format_node(node: "NodeStatus") -> tuple[str, ...]:
    notes = ["coordinator"] if node.is_coordinator else []
    if node.incoming_ranks:
        notes.append(f"receiving ranks {format_ranks(node.incoming_ranks)}")
    if node.is_slow:
        notes.append("slow")
    if node.is_draining:
        notes.append("draining")
    if node.seconds_to_deadline is not None:
        notes.append(f"reclaimed in {format_duration(max(0.0, node.seconds_to_deadline))}")
    return (
        node.id,
        str(node.pid),
        node.failure_domain,
        format_ranks(node.ranks) or "spare",
        format_size(node.state_bytes) if node.state_bytes else "-",
        format_size(node.used_memory_bytes) if node.used_memory_bytes else "-",
        f"{node.relative_speed:.0%}" if node.relative_speed else "-",
        ",".join([*node.replica_nodes, *(["store"] if node.is_in_store else [])]) or "-",
        ", ".join(notes),
    )
