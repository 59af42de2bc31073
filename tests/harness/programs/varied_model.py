"""A model with every kind of state, output file and printing. It also runs under mpiexec."""

import ctypes
import os

import numpy as np
from gate import run_until_gate
from mpi4py import MPI

import tideover

job = tideover.init()
comm, directory = MPI.COMM_WORLD, job.output_directory
rank, libc = comm.rank, ctypes.CDLL(None)
assert (job.comm.rank, job.comm.size) == (rank, comm.size)


class Tally:
    def __init__(self):
        self.counts = np.zeros(4, np.int64)

    def state_dict(self):
        return {"counts": self.counts}

    def load_state_dict(self, values):
        self.counts[:] = values["counts"]


initial_fields = [np.arange(64) * (index + 3) for index in range(comm.size)]
tally = Tally()
state = {
    "new": comm.scatter(initial_fields if rank == 0 else None),
    "old": np.zeros(64, np.int64),
    "rng": np.random.default_rng(rank),
    "tally": tally,
}
open_log = open(directory / f"open_{rank}.log", "a")  # noqa: SIM115
print("set-up", file=open_log)
print(f"{rank} set-up")


def advance(state, step):
    state["old"], state["new"] = state["new"], state["old"]
    halo = comm.sendrecv(state["old"], (rank + 1) % comm.size, source=(rank - 1) % comm.size)
    state["new"][:] = (3 * state["old"] + halo + state["rng"].integers(1000, size=64)) % 1_000_003
    total = comm.allreduce(int(state["new"].sum()))
    tally.counts[total % 4] += 1

    print(step, total, file=open_log)
    with open(directory / f"reopened_{rank}.log", "a") as log:
        print(step, *tally.counts, file=log)
    np.save(directory / f"overwritten_{rank}.npy", state["new"][: 1 + total % 64])
    (directory / f"rolling_{rank}").mkdir(exist_ok=True)
    (directory / f"rolling_{rank}" / str(step)).write_text(str(total))
    (directory / f"rolling_{rank}" / str(step - 3)).unlink(missing_ok=True)

    # One line spans three steps, with native text in the middle.
    if step % 3 == 0:
        print(f"{rank} {step} {total}", end=" ", flush=True)
    elif step % 3 == 1:
        libc.printf(b"native %d ", step)
        libc.fflush(None)
    else:
        print("x" * 300_000 if step % 30 == 2 else "end", flush=True)


run_until_gate(job, advance, state)
totals = comm.gather(tally.counts.tolist())
print(f"{rank} final {totals}")
# Both files are left open on purpose: the interpreter flushes them at exit.
print("after job.run", file=open_log)
final_file = open(directory / f"final_{rank}.txt", "w")  # noqa: SIM115
final_file.write(str(state["new"].sum()))
os.remove(directory / f"rolling_{rank}" / str(state["step_count"] - 1))
