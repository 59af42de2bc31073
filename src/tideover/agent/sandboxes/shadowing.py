"""An instance as the original of a shadow, or as that shadow. See journal/shadow-replay.md."""

import asyncio
import socket
from collections.abc import Callable, Sequence

from tideover.agent.cache.peer_sender import lower_priority
from tideover.agent.context import NodeContext
from tideover.agent.files.service import FileService
from tideover.agent.memory import read_memory
from tideover.connections.requests import ShadowRequest
from tideover.protocol import events, instructions
from tideover.supervisor import messages
from tideover.support.tasks import run_in_thread

# The logs may take these shares of the memory. The second is below the reserve of the cache, which
# may grow meanwhile.
AVAILABLE_MEMORY_SHARE, TOTAL_MEMORY_SHARE = 0.5, 0.1


class Shadowing:
    """Executes each `ShadowInstruction` of one instance.

    Attributes:
        is_shadow: It has been one since its last load, so nothing that it says is the job's.
        lag_seconds: That of a running shadow, once it is known.
    """

    def __init__(
        self,
        context: NodeContext,
        instance_id: str,
        ranks: Sequence[int],
        files: FileService,
        send: Callable[[messages.Message, Sequence[int]], None],
        end_incarnation: Callable[[], object],
    ) -> None:
        self.is_shadow = False
        self.lag_seconds: float | None = None
        self._context, self._instance_id, self._ranks = context, instance_id, ranks
        self._files, self._send, self._end_incarnation = files, send, end_incarnation
        self._logged_id: str | None = None  # The checkpoint at which the log starts.
        self._start: instructions.StartShadow | None = None
        self._task: asyncio.Task[None] | None = None
        self._capacity_bytes = 0

    async def measure_capacity(self) -> None:
        """Start this with each cut, since `StartLog` cannot wait."""
        self._capacity_bytes = await run_in_thread(_compute_log_capacity)

    def execute(self, instruction: instructions.ShadowInstruction) -> None:
        """Start to carry out `instruction`."""
        match instruction:
            case instructions.StartLog():
                self._logged_id = instruction.checkpoint_id
                self._send(messages.StartLog(self._capacity_bytes // len(self._ranks)), ())
                self._files.start_log()
            case instructions.StopLog() if self._logged_id is not None:
                self._logged_id = None
                self._send(messages.StopLog(), ())
                self._files.stop_log()
            case instructions.StartShadow():
                self.is_shadow, self._start = True, instruction
                self._task = self._context.tasks.start(self._start_shadow(instruction))
            case instructions.StopShadow():
                self.end_shadow("it was stopped")

    def reset(self) -> None:
        """The incarnation has ended."""
        if self._task is not None:
            self._task.cancel()
        self._task = self._logged_id = self._start = self.lag_seconds = None

    def accept(self, connection: socket.socket, request: ShadowRequest) -> None:
        """Send a log on `connection`. Without that log, the shadow sees its end at once."""
        with connection:
            if request.checkpoint_id == self._logged_id and request.rank in (None, *self._ranks):
                lower_priority(connection)
                self._hand_over(connection, request.rank)

    def handle_event(self, event: messages.Event) -> None:
        """Take each event of a shadow. Its lines and its calls are dropped."""
        match event:
            case messages.LagMeasured():
                self.lag_seconds = event.seconds
            case messages.ReplayFinished():
                self.end_shadow(None)
            case messages.Failed():
                self.end_shadow(event.message)

    def end_shadow(self, problem: str | None) -> None:
        """End the incarnation of a running shadow. The next load finds its pages."""
        if (start := self._start) is not None:
            self._start = None  # The incarnation's last events may call this method again.
            self._end_incarnation()
            self._context.submit(
                events.ShadowEnded(self._instance_id, start.checkpoint_id, problem)
            )

    async def _start_shadow(self, start: instructions.StartShadow) -> None:
        if await self._files.start_shadow(self.end_shadow):
            self._send(messages.StartShadow(), ())
            await asyncio.gather(*(self._connect(start, rank) for rank in (*self._ranks, None)))
        else:
            self.end_shadow("its file server has ended")

    async def _connect(self, start: instructions.StartShadow, rank: int | None) -> None:
        source = start.source
        request = ShadowRequest(source.instance_id, start.checkpoint_id, rank)
        try:
            connection = await self._context.network.connect(
                source.node_id, source.address, request
            )
        except OSError as error:
            self.end_shadow(f"cannot connect to {source.address}: {error!r}")
        else:
            with connection:
                self._hand_over(connection, rank)

    def _hand_over(self, connection: socket.socket, rank: int | None) -> None:
        if rank is None:
            self._files.add_log_connection(connection)
        else:
            self._send(messages.AddLogConnection(rank), [connection.fileno()])


def _compute_log_capacity() -> int:
    memory = read_memory()
    limits = (
        memory.available_bytes * AVAILABLE_MEMORY_SHARE,
        memory.total_bytes * TOTAL_MEMORY_SHARE,
    )
    return int(min(limits))
