"""Tells whether a job advances, and why not."""

from msgspec.structs import replace

from tideover.protocol.status import JobStatus
from tideover.support.units import format_duration

# A step may take this many times the usual time before the job counts as not advancing.
_SLOW_STEP_FACTOR = 3
STORE_REJECTION = "the store rejects the requests of"
_REASONS = {
    "starting": "the ranks are starting, or run the program's set-up and step 0",
    "recovering": "the ranks are being restored from a checkpoint",
    "paused": "the job waits for a replacement node",
    "finishing": "the steps are done, and the program's last lines or the last uploads are not",
    "stopping": "a last checkpoint is being saved to the store",
    "running": "a rank is slow or hung, or waits for a checkpoint or a takeover",
}


class ProgressClock:
    """Measures the time since the job last exceeded its highest step under this coordinator."""

    def __init__(self) -> None:
        self._highest_step = -1
        self._advanced_at = 0.0
        self._call_count: int | None = None
        self._called_at: float | None = None

    def annotate_status(self, status: JobStatus | None, now: float) -> JobStatus | None:
        """Set the fields on progress. `status` is None while another node coordinates."""
        if status is None:
            self._highest_step, self._call_count, self._called_at = -1, None, None
            return None
        if status.step > self._highest_step:
            self._highest_step, self._advanced_at = status.step, now
        is_post_working = status.is_in_post and not status.is_post_idle
        if is_post_working and status.state in ("running", "finishing"):
            self._advanced_at = now  # That command has no steps.
        if self._call_count is not None and status.call_count > self._call_count:
            self._called_at = now
        self._call_count = status.call_count
        return replace(
            status,
            highest_step=self._highest_step,
            seconds_without_progress=now - self._advanced_at,
            seconds_without_calls=None if self._called_at is None else now - self._called_at,
        )


def advances_without_steps(status: JobStatus, min_seconds: float) -> bool:
    """Return whether the ranks communicate, but have made no collective of all ranks lately."""
    return (
        status.state == "running"
        and not status.has_declared_steps
        and status.step == status.highest_step
        and status.seconds_without_calls is not None
        and status.seconds_without_calls < min_seconds <= status.seconds_without_progress
    )


def describe_stall(status: JobStatus, min_seconds: float) -> str | None:
    """Return why the job has reached no new step for `min_seconds`, or None if it has."""
    seconds, call_seconds = status.seconds_without_progress, status.seconds_without_calls
    is_repeating = status.state == "running" and status.step < status.highest_step
    if call_seconds is not None and not (status.has_declared_steps or is_repeating):
        seconds = min(seconds, call_seconds)  # The program may have no collective of all ranks.
    if (
        status.has_ended
        or status.is_outdated
        or seconds < max(min_seconds, _SLOW_STEP_FACTOR * status.step_seconds)
    ):
        return None
    reason = status.message or _REASONS[status.state]
    if is_repeating:
        reason = f"after a rollback it repeats the steps up to {status.highest_step}"
    elif status.is_post_idle and not status.message:
        reason = "the --post command uses no CPU time"
    elif status.state == "running" and not status.message and not status.has_declared_steps:
        reason = f"either the program computes without communication, or {reason}"
    return f"no new step for {format_duration(seconds)}: {reason}"
