"""Reads from a released job's event log whether the release has tested its restore.

Each rank of `6543837` and `c9594b4c` rehearsed a restore after a few steps, and after each resume.
A difference failed the job for good. Until then, nothing shows that a piece is complete.
"""

from collections import defaultdict

from tideover.protocol.history import StateChecked
from tideover.protocol.records import JobDescription
from tideover.store.base import Store
from tideover.store.event_log import iterate_events


def has_rehearsed_all_ranks(store: Store, job: JobDescription) -> bool:
    """Format version 1 names no rank, so there the entries of each instance are counted."""
    ranks: dict[tuple[int, str], set[int]] = defaultdict(set)
    pending_groups = set(range(job.group_count))
    for entry in iterate_events(store, skips_corrupt=True):
        if isinstance(entry, StateChecked) and entry.kind == "rehearsal":
            rehearsed = ranks[entry.group, entry.instance_id if entry.rank is None else ""]
            rehearsed.add(len(rehearsed) if entry.rank is None else entry.rank)
            if len(rehearsed) >= job.group_size:
                pending_groups.discard(entry.group)
            if not pending_groups:
                return True
    return False
