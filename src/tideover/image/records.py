"""The stored metadata of an image, and its encoding as MessagePack.

Files and open file descriptions are referred to by their index in `Image`.
"""

from typing import TypeVar

import msgspec

from tideover.errors import CorruptDataError
from tideover.filesystem.references import FileLock, FileReference
from tideover.tracing.context import ThreadContext

FORMAT_VERSION = 3
_Decoded = TypeVar("_Decoded")


class Record(msgspec.Struct, omit_defaults=True):
    """A later release can add a field that has a default."""


class Clocks(Record):
    """Values that no process of the image has seen exceeded."""

    monotonic_ns: int
    boottime_ns: int
    monotonic_raw_ns: int = 0


class PageRun(msgspec.Struct, array_like=True):
    """Pages at `offset`, an address or a position in a file, and their index in a page section."""

    offset: int
    page_count: int
    section: int
    first_page: int


class MountFile(Record, tag="mount"):
    """A file that the file server saves."""

    reference: FileReference


class HostFile(Record, tag="host"):
    """A file of a read-only mount. Only a regular file has a `digest`."""

    path: bytes
    digest: bytes | None


class SavedFile(Record, tag="saved"):
    """A file whose content is in the image.

    `directory` is the saved directory on whose file system it is, or None for a memory file.
    `name` is a memory file's name or a symbolic link's target. `mapping_locks` belong to
    descriptions that only mappings keep open.
    """

    mode: int
    size: int
    pages: list[PageRun] = []
    directory: bytes | None = None
    name: bytes = b""
    times_ns: tuple[int, int] | None = None
    seals: int = 0
    extended_attributes: dict[bytes, bytes] = {}
    mapping_locks: list[FileLock] = []


File = MountFile | HostFile | SavedFile


class NamedStream(Record, tag="named"):
    """`is_reopened`: another description of the same pipe, as an open of /dev/stdout gives."""

    name: str
    is_reopened: bool = False


class OpenFile(Record, tag="file"):
    """`position` is None at the end of a directory or of generated text, whose offsets vary."""

    file: int
    position: int | None


class PipeEnd(Record, tag="pipe"):
    """Only the first end of each `pipe` has its unread `data`. A FIFO has a `file`."""

    pipe: int
    capacity: int
    data: bytes
    file: int | None = None
    awaits_first_writer: bool = False


SocketOptions = list[tuple[int, int, bytes]]  # Level, option and value.


class UnixSocket(Record, tag="unix"):
    """`peer` is the peer's `identifier`, 0 if it is closed, or None without a connection.

    `path` is the absolute path of the file that `address` created, if that file still exists.
    """

    identifier: int
    socket_type: int
    options: SocketOptions
    address: bytes
    path: bytes | None
    backlog: int | None
    peer: int | None
    shutdown: int
    is_reset: bool
    messages: list[bytes]


class NetworkSocket(Record, tag="network"):
    family: int
    socket_type: int
    options: SocketOptions
    address: tuple[str, int] | None
    peer_address: tuple[str, int] | None
    is_listening: bool
    is_reset: bool


class EventCounter(Record, tag="eventfd"):
    count: int
    is_semaphore: bool


class TimerReader(Record, tag="timerfd"):
    clock: int
    remaining_ns: int
    interval_ns: int
    expiration_count: int


class ProcessHandle(Record, tag="pidfd"):
    """`pid` is None if the process has been reaped."""

    pid: int | None


class EpollTarget(Record):
    """`number` is the descriptor under which `description` was added."""

    description: int
    number: int
    events: int
    data: int


class Epoll(Record, tag="epoll"):
    """The last `ready_count` of `targets` are ready, and in the order of their events."""

    targets: list[EpollTarget]
    has_events: bool
    ready_count: int = 0


DescriptionState = (
    NamedStream
    | OpenFile
    | PipeEnd
    | UnixSocket
    | NetworkSocket
    | EventCounter
    | TimerReader
    | ProcessHandle
    | Epoll
)


class Description(Record):
    """An open file description. `signal_owner` has the type, the id and the signal for SIGIO."""

    flags: int
    state: DescriptionState
    signal_owner: tuple[int, int, int] | None = None


class Descriptor(Record):
    number: int
    description: int
    is_close_on_exec: bool
    locks: list[FileLock] = []


class MemoryArea(msgspec.Struct, array_like=True):
    """A mapping of `file`, of the System V `segment`, or of anonymous memory.

    `flags` are `VmFlags` of /proc/PID/smaps. `guards` are the ranges of `MADV_GUARD_INSTALL`.
    """

    start: int
    end: int
    protection: int
    is_shared: bool
    flags: list[str]
    offset: int = 0
    file: int | None = None
    segment: int | None = None
    pages: list[PageRun] = []
    guards: list[tuple[int, int]] = []
    name: bytes = b""


class Vdso(Record):
    """The vDSO that the C library found at `address`, and whose functions it calls.

    `parts` has the name, start and end of the kernel's mappings. It is empty if an earlier restore
    has replaced them with ordinary pages. Signal handlers may then return to `return_addresses`.
    """

    address: int
    size: int
    pages: list[PageRun]
    parts: list[tuple[bytes, int, int]]
    return_addresses: list[int] = []


class AddressSpace(Record):
    """`bounds` are the first 11 fields of `struct prctl_mm_map`."""

    areas: list[MemoryArea]
    vdso: Vdso
    bounds: list[int]
    auxiliary_vector: bytes
    executable: int


