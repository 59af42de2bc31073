"""Checks of what the ranks captured, loaded and published: P2 and P3."""

import itertools

from tideover.analysis.checker.copy_checks import Copies, check_revocations
from tideover.analysis.checker.evidence import Evidence, Verdict
from tideover.analysis.checker.group_evidence import GroupEvidence, GroupFindings
from tideover.analysis.event_index import group_by
from tideover.protocol.history import (
    Captured,
    InstanceEnded,
    InstanceStarted,
    Loaded,
    OutputCompleted,
    OutputPublished,
    Resumed,
    ShadowStarted,
    Synchronized,
)
from tideover.protocol.identifiers import Epoch, format_epoch, parse_epoch


def check_groups(evidence: GroupEvidence, copies: Copies, findings: GroupFindings) -> None:
    """Run the parts of P2 and P3 that concern one group at a time."""
    _check_instance_states(evidence, findings)
    _check_loads(evidence, copies, findings.verdicts["P2"])
    _check_captures(evidence, copies, findings)
    _check_publications(evidence, findings)


def check_restores(evidence: Evidence, findings: GroupFindings) -> Verdict:
    """P2: each generation starts at the newest commit, with every group at the same step."""
    verdict = findings.verdicts["P2"]
    launch_ids = {entry.launch_id for entry in evidence.select(InstanceStarted)}
    generations = group_by(evidence.select(Resumed), lambda entry: entry.generation)
    for generation, resumptions in generations.items():
        name = f"generation {format_epoch(generation)}"
        start_positions = []
        for position, entries in group_by(resumptions, lambda entry: entry.position).items():
            if len(steps := sorted({entry.step for entry in entries})) > 1:
                verdict.violations.append(f"{name} resumed {position} at the steps {steps}")
            if (generation, position) not in findings.inner_positions:
                start_positions.append(position)
        if len(start_positions) > 1:
            verdict.add_finding(
                f"{name} started from several checkpoints: {', '.join(start_positions)}",
                is_certain=evidence.are_all_logged_until(resumptions[-1].time),
            )
        elif start_positions:
            start_id = None if start_positions[0] in launch_ids else start_positions[0]
            is_certain = evidence.are_all_logged_until(resumptions[0].time)
            _check_start_position(evidence, generation, start_id, verdict, is_certain=is_certain)
    revocation_count = check_revocations(evidence, findings, verdict)
    verdict.examined = (
        f"{len(generations)} generations, {len(evidence.select(Loaded))} loads and "
        f"{revocation_count} revocations"
    )
    return verdict


def check_results(evidence: Evidence, findings: GroupFindings) -> Verdict:
    """P3, as far as one run can show it: consistent cuts, identical copies, committed output."""
    verdict, commits, counts = findings.verdicts["P3"], evidence.commits, findings.counts
    cuts = group_by(evidence.select(Captured), lambda entry: entry.checkpoint_id)
    for checkpoint_id, commit in commits.items():
        if checkpoint_id in evidence.imported_ids:
            continue
        if steps := sorted({item.step for item in cuts.get(checkpoint_id, [])} - {commit.step}):
            verdict.violations.append(
                f"{checkpoint_id} is committed as step {commit.step}, but was captured at {steps}"
            )
        if missing_groups := findings.uncaptured_groups.get(checkpoint_id):
            verdict.doubts.append(f"groups {missing_groups} logged no capture of {checkpoint_id}")
    is_finished = evidence.records[-1].kind == "finish"
    if is_finished:
        _check_finish(evidence, findings.published_groups, verdict)
        _check_final_state(evidence, verdict)
    _check_failures(evidence, verdict)
    verdict.examined = (
        f"{len(commits)} cuts, the copies of {counts['bundles']} bundles, {counts['publications']} "
        f"publications{' and the finish' if is_finished else ''}; "
        "not the comparison with an uninterrupted run"
    )
    return verdict


def _check_captures(evidence: GroupEvidence, copies: Copies, findings: GroupFindings) -> None:
    captured = {(entry.checkpoint_id, entry.group) for entry in evidence.select(Captured)}
    for key in itertools.product(evidence.job.commits, evidence.groups):
        if key not in captured:
            findings.uncaptured_groups[key[0]].append(key[1])
    for (checkpoint_id, group), holders in copies.held.items():
        for entry in holders:
            if entry.digest != holders[0].digest:
                findings.verdicts["P3"].violations.append(
                    f"the copies of {checkpoint_id}, group {group} differ"
                )
                break
    findings.counts["bundles"] += len(copies.held)


def _check_publications(evidence: GroupEvidence, findings: GroupFindings) -> None:
    job, tail = evidence.job, evidence.job.records[-1]
    output_id = tail.output.checkpoint_id if tail.output else None
    finish_time = job.proposal_times[tail.index] + job.tolerance
    for entry in evidence.select(OutputPublished):
        if entry.checkpoint_id not in job.commits:
            findings.verdicts["P3"].violations.append(
                f"{entry.node_id} published output of {entry.checkpoint_id}, which has no record"
            )
        elif entry.checkpoint_id == output_id and entry.time <= finish_time:
            findings.published_groups.add(entry.group)
    findings.counts["publications"] += len(evidence.select(OutputPublished))


