"""No rollback prints the lines before a commit again, so the store has them before its record.

A node announces a bundle once its lines are in the store or with the coordinator, which writes all
that it has before a commit's record. See journal/bugs/bug-kb-28-lost-lines.md.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Iterable

import msgspec

from tideover.agent.context import NodeContext
from tideover.agent.logs.log_recorder import MAX_PERIODIC_WRITES_PER_SECOND, LogRecorder
from tideover.connections.requests import LogBatchRequest
from tideover.protocol.messages import Route
from tideover.protocol.records import Leader, Record

WRITE_SECONDS = 1.0  # The time that a node gives the store, before it turns to the coordinator.
MAX_WRITE_SECONDS = 5.0  # In a large job, whose coordinator would need longer for all nodes' lines.
PART_BYTES = 2 << 20  # One line, and so a batch, can exceed the limit of a frame.
MAX_HOST_ATTEMPTS = 2


class LineDurability:
    """Under a launcher, `logs` has only the text whose write the launcher has not confirmed."""

    def __init__(
        self,
        context: NodeContext,
        logs: LogRecorder,
        get_leader: Callable[[], Leader | None],
        get_routes: Callable[[], Iterable[Route | None]] = tuple,
    ) -> None:
        self._context = context
        self._logs = logs
        self._get_leader = get_leader
        self._get_routes = get_routes
        self._receivers: dict[str, set[str]] = {}  # The node ids, by the name of a batch.
        self._partial_batches: dict[str, bytearray] = {}
        self._lock = asyncio.Lock()

    async def save_lines(self, is_switch: bool) -> None:
        """Return when no commit can precede the lines so far. A switch asks no store."""
        if (logs := self._logs).is_empty:
            return
        parameters = self._context.settings.parameters
        if is_switch:  # A large backlog must not cost the takeover.
            await asyncio.wait(
                [self._context.tasks.start(self.hand_over_lines())], timeout=WRITE_SECONDS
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
        if self._logs.is_empty or self._is_leading():
            return True
        leader = self._get_leader()
        return leader is not None and await self._send_batches(leader.node_id, leader.address)

    async def hand_over_lines(self) -> None:
        """Before the ranks move on, or the node exits. The loss of a spare repeats no line.

        So a node with ranks gets the batches too, unless the coordinator is one.
        """
        await self.send_lines()
        leader, own_id = self._get_leader(), self._context.settings.node_id
        routes = {item.node_id: item for item in self._get_routes() if item}
        routes.pop(own_id, None)
        if leader is None or leader.node_id not in routes:
            for route in itertools.islice(routes.values(), MAX_HOST_ATTEMPTS):
                if self._logs.is_empty or await self._send_batches(route.node_id, route.address):
                    return

    def add_batch_part(self, request: LogBatchRequest) -> None:
        """Receive from `send_lines`. All senders of a name have the same bytes."""
        data = self._partial_batches.setdefault(request.name, bytearray())
        if request.offset <= len(data):  # Otherwise another sender has completed it.
            data[request.offset : request.offset + len(request.data)] = request.data
            if request.remaining_bytes:
                return
            self._logs.add_batch(request.name, bytes(data))
        del self._partial_batches[request.name]

    async def _send_batches(self, node_id: str, address: str) -> bool:
        async with self._lock:
            names = self._logs.list_unwritten_batches()
            self._receivers = {name: self._receivers.get(name, set()) for name in names}
            for name in names:
                if node_id not in self._receivers[name] and (data := self._logs.read_batch(name)):
                    try:
                        await self._send_batch(node_id, address, name, data)
                    except OSError:
                        return False
                    self._receivers[name].add(node_id)
        return True

    async def _send_batch(self, node_id: str, address: str, name: str, data: bytes) -> None:
        for offset in range(0, len(data), PART_BYTES):
            part = data[offset : offset + PART_BYTES]
            request = LogBatchRequest(name, part, offset, len(data) - offset - len(part))
            await self._context.network.call(node_id, address, request, msgspec.msgpack.Decoder())

    async def write_lines(self, record: Record) -> None:
        """Return when the coordinator may append `record`."""
        if not self._logs.is_empty and record.kind in ("commit", "output", "finish"):
            await self._context.call_store(self._logs.write_before_commit)

    def _is_leading(self) -> bool:
        leader = self._get_leader()
        return leader is not None and leader.node_id == self._context.settings.node_id
