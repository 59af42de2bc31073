"""Incomplete writes of a directory store, and the system calls that make writes durable."""

import errno
import fcntl
import itertools
import os
import shutil
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Self

import xxhash

from tideover.errors import StoreError
from tideover.store.base import Bytes, RejectedRequestError, StoreFullError
from tideover.store.keys import STAGING_DIRECTORY_NAME
from tideover.support.holes import can_be_hole
from tideover.support.libc import PAGE_SIZE, get_address

MIN_DIRECT_BYTES = 1 << 20
DIRECTORY_MODE = 0o700
FILE_MODE = 0o600
ABANDONED_AFTER_SECONDS = 3600
_CLEANUP_INTERVAL_SECONDS = 600
GUARDED_PREFIX = "guarded-"
DELETION_PREFIX = "deletion-"
_REJECTION_ERRNOS = (errno.EACCES, errno.EEXIST, errno.ENOTDIR, errno.EPERM, errno.EROFS)


@contextmanager
def translate_os_errors(action: str, path: Path) -> Iterator[None]:
    """Raise `StoreError` in place of `OSError`."""
    try:
        yield
    except OSError as error:
        error_type = RejectedRequestError if error.errno in _REJECTION_ERRNOS else StoreError
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            error_type = StoreFullError
        raise error_type(f"cannot {action} {path}: {error.strerror or error}") from error


def create_guarded_name(output_id: str) -> str:
    """Return a unique name for the staged data of `Store.put_guarded`."""
    return _get_guarded_prefix(output_id) + os.urandom(10).hex()


def list_batch_names(batch_name: str, file_count: int) -> list[str]:
    """Return `file_count` names like `batch_name`, which is from `create_guarded_name`."""
    assert file_count <= 1 << 16, file_count
    return [f"{batch_name[:-4]}{index:04x}" for index in range(file_count)]


def is_fenced(name: str, output_id: str) -> bool:
    """Return whether `Store.fence_guarded_writes(output_id)` removes the staged data `name`."""
    is_exempt = output_id and name.startswith(_get_guarded_prefix(output_id))
    return name.startswith(GUARDED_PREFIX) and not is_exempt


def _get_guarded_prefix(output_id: str) -> str:
    return GUARDED_PREFIX + xxhash.xxh3_64_hexdigest(output_id.encode())[:12]


def view_bytes(data: Bytes) -> memoryview:
    """Return a flat view of the bytes of a contiguous buffer with any shape and item size."""
    view = memoryview(data)
    return view.cast("B") if view.nbytes else memoryview(b"")


