"""Plain text for the entries and the progress that a user should see."""

from tideover.protocol import history
from tideover.protocol.records import Record
from tideover.protocol.status import JobStatus
from tideover.support.units import format_duration

_TAKEOVER_METHODS = {"copy": "stop-and-copy", "live": "live takeover", "pause": "after a pause"}
_RECOVERY_VERBS = {
    "start": "resumed from",
    "rollback": "rolled back to",
    "relaunch": "relaunched all ranks at",
    "pause": "continuing at",
}


def describe_entry(entry: history.AnyEntry) -> str | None:
    """Return one line about `entry`, or None if it is routine."""
    match entry:
        case history.NoticeReceived():
            return f"{entry.node_id} received a notice of {format_duration(entry.notice_seconds)}"
        case history.NoticeExpired():
            return f"{entry.node_id} outlived its notice"
        case history.DrainChanged():
            return f"{entry.node_id} is {'' if entry.is_draining else 'no longer '}draining"
        case history.TakeoverFinished():
            return (
                f"{entry.target_id} took over from {entry.source_id} at step {entry.step} "
                f"({_TAKEOVER_METHODS[entry.method]}); no step was repeated"
            )
        case history.NodeLost():
            return f"{entry.member_id} is gone: {entry.reason}"
        case history.NodeSlowed():
            return (
                f"{entry.member_id} runs at {entry.relative_speed:.0%} of the median node's speed; "
                "its ranks move as soon as there is a faster spare"
            )
        case history.RecoveryFinished() if entry.kind != "start" or entry.step > 1:
            return f"{_RECOVERY_VERBS[entry.kind]} step {entry.step}"
        case history.CapacityChanged():
            return "waiting for capacity" if entry.is_waiting else "capacity is available again"
        case history.OutputCompleted(final_state="flushing"):
            return "the output is complete; the final state is still being saved to the store"
        case history.OutputCompleted(final_state="skipped"):
            return "the output is complete; the final state is not saved (--skip-final-flush)"
        case history.Problem():
            return f"{entry.node_id}: {entry.message}"
        case history.FaultInjected():
            text = f"injected fault: {entry.kind}"
            if entry.member_ids:
                text += f" of {', '.join(entry.member_ids)}"
            if entry.duration_seconds is not None:
                text += f" for {format_duration(entry.duration_seconds)}"
            return f"{text}, triggered by {entry.trigger}" if entry.trigger else text
        case history.FaultSkipped():
            return f"skipped fault: {entry.kind}; {entry.reason}"
    return None


def describe_start(tail: Record, *, is_late: bool) -> str:
    """Return the job's state as an agent finds it. With `is_late`, the agent's run has ended."""
    newest, stored = tail.newest_commit, tail.newest_store_commit
    store_step = stored.step if stored else 0
    if tail.outcome is not None:
        return f"has {tail.outcome.state}" if is_late else f"resumes from step {store_step}"
    if tail.leader is None:
        return "is new" if newest is None else f"starts from the imported step {newest.step}"
    if newest is None:
        return "is starting"
    return (
        f"is running at committed step {newest.step} "
        f"(with no live node, it resumes from step {store_step})"
    )


def describe_progress(status: JobStatus) -> str:
    """Return the state, the step, the committed step, the work at risk and the ETA."""
    total = "" if status.step_count is None else f"/{status.step_count}"
    text = (
        f"{status.state}: step {status.step}{total}, committed {status.committed_step}, "
        f"{format_duration(status.seconds_at_risk)} at risk"
    )
    if status.step_count is not None and status.step_seconds and status.state == "running":
        remaining_seconds = max(0, status.step_count - status.step) * status.step_seconds
        text += f", ETA {format_duration(remaining_seconds)}"
    return text
