"""The driver's event loop: the agent's requests, fences with other ranks, and the model's files."""

import math
import selectors
import socket
import time
from collections.abc import Callable

from tideover.output.directory import OutputDirectory
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink, Rollback
from tideover.rank.standard_output import StepMarker

IDLE_SECONDS = 0.5


class DriverLink(AgentLink):
    """Also holds a vote on each cut.

    A cut can be cancelled after only some ranks have seen it, and a model may write its restart
    files collectively. So the ranks write if and only if a fence accepts the cut, cancelled or not.

    Attributes:
        world_id: Names the set of processes that the ranks must now form.
        relaunch_count: How often all ranks have restarted the model within this world.
        passed_step: The last step at which the model was told to go on.
        handle_idle: Called when nothing has happened for `IDLE_SECONDS`.
        deadline: The monotonic time from which a wait raises `TimeoutError`.
    """

    def __init__(
        self,
        specification: messages.RankSpecification,
        connection: socket.socket,
        words: memoryview,
        output: OutputDirectory,
        marker: StepMarker,
    ) -> None:
        super().__init__(specification, connection, words, output, marker)
        self.world_id = ""
        self.relaunch_count = 0
        self.passed_step = -1
        self.deadline = math.inf
        self.handle_idle: Callable[[], None] = lambda: None
        self.selector = selectors.DefaultSelector()
        self.selector.register(connection, selectors.EVENT_READ, self.handle_control)
        self._fence_handlers: dict[str, Callable[[dict[str, str] | None], None]] = {}
        self._voted_id: str | None = None
        self._undecided_steps: dict[str, int] = {}
        self._accepted_steps: list[int] = []

    def wait_until(self, predicate: Callable[[], bool]) -> None:
        """Serve the agent and the model. Raise `Rollback` if a load is requested."""
        while self.load_request is None and not predicate():
            if time.monotonic() > self.deadline:
                raise TimeoutError
            if events := self.selector.select(IDLE_SECONDS):
                events[0][0].data()  # A handler can unregister the files of the other events.
            else:
                self.handle_idle()
        if self.load_request is not None:
            raise Rollback

    def enter_fence(
        self, key: str, entries: dict[str, str], handle: Callable[[dict[str, str] | None], None]
    ) -> None:
        """Call `handle` with the entries of all ranks, once all have entered the fence."""
        self._send_fence(f"{self.relaunch_count}-{key}", entries, handle)

    def _send_fence(
        self, key: str, entries: dict[str, str], handle: Callable[[dict[str, str] | None], None]
    ) -> None:
        self._fence_handlers[key] = handle
        self.send(messages.Fence(self.world_id, key, entries))

    def pass_fence(self, key: str, entries: dict[str, str] | None = None) -> dict[str, str]:
        """Wait for all ranks, and return their entries."""
        results: list[dict[str, str] | None] = []
        self.enter_fence(key, entries or {}, results.append)
        self.wait_until(lambda: bool(results))
        return results[0] or {}

    def is_write_due(self, step: int) -> bool:
        """Return whether all ranks write their restart files at the boundary of `step`."""
        return any(cut_step <= step for cut_step in self._accepted_steps)

    def is_vote_pending(self, step: int) -> bool:
        """Return whether `is_write_due(step)` may still become true."""
        return any(cut_step <= step for cut_step in self._undecided_steps.values())

    def pass_step(self, step: int) -> None:
        """Forget the cuts up to `step`."""
        self.passed_step = step
        self._accepted_steps = [item for item in self._accepted_steps if item > step]
        self._undecided_steps = {
            key: item for key, item in self._undecided_steps.items() if item > step
        }

    def apply_message(self, message: messages.ToRank, descriptors: list[int]) -> None:
        """Apply one message from the agent."""
        match message:
            case messages.JoinWorld() if message.world_id != self.world_id:
                self.world_id, self.passed_step = message.world_id, -1
                self.relaunch_count = 0
                self._fence_handlers.clear()
                self._undecided_steps.clear()
                self._accepted_steps.clear()
            case messages.FenceDone() if message.world_id == self.world_id:
                if handle := self._fence_handlers.pop(message.key, None):
                    handle(message.entries)
            case messages.CaptureRequest() if message.checkpoint_id != self._voted_id:
                self._vote(message)
            case messages.CancelCapture() if message.checkpoint_id in self._undecided_steps:
                self.send(messages.Fence(self.world_id, message.checkpoint_id, None))
        super().apply_message(message, descriptors)

    def _vote(self, request: messages.CaptureRequest) -> None:
        def record_result(entries: dict[str, str] | None) -> None:
            step = self._undecided_steps.pop(request.checkpoint_id, None)
            if step is not None and entries is not None:
                self._accepted_steps.append(step)

        self._voted_id = request.checkpoint_id
        # Otherwise the request is cancelled already, and the other ranks will withdraw their votes.
        if request.step > self.passed_step:
            self._undecided_steps[request.checkpoint_id] = request.step
            self._send_fence(request.checkpoint_id, {}, record_result)
