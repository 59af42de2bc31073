"""The state section of a piece with a process image. docs/format.md describes it.

Layout: the pages, the index (MessagePack), the magic, and the index's size as a little-endian
64-bit integer.
"""

import struct
from typing import Any, Literal

import msgspec

from tideover.errors import ProgramError
from tideover.rank.compiled.inputs import InputState

# Covers this index and what the client's code in an image assumes: control.h and the channel.
IMAGE_VERSION = 1
ANY_SIZE = -1  # That of an open file that `--ignore-file` names.
_MAGIC = b"TDIMAGE"
_SUFFIX = struct.Struct("<7sBQ")


class RestoreRefusedError(ProgramError):
    """This node cannot restore an image exactly."""

    def __init__(self, reason: str) -> None:
        super().__init__(
            f"cannot restore its process image: {reason}. The checkpoint is intact; resume the "
            "job on nodes with the original software and CPU type"
        )


class FileReference(msgspec.Struct, frozen=True, array_like=True):
    """A file that the image needs. A relative `path` is in the rank's working directory.

    Attributes:
        digest: That of the content, if the process executes code from the file.
    """

    path: bytes
    size: int
    digest: str | None = None


class MappingEntry(msgspec.Struct, frozen=True, array_like=True):
    """A range of the address space. Pages that the image lacks are the file's, or zeros.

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
    """A lock on an open file. A `length` of 0 reaches to the end of the file."""

    kind: Literal["FLOCK", "POSIX", "OFDLCK"]
    is_exclusive: bool
    start: int
    length: int


class DescriptorEntry(msgspec.Struct, frozen=True):
    """An open descriptor. It has one of `file`, `content`, `stream`, `original` and `sibling`.

    Attributes:
        identity: The device and inode numbers that the process knows.
        content: That of a file that has no name.
        stream: The standard descriptor of the driver that this one is a duplicate of.
        original: The lower descriptor that this one is a duplicate of.
        sibling: The lower descriptor that has the `content` of the same file, from another open.
        mode: The permissions of the file of `content`.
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
    """A file of any type. `chunks` has the content of a regular one, or a link's target.

    A further hard link has the name of the first one as its `original` instead.
    """

    name: bytes
    mode: int
    modified_ns: int
    chunks: tuple[bytes, ...]
    original: bytes | None = None


class ScratchTree(msgspec.Struct, frozen=True, array_like=True):
    """What `mkstemp` or `mkdtemp` has created at `path`. Its own entry is the first, named ".".

    There are no `entries` if the model has removed it.
    """

    path: bytes
    entries: tuple[ScratchEntry, ...]


class KernelState(msgspec.Struct, frozen=True):
    """What the kernel keeps for the process, besides its mappings and descriptors.

    Attributes:
        memory_bounds: The addresses of `struct prctl_mm_map`.
        structures: The kernel's structures in the order of `kernel_state.py`.
    """

    stack_pointer: int
    stack_limit: int
    descriptor_limit: int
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


class ProcessImage(msgspec.Struct, frozen=True):
    """All of a process but its pages.

    Attributes:
        instruction_sets: The CPU features that a node needs to restore it.
        vdso_entry_points: The addresses of those of the first process, by name.
        secret_names: The variables whose values the restoring node supplies.
        page_ranges: The address and size of each run of the section's pages, as 64-bit integers.
        restore_count: The restores that the process has been through.
        server_state: The handle tables of the server of its MPI calls.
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
    server_state: Any
    scratch_trees: tuple[ScratchTree, ...] = ()
    sealed_variables: tuple[SealedVariable, ...] = ()
    temporary_directory: bytes = b""


class ImageIndex(msgspec.Struct, frozen=True):
    """There is no `process` before the model's start and, with `is_final`, after its exit.

    Attributes:
        input_names: The inputs that are present and unchanged. The output section omits them.
        input_states: Those of `input_names`. Format 1 has none.
        run_seconds: How long the model has run.
    """

    process: ProcessImage | None
    input_names: tuple[str, ...] = ()
    is_final: bool = False
    run_seconds: float = 0.0
    input_states: dict[str, InputState] = {}


def encode_index(index: ImageIndex) -> bytes:
    """Return the part of a section that follows its pages."""
    encoded = msgspec.msgpack.encode(index)
    return encoded + _SUFFIX.pack(_MAGIC, IMAGE_VERSION, len(encoded))


def decode_section(section: memoryview) -> tuple[ImageIndex, memoryview]:
    """Return the index and the pages of a verified section."""
    magic, version, index_bytes = _SUFFIX.unpack(section[-_SUFFIX.size :])
    if (magic, version) != (_MAGIC, IMAGE_VERSION):
        raise RestoreRefusedError(
            f"it has the format {magic!r} {version}, and this release reads version {IMAGE_VERSION}"
        )
    index_offset = len(section) - _SUFFIX.size - index_bytes
    index = msgspec.msgpack.decode(section[index_offset : -_SUFFIX.size], type=ImageIndex)
    return index, section[:index_offset]
