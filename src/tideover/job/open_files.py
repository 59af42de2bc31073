"""The descriptors, positions and buffers of a rank's open files."""

import contextlib
import fcntl
import gc
import io
import logging
import os
import select
import stat
import struct
import sys
import termios
from typing import Any, NamedTuple

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem.records import is_private
from tideover.job.isolation import run_in_copy
from tideover.job.records import OpenFile
from tideover.support import procfs
from tideover.support.address_space import get_first_runtime_descriptor
from tideover.support.libc import create_memory_file, flush_streams

# A library reads these at offsets of its own, and keeps their structure in its memory.
_STRUCTURED_SIGNATURES = (b"\x89HDF", b"CDF\x01", b"CDF\x02", b"CDF\x05")
_READ_CHARACTER_COUNT = 1 << 20
_DELETED_SUFFIX = b" (deleted)"
_KERNEL_PREFIXES = (b"/proc/", b"/sys/")  # Their files have no stored bytes.


class Descriptor(NamedTuple):
    """An open regular file.

    Attributes:
        identity: The device and the inode.
        is_shared: It is in one of the job's shared directories.
        is_installed: It is in a read-only mount, which has the installed software.
    """

    number: int
    path: bytes
    flags: int
    offset: int
    identity: tuple[int, int]
    mtime_ns: int
    is_named: bool
    is_shared: bool
    is_installed: bool

    @property
    def is_writable(self) -> bool:
        return self.flags & os.O_ACCMODE != os.O_RDONLY


def list_descriptors() -> list[Descriptor]:
    """Return the program's descriptors of regular files, in the order of their numbers."""
    device, limit = os.stat("/").st_dev, get_first_runtime_descriptor()
    descriptors = []
    for number in procfs.list_descriptors("self"):
        with contextlib.suppress(OSError):  # That of the listing is closed.
            is_own_device = (status := os.fstat(number)).st_dev == device
            # A program may have lowered the limit, and the runtime opens none of the job's files.
            if stat.S_ISREG(status.st_mode) and (is_own_device or number < limit):
                path = os.readlink(b"/proc/self/fd/%d" % number)
                if not is_own_device and path.startswith(_KERNEL_PREFIXES):
                    continue
                descriptor = Descriptor(
                    number,
                    path.removesuffix(_DELETED_SUFFIX),
                    fcntl.fcntl(number, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND),
                    os.lseek(number, 0, os.SEEK_CUR),
                    (status.st_dev, status.st_ino),
                    status.st_mtime_ns,
                    not path.endswith(_DELETED_SUFFIX),
                    is_own_device and not is_private(status.st_ino),
                    not is_own_device and bool(os.fstatvfs(number).f_flag & os.ST_RDONLY),
                )
                descriptors.append(descriptor)
    return descriptors


def describe_files(descriptors: list[Descriptor]) -> list[OpenFile]:
    """Return the position and the buffer of each. Flush nothing."""
    if not descriptors:
        return []
    reply = run_in_copy(lambda: msgspec.msgpack.encode(_drain_files(descriptors)))
    return msgspec.msgpack.decode(reply, type=list[OpenFile])


def count_unread_stdin() -> tuple[int, int] | None:
    """Return the bytes in the pipe and the characters in Python's buffers.

    Return None while the pipe can get further bytes, and zeros if standard input is no pipe.
    """
    try:
        if not stat.S_ISFIFO(os.fstat(0).st_mode):
            return 0, 0
    except OSError:  # It is closed.
        return 0, 0
    poller = select.poll()
    poller.register(0, select.POLLHUP)
    if not poller.poll(0):
        return None
    byte_count = struct.unpack("i", fcntl.ioctl(0, termios.FIONREAD, bytes(4)))[0]
    return byte_count, int(bytes(run_in_copy(_count_buffered_stdin)))


def _count_buffered_stdin() -> bytes:
    """Runs in a copy of the process, whose descriptor is at the end of the input."""
    count, stream = 0, sys.__stdin__
    with contextlib.suppress(ValueError):  # It is closed, or the bytes are no text.
        count += len(bytes(stream.buffer.read())) if stream else 0
        count += len(stream.read()) if stream else 0
    return b"%d" % count


def list_mapped_paths() -> set[bytes]:
    """Return the files of this process's shared mappings."""
    mappings = (item for item in procfs.read_mappings("self") if item.permissions.endswith("s"))
    return {item.name.removesuffix(_DELETED_SUFFIX) for item in mappings}


