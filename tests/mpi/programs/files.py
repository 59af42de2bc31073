"""Writes what MPI-IO puts into files, reads from them and answers."""

import array
import os
from pathlib import Path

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
transfer_bytes()
write_errors()
