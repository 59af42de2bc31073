"""Keeps st_dev and st_ino constant for restored processes.

The kernel gives each new mount the lowest free device number of the machine, and recreated pipes,
sockets and tmpfs files get new inode numbers. A program that has stored the old pair, as HDF5,
SQLite and ld.so do, would take the same file for another, or another for the same.
"""

import contextlib
import os
import struct
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from tideover.support import procfs
from tideover.support.libc import Call, read_file_identity, read_memory, write_memory
from tideover.tracing.arch import Registers
from tideover.tracing.shared_memory_mounts import list_own_entries

Identity = tuple[int, int]  # st_dev and st_ino

_STAT_IDENTITY = struct.Struct("QQ")
_STATX_IDENTITY = struct.Struct("32sQ96sII")  # stx_ino and stx_dev, with the fields around them
# The index of the argument with the address of the result.
STATUS_CALLS: dict[int, int] = {
    Call.STAT: 1,
    Call.FSTAT: 1,
    Call.LSTAT: 1,
    Call.NEWFSTATAT: 2,
    Call.STATX: 4,
}
LISTING_CALLS = (Call.GETDENTS, Call.GETDENTS64)
_ENTRY_HEADER = struct.Struct("QqH")  # d_ino, d_off and d_reclen
_INODE_STRIDE = 1 << 48


class SavedIdentities(msgspec.Struct, frozen=True):
    """What the program has seen, under paths that name the same objects after a restore.

    Attributes:
        root_device: The st_dev of the root's file system, which keeps its inode numbers.
        files: The path, st_dev and st_ino of each other mount point, open, mapped or saved file.
    """

    root_device: int
    files: list[tuple[bytes, int, int]]


class FileIdentities:
    """A one-to-one map from the kernel's identities to the program's."""

    def __init__(self) -> None:
        self._devices: dict[int, int] = {}
        self._files: dict[Identity, Identity] = {}
        self._saved_identities: set[Identity] = set()

    def save(
        self,
        descriptors: Mapping[int, Iterable[int]],
        saved_directories: Iterable[str],
        mapped_paths: Iterable[tuple[int, bytes]],
    ) -> SavedIdentities:
        """`descriptors` has the numbers of each pid, and `mapped_paths` has devices and names."""
        root_device, files = read_file_identity(b"/").device, []
        paths = [*_list_paths(descriptors, saved_directories)]
        for device, name in mapped_paths:
            if device != root_device and name.startswith(b"/") and not name.endswith(b" (deleted)"):
                paths.append(name)
        for path in dict.fromkeys(paths):
            with contextlib.suppress(OSError):  # Such as the old name of an unlinked file.
                device, inode, _ = read_file_identity(path)
                if device != root_device:
                    files.append((path, *self.translate(device, inode)))
        return SavedIdentities(self.translate(root_device, 0)[0], files)

    def restore(self, saved: SavedIdentities) -> None:
        self._devices = {read_file_identity(b"/").device: saved.root_device}
        self._files, self._saved_identities = {}, set()
        for path, saved_device, saved_inode in saved.files:
            self._saved_identities.add((saved_device, saved_inode))
            with contextlib.suppress(OSError):  # Such as a descriptor that the image omits.
                device, inode, _ = read_file_identity(path)
                self._files.setdefault((device, inode), (saved_device, saved_inode))
                if saved_device not in self._devices.values():
                    self._devices.setdefault(device, saved_device)

    def adjust_result(self, tid: int, registers: Registers) -> int:
        """Translate the output of the call of `STATUS_CALLS` in `registers`."""
        if registers.result != 0:
            return registers.result
        address = registers.arguments[STATUS_CALLS[registers.call_number]]
        if registers.call_number == Call.STATX:
            data = read_memory(tid, address, _STATX_IDENTITY.size)
            head, inode, middle, major, minor = _STATX_IDENTITY.unpack(data)
            device, inode = self.translate(os.makedev(major, minor), inode)
            data = _STATX_IDENTITY.pack(head, inode, middle, os.major(device), os.minor(device))
        else:
            identity = _STAT_IDENTITY.unpack(read_memory(tid, address, _STAT_IDENTITY.size))
            data = _STAT_IDENTITY.pack(*self.translate(*identity))
        write_memory(tid, address, data)
        return 0

    def is_listing_changed(self, tid: int, descriptor: int) -> bool:
        """Return whether a directory can have an entry with another inode number than before."""
        with contextlib.suppress(OSError):
            return self._read_device(tid, descriptor) != read_file_identity(b"/").device
        return False

    def adjust_listing(self, tid: int, registers: Registers) -> int:
        """Translate d_ino in the output of the getdents or getdents64 in `registers`."""
        if registers.result > 0:
            device, offset = self._read_device(tid, registers.get_int_argument(0)), 0
            data = bytearray(read_memory(tid, registers.arguments[1], registers.result))
            while offset < len(data):
                inode, position, size = _ENTRY_HEADER.unpack_from(data, offset)
                inode = self.translate(device, inode)[1]
                _ENTRY_HEADER.pack_into(data, offset, inode, position, size)
                offset += size
            write_memory(tid, registers.arguments[1], data)
        return registers.result

    def _read_device(self, tid: int, descriptor: int) -> int:
        return read_file_identity(b"/proc/%d/fd/%d" % (tid, descriptor)).device

    def translate(self, device: int, inode: int) -> Identity:
        """Return what the program sees for the kernel's `device` and `inode`."""
        if identity := self._files.get((device, inode)):
            return identity
        if device not in self._devices:
            free_device = device
            while free_device in self._devices.values():
                free_device += 1
            self._devices[device] = free_device
        while (self._devices[device], inode) in self._saved_identities:
            inode = (inode + _INODE_STRIDE) % (1 << 64)
        return self._devices[device], inode


def _list_paths(
    descriptors: Mapping[int, Iterable[int]], saved_directories: Iterable[str]
) -> Iterator[bytes]:
    yield from procfs.list_mount_points()
    for directory in saved_directories:
        yield from list_own_entries(os.fsencode(directory))
    for pid, numbers in descriptors.items():
        yield b"/proc/%d/cwd" % pid
        yield from (b"/proc/%d/fd/%d" % (pid, number) for number in numbers)
