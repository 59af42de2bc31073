"""Checks of what reclaims and losses cost: P4, P5 and P6."""

import bisect
import itertools
import math
from dataclasses import dataclass

from tideover.analysis.checker.evidence import Evidence, Verdict
from tideover.analysis.checker.group_evidence import GroupEvidence, GroupFindings
from tideover.analysis.condensing import get_time
from tideover.analysis.event_index import EntryType, group_by
from tideover.analysis.losses import Interruption, compute_losses
from tideover.protocol.history import (
    BundleReleased,
    Captured,
    CoordinatorStarted,
    FaultInjected,
    InstanceEnded,
    InstanceStarted,
    JobEnded,
    Loaded,
    NodeExited,
    NodeKilled,
    NodeLost,
    NoticeExpired,
    NoticeReceived,
    Problem,
    Resumed,
)
from tideover.protocol.records import EXECUTABLE_KEY, IMAGE_KEY


@dataclass
class Reclaim:
    """A notice, and the time until the node's groups ran elsewhere.

    Attributes:
        is_single: No other fault overlaps it or the work that it lost.
    """

    node_id: str
    start_time: float
    end_time: float
    interruptions: list[Interruption]
    is_single: bool = False


def check_groups(evidence: GroupEvidence, findings: GroupFindings) -> None:
    """Check that each group goes on at the step of its hold, and note where it ran."""
    holds = {
        (entry.checkpoint_id, entry.instance_id)
        for entry in evidence.select(Captured)
        if entry.is_hold
    }
    for entry in evidence.select(Resumed):
        if (step := evidence.job.hold_steps.get(entry.position)) is not None:
            findings.counts["moves"] += (entry.position, entry.instance_id) not in holds
            if entry.step != step:
                findings.verdicts["P5"].violations.append(
                    f"group {entry.group} stopped at step {step} and went on at step {entry.step}"
                )
    for entries in group_by(evidence.select(Resumed), lambda entry: entry.group).values():
        for _, run in itertools.groupby(entries, lambda entry: (entry.node_id, entry.instance_id)):
            first, *others = run
            findings.resumptions += [first, *others[-1:]]


def find_reclaims(evidence: Evidence, findings: GroupFindings) -> list[Reclaim]:
    """Return the notices after which ranks moved to another node."""
    interruptions = compute_losses(evidence).interruptions if evidence.entries else []
    resumptions = group_by(findings.resumptions, lambda entry: entry.group)
    by_node = group_by(findings.resumptions, lambda entry: entry.node_id)
    expiry_times = {entry.node_id: entry.time for entry in evidence.select(NoticeExpired)}
    notices = group_by(evidence.select(NoticeReceived), lambda entry: entry.node_id)
    faults, reclaims = _list_other_faults(evidence, set(notices) - set(expiry_times)), []
    for node_id, (notice, *repeats) in notices.items():
        end_times = []
        for group in {entry.group for entry in by_node.get(node_id, ())}:
            entries = resumptions[group]
            earlier = [entry for entry in entries if entry.time <= notice.time]
            later = (entry for entry in entries[len(earlier) :] if entry.node_id != node_id)
            if earlier and earlier[-1].node_id == node_id and (moved := next(later, None)):
                end_times.append(moved.time)
        deadline = max(entry.time + entry.notice_seconds for entry in (notice, *repeats))
        end_time = max(end_times, default=min(deadline, evidence.end_times.get(node_id, deadline)))
        faults.append((node_id, notice.time, end_time))
        if end_times and end_time < expiry_times.get(node_id, math.inf):
            # The last interruption is the one that the move itself ended.
            later_items = [item for item in interruptions if item.resume_time > notice.time]
            count = sum(item.resume_time < end_time for item in later_items) + 1
            overlapping = later_items[:count]
            reclaims.append(Reclaim(node_id, notice.time, end_time, overlapping))
    for reclaim in reclaims:
        start_time = min([reclaim.start_time] + [item.start_time for item in reclaim.interruptions])
        end_time = max([reclaim.end_time] + [item.resume_time for item in reclaim.interruptions])
        reclaim.is_single = not any(
            node_id != reclaim.node_id
            and start <= end_time + evidence.tolerance
            and end >= start_time - evidence.tolerance
            for node_id, start, end in faults
        )
    return reclaims


