"""Serves the most frequent calls without decoding them again.

A model repeats the same records in every step, with the same addresses. So a record's argument
words are the key of a function that has its arrays, its objects and its commands ready.
See journal/forwarded-calls.md for the gain.
"""

import struct
from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any

from tideover.compiled.calls.channel import Block, Handler, encode_copy, encode_store
from tideover.compiled.calls.posted_receives import (
    MAX_POSTED_COUNT,
    PreparedWait,
    get_first_posted,
    post_receive,
    wait_for_receives,
)
from tideover.compiled.calls.prepared_transfers import PreparedTransfer, transfer_messages
from tideover.compiled.calls.protocol import CHANNEL_ADDRESS, INLINE_LIMIT_BYTES
from tideover.compiled.calls.reductions import has_same_order, is_float_extremum, reduce_extremum
from tideover.compiled.calls.session import PendingRequest, Session
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.datatypes import DATATYPE_NULL
from tideover.transport.engine.state import Communicator

_MAX_CALL_COUNT = 16384  # A model may put the step into its tags.
_NO_TRANSFER = PreparedTransfer(0)


class PreparedCalls:
    """`_prepare_*` takes a record's key and words. It returns None for the general handler."""

    def __init__(self, session: Session) -> None:
        self._session, self._channel = session, session.channel
        self._comms = session.tables.objects["comm"]
        self._types = session.tables.objects["type"]
        self._preparers: dict[str, tuple[Callable[..., Handler | None], int]] = {
            "Send": (self._prepare_send, 7),
            "Isend": (self._prepare_send, 7),
            "Recv": (self._prepare_receive, 8),
            "Sendrecv": (self._prepare_exchange, 14),
            "Barrier": (self._prepare_barrier, 1),
            "Irecv": (self._prepare_nonblocking_receive, 7),  # Without the request.
            "Waitall": (self._prepare_wait, 4),
            "Allreduce": (self._prepare_allreduce, 8),
        }
        self._general_handlers: dict[int, Handler] = {}
        self._channel.prepared_calls.clear()
        session.tables.dependent_caches.append(self._channel.prepared_calls)

    def add_handler(self, name: str, first_word: int, general_handler: Handler) -> None:
        """A call's first occurrence goes to `general_handler`, which checks it."""
        channel, posted = self._channel, self._session.posted

        def handler(offset: int) -> None:
            if get_first_posted(posted):
                self._convert_posted_receives()
            general_handler(offset)

        self._general_handlers[first_word] = handler
        if name not in self._preparers:
            channel.handlers[first_word] = handler
            return
        prepare, word_count = self._preparers[name]
        key_format, calls = struct.Struct(f"=16x{word_count}q"), channel.prepared_calls

        def serve_first_record(offset: int) -> None:
            if len(calls) >= _MAX_CALL_COUNT:
                self._convert_posted_receives()
                calls.clear()
            calls[channel.memory[offset : offset + key_format.size]] = serve_second_record
            handler(offset)

        def serve_second_record(offset: int) -> object:
            key = channel.memory[offset : offset + key_format.size]
            call = calls[key] = prepare(key, *key_format.unpack(key)) or handler
            return call(offset)

        channel.handlers[first_word] = serve_first_record
        channel.key_sizes[first_word] = key_format.size

    def _convert_posted_receives(self) -> None:
        posted = self._session.posted
        while receive := posted.first:
            posted.first = receive.next_posted
            receive.create_request(receive)

    def _prepare_send(self, _: bytes, *words: int) -> Handler | None:
        send = self._create_send(*words)
        return (
            partial(transfer_messages, self._channel.transfers, send, _NO_TRANSFER)
            if send
            else None
        )

    def _prepare_receive(self, key: bytes, *words: int) -> Handler | None:
        if (receive := self._create_receive(*words)) is None:
            return None
        receive.record = key
        return partial(transfer_messages, self._channel.transfers, _NO_TRANSFER, receive)

    def _prepare_exchange(self, _: bytes, *words: int) -> Handler | None:
        send_words, receive_words = (*words[:6], words[12]), words[6:]
        send, receive = self._create_send(*send_words), self._create_receive(*receive_words)
        if send is None or receive is None:
            return None
        return partial(transfer_messages, self._channel.transfers, send, receive)

    def _create_transfer(
        self, block: Block, peer: int, tag: int, handle: int
    ) -> PreparedTransfer | None:
        comm = self._comms[handle]
        communicator = Communicator(comm._native)
        if not communicator or min(peer, tag) < 0:
            return None
        transfer = PreparedTransfer.create()
        transfer.engine, transfer.context = communicator.engine, communicator.context
        transfer.peer_rank, transfer.tag = comm._members[peer], tag
        transfer.address, transfer.size = block.data.ctypes.data, len(block.data)
        transfer.owner = block.data
        return transfer

    def _create_send(
        self, _: int, offset: int, count: int, type_handle: int, peer: int, tag: int, comm: int
    ) -> PreparedTransfer | None:
        if offset <= 0 or peer < 0:
            return None
        block = self._channel.get_block(offset, count * self._types[type_handle].size)
        return self._create_transfer(block, peer, tag, comm)

    def _create_receive(
        self,
        address: int,
        section_offset: int,
        count: int,
        type_handle: int,
        peer: int,
        tag: int,
        comm: int,
        status_address: int,
    ) -> PreparedTransfer | None:
        datatype = self._types.get(type_handle, DATATYPE_NULL)
        size = count * datatype.size
        if section_offset or not datatype.is_dense or size > INLINE_LIMIT_BYTES:
            return None
        session, block = self._session, self._channel.get_result_block(size)

        @lru_cache(maxsize=1)
        def encode_commands(message_size: int) -> bytes:
            commands, status = encode_copy(address, block.address, message_size), mpi.Status()
            if status_address:
                status.update(peer, tag, message_size)
                # A posted receive ends in MPI_Waitall, which also sets MPI_ERROR.
                encode = encode_store if status_address < 0 else session.encode_status_stores
                commands += encode(status_address, session.encode_status(status))
            return commands

        if receive := self._create_transfer(block, peer, tag, comm):
            receive.encode_commands = encode_commands
        return receive

    def _prepare_barrier(self, _: bytes, comm_handle: int) -> Handler:
        session, comm = self._session, self._comms[comm_handle]
        collective_comm = comm if comm.size == session.world.size else None

        def synchronize_ranks(_: int) -> None:
            comm.Barrier()
            session.collective_comm = collective_comm

        return synchronize_ranks

    def _prepare_nonblocking_receive(
        self,
        key: bytes,
        address: int,
        section_offset: int,
        count: int,
        type_handle: int,
        peer: int,
        tag: int,
        comm: int,
    ) -> Handler | None:
        datatype = self._types.get(type_handle, DATATYPE_NULL)
        if section_offset or not datatype.is_dense or peer < 0:
            return None
        session, channel, start = self._session, self._channel, self._comms[comm].Irecv
        size = count * datatype.size

        def store_message(source: int, status: mpi.Status) -> None:
            if not status.cancelled:
                channel.copy(address, source, status.count)
                session.message_balance -= 1

        def start_receive(offset: int) -> None:
            block = channel.reserve(size)
            finish = partial(store_message, block.address)
            pending = PendingRequest(start(block.data, peer, tag), (block,), finish)
            session.add_request(channel.words[(offset >> 3) + 9], pending)

        # `post_receive` sets the addresses of the message and of its status.
        receive = self._create_receive(address, 0, count, type_handle, peer, tag, comm, -1)
        if receive is None:
            return start_receive

        def finish_posted(source: int, status: mpi.Status) -> None:
            store_message(source, status)
            session.posted.open_count -= 1

        def create_request(posted: PreparedTransfer) -> None:
            """Its wait is likely to need the general handler again, so `key` stays interpreted."""
            source = CHANNEL_ADDRESS + posted.address - channel.loop.memory
            request = mpi.Request(self._comms[comm], posted.operation)
            finish = partial(finish_posted, source)
            session.add_request(posted.request, PendingRequest(request, (), finish))
            channel.prepared_calls[key] = start_receive

        receive.create_request = create_request
        return partial(post_receive, session.posted, receive, start_receive)

    def _prepare_wait(
        self, key: bytes, count: int, address: int, offset: int, status_address: int
    ) -> Handler | None:
        if offset <= 0 or count > 2 * MAX_POSTED_COUNT:
            return None
        session, wait = self._session, PreparedWait.create()
        [first_word] = struct.unpack_from("q", key)
        binding = first_word % 2
        code, null = session.get_handle_code(binding), session.tables.get_null("request", binding)
        commands = encode_store(address, struct.pack(code, null) * count)
        if status_address:
            commands += encode_store(status_address, session.encode_status(mpi.Status()) * count)
        wait.count, wait.handles = count, self._channel.loop.memory + offset
        wait.handle_size, wait.null_handle, wait.commands = struct.calcsize(code), null, commands
        wait.status_address, wait.status_size = status_address, session.status_size
        return partial(wait_for_receives, session.posted, wait, self._general_handlers[first_word])

    def _prepare_allreduce(
        self,
        _key: bytes,
        _address: int,
        offset: int,
        address: int,
        section_offset: int,
        count: int,
        type_handle: int,
        op_handle: int,
        comm_handle: int,
    ) -> Handler | None:
        session, channel = self._session, self._channel
        datatype, comm = self._types.get(type_handle, DATATYPE_NULL), self._comms[comm_handle]
        op: Any = session.tables.objects["op"][op_handle]
        if offset <= 0 or section_offset or not count or datatype.kind not in "iuf":
            return None
        # Another rank may serve the same call in the general handler, with the same messages.
        if has_same_order("Allreduce", datatype, op, comm.size, 0):
            reduce: Callable[[Any, Any], None] = partial(comm.Allreduce, op=op)
        elif is_float_extremum(op, datatype):
            reduce = partial(reduce_extremum, session, op, datatype, comm)
        else:
            return None
        size = count * datatype.size
        block = channel.get_result_block(size)
        values = channel.get_block(offset, size).data.view(datatype.dtype)
        results, command = (
            block.data.view(datatype.dtype),
            encode_copy(address, block.address, size),
        )
        collective_comm = comm if comm.size == session.world.size else None

        def reduce_values(_: int) -> None:
            reduce(values, results)
            channel.commands += command
            session.collective_comm = collective_comm

        return reduce_values
