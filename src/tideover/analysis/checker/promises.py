"""Holds a job's recorded history against the promises P1 to P6.

The checks that need every entry run on a few groups at a time. The others run on the condensed log.
"""

import itertools
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import cast

from tideover.analysis import log_scan
from tideover.analysis.checker import copy_checks, progress_checks, state_checks
from tideover.analysis.checker.evidence import Evidence, Verdict
from tideover.analysis.checker.group_evidence import GroupEvidence, GroupFindings
from tideover.analysis.condensing import condense_entries
from tideover.analysis.partitions import GROUP_ENTRY_TYPES, Partition, RecordOutline
from tideover.errors import ConfigurationError
from tideover.protocol.history import AnyEntry, Entry
from tideover.protocol.records import Record
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import list_segments

DEFAULT_CLOCK_TOLERANCE_SECONDS = 0.1


def check_history(
    records: Sequence[Record],
    entries: Sequence[Entry],
    clock_tolerance_seconds: float = DEFAULT_CLOCK_TOLERANCE_SECONDS,
) -> list[Verdict]:
    """Return a verdict per promise, from all `records` and from `entries` sorted by time."""
    outline, findings = RecordOutline(), GroupFindings()
    partition = Partition(
        [cast(AnyEntry, entry) for entry in entries if type(entry) in GROUP_ENTRY_TYPES],
        list(outline.add_records(records)),
    )
    evidence = Evidence(outline, condense_entries(entries), clock_tolerance_seconds)
    _check_groups(GroupEvidence(evidence, evidence.groups, partition), findings)
    return _complete_verdicts(evidence, findings)


def check_job(
    open_store: log_scan.OpenStore, clock_tolerance_seconds: float = DEFAULT_CLOCK_TOLERANCE_SECONDS
) -> list[Verdict]:
    """Return a verdict per promise for the job in the store, which may still be running."""
    store = open_store()
    # Every record that an entry depends on is in the log before the entry is written.
    segments, log = list_segments(store), CommitLog(store)
    tail, job = log.read_tail(), log.read_job()
    if tail is None or job is None:
        raise ConfigurationError("the store holds no such job; check --store and --job")
    process_count = log_scan.count_processes(segments)
    partition_count = min(job.group_count, log_scan.count_partitions(segments))
    partitions = log_scan.split_evenly(job.group_count, partition_count)
    with (
        tempfile.TemporaryDirectory(prefix="tideover-check-") as directory,
        log_scan.start_processes(process_count) as map_in_processes,
    ):
        paths = [Path(directory, str(index)) for index in range(process_count)]
        scans: list[log_scan.Scan] = list(
            map_in_processes(
                log_scan.scan_share,
                itertools.repeat(open_store),
                log_scan.split_segments(segments, process_count),
                log_scan.split_evenly(tail.index + 1, process_count),
                [log_scan.PartitionWriter(path, partitions) for path in paths],
            )
        )
        outline = RecordOutline(
            [record for scan in scans for record in scan.outline.records],
            {node_id for scan in scans for node_id in scan.outline.holder_ids},
        )
        evidence = Evidence(outline, log_scan.merge_entries(scans), clock_tolerance_seconds)
        blocks = [
            (groups, [block for scan in scans for block in scan.blocks.get(index, ())])
            for index, groups in enumerate(partitions)
        ]
        del scans
        shares = log_scan.split_evenly(partition_count, process_count)
        findings = GroupFindings()
        for part in map_in_processes(
            _check_partitions,
            itertools.repeat(evidence.copy_without_entries()),
            [blocks[share.start : share.stop] for share in shares],
        ):
            findings.merge(part)
        return _complete_verdicts(evidence, findings)


def _check_partitions(
    evidence: Evidence, partitions: list[tuple[range, list[log_scan.Block]]]
) -> GroupFindings:
    findings = GroupFindings()
    for groups, blocks in partitions:
        _check_groups(GroupEvidence(evidence, groups, log_scan.read_partition(blocks)), findings)
    return findings


def _check_groups(evidence: GroupEvidence, findings: GroupFindings) -> None:
    copies = copy_checks.Copies(evidence)
    copy_checks.check_groups(evidence, copies, findings)
    state_checks.check_groups(evidence, copies, findings)
    progress_checks.check_groups(evidence, findings)


def _complete_verdicts(evidence: Evidence, findings: GroupFindings) -> list[Verdict]:
    reclaims = progress_checks.find_reclaims(evidence, findings)
    verdicts = [
        copy_checks.check_saved_checkpoints(evidence, findings),
        state_checks.check_restores(evidence, findings),
        state_checks.check_results(evidence, findings),
        progress_checks.check_loss_bound(evidence, reclaims),
        progress_checks.check_takeovers(evidence, reclaims, findings),
        progress_checks.check_survival(evidence, findings),
    ]
    if not evidence.lifetimes:
        for verdict in verdicts:
            verdict.doubts.append("the event log has no entry from an agent")
    return verdicts
