"""What the tracer tells the file server about a system call, since no request of FUSE shows it.

These functions run in a process whose root directory is the mount. `call_requests.py` serves them.
"""

import enum
import struct

from tideover.filesystem.references import control_server

CONTROL_RECORD = struct.Struct("<IIQQ")  # A `Command`, a thread's id, an inode and a byte count.
CONTROL_IOCTL = 3 << 30 | CONTROL_RECORD.size << 16 | 0x7705  # _IOWR('w', 5, CONTROL_RECORD)
# _IO('w', 6), on a directory. The argument is the operation of flock(2).
LOCK_DIRECTORY_IOCTL = 0x7706
# This extended attribute of a directory is its present path, with a final null byte.
PATH_ATTRIBUTE = b"to.path"
# An upgraded rank sets these on the output directory, for `writer_records.py`. The first has its
# session's id, its number and its phase, of which 0 is not checked.
PHASE_ATTRIBUTE, WRITTEN_PATH_ATTRIBUTE = b"to.phase", b"to.written"


class Command(enum.IntEnum):
    CHECK_RENAME = 1  # Whether the kernel has mistaken a concurrent rename for a second link.
    BEGIN_APPEND = 2  # The thread's next writes to the inode are one append of the byte count.
    END_APPEND = 3
    PREPARE_MAPPING = 4
    PREPARE_COPY = 5  # The kernel is about to read the inode through its page cache.
    CHECK_CONFLICT = 6  # Whether a concurrent change may have caused a rename's `EEXIST`.
    BEGIN_DESCRIPTION_WAIT = 7  # The thread's next wait for a lock is F_OFD_SETLKW.
    SET_BOUND_THREAD = 8  # The thread, or none with 0, is bound to the CPU that replaces the inode.


def send_command(command: Command, tid: int, inode: int = 0, byte_count: int = 0) -> bool:
    """Return the answer to a check, or False."""
    record = CONTROL_RECORD.pack(command, tid, inode, byte_count)
    return bool(control_server(CONTROL_IOCTL, record)[0])
