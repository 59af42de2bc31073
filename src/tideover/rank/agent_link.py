"""A rank's connection to its agent: collects the agent's requests, and hosts the endpoint."""

import os
import select
import socket
from collections.abc import Callable

import msgspec

from tideover.output.directory import OutputDirectory
from tideover.rank import messages
from tideover.rank.mappings import map_file
from tideover.rank.mpi.endpoint import MpiEndpoint
from tideover.rank.shared_words import IN_FLIGHT_BALANCE, IS_WAITING, NO_LIMIT
from tideover.rank.standard_output import StepMarker
from tideover.support.channel import receive_message, send_message
from tideover.transport.shared_memory import GroupChannels

# A rank alternates between two buffers, and uses a third while a flush pins one.
MAX_MAPPED_BUFFERS = 4

_decoder: msgspec.msgpack.Decoder[messages.ToRank] = msgspec.msgpack.Decoder(messages.ToRank)


class Rollback(BaseException):
    """Interrupts a step so that its state can be restored. Programs must let it pass."""


class AgentLink:
    """The requests that the step loop acts on at the next boundary.

    Attributes:
        capture_descriptor: The buffer of the last capture request.
        is_blocked: A communication call has made no progress for a while.
        is_held: The rank must not start a step.
        is_in_step: A load request interrupts the running communication call.
        begin_interruption: Is called before `Rollback` is raised.
    """

    def __init__(
        self,
        specification: messages.RankSpecification,
        connection: socket.socket,
        words: memoryview,
        output: OutputDirectory,
        marker: StepMarker,
    ) -> None:
        self.control_descriptor = connection.fileno()
        self.capture_request: tuple[messages.CaptureRequest, memoryview] | None = None
        self.capture_descriptor = -1
        self.load_request: tuple[messages.LoadRequest, memoryview] | None = None
        self.shadow_request: tuple[messages.ShadowRequest, memoryview, socket.socket] | None = None
        self.wave_requests: list[tuple[messages.WaveRequest, memoryview, socket.socket]] = []
        self.wave_count = 0
        self.held_capture_id: str | None = None
        self.staging_result: messages.ChunksStaged | None = None
        self.is_attached = False
        self.is_blocked = False
        self.is_held = False
        self.is_in_step = False
        self.may_return = False
        self.begin_interruption: Callable[[], None] = marker.mute
        self._connection = connection
        self.words = words
        self.output = output
        self._mappings: dict[int, memoryview] = {}
        self._route_change_count = 0
        # The limit stays at a cut until all ranks have captured, but does not bind one that has.
        self._passed_limit = NO_LIMIT
        self.endpoint = MpiEndpoint(
            specification.rank, specification.rank_count, specification.group_size, self
        )

    def send(self, message: messages.FromRank) -> None:
        """Send to the agent."""
        send_message(self._connection, message)

    def wait_until(self, predicate: Callable[[], bool]) -> None:
        """Serve the agent and the peers at a step boundary."""

        def publish_and_test() -> bool:
            self.words[IN_FLIGHT_BALANCE] = self.endpoint.in_flight_balance
            return predicate()

        self.words[IS_WAITING] = 1
        self.endpoint.wait_until(publish_and_test)
        self.words[IS_WAITING] = 0

    def must_wait(self, step: int, limit: int) -> bool:
        """Return whether a hold or the group's `limit` forbids the start of `step`."""
        return self.is_held or (step >= limit and limit != self._passed_limit)

    def is_capture_due(self, step: int, is_final: bool) -> bool:
        """Return whether `capture_request` is to be served at the boundary before `step`."""
        request = self.capture_request
        return request is not None and (is_final or step >= request[0].step)

    def accept_capture(self, request: messages.CaptureRequest, byte_count: int) -> bool:
        """Return whether a piece of `byte_count` fits. If not, ask for a larger buffer."""
        if byte_count > request.capacity:
            self.send(messages.BufferTooSmall(request.checkpoint_id, byte_count))
        return byte_count <= request.capacity

    def report_capture(
        self,
        request: messages.CaptureRequest,
        step: int,
        is_final: bool,
        byte_count: int,
        seconds: float,
        padding_bytes: int = 0,
        part_digests: dict[int, bytes] | None = None,
    ) -> None:
        """Report that the buffer holds the piece, and hold if the request says so."""
        if request.is_hold:
            self.is_held, self.held_capture_id = True, request.checkpoint_id
        # A cancelled request can be served late, at the limit of the next cut, which still binds.
        self._passed_limit = NO_LIMIT if request.is_hold else request.step
        self.send(
            messages.Captured(
                checkpoint_id=request.checkpoint_id,
                step=step,
                is_final=is_final,
                message_balance=self.endpoint.message_balance,
                byte_count=byte_count,
                seconds=seconds,
                padding_bytes=padding_bytes,
                part_digests=part_digests,
            )
        )

    def accept_load(self) -> None:
        """Take `load_request`, and hold until the agent lets the rank proceed."""
        self.load_request, self.is_held, self.held_capture_id = None, True, None
        self._passed_limit = NO_LIMIT

    def refuse_waves(self) -> None:
        """Drop the requests of a live takeover that a load has overtaken."""
        for request, _, connection in self.wave_requests:
            connection.close()
            self.send(messages.WaveCaptured(request.wave_id, None))
        self.wave_requests.clear()
        if self.shadow_request is not None:
            request_id, self.shadow_request = self.shadow_request[0].checkpoint_id, None
            self.send(messages.ShadowStopped(request_id, "failed", "it was interrupted"))

    def poll_control(self) -> None:
        """Apply the messages that have arrived."""
        poller = select.poll()
        poller.register(self._connection, select.POLLIN)
        while poller.poll(0):
            self.handle_control()

    def handle_control(self) -> None:
        """Receive and apply one message from the agent."""
        try:
            message, descriptors = receive_message(self._connection, _decoder)
        except EOFError:
            os._exit(1)
        self.apply_message(message, descriptors)

    def apply_message(self, message: messages.ToRank, descriptors: list[int]) -> None:
        """Apply one message from the agent."""
        match message:
            case messages.Attach():
                self._route_change_count += 1
                self.endpoint.detach()
                self.endpoint.attach(GroupChannels(descriptors))
                self.is_attached = True
            case messages.AddConnection():
                connection = socket.socket(fileno=descriptors[0])
                self.endpoint.add_connection(message.peer_rank, connection)
            case messages.DropConnections():
                self._route_change_count += 1
                self.endpoint.drop_connections(message.groups)
            case messages.CaptureRequest():
                if self.capture_descriptor >= 0:
                    os.close(self.capture_descriptor)
                self.capture_descriptor = os.dup(descriptors[0])
                self.capture_request = message, self._map_buffer(message, descriptors[0])
            case messages.CancelCapture():
                self._cancel_capture(message.checkpoint_id)
            case messages.WaveRequest():
                self.wave_count += 1
                buffer = self._map_buffer(message, descriptors[0])
                self.wave_requests.append((message, buffer, socket.socket(fileno=descriptors[1])))
            case messages.ShadowRequest():
                buffer = self._map_buffer(message, descriptors[0])
                self.shadow_request = message, buffer, socket.socket(fileno=descriptors[1])
            case messages.LoadRequest():
                self.load_request = message, self._map_buffer(message, descriptors[0])
                self._interrupt_step()
            case messages.ChunksStaged():
                self.staging_result = message
            case messages.ChunksStored():
                self.output.mark_stored(message.digests)
            case messages.Proceed():
                self.is_held, self.held_capture_id = False, None
            case messages.Return():
                self.may_return = True

    def request_connection(self, peer_rank: int) -> None:
        """Ask the agent for a connection."""
        self.send(messages.ConnectionRequest(peer_rank))

    def report_link_lost(self, peer_rank: int) -> None:
        """Tell the agent that a connection broke."""
        self.send(messages.LinkLost(peer_rank, self._route_change_count))

    def report_blocked(self, description: str | None) -> None:
        """Tell the agent which call is blocked."""
        self.words[IN_FLIGHT_BALANCE] = self.endpoint.in_flight_balance
        self.is_blocked = description is not None
        self.send(messages.Blocked(description))
        if description is not None:
            self._interrupt_step()  # Again, in case the program caught the first interruption.

    def _interrupt_step(self) -> None:
        if self.load_request is not None and self.is_in_step:
            self.begin_interruption()
            raise Rollback

    def _cancel_capture(self, checkpoint_id: str) -> None:
        if self.capture_request and self.capture_request[0].checkpoint_id == checkpoint_id:
            self.capture_request = None
            self.send(messages.CaptureCancelled(checkpoint_id))
        if self.held_capture_id == checkpoint_id:
            self.is_held, self.held_capture_id = False, None

    def _map_buffer(
        self,
        request: messages.CaptureRequest | messages.LoadRequest | messages.WaveRequest,
        descriptor: int,
    ) -> memoryview:
        """Keep mappings, since a new one takes a page fault for every page."""
        view = self._mappings.pop(request.buffer_id, None)
        if view is None:
            view = map_file(descriptor, request.capacity, is_populated=True)
        os.close(descriptor)
        self._mappings[request.buffer_id] = view
        if len(self._mappings) > MAX_MAPPED_BUFFERS:
            del self._mappings[next(iter(self._mappings))]
        return view
