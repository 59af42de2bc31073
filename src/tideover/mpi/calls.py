"""The interface between the data plane and the supervisor's handlers and object tables.

Both sides see only MPICH's C interface: its handles as signed 32-bit values, its constants, error
classes and `MPI_Status`. The client converts those of other bindings.
"""

from collections.abc import Hashable, Sequence
from typing import Any, NamedTuple, Protocol

from msgspec import Struct

from tideover.mpi.data_plane.constants import Element as Element


class CommunicatorDescriptor(Struct, frozen=True):
    """What the engine needs of a communicator.

    Attributes:
        context: Even, from 2 to below 2**62, equal on all members and unique on each of them.
        members: The world rank of each rank.
        sources: The neighbours of a topology as ranks or MPI_PROC_NULL, or None without one.
        receive_order: The indices of `sources`, in the order in which a repeated one sends.
        remote_members: The other group of an intercommunicator.
        axes: The length and the periodicity of each dimension of a Cartesian topology.
    """

    context: int
    members: tuple[int, ...]
    sources: tuple[int, ...] | None = None
    destinations: tuple[int, ...] = ()
    receive_order: tuple[int, ...] = ()
    remote_members: tuple[int, ...] = ()
    axes: tuple[tuple[int, bool], ...] = ()


class DatatypeDescriptor(Struct, frozen=True):
    """One item of a committed datatype: `runs`, repeated along `axes`, in the order of a message.

    Attributes:
        runs: The offset and the size in bytes of each. Adjacent ones should be joined.
        axes: A count and a stride in bytes for each, outermost first.
        element: The type of all its values, or NONE if they differ.
        repeats: An index in `runs`, a count and a stride for each run that stands for several.
    """

    extent: int
    runs: tuple[tuple[int, int], ...]
    axes: tuple[tuple[int, int], ...] = ()
    element: Element = Element.NONE
    repeats: tuple[tuple[int, int, int], ...] = ()


class OperationDescriptor(Struct, frozen=True):
    """A user's operation, which runs as `adapter(function, invec, inoutvec, count, datatype)`.

    All five are 64-bit values. The engine knows the predefined operations by their handles.
    """

    adapter: int
    function: int
    is_commutative: bool


class PooledState(NamedTuple):
    """The fields of `data_plane.state.ObjectState`."""

    value: int
    null_handle: int


class Input(NamedTuple):
    """An argument that is part of the key of a routine's memos.

    Attributes:
        length_index: The argument with the number of items that it points to, or `NO_ARGUMENT`.
        size: The bytes of an item, `STRING_PART`, or `SCALAR_PART` for the argument itself.
    """

    argument_index: int
    length_index: int
    size: int
    fortran_size: int


class FileState(NamedTuple):
    """What the engine changes in a file. The types are results of `ControlPlane.get_type_map`."""

    position: int
    skipped_size: int
    displacement: int
    etype: Any
    filetype: Any


class FileDescription(NamedTuple):
    """The fields of `data_plane.file_state.File`, with the world rank of each rank."""

    descriptor: int
    communicator: int
    members: tuple[int, ...]
    can_read: bool
    can_write: bool
    needs_handler: bool
    pointer_address: int
    state: FileState


class Memory(Protocol):
    """The memory of the calling process. An invalid address raises `OSError`."""

    def read(self, address: int, size: int) -> bytes: ...
    def read_string(self, address: int) -> bytes: ...
    def write(self, address: int, data: bytes) -> None: ...