def list_native_outputs(files: list[OpenFile]) -> list[str]:
    """Name the outputs whose position and cache may be in a library's memory."""
    known_paths = list_mapped_paths() | {file.path for file in files if file.has_file_object}
    paths = {file.path for file in files if file.is_writable} - known_paths
    return [f"the native writer of {os.fsdecode(path)}" for path in sorted(paths)]


def list_appending_log_descriptors() -> set[int]:
    """Return those of `logging`'s handlers that append, and open their file when they lack it."""
    numbers = set()
    for reference in list(vars(logging)["_handlerList"]):
        if issubclass(type(handler := reference()), logging.FileHandler):
            mode, stream = vars(handler).get("mode"), vars(handler).get("stream")
            is_plain = type(stream) is io.TextIOWrapper and not stream.closed
            if mode == "a" and is_plain and type(raw := get_raw_file(stream)) is io.FileIO:
                numbers.add(raw.fileno())
    return numbers


def is_structured_file(descriptor: Descriptor) -> bool:
    """Closing another descriptor of a file would release the program's POSIX locks."""
    is_readable = descriptor.flags & os.O_ACCMODE != os.O_WRONLY
    return is_readable and os.pread(descriptor.number, 4, 0) in _STRUCTURED_SIGNATURES


def omit_structured_files(descriptors: list[Descriptor]) -> list[Descriptor]:
    """Raise `ProgramError` for a shared one that is open for writing."""
    others = []
    for item in descriptors:
        if not is_structured_file(item):
            others.append(item)
        elif item.is_writable and item.is_shared and item.is_named:
            raise ProgramError(
                f"the NetCDF or HDF5 file {os.fsdecode(item.path)} is open for writing between "
                "steps, so a part of it is in the library's memory; open it for each record"
            )
    return others


def find_file_objects() -> dict[int, Any]:
    """Return the outermost file object of each descriptor that has one."""
    objects: dict[int, Any] = {}
    layers = (io.FileIO, io.BufferedReader, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper)
    items = [item for item in gc.get_objects() if type(item) in layers]
    for item in sorted(items, key=lambda item: layers.index(type(item))):
        with contextlib.suppress(ValueError):  # It is closed or detached.
            if type(raw := get_raw_file(item)) is io.FileIO and not raw.closed:
                objects[raw.fileno()] = item
    return objects


def flush_files() -> None:
    """Write the buffers of Python's file objects and of the C library."""
    for stream in find_file_objects().values():
        with contextlib.suppress(OSError):
            stream.flush()
    flush_streams()


def get_raw_file(file: Any) -> Any:
    """Return the lowest layer of a file object."""
    buffer = getattr(file, "buffer", file)
    return getattr(buffer, "raw", buffer)


def _drain_files(descriptors: list[Descriptor]) -> list[OpenFile]:
    """Runs in a copy of the process, and collects what each file's buffer would write."""
    objects, files = find_file_objects(), []
    for item in descriptors:
        if item.is_writable and (item.number not in objects or item.flags & os.O_WRONLY):
            os.dup2(create_memory_file("pending"), item.number)
            os.lseek(item.number, item.offset, os.SEEK_SET)
    flush_streams()
    for item in descriptors:
        file = OpenFile(item.path, item.is_writable, item.offset, item.number in objects)
        with contextlib.suppress(OSError):
            end = os.lseek(item.number, 0, os.SEEK_CUR)
            if data := os.pread(item.number, max(end - item.offset, 0), item.offset):
                file.pending_writes.append(
                    (None if item.flags & os.O_APPEND else item.offset, data)
                )
                file.position = end
        if file.has_file_object:
            _drain_file_object(objects[item.number], item, file)
        files.append(file)
    return files


def _drain_file_object(stream: Any, descriptor: Descriptor, file: OpenFile) -> None:
    def record_write(data: Any) -> int:
        start = os.lseek(descriptor.number, len(data), os.SEEK_CUR) - len(data)
        file.pending_writes.append((None if descriptor.flags & os.O_APPEND else start, bytes(data)))
        return len(data)

    get_raw_file(stream).write = record_write
    if file.is_writable:
        stream.flush()
    try:
        position = stream.tell()
    except OSError:  # Iteration over text disables `tell`.
        position = -1
    if 0 <= position < 1 << 63:  # A larger one includes the state of a decoder.
        file.position = position
    else:
        remaining_count = skip_characters(stream, 1 << 63)
        stream.seek(0)
        file.position = skip_characters(stream, 1 << 63) - remaining_count
        file.counts_characters = True


def skip_characters(stream: Any, max_count: int) -> int:
    count = 0
    while text := stream.read(min(_READ_CHARACTER_COUNT, max_count - count)):
        count += len(text)
    return count
