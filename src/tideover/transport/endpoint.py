"""One rank's connections to all others: the interpreted side of its engine. Single-threaded."""

import contextlib
import select
import socket
import threading
import time
from collections.abc import Callable, Collection, Iterator
from typing import Any, Protocol
from weakref import WeakValueDictionary

from tideover.errors import ProgramError
from tideover.native.structures import Int32Array, Int64Array
from tideover.transport import diagnosis
from tideover.transport.engine import bindings, messaging, sockets, state
from tideover.transport.engine.matching import find_message
from tideover.transport.engine.rings import CELL_COUNT
from tideover.transport.engine.state import Engine, Link, Operation, Ring, Word
from tideover.transport.messages import BETWEEN_STEPS, Payload, create_signature, describe_step
from tideover.transport.pending import Pending, PendingCall, Receive
from tideover.transport.replay import ChainedRecorder, Recorder, Replayer
from tideover.transport.shared_memory import GroupChannels

BLOCKED_REPORT_SECONDS = 1.0
# A waiting rank polls for this long before it sleeps, which avoids the wake-up latency.
POLL_SECONDS = 0.01
# The most nodes that exchange values in one round of a collective, until `set_radix`.
DEFAULT_RADIX = 4
# Messages wake a rank at a step boundary, so its timer is only a fallback. It backs off, since
# thousands of held ranks that wake often would starve the agents of a crowded machine.
_MIN_PREDICATE_INTERVAL_SECONDS = 0.05
_MAX_PREDICATE_INTERVAL_SECONDS = 1.0

_END_OF_STEP_SIGNATURE = create_signature("end of step")


class Host(Protocol):
    """The process around an endpoint."""

    control_descriptor: int

    def handle_control(self) -> None:
        """Serve the readable `control_descriptor`. An exception ends the user's call."""

    def request_connection(self, peer_rank: int) -> None:
        """Arrange for `add_connection` on both ranks. Called once per peer until it is dropped."""

    def report_link_lost(self, peer_rank: int) -> None:
        """A connection ended or was reset. The endpoint keeps waiting."""

    def report_blocked(self, description: str | None) -> None:
        """A call has moved no byte for BLOCKED_REPORT_SECONDS. None withdraws the report."""


