"""The constants and structures of `linux/fuse.h` that the server uses."""

import enum
import os
import struct

from tideover.filesystem.records import Attributes, Entry

MAJOR_VERSION, MINOR_VERSION = 7, 39
ROOT_NODE_ID = 1
MAX_TRANSFER_BYTES = 1 << 20
CLONE_IOCTL = 0x8004E500  # FUSE_DEV_IOC_CLONE


class Opcode(enum.IntEnum):
    LOOKUP = 1
    FORGET = 2
    GETATTR = 3
    SETATTR = 4
    READLINK = 5
    SYMLINK = 6
    MKNOD = 8
    MKDIR = 9
    UNLINK = 10
    RMDIR = 11
    RENAME = 12
    LINK = 13
    OPEN = 14
    READ = 15
    WRITE = 16
    STATFS = 17
    RELEASE = 18
    SETXATTR = 21
    GETXATTR = 22
    LISTXATTR = 23
    REMOVEXATTR = 24
    FLUSH = 25
    INIT = 26
    OPENDIR = 27
    READDIR = 28
    RELEASEDIR = 29
    GETLK = 31
    SETLK = 32
    SETLKW = 33
    ACCESS = 34
    CREATE = 35
    INTERRUPT = 36
    IOCTL = 39
    BATCH_FORGET = 42
    FALLOCATE = 43
    RENAME2 = 45
    LSEEK = 46


class InitFlag(enum.IntFlag):
    POSIX_LOCKS = 1 << 1
    BIG_WRITES = 1 << 5
    FLOCK_LOCKS = 1 << 10
    HAS_IOCTL_DIR = 1 << 11
    AUTO_INVAL_DATA = 1 << 12
    PARALLEL_DIROPS = 1 << 18
    MAX_PAGES = 1 << 22
    CACHE_SYMLINKS = 1 << 23
    HANDLE_KILLPRIV_V2 = 1 << 28  # Otherwise a GETXATTR precedes each cached write.
    INIT_EXT = 1 << 30
    DIRECT_IO_ALLOW_MMAP = 1 << 36


# Without FUSE_ASYNC_READ, no readahead is under way while the ranks are frozen.
REQUESTED_FLAGS = sum(InitFlag)
FATTR_MODE, FATTR_UID, FATTR_GID, FATTR_SIZE = 1, 2, 4, 8
FATTR_ATIME, FATTR_MTIME, FATTR_FH, FATTR_ATIME_NOW, FATTR_MTIME_NOW = 16, 32, 64, 128, 256
FOPEN_DIRECT_IO, FOPEN_KEEP_CACHE = 1, 2
FMODE_EXEC = 0x20  # In the flags of an open for `execve`.
WRITE_CACHE, READ_LOCKOWNER, LK_FLOCK, GETATTR_FH = 1, 2, 1, 1
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE = 1, 2, 16
NOTIFY_INVAL_INODE, NOTIFY_INVAL_ENTRY, NOTIFY_STORE = 2, 3, 4

IN_HEADER = struct.Struct("<4xIQQ8xI4x")  # opcode, unique, nodeid, pid
OUT_HEADER = struct.Struct("<IiQ")  # len, error, unique
INIT_IN = struct.Struct("<12xII")  # flags, flags2
INIT_OUT = struct.Struct("<4I2H2I2HI28x")
SETATTR_IN = struct.Struct("<I12xQ8xqq8xII4xI4xII")  # valid, size, times, mode, uid, gid
TRANSFER_IN = struct.Struct("<QQII8xI4x")  # fh, offset, size, read or write flags, open flags
OPEN_OUT = struct.Struct("<QI4x")
WRITE_OUT = struct.Struct("<I4x")
FLUSH_IN = struct.Struct("<Q8xQ")  # fh, lock_owner
LK_IN = struct.Struct("<4Q3I")  # fh, owner, start, end, type, pid, lk_flags
LK_OUT = struct.Struct("<QQII")
IOCTL_IN = struct.Struct("<Q4xII12x")  # fh, cmd, the lower half of arg
IOCTL_OUT = bytes(16)
FALLOCATE_IN = struct.Struct("<8xQQI")
LSEEK_IN = struct.Struct("<8xqI")  # offset, whence
XATTR_HEADER = struct.Struct("<II")  # size, and the flags of a SETXATTR
FORGET_ONE = struct.Struct("<QQ")
STATFS_OUT = struct.Struct("<5Q3I28x")
INVAL_INODE_OUT = struct.Struct("<Qqq")
STORE_OUT = struct.Struct("<QQI4x")  # nodeid, offset, size
INVAL_ENTRY_OUT = struct.Struct("<QI4x")
UINT32, UINT64 = struct.Struct("<I"), struct.Struct("<Q")
_ATTRIBUTES = struct.Struct("<3Q3q10I")
_ENTRY_PREFIX = struct.Struct("<Q8xQQ8x")
_ATTRIBUTES_PREFIX = struct.Struct("<Q8x")
_DIRENT = struct.Struct("<QQII")
_PREFERRED_TRANSFER_BYTES = 64 << 10


def is_mapped_write(body: bytes) -> bool:
    return bool(TRANSFER_IN.unpack_from(body)[3] & WRITE_CACHE)


def _pack_attributes(attributes: Attributes) -> bytes:
    times = (attributes.atime_ns, attributes.mtime_ns, attributes.ctime_ns)
    return _ATTRIBUTES.pack(
        attributes.inode,
        attributes.size,
        -((attributes.hole_bytes - attributes.size) // 512),
        *(time_ns // 10**9 for time_ns in times),
        *(time_ns % 10**9 for time_ns in times),
        attributes.mode,
        attributes.link_count,
        os.geteuid(),
        os.getegid(),
        0,
        _PREFERRED_TRANSFER_BYTES,
        0,
    )


def pack_attributes_reply(attributes: Attributes, timeout_seconds: int) -> bytes:
    return _ATTRIBUTES_PREFIX.pack(timeout_seconds) + _pack_attributes(attributes)


def pack_entry_reply(
    node_id: int, attributes: Attributes, name_timeout_seconds: int, attribute_timeout_seconds: int
) -> bytes:
    prefix = _ENTRY_PREFIX.pack(node_id, name_timeout_seconds, attribute_timeout_seconds)
    return prefix + _pack_attributes(attributes)


def pack_absent_reply(timeout_seconds: int) -> bytes:
    return _ENTRY_PREFIX.pack(0, timeout_seconds, 0) + bytes(_ATTRIBUTES.size)


def pack_directory_entry(name: bytes, entry: Entry, next_offset: int) -> bytes:
    header = _DIRENT.pack(entry.inode, next_offset, len(name), entry.file_type >> 12)
    return header + name + bytes(-len(name) % 8)


def pack_notification(code: int, body: bytes) -> bytes:
    return OUT_HEADER.pack(OUT_HEADER.size + len(body), code, 0) + body
