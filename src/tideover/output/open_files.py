"""Finds, flushes and validates the files that this process has open in the output directory."""

import contextlib
import fcntl
import io
import logging
import os
import re
import weakref
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

from tideover.errors import ProgramError
from tideover.live_objects import list_live_objects
from tideover.output.streams import is_described
from tideover.output.write_errors import (
    create_write_error,
    flush_c_streams,
    iterate_failed_descriptors,
)
from tideover.system_calls import scan_directory

BUFFERED_TYPES = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
# A compressor's state is not in the file, and a flush changes the compressed bytes.
COMPRESSION_MODULES = ("gzip", "bz2", "lzma", "compression.zstd._zstdfile")
# The writers of these formats keep an index or a count in memory until they are closed.
CONTAINER_MODULES = ("tarfile", "zipfile", "wave", "scipy.io._netcdf")
# So does any writer of PDF, Parquet, Arrow, ZIP, RIFF, TIFF, MP4, Matroska, gzip, xz or Zstandard.
_CONTAINER_SIGNATURE = re.compile(
    rb"%PDF-|PAR1[\x00-\x1f]|ARROW1\0|PK\x03\x04|RIFF....(WAVE|AVI )|II[*+]\0|MM\0[*+]|\0\0..ftyp"
    rb"|\x1a\x45\xdf\xa3|\x1f\x8b\x08\0|\xfd7zXZ\0|\x28\xb5\x2f\xfd",
    re.DOTALL,
)


class WritableFile(NamedTuple):
    descriptor: int
    inode: int
    path: str
    is_append: bool
    is_deleted: bool


def is_compressor(stream_type: type) -> bool:
    """Return whether `stream_type` is one of the standard library's compressed file types."""
    return any(base.__module__ in COMPRESSION_MODULES for base in stream_type.__mro__)


def get_descriptor(stream: Any) -> int | None:
    """Return the descriptor of a Python stream, or None if it is closed or has none."""
    try:
        return int(stream.fileno())
    except (AttributeError, OSError, ValueError):
        return None


def list_writable_files(prefix: str) -> list[WritableFile]:
    """Return this process's writable descriptors whose path has `prefix`, which is removed."""
    files = []
    with scan_directory("/proc/self/fd") as entries:
        names = [entry.name for entry in entries]
    for name in names:
        try:
            target = os.readlink(f"/proc/self/fd/{name}")
            if not target.startswith(prefix):
                continue
            flags = fcntl.fcntl(int(name), fcntl.F_GETFL)
            status = os.fstat(int(name))
        except OSError:  # Closed since the listing, like the listing's own descriptor.
            continue
        if flags & os.O_ACCMODE != os.O_RDONLY:
            is_deleted = status.st_nlink == 0
            path = target.removeprefix(prefix)
            path = path.removesuffix(" (deleted)") if is_deleted else path
            is_append = bool(flags & os.O_APPEND)
            files.append(WritableFile(int(name), status.st_ino, path, is_append, is_deleted))
    return files


def list_file_handlers() -> list[Any]:
    """Return every `logging.FileHandler` of this process."""
    handlers = [reference() for reference in vars(logging)["_handlerList"]]
    return [handler for handler in handlers if isinstance(handler, logging.FileHandler)]


def _has_signature(file: WritableFile) -> bool:
    """The file monitor's filter exempts this `dir_fd`."""
    with contextlib.suppress(PermissionError):
        path = f"/proc/self/fd/{file.descriptor}"
        with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK, dir_fd=-1), "rb", 0) as stream:
            return stream.seekable() and bool(_CONTAINER_SIGNATURE.match(stream.read(16)))
    return False


def _detach_logging_handlers(descriptor: int) -> None:
    """A `FileHandler` without a stream opens its file at the next record, as with `delay=True`."""
    for handler in list_file_handlers():
        if get_descriptor(handler.stream) == descriptor:
            handler.stream.close()
            handler.stream = None


