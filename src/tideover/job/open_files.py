"""The positions and buffers of a rank's open files, which an import continues."""

import contextlib
import fcntl
import gc
import io
import os
import stat
from pathlib import PurePath
from typing import Any, NamedTuple

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem.records import is_private
from tideover.job.isolation import run_in_copy
from tideover.job.records import OpenFile
from tideover.support import procfs
from tideover.support.libc import create_memory_file, flush_streams

# A library reads these at offsets of its own, and keeps their structure in its memory.
_STRUCTURED_SIGNATURES = (b"\x89HDF", b"CDF\x01", b"CDF\x02", b"CDF\x05")
_READ_CHARACTER_COUNT = 1 << 20


class Descriptor(NamedTuple):
    """An open regular file of the sandbox's file system."""

    number: int
    path: bytes
    flags: int
    offset: int

    @property
    def is_writable(self) -> bool:
        return self.flags & os.O_ACCMODE != os.O_RDONLY


def list_descriptors() -> list[Descriptor]:
    """Return those of the named files of the shared directories."""
    device = os.stat("/").st_dev
    descriptors = []
    for number in procfs.list_descriptors("self"):
        with contextlib.suppress(OSError):  # That of the listing is closed.
            path = os.readlink(b"/proc/self/fd/%d" % number)
            status = os.fstat(number)
            is_shared = status.st_dev == device and not is_private(status.st_ino)
            if is_shared and stat.S_ISREG(status.st_mode) and not path.endswith(b" (deleted)"):
                flags, offset = fcntl.fcntl(number, fcntl.F_GETFL), os.lseek(number, 0, os.SEEK_CUR)
                descriptors.append(Descriptor(number, path, flags, offset))
    return descriptors


def describe_open_files() -> list[OpenFile]:
    """Flush nothing. Raise `ProgramError` if a file cannot be continued."""
    descriptors = _omit_structured_files(list_descriptors())
    if not descriptors:
        return []
    reply = run_in_copy(lambda: msgspec.msgpack.encode(_drain_files(descriptors)))
    return msgspec.msgpack.decode(reply, type=list[OpenFile])


def list_mapped_paths() -> set[bytes]:
    """Return the files of this process's shared mappings."""
    return {item.name for item in procfs.read_mappings("self") if item.permissions.endswith("s")}


def list_native_outputs(files: list[OpenFile]) -> list[str]:
    """Name the outputs whose position and cache may be in a library's memory."""
    known_paths = list_mapped_paths() | {file.path for file in files if file.has_file_object}
    paths = {file.path for file in files if file.is_writable} - known_paths
    return [f"the native writer of {os.fsdecode(path)}" for path in sorted(paths)]


def _omit_structured_files(descriptors: list[Descriptor]) -> list[Descriptor]:
    """Closing another descriptor of a file would release the program's POSIX locks."""
    others = []
    for item in descriptors:
        is_readable = item.flags & os.O_ACCMODE != os.O_WRONLY
        if not is_readable or os.pread(item.number, 4, 0) not in _STRUCTURED_SIGNATURES:
            others.append(item)
        elif item.is_writable:
            raise ProgramError(
                f"the NetCDF or HDF5 file {os.fsdecode(item.path)} is open for writing between "
                "steps, so a part of it is in the library's memory; open it for each record"
            )
    return others


def _find_file_objects() -> dict[int, Any]:
    """Return the outermost file object of each descriptor that has one."""
    objects: dict[int, Any] = {}
    layers = (io.FileIO, io.BufferedReader, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper)
    items = [item for item in gc.get_objects() if type(item) in layers]
    for item in sorted(items, key=lambda item: layers.index(type(item))):
        with contextlib.suppress(ValueError):  # It is closed or detached.
            if type(raw := _get_raw_file(item)) is io.FileIO:
                objects[raw.fileno()] = item
    return objects


