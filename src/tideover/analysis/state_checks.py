"""Checks of what the ranks captured, loaded and published: P2 and P3."""

from collections import defaultdict

from tideover.analysis.copy_checks import Copies, check_revocations
from tideover.analysis.event_index import group_by
from tideover.analysis.evidence import Evidence, Verdict
from tideover.protocol.history import (
    Captured,
    InstanceEnded,
    InstanceStarted,
    Loaded,
    OutputPublished,
    Resumed,
    SetupFinished,
    Synchronized,
    TakeoverFinished,
)
from tideover.protocol.identifiers import Epoch, format_epoch, parse_epoch
from tideover.protocol.records import Commit


def check_restores(evidence: Evidence, copies: Copies) -> Verdict:
    """P2: each generation starts at the newest commit, with every group at the same step."""
    verdict = Verdict("P2")
    inner_positions = _check_instance_states(evidence, verdict)
    launch_ids = {entry.launch_id for entry in evidence.select(InstanceStarted)}
    generations = group_by(evidence.select(Resumed), lambda entry: entry.generation)
    for generation, resumptions in generations.items():
        name = f"generation {format_epoch(generation)}"
        start_positions = []
        for position, entries in group_by(resumptions, lambda entry: entry.position).items():
            if len(steps := sorted({entry.step for entry in entries})) > 1:
                verdict.violations.append(f"{name} resumed {position} at the steps {steps}")
            if position not in inner_positions[generation]:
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
    _check_loads(evidence, copies, verdict)
    _check_live_switches(evidence, verdict)
    revocation_count = check_revocations(evidence, copies, verdict)
    verdict.examined = (
        f"{len(generations)} generations, {len(evidence.select(Loaded))} loads and "
        f"{revocation_count} revocations"
    )
    return verdict


def check_results(evidence: Evidence, copies: Copies) -> Verdict:
    """P3, as far as one run can show it: consistent cuts, identical copies, committed output."""
    verdict, commits = Verdict("P3"), _index_commits(evidence)
    cuts = group_by(evidence.select(Captured), lambda entry: entry.checkpoint_id)
    imported_ids = {record.checkpoint_id for record in evidence.records[:2] if record.is_import}
    for checkpoint_id, commit in commits.items():
        if checkpoint_id in imported_ids:
            continue
        captures = cuts.get(checkpoint_id, [])
        if steps := sorted({capture.step for capture in captures} - {commit.step}):
            verdict.violations.append(
                f"{checkpoint_id} is committed as step {commit.step}, but was captured at {steps}"
            )
        if missing_groups := sorted(set(evidence.groups) - {item.group for item in captures}):
            verdict.doubts.append(f"groups {missing_groups} logged no capture of {checkpoint_id}")
    for (checkpoint_id, group), holders in copies.held.items():
        if len({entry.digest for entry in holders}) > 1:
            verdict.violations.append(f"the copies of {checkpoint_id}, group {group} differ")
    publications = evidence.select(OutputPublished)
    for entry in publications:
        if entry.checkpoint_id not in commits:
            verdict.violations.append(
                f"{entry.node_id} published output of {entry.checkpoint_id}, which has no record"
            )
    is_finished = evidence.records[-1].kind == "finish"
    if is_finished:
        _check_finish(evidence, verdict)
    verdict.examined = (
        f"{len(commits)} cuts, the copies of {len(copies.held)} bundles, {len(publications)} "
        f"publications{' and the finish' if is_finished else ''}; not the comparison with "
        "an uninterrupted run"
    )
    return verdict


def _index_commits(evidence: Evidence) -> dict[str, Commit]:
    return {
        commit.checkpoint_id: commit
        for record in evidence.records
        for commit in (*record.commits, record.output)
        if commit is not None
    }


