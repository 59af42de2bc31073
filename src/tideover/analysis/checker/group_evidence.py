"""The complete history of some groups, and what the checks find in it."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from operator import attrgetter
from typing import TypeVar

from tideover.analysis.checker.evidence import Evidence, Verdict
from tideover.analysis.condensing import get_time
from tideover.analysis.event_index import EntrySelector, group_by
from tideover.analysis.partitions import Partition
from tideover.protocol.history import BundleEntry, Resumed
from tideover.protocol.identifiers import BundleKey, Epoch

BundleEntryType = TypeVar("BundleEntryType", bound=BundleEntry)


class GroupEvidence(EntrySelector):
    """The entries and commits of `groups`.

    Attributes:
        job: What is known about the whole job. Its entries may have been removed.
    """

    def __init__(self, job: Evidence, groups: range, partition: Partition) -> None:
        super().__init__(sorted(partition.entries, key=get_time))
        self.job = job
        self.groups = groups
        self.versions = partition.versions

    def index_bundle_entries(
        self, entry_type: type[BundleEntryType]
    ) -> dict[BundleKey, list[BundleEntryType]]:
        """Return the entries of `entry_type` per bundle."""
        return group_by(self.select(entry_type), attrgetter("checkpoint_id", "group"))


@dataclass
class GroupFindings:
    """The results of the checks on single groups. The checks on the whole job complete them.

    Attributes:
        counts: How many cases were examined, by subject.
        inner_positions: The holds inside each generation.
        uncaptured_groups: Per committed checkpoint, the groups that logged no capture.
        published_groups: Those that published the final output before the finish record.
        justified_revocations: Indices of the records that revoke a commit with a lost bundle.
        uncertain_revocations: Those of a commit with a bundle that no member held.
        resumptions: Of each run of a group's resumptions by one instance, the first and the last.
    """

    verdicts: dict[str, Verdict] = field(
        default_factory=lambda: {name: Verdict(name) for name in ("P1", "P2", "P3", "P5")}
    )
    counts: Counter[str] = field(default_factory=Counter)
    inner_positions: set[tuple[Epoch, str]] = field(default_factory=set)
    uncaptured_groups: dict[str, list[int]] = field(default_factory=lambda: defaultdict(list))
    published_groups: set[int] = field(default_factory=set)
    justified_revocations: set[int] = field(default_factory=set)
    uncertain_revocations: set[int] = field(default_factory=set)
    resumptions: list[Resumed] = field(default_factory=list)

    def merge(self, other: "GroupFindings") -> None:
        """Add the findings about later groups."""
        for name, verdict in other.verdicts.items():
            self.verdicts[name].violations += verdict.violations
            self.verdicts[name].doubts += verdict.doubts
        self.counts += other.counts
        self.inner_positions |= other.inner_positions
        for checkpoint_id, groups in other.uncaptured_groups.items():
            self.uncaptured_groups[checkpoint_id] += groups
        self.published_groups |= other.published_groups
        self.justified_revocations |= other.justified_revocations
        self.uncertain_revocations |= other.uncertain_revocations
        self.resumptions += other.resumptions
