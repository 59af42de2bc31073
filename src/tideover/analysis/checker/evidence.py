"""A job's commit log and event log, with what each can and cannot prove."""

import copy
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal

from tideover.analysis.event_index import EntrySelector, EventIndex, group_by
from tideover.analysis.partitions import RecordOutline
from tideover.protocol.history import (
    AppendStarted,
    Captured,
    CoordinatorStarted,
    Entry,
    NodeJoined,
    NodeLost,
    NodeStarted,
    RecordAppended,
)
from tideover.protocol.records import Record


@dataclass
class Verdict:
    """The result for one promise.

    Attributes:
        examined: What was held against the promise.
        doubts: Cases that the logs neither prove nor disprove.
    """

    promise: str
    examined: str = ""
    violations: list[str] = field(default_factory=list)
    doubts: list[str] = field(default_factory=list)
    is_applicable: bool = True

    @property
    def status(self) -> Literal["kept", "not applicable", "not verifiable", "violated"]:
        """The worst finding."""
        if self.violations:
            return "violated"
        if not self.is_applicable:
            return "not applicable"
        return "not verifiable" if self.doubts else "kept"

    def add_finding(self, message: str, *, is_certain: bool) -> None:
        """Record a violation, or a doubt if a gap in the logs could explain it."""
        (self.violations if is_certain else self.doubts).append(message)


class Evidence(EventIndex):
    """The whole job: its condensed entries, and its records without their data per group.

    Of the coordinator's entries, the checks use only times, and statements against itself.

    Attributes:
        tolerance: The largest difference between two nodes' clocks, in seconds.
        proposal_times: Per record, when the decision to append it was made, or an upper bound.
        durable_times: Per record, the earliest time at which a node knew it to be durable.
        commits: Every commit of the log, by checkpoint id.
        hold_steps: The step of each cut at which the ranks stayed, by checkpoint id.
        retiring_records: By the index of a commit or output record.
        revocation_member_ids: By the index of a revoke record, the members of its writer.
    """

    def __init__(self, outline: RecordOutline, entries: Sequence[Entry], tolerance: float) -> None:
        super().__init__(entries)
        self.records = records = outline.records
        self.tolerance = tolerance
        self.groups = range(records[0].job.group_count if records[0].job else 0)
        self.max_loss_seconds = {
            entry.node_id: entry.max_loss_seconds for entry in self.select(NodeStarted)
        }
        node_ids = {entry.member_id for entry in self.select(NodeJoined)}
        node_ids.update(
            outline.holder_ids, (item.leader.node_id for item in records if item.leader)
        )
        self._has_every_log = node_ids <= self.lifetimes.keys()
        self._appended = group_by(self.select(RecordAppended), lambda entry: entry.index)
        self.durable_times = [math.inf] * len(records)
        time = math.inf
        for record in reversed(records):
            time = min([time, *(entry.time for entry in self._appended.get(record.index, ()))])
            self.durable_times[record.index] = time
        self.proposal_times = self.durable_times.copy()
        self._proposed_indices = set()
        for entry in reversed(self.select(AppendStarted)):
            for record in records[entry.index : entry.index + 1]:
                if (record.kind, record.checkpoint_id) == (entry.kind, entry.checkpoint_id):
                    self.proposal_times[entry.index] = entry.time
                    self._proposed_indices.add(entry.index)
        self.commits = {
            commit.checkpoint_id: commit
            for record in records
            for commit in (*record.commits, record.output)
            if commit is not None
        }
        self.imported_ids = {record.checkpoint_id for record in records if record.is_import}
        self.hold_steps = {
            entry.checkpoint_id: entry.step for entry in self.select(Captured) if entry.is_hold
        }
        self.retiring_records = {
            record.index: self._find_retiring_record(record)
            for record in records
            if record.kind in ("commit", "output")
        }
        self.revocation_member_ids = {
            item.index: self._list_members(item) for item in records if item.kind == "revoke"
        }

    def copy_without_entries(self) -> "Evidence":
        """Return a copy that is small enough for each process that checks groups."""
        evidence = copy.copy(self)
        EntrySelector.__init__(evidence, [])
        return evidence

    def is_proposal_logged(self, record: Record) -> bool:
        """Return whether `proposal_times` is exact for `record`, and not just an upper bound."""
        return record.index in self._proposed_indices

    def is_confirmed(self, record: Record) -> bool:
        """Return whether `durable_times` is exact for `record`, and not just an upper bound."""
        return record.index in self._appended

    def is_logged_until(self, node_id: str, time: float) -> bool:
        """Return whether the node's log has every entry up to `time`."""
        lifetime = self.lifetimes.get(node_id)
        return lifetime is not None and (node_id in self.end_times or lifetime[1] > time)

    def are_all_logged_until(self, time: float) -> bool:
        """Return whether no node's log may have lost an entry from before `time`."""
        return self._has_every_log and all(
            self.is_logged_until(node_id, time)
            for node_id, (start, _) in self.lifetimes.items()
            if start <= time
        )

    def _find_retiring_record(self, record: Record) -> Record | None:
        """Return the first record after which nodes need not keep what `record` commits."""
        subjects = (*record.commits, record.output)
        commit = next((c for c in subjects if c and c.checkpoint_id == record.checkpoint_id), None)
        for index in range(record.index, len(self.records)):
            later = self.records[index]
            if (
                commit not in (later.newest_commit, later.output)
                or later.kind == "finish"
                or (later.kind == "stop" and record.kind == "output")
            ):
                return later
        return None

    def _list_members(self, record: Record) -> set[str]:
        """Return the nodes that the writer of `record` itself says it could reach at the time."""
        member_ids: set[str] = set()
        time = self.proposal_times[record.index]
        for entry in self.entries:
            if entry.time <= time and record.leader and entry.node_id == record.leader.node_id:
                if isinstance(entry, CoordinatorStarted):
                    member_ids.clear()
                elif isinstance(entry, NodeJoined):
                    member_ids.add(entry.member_id)
                elif isinstance(entry, NodeLost):
                    member_ids.discard(entry.member_id)
        return member_ids
