"""No rollback prints the lines before a commit again, so the store has them before its record.

A node announces a bundle once its lines are in the store or with the coordinator, which writes all
that it has before a commit's record. See journal/bugs/bug-kb-28-lost-lines.md.
"""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec

from tideover.agent.context import NodeContext
from tideover.agent.logs.log_recorder import MAX_PERIODIC_WRITES_PER_SECOND, LogRecorder
from tideover.connections.requests import LogBatchRequest
from tideover.protocol.records import Leader, Record

WRITE_SECONDS = 1.0  # The time that a node gives the store, before it turns to the coordinator.
MAX_WRITE_SECONDS = 5.0  # In a large job, whose coordinator would need longer for all nodes' lines.


class LineDurability:
    """Under a launcher, `logs` has only the text whose write the launcher has not confirmed."""

    def __init__(
        self,
        context: NodeContext,
        logs: LogRecorder,
        get_leader: Callable[[], Leader | None],
    ) -> None:
        self._context = context
        self._logs = logs
        self._get_leader = get_leader
        self._receivers: dict[str, Leader] = {}  # By the name of a batch that was sent.
        self._lock = asyncio.Lock()

    async def save_lines(self, is_switch: bool) -> None:
        """Return when no commit can precede the lines so far. A switch asks no store."""
        if (logs := self._logs).is_empty:
            return
        parameters = self._context.settings.parameters
        if is_switch:  # A large backlog must not cost the takeover.
            await asyncio.wait(
                [self._context.tasks.start(self.send_lines())], timeout=WRITE_SECONDS
            )
            return
        seconds = parameters.group_count / MAX_PERIODIC_WRITES_PER_SECOND
        while not self._is_leading():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(max(WRITE_SECONDS, seconds), MAX_WRITE_SECONDS)):
                    if await logs.wait_for_write():
                        return
            if await self.send_lines():
                return
            await asyncio.sleep(parameters.heartbeat_seconds)

    async def send_lines(self, delay_seconds: float = 0.0) -> bool:
        """Return whether the coordinator has every batch that the store lacks.

        `logs` shows a batch once, whoever wrote it.
        """
        await asyncio.sleep(delay_seconds)
        if (logs := self._logs).is_empty or self._is_leading():
            return True
        async with self._lock:
            leader, names = self._get_leader(), logs.list_unwritten_batches()
            self._receivers = {
                name: self._receivers[name] for name in self._receivers.keys() & names
            }
            for name in names:
                if leader is None:
                    return False
                if self._receivers.get(name) != leader and (data := logs.read_batch(name)):
                    request, decoder = LogBatchRequest(name, data), msgspec.msgpack.Decoder()
                    try:
                        await self._context.network.call(
                            leader.node_id, leader.address, request, decoder
                        )
                    except OSError:
                        return False
                    self._receivers[name] = leader
        return True

    async def write_lines(self, record: Record) -> None:
        """Return when the coordinator may append `record`."""
        if not self._logs.is_empty and record.kind in ("commit", "output", "finish"):
            await self._context.call_store(self._logs.write_before_commit)

    def _is_leading(self) -> bool:
        leader = self._get_leader()
        return leader is not None and leader.node_id == self._context.settings.node_id
