"""Four ranks write the rows of their tiles in one file, and are within a tile at each gate."""

import os
import zlib

from gate import pass_gate
from mpi4py import MPI

ROW_BYTES, ROW_COUNT = 200, 40
comm = MPI.COMM_WORLD


def get_offset(level, rank, row):
    return (((2 * level + rank % 2) * ROW_COUNT + row) * 2 + rank // 2) * ROW_BYTES


def write_rows(descriptor, level, rows, label):
    for row in rows:
        data = f"{label} {level} {comm.rank} {row}".encode().ljust(ROW_BYTES)
        os.pwrite(descriptor, data, get_offset(level, comm.rank, row))


def compute_checksum(level):
    offsets = [get_offset(level, (comm.rank + 2) % 4, row) for row in range(ROW_COUNT)]
    return zlib.crc32(b"".join(os.pread(first, ROW_BYTES, offset) for offset in offsets))


first, second = (os.open(name, os.O_RDWR | os.O_CREAT, 0o644) for name in ("first", "second"))
checksums = []
for level in range(4):
    write_rows(first, level, range(ROW_COUNT), "old")
    comm.Barrier()
    checksums.append(compute_checksum(level))
    write_rows(second, level, range(ROW_COUNT // 2), checksums[-1])
    pass_gate(comm)
    write_rows(second, level, range(ROW_COUNT // 2, ROW_COUNT), checksums[-1])
    comm.Barrier()
    write_rows(first, level, range(ROW_COUNT), "new")
    comm.Barrier()
    checksums.append(compute_checksum(level))
write_rows(second, 4, range(ROW_COUNT), sum(checksums))  # Only the exit closes the file.
