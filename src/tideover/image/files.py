"""The files that are open, mapped or in use otherwise: of the mount, of the host, or saved."""

import contextlib
import errno
import fcntl
import functools
import os
import stat

from xxhash import xxh3_128

from tideover.filesystem.references import (
    FileReference,
    has_locks,
    list_ancestors,
    resolve_reference,
)
from tideover.image.contents import (
    PagePlan,
    list_data_ranges,
    open_descriptor,
    open_file_source,
)
from tideover.image.context import ImageContext
from tideover.image.descriptor_holders import hold_descriptors
from tideover.image.errors import RestoreError
from tideover.image.records import File, HostFile, MountFile, SavedFile
from tideover.image.sections import PageSections
from tideover.support.libc import Call, call_kernel, read_file_identity
from tideover.support.procfs import Mapping

DELETED_SUFFIX = b" (deleted)"
KERNEL_DIRECTORIES = (b"/proc/", b"/sys/")
_MEMORY_FILE_PREFIX = b"/memfd:"
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _F_GET_SEALS, _F_SEAL_FUTURE_WRITE = 1033, 1034, 0x10  # Not in every Python build.
_F_SEAL_EXEC = 0x20
_DIGEST_BLOCK_BYTES = 1 << 18

InodeKey = tuple[int, int]  # Device and inode number.


def get_descriptor_path(descriptor: int) -> bytes:
    return b"/proc/self/fd/%d" % descriptor


@functools.cache
def _find_memory_device() -> int:
    """Return the device of memory files and of shared anonymous memory."""
    with open(call_kernel(Call.MEMFD_CREATE, b"", _MFD_CLOEXEC), "rb") as file:
        return os.fstat(file.fileno()).st_dev


def compute_file_digest(context: ImageContext, path: bytes) -> bytes | None:
    """Return the digest of a regular file's content, or None for any other file."""
    status = os.stat(path)
    if not stat.S_ISREG(status.st_mode):
        return None
    key = (status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)
    if key not in context.file_digests:
        digest = xxh3_128()
        with open(path, "rb", buffering=0) as file:
            while block := file.read(_DIGEST_BLOCK_BYTES):
                digest.update(block)
        context.file_digests[key] = digest.digest()
    return context.file_digests[key]


