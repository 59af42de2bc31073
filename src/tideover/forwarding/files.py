"""Recreates a released process's scratch files and opens its files, in the rank's first process."""

import fcntl
import os
import stat
import tempfile

from tideover.filesystem.inputs.records import is_below
from tideover.forwarding.format import (
    DIRECTORY_DESCRIPTOR,
    DOORBELL_DESCRIPTOR,
    REPLY_DESCRIPTOR,
    DescriptorEntry,
    ProcessImage,
    ScratchEntry,
)

_PIPE_PLACEHOLDER = b"\n"  # The content of the file that stood for a pipe as standard input.


def list_temporary_directories() -> list[bytes]:
    """Return the directories in which a rank may have scratch files."""
    paths = (b"/tmp", b"/var/tmp", os.environb.get(b"TMPDIR") or b"/tmp")
    return [os.path.realpath(path) for path in paths]


def restore_scratch_files(image: ProcessImage) -> None:
    """Create what the model has made with `mkstemp` and `mkdtemp`."""
    if is_below(image.temporary_directory, list_temporary_directories()):
        os.makedirs(image.temporary_directory, exist_ok=True)
    for tree in image.scratch_trees:
        paths = [os.path.normpath(os.path.join(tree.path, item.name)) for item in tree.entries]
        for path, entry in zip(paths, tree.entries, strict=True):
            os.makedirs(os.path.dirname(path), exist_ok=True)
            _create_entry(tree.path, path, entry)
        for path, entry in reversed(list(zip(paths, tree.entries, strict=True))):
            if not stat.S_ISLNK(entry.mode):
                os.chmod(path, stat.S_IMODE(entry.mode))
            os.utime(path, ns=(entry.modified_ns, entry.modified_ns), follow_symlinks=False)


def _create_entry(root: bytes, path: bytes, entry: ScratchEntry) -> None:
    if entry.original is not None:
        os.link(os.path.join(root, entry.original), path, follow_symlinks=False)
    elif stat.S_ISDIR(entry.mode):
        os.makedirs(path, exist_ok=True)
    elif stat.S_ISLNK(entry.mode):
        os.symlink(entry.chunks[0], path)
    elif stat.S_ISREG(entry.mode):
        with open(path, "wb") as file:
            file.writelines(entry.chunks)
    else:
        os.mknod(path, entry.mode)


class OpenFiles:
    """Holds descriptors from `first_number` on, above all of the model's. They survive an exec.

    Relative paths are those of the current directory.

    Attributes:
        sources: For each descriptor of the model, the one that it is to be a duplicate of.
    """

    def __init__(self, image: ProcessImage) -> None:
        numbers = (entry.number for entry in image.descriptors)
        self.first_number = max(DIRECTORY_DESCRIPTOR, *numbers, 0) + 1
        # The client rings and then awaits a reply. These devices let it go on to its commands.
        self.sources = {
            DOORBELL_DESCRIPTOR: self.open_file(b"/dev/null", os.O_WRONLY),
            REPLY_DESCRIPTOR: self.open_file(b"/dev/zero", os.O_RDONLY),
            DIRECTORY_DESCRIPTOR: self.open_file(b".", os.O_PATH),
        }
        for entry in image.descriptors:
            self.sources[entry.number] = self._open_entry(entry)

    def open_file(self, path: bytes, flags: int) -> int:
        """Return a new descriptor, also if the model has changed the file's mode since its open."""
        flags &= ~(os.O_TMPFILE | os.O_NOFOLLOW)
        try:
            descriptor = os.open(path, flags)
        except PermissionError:
            mode = stat.S_IMODE(os.stat(path).st_mode)
            os.chmod(path, mode | stat.S_IRUSR | stat.S_IWUSR)
            descriptor = os.open(path, flags)
            os.chmod(path, mode)
        try:
            return self._duplicate(descriptor)
        finally:
            os.close(descriptor)

    def reopen_file(self, number: int, flags: int) -> int:
        """Like `open_file`, for the file of the model's descriptor `number`."""
        return self.open_file(b"/proc/self/fd/%d" % self.sources[number], flags)

    def _duplicate(self, descriptor: int) -> int:
        return fcntl.fcntl(descriptor, fcntl.F_DUPFD, self.first_number)

    def _open_entry(self, entry: DescriptorEntry) -> int:
        if entry.original is not None:
            return self.sources[entry.original]
        if entry.stream is not None or (entry.number, entry.content) == (0, _PIPE_PLACEHOLDER):
            return self._duplicate(entry.stream or 0)
        if entry.file is not None:
            descriptor = self.open_file(entry.file.path, entry.flags)
        elif entry.sibling is not None:
            descriptor = self.reopen_file(entry.sibling, entry.flags)
        else:
            with tempfile.NamedTemporaryFile() as file:
                file.write(entry.content or b"")
                file.flush()
                descriptor = self.open_file(os.fsencode(file.name), entry.flags)
                os.chmod(file.name, entry.mode)
        if entry.offset:
            os.lseek(descriptor, entry.offset, os.SEEK_SET)
        return descriptor
