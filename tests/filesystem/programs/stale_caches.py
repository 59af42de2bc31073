"""Rank 1 makes calls that its kernel would answer from before a change by rank 0.

With the argument `restored`, it keeps directories and their locks through four gates instead.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import signal
import struct
import sys
import tempfile
import termios
import threading
from pathlib import Path

from gate import pass_gate
from mpi4py import MPI

comm, libc, root = MPI.COMM_WORLD, ctypes.CDLL(None, use_errno=True), Path.cwd()
libc.mmap.restype = ctypes.c_void_p
results = []


def run_on(rank, function, *arguments):
    comm.Barrier()
    if comm.rank == rank:
        try:
            results.append(f"{function.__name__}: {function(*arguments)!r}")
        except OSError as error:
            results.append(f"{function.__name__}: {errno.errorcode[error.errno]}")
    comm.Barrier()


def open_file(name):
    return os.open(root / name, os.O_RDWR | os.O_CREAT, 0o644)


def map_file(descriptor, protection):
    return libc.mmap(None, 2 * mmap.PAGESIZE, protection, mmap.MAP_SHARED, descriptor, None)


def get_relative_directory():
    return os.path.relpath(os.getcwd(), root)


def append_with_flag():
    descriptor = open_file("journal")
    for index in range(4):
        run_on(index % 2, os.pwritev, descriptor, [b"%d\n" % index], 0, os.RWF_APPEND)


def append_up_to_a_fault():
    """The short append must unlock the file's size."""
    descriptor = os.open(root / "short", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    data = ctypes.create_string_buffer(b"abc")
    vector = struct.pack("PN", ctypes.addressof(data), 3) * 300 + struct.pack("PN", 8, 1)
    run_on(0, lambda: libc.writev(descriptor, vector, 301) > 0)
    run_on(1, os.write, descriptor, b"end")
    run_on(1, os.unlink, root / "short")


def use_size_in_calls():
    descriptor = open_file("records")
    run_on(0, os.write, descriptor, b"x" * 100)
    run_on(1, fcntl.ioctl, descriptor, termios.FIONREAD, bytes(4))
    run_on(0, os.write, descriptor, b"x" * 100)
    for rank in range(2):
        run_on(rank, fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 0, os.SEEK_END)


def map_empty_file():
    descriptor = open_file("table")
    address = map_file(descriptor, mmap.PROT_READ)
    run_on(0, os.write, descriptor, b"42")
    run_on(1, ctypes.string_at, address, 2)


def copy_mapped_file():
    """Both ranks map the file, but only rank 0 accesses its mapping."""
    descriptor = open_file("state")
    run_on(0, os.ftruncate, descriptor, 4)
    address = map_file(descriptor, mmap.PROT_READ | mmap.PROT_WRITE)
    run_on(0, lambda: bool(ctypes.memset(address, 48, 1)))
    run_on(1, libc.munmap, ctypes.c_void_p(address), 2 * mmap.PAGESIZE)
    run_on(1, os.close, descriptor)
    run_on(1, os.path.getsize, root / "state")
    source = os.open(root / "state", os.O_RDONLY)
    for index in range(1, 4):
        run_on(0, lambda value: bool(ctypes.memset(address, value, 1)), 48 + index)
        run_on(1, os.sendfile, open_file(f"sent_{index}"), source, 0, 4)
        run_on(1, shutil.copyfile, "state", f"copy_{index}")


def read_time_of_mapped_file():
    with tempfile.TemporaryFile() as file:
        file.truncate(4)
        os.utime(file.fileno(), (1000, 1000))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] = 1
            time_ns = os.fstat(file.fileno()).st_mtime_ns
            mapping.flush()
            results.append(f"keeps time: {os.fstat(file.fileno()).st_mtime_ns == time_ns}")


def wait_for_directory_lock():
    """A handler without SA_RESTART ends the wait, and a close releases the lock."""
    descriptor = os.open(root, os.O_RDONLY)
    run_on(0, fcntl.flock, descriptor, fcntl.LOCK_EX)
    run_on(1, fcntl.flock, descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    signal.signal(signal.SIGALRM, lambda *_: None)

    def wait_with_timer():
        signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
        result = libc.flock(descriptor, fcntl.LOCK_EX), ctypes.get_errno()
        signal.setitimer(signal.ITIMER_REAL, 0)
        return result

    run_on(1, wait_with_timer)
    run_on(0, os.close, descriptor)
    run_on(1, fcntl.flock, descriptor, fcntl.LOCK_EX)


def move_working_directory():
    run_on(0, os.makedirs, root / "first" / "inner")
    run_on(1, os.chdir, root / "first" / "inner")
    run_on(0, os.rename, root / "first", root / "second")
    run_on(1, get_relative_directory)
    run_on(0, os.rmdir, root / "second" / "inner")
    run_on(1, get_relative_directory)
    run_on(1, os.chdir, root)


def pass_gates_with_state():
    """Rank 1 is restored in a renamed directory, while a thread of it waits for a lock."""
    run_on(0, os.makedirs, root / "current" / "inner")
    run_on(0, (root / "current" / "forcing").write_text, "old")
    run_on(1, os.chdir, root / "current" / "inner")
    locked = os.open(root / "current", os.O_RDONLY)
    run_on(0, fcntl.flock, locked, fcntl.LOCK_EX)
    run_on(0, os.rename, root / "current", root / "previous")
    run_on(0, os.makedirs, root / "current" / "inner")
    run_on(0, (root / "current" / "forcing").write_text, "new")
    run_on(1, os.path.isdir, root / "current" / "inner")
    waiter = threading.Thread(target=fcntl.flock, args=(locked, fcntl.LOCK_EX))
    run_on(1, waiter.start)
    for _ in range(4):
        pass_gate(comm)
        run_on(1, waiter.is_alive)
        run_on(1, fcntl.flock, os.open(root / "previous", 0), fcntl.LOCK_SH | fcntl.LOCK_NB)
        run_on(1, Path("../forcing").read_text)
        run_on(1, get_relative_directory)
    run_on(0, fcntl.flock, locked, fcntl.LOCK_UN)
    run_on(1, waiter.join)


if sys.argv[1:] == ["restored"]:
    pass_gates_with_state()
else:
    append_with_flag()
    append_up_to_a_fault()
    use_size_in_calls()
    map_empty_file()
    copy_mapped_file()
    read_time_of_mapped_file()
    wait_for_directory_lock()
    move_working_directory()
(root / f"results_{comm.rank}").write_text("\n".join(results))
