"""A store in a local or shared directory.

A write goes to a unique staged file, which is synced and then linked or renamed to its key. The
directories from the key up to the root are synced last. There are no locks, so this holds on
NFS and Lustre too.
"""

import errno
import os
import stat
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from io import BufferedReader, FileIO
from pathlib import Path

from tideover.errors import StoreError
from tideover.store.base import (
    Bytes,
    FileAttributes,
    GuardedFile,
    RejectedRequestError,
    SharedUpload,
    Store,
    StoreFullError,
    SymbolicLink,
    UploadEndedError,
)
from tideover.store.contents import Content, ContentReader
from tideover.store.keys import (
    STAGING_DIRECTORY_NAME,
    InvalidKeyError,
    normalize_prefix,
    validate_key,
)
from tideover.store.mount_points import describe_missing_mount, remember_mount_point
from tideover.store.output_access import (
    OUTPUT_DIRECTORY_NAME,
    UMASK_KEY,
    apply_attributes,
    apply_umask,
    apply_umask_to_job,
    read_umask,
)
from tideover.store.s3_settings import select_part_size
from tideover.store.staging import (
    DIRECTORY_MODE,
    DeletionFencedError,
    StagedDeletion,
    StagedFile,
    StagingDirectory,
    create_directory,
    create_guarded_name,
    list_batch_names,
    sync_path,
    translate_os_errors,
)
from tideover.support.holes import can_be_hole
from tideover.support.libc import read_birth_time

_READ_SIZE = 4 << 20
_MAX_ATTEMPT_COUNT = 100
_MAX_OPEN_FILE_COUNT = 16  # Of one call of `stage_files`.
_NO_LINK_ERRNOS = (errno.ENOSYS, errno.EOPNOTSUPP, errno.EPERM)
_READ_ONLY_ERRNOS = (errno.EINVAL, errno.EROFS)  # Of fsync.
_ABSENT_ERRORS = (FileNotFoundError, NotADirectoryError)


class MissingRootError(StoreError):
    """The store's root directory does not exist."""


