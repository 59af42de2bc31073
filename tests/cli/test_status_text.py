"""The figures and the diagnosis in the text of `tideover status`."""

import re

import pytest

from tideover.agent.progress import ProgressClock, describe_stall
from tideover.cli.status import format_status
from tideover.protocol.status import JobStatus, NodeStatus


def create_node(index, ranks, relative_speed, **fields):
    return NodeStatus(
        id=f"node-{index}",
        pid=index,
        address="",
        failure_domain="zone",
        ranks=ranks,
        incoming_ranks=(),
        is_coordinator=False,
        replica_nodes=(),
        seconds_to_deadline=None,
        state_bytes=0,
        relative_speed=relative_speed,
        used_memory_bytes=3 * 10**9,
        free_memory_bytes=(5 - index) * 10**9,
        **fields,
    )


def test_status_has_the_memory_and_the_slowest_host():
    nodes = (
        create_node(0, (0,), 1),
        create_node(1, (1,), 0.3, is_slow=True),
        create_node(2, (), 0.1),
    )
    text = format_status("job", JobStatus(state="running", nodes=nodes))
    assert re.search(r"Memory +6(\.0+)? GB; the least free is 4(\.0+)? GB, on node-1\n", text)
    assert re.search(r"Slowest node +node-1, at 30% of the median speed\n", text)
    assert re.search(r"\nnode-1 .* 30% .* slow\n", text)


@pytest.mark.parametrize(
    ("step_seconds", "expected"),
    [(0.0005, "2,000 per second"), (0.4, "2.50 per second"), (20, "3.00 per minute")],
)
def test_status_has_the_step_rate(step_seconds, expected):
    text = format_status("job", JobStatus(state="running", step_seconds=step_seconds))
    assert re.search(rf"Step rate +{expected}\n", text)


@pytest.mark.parametrize(
    ("has_declared_steps", "last_call_count", "is_stalled"),
    [(False, 300, False), (False, 200, True), (True, 300, True)],
)
def test_communication_is_progress_without_declared_steps(
    has_declared_steps, last_call_count, is_stalled
):
    clock = ProgressClock()
    for now, call_count in [(0, 100), (20, 200), (40, last_call_count)]:
        status = JobStatus(
            state="running", step=2, has_declared_steps=has_declared_steps, call_count=call_count
        )
        status = clock.annotate_status(status, now)
    assert bool(describe_stall(status, 10)) == is_stalled
    assert ("Not advancing" in format_status("job", status)) == is_stalled
    assert ("Communication calls" in format_status("job", status)) != is_stalled
