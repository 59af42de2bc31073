"""The structures of MPI-IO, and the callbacks through which a transfer leaves the engine.

Every step that can wait is a callback: a system call of the client, or a nested collective call.
So the rank can be parked and saved anywhere in a transfer, and continue in another engine.
"""

import zlib

from tideover.mpi.data_plane.client import FILE_STAGE, Call, Words
from tideover.mpi.data_plane.constants import IN_PLACE
from tideover.mpi.data_plane.mailboxes import Mailbox
from tideover.mpi.data_plane.ranges import Cursor, RangeList
from tideover.mpi.data_plane.state import Datatype, Plane
from tideover.native import libc
from tideover.native.functions import native
from tideover.native.structures import Inline, Int32Array, Int64Array, Structure, get_size

BYTE_HANDLE, INT64_HANDLE, _MIN_HANDLE = 0x4C00010D, 0x4C00083A, 0x58000002
# The values of `interface.abi.SystemOperation`.
SYSTEM_OPEN, SYSTEM_UNLINK, SYSTEM_SYNC, SYSTEM_GET_SIZE = 0, 2, 3, 4
SYSTEM_READ, SYSTEM_WRITE, SYSTEM_CONTROL = 6, 7, 14
# The bits of `Route.file_action`.
READS, WRITES, IS_COLLECTIVE, HAS_OFFSET, SETS_VIEW, SEEKS = 1, 2, 4, 8, 16, 32
SYNCS, GETS_SIZE, RUNS_STEPS = 64, 128, 256
# The values of `Transfer.stage`, which name the callback that has run last. They are stored.
RANGE_STAGE, PROBE_STAGE, LIST_STAGE, SIEVE_STAGE = range(4)
MAILBOX_PROBE_STAGE, MAILBOX_STAGE = range(-2, 0)
SPAN_STAGE, COUNT_STAGE, MEMORY_STAGE, RANGES_STAGE, DATA_STAGE, ROUND_STAGE = range(4, 10)
ERROR_STAGE, LISTS_STAGE, OVERLAP_STAGE = range(10, 13)
RESET_STAGE, END_STAGE, CALL_STAGE, STEP_STAGE = range(13, 17)


class File(Structure):
    """An open file. `hosting/files.py` copies `position` and the view to and from the tables.

    Attributes:
        needs_handler: Only a handler may start a call.
        pointer_address: That of the shared pointer, or 0 if another rank has it.
        skipped_size: The bytes from the etype at `position` to the rank's pointer.
        aggregators: The ranks that access the file in an aggregated transfer.
        mailbox: The rank's, in which `token` names the file, or 0 if the file cannot use it.
        regularity: Rises with each access that follows one of `last_size` at `last_offset`.
        debt: The cost of the requests for the mailbox, less its gain.
    """

    descriptor: int
    communicator: int
    rank_count: int
    can_read: bool
    can_write: bool
    needs_handler: bool
    pointer_address: int
    position: int
    skipped_size: int
    displacement: int
    etype: Datatype
    filetype: Datatype
    aggregator_count: int
    aggregators: Int32Array
    mailbox: Mailbox
    mailbox_index: int
    token: int
    is_probed: bool
    last_offset: int
    last_size: int
    regularity: int
    debt: int


class Access(Structure):
    """This rank's system calls for one list, whose data are at `data`.

    Attributes:
        result: The bytes before `cursor`, or a negated errno.
        batch: The ranges of the running request, with `batch_byte_count` bytes of data.
        buffer: The request of a write, or the span that a read sieves.
        single_byte_count: So many bytes are next transferred with a system call for each range.
    """

    cursor: Inline[Cursor]
    data: int
    result: int
    batch: Inline[RangeList]
    batch_byte_count: int
    buffer: int
    single_byte_count: int
    accepts_lists: bool
    refuses_lists: bool
    avoids_mailbox: bool