def _check_instance_states(evidence: Evidence, verdict: Verdict) -> dict[Epoch, set[str]]:
    """Check that ranks resume with the state they claim. Return each generation's own holds."""
    inner_positions: dict[Epoch, set[str]] = defaultdict(set)
    generations: dict[str, Epoch] = {}
    positions: dict[str, str] = {}
    launch_ids = {entry.instance_id: entry.launch_id for entry in evidence.select(InstanceStarted)}
    for entry in evidence.entries:
        if isinstance(entry, SetupFinished):
            positions[entry.instance_id] = launch_ids.get(entry.instance_id, "")
        elif isinstance(entry, Loaded | Synchronized):
            positions[entry.instance_id] = entry.checkpoint_id
        elif isinstance(entry, Captured) and entry.is_hold:
            positions[entry.instance_id] = entry.checkpoint_id
            if entry.instance_id in generations:
                inner_positions[generations[entry.instance_id]].add(entry.checkpoint_id)
        elif isinstance(entry, Resumed):
            generations[entry.instance_id] = entry.generation
            if (position := positions.pop(entry.instance_id, None)) != entry.position:
                verdict.violations.append(
                    f"group {entry.group} on {entry.node_id} resumed as {entry.position} with the "
                    f"state of {position}"
                )
    return inner_positions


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


def _check_loads(evidence: Evidence, copies: Copies, verdict: Verdict) -> None:
    commits = _index_commits(evidence)
    steps = {entry.checkpoint_id: entry.step for entry in evidence.select(Captured)}
    for load in evidence.select(Loaded):
        subject = f"group {load.group} on {load.node_id} loaded {load.checkpoint_id}"
        holders = copies.held.get((load.checkpoint_id, load.group), ())
        digest = next((entry.digest for entry in holders if entry.source == "capture"), None)
        step = steps.get(load.checkpoint_id)
        if commit := commits.get(load.checkpoint_id):
            step, digest = commit.step, commit.digests[load.group]
        if step is None or digest is None:
            verdict.doubts.append(f"{subject}, which has neither a record nor a logged capture")
        elif (load.step, load.digest) != (step, digest):
            verdict.violations.append(
                f"{subject} with step {load.step} and digest {load.digest}; expected step {step} "
                f"and digest {digest}"
            )


def _check_live_switches(evidence: Evidence, verdict: Verdict) -> None:
    """A shadow takes over with the digest that its primary had at the same hold and step."""
    holds = {
        (entry.checkpoint_id, entry.group): entry
        for entry in evidence.select(Captured)
        if entry.is_hold
    }
    synchronizations = evidence.select(Synchronized)
    for entry in synchronizations:
        subject = f"group {entry.group} on {entry.node_id} was synchronised at step {entry.step}"
        capture = holds.get((entry.checkpoint_id, entry.group))
        if capture is not None and capture.step != entry.step:
            verdict.violations.append(f"{subject}, but its primary held at step {capture.step}")
    for switch in evidence.select(TakeoverFinished):
        if switch.method != "live":
            continue
        subject = f"group {switch.group} switched to {switch.target_id} at step {switch.step}"
        time = switch.time + evidence.tolerance
        hold_ids = {
            entry.checkpoint_id
            for entry in synchronizations
            if (entry.node_id, entry.group, entry.step)
            == (switch.target_id, switch.group, switch.step)
        }
        captures = [holds.get((hold_id, switch.group)) for hold_id in hold_ids]
        if not hold_ids:
            verdict.add_finding(
                f"{subject} without a synchronisation at that step",
                is_certain=evidence.is_logged_until(switch.target_id, time),
            )
        elif not any(item and item.node_id == switch.source_id for item in captures):
            verdict.add_finding(
                f"{subject}, but {switch.source_id} did not capture the synchronised hold",
                is_certain=evidence.is_logged_until(switch.source_id, time),
            )


def _check_finish(evidence: Evidence, verdict: Verdict) -> None:
    record = evidence.records[-1]
    if record.output is None or not (record.newest_commit and record.newest_commit.is_final):
        # Once the output is committed, the last step's state is no longer needed.
        has_final_commit = any(commit.is_final for commit in _index_commits(evidence).values())
        if record.output is None or not has_final_commit:
            verdict.violations.append("the finish record precedes the final commit or its output")
            return
    time = evidence.proposal_times[record.index] + evidence.tolerance
    published_groups = {
        entry.group
        for entry in evidence.select(OutputPublished)
        if entry.checkpoint_id == record.output.checkpoint_id and entry.time <= time
    }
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
