"""A job's commit log and event log, with what each can and cannot prove."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, TypeVar

from tideover.analysis.event_index import EventIndex, group_by
from tideover.protocol.history import (
    AppendStarted,
    BundleEntry,
    Entry,
    NodeJoined,
    NodeStarted,
    RecordAppended,
)
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.records import Record

BundleEntryType = TypeVar("BundleEntryType", bound=BundleEntry)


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
    """Of the coordinator's entries, the checks use only times, and statements against itself.

    Attributes:
        tolerance: The largest difference between two nodes' clocks, in seconds.
        proposal_times: Per record, when the decision to append it was made, or an upper bound.
        durable_times: Per record, the earliest time at which a node knew it to be durable.
    """

    def __init__(
        self, records: Sequence[Record], entries: Sequence[Entry], tolerance: float
    ) -> None:
        super().__init__(entries)
        self.records = records
        self.tolerance = tolerance
        self.groups = range(records[0].job.group_count if records[0].job else 0)
        self.max_loss_seconds = {
            entry.node_id: entry.max_loss_seconds for entry in self.select(NodeStarted)
        }
        node_ids = {entry.member_id for entry in self.select(NodeJoined)}
        for record in records:
            node_ids.update([record.leader.node_id] if record.leader else ())
            node_ids.update(*(record.newest_commit.holders if record.newest_commit else ()))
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

    def index_bundle_entries(
        self, entry_type: type[BundleEntryType]
    ) -> dict[BundleKey, list[BundleEntryType]]:
        """Return the entries of `entry_type` per bundle."""
        return group_by(self.select(entry_type), lambda entry: (entry.checkpoint_id, entry.group))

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
