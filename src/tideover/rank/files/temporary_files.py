"""Saves and restores the temporary files that steps leave for the code after `job.run`.

A root is a file or directory that `tempfile` has named, or another file in the temporary directory.
Only the files that the rank itself has written are changed, since other ranks may use a root too.
"""

import collections
import contextlib
import os
import stat
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec

from tideover.errors import ProgramError
from tideover.rank.files.offsets.native_streams import has_random_access_format
from tideover.rank.files.scope import FileScope
from tideover.system_calls import list_descriptor_paths, read_descriptor_flags

# Per rank. Larger files are usually scratch, and the use of one that a fault has lost is an error.
MAX_SAVED_BYTES = 16 << 20
_DELETED_SUFFIX = b" (deleted)"


class _SavedFile(msgspec.Struct, array_like=True):
    """`content` is None if it was not saved. A `size` of -1 matches no file."""

    mode: int
    size: int
    modified_ns: int
    content: bytes | None = None

    def matches(self, other: "_SavedFile | None") -> bool:
        if other is None or stat.S_ISDIR(self.mode):
            return other is not None
        return (self.size, self.modified_ns) == (other.size, other.modified_ns)


class SavedRoot(msgspec.Struct):
    """The changes below `path` since step 0. A name is a path without that prefix.

    Attributes:
        key: Identifies a root of set-up, which has another `path` in each process.
        is_shared: `path` is not from `tempfile`, so another process may have newer contents there.
        files: None for a file of set-up that has been removed.
        foreign_path: A file in the root that the rank has not written.
        earlier_paths: Those of the root in the rank's earlier processes.
    """

    path: bytes
    key: str = ""
    is_shared: bool = False
    files: dict[bytes, _SavedFile | None] = {}
    foreign_path: bytes = b""
    earlier_paths: list[bytes] = []


@dataclass
class _Root:
    """`names` were written at any time, and `setup_files` existed after step 0."""

    saved: SavedRoot
    names: set[bytes] = field(default_factory=lambda: {b""})
    setup_files: dict[bytes, _SavedFile] = field(default_factory=dict)
    lost_names: set[bytes] = field(default_factory=set)
    missing_path: bytes = b""  # A `foreign_path` that this process lacks.
    descriptor_target: bytes = b""  # For a file without a name.