def _check_instance_states(evidence: GroupEvidence, findings: GroupFindings) -> None:
    """Check that ranks resume with the state they claim. Note each generation's own holds."""
    verdict = findings.verdicts["P2"]
    generations: dict[str, Epoch] = {}
    positions: dict[str, str] = {}
    state_types = {InstanceStarted, Loaded, ShadowStarted, Synchronized, Captured, Resumed}
    # `isinstance` is slow for a class with a metaclass, as a struct is.
    for entry in [entry for entry in evidence.entries if type(entry) in state_types]:
        if type(entry) is InstanceStarted:
            positions[entry.instance_id] = entry.launch_id
        elif type(entry) is Loaded or type(entry) is Synchronized:
            positions[entry.instance_id] = entry.checkpoint_id
        elif type(entry) is ShadowStarted:
            positions.pop(entry.instance_id, None)
        elif type(entry) is Captured and entry.is_hold:
            positions[entry.instance_id] = entry.checkpoint_id
            if entry.instance_id in generations:
                findings.inner_positions.add((generations[entry.instance_id], entry.checkpoint_id))
        elif type(entry) is Resumed:
            generations[entry.instance_id] = entry.generation
            if (position := positions.pop(entry.instance_id, None)) != entry.position:
                verdict.violations.append(
                    f"group {entry.group} on {entry.node_id} resumed as {entry.position} with the "
                    f"state of {position}"
                )


def _check_start_position(
    evidence: Evidence,
    generation: Epoch,
    position: str | None,
    verdict: Verdict,
    *,
    is_certain: bool,
) -> None:
    """Ids are epochs, so they order a generation against the commits without any clock.

    This also judges a deposed coordinator by the records of its own ballot.
    """
    allowed_ids: list[str | None] = []
    seen_ids: set[str | None] = {None}
    for record in evidence.records:
        newest_id = record.newest_commit.checkpoint_id if record.newest_commit else None
        if newest_id is not None and parse_epoch(newest_id) > generation:
            break
        if newest_id not in seen_ids:
            allowed_ids = []
        # A revocation, or the flush of another checkpoint of the same step, may follow the start.
        allowed_ids.append(newest_id)
        seen_ids.update(commit.checkpoint_id for commit in record.commits)
    if position not in allowed_ids:
        # A hold inside the generation looks like its start if the entries before it are lost.
        is_possible_hold = position is not None and parse_epoch(position) > generation
        verdict.add_finding(
            f"generation {format_epoch(generation)} started from {position or 'the beginning'}, "
            f"but the newest commit was {allowed_ids[0]}",
            is_certain=is_certain or not is_possible_hold,
        )


def _check_loads(evidence: GroupEvidence, copies: Copies, verdict: Verdict) -> None:
    commits = {version.checkpoint_id: version for version in evidence.versions}
    steps = {entry.checkpoint_id: entry.step for entry in evidence.select(Captured)}
    for load in evidence.select(Loaded):
        subject = f"group {load.group} on {load.node_id} loaded {load.checkpoint_id}"
        holders = copies.held.get((load.checkpoint_id, load.group), ())
        digest = next((entry.digest for entry in holders if entry.source == "capture"), None)
        step = steps.get(load.checkpoint_id)
        if commit := commits.get(load.checkpoint_id):
            step, digest = commit.step, commit.digests[load.group - evidence.groups.start]
        if step is None or digest is None:
            verdict.doubts.append(f"{subject}, which has neither a record nor a logged capture")
        elif (load.step, load.digest) != (step, digest):
            verdict.violations.append(
                f"{subject} with step {load.step} and digest {load.digest}; expected step {step} "
                f"and digest {digest}"
            )


def _check_failures(evidence: Evidence, verdict: Verdict) -> None:
    """A run in which a failure was decided must end as failed."""
    for previous, record in itertools.pairwise(evidence.records):
        if previous.failure and record.outcome and record.outcome.state != "failed":
            verdict.violations.append(
                f"the job {record.outcome.state} despite the failure in record {previous.index}: "
                f"{previous.failure.message}"
            )


def _check_final_state(evidence: Evidence, verdict: Verdict) -> None:
    stored, reports = evidence.records[-1].newest_store_commit, evidence.select(OutputCompleted)
    if not (stored and stored.is_final) and all(item.final_state != "skipped" for item in reports):
        verdict.add_finding(
            "the job finished without its final state in the store", is_certain=bool(reports)
        )


def _check_finish(evidence: Evidence, published_groups: set[int], verdict: Verdict) -> None:
    record = evidence.records[-1]
    if record.output is None or not any(commit.is_final for commit in evidence.commits.values()):
        verdict.violations.append("the finish record precedes the final commit or its output")
        return
    time = evidence.proposal_times[record.index] + evidence.tolerance
    exited_groups = {
        entry.group
        for entry in evidence.select(InstanceEnded)
        if entry.reason == "exited" and entry.time <= time
    }
    for action, groups in (("published", published_groups), ("exited", exited_groups)):
        if missing_groups := sorted(set(evidence.groups) - groups):
            verdict.add_finding(
                f"the job finished before the groups {missing_groups} had {action}",
                is_certain=evidence.are_all_logged_until(time),
            )
