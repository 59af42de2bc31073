"""Checks of the commit log against the copies that caches recorded: P1, and revocations."""

import math

from tideover.analysis.checker.evidence import Evidence, Verdict
from tideover.analysis.checker.group_evidence import GroupEvidence, GroupFindings
from tideover.analysis.partitions import CommitVersion
from tideover.protocol.history import (
    BundleHeld,
    BundleReleased,
    BundleStored,
    BundleUnusable,
    InstanceEnded,
    UploadStarted,
)
from tideover.protocol.identifiers import BundleKey


class Copies:
    """Where each bundle was, according to the nodes that held or uploaded it."""

    def __init__(self, evidence: GroupEvidence) -> None:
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
        holder_ids, releases = set(), self.released.get(key, ())
        for held in self.held.get(key, ()):
            if held.digest == digest and held.time <= held_by:
                for release in releases:
                    if (
                        held.time <= release.time <= kept_until
                        and release.node_id == held.node_id
                        and not release.is_corrupt
                    ):
                        break
                else:
                    holder_ids.add(held.node_id)
        return holder_ids

    def is_stored(self, key: BundleKey, digest: str, time: float) -> bool:
        """Return whether an upload of the bundle had finished at `time`."""
        return any(item.digest == digest and item.time <= time for item in self.stored.get(key, ()))

    def may_be_stored(self, key: BundleKey, time: float) -> bool:
        """Return whether an upload of the bundle had started at `time`."""
        return any(upload.time <= time for upload in self.uploads.get(key, ()))


def check_groups(evidence: GroupEvidence, copies: Copies, findings: GroupFindings) -> None:
    """Hold each record that commits or revokes a checkpoint against the copies of some groups."""
    job, verdict = evidence.job, findings.verdicts["P1"]
    is_first = evidence.groups.start == 0
    for version in evidence.versions:
        if not version.is_subject:
            continue
        if job.records[version.record_index].kind == "revoke":
            _find_remaining_copies(evidence, copies, version, findings)
            continue
        findings.counts["commit records"] += is_first
        if version.digest_count == len(job.groups):
            _check_copies(evidence, copies, version, verdict)
            if version.is_in_memory:
                findings.counts["releases"] += _check_releases(evidence, copies, version, verdict)
        elif is_first:
            verdict.violations.append(
                f"record {version.record_index} has {version.digest_count} digests for "
                f"{len(job.groups)} groups"
            )


def check_saved_checkpoints(evidence: Evidence, findings: GroupFindings) -> Verdict:
    """P1: two copies or a stored one before each record, and none given up while it is needed."""
    verdict, counts = findings.verdicts["P1"], findings.counts
    verdict.examined = (
        f"{counts['commit records']} commit records of {len(evidence.groups)} groups against the "
        f"holders' own entries; {counts['releases']} releases"
    )
    return verdict


def check_revocations(evidence: Evidence, findings: GroupFindings, verdict: Verdict) -> int:
    """Add a finding for each revoked commit that was still complete. Return the number examined."""
    revocations = [record for record in evidence.records if record.kind == "revoke"]
    requests = [
        item for item in evidence.select(InstanceEnded) if item.needs_earlier_commit is True
    ]
    for record in revocations:
        is_requested = requests and record.revoked[0].is_final
        if not is_requested and record.index not in findings.justified_revocations:
            verdict.add_finding(
                f"record {record.index} revokes step {record.revoked[0].step}, although every "
                "group had a copy in the store or on a node that was alive",
                is_certain=evidence.is_proposal_logged(record)
                and evidence.are_all_logged_until(evidence.proposal_times[record.index])
                and record.index not in findings.uncertain_revocations,
            )
    return len(revocations)


def _find_remaining_copies(
    evidence: GroupEvidence, copies: Copies, version: CommitVersion, findings: GroupFindings
) -> None:
    job, index = evidence.job, version.record_index
    time = job.proposal_times[index]
    for group, digest in enumerate(version.digests, evidence.groups.start):
        key = (version.checkpoint_id, group)
        causes = {entry.cause for entry in copies.unusable.get(key, ())}
        if "output" in causes:
            findings.justified_revocations.add(index)
        elif "store" in causes or version.is_in_memory:
            corrupt_ids = {item.node_id for item in copies.released.get(key, ()) if item.is_corrupt}
            holder_ids = {
                node_id
                for node_id in copies.list_holders(key, digest, time, time) - corrupt_ids
                if job.lifetimes.get(node_id, (0, -math.inf))[1] > time
            }
            if not holder_ids and ("store" in causes or not copies.is_stored(key, digest, time)):
                findings.justified_revocations.add(index)
            if holder_ids.isdisjoint(job.revocation_member_ids[index]):
                findings.uncertain_revocations.add(index)


def _check_copies(
    evidence: GroupEvidence, copies: Copies, version: CommitVersion, verdict: Verdict
) -> None:
    job, index, first_group = evidence.job, version.record_index, evidence.groups.start
    time, tolerance = job.proposal_times[index], job.tolerance
    required_count, level = (2, "memory") if version.is_in_memory else (math.inf, "store")
    held_by = time + tolerance
    kept_until = time - tolerance if job.is_proposal_logged(job.records[index]) else -math.inf
    for group, digest in enumerate(version.digests, first_group):
        key = (version.checkpoint_id, group)
        holder_ids = copies.list_holders(key, digest, held_by, kept_until)
        if len(holder_ids) >= required_count or copies.is_stored(key, digest, held_by):
            continue
        named_ids = version.holders[group - first_group]
        has_gap = not all(job.is_logged_until(node_id, held_by) for node_id in named_ids)
        if len(named_ids) < required_count:
            # Any node may have uploaded the bundle.
            has_gap = not job.are_all_logged_until(held_by)
        verdict.add_finding(
            f"record {index} commits step {version.step} at the {level} level, but group "
            f"{group} had no finished upload and was on {len(holder_ids)} node(s)",
            is_certain=not has_gap and not copies.may_be_stored(key, held_by),
        )


def _check_releases(
    evidence: GroupEvidence, copies: Copies, version: CommitVersion, verdict: Verdict
) -> int:
    job, index = evidence.job, version.record_index
    retiring_record = job.retiring_records[index]
    end_time = job.durable_times[retiring_record.index] if retiring_record else math.inf
    needed_from, needed_until = job.proposal_times[index], end_time - job.tolerance
    release_count = 0
    for group, digest in enumerate(version.digests, evidence.groups.start):
        key = (version.checkpoint_id, group)
        for release in copies.released.get(key, ()):
            release_count += not release.is_corrupt
            if release.is_corrupt or not needed_from < (time := release.time) < needed_until:
                continue
            holder_count = len(copies.list_holders(key, digest, time + job.tolerance, time))
            if holder_count < 2 and not copies.is_stored(key, digest, time):
                verdict.add_finding(
                    f"{release.node_id} released group {group} of step {version.step} (record "
                    f"{index}) before a record retired it, which left {holder_count} copies",
                    is_certain=(retiring_record is None or job.is_confirmed(retiring_record))
                    and not copies.may_be_stored(key, time),
                )
    return release_count
