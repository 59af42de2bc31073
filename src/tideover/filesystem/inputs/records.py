"""What a job has recorded of the host's files. The first record of each kind is final."""

import os
from collections.abc import Iterable

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.extents import BLOCK_BYTES
from tideover.filesystem.records import ExtendedAttributes

# A file's digests are recorded in spans. A file of one span is small: it is stored with the job.
SPAN_BLOCK_COUNT = 16
SPAN_BYTES = SPAN_BLOCK_COUNT * BLOCK_BYTES


class InputEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The `lstat` of a file.

    Attributes:
        identity: A digest of the machine's boot, the device and the inode.
        span_digests: If not empty, the digest of each span's block digests.
        inbox_digests: For a file from the inbox, the chunks of its blocks.
        link_paths: For a file with several names in the shared directories, all of them, sorted.
        block_digests: For installed code with `span_digests`, the digest of each block.
    """

    mode: int
    size: int
    mtime_ns: int
    link_target: bytes = b""
    is_readable: bool = True
    ctime_ns: int = 0
    identity: int = 0
    span_digests: tuple[bytes, ...] = ()
    inbox_digests: tuple[bytes, ...] = ()
    link_paths: tuple[bytes, ...] = ()
    extended_attributes: ExtendedAttributes = ()
    link_count: int = 1
    block_digests: tuple[bytes, ...] = ()


class InputDirectory(msgspec.Struct, array_like=True):
    """A directory that `is_listable` has no other names than those of `entries`.

    Those in `subdirectories` have no record of their own.
    """

    entries: dict[bytes, InputEntry]
    is_listable: bool = True
    subdirectories: "dict[bytes, InputDirectory]" = {}


class InputSpan(msgspec.Struct, frozen=True, array_like=True):
    """The digests of a span's blocks. With `is_stored`, each is a chunk in the store."""

    digests: tuple[bytes, ...]
    is_stored: bool


class InboxFile(msgspec.Struct, frozen=True, array_like=True):
    """One version of a file of the inbox.

    Attributes:
        source_path: The `host_path` of its inode, which differs between the versions.
        object_identity: Differs for each object that is put under the file's name.
        store_identity: Differs in a copy of the job's directory.
    """

    source_path: bytes
    entry: InputEntry
    object_identity: bytes
    store_identity: str


def is_below(path: bytes, directories: Iterable[bytes]) -> bool:
    """Return whether `path` is one of `directories`, or lies in one."""
    return any((path + b"/").startswith(item.rstrip(b"/") + b"/") for item in directories)


def get_directory_name(path: bytes, name: bytes) -> str:
    """Return the name of the record of a directory, or with a `name` of that entry alone."""
    return compute_digest(path + b"//" + name).hex()


def get_span_name(path: bytes, entry: InputEntry, index: int) -> str:
    """Return a name that differs between the groups' own versions of a private file."""
    return compute_digest(msgspec.msgpack.encode((path, entry.size, entry.mtime_ns, index))).hex()


def open_input(path: bytes) -> int:
    """Return a descriptor for reading. A FIFO that has replaced the file does not block."""
    return os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)


def read_block(descriptor: int, entry: InputEntry, index: int) -> bytes:
    """Return a block of an input, without the bytes that were appended after `entry`."""
    offset = index * BLOCK_BYTES
    return os.pread(descriptor, min(BLOCK_BYTES, entry.size - offset), offset)


def read_verified_block(
    path: bytes, entry: InputEntry, span: InputSpan, index: int
) -> bytes | None:
    """Return the host's block `index` if it is the recorded one, or None if the store has that.

    Raises:
        ProgramError: Neither has it.
    """
    try:
        with open(open_input(path), "rb", buffering=0) as file:
            data = read_block(file.fileno(), entry, index)
    except OSError as error:
        reason = f"cannot be read on this node ({error.strerror})"
    else:
        if compute_digest(data) == span.digests[index % SPAN_BLOCK_COUNT]:
            return data
        reason = f"has other bytes in the 1 MiB from offset {index * BLOCK_BYTES} on this node"
    if span.is_stored:
        return None
    raise create_input_error(path, reason)


def create_input_error(path: bytes, reason: str) -> ProgramError:
    return ProgramError(
        f"the input {os.fsdecode(path)!r} is not as the job first saw it: it {reason}. Restore it "
        "on every node and resume the job, or start again with --fresh"
    )
