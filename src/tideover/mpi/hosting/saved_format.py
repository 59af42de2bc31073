"""The stored state of a group's MPI, as MessagePack. It has no structure of an engine.

An address in `RUNTIME_ADDRESSES` lies in a `Region` of the same request. Any other address is the
program's. `VERSION` also covers the plans, since ranks that had not begun a saved collective
continue it with the plan of the release that resumes them.
"""

import msgspec
from msgspec import Struct

from tideover.errors import CorruptDataError
from tideover.mpi.calls import CommunicatorDescriptor, DatatypeDescriptor
from tideover.mpi.settings import ReductionOrder
from tideover.transport.plans.builder import PlanDescription

VERSION = 2


class Region(Struct):
    """If `size` is not 0, the bytes are at `offset` in the rank's payload stream, not in `data`."""

    address: int
    data: bytes
    offset: int = 0
    size: int = 0


class SavedMessage(Struct):
    """A receive, a queued send, or a message that has begun to arrive before its receive.

    Attributes:
        peer_rank: A world rank, or MPI_ANY_SOURCE.
        call: With `call_size`, the signature of a collective or the number of a synchronous send.
        order: The position among the rank's receives, sends and messages.
        offset: The bytes that have moved. A send to another group counts its header too.
        is_arriving: The next bytes from `peer_rank` continue its payload.
        payload: What has arrived in the engine's memory instead of at `address`.
        instruction_index: The step of its collective's plan.
        position: That of a held or a deferred send, or the number of an announced payload, or 0.
    """

    peer_rank: int
    context: int
    tag: int
    size: int
    call: int
    call_size: int
    order: int
    is_complete: bool
    address: int
    capacity: int
    payload: Region | None
    offset: int
    is_arriving: bool
    instruction_index: int | None = None
    position: int = 0


class SavedStaging(Struct):
    """The packed copy of `count` items at `address`. `datatype` is an index, as in a request."""

    datatype: int
    address: int
    count: int
    use: int
    packed: Region


class SavedCollective(Struct):
    """The fields of `transport.engine.state.Collective`.

    Attributes:
        receives: Those that are posted, and then those that are complete and not yet processed.
        retained: The memory that blocks and `sends` refer to.
    """

    tag: int
    call: int
    call_size: int
    is_complete: bool
    plan: PlanDescription
    instruction_index: int
    blocks: list[tuple[int, int, bool]]
    input_address: int
    output_address: int
    size: int
    item_size: int
    segment_offset: int
    reduction: int
    scratch: Region | None
    receives: list[SavedMessage]
    sends: list[SavedMessage]
    retained: list[Region]


class SavedRequest(Struct):
    """The fields of `data_plane.state.Request`. A complete send is left out.

    Attributes:
        communicator: An index in `SavedEngine.communicators`. `datatype` is one in `datatypes`.
        reduction: The code, the adapter, the function and whether it is commutative.
    """

    handle: int
    is_active: bool
    is_persistent: bool
    is_cancelled: bool
    is_delivered: bool
    is_orphan: bool
    is_in_callback: bool
    mode: int
    address: int
    count: int
    peer: int
    tag: int
    datatype_handle: int
    send_number: int
    communicator: int | None
    datatype: int | None
    reduction: tuple[int, int, int, bool]
    stagings: list[SavedStaging]
    send: SavedMessage | None
    receive: SavedMessage | None
    collective: SavedCollective | None


class SavedCommunicator(Struct):
    """`descriptor` is None if the object tables still describe `handle`."""

    handle: int
    call_count: int
    descriptor: CommunicatorDescriptor | None


class SavedEngine(Struct):
    """`message_records` are those of `data_plane.message_records`. Version 3 has `messages`."""

    synchronous_count: int
    communicators: list[SavedCommunicator]
    datatypes: list[DatatypeDescriptor]
    requests: list[SavedRequest]
    messages: list[SavedMessage]
    acknowledgements: list[SavedMessage]
    windows: list[bytes]  # Each has a `data_plane.window_state.WindowState` and its targets.
    flows: dict[int, dict[str, int]] = {}  # By peer, those fields of its `Flow` that are not 0.
    probe_serial: int = 0
    probes: list[SavedMessage] = []
    message_records: Region | None = None


class SavedProcess(Struct):
    """A process whose client has attached. One that cannot communicate has no `engine`.

    It has its own `tables`, except in version 3.
    """

    pid: int
    client_address: int
    token: int
    engine: SavedEngine | None
    tables: bytes = b""


class SavedRank(Struct):
    """The unread bytes from each peer are a `Header` and a payload for each message.

    They are in `backlog_regions`, or in version 3 in `backlogs`.
    """

    is_initialized: bool
    is_finalizing: bool
    is_finalized: bool
    tables: bytes
    processes: list[SavedProcess]
    backlogs: dict[int, bytes]
    has_only_flow_messages: bool = False  # Among the unread bytes.
    backlog_regions: dict[int, Region] = {}


class _Version(Struct):
    version: int


class SavedGroup(_Version):
    first_rank: int
    rank_count: int
    reduction_order: ReductionOrder
    ranks: list[SavedRank]


def decode_group(data: bytes) -> SavedGroup:
    try:
        if (version := msgspec.msgpack.decode(data, type=_Version).version) != VERSION:
            raise CorruptDataError(
                f"The saved MPI state has version {version}, but this release reads {VERSION}."
            )
        return msgspec.msgpack.decode(data, type=SavedGroup)
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"The saved MPI state is invalid: {error}") from None