class Call(Protocol):
    """One stage of a call.

    Attributes:
        name: As the client passed it, for example "Type_size_c".
        stage: 0, and then the number of `Invoke` and `Callback` outcomes that have finished.
        state: That of the previous outcome. It is kept in the rank, and so in its image.
        scratch: That of the previous outcome, as the routine or the function has left it.
        result: The C `int` that the previous outcome's routine or function has returned.
    """

    rank: int
    name: str
    binding: int
    arguments: tuple[int, ...]
    stage: int
    state: bytes
    scratch: bytes
    result: int

    @property
    def memory(self) -> Memory: ...

    def write_output(self, index: int, data: bytes) -> None:
        """Write to the address `arguments[index]`. `Cached` repeats these writes."""

    def invalidate(self, dependency: Hashable) -> None:
        """Forget the memos with `dependency`, and for a handle its descriptor and its state.

        A pending request keeps the descriptors that it uses.
        """

    def add_communicator(self, handle: int) -> None:
        """Describe a new communicator to the engine, before it asks."""

    def update_state(self, handle: int) -> None:
        """Tell the engine that a handler has created, committed or freed an object of the pool."""

    def create_request(self, byte_count: int = 0) -> int:
        """Return the handle of a new request that is complete. Its status has `byte_count`."""

    def start_buffer_flush(self, communicator: int) -> int:
        """Return a request for the present buffered sends on that handle, or on any for 0."""

    def set_byte_count(self, handle: int, byte_count: int) -> None:
        """Set the count for the status of a nonblocking barrier."""

    def add_window(
        self, handle: int, communicator: int, base: int, sizes: Sequence[int], units: Sequence[int]
    ) -> None:
        """`communicator` is the window's own. `sizes` and `units` are those of each rank."""

    def remove_window(self, handle: int) -> None: ...


class Scratch(Struct, frozen=True):
    """An argument that is the address of byte `offset` of the outcome's `scratch`."""

    offset: int


class Cached(Struct):
    """MPI_SUCCESS, whose outputs the engine repeats for equal inputs.

    That holds until one of `dependencies` is invalidated, and only while none of their pooled
    objects is freed. The exception is `reused_handle`, which must be freed, and is created again.
    """

    dependencies: set[Hashable]
    reused_handle: int = 0


class Invoke(Struct):
    """Run a routine of the engine, and then the next stage. Its error calls no error handler.

    With `is_final` there is no next stage, and the call has the routine's result.
    """

    name: str
    arguments: tuple[int | Scratch, ...]
    scratch: bytes = b""
    state: bytes = b""
    is_final: bool = False


class Callback(Struct):
    """Call the C function at `function` with up to 8 integer arguments, and then the next stage."""

    function: int
    arguments: tuple[int | Scratch, ...]
    scratch: bytes = b""
    state: bytes = b""


class Fatal(Struct):
    """Stop the job with `message`. The call never returns."""

    message: str


Outcome = int | Cached | Invoke | Callback | Fatal  # An integer is the routine's error code.


class ControlPlane(Protocol):
    """The handlers and object tables of one rank. No method waits.

    A `describe_` method returns None for an invalid handle, also before MPI_Init.
    """

    def handle_call(self, call: Call) -> Outcome:
        """Run a routine that is not native, or any later stage that this object has asked for."""

    def handle_error(
        self, call: Call, error_class: int, communicator: int, message: str
    ) -> Outcome:
        """Apply the error handler after a native routine's error. `communicator` may be invalid."""

    def list_inputs(self, name: str) -> Sequence[Input] | None:
        """Return None unless the routine can have the outcome `Cached`."""

    def describe_communicator(self, handle: int) -> CommunicatorDescriptor | None: ...
    def describe_datatype(self, handle: int) -> DatatypeDescriptor | None: ...
    def describe_operation(self, handle: int) -> OperationDescriptor | None: ...
    def describe_group(self, handle: int) -> tuple[int, ...] | None: ...
    def describe_file(self, handle: int) -> FileDescription | None: ...
    def set_file_state(self, handle: int, state: FileState) -> None: ...
    def get_type_map(self, handle: int) -> object: ...
    def describe_type_map(self, type_map: Any) -> DatatypeDescriptor: ...
    def describe_state(self, handle: int) -> PooledState | None: ...

    def set_state(self, handle: int, value: int) -> None:
        """Follow the engine, which has created, committed or freed an object of the pool."""

    def allows_all_threads(self) -> bool: ...
    def has_fused_products(self) -> bool: ...
    def copy(self) -> "ControlPlane": ...
    def save(self) -> bytes: ...
    def restore(self, data: bytes) -> None: ...
