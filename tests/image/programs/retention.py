"""Programs that would see what an earlier process has left in their address space."""

import ctypes
import mmap
import os
import random
import re
import signal
import struct
import time
from pathlib import Path

from steps import (
    SYS_MEMBARRIER,
    check_result,
    compute_digest,
    iterate_steps,
    libc,
    record_values,
    run_selected_program,
)

# Three parts: data, zeros that were written, and pages that were never touched.
AREA_ADDRESS, PART_BYTES = 0x2000_0000_0000, 8 << 20
MAP_FIXED, MADV_PAGEOUT, PR_GET_DUMPABLE, PR_GET_THP_DISABLE = 0x10, 21, 3, 42
MEMBARRIER_CMD_PRIVATE_EXPEDITED = 8
IPC_STAT, ATTACHMENT_COUNT_OFFSET = 2, 88
libc.mmap.restype = libc.shmat.restype = ctypes.c_long
libc.mmap.argtypes = [ctypes.c_long] * 6
libc.madvise.argtypes = [ctypes.c_long] * 3


def create_area():
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED
    access = mmap.PROT_READ | mmap.PROT_WRITE
    check_result(libc.mmap(AREA_ADDRESS, 3 * PART_BYTES, access, flags, -1, 0))
    ctypes.memmove(AREA_ADDRESS, random.Random(1).randbytes(PART_BYTES), PART_BYTES)
    ctypes.memset(AREA_ADDRESS + PART_BYTES, 0, PART_BYTES)


def describe_mapping(address):
    """Return the size, the permissions and the flags of the mapping that has `address`."""
    pattern = r"^(\w+)-(\w+) (\S+).*?^VmFlags:(.*?)$"
    for start, end, *rest in re.findall(pattern, Path("/proc/self/smaps").read_text(), re.M | re.S):
        if address < int(end, 16):
            return int(end, 16) - int(start, 16), *rest
    raise LookupError(hex(address))


def run_observer():
    create_area()
    for step in iterate_steps():
        libc.madvise(AREA_ADDRESS, PART_BYTES, MADV_PAGEOUT)  # It discards pages of MADV_FREE.
        ctypes.memset(AREA_ADDRESS + 4096 * step, step, 1)
        size = (2 + (step == 5)) * PART_BYTES
        record_values(compute_digest(ctypes.string_at(AREA_ADDRESS, size)), time.time() > 0)
        with mmap.mmap(-1, 4096, mmap.MAP_PRIVATE) as memory:
            address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
            record_values(describe_mapping(AREA_ADDRESS), " lo " in describe_mapping(address)[2])
        record_values(
            [libc.prctl(item, 0, 0, 0, 0) for item in (PR_GET_DUMPABLE, PR_GET_THP_DISABLE)]
        )
        record_values(libc.syscall(SYS_MEMBARRIER, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0))


def run_ending_child(method):
    """The child has the most memory, and a segment that must be detached when it ends."""
    segment, (reader, writer) = check_result(libc.shmget(0, 4096, 0o600)), os.pipe()
    ended_reader, ended_writer = os.pipe()
    if (pid := os.fork()) == 0:
        create_area()
        check_result(libc.shmat(segment, None, 0))
        os.write(ended_writer, b"\0")
        os.read(reader, 1)
        if method == "exec":
            os.execv("/bin/sleep", ["sleep", "100"])
        os._exit(0)
    os.close(ended_writer)
    os.read(ended_reader, 1)
    status = ctypes.create_string_buffer(112)
    for step in iterate_steps():
        if step == 4:
            if method.startswith("SIG"):
                os.kill(pid, signal.Signals[method])
            else:
                os.write(writer, b"\0")
            os.read(ended_reader, 1)
        deadline = time.monotonic() + 5 * (step == 4 and method == "exec")
        # An exec closes descriptors before it frees the former address space.
        while True:
            check_result(libc.shmctl(segment, IPC_STAT, status))
            (count,) = struct.unpack_from("Q", status, ATTACHMENT_COUNT_OFFSET)
            if not count or time.monotonic() >= deadline:
                break
        record_values(count)
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)


if __name__ == "__main__":
    run_selected_program(globals())
