"""Decides when a node is idle: it then polls its state machines only once per idle period.

A node is idle while ranks compute and only heartbeats pass. Any other event ends that at once. So
does a peer's missing heartbeat, long before the failure timeout, which therefore keeps the
resolution of an active node. See journal/quiet-agents.md.
"""

import math

from tideover.protocol import events, history, instructions
from tideover.protocol.instructions import Output
from tideover.protocol.messages import Ping, Progress, Report
from tideover.protocol.node import Node
from tideover.protocol.parameters import Parameters
from tideover.protocol.status import JobStatus

# A node stays active for this many idle periods after an event, which covers retries and delays.
ACTIVE_PERIOD_COUNT = 2
# An idle period must be negligible beside the step timeout and the bound on lost work.
MIN_PERIODS_PER_LIMIT = 100
# A heartbeat that is due within this share of its period of a tick may wait for the next one.
_JITTER_SHARE = 0.1


class IdleDetector:
    """Observes the events and instructions of `node`."""

    def __init__(self, node: Node, parameters: Parameters) -> None:
        self._node = node
        self._period_seconds = period = parameters.idle_period_seconds
        limit_seconds = min(parameters.step_timeout_seconds, parameters.max_loss_seconds)
        self._is_enabled = limit_seconds >= MIN_PERIODS_PER_LIMIT * period
        tick_count = math.ceil((1 + _JITTER_SHARE) * parameters.keepalive_seconds / period)
        self._max_silence_seconds = (tick_count + 0.5) * period
        self._active_until = math.inf
        self._heard_at: dict[str, float] = {}  # By connection, least recent first.
        self._read_at: dict[str, float] = {}
        self._busy_connection_ids: set[str] = set()
        self._progress: tuple[Progress, ...] = ()
        self._is_job_steady = False

    def note_event(self, event: events.Event, now: float) -> bool:
        """Return whether `event` is more than a heartbeat, a sample or a periodic read's answer."""
        match event:
            case events.Received(connection_id, message):
                self._heard_at.pop(connection_id, None)
                self._heard_at[connection_id] = now
                if isinstance(message, Report):
                    is_stalled = self._note_progress(connection_id, message.progress)
                    is_routine = message.state is None and not is_stalled
                else:
                    is_routine = isinstance(message, Ping) and not message.is_store_unreachable
            case events.Sampled():
                self._progress, is_routine = event.progress, True
            case events.StoreRead():
                self._read_at.pop(event.read_id, None)
                is_routine = True
            case events.Disconnected():
                self._forget_connection(event.connection_id)
                is_routine = False
            case _:
                is_routine = False
        if not is_routine:
            self.note_activity(now)
        return not is_routine

    def note_output(self, output: Output, now: float) -> None:
        """Observe the result of a poll."""
        for item in output:
            match item:
                case instructions.Send(message=Ping() | Report(state=None)):
                    pass
                case instructions.WriteHeartbeat() | history.Entry():
                    pass
                case instructions.ReadStore():
                    self._read_at[item.read_id] = now
                case instructions.Disconnect():
                    self._forget_connection(item.connection_id)
                    self.note_activity(now)
                case _:
                    self.note_activity(now)

    def note_status(self, status: JobStatus) -> None:
        """Observe the status, if this node coordinates. Departures and takeovers have timers."""
        self._is_job_steady = status.state == "running" and not any(
            node.incoming_ranks or node.is_draining or node.seconds_to_deadline is not None
            for node in status.nodes
        )

    def note_activity(self, now: float) -> None:
        """Keep the node active for `ACTIVE_PERIOD_COUNT` periods."""
        self._active_until = now + ACTIVE_PERIOD_COUNT * self._period_seconds

    def is_idle(self, now: float) -> bool:
        """Return whether the next poll may wait for the idle period."""
        if not self._is_enabled or now < self._active_until:
            return False
        agent, since = self._node.agent, now - self._max_silence_seconds
        is_cutting = agent.directive.cut is not None and agent.directive.cut.phase != "approach"
        if is_cutting or agent.directive.fetches or agent.deadline is not None:
            return False
        if any(time < now - self._period_seconds / 2 for time in self._read_at.values()):
            return False
        if self._node.coordinator is None:
            is_waiting = any(not item.is_active for item in self._progress)
            return self._node.election.heard_at >= since and not is_waiting
        is_heard = next(iter(self._heard_at.values()), now) >= since
        return self._is_job_steady and is_heard and not self._is_job_stalled()

    def _note_progress(self, connection_id: str, progress: tuple[Progress, ...]) -> bool:
        """Return whether no rank of the job computes, which may be a deadlock."""
        if any(item.is_active for item in progress):
            self._busy_connection_ids.add(connection_id)
            return False
        self._busy_connection_ids.discard(connection_id)
        return self._is_job_stalled()

    def _is_job_stalled(self) -> bool:
        return not (self._busy_connection_ids or any(item.is_active for item in self._progress))

    def _forget_connection(self, connection_id: str) -> None:
        self._heard_at.pop(connection_id, None)
        self._busy_connection_ids.discard(connection_id)
