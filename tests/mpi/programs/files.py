"""Writes what MPI-IO puts into files, reads from them and answers."""

import array
import hashlib
import itertools
import os
from pathlib import Path
from random import Random

from mpi4py import MPI
from results import IS_OPEN_MPI, write_outcome, write_result

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
status = MPI.Status()


def write_content(file, name):
    file.Sync()
    world.Barrier()
    write_result(name, file.Get_size(), Path(name).read_bytes().hex())
    world.Barrier()


def transfer_through_views():
    file = MPI.File.Open(world, "grid", MPI.MODE_CREATE | MPI.MODE_RDWR)
    file.Set_size(400)
    columns = MPI.INT.Create_subarray([4, 2 * size], [4, 2], [0, 2 * rank]).Commit()
    every_other = MPI.INT.Create_vector(5, 1, 2).Commit()
    file.Set_view(8, MPI.INT, columns)
    values = array.array("i", range(100 * rank, 100 * rank + 20))
    file.Write_all([values, 2, every_other], status)
    write_result(status.Get_count(MPI.INT), file.Get_position(), file.Get_byte_offset(9))
    write_content(file, "grid")
    file.Write_at(13, values[:3])
    file.Seek(-7, MPI.SEEK_CUR)
    write_content(file, "grid")
    file.Read([values, 1, every_other], status)
    write_result(values, status.Get_count(every_other), file.Get_position())
    file.Read_at_all(11, [values, 6], status)
    displacement, etype, filetype, representation = file.Get_view()
    write_result(values, displacement, etype.name, filetype.Get_extent(), representation)
    write_result(file.amode, file.atomicity, file.group_rank, file.Get_type_extent(columns))
    file.Close()
    write_result(bool(file))


def write_small_ranges():
    """Collective writes that are aggregated. Their gaps must keep the file's earlier bytes."""
    file, generator = MPI.File.Open(world, "rows", MPI.MODE_CREATE | MPI.MODE_RDWR), Random(1)
    file.Set_size(71 << 20)  # ROMIO fills a gap beyond the end with arbitrary bytes.
    for index, span in enumerate((5000, 20 << 20, 70 << 20, 5000)):
        borders = {*generator.sample(range(span), 400), *range(0, span, 30_000 + span // 2000)}
        ranges = [
            (start, end - start)
            for start, end in itertools.pairwise(sorted(borders))
            if generator.randrange(size + 1) == rank != index - 1
        ]
        offsets, sizes = zip(*ranges or [(0, 1)], strict=True)
        filetype = MPI.BYTE.Create_hindexed(sizes, offsets).Commit()
        file.Set_view(generator.randrange(1000) + (index == 3) * (16 << 20), MPI.BYTE, filetype)
        byte_count = sum(sizes) * bool(ranges)
        data = Random(rank + index * size).randbytes(2 * byte_count)
        datatype = MPI.BYTE.Create_resized(0, 2 if span == 5000 else 1).Commit()
        file.Write_all([data, byte_count, datatype], status)
        file.Sync()
        world.Barrier()
        digest = hashlib.sha256(Path("rows").read_bytes()).hexdigest()
        write_result(status.Get_count(), file.Get_position(), digest)
    file.Close()
    if not rank:
        os.unlink("rows")


def transfer_bytes():
    file = MPI.File.Open(world, "bytes", MPI.MODE_CREATE | MPI.MODE_EXCL | MPI.MODE_WRONLY)
    file.Write_at_all(3 * rank, bytes([rank + 1] * 2 * (rank != 1)))
    write_content(file, "bytes")
    write_outcome("write-only", file.Read, bytearray(1))
    file.Close()
    mode = MPI.MODE_RDONLY | MPI.MODE_APPEND | MPI.MODE_DELETE_ON_CLOSE
    file = MPI.File.Open(world, "bytes", mode)
    write_result(file.Get_position())
    file.Seek(-2, MPI.SEEK_END)
    buffer = bytearray(b"abcde")
    file.Read(buffer, status)
    write_result(buffer, status.Get_count())
    write_outcome("read-only", file.Write, buffer)
    file.Close()
    world.Barrier()
    write_result(os.path.exists("bytes"))


def transfer_without_blocking():
    file, buffer = MPI.File.Open(world, "later", MPI.MODE_CREATE | MPI.MODE_RDWR), bytearray(4)
    file.Preallocate(8 * size)
    file.Preallocate(1)
    file.Set_view(8 * rank)
    requests = [file.Iwrite_all(bytes([rank] * 2)), file.Iwrite_at(2, bytes([9, rank]))]
    MPI.Request.Waitall(requests, statuses := [MPI.Status(), MPI.Status()])
    file.Write_at_all_begin(4, data := bytes([rank + 5] * 4))
    file.Write_at_all_end(data, status)
    write_result([item.Get_count() for item in (*statuses, status)], file.Get_position())
    write_content(file, "later")
    file.Iread(buffer).Wait(status)
    write_result(buffer, status.Get_count())
    file.Read_all_begin(buffer)
    file.Read_all_end(buffer, status)
    write_result(buffer, file.Get_position())
    file.Close()


def transfer_at_shared_pointer():
    file, buffer = MPI.File.Open(world, "log", MPI.MODE_CREATE | MPI.MODE_RDWR), bytearray(2)
    file.Set_atomicity(True)
    file.Write_ordered(bytes([rank + 1] * (rank + 1)), status)
    write_result(status.Get_count(), file.atomicity)
    write_content(file, "log")
    start = file.Get_position_shared()
    world.Barrier()
    for index in range(10):
        file.Write_shared(bytes([rank, index]))
    file.Sync()
    world.Barrier()
    write_result(start, file.Get_position_shared())
    world.Barrier()
    file.Seek_shared(-20 * size, MPI.SEEK_CUR)
    records = []
    for _ in range(10):
        file.Iread_shared(buffer).Wait()
        records.append(buffer.hex())
    write_result(sorted(world.allreduce(records)))
    file.Set_view(1)
    file.Read_ordered_begin(buffer)
    file.Read_ordered_end(buffer)
    write_result(buffer if rank < 2 else None)
    file.Close()


def write_errors():
    write_outcome("missing", MPI.File.Open, world, "missing")
    write_outcome(
        "exists",
        MPI.File.Open,
        MPI.COMM_SELF,
        "grid",
        MPI.MODE_CREATE | MPI.MODE_EXCL | MPI.MODE_RDWR,
    )
    write_outcome("mode", MPI.File.Open, world, "grid", MPI.MODE_CREATE | MPI.MODE_RDONLY)
    write_outcome("null", MPI.FILE_NULL.Get_size)
    if not IS_OPEN_MPI:
        write_outcome("delete", MPI.File.Delete, "missing")
    file, calls = MPI.File.Open(world, "grid"), []
    file.Set_errhandler(
        MPI.File.Create_errhandler(lambda item, code: calls.append((item == file, code)))
    )
    file.Call_errhandler(MPI.ERR_IO)
    write_result(calls)
    file.Close()


transfer_through_views()
write_small_ranges()
transfer_bytes()
if not IS_OPEN_MPI:  # Both of its components hang or crash in these.
    transfer_without_blocking()
    transfer_at_shared_pointer()
write_errors()
