"""Splits a job's logs by group, since most checks concern one group at a time."""

from collections.abc import Iterable, Iterator

import msgspec
from msgspec.structs import replace

from tideover.protocol.history import (
    AnyEntry,
    BundleEntry,
    InstanceEntry,
    StepReached,
    TakeoverFinished,
)
from tideover.protocol.records import Commit, Record

GROUP_ENTRY_TYPES = frozenset(
    [*BundleEntry.__subclasses__(), *InstanceEntry.__subclasses__(), TakeoverFinished]
) - {StepReached}


class CommitVersion(msgspec.Struct, array_like=True, gc=False):
    """A commit as one record holds it. Its tuples start at the partition's first group.

    Attributes:
        is_subject: The record commits or revokes it. Otherwise it differs from the previous record.
        digest_count: The number of digests for all groups.
    """

    record_index: int
    checkpoint_id: str
    step: int
    is_in_memory: bool
    is_subject: bool
    digest_count: int
    digests: tuple[str, ...]
    holders: tuple[tuple[str, ...], ...]

    def select_groups(self, groups: range) -> "CommitVersion":
        """Return the part for `groups` of a version that has all groups."""
        part = slice(groups.start, groups.stop)
        return replace(self, digests=self.digests[part], holders=self.holders[part])


class Partition(msgspec.Struct, array_like=True):
    """What the logs say about some consecutive groups, in the order of the logs."""

    entries: list[AnyEntry] = []
    versions: list[CommitVersion] = []


class RecordOutline(msgspec.Struct):
    """Records without the tuples that have an item per group, and the holders that those named."""

    records: list[Record] = []
    holder_ids: set[str] = set()

    def add_records(self, records: Iterable[Record]) -> Iterator[CommitVersion]:
        """Add consecutive records, and yield what is removed from them."""
        previous: list[Commit] = []
        for record in records:
            commits = [commit for commit in (*record.commits, record.output) if commit]
            subject = _find_subject(record, commits)
            for commit in [*commits, *record.revoked[:1]]:
                is_new = commit not in previous and commit not in record.revoked
                if commit is subject or is_new:
                    self.holder_ids.update(*commit.holders)
                    yield _create_version(record, commit, is_subject=commit is subject)
            previous = commits
            self.records.append(
                replace(
                    record,
                    commits=tuple(map(_remove_groups, record.commits)),
                    revoked=tuple(map(_remove_groups, record.revoked)),
                    flush=None,
                    output=record.output and _remove_groups(record.output),
                )
            )


def _find_subject(record: Record, commits: list[Commit]) -> Commit | None:
    if record.kind == "revoke":
        return record.revoked[0]
    if record.kind not in ("commit", "output") or record.is_import:
        return None
    return next((item for item in commits if item.checkpoint_id == record.checkpoint_id), None)


def _create_version(record: Record, commit: Commit, *, is_subject: bool) -> CommitVersion:
    return CommitVersion(
        record_index=record.index,
        checkpoint_id=commit.checkpoint_id,
        step=commit.step,
        is_in_memory=commit.level == "memory",
        is_subject=is_subject,
        digest_count=len(commit.digests),
        digests=commit.digests,
        holders=commit.holders,
    )


def _remove_groups(commit: Commit) -> Commit:
    return replace(commit, digests=(), holders=(), group_bytes=())
