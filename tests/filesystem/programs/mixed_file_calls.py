"""Mixes random POSIX and MPI-IO calls on shared files, and checks each result against arrays.

The argument is a seed, so all ranks draw the same numbers. The program runs until its release.
ROMIO passes it too, if its hints disable data sieving and collective buffering for writes.
"""

import fcntl
import hashlib
import mmap
import os
import random
import sys
import tempfile
import time

import numpy as np
from gate import is_last_step
from mpi4py import MPI

comm, generator = MPI.COMM_WORLD, random.Random(int(sys.argv[1]))
STRIPE_BYTES, WINDOW_BYTES = 16 << 20, 300_000
INTERFACES = ("posix", "posix", "rows", "rows", "list", "collective", "immediate")


class SharedFile:
    def __init__(self, name):
        self.name, self.size, self.last_rows = name, 0, (0, 8, 8, 8)
        self.bases = generator.choice([[0], [0], [0, STRIPE_BYTES - 100_000], [STRIPE_BYTES]])
        self.expected = np.zeros(STRIPE_BYTES + (4 << 20), np.uint8)
        self.open()

    def open(self):
        self.file = MPI.File.Open(comm, self.name, MPI.MODE_CREATE | MPI.MODE_RDWR)
        self.file.Set_atomicity(generator.random() < 0.1)
        self.descriptor = os.open(self.name, os.O_RDWR)
        comm.Barrier()

    def close(self):
        os.close(self.descriptor)
        self.file.Close()

    def record_write(self, offset, data):
        self.expected[offset : offset + len(data)] = data
        self.size = max(self.size, offset + len(data))

    def check_bytes(self, offset, size, data, label):
        expected = self.expected[offset : max(offset, min(offset + size, self.size))].tobytes()
        assert bytes(data) == expected, (step, label, self.name, offset, size, len(data), self.size)

    def read_row(self, interface, offset, size):
        if interface == "posix":
            return os.pread(self.descriptor, size, offset)
        row, status = bytearray(size), MPI.Status()
        self.file.Read_at(offset, row, status)
        return row[: status.Get_count()]

    def write_row(self, interface, offset, row):
        if interface == "posix":
            assert os.pwrite(self.descriptor, row, offset) == len(row)
        elif interface == "immediate":
            self.file.Iwrite_at(offset, row).Wait()
        else:
            self.file.Write_at(offset, row)

    def draw_tiles(self):
        """Return each rank's offset, and the size, the stride and the count of the rows."""
        size = generator.choice([1, 8, 8, 100, 100, 1000, 5000, 70_000])
        count = min(generator.choice([3, 12, 40, 150]), max(1, 150_000 // size))
        start = generator.choice(self.bases) + generator.randrange(WINDOW_BYTES)
        start = self.size if generator.random() < 0.1 and self.size < STRIPE_BYTES else start
        width = size + generator.choice([0, 0, 3])
        if generator.random() < 0.6:
            step_bytes, stride = width, width * comm.size + generator.choice([0, 50])
        else:
            step_bytes, stride = width * count, width
        indices = generator.sample(range(comm.size), comm.size)
        return [start + index * step_bytes for index in indices], size, stride, count

    def set_view(self, offset, size, stride, count):
        filetype = MPI.BYTE.Create_vector(count, size, stride).Commit()
        self.file.Set_view(offset, MPI.BYTE, filetype)
        filetype.Free()


def draw_bytes(*shape):
    return np.random.default_rng(generator.getrandbits(32)).integers(1, 256, shape, np.uint8)


def draw_rank():
    return generator.randrange(comm.size) == comm.rank


def transfer_tiles(shared):
    """Some ranks write their tiles, while the others read theirs."""
    offsets, size, stride, count = shared.draw_tiles()
    interface, write_share = generator.choice(INTERFACES), generator.choice([0, 0.3, 1, 1])
    has_view = interface in ("list", "collective")
    writes = [generator.random() < write_share for _ in offsets]
    writes = writes[:1] * comm.size if interface == "collective" else writes
    interfaces = [generator.choice([interface, "posix"]) for _ in offsets]
    data, offset = draw_bytes(comm.size, count, size), offsets[comm.rank]
    readable_count = sum(offset + index * stride + size <= shared.size for index in range(count))
    if has_view:
        shared.set_view(offset, size, stride, count)
        suffix, rows = "_all" * (interface == "collective"), data[comm.rank].copy()
        if writes[comm.rank]:
            getattr(shared.file, "Write" + suffix)(rows)
        else:
            getattr(shared.file, "Read" + suffix)(rows[:readable_count])
            for index in range(readable_count):
                shared.check_bytes(offset + index * stride, size, rows[index], interface)
        shared.file.Set_view(0)
    elif writes[comm.rank]:
        for index, row in enumerate(data[comm.rank]):
            shared.write_row(interfaces[comm.rank], offset + index * stride, row)
    else:
        for start in range(offset, offset + stride * count, stride)[
            : readable_count if any(writes) else count
        ]:
            shared.check_bytes(
                start,
                size,
                shared.read_row(interfaces[comm.rank], start, size),
                interfaces[comm.rank],
            )
    for rank, offset in enumerate(offsets):
        for index in range(count if writes[rank] else 0):
            shared.record_write(offset + index * stride, data[rank, index])
    shared.last_rows = offsets[generator.randrange(comm.size)], size, stride, count


def check_last_rows(shared):
    offset, size, stride, count = shared.last_rows
    interfaces = [generator.choice(["posix", "rows", None]) for _ in range(comm.size)]
    for start in range(offset, offset + stride * count, stride) if interfaces[comm.rank] else ():
        shared.check_bytes(start, size, shared.read_row(interfaces[comm.rank], start, size), "last")


def watch_rows(shared):
    """A rank that sees a new row must see all earlier ones."""
    (offset, *_), size, stride, count = shared.draw_tiles()
    size = min(size, 1000)
    offsets, is_writer = range(offset, offset + stride * count, stride), draw_rank()
    interfaces = [generator.choice(["posix", "rows"]) for _ in range(comm.size)]
    rows = [shared.expected[start : start + size] % 255 + 1 for start in offsets]
    if is_writer:
        for start, row in zip(offsets, rows, strict=True):
            shared.write_row(interfaces[comm.rank], start, row)
    else:
        seen_count = 0
        for index in [*range(count)][:20] + [*range(count)][::-5]:
            is_new = (
                shared.read_row(interfaces[comm.rank], offsets[index], size)
                == rows[index].tobytes()
            )
            assert is_new or index >= seen_count, (step, index, seen_count)
            seen_count = max(seen_count, index) if is_new else seen_count
    for start, row in zip(offsets, rows, strict=True):
        shared.record_write(start, row)
    shared.last_rows = offset, size, stride, count


def check_size(shared):
    functions = [
        lambda: os.fstat(shared.descriptor).st_size,
        lambda: os.stat(shared.name).st_size,
        lambda: os.lseek(shared.descriptor, 0, os.SEEK_END),
        lambda: next(item for item in os.scandir() if item.name == shared.name).stat().st_size,
        shared.file.Get_size,
    ]
    function = generator.choice(functions)
    assert not draw_rank() or function() == shared.size, step


def truncate_file(shared):
    size = generator.choice(shared.bases) + generator.randrange(WINDOW_BYTES)
    if generator.random() < 0.3:
        shared.file.Set_size(size)
    elif draw_rank():
        os.ftruncate(shared.descriptor, size)
    shared.expected[size : shared.size], shared.size = 0, size


def append_rows(shared):
    rows = draw_bytes(generator.choice([1, 20]), generator.choice([5, 900]))
    if shared.size > STRIPE_BYTES + (2 << 20):
        return
    if draw_rank():
        with open(shared.name, "ab", 0) as file:
            for row in rows:
                file.write(row)
    shared.record_write(shared.size, rows.ravel())


def set_time(shared):
    if draw_rank():
        os.utime(shared.name, ns=(step, step))
    comm.Barrier()
    assert os.fstat(shared.descriptor).st_mtime_ns == step, step
    comm.Barrier()
    (offset, *_), size, stride, count = shared.draw_tiles()
    rows, interface, start_ns = draw_bytes(count, size), generator.choice(INTERFACES), 0
    is_writer = draw_rank()
    for index, row in enumerate(rows):
        if is_writer:
            start_ns = time.time_ns()
            shared.write_row(interface, offset + index * stride, row)
        shared.record_write(offset + index * stride, row)
    start_ns = comm.allreduce(start_ns, MPI.MAX)
    assert not draw_rank() or os.stat(shared.name).st_mtime_ns >= start_ns - 20_000_000, step


def increment_under_lock(shared):
    offset, interface = generator.choice(shared.bases), generator.choice(["posix", "rows"])
    if offset + 64 > shared.size:
        return
    for _ in range(3):
        fcntl.lockf(shared.descriptor, fcntl.LOCK_EX, 1, 1 << 40)
        for start in range(offset, offset + 64, 8):
            row = np.frombuffer(shared.read_row(interface, start, 8), np.uint8)
            shared.write_row(interface, start, row + 1)
        fcntl.lockf(shared.descriptor, fcntl.LOCK_UN, 1, 1 << 40)
    shared.expected[offset : offset + 64] += 3 * comm.size


def rename_file(shared):
    if draw_rank():
        os.rename(shared.name, f"file{step}")
    shared.name = f"file{step}"


def reopen_file(shared):
    shared.close()
    shared.open()


def use_page_cache(shared):
    offset, row = generator.choice(shared.bases), draw_bytes(100)
    kind = generator.choice(["read", "write", "sendfile"])
    if offset + 100 > shared.size:
        return
    if not draw_rank():
        pass
    elif kind == "sendfile":
        with tempfile.TemporaryFile() as copy:
            while os.sendfile(copy.fileno(), shared.descriptor, offset + copy.tell(), 1 << 20):
                copy.seek(0, 2)
                if copy.tell() >= 1 << 20:
                    break
            copy.seek(0)
            shared.check_bytes(offset, 1 << 20, copy.read(1 << 20), kind)
    else:
        with mmap.mmap(
            shared.descriptor, 0, access=mmap.ACCESS_WRITE if kind == "write" else mmap.ACCESS_READ
        ) as view:
            shared.check_bytes(offset, WINDOW_BYTES, view[offset : offset + WINDOW_BYTES], kind)
            if kind == "write":
                view[offset : offset + 100] = row
                view.flush()
    if kind == "write":
        shared.record_write(offset, row)


def replace_file(shared):
    """The ranks go on using the removed file."""
    if draw_rank():
        os.unlink(shared.name)
    for function in (transfer_tiles, check_last_rows, transfer_tiles):
        comm.Barrier()
        function(shared)
    shared.close()
    files[files.index(shared)] = SharedFile(f"file{step}")


WEIGHTS = {
    transfer_tiles: 40, check_last_rows: 20, watch_rows: 6, check_size: 8, truncate_file: 4,
    append_rows: 4, set_time: 3, increment_under_lock: 1, rename_file: 2, reopen_file: 2,
    use_page_cache: 1, replace_file: 3,
}  # fmt: skip
step, files = 0, [SharedFile(name) for name in "ab"]
while not is_last_step(comm, step // 4):
    shared = generator.choice(files)
    for _ in range(4):
        step += 1
        shared = shared if shared in files else files[0]
        generator.choices(list(WEIGHTS), WEIGHTS.values())[0](shared)
        comm.Barrier()
for shared in files:
    if comm.rank == 0:
        print(shared.name, hashlib.sha256(shared.expected[: shared.size]).hexdigest())
    shared.close()