class TemporaryFiles:
    """Those of the process `pid` and its children. Paths are real paths."""

    def __init__(self, scope: FileScope, pid: int) -> None:
        self.record: list[SavedRoot] = []
        self._scope, self._pid = scope, pid
        self._roots: dict[bytes, _Root] = {}
        self._pending_roots: list[SavedRoot] = []
        self._unnamed_file_directories: set[bytes] = set()
        self._has_started_steps = self._is_restored = False

    @property
    def is_idle(self) -> bool:
        """Whether there is nothing to save."""
        return not self._roots

    @property
    def may_be_incomplete(self) -> bool:
        """Whether `check_listing` is needed. Any thread may ask."""
        return self._is_restored and bool(self._roots)

    def is_private(self, path: bytes) -> bool:
        """Return whether `path` is below a root from `tempfile`, so that it rolls back."""
        root = self._find_root(path)
        return root is not None and not root.saved.is_shared

    def add_root(self, path: bytes) -> None:
        """Observe that `tempfile` is about to create `path`."""
        if not self._scope.is_compiled and self._find_root(path) is None:
            self._roots[path] = _Root(SavedRoot(path))

    def add_unnamed_file(self, directory: bytes) -> None:
        """Observe an open with `O_TMPFILE`."""
        if not self._scope.is_compiled:
            self._unnamed_file_directories.add(directory)

    def observe_write(self, path: bytes, step: int, *, is_replaced: bool) -> None:
        """Observe a change. With `is_replaced`, the earlier contents no longer matter."""
        if root := self._find_root(path):
            root.names.add(name := path.removeprefix(root.saved.path))
            root.lost_names -= {name} if is_replaced else set()
        elif step > 0 and self._scope.is_temporary(path) and not self._scope.is_compiled:
            self._roots[path] = _Root(SavedRoot(path, is_shared=True))

    def diagnose_read(self, path: bytes) -> str | None:
        """Return an error message if a fault has lost the file `path`."""
        root = self._find_root(path)
        is_lost = root and path.removeprefix(root.saved.path) in root.lost_names
        return self._describe_loss(path) if is_lost else None

    def check_listing(self, directory: bytes) -> None:
        """Raise `ProgramError` if a fault has lost a file below `directory`."""
        for path in (key + name for key, item in self._roots.items() for name in item.lost_names):
            if path.startswith(directory + b"/"):
                raise ProgramError(self._describe_loss(path))
        if root := self._find_root(directory):
            paths = (
                _find_foreign_path(path, root, is_missing=True) for path in root.saved.earlier_paths
            )
            if path := root.missing_path or next(filter(None, paths), b""):
                raise ProgramError(
                    f"the program lists the temporary directory {self._scope.describe(directory)}, "
                    f"which since a fault lacks {self._scope.describe(path)} of another process. "
                    "Write such files below job.output_directory"
                    + self._scope.describe_exemption(os.path.dirname(root.saved.path))
                )

    def list_descriptors(self) -> dict[int, bytes]:
        """Return the path of each descriptor through which the process writes a private file."""
        paths = {}
        for descriptor, target in list_descriptor_paths(self._pid).items() if self._roots else ():
            path = self._get_descriptor_path(descriptor, target)
            is_private = self.is_private(path) and os.path.isfile(path)
            if is_private and read_descriptor_flags(self._pid, descriptor) & os.O_ACCMODE:
                paths[descriptor] = path
        return paths

    def finish_setup(self) -> None:
        """Note the roots and files that every process has after step 0."""
        for descriptor, target in sorted(list_descriptor_paths(self._pid).items()):
            is_known = any(root.descriptor_target == target for root in self._roots.values())
            name = target.removesuffix(_DELETED_SUFFIX)
            is_own = (
                self._find_root(name) or os.path.dirname(name) in self._unnamed_file_directories
            )
            if name != target and is_own and not is_known:
                path = self._get_descriptor_path(descriptor, target)
                self._roots[path] = _Root(SavedRoot(path), descriptor_target=target)
        self._roots = {path: root for path, root in self._roots.items() if os.path.exists(path)}
        counts: collections.Counter[str] = collections.Counter()
        for path, root in self._roots.items():
            name_length = 0 if root.descriptor_target else len(os.path.basename(path))
            kind = f"{os.path.isdir(path)} {name_length}"
            root.saved.key = f"{kind} {counts[kind]}"
            counts[kind] += 1
            root.setup_files = dict(_iterate_files(root))
        _read_contents(
            [
                (path + name, file)
                for path, root in self._roots.items()
                for name, file in root.setup_files.items()
            ]
        )

    def start_steps(self) -> None:
        """Note that no other process runs this rank's steps any more."""
        self._has_started_steps = True
        pending_roots, self._pending_roots = self._pending_roots, []
        for saved in pending_roots:
            root = self._roots.setdefault(saved.path, _Root(SavedRoot(saved.path)))
            root.saved.is_shared = saved.is_shared
            _restore_root(root, saved)

    def save(self) -> None:
        """Update `record`. Call when the process's buffers are flushed."""
        self._drop_removed_roots()
        open_paths, files = set(self.list_descriptors().values()), []
        for path, root in self._roots.items():
            current = dict(_iterate_files(root))
            changes: dict[bytes, _SavedFile | None]
            changes = dict.fromkeys(root.setup_files.keys() - current.keys())
            for name, file in current.items():
                if path + name in open_paths and _has_library_format(path + name):
                    changes[name] = _SavedFile(file.mode, -1, 0)
                elif _has_changed(path + name, file, root.setup_files.get(name), open_paths):
                    changes[name] = file
                    files.append((path + name, file))
            root.saved.files = changes | dict.fromkeys(root.lost_names, _SavedFile(0, -1, 0))
            root.saved.foreign_path = root.missing_path or _find_foreign_path(path, root)
        _read_contents(files)
        for path, file in files:
            if file.content is None and path in open_paths:
                self._check_growth(path, file.size)
        self.record = [*(root.saved for root in self._roots.values()), *self._pending_roots]

    def restore(self, record: list[SavedRoot]) -> None:
        """Return to a piece's `record`. Call when the process's buffers are flushed."""
        self._is_restored = True
        self._drop_removed_roots()
        setup_roots = {root.saved.key: root for root in self._roots.values()}
        # A shadow must not yet write at the paths that the rank's running process uses.
        self._pending_roots = [saved for saved in record if not saved.key]
        for saved in record:
            if saved.key and (root := setup_roots.get(saved.key)):
                _restore_root(root, saved)
        if self._has_started_steps:
            self.start_steps()

    def _check_growth(self, path: bytes, size: int) -> None:
        """No check would see the program read such a file through its descriptor."""
        root = self._find_root(path)
        initial = root.setup_files.get(path.removeprefix(root.saved.path)) if root else None
        if root and initial and size > initial.size:
            name = root.descriptor_target.removesuffix(_DELETED_SUFFIX) or path
            raise ProgramError(
                f"steps extend the open temporary file {self._scope.describe(name)}, and a "
                f"checkpoint holds only {MAX_SAVED_BYTES >> 20} MiB of such files. Write it below "
                "job.output_directory" + self._scope.describe_exemption(os.path.dirname(name))
            )

    def _drop_removed_roots(self) -> None:
        for path, root in list(self._roots.items()):
            if root.descriptor_target:
                is_present = os.path.exists(path) and os.readlink(path) == root.descriptor_target
            else:
                is_present = bool(root.saved.key or root.lost_names) or os.path.lexists(path)
            if not is_present:
                del self._roots[path]

    def _get_descriptor_path(self, descriptor: int, target: bytes) -> bytes:
        is_unnamed = target.endswith(_DELETED_SUFFIX)
        return b"/proc/%d/fd/%d" % (self._pid, descriptor) if is_unnamed else target

    def _find_root(self, path: bytes) -> _Root | None:
        while path and path not in self._roots:
            path = path.rpartition(b"/")[0]
        return self._roots.get(path)

    def _describe_loss(self, path: bytes) -> str:
        return (
            f"the program uses the temporary file {self._scope.describe(path)}, which a fault has "
            f"lost: a checkpoint holds {MAX_SAVED_BYTES >> 20} MiB of such files, and none that a "
            "library keeps open. Write it below job.output_directory"
            + self._scope.describe_exemption(os.path.dirname(path))
        )


