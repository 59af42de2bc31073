"""Records the file pointer after short reads. The arguments name the routines."""

import sys
from pathlib import Path

from mpi4py import MPI

if not (rank := MPI.COMM_WORLD.rank):
    Path("header.bin").write_bytes(b"header")
file, lines = MPI.File.Open(MPI.COMM_WORLD, "header.bin", MPI.MODE_RDWR), []
strided_type = MPI.BYTE.Create_resized(0, 2).Commit()
READS = {
    "Read": file.Read,
    "Read_all": file.Read_all,
    "Iread": lambda buffer: file.Iread(buffer).Wait(),
    "Iread_all": lambda buffer: file.Iread_all(buffer).Wait(),
    "Read_all_begin": lambda buffer: (file.Read_all_begin(buffer), file.Read_all_end(buffer)),
}
for name in sys.argv[1:]:
    for filetype in (MPI.BYTE, strided_type):
        for datatype in (MPI.BYTE, strided_type):
            file.Set_view(0, MPI.BYTE, filetype)
            READS[name]([bytearray(32), 16, datatype])
            lines.append(f"{name} {filetype.extent} {datatype.extent} {file.Get_position()}")
file.Close()
Path(f"result.{rank}").write_text("\n".join(lines))
