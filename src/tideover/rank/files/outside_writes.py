"""Stops a model under images or `verify` from changing a file outside its working directory.

A rollback cannot undo such a change: a node that was declared lost may still write to the file.
"""

import contextlib
import io
import os
import re
import shutil
import stat
import time

from tideover.errors import ProgramError
from tideover.rank.files.scope import FileScope
from tideover.rank.files.system_call_filter import WRITE_FLAGS, FileRequest
from tideover.real_paths import resolve_path
from tideover.system_calls import create_memory_file, list_descriptor_paths

# The modes with which mkstemp and mkdtemp create.
PRIVATE_FILE_MODE, PRIVATE_DIRECTORY_MODE = 0o600, 0o700
# Any but the standard streams. The model's $PWD has this form.
_DESCRIPTOR_LINK = re.compile(rb"/proc/self/fd/([3-9]|\d\d+)(?=/|\Z)")
_OWNER_ATTRIBUTE = "user.tideover.owner"
_SHARED_MEMORY_PREFIX = b"/dev/shm/"
# LLVM's and Intel's OpenMP libraries create this file to detect a second copy of themselves.
_OPENMP_REGISTRATION_PREFIX = b"/dev/shm/__KMP_REGISTERED_LIB_"
_MAX_SUBSTITUTE_BYTES = 64 << 20  # For each rank, in memory.
_MKDIR_TIMEOUT_SECONDS = 2.0


