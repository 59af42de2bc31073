"""Checks of the commit log against the copies that caches recorded: P1, and revocations."""

import math

from tideover.analysis.evidence import Evidence, Verdict
from tideover.protocol.history import (
    BundleHeld,
    BundleReleased,
    BundleStored,
    BundleUnusable,
    CoordinatorStarted,
    NodeJoined,
    NodeLost,
    UploadStarted,
)
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.records import Commit, Record


class Copies:
    """Where each bundle was, according to the nodes that held or uploaded it."""

    def __init__(self, evidence: Evidence) -> None:
        self.held = evidence.index_bundle_entries(BundleHeld)
        self.released = evidence.index_bundle_entries(BundleReleased)
        self.stored = evidence.index_bundle_entries(BundleStored)
        self.uploads = evidence.index_bundle_entries(UploadStarted)
        self.unusable = evidence.index_bundle_entries(BundleUnusable)

    def list_holders(
        self, key: BundleKey, digest: str, held_by: float, kept_until: float
    ) -> set[str]:
        """Return the nodes that got the bundle by `held_by` and gave it up after `kept_until`.

        A node that dies, or finds its copy corrupt, has not given it up.
        """
        return {
            held.node_id
            for held in self.held.get(key, ())
            if held.digest == digest
            and held.time <= held_by
            and not any(
                release.node_id == held.node_id
                and held.time <= release.time <= kept_until
                and not release.is_corrupt
                for release in self.released.get(key, ())
            )
        }

    def is_stored(self, key: BundleKey, digest: str, time: float) -> bool:
        """Return whether an upload of the bundle had finished at `time`."""
        return any(item.digest == digest and item.time <= time for item in self.stored.get(key, ()))

    def may_be_stored(self, key: BundleKey, time: float) -> bool:
        """Return whether an upload of the bundle had started at `time`."""
        return any(upload.time <= time for upload in self.uploads.get(key, ()))


def check_saved_checkpoints(evidence: Evidence, copies: Copies) -> Verdict:
    """P1: two copies or a stored one before each record, and none given up while it is needed."""
    verdict, record_count, release_count = Verdict("P1"), 0, 0
    for record in evidence.records:
        if record.kind not in ("commit", "output") or record.is_import:
            continue
        candidates = (*record.commits, record.output)
        commit = next(
            (item for item in candidates if item and item.checkpoint_id == record.checkpoint_id),
            None,
        )
        if commit is None:
            continue
        record_count += 1
        if len(commit.digests) != len(evidence.groups):
            verdict.violations.append(
                f"record {record.index} has {len(commit.digests)} digests for "
                f"{len(evidence.groups)} groups"
            )
            continue
        for group in evidence.groups:
            _check_copies(evidence, copies, record, commit, group, verdict)
            if commit.level == "memory":
                release_count += _check_releases(evidence, copies, record, commit, group, verdict)
    verdict.examined = (
        f"{record_count} commit records of {len(evidence.groups)} groups against the holders' own "
        f"entries; {release_count} releases"
    )
    return verdict


def check_revocations(evidence: Evidence, copies: Copies, verdict: Verdict) -> int:
    """Add a finding for each revoked commit that was still complete. Return the number examined."""
    revocations = [record for record in evidence.records if record.kind == "revoke"]
    for record in revocations:
        commit, time = record.revoked[0], evidence.proposal_times[record.index]
        member_ids = _list_members(evidence, record, time)
        holder_sets = []
        for group, digest in enumerate(commit.digests):
            key = (commit.checkpoint_id, group)
            causes = {entry.cause for entry in copies.unusable.get(key, ())}
            if "output" in causes:
                holder_sets.append(set[str]())
            elif "store" in causes or commit.level == "memory":
                corrupt_ids = {
                    entry.node_id for entry in copies.released.get(key, ()) if entry.is_corrupt
                }
                holder_ids = {
                    node_id
                    for node_id in copies.list_holders(key, digest, time, time) - corrupt_ids
                    if evidence.lifetimes.get(node_id, (0, -math.inf))[1] > time
                }
                if "store" not in causes and copies.is_stored(key, digest, time):
                    holder_ids.add("store")
                holder_sets.append(holder_ids)
        if all(holder_sets):
            verdict.add_finding(
                f"record {record.index} revokes step {commit.step}, although every group had a "
                "copy in the store or on a node that was alive",
                is_certain=evidence.is_proposal_logged(record)
                and evidence.are_all_logged_until(time)
                and all(item & member_ids for item in holder_sets),
            )
    return len(revocations)


def _list_members(evidence: Evidence, record: Record, time: float) -> set[str]:
    """Return the nodes that the writer of `record` itself says it could reach at `time`."""
    member_ids: set[str] = set()
    for entry in evidence.entries:
        if entry.time <= time and record.leader and entry.node_id == record.leader.node_id:
            if isinstance(entry, CoordinatorStarted):
                member_ids.clear()
            elif isinstance(entry, NodeJoined):
                member_ids.add(entry.member_id)
            elif isinstance(entry, NodeLost):
                member_ids.discard(entry.member_id)
    return member_ids


def _check_copies(
    evidence: Evidence, copies: Copies, record: Record, commit: Commit, group: int, verdict: Verdict
) -> None:
    key, digest = (commit.checkpoint_id, group), commit.digests[group]
    time, tolerance = evidence.proposal_times[record.index], evidence.tolerance
    required_count = 2 if commit.level == "memory" else math.inf
    kept_until = time - tolerance if evidence.is_proposal_logged(record) else -math.inf
    holder_ids = copies.list_holders(key, digest, time + tolerance, kept_until)
    if len(holder_ids) >= required_count or copies.is_stored(key, digest, time + tolerance):
        return
    has_gap = not all(
        evidence.is_logged_until(node_id, time + tolerance) for node_id in commit.holders[group]
    )
    if len(commit.holders[group]) < required_count:
        # Any node may have uploaded the bundle.
        has_gap = not evidence.are_all_logged_until(time + tolerance)
    verdict.add_finding(
        f"record {record.index} commits step {commit.step} at the {commit.level} level, but group "
        f"{group} had no finished upload and was on {len(holder_ids)} node(s)",
        is_certain=not has_gap and not copies.may_be_stored(key, time + tolerance),
    )


def _check_releases(
    evidence: Evidence, copies: Copies, record: Record, commit: Commit, group: int, verdict: Verdict
) -> int:
    key, digest = (commit.checkpoint_id, group), commit.digests[group]
    records = evidence.records
    retiring_record = next(
        (
            records[index]
            for index in range(record.index, len(records))
            if commit not in (records[index].newest_commit, records[index].output)
            or records[index].kind == "finish"
            or (records[index].kind == "stop" and record.kind == "output")
        ),
        None,
    )
    end_time = evidence.durable_times[retiring_record.index] if retiring_record else math.inf
    releases = [entry for entry in copies.released.get(key, ()) if not entry.is_corrupt]
    for release in releases:
        time = release.time
        is_needed = evidence.proposal_times[record.index] < time < end_time - evidence.tolerance
        holder_count = len(copies.list_holders(key, digest, time + evidence.tolerance, time))
        if is_needed and holder_count < 2 and not copies.is_stored(key, digest, time):
            verdict.add_finding(
                f"{release.node_id} released group {group} of step {commit.step} (record "
                f"{record.index}) before a record retired it, which left {holder_count} copies",
                is_certain=(retiring_record is None or evidence.is_confirmed(retiring_record))
                and not copies.may_be_stored(key, time),
            )
    return len(releases)