def flush_files() -> None:
    """Write the buffers of Python's file objects and of the C library."""
    for stream in _find_file_objects().values():
        with contextlib.suppress(OSError):
            stream.flush()
    flush_streams()


def _get_raw_file(file: Any) -> Any:
    buffer = getattr(file, "buffer", file)
    return getattr(buffer, "raw", buffer)


def _drain_files(descriptors: list[Descriptor]) -> list[OpenFile]:
    """Runs in a copy of the process, and collects what each file's buffer would write."""
    objects, files = _find_file_objects(), []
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

    _get_raw_file(stream).write = record_write
    if file.is_writable:
        stream.flush()
    try:
        position = stream.tell()
    except OSError:  # Iteration over text disables `tell`.
        position = -1
    if 0 <= position < 1 << 63:  # A larger one includes the state of a decoder.
        file.position = position
    else:
        remaining_count = _skip_characters(stream, 1 << 63)
        stream.seek(0)
        file.position = _skip_characters(stream, 1 << 63) - remaining_count
        file.counts_characters = True


def _skip_characters(stream: Any, max_count: int) -> int:
    count = 0
    while text := stream.read(min(_READ_CHARACTER_COUNT, max_count - count)):
        count += len(text)
    return count


class FileContinuation:
    """Matches the files that set-up has open with the source's, and flushes them.

    Attributes:
        kept_paths: Files that set-up writes, and that continue none of the source's.
    """

    def __init__(self, saved_files: list[OpenFile]) -> None:
        self._objects, self._saved_files = _find_file_objects(), saved_files
        descriptors = list_descriptors()
        for item in descriptors:
            if item.is_writable and item.number in self._objects:
                self._objects[item.number].flush()
        flush_streams()
        unmatched, remaining = _omit_structured_files(descriptors), list(saved_files)
        self._pairs: list[tuple[Descriptor, OpenFile]] = []
        # A name may have the time of the start.
        for get_key in (os.fsdecode, lambda path: PurePath(os.fsdecode(path)).suffix):
            for own in list(unmatched):
                for saved in remaining:
                    is_alike = own.is_writable == saved.is_writable
                    if is_alike and get_key(own.path) == get_key(saved.path):
                        self._add_pair(own, saved)
                        unmatched.remove(own)
                        remaining.remove(saved)
                        break
        self.has_pending_bytes = any(item.pending_writes for item in saved_files)
        self.kept_paths = [item.path for item in unmatched if item.is_writable]

    def _add_pair(self, own: Descriptor, saved: OpenFile) -> None:
        if own.path != saved.path and not own.is_writable:
            if not (own.number in self._objects and saved.has_file_object and saved.position):
                return
            raise ProgramError(
                f"the source of --restart-from was reading {os.fsdecode(saved.path)}, but this "
                f"program has opened {os.fsdecode(own.path)}; keep the input's path"
            )
        self._pairs.append((own, saved))

    def write_pending_bytes(self) -> None:
        """Call once the files are the source's."""
        for file in self._saved_files:
            for offset, data in file.pending_writes:
                with open(file.path, "ab" if offset is None else "r+b") as stream:
                    if offset is not None:
                        stream.seek(offset)
                    stream.write(data)

    def restore_positions(self) -> None:
        """Call once all ranks have written their pending bytes."""
        for own, saved in self._pairs:
            if own.path != saved.path:
                descriptor = os.open(saved.path, own.flags & (os.O_ACCMODE | os.O_APPEND))
                os.dup2(descriptor, own.number, os.get_inheritable(own.number))
                os.close(descriptor)
            if (stream := self._objects.get(own.number)) is None:
                os.lseek(own.number, saved.position, os.SEEK_SET)
                continue
            stream.seek(0, os.SEEK_END)  # It drops what set-up has read ahead.
            stream.seek(0 if saved.counts_characters else saved.position)
            if saved.counts_characters:
                _skip_characters(stream, saved.position)