class OutsideWriteCheck:
    """Violations raise `ProgramError`. The calls of `driver_pid` do not count.

    `owner` identifies the job's rank, in an extended attribute of its scratch directories.

    Attributes:
        has_new_files: Whether `check_open_files` is due at the end of the step.
        scratch_paths: The real paths that `mkstemp` and `mkdtemp` have created, in that order.
    """

    def __init__(
        self, scope: FileScope, driver_pid: int, owner: bytes, *, allows_temporary_files: bool
    ) -> None:
        self._allows_temporary_files = allows_temporary_files
        self.has_new_files = False
        self._scope = scope.include_system_directories()
        self._driver_pid, self._owner = driver_pid, owner
        self.scratch_paths: dict[bytes, None] = {}
        # An input may be open for reading and writing, so only a change shows a write.
        # For each such file: the thread that opened it, and its size and modification time.
        self._open_files: dict[bytes, tuple[int, tuple[int, int] | None]] = {}
        self._substitutes: dict[bytes, io.FileIO] = {}
        self._substitute_bytes = 0
        self._new_directory: bytes | None = None

    @property
    def has_open_files(self) -> bool:
        """Whether `check_open_files` is due at the next checkpoint."""
        return bool(self._open_files)

    def is_candidate(self, request: FileRequest) -> bool:
        """Return whether the call needs `observe`. It does no I/O."""
        is_write = request.action != "open" or bool(request.flags & WRITE_FLAGS)
        return is_write and request.thread_id != self._driver_pid

    def uses_scratch_file(self, request: FileRequest) -> bool:
        """Return whether an observed call is for a file that the image holds, and so no input."""
        paths = map(resolve_path, request.paths if self.scratch_paths else ())
        return any(map(self._is_scratch, paths))

    def observe(self, request: FileRequest) -> None:
        """Observe a call before its execution."""
        for name in request.paths:
            path = self._resolve_outside_path(name, request)
            if path and os.path.dirname(path) in self.scratch_paths:
                with contextlib.suppress(OSError):  # The file system may have no such attributes.
                    os.setxattr(os.path.dirname(path), _OWNER_ATTRIBUTE, self._owner)
            if path is None or self._is_scratch(path):
                continue
            if change := self._find_change(path, request):
                _, separator, rest = name.partition(b"/../")
                raise self._create_error(change, path, b"../" + rest if separator else path)

    def mark_new_directory(self) -> None:
        """Call once an observed call may proceed. The node may be lost before the first file."""
        path, self._new_directory = self._new_directory, None
        if path is None or not os.access(os.path.dirname(path), os.W_OK):
            return
        deadline = time.monotonic() + _MKDIR_TIMEOUT_SECONDS
        while not os.path.lexists(path) and time.monotonic() < deadline:
            time.sleep(0.0002)
        with contextlib.suppress(OSError):  # The file system may have no such attributes.
            os.setxattr(path, _OWNER_ATTRIBUTE, self._owner, os.XATTR_CREATE)

    def create_substitute(self, request: FileRequest) -> bytes | None:
        """Under `verify`, return a copy of the file that an observed call opens for an update."""
        if not (self._allows_temporary_files and request.flags & os.O_RDWR and request.paths):
            return None
        path = self._resolve_outside_path(request.paths[0], request)
        if path not in self._open_files or path is None:
            return None
        if path not in self._substitutes:
            if self._substitute_bytes + os.path.getsize(path) > _MAX_SUBSTITUTE_BYTES:
                return None
            self._substitute_bytes += os.path.getsize(path)
            self._substitutes[path] = io.FileIO(create_memory_file("tideover-input"))
            shutil.copy2(os.fsdecode(path), os.fsdecode(self._locate_content(path)))
            self._open_files[path] = request.thread_id, _read_signature(self._locate_content(path))
        return self._locate_content(path)

    def check_open_files(self) -> None:
        """Check the files that were opened for reading and writing, and forget the closed ones."""
        self.has_new_files = False
        open_paths = {
            path
            for thread_id in {thread_id for thread_id, _ in self._open_files.values()}
            for path in list_descriptor_paths(thread_id).values()
        }
        for path, (_, signature) in list(self._open_files.items()):
            if _read_signature(self._locate_content(path)) != signature:
                raise self._create_error("writes", path, path)
            if path not in open_paths and path not in self._substitutes:
                del self._open_files[path]

    def _locate_content(self, path: bytes) -> bytes:
        substitute = self._substitutes.get(path)
        return b"/proc/self/fd/%d" % substitute.fileno() if substitute else path

    def _find_change(self, path: bytes, request: FileRequest) -> str | None:
        """Return what the call does to `path`, as the verb of a message."""
        if request.action == "open":
            return "writes" if self._observe_open(path, request) else None
        if request.action == "replace":
            return "renames a file to or from" if os.path.lexists(request.paths[-1]) else None
        is_temporary = self._is_temporary(path)
        if request.action == "remove":  # An earlier process may have created a temporary file.
            return "removes" if os.path.lexists(path) and not is_temporary else None
        if request.mode == PRIVATE_DIRECTORY_MODE and is_temporary:
            self._remove_leftover(path)
            self._add_scratch_path(path)
            self._new_directory = path if path in self.scratch_paths else None
        return None

    def _observe_open(self, path: bytes, request: FileRequest) -> bool:
        """Return whether the call is for a write."""
        flags = request.flags
        try:
            mode = os.stat(path).st_mode
        except OSError:
            if flags & os.O_EXCL and request.mode == PRIVATE_FILE_MODE:
                self._add_scratch_path(path)
                return False
            return bool(flags & os.O_CREAT) and os.path.isdir(os.path.dirname(path))
        if not stat.S_ISREG(mode) or not os.access(path, os.W_OK):
            return False
        if flags & os.O_ACCMODE == os.O_WRONLY or flags & (os.O_TRUNC | os.O_APPEND | os.O_EXCL):
            return True
        _, signature = self._open_files.get(path) or (0, _read_signature(path))
        self._open_files[path], self.has_new_files = (request.thread_id, signature), True
        return False

    def _resolve_outside_path(self, name: bytes, request: FileRequest) -> bytes | None:
        if name.startswith((b"/dev/std", b"/dev/fd/")):
            return None
        if match := _DESCRIPTOR_LINK.match(name):
            try:
                target = os.readlink(b"/proc/%d/fd/%b" % (request.thread_id, match[1]))
            except OSError:
                return None
            if not (os.path.isabs(target) and os.path.lexists(target)):  # A pipe, or unlinked.
                return None
            name = target + name[match.end() :]
        elif self._scope.is_exempt(os.path.normpath(name)):
            return None
        if request.action == "open":
            path = resolve_path(name)
        else:
            directory, base_name = os.path.split(name.rstrip(b"/"))
            path = os.path.join(resolve_path(directory or b"/"), base_name)
        if self._allows_temporary_files and self._is_temporary(path):
            return None
        if path.startswith(_SHARED_MEMORY_PREFIX):
            if self._scope.is_excluded(path) or path.startswith(_OPENMP_REGISTRATION_PREFIX):
                return None
        elif not self._scope.includes(path):
            return None
        is_driver = os.path.exists(f"/proc/{self._driver_pid}/task/{request.thread_id}")
        return None if is_driver else path

    def _remove_leftover(self, path: bytes) -> None:
        """The rank's own directory is no scratch path only if a lost step has created it."""
        with contextlib.suppress(OSError):
            if os.getxattr(path, _OWNER_ATTRIBUTE, follow_symlinks=False) == self._owner:
                shutil.rmtree(path)

    def _add_scratch_path(self, path: bytes) -> None:
        if not os.path.lexists(path):
            self.scratch_paths[path] = None

    def _is_temporary(self, path: bytes) -> bool:
        return self._scope.is_temporary(path) or path.startswith(_SHARED_MEMORY_PREFIX)

    def _is_scratch(self, path: bytes) -> bool:
        while path and path not in self.scratch_paths:
            path = path.rpartition(b"/")[0]
        return bool(path)

    def _create_error(self, change: str, path: bytes, name: bytes) -> ProgramError:
        return ProgramError(
            f"the model {change} {os.fsdecode(name)!r}, which is outside its working directory, so "
            "a rollback would repeat or lose records there. Give the model a relative path without "
            "'..', which becomes part of the job's output" + self._scope.describe_exemption(path)
        )


def _read_signature(path: bytes) -> tuple[int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_size, status.st_mtime_ns
