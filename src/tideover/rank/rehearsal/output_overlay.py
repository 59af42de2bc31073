"""A replica's view of the output directory: each file that it writes is a file in memory."""

import builtins
import contextlib
import fcntl
import gc
import io
import os
from collections.abc import Callable
from typing import Any, NamedTuple

import xxhash

from tideover.output.open_files import BUFFERED_TYPES, list_writable_files
from tideover.output.write_errors import flush_c_streams
from tideover.system_calls import create_memory_file

# The total size of the existing files that a replica copies, to read and write them.
MAX_COPIED_BYTES = 256 << 20
WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_CHUNK_BYTES = 1 << 20
_MEMORY_FILE_NAME = "tideover-rehearsal"
_IGNORED_FUNCTIONS = ("chmod", "mkdir", "remove", "rmdir", "symlink", "unlink", "utime")


class OpenFile(NamedTuple):
    """An output file that a process has open for writing. `path` is absolute."""

    descriptor: int
    path: bytes
    flags: int
    offset: int
    byte_count: int


def list_open_files(output_directory: str) -> list[OpenFile]:
    """`output_directory` must contain no symbolic link."""
    return [
        OpenFile(
            file.descriptor,
            os.fsencode(f"{output_directory}/{file.path}"),
            fcntl.fcntl(file.descriptor, fcntl.F_GETFL),
            os.lseek(file.descriptor, 0, os.SEEK_CUR),
            os.fstat(file.descriptor).st_size,
        )
        for file in list_writable_files(f"{output_directory}/")
        if not file.is_deleted
    ]


