"""Tells from repeated reads of the store's heartbeats which writers are alive."""

from collections.abc import Iterable

from tideover.protocol.messages import StoreHeartbeat


class HeartbeatTracker:
    """A writer is alive if its serial changed recently. No clock is compared across nodes.

    Attributes:
        watched_seconds: The time covered by reads. A gap between two reads adds at most a third of
            the timeout, because a store that answers no read accepts no heartbeat either.
    """

    def __init__(self, timeout_seconds: float) -> None:
        self.watched_seconds = 0.0
        self._timeout_seconds = timeout_seconds
        self._read_at: float | None = None
        self._latest: dict[str, StoreHeartbeat] = {}
        self._changed_at: dict[str, float] = {}

    def observe(self, heartbeats: Iterable[StoreHeartbeat], now: float) -> None:
        """Record one read."""
        if self._read_at is not None:
            self.watched_seconds += min(now - self._read_at, self._timeout_seconds / 3)
        self._read_at = now
        for heartbeat in heartbeats:
            previous = self._latest.get(heartbeat.node_id)
            if previous is not None and previous.serial != heartbeat.serial:
                self._changed_at[heartbeat.node_id] = self.watched_seconds
            self._latest[heartbeat.node_id] = heartbeat

    def list_alive(self) -> list[StoreHeartbeat]:
        """Return the latest heartbeats of the writers that changed within the watched timeout."""
        since = self.watched_seconds - self._timeout_seconds
        return [self._latest[node] for node, time in self._changed_at.items() if time >= since]