def sync_path(path: Path) -> None:
    """Call fsync on a file or directory."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _write_directly(descriptor: int, pages: memoryview, offset: int) -> int:
    """Return the number of bytes written, which is 0 if the file system refuses `O_DIRECT`."""
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
        return os.pwrite(descriptor, pages, offset)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return 0
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)


def create_directory(path: Path) -> None:
    """Durably create the private directory `path`, and its missing parents under the umask."""
    missing_parents = [parent for parent in path.parents if not parent.exists()]
    if not path.is_dir():
        path.mkdir(DIRECTORY_MODE, parents=True, exist_ok=True)
        for directory in [path, *missing_parents]:
            sync_path(directory.parent)


class StagedFile:
    """A uniquely named file in the staging directory. Leaving its context removes the name."""

    def __init__(self, path: Path, offset: int | None = None) -> None:
        """Create the file or, if `offset` is given, open the existing one to write there."""
        self.path = path
        self._offset, self._is_new = offset or 0, offset is None
        flags = os.O_WRONLY | (os.O_CREAT | os.O_EXCL if offset is None else 0)
        with translate_os_errors("open", path):
            self._descriptor: int | None = os.open(path, flags, FILE_MODE)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.discard()

    def write(self, data: Bytes) -> None:
        """Append `data`."""
        view = view_bytes(data)
        with translate_os_errors("write", self.path):
            while view:
                byte_count = os.pwrite(self._get_descriptor(), view, self._offset)
                self._offset += byte_count
                view = view[byte_count:]

    def write_all(self, parts: list[bytes]) -> None:
        """Append `parts`, and leave holes for zeros. If they are small, that is one call."""
        for is_hole, group in itertools.groupby(parts, can_be_hole):
            byte_count = sum(map(len, items := list(group)))
            if is_hole:
                self.skip_bytes(byte_count)
                continue
            is_small = byte_count < len(items) * MIN_DIRECT_BYTES // 16
            for data in [b"".join(items)] if is_small else items:
                self.write(data)

    def skip_bytes(self, byte_count: int) -> None:
        """Append a hole."""
        self._offset += byte_count
        if self._is_new:  # Otherwise the file has its final size, and other writers.
            self.set_size(self._offset)

    def write_through(self, data: Bytes) -> None:
        """Append `data`. If it is large and page-aligned, wait until the device or server has it.

        Its whole pages then bypass the page cache, unless the file system has no direct I/O.
        """
        view, descriptor = view_bytes(data), self._get_descriptor()
        is_large = len(view) >= MIN_DIRECT_BYTES and not view.readonly
        if not is_large or (get_address(view) | self._offset) % PAGE_SIZE:
            self.write(view)
            return
        with translate_os_errors("write", self.path):
            pages = view[: len(view) - len(view) % PAGE_SIZE]
            byte_count = _write_directly(descriptor, pages, self._offset)
            self._offset += byte_count
            self.write(view[byte_count:])
            if byte_count < len(pages):
                os.fdatasync(descriptor)

    def set_size(self, byte_count: int) -> None:
        """Extend the file with a hole."""
        with translate_os_errors("write", self.path):
            os.ftruncate(self._get_descriptor(), byte_count)

    def start_sync(self) -> None:
        """Start the write to the device, so that the syncs of several files wait together."""
        with suppress(OSError):
            os.posix_fadvise(self._get_descriptor(), 0, 0, os.POSIX_FADV_DONTNEED)

    def sync_shared(self, mtime_ns: int) -> bool:
        """Sync a file that others write too. Return False if it has lost its staged name.

        It may be published by then, so it gets back the time `mtime_ns` that a write has changed.
        """
        descriptor = self._get_descriptor()
        with translate_os_errors("write", self.path):
            os.fdatasync(descriptor)
            try:
                # NFS may answer `stat` from its cache, until the parent is opened.
                os.close(os.open(self.path.parent, os.O_RDONLY | os.O_DIRECTORY))
                os.lstat(self.path)
            except FileNotFoundError:
                with suppress(OSError):
                    os.utime(descriptor, ns=(mtime_ns, mtime_ns))
                return False
        return True

    def sync_and_close(self) -> None:
        """Make the contents durable."""
        with translate_os_errors("write", self.path):
            os.fsync(self._get_descriptor())
            self._close()

    def close(self) -> None:
        """Close the file without making it durable."""
        with suppress(OSError):
            self._close()

    def discard(self) -> None:
        """Remove the staged name. After a failure here the file is removed as abandoned."""
        self.close()
        with suppress(OSError):
            self.path.unlink()

    def _get_descriptor(self) -> int:
        if self._descriptor is None:
            raise ValueError(f"the staged file {self.path} is closed")
        return self._descriptor

    def _close(self) -> None:
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            os.close(descriptor)


class DeletionFencedError(Exception):
    """A fence has removed the directory of a `StagedDeletion`."""


class StagedDeletion:
    """Deletes each file by a rename into a unique directory, which fails after a fence."""

    def __init__(self, staging_path: Path) -> None:
        self._path = staging_path / f"{DELETION_PREFIX}{uuid.uuid4().hex}"
        with translate_os_errors("create a directory in", staging_path):
            staging_path.mkdir(DIRECTORY_MODE, exist_ok=True)
            self._path.mkdir(DIRECTORY_MODE)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        shutil.rmtree(self._path, ignore_errors=True)

    def delete_file(self, path: Path) -> None:
        """Delete `path` if it exists, or raise `DeletionFencedError`."""
        try:
            os.rename(path, self._path / "file")
        except (FileNotFoundError, NotADirectoryError):
            # A call of `stat` could be answered from the cache of NFS.
            if self._path.name not in os.listdir(self._path.parent):
                raise DeletionFencedError from None
        except OSError as error:
            if error.errno != errno.ESTALE:
                raise
            raise DeletionFencedError from None
        with suppress(FileNotFoundError):
            os.unlink(self._path / "file")


class StagingDirectory:
    """The hidden directory under a store's root that holds incomplete writes."""

    def __init__(self, root: Path) -> None:
        self.path = root / STAGING_DIRECTORY_NAME
        self._next_cleanup_time = 0.0

    def create_file(self, name: str = "") -> StagedFile:
        """Return a new empty file. Now and then, also remove what killed writers left."""
        name = name or uuid.uuid4().hex
        with translate_os_errors("create a file in", self.path):
            self.path.mkdir(DIRECTORY_MODE, exist_ok=True)
            staged_file = StagedFile(self.path / name)
        if time.monotonic() >= self._next_cleanup_time:
            self._next_cleanup_time = time.monotonic() + _CLEANUP_INTERVAL_SECONDS
            # A failed cleanup must not fail the write, and is repeated after the interval.
            with suppress(OSError):
                # The new file's timestamp comes from the file system's clock, as the others do.
                self._remove_older_entries(
                    staged_file.path.stat().st_mtime - ABANDONED_AFTER_SECONDS
                )
        return staged_file

    def remove_guarded_files(self, output_id: str) -> None:
        """Remove the files that `is_fenced` selects, so that their renames fail."""
        with suppress(FileNotFoundError):
            for name in os.listdir(self.path):
                if is_fenced(name, output_id):
                    (self.path / name).unlink(missing_ok=True)

    def remove_deletions(self) -> None:
        """Remove the directory of each `StagedDeletion`."""
        for name in os.listdir(self.path) if self.path.is_dir() else ():
            if name.startswith(DELETION_PREFIX):
                with suppress(FileNotFoundError):
                    os.rename(self.path / name, fenced_path := self.path / f"fenced-{name}")
                    shutil.rmtree(fenced_path, ignore_errors=True)

    def _remove_older_entries(self, timestamp: float) -> None:
        for entry in list(os.scandir(self.path)):
            with suppress(OSError):
                if entry.stat(follow_symlinks=False).st_mtime >= timestamp:
                    continue
                if entry.is_dir(follow_symlinks=False):
                    shutil.rmtree(entry.path)
                else:
                    os.unlink(entry.path)