class FileTable:
    """Collects the files of one capture, each once."""

    def __init__(self, context: ImageContext, pages: PagePlan) -> None:
        self.files: list[File] = []
        self._context, self._pages = context, pages
        self._mount_device = os.stat("/").st_dev if context.has_file_server else None
        self._directories = {
            os.stat(path).st_dev: os.fsencode(path) for path in context.saved_directories
        }
        self._indices: dict[InodeKey | FileReference | bytes, int] = {}
        self._mapped_only_indices: set[int] = set()

    @functools.cached_property
    def has_server_locks(self) -> bool:
        """Whether any file of the mount is locked. Each file's locks take two requests."""
        return has_locks()

    def is_on_mount(self, device: int) -> bool:
        return device == self._mount_device

    def is_in_memory(self, device: int) -> bool:
        """Return whether `device` is a tmpfs, on which a page that is not resident is a hole."""
        return device in self._directories or device == _find_memory_device()

    def add_link_target(self, link_path: bytes, section: int) -> int:
        """Return the index of the file that `link_path`, a link in /proc/PID, refers to."""
        return self.add_file(
            link_path, os.readlink(link_path), self.read_status(link_path), section
        )

    def read_status(self, link_path: bytes) -> os.stat_result:
        """For a file of the mount, return only its identity and type, which need no request."""
        device, inode, file_type = read_file_identity(link_path)
        if not self.is_on_mount(device):
            return os.stat(link_path)
        return os.stat_result((file_type, inode, device, *(0,) * 7), {"st_rdev": 0})

    def add_file(
        self, access_path: bytes, path: bytes, status: os.stat_result, section: int
    ) -> int:
        """Return the index of the file `path`, which `access_path` opens until the thaw.

        `section` receives the content, if the image holds it.
        """
        key = (status.st_dev, status.st_ino)
        if self.is_on_mount(status.st_dev):
            ancestors = list_ancestors(access_path) if stat.S_ISDIR(status.st_mode) else ()
            return self._add_mount_file(FileReference(status.st_ino, path, ancestors))
        if key in self._indices:
            return self._indices[key]
        if status.st_dev in self._directories or path.endswith(DELETED_SUFFIX):
            return self._append_file(key, self._save_file(access_path, path, status, section))
        return self._add_host_file(path, access_path)

    def add_mapped_file(self, mapping: Mapping) -> int | None:
        """Return the index of the file of `mapping`, or None if only mappings can reach it."""
        path = mapping.name.replace(b"\\012", b"\n")
        if self.is_on_mount(mapping.device):
            return self._add_mount_file(FileReference(mapping.inode, path))
        if (index := self._indices.get((mapping.device, mapping.inode))) is not None:
            return None if index in self._mapped_only_indices else index
        if path.endswith(DELETED_SUFFIX) or not path.startswith(b"/"):
            return None
        return self._add_host_file(path, path)

    def add_mapped_only_file(self, mapping: Mapping) -> tuple[int, SavedFile]:
        """Return the memory file that replaces that of `mapping`. The caller adds its content."""
        key = (mapping.device, mapping.inode)
        if key not in self._indices:
            file = SavedFile(stat.S_IFREG | 0o777, 0, name=_get_memory_file_name(mapping.name))
            self._mapped_only_indices.add(self._append_file(key, file))
        existing_file = self.files[self._indices[key]]
        assert isinstance(existing_file, SavedFile)
        return self._indices[key], existing_file

    def _append_file(self, key: InodeKey | FileReference | bytes, file: File) -> int:
        self._indices[key] = len(self.files)
        self.files.append(file)
        return self._indices[key]

    def _add_mount_file(self, reference: FileReference) -> int:
        if reference not in self._indices:
            self._append_file(reference, MountFile(reference))
        return self._indices[reference]

    def _add_host_file(self, path: bytes, access_path: bytes) -> int:
        if path not in self._indices:
            is_generated = path.startswith(KERNEL_DIRECTORIES)
            digest = None if is_generated else compute_file_digest(self._context, access_path)
            self._append_file(path, HostFile(path, digest))
        return self._indices[path]

    def _save_file(
        self, access_path: bytes, path: bytes, status: os.stat_result, section: int
    ) -> SavedFile:
        file = SavedFile(
            status.st_mode,
            status.st_size,
            directory=self._directories.get(status.st_dev),
            times_ns=(status.st_atime_ns, status.st_mtime_ns),
        )
        if stat.S_ISLNK(status.st_mode):
            file.name = os.readlink(access_path)
            return file
        if file.directory is not None:
            file.extended_attributes = {
                os.fsencode(name): os.getxattr(access_path, name)
                for name in os.listxattr(access_path)
                if name.startswith("user.")
            }
        if stat.S_ISREG(status.st_mode):
            source = functools.partial(open_file_source, access_path)
            file.pages = self._pages.add_ranges(section, source, list_data_ranges(access_path))
            file.name = _get_memory_file_name(path) if file.directory is None else b""
            if path.startswith(_MEMORY_FILE_PREFIX):
                with open_descriptor(access_path, os.O_RDONLY) as descriptor:
                    file.seals = fcntl.fcntl(descriptor, _F_GET_SEALS)
        elif file.directory is None:  # A removed directory of the host.
            file.directory = os.fsencode(self._context.saved_directories[0])
        return file


def _get_memory_file_name(path: bytes) -> bytes:
    return path.removeprefix(_MEMORY_FILE_PREFIX).removesuffix(DELETED_SUFFIX)[:249]


