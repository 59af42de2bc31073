"""Inode numbers, and the records that the groups' servers store and exchange.

An inode's *home* is the group that stores its record. It follows from the number: the creator for
a new file, and the owner of its directory entry for a file of the host.
"""

import os
import stat
from typing import NoReturn

import msgspec
import xxhash

STRIPE_BYTES = 16 << 20
MAX_FILE_BYTES = 1 << 50
HOST_BIT = 1 << 62
PRIVATE_BIT = 1 << 61
_NUMBER_MASK = PRIVATE_BIT - 1

Name = tuple[int, bytes]  # A directory's inode, and a name in it.
ExtendedAttributes = tuple[tuple[bytes, bytes], ...]  # Names and values.
USER_NAME_PREFIX = b"user."  # Other extended attributes need privileges, or are access lists.


class SystemCallError(OSError):
    """The result of the program's system call, as on any file system."""


# No other error reaches a program. A `PermissionError` is the host's, for an input.
PROGRAM_ERRORS = (SystemCallError, PermissionError)


def raise_errno(code: int) -> NoReturn:
    """Fail the program's system call with `code`."""
    raise SystemCallError(code, os.strerror(code))


def is_private(inode: int) -> bool:
    """Return whether only one group sees `inode`."""
    return bool(inode & PRIVATE_BIT)


def compute_host_inode(parent: int, name: bytes, is_private_inode: bool) -> int:
    """Return the number of the host's file `name` in `parent`. Every group gets the same one."""
    number = xxhash.xxh3_64_intdigest(name, seed=parent) & _NUMBER_MASK
    return HOST_BIT | (PRIVATE_BIT if is_private_inode else 0) | number


class Placement(msgspec.Struct, frozen=True):
    """Maps inodes and names to groups, as seen from `group`."""

    group: int
    group_count: int

    def get_home(self, inode: int) -> int:
        return self.group if is_private(inode) else (inode & _NUMBER_MASK) % self.group_count

    def get_entry_owner(self, parent: int, name: bytes) -> int:
        return self.get_home(compute_host_inode(parent, name, is_private(parent)))

    def compute_new_inode(self, serial: int, is_private_inode: bool) -> int:
        return (PRIVATE_BIT if is_private_inode else 0) | serial * self.group_count + self.group


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a name refers to. `file_type` is the `S_IFMT` part of the mode."""

    inode: int
    file_type: int


class Attributes(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A copy of an inode's state.

    `host_path` is the host's directory whose entries show through, or the host's file that any
    group may read in place of this one.
    """

    inode: int
    mode: int
    size: int = 0
    link_count: int = 1
    atime_ns: int = 0
    mtime_ns: int = 0
    ctime_ns: int = 0
    host_path: bytes | None = None
    link_target: bytes = b""
    is_read_only: bool = False
    hole_bytes: int = 0


class Inode(msgspec.Struct, array_like=True, gc=False):
    """The record at an inode's home."""

    mode: int
    size: int
    atime_ns: int
    mtime_ns: int
    ctime_ns: int
    names: tuple[Name, ...]
    link_target: bytes = b""
    host_path: bytes | None = None
    holders: tuple[int, ...] = ()  # At least the groups whose kernels know the inode.
    input_size: int = 0  # The prefix of `host_path` that no truncation has removed.
    has_content: bool = False  # The bytes are in the content stores.
    is_forwarded: bool = False  # No group may read `host_path` in place any longer.
    is_changed: bool = False  # The job has created or changed it.
    is_read_only: bool = False
    is_anchor: bool = False  # A directory that is fixed at `host_path`.
    extended_attributes: ExtendedAttributes = ()
    allocated_size: int = 0  # The prefix that `fallocate` has covered.

    def get_attributes(self, inode: int, hole_bytes: int = 0) -> Attributes:
        return Attributes(
            inode,
            self.mode,
            4096 if stat.S_ISDIR(self.mode) else self.size,
            len(self.names),
            self.atime_ns,
            self.mtime_ns,
            self.ctime_ns,
            None if self.is_forwarded else self.host_path,
            self.link_target,
            self.is_read_only,
            hole_bytes,
        )
