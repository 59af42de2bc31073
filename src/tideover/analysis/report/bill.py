"""A job's bill, estimated from its event log."""

from collections.abc import Sequence

from tideover.analysis.bill import Item, Prices, Usage, compute_bill
from tideover.analysis.event_index import EventIndex
from tideover.analysis.report.nodes import NodeHistory
from tideover.analysis.summary import Summary
from tideover.protocol.history import RecordAppended
from tideover.protocol.placement import get_zone
from tideover.protocol.records import Commit, JobDescription, KeepPolicy, Record


def estimate_bill(
    job: JobDescription,
    tail: Record,
    commit: Commit | None,
    index: EventIndex,
    summary: Summary,
    nodes: Sequence[NodeHistory],
    prices: Prices,
) -> list[Item]:
    """Every checkpoint counts with the size of `commit`. The ranks' messages are not recorded."""
    if commit is None:
        return []
    records = index.select(RecordAppended)
    usage = Usage(
        seconds=summary.elapsed_seconds,
        node_hours=summary.node_seconds / 3600,
        node_bytes=commit.group_bytes or [commit.largest_group_bytes] * job.group_count,
        ranks_per_node=job.group_size,
        replica_count=max(2, *map(len, commit.holders)),
        checkpoint_count=summary.checkpoint_count,
        flush_count=len({entry.checkpoint_id for entry in records if entry.level == "store"}),
        move_count=summary.takeover_count + summary.rollback_count + summary.relaunch_count,
        message_bytes=0,
        crossing_share=1 - 1 / max(1, count_zones(nodes)),
        stored_count=(tail.keep or KeepPolicy()).count + 1,
    )
    return compute_bill(usage, prices)


def count_zones(nodes: Sequence[NodeHistory]) -> int:
    """Return in how many zones the job had nodes."""
    return len({get_zone(node.failure_domain) for node in nodes})
