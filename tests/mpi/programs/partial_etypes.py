"""Records writes of parts of an etype. The arguments name further routines."""

import sys
from pathlib import Path

from mpi4py import MPI

lines = []
file = MPI.File.Open(MPI.COMM_WORLD, "data", MPI.MODE_CREATE | MPI.MODE_RDWR)
for name in ("Write", "Write_all", "Iwrite", *sys.argv[1:], "Write_at"):
    file.Set_size(0)
    file.Set_view(0, MPI.DOUBLE)
    for data in (b"head", b"contents", b"size", b"last", b"x"):
        try:
            request = getattr(file, name)(*[1] * ("_at" in name), data)
            request and request.Wait()
            name.endswith("begin") and file.Write_all_end(data)
        except MPI.Exception as error:
            lines.append(f"is ERR_IO {error.Get_error_class() == MPI.ERR_IO}")
        lines.append(f"{name} {file.Get_position()} {Path('data').read_bytes()}")
file.Close()
Path("result.0").write_text("\n".join(lines))