def check_loss_bound(evidence: Evidence, reclaims: list[Reclaim]) -> Verdict:
    """P4: a single warned reclaim costs at most `max_loss_seconds`, capacity waits apart."""
    verdict, losses = Verdict("P4"), []
    for reclaim in reclaims:
        if not reclaim.is_single:
            continue
        # A hold that began before the notice had another cause until then.
        seconds = sum(
            item.seconds
            if item.recomputed_step_count
            else min(item.seconds, item.resume_time - reclaim.start_time)
            for item in reclaim.interruptions
        )
        losses.append(seconds)
        limit = evidence.max_loss_seconds.get(reclaim.node_id)
        if limit is None:
            verdict.doubts.append(f"{reclaim.node_id} logged no max_loss_seconds")
        elif seconds > limit:
            verdict.add_finding(
                f"the reclaim of {reclaim.node_id} lost {seconds:.3f} s; the limit is {limit:g} s",
                is_certain=evidence.are_all_logged_until(reclaim.end_time),
            )
    verdict.examined = (
        f"{len(losses)} single warned reclaims, which lost at most {max(losses, default=0):.3f} s "
        f"each; {len(reclaims) - len(losses)} more overlapped another fault"
    )
    return verdict


def check_takeovers(
    evidence: Evidence, reclaims: list[Reclaim], findings: GroupFindings
) -> Verdict:
    """P5: surviving ranks keep running, and a takeover at a cut repeats no step."""
    verdict, rollback_count = findings.verdicts["P5"], 0
    job = evidence.records[0].job
    if job is not None and EXECUTABLE_KEY in job.identity and IMAGE_KEY not in job.identity:
        return Verdict("P5", "nothing; --exec relaunches every rank", is_applicable=False)
    commit_times = [
        (evidence.proposal_times[record.index], record.newest_commit.is_final)
        for record in evidence.records
        if record.kind == "commit" and record.newest_commit
    ]
    first_commit_time = min((time for time, _ in commit_times), default=math.inf)
    final_time = min((time for time, is_final in commit_times if is_final), default=math.inf)
    starts = evidence.select(InstanceStarted)
    single_reclaims = [reclaim for reclaim in reclaims if reclaim.is_single]
    for reclaim in single_reclaims:
        start, end = reclaim.start_time, reclaim.end_time
        # Before the first commit a relaunch is the only way back; in a release also after the last.
        can_restore = first_commit_time < start and end <= final_time
        position = bisect.bisect_left(starts, start, key=get_time)
        launch_ids = {entry.launch_id for entry in starts[:position]}
        new_starts = _select_between(starts, start, end)
        is_relaunched = any(entry.launch_id not in launch_ids for entry in new_starts)
        has_survivor = any(
            entry.node_id != reclaim.node_id
            for entry in _select_between(evidence.select(InstanceEnded), start, end)
        )
        if is_relaunched and can_restore and has_survivor:
            verdict.add_finding(
                f"the reclaim of {reclaim.node_id} restarted all ranks",
                is_certain=evidence.are_all_logged_until(end),
            )
        rollback_count += any(item.recomputed_step_count for item in reclaim.interruptions)
    move_count = findings.counts["moves"]
    repeat_count = sum((load.interrupted_step or 0) > load.step for load in evidence.select(Loaded))
    verdict.examined = (
        f"{move_count} groups moved at a cut; {len(single_reclaims)} single warned reclaims, of "
        f"which {rollback_count} ended in a rollback; {repeat_count} in-place restores"
    )
    return verdict


