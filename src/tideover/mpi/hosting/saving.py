"""Copies the requests and messages of a parked engine to their stored form, and back."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from tideover.errors import CorruptDataError
from tideover.mpi.data_plane.buffers import STAGING_SIZE
from tideover.mpi.data_plane.constants import FIRST_REQUEST
from tideover.mpi.data_plane.requests import create_request, release_request, set_buffer
from tideover.mpi.data_plane.state import Communicator, Datatype, Plane, Request, Staging
from tideover.mpi.hosting.cache import Cache
from tideover.mpi.hosting.payloads import PayloadReader, PayloadWriter
from tideover.mpi.hosting.saved_format import (
    Region,
    SavedCollective,
    SavedCommunicator,
    SavedEngine,
    SavedMessage,
    SavedRequest,
    SavedStaging,
)
from tideover.mpi.hosting.windows import save_window
from tideover.native import heap
from tideover.native.structures import get_fields, get_size
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.transport.engine import state
from tideover.transport.engine.flow_control import (
    add_announcement,
    add_waiting_send,
    is_waiting_send,
)
from tideover.transport.engine.matching import queue_receive
from tideover.transport.engine.messaging import get_send_link
from tideover.transport.engine.operations import (
    activate_peer,
    append_operation,
    create_operation,
    get_peer,
)
from tideover.transport.engine.schedules import create_collective, set_block
from tideover.transport.engine.state import Collective, Engine, Header, Operation, Peer, Queue

# The fields that have equal names and meanings in the engine and in the stored form.
_REQUEST_FIELDS = (
    *("is_active", "is_persistent", "is_cancelled", "is_delivered", "is_orphan", "is_in_callback"),
    *("mode", "address", "count", "peer", "tag", "datatype_handle", "send_number"),
)
_COLLECTIVE_FIELDS = ("instruction_index", "size", "item_size", "segment_offset", "reduction")
_HEADER_FIELDS = ("context", "tag", "size", "call", "call_size")
_FLOW_FIELDS = tuple(get_fields(state.Flow))
_TRAFFIC_FIELDS = "sent_size", "consumed_size", "arrived_size", "announced_size", "forwarded_serial"
_INSTRUCTION_SIZE = get_size(state.Instruction)


def iterate_peers(engine: Engine) -> Iterator[Peer]:
    peer = engine.first_peer
    while peer:
        yield peer
        peer = peer.next


def _iterate_queue(queue: Queue) -> Iterator[Operation]:
    operation = queue.first
    while operation:
        yield operation
        operation = operation.next


def _iterate_incomplete_operations(engine: Engine) -> Iterator[Operation]:
    """Yield the sends, and the receives from a known peer, and some unexpected messages."""
    for peer in iterate_peers(engine):
        for queue in (peer.posted, peer.held, peer.deferred):
            yield from _iterate_queue(queue)
        yield from (item.partner for item in _iterate_queue(peer.announcements))
        if link := peer.send_link:
            yield from _iterate_queue(link.sends)
            yield from filter(None, [link.incoming])


def save_engine(plane: Plane, cache: Cache, payloads: PayloadWriter) -> SavedEngine:
    return _Writer(plane, cache, payloads).save_engine()


class _Writer:
    def __init__(self, plane: Plane, cache: Cache, payloads: PayloadWriter) -> None:
        self._plane, self._cache, self._payloads = plane, cache, payloads
        self._communicator_indices = {item: index for index, item in enumerate(cache.communicators)}
        self._datatype_indices: dict[Datatype, int] = {}
        self._posted_receives: defaultdict[int, list[Operation]] = defaultdict(list)
        self._queued_sends: defaultdict[int, list[Operation]] = defaultdict(list)
        for operation in sorted(
            _iterate_incomplete_operations(plane.engine), key=lambda item: item.order
        ):
            parts = self._queued_sends if operation.kind == state.SEND else self._posted_receives
            parts[operation.parent].append(operation)

    def save_engine(self) -> SavedEngine:
        plane, cache = self._plane, self._cache
        all_requests = (plane.requests[index] for index in range(plane.request_count))
        requests = [self._save_request(request) for request in all_requests if request.is_used]
        communicators = [
            SavedCommunicator(
                item.handle,
                item.transport.call_count,
                None if cache.is_live(item) else hosted.descriptor,
            )
            for item, hosted in cache.communicators.items()
        ]
        datatypes = [cache.datatypes[datatype] for datatype in self._datatype_indices]
        acknowledgements = [
            self._save_message(send) for send in self._queued_sends[0] if send.is_detached
        ]
        windows = list(map(save_window, cache.windows.values()))
        return SavedEngine(
            plane.synchronous_count,
            communicators,
            datatypes,
            requests,
            [],
            acknowledgements,
            windows,
            {
                peer.rank: _save_flow(peer.flow)
                for peer in iterate_peers(plane.engine)
                if _has_traffic(peer.flow)
            },
            plane.engine.probe_serial,
            list(map(self._save_message, _iterate_queue(plane.engine.probes))),
            self._payloads.add_messages(plane),
        )

    def _add_datatype(self, datatype: Datatype) -> int:
        return self._datatype_indices.setdefault(datatype, len(self._datatype_indices))

    def _save_request(self, request: Request) -> SavedRequest:
        stagings, staging, reduction = [], request.stagings, request.reduction
        while staging:
            datatype, count = staging.datatype, staging.count
            packed = self._payloads.add_memory(staging + STAGING_SIZE, count * datatype.size)
            index = self._add_datatype(datatype)
            stagings.append(SavedStaging(index, staging.address, count, staging.use, packed))
            staging = staging.next
        send = request.send
        return SavedRequest(
            handle=request.handle,
            **{name: getattr(request, name) for name in _REQUEST_FIELDS},
            communicator=self._communicator_indices.get(request.communicator),
            datatype=self._add_datatype(request.datatype) if request.datatype else None,
            reduction=(
                reduction.code,
                reduction.adapter,
                reduction.function,
                reduction.is_commutative,
            ),
            stagings=stagings,
            send=self._save_message(send) if send and not send.is_complete else None,
            receive=self._save_message(request.receive) if request.receive else None,
            collective=self._save_collective(request) if request.collective else None,
        )

    def _save_collective(self, request: Request) -> SavedCollective:
        collective = request.collective
        plan, header = collective.plan, collective.operation.header
        block_count = plan.input_count + plan.output_count + plan.scratch_count
        blocks = (collective.blocks[index] for index in range(block_count))
        finished = (
            item for item in _iterate_queue(collective.finished) if item.kind == state.RECEIVE
        )
        packed_messages = (
            item
            for item in _iterate_queue(collective.finished)
            if item.kind == state.UNEXPECTED_MESSAGE
        )
        retained = (*_iterate_queue(collective.retained), *packed_messages)
        return SavedCollective(
            **{name: getattr(collective, name) for name in _COLLECTIVE_FIELDS},
            tag=header.tag,
            call=header.call,
            call_size=header.call_size,
            is_complete=collective.operation.is_complete,
            plan=self._cache.communicators[request.communicator].plans[plan],
            blocks=[(block.address, block.size, block.is_fixed) for block in blocks],
            input_address=collective.input_address,
            output_address=collective.output_address,
            scratch=self._save_allocation(collective.scratch) if collective.scratch else None,
            receives=list(map(self._save_message, (*self._posted_receives[collective], *finished))),
            sends=list(map(self._save_message, self._queued_sends[collective])),
            retained=[self._save_allocation(item.address) for item in retained],
        )

    def _save_message(self, operation: Operation) -> SavedMessage:
        message = SavedMessage(
            **{name: getattr(operation.header, name) for name in _HEADER_FIELDS},
            peer_rank=operation.peer_rank,
            order=operation.order,
            is_complete=operation.is_complete,
            address=operation.address,
            capacity=operation.capacity,
            payload=self._save_allocation(operation.address) if operation.owns_memory else None,
            offset=operation.offset,
            is_arriving=bool(operation.link),
            position=(operation.partner or operation).position,
        )
        if operation.parent and operation.kind == state.RECEIVE:
            offset = operation.instruction - operation.parent.plan.instructions
            message.instruction_index = offset // _INSTRUCTION_SIZE
        return message

    def _save_allocation(self, address: int) -> Region:
        return self._payloads.add_memory(address, heap.get_allocation_size(address))


def _has_traffic(flow: state.Flow) -> bool:
    return any(getattr(flow, name) for name in _TRAFFIC_FIELDS)


def _save_flow(flow: state.Flow) -> dict[str, int]:
    return {name: int(value) for name in _FLOW_FIELDS if (value := getattr(flow, name))}


def restore_engine(plane: Plane, cache: Cache, saved: SavedEngine, payloads: PayloadReader) -> None:
    """Fill a new engine, whose arena is selected."""
    _Reader(plane, cache, saved, payloads).restore_engine()


class _Reader:
    def __init__(
        self, plane: Plane, cache: Cache, saved: SavedEngine, payloads: PayloadReader
    ) -> None:
        self._payloads = payloads
        self._plane, self._engine, self._cache, self._saved = plane, plane.engine, cache, saved
        self._communicators = list(map(self._restore_communicator, saved.communicators))
        self._datatypes = list(map(cache.add_retired_datatype, saved.datatypes))
        self._regions: list[tuple[int, int, int]] = []  # The old start and end, and the new start.
        self._posted_receives: list[Operation] = []
        self._queued_sends: list[Operation] = []
        self._announcements: list[tuple[int, Operation]] = []

    def restore_engine(self) -> None:
        plane, engine, saved = self._plane, self._engine, self._saved
        plane.synchronous_count = saved.synchronous_count
        engine.probe_serial = saved.probe_serial
        for peer_rank, fields in saved.flows.items():
            flow = get_peer(engine, peer_rank).flow
            for name, value in fields.items():
                setattr(flow, name, value)
            engine.sender_count += flow.has_credit
            engine.owes_retries |= flow.owes_retry
        for message in saved.probes:
            append_operation(engine.probes, self._restore_message(state.FLOW_MESSAGE, message))
        for data in saved.windows:
            self._cache.add_window(data)
        count = max((item.handle - FIRST_REQUEST + 1 for item in saved.requests), default=0)
        requests = [create_request(plane, Communicator(0)) for _ in range(count)]
        requests_by_handle = {request.handle: request for request in requests}
        for item in saved.requests:
            self._restore_request(requests_by_handle.pop(item.handle), item)
        for request in requests_by_handle.values():
            release_request(plane, request)
        for receive in sorted(self._posted_receives, key=lambda item: item.order):
            queue_receive(engine, receive)
        for message in saved.messages:
            operation = self._restore_message(state.UNEXPECTED_MESSAGE, message)
            append_operation(get_peer(engine, message.peer_rank).unexpected, operation)
        engine.unexpected_count = len(saved.messages)
        if saved.message_records:
            self._payloads.load_messages(plane, saved.message_records)
        for message in saved.acknowledgements:
            self._restore_message(state.SEND, message).is_detached = True
        for number, destination in sorted(self._announcements):
            add_announcement(engine, get_peer(engine, destination.peer_rank), destination, number)
        for send in sorted(self._queued_sends, key=lambda item: item.order):
            peer = get_peer(engine, send.peer_rank)
            link = get_send_link(engine, peer)
            if is_waiting_send(send):
                add_waiting_send(engine, peer, send)
            else:
                append_operation(link.sends, send)
                activate_peer(engine, peer)
                engine.events |= state.CONNECTION_EVENT
        self._payloads.finish()

    def _restore_communicator(self, saved: SavedCommunicator) -> Communicator:
        if saved.descriptor is not None:
            communicator = self._cache.add_retired_communicator(saved.handle, saved.descriptor)
        elif not (communicator := Communicator(self._cache.find_communicator(saved.handle))):
            raise CorruptDataError(f"The saved MPI state lacks communicator {saved.handle:#x}.")
        communicator.transport.call_count = saved.call_count
        return communicator

    def _restore_region(self, region: Region, header_size: int = 0) -> int:
        """Return a new allocation that has the data after `header_size` bytes."""
        size = region.size or len(region.data)
        address, end = heap.allocate(header_size + size), region.address + size
        self._payloads.load_region(region, address + header_size)
        bisect.insort(self._regions, (region.address, end, address + header_size))
        return address

    def _relocate(self, address: int) -> int:
        """An address of the old arena that is in no region is never used again."""
        if address not in RUNTIME_ADDRESSES:
            return address
        index = bisect.bisect(self._regions, address, key=lambda region: region[0]) - 1
        start, end, new_start = self._regions[index] if index >= 0 else (0, 0, 0)
        return new_start + address - start if address <= end else 0

    def _restore_request(self, request: Request, saved: SavedRequest) -> None:
        self._regions.clear()
        if saved.communicator is not None:
            request.communicator = self._communicators[saved.communicator]
            request.communicator.reference_count += 1
        if saved.datatype is not None:
            set_buffer(request, saved.address, saved.count, self._datatypes[saved.datatype])
        for name in _REQUEST_FIELDS:
            setattr(request, name, getattr(saved, name))
        reduction = request.reduction
        reduction.code, reduction.adapter, reduction.function, reduction.is_commutative = (
            saved.reduction
        )
        for item in reversed(saved.stagings):
            staging = Staging(self._restore_region(item.packed, STAGING_SIZE))
            staging.address, staging.count, staging.use = item.address, item.count, item.use
            staging.datatype = self._datatypes[item.datatype]
            staging.datatype.reference_count += 1
            staging.next, request.stagings = request.stagings, staging
        if saved.send is not None:
            request.send = self._restore_message(state.SEND, saved.send)
        if saved.receive is not None:
            request.receive = self._restore_message(state.RECEIVE, saved.receive)
        if saved.collective is not None:
            self._restore_collective(request, saved.collective)
        if saved.is_orphan:
            request.next, self._plane.orphans = self._plane.orphans, request

    def _restore_message(self, kind: int, saved: SavedMessage) -> Operation:
        engine, header = self._engine, Header.create()
        for name in _HEADER_FIELDS:
            setattr(header, name, getattr(saved, name))
        operation = create_operation(engine, kind, saved.peer_rank, header)
        operation.order, engine.serial = saved.order, max(engine.serial, saved.order)
        operation.capacity, operation.is_complete = saved.capacity, saved.is_complete
        if saved.payload is None:
            operation.address = self._relocate(saved.address)
        else:
            operation.address, operation.owns_memory = self._restore_region(saved.payload), True
        operation.offset = saved.offset
        if kind == state.SEND:
            operation.position = saved.position
            self._queued_sends.append(operation)
        elif saved.is_arriving or saved.position:
            peer = get_peer(engine, saved.peer_rank)
            link = get_send_link(engine, peer)
            if saved.is_arriving:
                operation.link, link.incoming = link, operation
            else:
                self._announcements.append((saved.position, operation))
            peer.receive_count += kind == state.RECEIVE
            activate_peer(engine, peer)
        elif kind == state.RECEIVE and not saved.is_complete:
            self._posted_receives.append(operation)
        return operation

    def _restore_collective(self, request: Request, saved: SavedCollective) -> None:
        engine, header = self._engine, Header.create()
        header.context, header.tag = request.communicator.transport.context + 1, saved.tag
        header.call, header.call_size = saved.call, saved.call_size
        plan = self._cache.communicators[request.communicator].add_plan(saved.plan)
        request.collective = collective = create_collective(engine, header, plan)
        collective.operation.address, collective.operation.is_complete = request, saved.is_complete
        for name in _COLLECTIVE_FIELDS:
            setattr(collective, name, getattr(saved, name))
        collective.scratch = self._restore_region(saved.scratch) if saved.scratch else 0
        for region in saved.retained:
            holder = create_operation(engine, state.UNEXPECTED_MESSAGE, 0, header)
            holder.address, holder.owns_memory = self._restore_region(region), True
            append_operation(collective.retained, holder)
        for message in saved.receives:
            self._restore_part(collective, message)
        for message in saved.sends:
            self._restore_message(state.SEND, message).parent = collective
            collective.pending_count += 1
        collective.input_address = self._relocate(saved.input_address)
        collective.output_address = self._relocate(saved.output_address)
        for index, (address, size, is_fixed) in enumerate(saved.blocks):
            set_block(collective.blocks[index], self._relocate(address), size, is_fixed)
        if not (saved.is_complete or request.is_in_callback):  # It repeats its waiting instruction.
            collective.next_ready, engine.ready = engine.ready, collective

    def _restore_part(self, collective: Collective, saved: SavedMessage) -> None:
        receive = self._restore_message(state.RECEIVE, saved)
        receive.parent = collective
        receive.instruction = collective.plan.instructions[saved.instruction_index or 0]
        if saved.is_complete:
            append_operation(collective.finished, receive)
        else:
            collective.pending_count += 1
