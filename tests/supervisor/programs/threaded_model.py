"""An unmodified mpi4py program whose state is in a thread, a generator, open files and a child."""

import queue
import subprocess
import threading
from pathlib import Path

import numpy as np
from gate import pass_gate
from mpi4py import MPI

comm = MPI.COMM_WORLD
rows = comm.Split(comm.rank % 2, comm.rank)
left, right = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
random = np.random.default_rng(comm.rank)
field = random.random(20_002) * float(Path("scale.txt").read_text())
snapshots = queue.Queue()
counter = subprocess.Popen(["sha256sum"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def write_history():
    total = 0.0
    with open(f"history-{comm.rank}.bin", "wb") as file:
        while (snapshot := snapshots.get()) is not None:
            total += snapshot.sum()
            file.write(snapshot.tobytes() + np.float64(total).tobytes())


def generate_forcing():
    value = 0.0
    while True:
        value = 0.9 * value + random.normal()
        yield value


writer, forcing = threading.Thread(target=write_history), generate_forcing()
writer.start()
for step in range(40):
    if step % 10 == 5:
        pass_gate(comm)
    comm.Sendrecv(field[-2:-1], right, recvbuf=field[:1], source=left)
    comm.Sendrecv(field[1:2], left, recvbuf=field[-1:], source=right)
    field[1:-1] += 0.25 * (field[:-2] - 2 * field[1:-1] + field[2:]) + 0.01 * next(forcing)
    heat = np.array([field[1:-1].sum()])
    comm.Allreduce(MPI.IN_PLACE, heat)
    snapshots.put(field[::100].copy())
    counter.stdin.write(heat.tobytes())
    counter.stdin.flush()
    row_heat = rows.allreduce(float(heat[0]) * comm.rank)
    for rank in range(comm.size):  # All ranks append to one file, in turn.
        if rank == comm.rank:
            with open("log.txt", "a") as file:
                print(step, rank, repr(row_heat), file=file)
        comm.Barrier()
    if comm.rank == 0:
        print(f"step {step}: {heat[0]!r}", flush=True)

snapshots.put(None)
writer.join()
np.save(f"field-{comm.rank}.npy", field)
Path(f"digest-{comm.rank}.txt").write_bytes(counter.communicate()[0])
