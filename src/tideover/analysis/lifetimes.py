"""Estimates when each node existed, also where no launcher recorded its end.

An idle spare writes no entries, and a killed agent loses its last ones. Such a node counts as alive
for as long as the coordinator that it last joined kept it as a member, and at most until
the deadline of its notice.
"""

import math
from typing import NamedTuple

from tideover.analysis.event_index import EventIndex, group_by
from tideover.analysis.losses import find_next_time
from tideover.protocol.history import (
    CoordinatorStarted,
    NodeExited,
    NodeJoined,
    NodeLost,
    NodeStarted,
    NoticeReceived,
    Problem,
)


class Lifetime(NamedTuple):
    """`is_lost` means that the node ended, and that its agent recorded no exit."""

    start: float
    end: float
    is_lost: bool


def estimate_lifetimes(index: EventIndex) -> dict[str, Lifetime]:
    """Return the lifetime of each node that took part in the job, by node id."""
    joins = group_by(index.select(NodeJoined), lambda entry: entry.member_id)
    losses = group_by(index.select(NodeLost), lambda entry: entry.member_id)
    election_times = [entry.time for entry in index.select(CoordinatorStarted)]
    exited_ids = {entry.node_id for entry in index.select(NodeExited)}
    deadlines = {
        item.node_id: item.time + item.notice_seconds for item in index.select(NoticeReceived)
    }
    starts = {node_id: entries[0].time for node_id, entries in joins.items()}
    # A refused agent records only its start and problems. A member's join can be missing.
    member_ids = joins.keys() | {
        entry.node_id for entry in index.entries if type(entry) not in (NodeStarted, Problem)
    }
    starts |= {key: start for key, (start, _) in index.lifetimes.items() if key in member_ids}
    lifetimes = {}
    for node_id, start in starts.items():
        if node_id in index.end_times:
            end, is_lost = index.end_times[node_id], node_id not in exited_ids
        else:
            end, membership_end = index.last_times.get(node_id, start), math.inf
            if node_id in joins:
                join = joins[node_id][-1]
                loss_times = [entry.time for entry in losses.get(node_id, ())]
                membership_end = min(
                    find_next_time(loss_times, join.time, math.inf),
                    find_next_time(election_times, math.nextafter(join.time, math.inf), math.inf),
                )
                deadline = deadlines.get(node_id, -math.inf)
                limit = min(membership_end, deadline if deadline > end else math.inf)
                end = max(end, min(limit, index.last_times[join.node_id]))
            is_lost = membership_end < math.inf
        lifetimes[node_id] = Lifetime(start, max(start, end), is_lost)
    return lifetimes
