"""What one rank's handles refer to. These structures are the saved form, in MessagePack."""

import functools
import itertools
from collections.abc import Iterator

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tideover.errors import CorruptDataError
from tideover.mpi.interface.abi import HANDLES
from tideover.mpi.objects.saved_type_maps import SavedMap, flatten_maps, link_maps
from tideover.mpi.objects.type_maps import TypeMap, get_predefined_maps
from tideover.support.architecture import IS_AARCH64

FORMAT_VERSION = 1
# The first handle of each kind, as in MPICH. All are negative. See `allocate_handle`.
_FIRST_HANDLES = {
    "comm": 0x84000000,
    "group": 0x88000000,
    "type": 0x8C000005,
    "file": 0x90000000,
    "errhandler": 0x94000000,
    "op": 0x98000000,
    "info": 0x9C000000,
    "win": 0xA0000000,
    "keyval": 0xA4000000,
}
_FIRST_POSITIVE_HANDLES = {"file": 1, "keyval": 0x25000000}
# A hidden communicator of all ranks, for the routines that have no parent.
BRIDGE_HANDLE, BRIDGE_CONTEXT = 0x44000002, 8
# A communicator's handle with this bit is a hidden one of all ranks, whose context derives from
# that communicator's. The leaders of a new intercommunicator use that of their peer communicator.
PEER_BRIDGE_BIT = 0x02000000


class Attribute(Struct, omit_defaults=True):
    """C gets a pointer to a value that Fortran has set. `slot` is its index in the client."""

    value: int
    is_fortran: bool = False
    slot: int | None = None


class Grid(Struct, frozen=True, tag="grid"):
    """A Cartesian topology, whose ranks are in row-major order."""

    dimensions: tuple[int, ...]
    periods: tuple[bool, ...]


class Graph(Struct, frozen=True, tag="graph"):
    """The neighbours of rank `r` end at `edges[end_indices[r]]`."""

    end_indices: tuple[int, ...]
    edges: tuple[int, ...]


class DistributedGraph(Struct, frozen=True, tag="distributed"):
    sources: tuple[int, ...]
    destinations: tuple[int, ...]
    is_weighted: bool
    source_weights: tuple[int, ...]
    destination_weights: tuple[int, ...]


Topology = Grid | Graph | DistributedGraph


class Communicator(Struct, omit_defaults=True):
    """Attributes:
    members: The world rank of each rank.
    creation_counts: The communicators derived from this one. The key is 0 for those that all
        ranks create, and a hash of the group and the tag for MPI_Comm_create_group.
    attributes: By keyval, oldest first.
    attached_buffer: Its address and size.
    remote_members: The other group of an intercommunicator.
    is_handler_unset: `error_handler` is the initial one, or inherited from such a communicator.
    """

    handle: int
    context: int
    members: tuple[int, ...]
    rank: int
    error_handler: int = HANDLES["ERRORS_ARE_FATAL"]
    name: bytes = b""
    topology: Topology | None = None
    creation_counts: dict[int, int] = {}
    attributes: dict[int, Attribute] = {}
    hints: dict[bytes, bytes] = {}
    attached_buffer: tuple[int, int] | None = None
    remote_members: tuple[int, ...] = ()
    is_handler_unset: bool = False

    @property
    def all_members(self) -> tuple[int, ...]:
        """Both groups, in an order that is equal on all their ranks."""
        return min(self.members, self.remote_members) + max(self.members, self.remote_members)


class Window(Struct, omit_defaults=True):
    """Attributes:
    communicator: The handle of its own duplicate.
    flavor: The name after "MPI_WIN_FLAVOR_".
    sizes: The bytes of each rank's part. `units` are their displacement units.
    attributes_address: Memory of the rank that the predefined attributes point to.
    is_handler_unset: `error_handler` is the initial one.
    """

    handle: int
    communicator: int
    flavor: str
    base: int
    sizes: tuple[int, ...]
    units: tuple[int, ...]
    attributes_address: int
    hints: dict[bytes, bytes]
    error_handler: int = HANDLES["ERRORS_ARE_FATAL"]
    name: bytes = b""
    attributes: dict[int, Attribute] = {}
    is_handler_unset: bool = False


class Group(Struct):
    handle: int
    members: tuple[int, ...]