class OpenFileTracker:
    """Tracks the writable descriptors below `root`, which must contain no symbolic link.

    Attributes:
        offsets: At the last `check_files`, those of the files that are not in append mode.
    """

    def __init__(self, root: Path) -> None:
        self.offsets: dict[str, int] = {}
        self._root = root
        self._setup_paths: set[str] = set()
        self._container_descriptors: set[int | None] = set()
        self._prefix = f"{root}/"
        self._known_files: set[WritableFile] = set()
        self._log_paths: dict[tuple[int, int], str] = {}
        self._streams: list[weakref.ref[Any]] = []
        self._compressed_descriptors: set[int | None] = set()

    def finish_setup(self) -> None:
        """Note the open files. Every process of the rank has them, so they may stay open."""
        self._setup_paths = {file.path for file in list_writable_files(self._prefix)}

    def rename_path(self, path: str, target: str) -> None:
        """Follow a rename, by the runtime, of a file or a directory."""
        self._log_paths.clear()
        self._setup_paths = {
            target + item.removeprefix(path) if f"{item}/".startswith(f"{path}/") else item
            for item in self._setup_paths
        }

    def restore_offsets(self, offsets: Mapping[str, int]) -> None:
        """Call after the files are restored. A file without an offset is written at its end."""
        self.offsets = dict(offsets)
        self._log_paths.clear()
        for file in self.flush_files():
            if file.is_deleted:
                _detach_logging_handlers(file.descriptor)
            elif file.descriptor not in self._compressed_descriptors:
                offset = offsets.get(file.path, os.fstat(file.descriptor).st_size)
                for stream in self._list_streams(file):
                    if stream.seekable():  # `sys.stdout` is not, even after a `dup2`.
                        stream.seek(0, os.SEEK_END)  # Drops what the stream has read ahead.
                        stream.seek(offset)
                os.lseek(file.descriptor, offset, os.SEEK_SET)

    def flush_files(self) -> list[WritableFile]:
        """Flush the Python and C buffers of the writable files, and return those files."""
        files = self._list_files()
        if not files:
            return files
        streams = [reference() for reference in self._streams]
        # The search visits every object, so it runs only after a file was opened or closed.
        if not self._known_files.issuperset(files) or None in map(get_descriptor, streams):
            streams = self._find_streams(files)
        for stream in streams:
            if stream is not None and get_descriptor(stream) not in self._compressed_descriptors:
                stream.flush()
        flush_c_streams()
        failed_descriptors = set(iterate_failed_descriptors())
        for file in files:
            if file.descriptor in failed_descriptors:
                raise create_write_error(repr(file.path), "its C stream has had an error")
        return files

    def has_flushed(self, file: WritableFile) -> bool:
        """Return whether `flush_files` has found the file's Python stream, and no compressor."""
        descriptors = {get_descriptor(reference()) for reference in self._streams}
        return file.descriptor in descriptors - self._compressed_descriptors

    def check_files(self) -> None:
        """Flush the logs. Raise `ProgramError` for a file that a rollback could not restore."""
        previous_paths, self._log_paths, self.offsets = self._log_paths, {}, {}
        files = self.flush_files()
        has_closed_setup_file = not self._setup_paths <= {file.path for file in files}
        for file in files:
            self._log_paths[file.descriptor, file.inode] = file.path
            previous_path = previous_paths.get((file.descriptor, file.inode), file.path)
            if previous_path != file.path and not file.is_deleted:
                raise ProgramError(
                    f"output file {previous_path!r} was renamed to {file.path!r} while it was "
                    "open; another process of this rank would still write to the old name"
                )
            if file.is_deleted:
                if file.is_append:
                    raise ProgramError(
                        f"output file {file.path!r} is open in append mode but was removed, by the "
                        "program or by a rollback to a step before its creation; open a log before "
                        "job.run, or open and close it within one step"
                    )
            elif obstacle := self._find_obstacle(file) or (
                self._find_reopening_obstacle(file, has_closed_setup_file)
            ):
                raise ProgramError(
                    f"output file {file.path!r} is open for writing at a step boundary, and "
                    f"{obstacle}; close it before job.run or within the step, and open it again "
                    "for each write"
                )
        if path := self._find_writable_mapping():
            raise ProgramError(
                f"output file {path!r} has a shared writable memory mapping at a step boundary; "
                "unmap it within the step"
            )

    def _list_files(self) -> list[WritableFile]:
        return list_writable_files(self._prefix)

    def _find_obstacle(self, file: WritableFile) -> str | None:
        """Record the file's offset, or return why it cannot stay open."""
        if file.descriptor in self._compressed_descriptors:
            return "a flush would change its compressed bytes"
        if file.is_append:
            return None
        streams = self._list_streams(file)
        is_text = any(isinstance(stream, io.TextIOWrapper) for stream in streams)
        is_readable = fcntl.fcntl(file.descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDWR
        is_container = file.descriptor in self._container_descriptors or _has_signature(file)
        if (is_readable and not is_text) or is_container:
            return "its writer may keep a part of it in memory, as NetCDF, HDF5 and archives do"
        offset = os.lseek(file.descriptor, 0, os.SEEK_CUR)
        if self.offsets.setdefault(file.path, offset) != offset:
            return "it is open twice"
        return None

    def _find_reopening_obstacle(
        self, file: WritableFile, has_closed_setup_file: bool
    ) -> str | None:
        """A program that opens a log on demand does so in a replacement too, unless it has one."""
        if file.descriptor in (1, 2):  # `rank/redirections.py` saves them.
            return None
        streams = self._list_streams(file)
        is_on_demand = file.is_append and not (streams and has_closed_setup_file)
        is_on_demand |= any(
            type(item) is logging.FileHandler and item.delay and item.stream in streams
            for item in list_file_handlers()
        )
        if is_on_demand or file.path in self._setup_paths or any(map(is_described, streams)):
            return None
        return "a replacement cannot open it again, since a library or native code holds it"

    def _list_streams(self, file: WritableFile) -> list[Any]:
        streams = [reference() for reference in self._streams]
        return [stream for stream in streams if get_descriptor(stream) == file.descriptor]

    def _find_streams(self, files: list[WritableFile]) -> list[Any]:
        descriptors = {file.descriptor for file in files}
        objects = list_live_objects()
        object_types = set(map(type, objects))
        stream_types = {
            object_type
            for object_type in object_types
            if issubclass(object_type, BUFFERED_TYPES)
            or (io.BufferedIOBase in object_type.__mro__ and is_compressor(object_type))
        }
        streams = [
            item
            for item in objects
            if type(item) in stream_types and get_descriptor(item) in descriptors
        ]
        container_types = {item for item in object_types if item.__module__ in CONTAINER_MODULES}
        self._container_descriptors = {
            get_descriptor(value)
            for item in (objects if container_types else ())
            if type(item) in container_types
            for value in getattr(item, "__dict__", {}).values()
        }
        self._known_files = set(files)
        self._streams = [weakref.ref(stream) for stream in streams]
        self._compressed_descriptors = {
            get_descriptor(stream) for stream in streams if is_compressor(type(stream))
        }
        return streams

    def _find_writable_mapping(self) -> str | None:
        with scan_directory(self._root) as entries:
            if next(entries, None) is None:
                return None
        # The kernel escapes only the newline character in this file.
        prefix = os.fsencode(self._prefix).replace(b"\n", b"\\012")
        mappings = Path("/proc/self/maps").read_bytes()
        if prefix not in mappings:
            return None
        for line in mappings.split(b"\n"):
            fields = line.split(maxsplit=5)
            if len(fields) == 6 and fields[1][1::2] == b"ws":
                path = fields[5]
                if path.startswith(prefix) and not path.endswith(b" (deleted)"):
                    return os.fsdecode(path.removeprefix(prefix))
        return None