class DirectoryStore(Store):
    """Each object is the file `path/key`, private unless the job shares its output."""

    queues_parts = False

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.root = Path(path).absolute()
        self.staging_directory = StagingDirectory(self.root)

    def __repr__(self) -> str:
        return f"DirectoryStore({str(self.root)!r})"

    def create_root(self) -> None:
        """Create the root directory if it is missing. No other method does."""
        with translate_os_errors("create the store directory", self.root):
            if not self.root.is_dir() and (text := describe_missing_mount(self.root)):
                raise MissingRootError(f"the store directory {self.root} is below {text}")
            create_directory(self.root)
        remember_mount_point(self.root)

    def check_access(self) -> None:
        with self.create_staged_file() as file, translate_os_errors("link", file.path):
            link_path = file.path.with_suffix(".link")
            try:
                with suppress(FileExistsError):  # NFS can report this after a success.
                    os.link(file.path, link_path)
            except OSError as error:
                if error.errno not in _NO_LINK_ERRNOS:
                    raise
                raise RejectedRequestError(
                    f"{self.root} has no atomic create, which the commit log needs: its file "
                    f"system cannot make hard links ({error.strerror}). Use another directory, or "
                    "s3:// for a mounted bucket."
                ) from error
            link_path.unlink()

    def get(self, key: str) -> bytes | None:
        file = self.open_object(key)
        if file is None:
            return None
        with translate_os_errors("read", self.root / key), file:
            return file.readall()

    def get_stream(self, key: str, offset: int = 0) -> Iterator[Bytes]:
        file = self.open_object(key)
        if file is None:
            raise FileNotFoundError(errno.ENOENT, "no such object", str(self.root / key))
        with translate_os_errors("read", self.root / key), file:
            file.seek(offset)
            while data := file.read(_READ_SIZE):
                yield data

    def get_range(self, key: str, offset: int, size: int) -> bytes:
        file = self.open_object(key)
        if file is None:
            return b""
        with translate_os_errors("read", self.root / key), BufferedReader(file) as reader:
            reader.seek(offset)
            return reader.read(size)

    def get_size(self, key: str) -> int | None:
        file = self.open_object(key)
        if file is None:
            return None
        with translate_os_errors("read", self.root / key), file:
            return os.fstat(file.fileno()).st_size

    def get_object_identity(self, key: str) -> str:
        path = self._get_path(key)
        with translate_os_errors("read", path), FileIO(path) as file:
            return get_file_identity(file)

    def create(self, key: str, data: Bytes) -> bytes:
        validate_key(key)
        with self.create_staged_file() as staged_file:
            staged_file.write(data)
            staged_file.sync_and_close()
            if self.link_staged_file(staged_file.path, key):
                return bytes(data)
        existing_data = self.get(key)
        if existing_data is None:
            raise StoreError(f"cannot create {self.root / key}: it exists but cannot be read")
        return existing_data

    def put_stream(self, key: str, parts: Iterable[Bytes], *, byte_count: int = 0) -> None:
        if not self._put(key, parts, guard=None):
            raise StoreError(f"cannot write {self.root / key}: its staged file was removed")

    def copy(self, source_key: str, key: str) -> None:
        """Make a hard link. No write changes a file that has a key."""
        source_path = self._get_path(source_key)
        with translate_os_errors("copy", source_path):
            self._revalidate(source_path.parent)
            if self.link_staged_file(source_path, key):
                sync_path(self._get_path(key))  # Its link count has changed.

    def put_hint(self, key: str, data: Bytes) -> None:
        with self.create_staged_file() as staged_file:
            staged_file.write(data)
            staged_file.close()
            _BatchStore(self).rename_staged_file(staged_file.path, key)

    def put_guarded(
        self,
        key: str,
        parts: Iterable[Bytes],
        guard: Callable[[], bool],
        *,
        output_id: str = "",
        byte_count: int = 0,
        attributes: FileAttributes | None = None,
    ) -> bool:
        return self._put(key, parts, guard, create_guarded_name(output_id), attributes)

    def put_guarded_files(
        self, files: Sequence[GuardedFile], guard: Callable[[], bool], output_id: str = ""
    ) -> list[bool]:
        batch_name = self.stage_files([file.content for file in files], output_id)
        with self._discard_files(list_batch_names(batch_name, len(files))) as stack:
            if not guard():
                return [False] * len(files)
            stack.pop_all()
        return self.install_files(batch_name, [(file.key, file.attributes) for file in files])

    def has_links(self) -> bool:
        return True

    def put_guarded_link(
        self, key: str, link: SymbolicLink, guard: Callable[[], bool], output_id: str
    ) -> bool:
        validate_key(key)
        parent, _, name = key.rpartition("/")
        path = self.get_prefix_path(parent) / name
        staged_path = self.staging_directory.path / create_guarded_name(output_id)
        with self._discard_files([staged_path.name]), translate_os_errors("write", path):
            staged_path.parent.mkdir(DIRECTORY_MODE, exist_ok=True)
            try:
                os.symlink(link.target, staged_path)
            except OSError as error:
                if error.errno not in _NO_LINK_ERRNOS:
                    raise
                raise InvalidKeyError(f"cannot create the link {path}: {error.strerror}") from error
            with suppress(OSError):
                os.utime(staged_path, ns=(link.mtime_ns, link.mtime_ns), follow_symlinks=False)
            return guard() and self._replace_file(staged_path, path)

    def stage_files(self, contents: Sequence[Content], output_id: str) -> str:
        """Create synced staged files, and return the name that `list_batch_names` needs."""
        self.check_root()
        reader, batch_name = ContentReader(self.get), create_guarded_name(output_id)
        names = list_batch_names(batch_name, len(contents))
        with self._discard_files(names) as stack:
            for start in range(0, len(names), _MAX_OPEN_FILE_COUNT):
                with ExitStack() as open_files:
                    files = []
                    for index in range(start, min(start + _MAX_OPEN_FILE_COUNT, len(names))):
                        files.append(file := self.staging_directory.create_file(names[index]))
                        open_files.callback(file.close)
                        file.write_all(reader.read_content(contents[index]))
                        file.start_sync()
                    for file in files:
                        file.sync_and_close()
            stack.pop_all()
        return batch_name

    def install_files(
        self, batch_name: str, files: Sequence[tuple[str, FileAttributes]]
    ) -> list[bool]:
        """Durably give the staged files their keys. A fence or an invalid key gives False."""
        names, results = list_batch_names(batch_name, len(files)), [False] * len(files)
        unused_names = (name for index, name in enumerate(names) if not results[index])
        with self._discard_files(unused_names), self.batch_writes() as batch:
            assert isinstance(batch, DirectoryStore)
            for index, (key, attributes) in enumerate(files):
                with suppress(InvalidKeyError):
                    staged_path = self.staging_directory.path / names[index]
                    results[index] = batch.rename_staged_file(staged_path, key, attributes)
        return results

    def _discard_files(self, names: Iterable[str]) -> ExitStack:
        """Return a context whose exit deletes the staged files, as far as it can."""
        stack = ExitStack()

        @stack.callback
        def delete_files() -> None:
            with suppress(StoreError):
                self.delete_incomplete_writes(names)

        return stack

    def create_upload(
        self, key: str, byte_count: int, attributes: FileAttributes, output_id: str = ""
    ) -> SharedUpload:
        validate_key(key)
        name = create_guarded_name(output_id)
        with ExitStack() as stack:
            file = stack.enter_context(self.create_staged_file(name=name))
            file.set_size(byte_count)
            file.sync_and_close()
            stack.pop_all()
        return SharedUpload(key, name, byte_count, select_part_size(byte_count), attributes)

    def write_part(self, upload: SharedUpload, index: int, content: Content) -> str:
        self.write_range(upload, index * upload.part_bytes, content)
        return ""

    def write_range(self, upload: SharedUpload, offset: int, content: Content) -> None:
        """Like `write_part`, at any `offset`."""
        path = self.staging_directory.path / upload.name
        try:
            file = StagedFile(path, offset)
        except StoreError:
            if upload.name in self.list_incomplete_writes():
                raise
        else:
            with closing(file):
                try:
                    file.write_all(ContentReader(self.get).read_content(content))
                    file.start_sync()
                finally:
                    is_staged = file.sync_shared(upload.attributes.mtime_ns)
            if is_staged:
                return
        raise UploadEndedError(f"the upload of {upload.key!r} has ended")

    def complete_upload(
        self, upload: SharedUpload, tags: Sequence[str], guard: Callable[[], bool]
    ) -> bool:
        path = self.staging_directory.path / upload.name
        with translate_os_errors("write", path), suppress(FileNotFoundError), FileIO(path) as file:
            if guard() and self.rename_staged_file(path, upload.key, upload.attributes):
                # A repeated part may have been written just before the rename.
                with suppress(OSError):
                    os.utime(file.fileno(), ns=(upload.attributes.mtime_ns,) * 2)
                return True
        return False

    def set_attributes(self, attributes: Mapping[str, FileAttributes]) -> None:
        self.check_root()
        paths = {self._get_path(key): item for key, item in attributes.items()}
        directories = [path for path, item in paths.items() if stat.S_ISDIR(item.mode)]
        with translate_os_errors("set the attributes of files in", self.root):
            for directory in directories:
                self._create_directories(directory)
            for path, item in paths.items():
                apply_attributes(path, item)
            if (umask := read_umask(self.root / UMASK_KEY)) is not None:
                output_path = self.root / OUTPUT_DIRECTORY_NAME
                for path in {item for leaf in paths for item in self._get_ancestors(leaf)}:
                    if path.is_relative_to(output_path):
                        apply_umask(path, umask)
            self._sync_directories(*{path.parent for path in directories})

    def move_special_files(
        self, prefix: str, target_prefix: str, kept_links: Mapping[str, bytes] | None = None
    ) -> None:
        source, target = self._get_path(prefix), self._get_path(target_prefix)
        directories = [source]
        targets = {self.root / key: os.fsdecode(item) for key, item in (kept_links or {}).items()}
        while directories:
            directory = directories.pop()
            with translate_os_errors("list", directory), suppress(*_ABSENT_ERRORS):
                for entry in list(os.scandir(directory)):
                    if entry.is_dir(follow_symlinks=False):
                        directories.append(Path(entry))
                    elif entry.is_symlink() and targets.get(Path(entry)) == os.readlink(entry):
                        continue
                    elif not entry.is_file(follow_symlinks=False):
                        self._move_file(Path(entry), target / Path(entry).relative_to(source))

    @contextmanager
    def batch_writes(self) -> Iterator[Store]:
        batch = _BatchStore(self)
        yield batch
        with translate_os_errors("write", self.root):
            self._sync_directories(*batch.changed_directories)

    def sync_keys(self, keys: Iterable[str]) -> None:
        with translate_os_errors("sync", self.root):
            try:
                self._sync_directories(*{(self.root / key).parent for key in keys})
            except OSError as error:
                if error.errno not in _READ_ONLY_ERRNOS:
                    raise

    def fence_guarded_writes(self, output_id: str = "") -> None:
        with translate_os_errors("fence the writes in", self.root):
            self.staging_directory.remove_guarded_files(output_id)
        self.check_root()

    def list_keys(self, prefix: str) -> list[str]:
        keys, directories = [], [self.get_prefix_path(prefix)]
        while directories:
            directory = directories.pop()
            directory_names, file_names = self.list_entries(directory)
            directories += [directory / name for name in directory_names]
            key_prefix = "".join(f"{name}/" for name in directory.relative_to(self.root).parts)
            keys += [key_prefix + name for name in file_names]
        return sorted(keys)

    def list_sizes(self, prefix: str) -> dict[str, int]:
        sizes = {}
        with translate_os_errors("list", self.root / prefix):
            for key in self.list_keys(prefix):
                with suppress(*_ABSENT_ERRORS):
                    sizes[key] = os.lstat(f"{self.root}/{key}").st_size
        return sizes

    def list_directories(self, prefix: str) -> list[str]:
        return sorted(self.list_entries(self.get_prefix_path(prefix))[0])

    def delete(self, key: str) -> None:
        path = self._get_path(key)
        with translate_os_errors("delete", path):
            with suppress(*_ABSENT_ERRORS, IsADirectoryError):
                path.unlink()
            self._remove_empty_directories(path.parent)

    def delete_prefix(self, prefix: str) -> None:
        path = self.get_prefix_path(prefix)
        with translate_os_errors("delete", path):
            self._delete_contents(path, lambda item: item.unlink(missing_ok=True))
            self._remove_empty_directories(path)

    def delete_guarded(
        self, keys: Sequence[str], guard: Callable[[], None], job_id: str | None
    ) -> None:
        self.check_root()
        while True:
            try:
                # The directory exists before the guard runs, so any later fence finds it.
                with StagedDeletion(self.staging_directory.path) as deletion:
                    guard()
                    with self.batch_writes() as batch:
                        assert isinstance(batch, DirectoryStore)
                        batch._delete_keys(keys, deletion.delete_file)
                return
            except DeletionFencedError:
                continue
            except StoreFullError:
                return super().delete_guarded(keys, guard, job_id)

    def fence_deletions(self) -> None:
        with translate_os_errors("fence the deletions in", self.root):
            self.staging_directory.remove_deletions()

    def list_incomplete_writes(self) -> list[str]:
        return sorted(self.list_entries(self.staging_directory.path)[1])

    def delete_incomplete_writes(self, names: Iterable[str]) -> None:
        with translate_os_errors("delete a file in", self.staging_directory.path):
            for name in names:
                (self.staging_directory.path / name).unlink(missing_ok=True)

    def check_root(self) -> None:
        """Raise `MissingRootError` unless the root directory exists."""
        with translate_os_errors("access the store directory", self.root):
            if not self.root.is_dir():
                raise MissingRootError(
                    f"the store directory {self.root} does not exist: check the store and job "
                    "names, and that the file system is mounted"
                )

    def open_object(self, key: str) -> FileIO | None:
        """Open the object for reading, or return None if it does not exist."""
        path = self._get_path(key)
        with translate_os_errors("read", path), suppress(*_ABSENT_ERRORS, IsADirectoryError):
            self._revalidate(path.parent)
            return FileIO(path)
        self.check_root()
        return None

    def get_prefix_path(self, prefix: str) -> Path:
        """Return the path of the directory `prefix`, which need not exist."""
        return self._get_path(normalize_prefix(prefix)) if prefix else self.root

    def list_entries(
        self, directory: Path, *, includes_links: bool = False
    ) -> tuple[list[str], list[str]]:
        """Return the names of the directories and of the regular files in `directory`."""
        with (
            translate_os_errors("list", directory),
            suppress(*_ABSENT_ERRORS),
        ):
            self._revalidate(directory)
            with os.scandir(directory) as iterator:
                entries = [entry for entry in iterator if entry.name != STAGING_DIRECTORY_NAME]
            return (
                [entry.name for entry in entries if entry.is_dir(follow_symlinks=False)],
                [
                    entry.name
                    for entry in entries
                    if entry.is_file(follow_symlinks=False)
                    or (includes_links and entry.is_symlink())
                ],
            )
        self.check_root()
        return [], []

    def create_staged_file(self, *, name: str = "") -> StagedFile:
        """Return an empty file for `link_staged_file` or `rename_staged_file`."""
        self.check_root()
        return self.staging_directory.create_file(name)

    def link_staged_file(self, staged_path: Path, key: str) -> bool:
        """Install a synced file if `key` is absent. Either way, `key` is durable afterwards.

        NFS can report an existing name after a successful link, so after False the object may
        still be this one.
        """
        path = self._get_path(key)
        with translate_os_errors("create", path):
            try:
                if not self._install(os.link, staged_path, path):
                    raise StoreError(f"cannot create {path}: its staged file was removed")
            except FileExistsError:
                if not stat.S_ISREG(path.lstat().st_mode):
                    raise InvalidKeyError(f"cannot create {path}: it is a directory") from None
                # Its writer may have died between the link and the sync.
                sync_path(path)
                self._sync_directories(path.parent)
                return False
        return True

    def rename_staged_file(
        self, staged_path: Path, key: str, attributes: FileAttributes | None = None
    ) -> bool:
        """Durably replace `key` with a synced file. Return False if the file was removed."""
        path = self._get_path(key)
        with translate_os_errors("write", path):
            if attributes is not None:
                apply_attributes(staged_path, attributes)
            return self._replace_file(staged_path, path, is_output=attributes is not None)

    def _replace_file(self, staged_path: Path, path: Path, *, is_output: bool = True) -> bool:
        # No listing shows empty directories, so no caller deletes them.
        if is_output and path.is_dir() and not path.is_symlink():
            for parent, _, _ in os.walk(path, topdown=False):
                _remove_if_empty(Path(parent))
        try:
            return self._install(os.rename, staged_path, path)
        except IsADirectoryError:
            raise InvalidKeyError(f"cannot write {path}: it is a directory") from None

    def _revalidate(self, directory: Path) -> None:
        """NFS caches missing names, those of directories too, until their parent is opened."""
        try:
            os.close(os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
        except FileNotFoundError:
            if not directory.is_relative_to(self.root):
                raise
            with suppress(PermissionError):  # The root's parent need not be readable.
                self._revalidate(directory.parent)
            os.close(os.open(directory, os.O_RDONLY | os.O_DIRECTORY))

    def _prepare_modes(self, staged_path: Path, path: Path) -> int | None:
        """Return the umask of the directories of `path`, or None if they are private."""
        if path == self.root / UMASK_KEY:
            if (umask := read_umask(staged_path)) is not None:
                apply_umask_to_job(self.root, umask)
        elif path.is_relative_to(self.root / OUTPUT_DIRECTORY_NAME):
            if (umask := read_umask(self.root / UMASK_KEY)) is not None:
                apply_umask(staged_path, umask)
            return umask
        return None

    def _put(
        self,
        key: str,
        parts: Iterable[Bytes],
        guard: Callable[[], bool] | None,
        staged_name: str = "",
        attributes: FileAttributes | None = None,
    ) -> bool:
        validate_key(key)
        # The staged file exists before the guard runs, so any later fence finds it.
        with self.create_staged_file(name=staged_name) as staged_file:
            for part in parts:
                if attributes is not None and can_be_hole(part):
                    staged_file.skip_bytes(len(part))
                else:
                    staged_file.write_through(part)
            staged_file.sync_and_close()
            if guard is not None and not guard():
                return False
            return self.rename_staged_file(staged_file.path, key, attributes)

    def _move_file(self, path: Path, target: Path) -> None:
        """Replace nothing: if `target` or a parent of it is in the way, use a unique name."""
        top_directory, *parents = reversed(self._get_ancestors(target.parent))
        if os.path.lexists(target) or any(
            item.is_symlink() or (item.exists() and not item.is_dir()) for item in parents
        ):
            target = top_directory / uuid.uuid4().hex / target.name
        with translate_os_errors("move", path):
            if self._install(os.rename, path, target):
                self._remove_empty_directories(path.parent)

    def _create_directories(self, directory: Path) -> None:
        for ancestor in reversed(self._get_ancestors(directory)):
            with suppress(FileExistsError, FileNotFoundError):
                ancestor.mkdir(DIRECTORY_MODE)

    def _install(
        self, operation: Callable[[Path, Path], None], staged_path: Path, path: Path
    ) -> bool:
        umask = self._prepare_modes(staged_path, path)
        # A concurrent delete can remove the parents while they are still empty.
        for _ in range(_MAX_ATTEMPT_COUNT):
            if umask is not None:
                for directory in self._get_ancestors(path.parent):
                    apply_umask(directory, umask)
            try:
                operation(staged_path, path)
            except NotADirectoryError:
                raise InvalidKeyError(f"cannot write {path}: a parent is a file") from None
            except FileNotFoundError:
                if not os.path.lexists(staged_path):
                    self.check_root()
                    return False
                self._create_directories(path.parent)
            else:
                self._sync_directories(path.parent)
                return True
        raise StoreError(
            f"cannot write {path}: its directory was missing in {_MAX_ATTEMPT_COUNT} attempts"
        )

    def _sync_directories(self, *directories: Path) -> None:
        # Every level is synced: another writer may have created one and not synced it yet.
        ancestors = {item for directory in directories for item in self._get_ancestors(directory)}
        for ancestor in sorted(ancestors, key=lambda path: -len(path.parts)):
            with suppress(*_ABSENT_ERRORS):
                sync_path(ancestor)
        if directories:
            sync_path(self.root)

    def _delete_keys(self, keys: Sequence[str], delete_file: Callable[[Path], None]) -> None:
        for key in keys:
            path = self._get_path(key.removesuffix("/"))
            with translate_os_errors("delete", path):
                if key.endswith("/"):
                    self._delete_contents(path, delete_file)
                elif not path.is_dir():
                    delete_file(path)
                self._remove_empty_directories(path if key.endswith("/") else path.parent)

    def _delete_contents(self, directory: Path, delete_file: Callable[[Path], None]) -> None:
        directory_names, file_names = self.list_entries(directory, includes_links=True)
        for name in file_names:
            delete_file(directory / name)
        for name in directory_names:
            self._delete_contents(directory / name, delete_file)
            _remove_if_empty(directory / name)

    def _remove_empty_directories(self, directory: Path) -> None:
        """Remove `directory` and its ancestors while they are empty, and sync the deletions."""
        self.check_root()
        for ancestor in self._get_ancestors(directory):
            if not _remove_if_empty(ancestor):
                break
        self._sync_directories(directory)

    def _get_ancestors(self, directory: Path) -> list[Path]:
        """Return `directory` and its parents, innermost first, without the root."""
        depth = len(directory.parts) - len(self.root.parts)
        return [directory, *directory.parents][:depth]

    def _get_path(self, key: str) -> Path:
        validate_key(key)
        path = self.root / key
        ancestor = str(self.root)
        for name in key.split("/"):
            if os.path.islink(ancestor := f"{ancestor}/{name}"):
                raise InvalidKeyError(f"invalid store key {key!r}: {ancestor} is a symbolic link")
        return path


class _BatchStore(DirectoryStore):
    """Collects the directories to sync. Each file is still synced before it gets its name."""

    def __init__(self, store: DirectoryStore) -> None:
        self.root, self.staging_directory = store.root, store.staging_directory
        self.changed_directories: set[Path] = set()

    def _sync_directories(self, *directories: Path) -> None:
        self.changed_directories.update(directories)


def get_file_identity(file: FileIO) -> str:
    """Return the inode number and the birth time, since a copy may reuse the number."""
    birth_ns = read_birth_time(b"/proc/self/fd/%d" % file.fileno())
    return f"{os.fstat(file.fileno()).st_ino:x}-{birth_ns:x}"


def _remove_if_empty(directory: Path) -> bool:
    """Return whether `directory` no longer exists."""
    try:
        directory.rmdir()
    except OSError as error:
        if error.errno in (errno.ENOTEMPTY, errno.EEXIST, errno.ENOTDIR):
            return False
        if error.errno != errno.ENOENT:
            raise
    return True