class OutputOverlay:
    """Create this before the descriptors are detached. `abort` ends the replica with a reason.

    Attributes:
        has_read_output: A step has read a file that the rank may have changed since the piece.
    """

    def __init__(self, output_directory: str, abort: Callable[[str], None]) -> None:
        self._prefix, self._abort = os.fsencode(f"{output_directory}/"), abort
        self._inherited_files = list_open_files(output_directory)
        self._descriptors: dict[bytes, int] = {}
        self._byte_counts: dict[bytes, int] = {}
        self._copied_bytes = 0
        self.has_read_output = False
        self._open_descriptor, self._read_link = os.open, os.readlink

    def install(self, open_files: list[OpenFile]) -> None:
        """Redirect Python's calls, and this process's files. `open_files` are the piece's."""
        self.reset_files(open_files)
        original_open = io.open

        def open_file(*arguments: Any, **keywords: Any) -> Any:
            if len(arguments) < 8 and keywords.get("opener") is None:
                keywords["opener"] = self._open
            return original_open(*arguments, **keywords)

        builtins.open = io.open = open_file
        vars(os).update(open=self._open, link=self._move, rename=self._move, replace=self._move)
        vars(os).update(readlink=self._resolve_link)
        vars(os).update(dict.fromkeys(_IGNORED_FUNCTIONS, lambda *arguments, **keywords: None))

    def reset_files(self, open_files: list[OpenFile]) -> None:
        """Discard all writes since the fork. `open_files` are as for `install`."""
        _flush_streams()
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])
        self._byte_counts = {file.path: file.byte_count for file in open_files}
        offsets = {file.path: file.offset for file in open_files}
        for file in self._inherited_files:
            # The rank may have closed a log, or opened it again with another descriptor.
            if file.path in offsets or not file.flags & os.O_RDWR:
                descriptor = self.open_for_writing(file.path, file.flags | os.O_CREAT)
                offset = offsets.get(file.path, os.fstat(descriptor).st_size)
                os.lseek(descriptor, offset, os.SEEK_SET)
                os.dup2(descriptor, file.descriptor, os.get_inheritable(file.descriptor))
                os.close(descriptor)

    def open_for_writing(self, path: bytes, flags: int) -> int:
        """Return a new descriptor. `path` is absolute, and contains no symbolic link."""
        if not path.startswith(self._prefix):
            # Native code may read a scratch file back, and would then read the rank's.
            if not (flags & os.O_APPEND or path.startswith((b"/dev/", b"/proc/"))):
                self._abort("a step wrote a file outside the output directory")
            return create_memory_file(_MEMORY_FILE_NAME)
        if flags & (os.O_TRUNC | os.O_EXCL):
            self._replace_file(path, create_memory_file(_MEMORY_FILE_NAME))
        elif path not in self._descriptors:
            self._descriptors[path] = self._copy_file(path, flags)
        descriptor = os.dup(self._descriptors[path])
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags & os.O_APPEND)
        os.lseek(descriptor, 0, os.SEEK_END if flags & os.O_APPEND else os.SEEK_SET)
        return descriptor

    def compute_digests(self) -> dict[str, int]:
        """Hash each file that has data, by the `repr` of its relative path."""
        _flush_streams()
        digests = {}
        for path, descriptor in self._descriptors.items():
            with contextlib.suppress(OSError):  # ENXIO: the file has no data.
                offset, hasher = os.lseek(descriptor, 0, os.SEEK_DATA), xxhash.xxh3_64()
                while data := os.pread(descriptor, _CHUNK_BYTES, offset):
                    hasher.update(data)
                    offset += len(data)
                digests[repr(os.fsdecode(path.removeprefix(self._prefix)))] = hasher.intdigest()
        return digests

    def _copy_file(self, path: bytes, flags: int) -> int:
        """The earlier content of a file that cannot be read through `flags` is a hole."""
        is_new = flags & os.O_CREAT and not os.path.exists(path)
        byte_count = self._byte_counts.get(path, 0 if is_new else os.path.getsize(path))
        descriptor = create_memory_file(_MEMORY_FILE_NAME)
        if byte_count and flags & os.O_RDWR:
            self.has_read_output = True
            self._copied_bytes += byte_count
            if self._copied_bytes > MAX_COPIED_BYTES:
                self._abort(f"steps update over {MAX_COPIED_BYTES >> 20} MiB of output files")
            with io.FileIO(path) as source:
                while data := source.read(_CHUNK_BYTES):
                    os.write(descriptor, data)
        os.ftruncate(descriptor, byte_count)
        return descriptor

    def _replace_file(self, path: bytes, descriptor: int) -> None:
        if path in self._descriptors:
            os.close(self._descriptors[path])
        self._descriptors[path] = descriptor

    def _open(self, path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
        real_path = resolve_path(os.fsencode(path), dir_fd)
        if flags & WRITE_FLAGS:
            return self.open_for_writing(real_path, flags)
        if real_path in self._descriptors:
            path = f"/proc/self/fd/{self._descriptors[real_path]}"
        elif real_path.startswith(self._prefix):
            self.has_read_output = True
        return self._open_descriptor(path, flags, mode, dir_fd=dir_fd)

    def _resolve_link(self, path: Any, **keywords: Any) -> Any:
        """A restore finds a stream by the path of its descriptor."""
        target = self._read_link(path, **keywords)
        if isinstance(target, str) and target.startswith(f"/memfd:{_MEMORY_FILE_NAME}"):
            for real_path, descriptor in self._descriptors.items():
                if os.path.samestat(os.stat(path), os.fstat(descriptor)):
                    return os.fsdecode(real_path)
        return target

    def _move(self, source: Any, target: Any, **keywords: Any) -> None:
        source, target = (resolve_path(os.fsencode(path), None) for path in (source, target))
        if source in self._descriptors:
            self._replace_file(target, self._descriptors.pop(source))
            self._byte_counts[source] = 0


def resolve_path(path: bytes, directory: int | None) -> bytes:
    """Return the real path for the arguments of openat(2)."""
    if directory is not None and directory >= 0:
        path = os.path.join(b"/proc/self/fd/%d" % directory, path)
    return os.path.realpath(path)


def _flush_streams() -> None:
    gc.unfreeze()
    objects = gc.get_objects()
    kinds = {kind for kind in set(map(type, objects)) if issubclass(kind, BUFFERED_TYPES)}
    for stream in (item for item in objects if type(item) in kinds):
        with contextlib.suppress(OSError, ValueError):  # It is closed or detached.
            stream.flush()
    flush_c_streams()
