"""The point-to-point methods of a communicator."""

import os
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import Any

from tideover.errors import ProgramError
from tideover.rank.mpi.buffers import parse_buffer
from tideover.rank.mpi.endpoint import MpiEndpoint
from tideover.rank.mpi.operations import encode_object
from tideover.rank.mpi.requests import Message, Prequest, Request, Status, load_object, unpack_items
from tideover.transport.collectives import Collectives
from tideover.transport.engine.bindings import finish_operation, receive_payload, send_payload
from tideover.transport.layouts import StagingBuffer
from tideover.transport.members import Members
from tideover.transport.messages import (
    ACKNOWLEDGEMENT_CONTEXT,
    ANY_SOURCE,
    ANY_TAG,
    NO_SIGNATURE,
    PROC_NULL,
    TAG_UPPER_BOUND,
    Payload,
    convert_to_integer,
    create_signature,
    describe_envelope,
)
from tideover.transport.pending import PendingCall, Receive

_synchronous_send_numbers = count()


class PointToPoint:
    """A communicator holds no message state, so it stays valid across rollbacks and replay."""

    _endpoint: MpiEndpoint
    _owner: MpiEndpoint  # The same, but it outlasts `Free`, as open requests do.
    _collectives: Collectives
    _members: Members  # The world rank of each rank.
    _context: int
    _is_freed = False
    _native = 0  # The address of the engine's communicator while fast paths may use it.
    rank: int
    size: int

    def Send(self, buf: Any, dest: int, tag: int = 0) -> None:
        if dest != PROC_NULL:
            self._finish_send(self._start_send(parse_buffer(buf)[0], dest, tag))

    def send(self, obj: Any, dest: int, tag: int = 0) -> None:
        if dest != PROC_NULL:
            self._finish_send(self._start_send(encode_object(obj), dest, tag))

    def Isend(self, buf: Any, dest: int, tag: int = 0) -> Request:
        if dest == PROC_NULL:
            return Request(self)
        return Request(self, self._start_send(parse_buffer(buf)[0], dest, tag))

    def isend(self, obj: Any, dest: int, tag: int = 0) -> Request:
        if dest == PROC_NULL:
            return Request(self)
        return Request(self, self._start_send(encode_object(obj), dest, tag))

    # A ready send may be implemented as a standard one.
    Rsend = Send
    Irsend = Isend

    def Ssend(self, buf: Any, dest: int, tag: int = 0) -> None:
        self.Issend(buf, dest, tag).wait()

    def ssend(self, obj: Any, dest: int, tag: int = 0) -> None:
        self.issend(obj, dest, tag).wait()

    def Issend(self, buf: Any, dest: int, tag: int = 0) -> Request:
        if dest == PROC_NULL:
            return Request(self)
        return self._start_synchronous_send(parse_buffer(buf)[0], dest, tag)

    def issend(self, obj: Any, dest: int, tag: int = 0) -> Request:
        if dest == PROC_NULL:
            return Request(self)
        return self._start_synchronous_send(encode_object(obj), dest, tag)

    def Bsend(self, buf: Any, dest: int, tag: int = 0) -> None:
        if dest != PROC_NULL:
            self._start_buffered_send(parse_buffer(buf)[0], dest, tag)

    def Ibsend(self, buf: Any, dest: int, tag: int = 0) -> Request:
        self.Bsend(buf, dest, tag)
        return Request(self)

    def bsend(self, obj: Any, dest: int, tag: int = 0) -> None:
        self.isend(obj, dest, tag)

    def ibsend(self, obj: Any, dest: int, tag: int = 0) -> Request:
        self.bsend(obj, dest, tag)
        return Request(self)

    def Recv(
        self, buf: Any, source: int = ANY_SOURCE, tag: int = ANY_TAG, status: Status | None = None
    ) -> None:
        if source == PROC_NULL:
            Request(self).wait(status)
        else:
            view, datatype = parse_buffer(buf, True, False)
            receive = self._start_receive(view, source, tag)
            self._finish_receive(receive, status)
            if not datatype.is_dense:
                unpack_items(receive)

    def recv(
        self,
        buf: Any = None,
        source: int = ANY_SOURCE,
        tag: int = ANY_TAG,
        status: Status | None = None,
    ) -> Any:
        """Receive an object of any size. `buf` is not needed and is ignored."""
        if source == PROC_NULL:
            return Request(self).wait(status)
        receive = self._start_receive(None, source, tag)
        self._finish_receive(receive, status)
        return load_object(receive)

    def Irecv(self, buf: Any, source: int = ANY_SOURCE, tag: int = ANY_TAG) -> Request:
        if source == PROC_NULL:
            return Request(self)
        return self._create_receive_request(parse_buffer(buf, True, False)[0], source, tag)

    def irecv(self, buf: Any = None, source: int = ANY_SOURCE, tag: int = ANY_TAG) -> Request:
        if source == PROC_NULL:
            return Request(self)
        return self._create_receive_request(None, source, tag)

    def Sendrecv(
        self,
        sendbuf: Any,
        dest: int,
        sendtag: int = 0,
        recvbuf: Any = None,
        source: int = ANY_SOURCE,
        recvtag: int = ANY_TAG,
        status: Status | None = None,
    ) -> None:
        # Starting a send reads nothing, so the receive is still posted before its message is read.
        send = None
        if dest != PROC_NULL:
            send = self._start_send(parse_buffer(sendbuf)[0], dest, sendtag)
        self.Recv(recvbuf, source, recvtag, status)
        self._finish_send(send)

    def sendrecv(
        self,
        sendobj: Any,
        dest: int,
        sendtag: int = 0,
        recvbuf: Any = None,
        source: int = ANY_SOURCE,
        recvtag: int = ANY_TAG,
        status: Status | None = None,
    ) -> Any:
        send = None
        if dest != PROC_NULL:
            send = self._start_send(encode_object(sendobj), dest, sendtag)
        result = self.recv(recvbuf, source, recvtag, status)
        self._finish_send(send)
        return result

    def Sendrecv_replace(
        self,
        buf: Any,
        dest: int,
        sendtag: int = 0,
        source: int = ANY_SOURCE,
        recvtag: int = ANY_TAG,
        status: Status | None = None,
    ) -> None:
        copy = parse_buffer(buf)[0].tobytes()
        self.Sendrecv(copy, dest, sendtag, buf, source, recvtag, status)

    def Send_init(self, buf: Any, dest: int, tag: int = 0) -> Prequest:
        return self._create_persistent_send(
            buf, dest, lambda comm, view: Request(comm, comm._start_send(view, dest, tag))
        )._set_creating_call(self, "Send_init", buf, dest, tag)

    Rsend_init = Send_init

    def Ssend_init(self, buf: Any, dest: int, tag: int = 0) -> Prequest:
        return self._create_persistent_send(
            buf, dest, lambda comm, view: comm._start_synchronous_send(view, dest, tag)
        )._set_creating_call(self, "Ssend_init", buf, dest, tag)

    def Bsend_init(self, buf: Any, dest: int, tag: int = 0) -> Prequest:
        return self._create_persistent_send(
            buf, dest, lambda comm, view: comm._start_buffered_send(view, dest, tag)
        )._set_creating_call(self, "Bsend_init", buf, dest, tag)

    def Recv_init(self, buf: Any, source: int = ANY_SOURCE, tag: int = ANY_TAG) -> Prequest:
        call = (self, "Recv_init", buf, source, tag)
        if source == PROC_NULL:
            return Prequest(lambda: Request(self))._set_creating_call(*call)
        view = parse_buffer(buf, True, False)[0]
        return self._create_persistent(
            lambda comm: comm._create_receive_request(view, source, tag)
        )._set_creating_call(*call)

    def Probe(
        self, source: int = ANY_SOURCE, tag: int = ANY_TAG, status: Status | None = None
    ) -> bool:
        return self._probe("Probe", source, tag, status)

    def Iprobe(
        self, source: int = ANY_SOURCE, tag: int = ANY_TAG, status: Status | None = None
    ) -> bool:
        return self._probe("Iprobe", source, tag, status)

    probe = Probe
    iprobe = Iprobe

    def Mprobe(
        self, source: int = ANY_SOURCE, tag: int = ANY_TAG, status: Status | None = None
    ) -> Message | None:
        return self._take_message("Probe", source, tag, status or Status())

    def Improbe(
        self, source: int = ANY_SOURCE, tag: int = ANY_TAG, status: Status | None = None
    ) -> Message | None:
        return self._take_message("Iprobe", source, tag, status or Status())

    mprobe = Mprobe
    improbe = Improbe

    def _take_message(
        self, call_name: str, source: int, tag: int, status: Status
    ) -> Message | None:
        if not self._probe(call_name, source, tag, status):
            return None
        return Message(self.irecv(None, status.source, status.tag))

    def _create_persistent_send(
        self, buf: Any, dest: int, start: Callable[["PointToPoint", memoryview], Request]
    ) -> Prequest:
        if dest == PROC_NULL:
            return Prequest(lambda: Request(self))
        view = parse_buffer(buf)[0]
        staging: object = view.obj

        def pack_and_start(comm: PointToPoint) -> Request:
            if isinstance(staging, StagingBuffer):
                staging.pack()
            return start(comm, view)

        return self._create_persistent(pack_and_start)

    def _create_persistent(self, start: Callable[["PointToPoint"], Request]) -> Prequest:
        """The request stays usable after the communicator's `Free`."""
        binding = PointToPoint()
        vars(binding).update(vars(self), _endpoint=self._owner)
        return Prequest(lambda: start(binding if self._is_freed else self))

    def _start_buffered_send(self, view: memoryview, dest: int, tag: int) -> Request:
        self._start_send(memoryview(view.tobytes()), dest, tag)
        return Request(self)

    def _start_synchronous_send(self, payload: Payload, dest: int, tag: int) -> Request:
        endpoint, call = self._endpoint, PendingCall("Issend")
        number = next(_synchronous_send_numbers) & TAG_UPPER_BOUND
        send = self._start_send(payload, dest, tag, create_signature("Ssend", size=number))
        if not endpoint.is_replaying:
            source, engine = self._members[int(dest)], endpoint.engine
            acknowledgement = receive_payload(engine, source, ACKNOWLEDGEMENT_CONTEXT, number, None)
            call.handles += acknowledgement, send or 0
            call.epilogues += (partial(finish_operation, engine, item) for item in call.handles)
        endpoint.open_operations.add(call)
        return Request(self, call)

    def _start_send(
        self, payload: Payload, dest: int, tag: int, mode: bytes = NO_SIGNATURE
    ) -> int | None:
        """Send a memoryview or a pickle. Return the handle to wait for, if there is one."""
        if not (type(dest) is type(tag) is int):
            dest, tag = convert_to_integer("dest", dest), convert_to_integer("tag", tag)
        if not (0 <= dest < self.size and 0 <= tag <= TAG_UPPER_BOUND):
            raise self._create_envelope_error("dest", dest, tag)
        endpoint = self._endpoint
        if endpoint.log is not None:
            # The size of a pickle may differ between runs, so it is not part of the call.
            if isinstance(payload, bytes):
                signature = create_signature("send", dest)
            else:
                signature = create_signature("Send", dest, len(payload))
            endpoint.log.transfer_buffers(signature, self._context, tag)
            if endpoint.note_call is not None:
                endpoint.note_call("send", (endpoint.rank, self._members[dest]))
            if endpoint.is_replaying:
                return None
        destination = self._members[dest]
        return send_payload(endpoint.engine, destination, self._context, tag, mode, payload) or None

    def _finish_send(self, handle: int | None) -> None:
        if handle is not None:
            finish_operation(self._owner.engine, handle)

    def _start_receive(self, view: memoryview | None, source: int, tag: int) -> Receive:
        if not (type(source) is type(tag) is int):
            source, tag = convert_to_integer("source", source), convert_to_integer("tag", tag)
        world_source = self._translate_source(source, tag)
        receive = Receive(world_source, self._context, tag, view)
        endpoint = self._endpoint
        if endpoint.log is not None:
            if view is None:
                signature = create_signature("recv", source)
            else:
                signature = create_signature("Recv", source, len(view))
            endpoint.log.transfer_buffers(signature, self._context, tag)
            if endpoint.is_replaying:
                return receive
        receive.handle = receive_payload(endpoint.engine, world_source, self._context, tag, view)
        return receive

    def _create_receive_request(self, view: memoryview | None, source: int, tag: int) -> Request:
        receive = self._start_receive(view, source, tag)
        self._endpoint.open_operations.add(receive)
        if view is None:
            receive.convert = load_object
        elif type(view.obj) is StagingBuffer:  # type: ignore[comparison-overlap, unused-ignore]
            receive.convert = unpack_items
        return Request(self, receive)

    def _finish_receive(self, receive: Receive, status: Status | None) -> None:
        endpoint = self._owner
        if not endpoint.is_replaying:
            endpoint.finish_receive(receive)
        if endpoint.log is not None:
            endpoint.log.transfer_message(receive)
            if endpoint.note_call is not None:
                endpoint.note_call("receive", (receive.source, endpoint.rank))
        if status is not None:
            status.update(self._members.index(receive.source), receive.tag, receive.size)

    def _probe(self, call_name: str, source: int, tag: int, status: Status | None) -> bool:
        if source == PROC_NULL:
            return Request(self).Wait(status)
        source, tag = convert_to_integer("source", source), convert_to_integer("tag", tag)
        world_source = self._translate_source(source, tag)
        endpoint = self._endpoint
        outcome = None
        while not endpoint.is_replaying:
            message = endpoint.find_message(world_source, self._context, tag)
            if message is not None:
                outcome = self._members.index(message[0]), *message[1:]
                break
            if endpoint.poll():
                continue
            if call_name == "Iprobe":
                os.sched_yield()
                break
            endpoint.wait_for_progress(lambda: f"Probe({describe_envelope(world_source, tag)})")
        if endpoint.log is not None:
            signature = create_signature(call_name, source)
            outcome = endpoint.log.transfer_poll(signature, self._context, outcome, tag)
        if outcome is not None and status is not None:
            status.update(*outcome)
        return outcome is not None

    def _translate_source(self, source: int, tag: int) -> int:
        if ANY_TAG <= tag <= TAG_UPPER_BOUND:
            if 0 <= source < self.size:
                return self._members[source]
            if source == ANY_SOURCE and self.size:
                return ANY_SOURCE
        raise self._create_envelope_error("source", source, tag)

    def _create_envelope_error(self, parameter: str, peer: int, tag: int) -> ProgramError:
        return ProgramError(
            f"Invalid {parameter}={peer} or tag={tag}: the communicator has {self.size} ranks, "
            f"and a tag is between 0 and {TAG_UPPER_BOUND}."
        )