def _read_status(path: bytes) -> _SavedFile | None:
    try:
        status = os.stat(path, follow_symlinks=path.startswith(b"/proc/"))
    except OSError:
        return None
    return _SavedFile(status.st_mode, status.st_size, status.st_mtime_ns)


def _iterate_files(root: _Root) -> Iterator[tuple[bytes, _SavedFile]]:
    for name in sorted(root.names):
        if file := _read_status(root.saved.path + name):
            yield name, file


def _read_contents(files: list[tuple[bytes, _SavedFile]]) -> None:
    """Read the smallest files, up to `MAX_SAVED_BYTES`."""
    free_bytes = MAX_SAVED_BYTES
    for path, file in sorted(files, key=lambda item: item[1].size):
        if not stat.S_ISREG(file.mode):
            file.content = os.readlink(path) if stat.S_ISLNK(file.mode) else b""
        elif file.size <= free_bytes:
            with contextlib.suppress(OSError), open(path, "rb") as stream:
                file.content = stream.read()
                free_bytes -= len(file.content)


def _has_changed(
    path: bytes, file: _SavedFile, initial: _SavedFile | None, open_paths: set[bytes]
) -> bool:
    """A write through a mapping, which keeps a descriptor open, need not change the timestamp."""
    is_small = initial is not None and initial.content is not None
    return not file.matches(initial) or (is_small and path in open_paths)


def _has_library_format(path: bytes) -> bool:
    """Such a writer keeps a part of the file in memory."""
    with open(path, "rb") as stream:
        return has_random_access_format(stream.fileno())


def _find_foreign_path(root_path: bytes, root: _Root, *, is_missing: bool = False) -> bytes:
    """With `is_missing`, return only a file that `root` lacks."""
    for directory, _, file_names in os.walk(root_path):
        for path in (os.path.join(directory, name) for name in file_names):
            name = path.removeprefix(root_path)
            if not (name in root.names or (is_missing and os.path.lexists(root.saved.path + name))):
                return path
    return b""


def _restore_root(root: _Root, saved: SavedRoot) -> None:
    own, files = root.saved, root.setup_files | saved.files
    root.names |= files.keys()
    root.lost_names = set()
    own.earlier_paths = sorted({*saved.earlier_paths, saved.path} - {own.path})
    is_same_directory = saved.foreign_path.startswith(own.path) and os.path.lexists(own.path)
    is_present = os.path.lexists(own.path + saved.foreign_path.removeprefix(saved.path))
    root.missing_path = b"" if is_same_directory or is_present else saved.foreign_path
    if own.is_shared and os.path.lexists(own.path):
        return
    for name in sorted(root.names, reverse=True):
        if files.get(name) is None:
            with contextlib.suppress(OSError):
                (os.rmdir if os.path.isdir(own.path + name) else os.remove)(own.path + name)
    for name, file in sorted(files.items()):
        is_unchanged = file is None or file.matches(_read_status(own.path + name))
        if file and file.content is not None and (name in saved.files or not is_unchanged):
            _write_file(own.path + name, file, file.content)
        elif not is_unchanged:
            root.lost_names.add(name)


def _write_file(path: bytes, file: _SavedFile, content: bytes) -> None:
    """Write in place, since the file may be open or mapped."""
    os.makedirs(path if stat.S_ISDIR(file.mode) else os.path.dirname(path), exist_ok=True)
    if stat.S_ISLNK(file.mode):
        with contextlib.suppress(FileNotFoundError):
            os.remove(path)
        os.symlink(content, path)
        os.utime(path, ns=(file.modified_ns, file.modified_ns), follow_symlinks=False)
        return
    if stat.S_ISREG(file.mode):
        with contextlib.suppress(FileNotFoundError):
            os.chmod(path, 0o600)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as stream:
            stream.write(content)
            stream.truncate()
    if os.path.exists(path):  # A pipe or a socket is not created again.
        os.chmod(path, stat.S_IMODE(file.mode))
        os.utime(path, ns=(file.modified_ns, file.modified_ns))
