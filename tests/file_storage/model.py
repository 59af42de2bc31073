"""Writes FRAME_COUNT frames of 2 MB, a growing file and small files, and reads them back."""

import hashlib
import os
import random
import sys
from pathlib import Path

from gate import pass_gate
from mpi4py import MPI

comm, frame_count = MPI.COMM_WORLD, int(sys.argv[1])
digest = hashlib.sha256()
for phase in range(4):
    if comm.rank == 0:
        for index in range(frame_count if phase == 0 else 0):
            Path(f"frame_{index}.bin").write_bytes(random.Random(index).randbytes(2_000_000))
        with open("history.bin", "ab") as file:
            file.write(random.Random(-phase - 1000).randbytes(1_500_000))
        with open("series.txt", "a+") as file:
            file.write(f"{Path('scale.txt').read_text()} {os.path.exists('late.txt')}\n")
    for index in range(50):
        Path(f"small_{comm.rank}_{index}").write_text(f"{phase} {index}")
    Path(f"scratch_{comm.rank}").write_text("temporary")
    pass_gate(comm)
os.remove(f"scratch_{comm.rank}")
for name in sorted(map(str, Path().glob("*.bin"))):
    digest.update(Path(name).read_bytes())
Path(f"digest_{comm.rank}").write_text(digest.hexdigest())