class Endpoint:
    """Ranks with equal `rank // group_size` share memory, and all others use TCP.

    Attributes:
        open_operations: Those that the program has not yet completed with a wait or a test.
        communicators: The state of each context that is in use, which all its users share.
        step_objects: Are kept until the next step.
        note_call: If set, it gets the kind and the channel of each call; see `SetupOrder`.
    """

    def __init__(self, rank: int, size: int, group_size: int, host: Host) -> None:
        self.rank = rank
        self.size = size
        self.group_size = group_size
        self.step = BETWEEN_STEPS
        self.radix = DEFAULT_RADIX
        self.log: Recorder | Replayer | ChainedRecorder | None = None
        self.is_replaying = False
        self.open_operations: set[Receive | PendingCall] = set()
        self.communicators: WeakValueDictionary[int, Any] = WeakValueDictionary()
        self.step_objects: list[object] = []
        self.note_call: Callable[[str, tuple[int, ...]], None] | None = None
        self._host = host
        self._epoll = select.epoll()
        self._channels: GroupChannels | None = None
        self._memory: Int64Array | None = None
        self._connections: dict[int, socket.socket] = {}  # By file descriptor.
        self._private_sleep_flag = Word.create()
        self._describe_wait: Callable[[], str] = str
        self._detach_count = 0
        self._thread_error: ProgramError | None = None
        self._refusal_message = ""
        self.engine = self._create_engine()

    def _create_engine(self) -> Engine:
        engine = Engine.create()
        engine.serve_events, engine.thread_id = self._serve_events, threading.get_ident()
        engine.rank, engine.step, engine.allows_fast_calls = self.rank, self.step, True
        engine.peers = state.Peers.create(self.size)
        engine.recent_calls = state.Headers.create(state.RECENT_CALL_COUNT)
        engine.staging = Int64Array.create(sockets.STAGING_SIZE // 8)
        self._cells, self._cell_indices = (
            state.Cells.create(CELL_COUNT),
            Int32Array.create(CELL_COUNT),
        )
        engine.pool.cells, engine.pool.multicast_cells = self._cells, self._cell_indices
        engine.sleep_flag, engine.doorbell = self._private_sleep_flag, -1
        engine.poll_time = int(POLL_SECONDS * 1e9)
        engine.blocked_time = int(BLOCKED_REPORT_SECONDS * 1e9)
        engine.epoll_descriptor = self._epoll.fileno()
        sockets.watch_descriptor(engine, self._host.control_descriptor, sockets.CONTROL_KEY)
        return engine

    @property
    def message_balance(self) -> int:
        """Messages sent minus messages matched since `attach`."""
        return messaging.compute_balance(self.engine, False)

    @property
    def in_flight_balance(self) -> int:
        """Messages sent minus messages fully arrived since `attach`."""
        return messaging.compute_balance(self.engine, True)

    @property
    def wake_count(self) -> int:
        """How often this rank has written to a doorbell."""
        return self.engine.wake_count

    def set_radix(self, radix: int) -> None:
        """All ranks set the same value, between the same two collective calls."""
        self.radix = radix
        for communicator in self.communicators.values():
            communicator.discard_plans()

    def attach(self, channels: GroupChannels) -> None:
        """Start live communication on unused `channels`, which `detach` closes."""
        layout, engine = channels.layout, self.engine
        if self._channels is not None:
            raise RuntimeError(f"The endpoint of rank {self.rank} is already attached.")
        if layout.group_size != self.group_size:
            raise ValueError(
                f"The channels have group_size={layout.group_size}, expected {self.group_size}."
            )
        self._channels = channels
        self._memory = base = Int64Array.wrap(channels.map_memory())
        own = self.rank % self.group_size
        first_rank = self.rank - own
        for peer in range(min(self.group_size, self.size - first_rank)):
            ring = Ring(messaging.add_ring(engine, first_rank + peer))
            layout.locate_ring(ring, base, own, peer)
            ring.peer_doorbell = channels.get_doorbell(peer)
        engine.pool.memory = base + layout.get_cells_offset(own)
        engine.sleep_flag = Word(base + layout.get_sleep_flag_offset(own))
        engine.doorbell = channels.get_doorbell(own)
        sockets.watch_descriptor(engine, engine.doorbell, sockets.DOORBELL_KEY)

    def detach(self) -> None:
        """Forget every message, receive, connection and counter, and the current step.

        A request that the program still holds is then complete, and has no further effect.
        """
        bindings.reset_engine(self.engine)
        self.engine.sleep_flag = self._private_sleep_flag
        self.step = BETWEEN_STEPS
        self.open_operations.clear()
        self._detach_count += 1
        while self._connections:
            self._connections.popitem()[1].close()
        if self._channels is not None:
            self._channels.close()
        self._channels = self._memory = None

    def add_connection(self, peer_rank: int, connection: socket.socket) -> None:
        """Take ownership of `connection`. Only the first one to a peer is used for sending."""
        self._connections[connection.fileno()] = connection
        messaging.add_socket(self.engine, peer_rank, connection.fileno())

    def drop_connections(self, groups: Collection[int]) -> None:
        """Close the connections to the ranks of `groups`. The next send requests a new one.

        Messages exchanged with those ranks leave both balances. Their replacements count from 0,
        so the job-wide sums stay right once every survivor has made this call.
        """
        for link in self._iterate_socket_links():
            if link.peer.rank // self.group_size in groups:
                self._close_connection(link)
        peer = self.engine.first_peer
        while peer:
            if peer.rank // self.group_size in groups:
                messaging.drop_peer(self.engine, peer)
            peer = peer.next

    def begin_step(self, step: int) -> None:
        self.step = step
        self.step_objects.clear()
        if bindings.enter_step(self.engine, step):
            diagnosis.check_no_late_message(self.engine)

    def end_step(self) -> None:
        """Flush queued sends, and check that the step left no message or receive behind."""
        if self._thread_error is not None:  # An exception in a thread does not reach the step.
            raise self._thread_error
        if self.open_operations or not bindings.leave_step(self.engine):
            self._finish_step()
        if self.log is not None:
            self.log.transfer_buffers(_END_OF_STEP_SIGNATURE, 0)
        self.step = BETWEEN_STEPS

    def _finish_step(self) -> None:
        engine = self.engine
        if self.open_operations or engine.open_count:
            started = diagnosis.iterate_operations(engine, state.RECEIVE, state.COLLECTIVE)
            operations = self.open_operations or [
                item.handle for item in started if not item.parent
            ]
            raise ProgramError(
                f"Rank {self.rank} ended {describe_step(self.step)} while "
                f"{min(map(self.describe, operations))} was still posted. "
                "Complete every receive, synchronous send and nonblocking collective with Wait or "
                "Test in the step that posts it."
            )
        while handle := bindings.find_queued_send(engine):
            bindings.wait_for_operation(engine, handle)
        diagnosis.check_all_received(engine)
        bindings.enter_step(engine, BETWEEN_STEPS)

    def wait_until(self, predicate: Callable[[], object]) -> None:
        """Move bytes and serve the host until `predicate()` is true."""
        start_time = time.monotonic()
        while not predicate():
            timeout = max((time.monotonic() - start_time) / 4, _MIN_PREDICATE_INTERVAL_SECONDS)
            milliseconds = int(1000 * min(timeout, _MAX_PREDICATE_INTERVAL_SECONDS))
            bindings.sleep_engine(self.engine, milliseconds)
            bindings.serve_events(self.engine, 0)

    def start_recording(self, write: Callable[[Payload], None]) -> None:
        """Pass the log to `write`, which must consume or copy its argument before it returns."""
        self._start_log(Recorder(write))

    def stop_recording(self) -> None:
        if not self.is_replaying:
            self.log, self.engine.allows_fast_calls = None, True

    @contextlib.contextmanager
    def record_calls(self, write: Callable[[Payload], None]) -> Iterator[None]:
        """Pass the log of the block's calls to `write`, also during a recording or a replay."""
        log, allows_fast_calls = self.log, self.engine.allows_fast_calls
        self.log, self.engine.allows_fast_calls = ChainedRecorder(log, write), False
        try:
            yield
        finally:
            self.log, self.engine.allows_fast_calls = log, allows_fast_calls

    @contextlib.contextmanager
    def refuse_calls(self, message: str) -> Iterator[None]:
        """Make communication in the block raise `ProgramError(message)`."""
        thread_id, self.engine.thread_id, self._refusal_message = self.engine.thread_id, 0, message
        try:
            yield
        finally:
            self.engine.thread_id, self._refusal_message = thread_id, ""

    def start_replay(self, read_into: Callable[[memoryview], None]) -> None:
        """Take the results of all calls from a log, and discard sends."""
        self._start_log(Replayer(read_into))
        self.is_replaying = True

    def stop_replay(self) -> None:
        if self.is_replaying:
            self.is_replaying = False
            self.stop_recording()

    def _start_log(self, log: Recorder | Replayer) -> None:
        if self.log is not None:
            raise RuntimeError(f"Rank {self.rank} is already recording or replaying.")
        self.log, self.engine.allows_fast_calls = log, False

    def finish_receive(self, receive: Receive) -> None:
        """Wait for a receive that is not replayed."""
        outcome = bindings.finish_operation(self.engine, receive.handle)
        receive.source, receive.tag, receive.size, payload = outcome
        if payload is not None:
            receive.buffer = payload

    def is_complete(self, operation: Pending) -> bool:
        return not any(bindings.is_pending(self.engine, item) for item in _list_handles(operation))

    def describe(self, operation: Pending) -> str:
        if isinstance(operation, int):
            return diagnosis.describe_operation(self.engine, operation)
        if isinstance(operation, Receive):
            return operation.describe()
        parts = (self.describe(item) for item in operation.handles if not self.is_complete(item))
        return ": ".join([operation.call_name, *parts])

    def find_message(self, source: int, context: int, tag: int) -> tuple[int, int, int] | None:
        """Return the source, the tag and the size of the message that a receive would match."""
        if not (address := find_message(self.engine, source, context, tag)):
            return None
        message = Operation(address)
        return message.peer_rank, message.header.tag, message.header.size

    def poll(self) -> bool:
        """Move the bytes that can move without blocking, and return whether any did."""
        return bindings.poll_engine(self.engine)

    def wait_for_progress(self, describe: Callable[[], str]) -> None:
        """Block until bytes move. `describe` names the blocked call."""
        self._describe_wait = describe
        try:
            bindings.wait_for_progress(self.engine)
        finally:
            self._describe_wait = str

    def _serve_events(self, handle: int) -> None:
        """The engine calls this while it waits for the operation `handle`, if that is not 0."""
        if handle == bindings.FOREIGN_THREAD:
            self._thread_error = ProgramError(
                self._refusal_message
                or f"Rank {self.rank} communicates in the thread "
                f"{threading.current_thread().name!r}. Only the main thread may communicate "
                "(MPI.THREAD_FUNNELED)."
            )
            raise self._thread_error
        engine, detach_count = self.engine, self._detach_count
        events, engine.events = engine.events, 0
        if events & (state.CONNECTION_EVENT | state.LOST_LINK_EVENT):
            self._serve_links()
        if events & state.ERROR_EVENT:
            raise diagnosis.create_error(engine)
        if events & state.CONTROL_EVENT:
            self._host.handle_control()
        elif events & state.BLOCKED_EVENT:
            self._wait_while_blocked(self.describe(handle) if handle else self._describe_wait())
        if handle and detach_count != self._detach_count:
            raise RuntimeError(f"The endpoint of rank {self.rank} was detached during a call.")

    def _serve_links(self) -> None:
        for link in self._iterate_socket_links():
            if link.needs_connection:
                link.needs_connection = False
                if self._channels is None:
                    raise RuntimeError(
                        f"Rank {self.rank} cannot send to rank {link.peer.rank}: its endpoint is "
                        "not attached."
                    )
                self._host.request_connection(link.peer.rank)
            elif link.is_lost and link.descriptor >= 0:
                self._close_connection(link)
                self._host.report_link_lost(link.peer.rank)

    def _wait_while_blocked(self, description: str) -> None:
        diagnosis.check_collectives(self.engine)
        detach_count = self._detach_count
        self._host.report_blocked(f"{description} in {describe_step(self.step)}")
        try:
            while detach_count == self._detach_count and not bindings.sleep_engine(self.engine, -1):
                bindings.serve_events(self.engine, 0)
        finally:
            self._host.report_blocked(None)
        bindings.serve_events(self.engine, 0)  # This can run a reduction operation of the program.

    def _iterate_socket_links(self) -> Iterator[Link]:
        link = self.engine.socket_links
        while link:
            yield link
            link = link.next

    def _close_connection(self, link: Link) -> None:
        if (descriptor := link.descriptor) >= 0:
            messaging.disconnect_link(self.engine, link)
            self._connections.pop(descriptor).close()


def _list_handles(operation: Pending) -> list[int]:
    if isinstance(operation, PendingCall):
        return operation.handles
    return [operation if isinstance(operation, int) else operation.handle]