def check_survival(evidence: Evidence, findings: GroupFindings) -> Verdict:
    """P6: after the loss of a node that ran ranks, they ran again or the job finished."""
    verdict, outcome = Verdict("P6"), evidence.records[-1].outcome
    ended_ids = {entry.instance_id for entry in evidence.select(InstanceEnded)}
    exited_ids = {entry.node_id for entry in evidence.select(NodeExited)}
    lost_ids = {entry.member_id for entry in evidence.select(NodeLost)} - exited_ids
    lost_ids |= {entry.member_id for entry in evidence.select(NodeKilled)}
    last_resume_times = {entry.group: entry.time for entry in findings.resumptions}
    has_rank_failure = any(entry.is_failure for entry in evidence.select(InstanceEnded))
    instances = {entry.instance_id: entry for entry in findings.resumptions}
    lost = [
        entry
        for entry in instances.values()
        if entry.node_id in lost_ids and entry.instance_id not in ended_ids
    ]
    for entry in lost:
        if last_resume_times[entry.group] > entry.time or (outcome and outcome.state == "finished"):
            continue
        subject = f"group {entry.group} has not run since {entry.node_id} was lost"
        if outcome is None:
            verdict.add_finding(subject, is_certain=_is_stalled(evidence, entry.node_id))
        else:
            verdict.add_finding(
                f"{subject}, and the job {outcome.state}",
                is_certain=outcome.state == "failed" and not has_rank_failure,
            )
    verdict.examined = (
        f"{len({entry.node_id for entry in lost})} lost nodes that ran ranks and "
        f"{len({record.ballot for record in evidence.records[1:]})} coordinators; the job "
        f"{outcome.state if outcome else 'has not ended'}"
    )
    return verdict


def _select_between(entries: list[EntryType], start: float, end: float) -> list[EntryType]:
    """Return those of the sorted `entries` that are after `start` and before `end`."""
    low = bisect.bisect(entries, start, key=get_time)
    return entries[low : bisect.bisect_left(entries, end, key=get_time)]


def _is_stalled(evidence: Evidence, node_id: str) -> bool:
    """Return whether enough nodes have been up for `max_loss_seconds` since the last fault."""
    faults = _list_other_faults(evidence, set())
    start_time = max(end for _, _, end in faults)
    end_time = start_time + evidence.max_loss_seconds.get(node_id, math.inf)
    node_count = sum(
        start <= start_time and end >= end_time for start, end in evidence.lifetimes.values()
    )
    return node_count >= len(evidence.groups)


def _list_other_faults(evidence: Evidence, warned_ids: set[str]) -> list[tuple[str, float, float]]:
    """Return (node id, start, end) of everything but the reclaims of `warned_ids`."""
    faults, coordinator_id = [], ""
    reclaimed_ids = set()
    for entry in evidence.entries:
        match entry:
            case CoordinatorStarted(ballot=(term, delegation_count)):
                # An election shows the loss of a coordinator, even if its entry is missing.
                is_reclaimed = coordinator_id in warned_ids and (
                    evidence.lifetimes.get(coordinator_id, (0, 0))[1] < entry.time
                )
                if term > 1 and not delegation_count and not is_reclaimed:
                    faults.append(("", entry.time, entry.time))
                coordinator_id = entry.node_id
            case NoticeReceived() if entry.node_id in warned_ids:
                reclaimed_ids.add(entry.node_id)
            case NodeKilled() if entry.member_id not in warned_ids:
                faults.append(("", entry.time, entry.time))
            # A node can be lost, come back, and get its notice only then.
            case NodeLost() if entry.member_id not in reclaimed_ids:
                faults.append(("", entry.time, entry.time))
            case FaultInjected() if entry.kind != "reclaim":
                faults.append(("", entry.time, entry.time + (entry.duration_seconds or 0.0)))
            case InstanceEnded() if entry.is_failure:
                faults.append(("", entry.time, entry.time))
            # The coordinator's own entry about the end of the run may be lost.
            case NodeExited(reason="failed" | "stopped"):
                faults.append(("", entry.time, entry.time))
            case JobEnded() | Problem() | BundleReleased(is_corrupt=True):
                faults.append(("", entry.time, entry.time))
    return faults