class Datatype(Struct, omit_defaults=True):
    """`is_permanent` marks a type that cannot be freed."""

    handle: int
    type_map: TypeMap
    is_committed: bool = False
    is_permanent: bool = False
    name: bytes = b""
    attributes: dict[int, Attribute] = {}


class Operation(Struct):
    """`function` and `adapter` are addresses in the rank, or 0 for a predefined operation."""

    handle: int
    is_commutative: bool
    function: int = 0
    adapter: int = 0


class Info(Struct):
    handle: int
    entries: dict[bytes, bytes] = {}


class ErrorHandler(Struct):
    """`function` is 0 for a predefined one. `adapter` is the client's `run_callback`."""

    handle: int
    function: int = 0
    adapter: int = 0
    binding: int = 0
    reference_count: int = 1


class Keyval(Struct):
    """`kind` is "comm", "type" or "win". `reference_count` includes its attributes."""

    handle: int
    kind: str
    copy_function: int
    delete_function: int
    extra_state: int
    adapter: int
    binding: int
    reference_count: int = 1


class FileView(Struct, frozen=True):
    displacement: int
    etype: TypeMap
    filetype: TypeMap


class File(Struct):
    """Attributes:
    modes: The names after "MPI_MODE_".
    descriptor: In the rank.
    communicator: The handle of its own duplicate.
    position: The rank's file pointer, in etypes. With Open MPI, `skipped_size` bytes may follow.
    window: The handle of the window with the shared pointer, which rank 0 has at `pointer_address`.
    split_byte_count: What the split collective call that has not ended has transferred.
    """

    handle: int
    path: bytes
    modes: tuple[str, ...]
    descriptor: int
    communicator: int
    error_handler: int
    view: FileView
    position: int
    window: int
    pointer_address: int
    is_atomic: bool = False
    split_byte_count: int | None = None
    skipped_size: int = 0


class UserError(Struct):
    """An error class or code that the program has added."""

    error_class: int
    text: bytes = b""


class PoolEntry(Struct, array_like=True):
    """`digest` is that of the object's value at its creation. See `pool.py`."""

    kind: str
    digest: bytes
    size: int


class Tables(Struct, omit_defaults=True):
    """Attributes:
    thread_level: None before MPI_Init.
    main_thread: The `pthread_self` of the caller of MPI_Init.
    application_index: MPI_APPNUM, which the variable TIDEOVER_MPI_APPNUM gives to MPI_Init.
    datatypes: A predefined one is added at its first use.
    file_error_handler: That of MPI_FILE_NULL, which a new file inherits.
    error_messages: Those of the latest error codes.
    pool: By handle, the oldest first.
    has_barriers: Routines end with the barriers of `barriers.py`, leaders use
        `PEER_BRIDGE_BIT`, and collective transfers of files have further steps. All ranks must
        agree, so it stays False in the images of an earlier release, in which some ranks may be
        past such a call and others before it.
    has_file_engine: The engine runs the transfers of files. It is False in those images too.
    has_fused_products: Complex products use fused multiply-add, as MPICH's do on AArch64. It is
        False in those images too, whose results must keep their bits.
    type_maps: Only in the saved form, in which the objects have placeholders. Each map is stored
        once, so maps are identical after a restore if they were before it. `type_map_indices` has
        the index for each item of `_list_type_maps`. Earlier releases stored the maps in place.
    """

    version: int
    thread_level: int | None = None
    allows_all_threads: bool = False
    main_thread: int = 0
    application_index: int = 0
    is_finalized: bool = False
    attached_buffer: tuple[int, int] | None = None
    communicators: dict[int, Communicator] = {}
    groups: dict[int, Group] = {}
    datatypes: dict[int, Datatype] = {}
    operations: dict[int, Operation] = {}
    infos: dict[int, Info] = {}
    error_handlers: dict[int, ErrorHandler] = {}
    keyvals: dict[int, Keyval] = {}
    files: dict[int, File] = {}
    windows: dict[int, Window] = {}
    file_error_handler: int = HANDLES["ERRORS_RETURN"]
    user_errors: dict[int, UserError] = {}
    error_messages: dict[int, str] = {}
    error_count: int = 0
    handle_counts: dict[str, int] = {}
    free_handles: dict[str, list[int]] = {}
    pool: dict[int, PoolEntry] = {}
    has_barriers: bool = False
    has_file_engine: bool = False
    has_fused_products: bool = False
    type_maps: list[SavedMap] = []
    type_map_indices: list[int] = []

    @property
    def is_active(self) -> bool:
        return self.thread_level is not None and not self.is_finalized

    def allocate_handle(self, kind: str, is_positive: bool = False) -> int:
        """`is_positive` has no effect in an earlier release's image, whose client may reject it."""
        if self.free_handles.get(kind):
            return self.free_handles[kind].pop()
        index = self.handle_counts.get(kind, 0)
        self.handle_counts[kind] = index + 1
        if is_positive and self.has_file_engine:
            return _FIRST_POSITIVE_HANDLES[kind] + index
        return _FIRST_HANDLES[kind] + index - 2**32

    def release_handle(self, kind: str, handle: int) -> None:
        self.free_handles.setdefault(kind, []).append(handle)


