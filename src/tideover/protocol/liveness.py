"""Tells from repeated reads of the store's heartbeats which writers are alive."""

from collections.abc import Iterable

from tideover.protocol.messages import StoreHeartbeat


class HeartbeatTracker:
    """A writer is alive if its serial changed recently. No clock is compared across nodes."""

    def __init__(self) -> None:
        self._latest: dict[str, StoreHeartbeat] = {}
        self._changed_at: dict[str, float] = {}

    def observe(self, heartbeats: Iterable[StoreHeartbeat], now: float) -> None:
        """Record one read."""
        for heartbeat in heartbeats:
            previous = self._latest.get(heartbeat.node_id)
            if previous is not None and previous.serial != heartbeat.serial:
                self._changed_at[heartbeat.node_id] = now
            self._latest[heartbeat.node_id] = heartbeat

    def list_alive(self, since: float) -> list[StoreHeartbeat]:
        """Return the latest heartbeats of the writers that were seen to change after `since`."""
        return [self._latest[node] for node, time in self._changed_at.items() if time >= since]