class Round(Structure):
    """A round of an aggregated transfer.

    Attributes:
        cursor: The rank's first range that no earlier round has transferred.
        table: The arrays of `file_aggregation.py`, with a word for each rank.
        sent: The rank's ranges in this round, with `byte_count` bytes of data.
        received_list: All ranks' ranges in an aggregator's stripe, whose union is `merged`.
        span: A copy of the file from `span_offset` to the end of `merged`, valid in those ranges.
    """

    cursor: Inline[Cursor]
    table: Int64Array
    sent: Inline[RangeList]
    byte_count: int
    received_list: int
    received_data: int
    merged: Inline[RangeList]
    span: int
    span_offset: int


class Transfer(Structure):
    """A call in progress, at `Call.scratch`. It is in the image, so no field may change.

    Attributes:
        data: The data of `ranges`: the program's buffer, or `packed`.
        result: The transferred bytes, or a negated errno.
        reserved_size: The bytes by which the call has advanced the file's pointer.
        is_short: A rank's read has reached the end of the file.
        values: The operands and results of the callback.
        name: That of the `nested` call, whose `arguments` continue in `more_arguments`.
    """

    stage: int
    is_write: bool
    is_collective: bool
    is_aggregated: bool
    is_short: bool
    reserved_size: int
    ranges: Inline[RangeList]
    data: int
    packed: int
    result: int
    access: Inline[Access]
    round: Inline[Round]
    values: Inline[Words]
    nested: Inline[Call]
    name: Inline[Words]
    arguments: Inline[Words]
    more_arguments: Inline[Words]


def encode_name(name: bytes) -> tuple[int, int, int]:
    """Return the `Call.key` of a nested call, and the two words of its name."""
    words = (int.from_bytes(part, "little") for part in (name[:8], name[8:]))
    return -1 - zlib.crc32(name), next(words), next(words)


_KEY, _FIRST_WORD, _SECOND_WORD = encode_name(b"Allreduce")
_TRANSFER_SIZE = get_size(Transfer)


@native
def create_transfer(call: Call) -> Transfer:
    call.scratch, call.stage = libc.allocate_zeros(_TRANSFER_SIZE), FILE_STAGE
    return Transfer(call.scratch)


@native
def begin_operation(call: Call, operation: int, target: int, value: int, stage: int) -> None:
    """Make the client's `run_system_operation` the callback.

    Its result is the first of `Transfer.values`, and its one range the next two.
    """
    transfer, words = Transfer(call.scratch), call.callback_arguments
    call.callback, transfer.stage = call.arguments[call.argument_count - 1], stage
    words.first, words.second, words.third = transfer.values, operation, target
    words.fourth, words.fifth, words.sixth = value, 0, 0
    words.seventh, words.eighth = transfer.values + 8, 1


@native
def begin_nested_call(
    plane: Plane, call: Call, key: int, first_word: int, second_word: int, argument_count: int
) -> Int64Array:
    """Make a routine the callback, and return its arguments. See `encode_name`."""
    transfer = Transfer(call.scratch)
    nested = transfer.nested
    transfer.name.first, transfer.name.second = first_word, second_word
    nested.key, nested.name, nested.binding, nested.stage = key, transfer.name, call.binding, 0
    nested.arguments, nested.argument_count = Int64Array(transfer.arguments), argument_count
    call.callback, call.callback_arguments.first = plane.client.run_call, nested
    return nested.arguments


@native
def begin_minimum(
    plane: Plane, call: Call, communicator: int, value_count: int, stage: int
) -> None:
    """Wait for all ranks, and replace the first `Transfer.values` with their minima."""
    transfer = Transfer(call.scratch)
    arguments = begin_nested_call(plane, call, _KEY, _FIRST_WORD, _SECOND_WORD, 6)
    arguments[0], arguments[1], arguments[2] = IN_PLACE, transfer.values, value_count
    arguments[3], arguments[4], arguments[5] = INT64_HANDLE, _MIN_HANDLE, communicator
    transfer.stage = stage