class _Header(Struct):
    version: int


@functools.cache
def _list_ranks(rank_count: int) -> tuple[int, ...]:
    return tuple(range(rank_count))


def create_tables(rank: int, rank_count: int) -> Tables:
    tables = Tables(FORMAT_VERSION, has_barriers=True, has_file_engine=True)
    tables.has_fused_products = IS_AARCH64
    for name, context, members in (
        ("COMM_WORLD", 2, _list_ranks(rank_count)),
        ("COMM_SELF", 4, (rank,)),
    ):
        communicator = Communicator(HANDLES[name], context, members, members.index(rank))
        communicator.name, communicator.is_handler_unset = f"MPI_{name}".encode(), True
        tables.communicators[communicator.handle] = communicator
    tables.groups[HANDLES["GROUP_EMPTY"]] = Group(HANDLES["GROUP_EMPTY"], ())
    entries = {b"maxprocs": str(rank_count).encode()}
    tables.infos[HANDLES["INFO_ENV"]] = Info(HANDLES["INFO_ENV"], entries)
    for name in ("ERRORS_ARE_FATAL", "ERRORS_RETURN", "ERRORS_ABORT"):
        tables.error_handlers[HANDLES[name]] = ErrorHandler(HANDLES[name])
    for handle in range(HANDLES["MAX"], HANDLES["NO_OP"] + 1):
        tables.operations[handle] = Operation(handle, is_commutative=True)
    return tables


def _list_type_maps(tables: Tables) -> list[TypeMap]:
    maps = [datatype.type_map for datatype in tables.datatypes.values()]
    for file in tables.files.values():
        maps += file.view.etype, file.view.filetype
    return maps


def _replace_type_maps(tables: Tables, maps: Iterator[TypeMap]) -> Tables:
    """Return a shallow copy with `maps` in the order of `_list_type_maps`, and no saved maps."""
    datatypes = {key: replace(item, type_map=next(maps)) for key, item in tables.datatypes.items()}
    files = {
        key: replace(file, view=FileView(file.view.displacement, next(maps), next(maps)))
        for key, file in tables.files.items()
    }
    return replace(tables, datatypes=datatypes, files=files, type_maps=[], type_map_indices=[])


def encode_tables(tables: Tables) -> bytes:
    saved = _replace_type_maps(tables, itertools.repeat(get_predefined_maps()[HANDLES["BYTE"]]))
    saved.type_maps, saved.type_map_indices = flatten_maps(_list_type_maps(tables))
    return msgspec.msgpack.encode(saved)


def decode_tables(data: bytes) -> Tables:
    try:
        version = msgspec.msgpack.decode(data, type=_Header).version
        if version != FORMAT_VERSION:
            raise CorruptDataError(
                f"The saved MPI objects have format version {version}, and this release reads "
                f"version {FORMAT_VERSION}."
            )
        tables = msgspec.msgpack.decode(data, type=Tables)
        if not tables.type_maps:
            return tables
        maps = link_maps(tables.type_maps)
        return _replace_type_maps(tables, iter([maps[index] for index in tables.type_map_indices]))
    except (msgspec.DecodeError, IndexError, StopIteration) as error:
        raise CorruptDataError(f"The saved MPI objects are invalid: {error}") from error