class RestoredFiles(contextlib.ExitStack):
    """Opens the `files` of an image. It holds those without a name until its exit.

    Attributes:
        batch_size: How many descriptors each part of the restore may have open at once.
    """

    def __init__(
        self, context: ImageContext, files: list[File], sections: PageSections, batch_size: int
    ) -> None:
        super().__init__()
        self.files, self.batch_size = files, batch_size
        self._unlinked_descriptors: dict[int, int] = {}
        self.callback(self._close_unlinked_descriptors)
        self._context, self._sections = context, sections
        self._saved_paths: dict[int, bytes] = {}
        self._holder_prefixes: list[bytes] = []
        self._shared_descriptors: dict[tuple[int, int], int] = {}

    def verify_host_files(self) -> None:
        """Raise `RestoreError` unless each file of the host has the content that was in use."""
        for file in self.files:
            if not isinstance(file, HostFile) or file.digest is None:
                continue
            try:
                if compute_file_digest(self._context, file.path) == file.digest:
                    continue
                problem = "has other content on this node"
            except OSError as error:
                problem = f"cannot be read on this node ({error.strerror})"
            raise RestoreError(
                f"{os.fsdecode(file.path)}, which the program had mapped or open at the checkpoint,"
                f" {problem}; install the same software as on the job's other nodes"
            )

    def create_link(self, index: int, path: bytes) -> None:
        """Give the saved file `index` the name `path`, and create it if this is its first."""
        file = self.files[index]
        assert isinstance(file, SavedFile)
        if index in self._saved_paths:
            os.link(self._saved_paths[index], path, follow_symlinks=False)
            return
        self._saved_paths[index] = path
        if stat.S_ISLNK(file.mode):
            os.symlink(file.name, path)
        elif stat.S_ISDIR(file.mode):
            os.makedirs(path, exist_ok=True)
        elif stat.S_ISREG(file.mode):
            with open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as descriptor:
                self._write_content(descriptor, file)
        else:
            with contextlib.suppress(FileExistsError):  # The supervisor has bound its own socket.
                os.mknod(path, file.mode)

    def get_path(self, index: int) -> bytes:
        """Return a path by which the supervisor opens the file `index`."""
        file = self.files[index]
        if isinstance(file, MountFile):
            return resolve_reference(file.reference)
        if isinstance(file, HostFile):
            return file.path
        if index not in self._saved_paths:
            self._create_unlinked_file(index, file)
        return self._saved_paths[index]

    def open_file(self, index: int, flags: int) -> int:
        """Return a new description of the file `index`."""
        path = self.get_path(index)
        if flags & os.O_TMPFILE == os.O_TMPFILE:
            flags &= ~os.O_TMPFILE
        if path.startswith((b"/proc/self/fd/", *self._holder_prefixes)):
            flags &= ~os.O_NOFOLLOW
        try:
            return os.open(path, flags)
        except OSError as error:
            if error.errno != errno.ENOENT or not isinstance(self.files[index], HostFile):
                raise
            raise RestoreError(
                f"{os.fsdecode(path)}, which the program had open, does not exist on this node"
            ) from None

    def borrow_file(self, index: int, flags: int, stack: contextlib.ExitStack) -> int:
        """Like `open_file`, but the description may be a shared one. `stack` closes any other."""
        if (descriptor := self._shared_descriptors.get((index, flags))) is None:
            descriptor = self.open_file(index, flags)
            if flags != os.O_RDWR and len(self._shared_descriptors) < self.batch_size:
                self._shared_descriptors[index, flags], stack = descriptor, self
            stack.callback(os.close, descriptor)
        return descriptor

    def restore_attributes(self) -> None:
        """Call once every mapping and socket exists, which seals and times would not allow."""
        for index, path in self._saved_paths.items():
            file = self.files[index]
            assert isinstance(file, SavedFile)
            is_symbolic_link = stat.S_ISLNK(file.mode)
            if file.seals & _F_SEAL_FUTURE_WRITE:
                with open_descriptor(path, os.O_RDWR) as descriptor:
                    fcntl.fcntl(descriptor, _F_ADD_SEALS, file.seals)
            for name, value in file.extended_attributes.items():
                os.setxattr(path, name, value)
            if not is_symbolic_link:
                os.chmod(path, stat.S_IMODE(file.mode))
            if file.times_ns is not None:
                os.utime(path, ns=file.times_ns, follow_symlinks=not is_symbolic_link)

    def _write_content(self, descriptor: int, file: SavedFile) -> None:
        self._sections.write_runs(descriptor, file.pages)
        os.ftruncate(descriptor, file.size)
        # Until `restore_attributes`, since a running executable may have lost these bits.
        added_bits = 0 if file.seals & _F_SEAL_EXEC else stat.S_IRWXU
        os.fchmod(descriptor, stat.S_IMODE(file.mode) | added_bits)

    def _close_unlinked_descriptors(self) -> None:
        while self._unlinked_descriptors:
            os.close(self._unlinked_descriptors.popitem()[1])

    def _create_unlinked_file(self, index: int, file: SavedFile) -> None:
        if len(self._unlinked_descriptors) >= self.batch_size:
            prefix = self.enter_context(hold_descriptors(self._unlinked_descriptors.values()))
            self._holder_prefixes.append(prefix)
            for other_index, number in self._unlinked_descriptors.items():
                self._saved_paths[other_index] = b"%s%d" % (prefix, number)
            self._close_unlinked_descriptors()
        if file.directory is None:
            flags = _MFD_CLOEXEC | _MFD_ALLOW_SEALING
            descriptor = call_kernel(Call.MEMFD_CREATE, file.name, flags)
        elif stat.S_ISREG(file.mode):
            descriptor = os.open(file.directory, os.O_TMPFILE | os.O_RDWR)
        else:
            path = b"%s/.tideover-unlinked-%d" % (file.directory, index)
            self.create_link(index, path)
            descriptor = os.open(path, os.O_PATH | os.O_NOFOLLOW)
            (os.rmdir if stat.S_ISDIR(file.mode) else os.unlink)(path)
        try:
            if stat.S_ISREG(file.mode):
                self._write_content(descriptor, file)
            if file.seals and not file.seals & _F_SEAL_FUTURE_WRITE:
                fcntl.fcntl(descriptor, _F_ADD_SEALS, file.seals)
            # A file that is open for writing could not be a process's executable.
            holder = os.open(get_descriptor_path(descriptor), os.O_PATH)
        finally:
            os.close(descriptor)
        self._unlinked_descriptors[index] = holder
        self._saved_paths[index] = get_descriptor_path(holder)