class Thread(Record):
    """`cpu_indices` are positions among the supervisor's CPUs, or None for all of them.

    `memory_policy` has the mode and the nodes of set_mempolicy(2), unless it is the supervisor's.
    """

    tid: int
    context: ThreadContext
    name: bytes
    alternate_stack: bytes
    clear_tid_address: int
    robust_list: tuple[int, int]
    rseq: tuple[int, int, int]
    parent_death_signal: int
    personality: int
    timer_slack_ns: int
    nice_increment: int
    scheduling_policy: int
    cpu_indices: list[int] | None
    memory_policy: bytes = b""


class PosixTimer(Record):
    """`tid` is the thread that is signalled, or whose CPU clock counts."""

    identifier: int
    clock: int
    notification: int
    signal_number: int
    value: int
    tid: int
    remaining_ns: int = 0
    interval_ns: int = 0


class Signals(Record):
    """`pending` has the `siginfo_t` of each queued signal by tid, and at 0 those of the process."""

    actions: bytes
    pending: dict[int, list[bytes]]
    interval_timers: list[bytes]
    posix_timers: list[PosixTimer]


class Attributes(Record):
    """A process's settings.

    Attributes:
        layout_stack_limit: The soft RLIMIT_STACK at the exec of the address space, if known.
        future_lock_flags: MCL_FUTURE and MCL_ONFAULT of mlockall(2).
    """

    working_directory: int
    umask: int
    limits: list[tuple[int, int]]
    is_dumpable: bool
    is_subreaper: bool
    disables_huge_pages: bool
    oom_score_adjustment: int
    barrier_commands: list[int]
    permitted_components: list[int]
    layout_stack_limit: int | None = None
    future_lock_flags: int = 0


class ProcessState(Record):
    """`runtime_descriptor_count` is what the engine had besides `descriptors`, if it is known."""

    threads: list[Thread]
    address_space: AddressSpace
    descriptors: list[Descriptor]
    signals: Signals
    attributes: Attributes
    runtime_descriptor_count: int | None = None


class Process(Record):
    """`parent_tid` is the thread whose child it is. A zombie has a `wait_status` and no `state`.

    If it `is_stopped` by a signal, `stop_signal` is what its parent's wait(2) has yet to report.
    `is_continued` means that the parent's WCONTINUED has yet to report the end of a stop.
    """

    pid: int
    parent_pid: int
    parent_tid: int
    group_id: int
    session_id: int
    wait_status: int = 0
    state: ProcessState | None = None
    has_exit_signal: bool = True  # SIGCHLD.
    is_stopped: bool = False
    stop_signal: int = 0
    is_continued: bool = False


class SystemVObject(Record):
    identifier: int
    key: int
    mode: int


class SharedSegment(SystemVObject):
    size: int
    pages: list[PageRun]


class SemaphoreSet(SystemVObject):
    """`pids` has the last process that changed each value. `has_operation_time` is `sem_otime`."""

    values: bytes
    pids: list[int] = []
    has_operation_time: bool = False


class MessageQueue(SystemVObject):
    """Each of `messages` starts with its type."""

    capacity: int
    messages: list[bytes]


class SystemVObjects(Record):
    segments: list[SharedSegment]
    semaphore_sets: list[SemaphoreSet]
    queues: list[MessageQueue]


class Image(Record):
    """`processes` lists parents first, and `links` the entries of the saved directories.

    `register_layout` has the offset and size of each component of the threads' extended state.
    """

    version: int
    architecture: str
    clocks: Clocks
    register_layout: dict[int, tuple[int, int]]
    root_pids: list[int | None]
    last_pid: int
    processes: list[Process]
    files: list[File]
    links: list[tuple[bytes, int]]
    descriptions: list[Description]
    system_v: SystemVObjects
    tracer_state: bytes


class _Version(msgspec.Struct):
    version: int


class _Header(msgspec.Struct):
    clocks: Clocks


class _Descriptions(msgspec.Struct):
    descriptions: list[Description]


def encode_image(image: Image) -> bytes:
    return msgspec.msgpack.encode(image)


def decode_image(metadata: bytes | memoryview) -> Image:
    """Raise `CorruptDataError` unless `metadata` is an image of this format."""
    return _decode_metadata(metadata, Image)


def read_clocks(metadata: bytes | memoryview) -> Clocks:
    """Return the values at which the clocks of the restoring sandbox must start."""
    return _decode_metadata(metadata, _Header).clocks


def list_host_sockets(metadata: bytes | memoryview) -> list[UnixSocket | NetworkSocket]:
    """Return those for which a restore may bind an abstract name or port, which sandboxes share."""
    return [
        state
        for state in (item.state for item in _decode_metadata(metadata, _Descriptions).descriptions)
        if (isinstance(state, UnixSocket) and state.address.startswith(b"\0"))
        or (isinstance(state, NetworkSocket) and state.address is not None and not state.is_reset)
    ]


def _decode_metadata(metadata: bytes | memoryview, record_type: type[_Decoded]) -> _Decoded:
    try:
        version = msgspec.msgpack.decode(metadata, type=_Version).version
        if version != FORMAT_VERSION:
            raise CorruptDataError(
                f"an image has format version {version}, and this release reads {FORMAT_VERSION}"
            )
        return msgspec.msgpack.decode(metadata, type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"an image has invalid metadata: {error}") from error
