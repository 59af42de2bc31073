"""Uses one directory from all ranks as real models do, with files open across every gate."""

# ruff: noqa: SIM115

import fcntl
import os
import shutil
import sqlite3
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from gate import pass_gate
from mpi4py import MPI
from physics import advance

comm = MPI.COMM_WORLD
rank, size = comm.rank, comm.size
if rank == 0:
    os.mkdir("restart")
    for index in range(1200):
        Path("restart", f"old_{index:04}_{'x' * 20}").touch()
    Path("counter").write_text("000000")
comm.Barrier()
records = os.open("global.bin", os.O_RDWR | os.O_CREAT, 0o644)
counter = os.open("counter", os.O_RDWR)
listing, listed_names = os.scandir("restart"), []
scratch = tempfile.TemporaryFile(dir=".")
private = tempfile.NamedTemporaryFile()
mapped = np.memmap(f"mapped-{rank}.bin", np.int64, "w+", shape=2000)
database = sqlite3.connect("steps.db", timeout=1000)
owner = open("owner.lock", "w")
if rank == size - 1:
    fcntl.flock(owner, fcntl.LOCK_EX)
    fcntl.lockf(owner, fcntl.LOCK_EX, 10)
    database.execute("create table steps (step, rank, value)")
    shutil.copy(shutil.which("echo"), "tool")
comm.Barrier()


def is_locked(function):
    try:
        function(owner, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False


value = rank + 1
for step in range(20):
    if step % 5 == 2:
        pass_gate(comm)
    listed_names.append(next(listing).name)
    os.pwrite(records, b"%7d\n" % value, 8 * (step * size + rank))
    comm.Barrier()
    value = advance(value, int(os.pread(records, 8, 8 * (step * size + (rank + 1) % size))))
    mapped[97 * step] += value
    for file in (scratch, private):
        file.write(b"%d " % value)
        file.flush()
    fcntl.lockf(counter, fcntl.LOCK_EX)
    os.pwrite(counter, b"%06d" % (int(os.pread(counter, 6, 0)) + 1), 0)
    fcntl.lockf(counter, fcntl.LOCK_UN)
    if rank == 0:
        print(step, is_locked(fcntl.flock), is_locked(fcntl.lockf))
    if rank == step % size:
        with open("history.txt", "a+") as file:  # An input that is extended.
            file.seek(0)
            file.write(f"{step}: {len(file.read())} bytes\n")
        with database:
            database.execute("insert into steps values (?, ?, ?)", (step, rank, value))
        Path("state.new").write_bytes(subprocess.check_output(["./tool", str(value)]))
        os.replace("state.new", "state")
    comm.Barrier()
    value = advance(value, int(Path("state").read_text()))

listed_names += [entry.name for entry in listing]
scratch.seek(0)
Path(f"result-{rank}.txt").write_text(
    f"{len(listed_names)} {len(set(listed_names))} {scratch.read()} "
    f"{Path(private.name).read_text()} {database.execute('select * from steps').fetchall()}"
)
comm.Barrier()
if rank == 1:
    shutil.rmtree("restart")
    os.unlink("tool")
    shutil.copyfile("history.txt", "history.copy")
    os.unlink("history.txt")
