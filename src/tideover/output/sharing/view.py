"""One rank's output directory as a view of all ranks' files."""

import contextlib
import math
import os
import stat
import threading
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tideover.errors import ProgramError
from tideover.output.manifest import SymbolicLinkEntry, Transfers
from tideover.output.scanner import (
    create_symbolic_link,
    has_current_timestamp,
    list_tree,
    read_symbolic_link,
)
from tideover.output.setup_names import is_alias
from tideover.store.keys import InvalidKeyError, validate_key
from tideover.system_calls import has_writer

# How long a rank may take to open a file that is ready for it, and to close it again.
MAX_OPEN_SECONDS, MAX_UPDATE_SECONDS = 1.0, 10.0

Version = tuple[int, int, int]  # Inode, size and modification time.


class Description(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What `path` is on `rank`. With `is_settled`, any later write changes `version`."""

    rank: int
    path: str
    mode: int
    version: Version
    is_settled: bool
    link: SymbolicLinkEntry | None


class OutputView:
    """All methods block and are thread-safe. Paths are relative to `root`.

    A ceded file moves to `ceded_directory`, where other ranks can still read it.

    Attributes:
        acquired_paths: Those that this rank has acquired, and has not ceded since.
        barrier_count: The barriers of all ranks that this rank has passed after `job.run`.
    """

    def __init__(self, rank: int, root: Path, ceded_directory: Path) -> None:
        self.rank, self.root = rank, root
        self.acquired_paths: set[str] = set()
        self.barrier_count = 0
        self._write_barrier_counts: dict[str, int] = {}  # At the last write of each path.
        self._ceded_directory = ceded_directory
        self._lock = threading.RLock()
        self._updates: dict[str, tuple[float, Version | None]] = {}
        self._announced_paths: set[str] = set()
        self._transferred_paths: set[str] = set()
        self._ceded: dict[str, Description | None] = {}
        self._copied: list[Description] = []
        self._imports: dict[str, Description] = {}
        # The source of each file that lacks its contents, by the file's own version.
        self._placeholders: dict[Version, Description] = {}
        self._unfetched_paths: set[str] = set()

    def list_held_paths(self) -> tuple[list[str], list[str]]:
        """Return the empty files, and all other paths that the rank has or is about to create."""
        with self._lock:
            tree = _list_changing_tree(self.root)
            empty_paths = {path for path, status in tree.items() if not status.st_size}
            paths = (tree.keys() | self._announced_paths) - self._imports.keys()
            links = (path for path, status in tree.items() if stat.S_ISLNK(status.st_mode))
            paths -= {path for path in links if is_alias(self.root / path)}
            paths = set(filter(_is_publishable, paths - self._ceded.keys() - self.acquired_paths))
            return sorted(paths & empty_paths), sorted(paths - empty_paths)

    def get_own_status(self, path: str) -> os.stat_result | None:
        """Return None if `path` is absent or an import."""
        with self._lock:
            return None if path in self._imports else _get_status(self.root / path)

    def has_fetched(self, path: str) -> bool:
        """Return whether `path` is an import that the rank has read."""
        return path in self._imports and path not in self._unfetched_paths

    def announce(self, path: str) -> None:
        """Note that the rank is about to create `path`, and drop an import there."""
        with self._lock:
            self._drop_import(path)
            self._announced_paths.add(path)
            self._write_barrier_counts[path] = self.barrier_count

    def begin_update(self, path: str) -> None:
        """Note that the rank is about to write or replace `path`."""
        self._updates[path] = time.monotonic(), self._get_current_version(path)
        self._write_barrier_counts[path] = self.barrier_count

    def is_complete(self, path: str, barrier_count: int) -> bool:
        """Return whether the rank wrote and closed the file `path` before that barrier."""
        status = self.get_own_status(path)
        is_earlier = self._write_barrier_counts.get(path, 0) < barrier_count
        is_file = status is not None and stat.S_ISREG(status.st_mode)
        return is_earlier and is_file and not has_writer(self.root / path)

    def is_updating(self, path: str) -> bool:
        """Return whether to wait with a cession, so that ranks that all append take turns."""
        start_time, version = self._updates.get(path, (-math.inf, None))
        if path in self._ceded or (seconds := time.monotonic() - start_time) > MAX_UPDATE_SECONDS:
            return False
        is_unchanged = version == self._get_current_version(path)
        return (is_unchanged and seconds < MAX_OPEN_SECONDS) or has_writer(self.root / path)

    def describe(self, path: str) -> Description | None:
        """Describe a path that this rank holds, or held when the catalog was asked."""
        with self._lock:
            return self._ceded[path] if path in self._ceded else self._describe_local(path)

    def cede(self, path: str, *, is_copied: bool) -> Description | None:
        """Give up `path`. With `is_copied`, the new holder continues from its contents."""
        with self._lock:
            if path not in self._ceded:
                self._ceded[path] = description = self._describe_local(path)
                self.acquired_paths.discard(path)
                if description and not stat.S_ISDIR(description.mode):
                    self._ceded_directory.mkdir(exist_ok=True)
                    (self.root / path).rename(self._get_ceded_path(description))
                    (self.root / path).unlink(missing_ok=True)  # Renaming onto a link keeps both.
                    if is_copied and not description.link:
                        self._copied.append(description)
            return self._ceded[path]

    def import_paths(self, descriptions: dict[str, Description | None]) -> None:
        """Make the paths look as their holders describe them."""
        with self._lock:
            for path, description in descriptions.items():
                # The program may be removing the parent directory.
                with contextlib.suppress(FileNotFoundError, NotADirectoryError, FileExistsError):
                    self._import_path(path, description)

    def complete_acquisition(self, path: str, *, is_transferred: bool) -> None:
        """Make the import at `path` the rank's own. `is_transferred`: another rank had the path."""
        with self._lock:
            status = _get_status(self.root / path) if path in self._unfetched_paths else None
            if status and status.st_nlink == 1:
                self._mark_unfetched(path)  # The program may have changed its modification time.
            self._imports.pop(path, None)
            self._unfetched_paths.discard(path)
            self._ceded.pop(path, None)
            self.acquired_paths.add(path)
            if is_transferred:
                self._transferred_paths.add(path)

    def locate_file(self, description: Description) -> Path:
        """Return where a file of this rank is now."""
        ceded_path = self._get_ceded_path(description)
        return ceded_path if ceded_path.exists() else self.root / description.path

    def read_block(self, description: Description, offset: int, size: int) -> bytes | None:
        """Return None if the file has been replaced, removed or truncated."""
        with self._lock:
            try:
                descriptor = os.open(self.locate_file(description), os.O_RDONLY | os.O_NOFOLLOW)
            except (FileNotFoundError, NotADirectoryError):
                return None
        with open(descriptor, "rb", buffering=0):
            data = os.pread(descriptor, size, offset)
            is_same = os.fstat(descriptor).st_ino == description.version[0]
        return data if is_same and len(data) == size else None

    def find_source(self, file: Path) -> Description | None:
        """Return the source of the absolute `file` if that is a placeholder, or a link to one."""
        with self._lock:
            path = os.path.relpath(file, self.root)
            if path in self._unfetched_paths:
                return self._imports[path]
            status = _get_status(file)
            return self._placeholders.get(_get_version(status)) if status else None

    def fill_placeholder(self, file: Path, blocks: Iterable[bytes | None]) -> bool:
        """Write the contents in place. Return False if a block is None."""
        status = file.lstat()
        file.chmod(0o600)
        try:
            with open(file, "r+b") as stream:
                for block in blocks:
                    if block is None:
                        return False
                    stream.write(block)
        finally:
            file.chmod(stat.S_IMODE(status.st_mode))
            os.utime(file, ns=(status.st_mtime_ns, status.st_mtime_ns))
        with self._lock:
            self._placeholders.pop(_get_version(status), None)
            self._unfetched_paths.discard(os.path.relpath(file, self.root))
        return True

    def finish(self) -> tuple[list[Path], Transfers]:
        """Remove the imports. Raise `ProgramError` if ranks wrote a file at the same time.

        Return the placeholders that the rank has made its own, and its transfers.
        """
        with self._lock:
            for path in list(self._imports):
                self._drop_import(path)
            changed_paths = [
                item.path
                for item in self._copied
                if _get_version(self._get_ceded_path(item).lstat()) != item.version
            ]
            for path in self._ceded:
                if (status := _get_status(self.root / path)) and not stat.S_ISDIR(status.st_mode):
                    changed_paths.append(path)
            if changed_paths:
                raise ProgramError(
                    f"rank {self.rank} wrote output file {changed_paths[0]!r} after job.run while "
                    "another rank changed or renamed it; close the file and call a barrier before "
                    "the next rank uses it, or put the rank in its name"
                )
            tree = list_tree(self.root) if self._placeholders else {}
            files = [self.root / path for path in tree if self.find_source(self.root / path)]
            acquired_paths = sorted(self._transferred_paths & self.acquired_paths)
            created_paths = sorted(self.acquired_paths - self._transferred_paths)
            return files, Transfers(
                tuple(acquired_paths),
                tuple(sorted(self._ceded)),
                tuple(created_paths),
                tuple(sorted(self._write_barrier_counts)),
            )

    def _get_current_version(self, path: str) -> Version | None:
        status = _get_status(self.root / path)
        return _get_version(status) if status else None

    def _describe_local(self, path: str) -> Description | None:
        if (status := self.get_own_status(path)) is None:
            return None
        link = read_symbolic_link(self.root, path) if stat.S_ISLNK(status.st_mode) else None
        is_settled = not has_current_timestamp(status)
        return Description(self.rank, path, status.st_mode, _get_version(status), is_settled, link)

    def _import_path(self, path: str, description: Description | None) -> None:
        file, previous = self.root / path, self._imports.get(path)
        if previous and description and previous == replace(description, is_settled=True):
            return
        if previous and description and previous.version == description.version:
            # Tools such as cp fail if the inode changes between their stat and their open.
            self._imports[path] = description
            if not description.link:
                self._mark_unfetched(path)
            return
        self._drop_import(path)
        is_directory = description is not None and stat.S_ISDIR(description.mode)
        if (status := _get_status(file)) and stat.S_ISDIR(status.st_mode):
            if not is_directory:
                self._drop_directory(path)
        elif status and not status.st_size and description and description.version[1]:
            self.cede(path, is_copied=True)  # Such as a log that only one rank writes to.
        if description is None or _get_status(file):  # The rank may have written the same file.
            return
        file.parent.mkdir(parents=True, exist_ok=True)
        if is_directory:
            file.mkdir()
        elif description.link:
            create_symbolic_link(self.root, description.link)
            self._imports[path] = description
        elif stat.S_ISREG(description.mode):
            _, size, modified_ns = description.version
            with open(file, "xb") as stream:
                stream.truncate(size)
            file.chmod(stat.S_IMODE(description.mode))
            os.utime(file, ns=(modified_ns, modified_ns))
            self._imports[path] = description
            self._mark_unfetched(path)

    def _mark_unfetched(self, path: str) -> None:
        self._placeholders[_get_version((self.root / path).lstat())] = self._imports[path]
        self._unfetched_paths.add(path)

    def _drop_import(self, path: str) -> None:
        if self._imports.pop(path, None) and (status := _get_status(self.root / path)):
            if status.st_nlink == 1:
                self._placeholders.pop(_get_version(status), None)
            (self.root / path).unlink()
        self._unfetched_paths.discard(path)

    def _drop_directory(self, path: str) -> None:
        children = sorted(list_tree(self.root / path), reverse=True)
        for child_path in [*(f"{path}/{child}" for child in children), path]:
            self._drop_import(child_path)
            with contextlib.suppress(OSError):
                (self.root / child_path).rmdir()

    def _get_ceded_path(self, description: Description) -> Path:
        return self._ceded_directory / str(description.version[0])


def _get_status(file: Path) -> os.stat_result | None:
    try:
        return file.lstat()
    except OSError:
        return None


def _get_version(status: os.stat_result) -> Version:
    return status.st_ino, status.st_size, status.st_mtime_ns


def _list_changing_tree(root: Path) -> dict[str, os.stat_result]:
    while True:
        try:
            return list_tree(root)
        except FileNotFoundError:  # The rank removed a path meanwhile.
            if not root.is_dir():
                return {}


def _is_publishable(path: str) -> bool:
    try:
        validate_key(path)
    except InvalidKeyError:
        return False
    return True
