"""The state section of a released piece with a process image, and what its client assumes.

The section has the pages, the index (MessagePack), the magic, and the index's size.
"""

import struct
from typing import Any, Literal

import msgspec

from tideover.errors import ProgramError

CHANNEL_ADDRESS, CHANNEL_BYTES = 0x1000_0000_0000, 1 << 24
CONTROL_ADDRESS, CONTROL_BYTES = 0x2000_0000_0000, 1 << 27
# The table by which the client's `stat` keeps the device and inode numbers of open files.
IDENTITIES_ADDRESS = CONTROL_ADDRESS + 0x10000
# A slot for each of `ProcessImage.secret_names`, to which the model's `environ` points.
VARIABLES_ADDRESS, VARIABLE_BYTES = CONTROL_ADDRESS + 0x200000, 0x20000
DOORBELL_DESCRIPTOR, REPLY_DESCRIPTOR, CONTROL_DESCRIPTOR, DIRECTORY_DESCRIPTOR = range(1000, 1004)

MAP_GROWSDOWN = 0x100  # The flag of the stack's mapping.
ANY_SIZE = -1  # That of an open file that `--ignore-file` names.
_MAGIC = b"TDIMAGE\x01"
_SUFFIX = struct.Struct("<8sQ")


class ImageRefusedError(ProgramError):
    """A released image cannot be continued exactly."""


class FileReference(msgspec.Struct, frozen=True, array_like=True):
    """A relative `path` is in the working directory. Only a file with code has a `digest`."""

    path: bytes
    size: int
    digest: str | None = None


class MappingEntry(msgspec.Struct, frozen=True, array_like=True):
    """Pages that the image lacks are the file's, or zeros.

    Attributes:
        descriptor: In place of `file`, the process's descriptor of a file that has no name.
        may_write: The mapping is shared, and its file was open for writing.
    """

    start: int
    end: int
    protection: int
    flags: int
    file: FileReference | None = None
    offset: int = 0
    descriptor: int | None = None
    may_write: bool = False


class Lock(msgspec.Struct, frozen=True, array_like=True):
    kind: Literal["FLOCK", "POSIX", "OFDLCK"]
    is_exclusive: bool
    start: int
    length: int


class DescriptorEntry(msgspec.Struct, frozen=True):
    """It has one of `file`, `content`, `stream`, `original` and `sibling`.

    Attributes:
        identity: The device and inode numbers that the process knows.
        content: That of a file that has no name, whose permissions are `mode`.
        stream: The standard stream that this descriptor is a duplicate of.
        original: The lower descriptor that this one is a duplicate of.
        sibling: The lower descriptor that has the `content` of the same file, from another open.
    """

    number: int
    flags: int
    offset: int
    identity: tuple[int, int]
    file: FileReference | None = None
    content: bytes | None = None
    stream: int | None = None
    original: int | None = None
    locks: tuple[Lock, ...] = ()
    sibling: int | None = None
    mode: int = 0o600


class ScratchEntry(msgspec.Struct, frozen=True, array_like=True):
    """`chunks` has a file's content or a link's target. A further hard link has an `original`."""

    name: bytes
    mode: int
    modified_ns: int
    chunks: tuple[bytes, ...]
    original: bytes | None = None


class ScratchTree(msgspec.Struct, frozen=True, array_like=True):
    """What `mkstemp` or `mkdtemp` has created at `path`. Its own entry is the first, named "."."""

    path: bytes
    entries: tuple[ScratchEntry, ...]


class KernelState(msgspec.Struct, frozen=True):
    """Attributes:
    stack_pointer: Points to the return address of the client's pause.
    memory_bounds: The addresses of `struct prctl_mm_map`.
    structures: Slots of 32 bytes: the thread's words, the alternate signal stack, the three
        interval timers, and the action of each signal that has one.
    """

    stack_pointer: int
    stack_limit: int
    umask: int
    directory: bytes
    memory_bounds: tuple[int, ...]
    structures: bytes


class SealedVariable(msgspec.Struct, frozen=True, array_like=True):
    """The value of an environment variable, which has zeros at `address` in the pages."""

    name: bytes
    address: int
    nonce: bytes
    digest: bytes
    ciphertext: bytes


class MpiState(msgspec.Struct, frozen=True):
    """Attributes:
    c_handles: The value of each predefined handle in C.
    objects: By kind, each handle with a type name and its encoded fields.
    attributes: A communicator's Fortran handle and a keyval, with the value.
    """

    c_handles: list[int]
    objects: dict[str, list[tuple[int, tuple[str, Any]]]]
    attributes: list[tuple[tuple[int, int], int]]
    attached_buffer: tuple[int, int]
    thread_level: int


class ProcessImage(msgspec.Struct, frozen=True):
    """Attributes:
    instruction_sets: The CPU features by which the process's libraries have selected code.
    secret_names: The variables whose values the restoring node supplies.
    page_ranges: The address and size of each run of the section's pages, as 64-bit integers.
    temporary_directory: The first process's TMPDIR, which the model may have copied.
    """

    instruction_sets: tuple[str, ...]
    vdso_entry_points: dict[str, int]
    secret_names: tuple[str, ...]
    mappings: tuple[MappingEntry, ...]
    page_ranges: bytes
    descriptors: tuple[DescriptorEntry, ...]
    restore_count: int
    kernel_state: KernelState
    server_state: MpiState
    scratch_trees: tuple[ScratchTree, ...] = ()
    sealed_variables: tuple[SealedVariable, ...] = ()
    temporary_directory: bytes = b""


class InputState(msgspec.Struct, frozen=True, array_like=True):
    """Attributes:
    modified_ns: None for the time of the original.
    first_path: For a further hard link, the name of the first.
    """

    modified_ns: int | None = None
    link_target: str | None = None
    first_path: str | None = None


class ImageIndex(msgspec.Struct, frozen=True):
    """There is no `process` before the model's start and, with `is_final`, after its exit.

    Attributes:
        input_names: The files of `--input` that are present and unchanged.
    """

    process: ProcessImage | None
    input_names: tuple[str, ...] = ()
    is_final: bool = False
    input_states: dict[str, InputState] = {}


def read_index(section: memoryview) -> ImageIndex:
    """Return the index of a verified `section`. It has no reference to that buffer."""
    magic, index_bytes = _SUFFIX.unpack(section[-_SUFFIX.size :])
    if magic != _MAGIC:
        raise ImageRefusedError(f"a process image has the format {magic!r}, expected {_MAGIC!r}")
    index = section[-_SUFFIX.size - index_bytes : -_SUFFIX.size]
    return msgspec.msgpack.decode(index, type=ImageIndex)


def map_page_runs(image: ProcessImage, section: memoryview) -> dict[int, memoryview]:
    """Return each run of consecutive pages in `section` by its address."""
    runs, offset = {}, 0
    for start, size in struct.iter_unpack("<QQ", image.page_ranges):
        runs[start] = section[offset : offset + size]
        offset += size
    return runs
