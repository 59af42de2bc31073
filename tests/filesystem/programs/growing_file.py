"""Rank 1 copies a file that rank 0 has extended since it was opened, with no `fstat`."""

import ctypes
import mmap
import os
import threading

from mpi4py import MPI

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
SIZE = 3 * mmap.PAGESIZE


def copy_through_pipe(source, target, offset):
    reader, writer = os.pipe()
    os.splice(source, writer, SIZE, offset)
    os.close(writer)
    os.write(target, os.read(reader, SIZE))


def copy_through_mapping(source, target, offset):
    address = libc.mmap(0, SIZE, mmap.PROT_READ, mmap.MAP_PRIVATE, source, offset)
    os.write(target, ctypes.string_at(address, SIZE))


COPY_FUNCTIONS = (
    lambda source, target, offset: os.write(target, b"%d" % os.lseek(source, -1, os.SEEK_END)),
    lambda source, target, offset: os.sendfile(target, source, offset, SIZE),
    lambda source, target, offset: os.copy_file_range(source, target, SIZE, offset),
    copy_through_pipe,
    copy_through_mapping,
)
comm = MPI.COMM_WORLD
for index, copy_range in enumerate(COPY_FUNCTIONS):
    descriptor = os.open(f"source_{index}", os.O_RDWR | os.O_CREAT)
    comm.Barrier()
    if comm.rank == 0:
        os.write(descriptor, b"%d" % index * SIZE)
    comm.Barrier()
    if comm.rank == 1:
        copy_range(descriptor, os.open(f"copy_{index}", os.O_WRONLY | os.O_CREAT), 0)


def poll_size():
    while not is_finished.is_set():
        os.fstat(descriptor)


# The kernel discards a file's new size if it has applied the reply to a poll meanwhile.
is_finished = threading.Event()
for _ in range(3 * comm.rank):
    threading.Thread(target=poll_size).start()
target = os.open(f"polled_{comm.rank}", os.O_WRONLY | os.O_CREAT)
for index in range(200):
    comm.Barrier()
    if comm.rank == 0:
        os.ftruncate(descriptor, 1 + index % 5)
    comm.Barrier()
    COPY_FUNCTIONS[index % 2](descriptor, target, 0)
is_finished.set()
