"""The time at risk: for how long an instance's ranks have run since the newest commit's cut.

Each agent measures it and pauses its own ranks, so the bound also holds without a coordinator.
See journal/bugs/bug-fleet-2-time-at-risk.md.
"""

from tideover.protocol.messages import CaptureSummary

# The rest of `max_loss_seconds` is for the rollback. Checkpoints aim at 80%.
PAUSE_SHARE = 0.9
# Paused ranks may run on to this multiple of their bound, to get past an obstacle to a cut.
OBSTACLE_FACTOR = 0.95 / PAUSE_SHARE
# They have at least this time for it, since an agent may notice the bound a heartbeat late.
MIN_OBSTACLE_SECONDS = 0.1


class RiskClock:
    """Advances only while the ranks run."""

    def __init__(self) -> None:
        self._run_seconds = self._committed_seconds = 0.0
        self._running_since: float | None = None
        self._capture_seconds: dict[str, float] = {}

    @property
    def seconds_at_risk(self) -> float:
        """As of the last call of `advance`."""
        return self._run_seconds - self._committed_seconds

    def advance(self, now: float, *, is_running: bool) -> None:
        """Count the time since the last call, if the ranks were running then."""
        if self._running_since is not None:
            self._run_seconds += now - self._running_since
        self._running_since = now if is_running else None

    def restart(self, checkpoint_id: str, source_capture: CaptureSummary | None) -> None:
        """The ranks start from a commit, or continue those that have made `source_capture`."""
        self._run_seconds = source_capture.seconds_at_risk if source_capture else 0.0
        self._committed_seconds = 0.0
        self._capture_seconds = dict(source_capture.earlier_risks if source_capture else ())
        self.note_capture(checkpoint_id)

    def list_capture_risks(self) -> tuple[tuple[str, float], ...]:
        """Return the id and the time at risk of each capture since the newest commit."""
        times = self._capture_seconds.items()
        return tuple((key, seconds - self._committed_seconds) for key, seconds in times)

    def note_capture(self, checkpoint_id: str) -> None:
        """The ranks have captured the checkpoint."""
        self._capture_seconds[checkpoint_id] = self._run_seconds

    def note_commit(self, checkpoint_id: str | None) -> None:
        """The checkpoint is the newest recorded commit."""
        if (seconds := self._capture_seconds.pop(checkpoint_id or "", None)) is not None:
            self._committed_seconds = seconds
            times = self._capture_seconds.items()
            self._capture_seconds = {key: time for key, time in times if time >= seconds}
