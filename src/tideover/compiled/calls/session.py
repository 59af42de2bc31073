"""The state that the handlers of one model process share."""

import struct
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from tideover.compiled.calls.abi import OPEN_MPI, Abi
from tideover.compiled.calls.channel import Block, Channel, encode_store
from tideover.compiled.calls.memory import Memory
from tideover.compiled.calls.posted_receives import PostedReceives
from tideover.compiled.calls.protocol import (
    BINDING_C,
    CHANNEL_ADDRESS,
    COMPLETION_SLOT_COUNT,
    COMPLETIONS_OFFSET,
    CONSTANTS_OFFSET,
    RANK_SLOT_COUNT,
    RANKS_OFFSET,
)
from tideover.compiled.calls.tables import Tables
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi

_POSTED_AREA_BYTES = 1 << 23


class PendingRequest(NamedTuple):
    """`finish` takes the request's status, and stores its results in the model's memory."""

    request: mpi.Request
    blocks: Sequence[Block] = ()
    finish: Callable[[mpi.Status], None] | None = None


class Session:
    """Attributes:
    binding: That of the call that is being served.
    message_balance: The messages that the model has sent, minus those that it has received,
        apart from those that `channel.transfers` counts.
    collective_comm: The communicator of a blocking collective of all ranks that has just ended.
    """

    def __init__(self, world: mpi.Comm, channel: Channel, abi: Abi) -> None:
        self.world, self.channel, self.abi = world, channel, abi
        self.memory = Memory(channel)
        c_handles = struct.unpack_from(f"={len(abi.constants)}q", channel.memory, CONSTANTS_OFFSET)
        self.tables = Tables(abi, world, c_handles)
        self.binding = BINDING_C
        self.pending_requests: dict[int, PendingRequest] = {}
        self.freed_requests: list[mpi.Request] = []  # Synchronous sends, perhaps incomplete.
        self.posted = posted = PostedReceives.create()
        posted.transfers = channel.transfers
        posted.area_start = channel.reserve(_POSTED_AREA_BYTES).address - CHANNEL_ADDRESS
        posted.area_end = posted.area_start + _POSTED_AREA_BYTES
        self.message_balance = 0
        self.collective_comm: mpi.Comm | None = None
        self.is_finalized = False
        special_ranks = {"PROC_NULL": mpi.PROC_NULL, "ANY_SOURCE": mpi.ANY_SOURCE}
        self.ranks_from_abi = {abi.integers[name]: rank for name, rank in special_ranks.items()}
        self.ranks_to_abi = {rank: value for value, rank in self.ranks_from_abi.items()}
        self._status = struct.Struct(abi.status_format)
        self.status_size = self._status.size
        self._rank_slots = np.ndarray((RANK_SLOT_COUNT, 3), np.int64, channel.memory, RANKS_OFFSET)
        self._completions = np.ndarray(
            COMPLETION_SLOT_COUNT, np.int64, channel.memory, COMPLETIONS_OFFSET, (32,)
        )

    def publish_comm(self, handle: int) -> mpi.Comm:
        """Let the client answer further queries of the communicator's rank and size."""
        comm: mpi.Comm = self.tables.get_object("comm", handle)
        slot = self._rank_slots[handle % RANK_SLOT_COUNT]
        if not slot[2]:  # Another thread of the model may be reading a slot that is in use.
            slot[0], slot[1], slot[2] = handle, comm.rank, comm.size
        return comm

    def withdraw_comms(self) -> None:
        self._rank_slots[:, 2] = 0

    def has_requests(self) -> bool:
        """Return whether the model has yet to complete a request, apart from sends."""
        self.freed_requests[:] = [item for item in self.freed_requests if not item.Test()]
        if self.freed_requests:
            return True
        return bool(self.pending_requests or self.posted.first or self._completions.any())

    def get_handle_code(self, binding: int) -> str:
        """Return the `struct` code of a handle."""
        return "q" if self.abi is OPEN_MPI and binding == BINDING_C else "i"

    def store_handle(self, address: int, *handles: int) -> None:
        code = self.get_handle_code(self.binding)
        self.channel.store(address, struct.pack(f"{len(handles)}{code}", *handles))

    def add_request(self, handle: int, pending: PendingRequest) -> None:
        if self.pending_requests.setdefault(handle, pending) is not pending:
            raise ProgramError(f"The request {handle:#x} is still active.")

    def store_status(self, address: int, status: mpi.Status) -> None:
        self.channel.add_command(self.encode_status_stores(address, self.encode_status(status)))

    def encode_status_stores(self, address: int, encoded_status: bytes) -> bytes:
        """Return the commands that store a status, and leave its MPI_ERROR unchanged."""
        start, end = self.abi.error_offset, self.abi.error_offset + 4
        commands = encode_store(address, encoded_status[:start])
        if end < self.status_size:
            commands += encode_store(address + end, encoded_status[end:])
        return commands

    def encode_status(self, status: mpi.Status) -> bytes:
        source, size = self.ranks_to_abi.get(status.source, status.source), status.count
        if self.abi is OPEN_MPI:
            fields = (source, status.tag, 0, int(status.cancelled), size)
        else:
            fields = (size & 0xFFFFFFFF, size >> 32 << 1 | status.cancelled, source, status.tag, 0)
        return self._status.pack(*fields)

    def read_status(self, address: int) -> mpi.Status:
        """Return a status with the size and the cancelled flag."""
        block = self.memory.load_array(address, self.status_size, "B")
        self.channel.flush()
        fields, status = self._status.unpack(block.data.tobytes()), mpi.Status()
        if self.abi is OPEN_MPI:
            status.count, status.cancelled = fields[4], bool(fields[3])
        else:
            status.count, status.cancelled = fields[0] | fields[1] >> 1 << 32, bool(fields[1] & 1)
        return status

    def call_function(self, address: int, binding: int, *arguments: tuple[str, int]) -> list[int]:
        """Call a function of the model, and return the final values of its arguments.

        An argument is a `struct` code and a value. Fortran gets the address of each, as C does if
        the code starts with "&". The code "P" is a buffer's address in both.
        """
        block = self.channel.allocate(8 * len(arguments))
        words = []
        for index, (code, value) in enumerate(arguments):
            struct.pack_into("q", block.data.data, 8 * index, value)
            is_value = code == "P" or (binding == BINDING_C and code[0] != "&")
            words.append(value if is_value else block.address + 8 * index)
        outer_binding = self.binding
        self.channel.call_function(address, *words)
        self.binding = outer_binding
        return [
            struct.unpack_from(code[-1], block.data.data, 8 * index)[0]
            for index, (code, _) in enumerate(arguments)
        ]
