"""The program of the stored job: `model.py STEP_COUNT [MULTIPLIER]`.

It uses only integer arithmetic and raw random bits, so its results do not depend on the machine.
A rank creates the file `reached-RANK` and waits in each step for which a file `block-STEP` exists.
"""

import os
import random
import sys
import time
from pathlib import Path

import numpy as np

import tideover

step_count, multiplier = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 3
job = tideover.init()
comm, directory = job.comm, job.output_directory
rank = comm.rank


class Tally:
    def __init__(self):
        self.counts = np.zeros(4, np.int64)

    def state_dict(self):
        return {"counts": self.counts}

    def load_state_dict(self, values):
        self.counts[:] = values["counts"]


# Unseeded, and outside the state.
forcing = comm.bcast(random.getrandbits(16)) + int(np.random.PCG64().random_raw()) % 1000
tally, matrix = Tally(), np.arange(12, dtype=np.float32).reshape(3, 4)
state = {
    "new": comm.scatter([np.arange(16) * (index + 2) for index in range(comm.size)]),
    "old": np.zeros(16, np.int64),
    "rng": np.random.default_rng(rank),
    "tally": tally,
    "totals": [],
    "grid": {"column": matrix[:, 1], "fortran": np.asfortranarray(matrix), (0, "x"): None},
    "particles": np.array([(1, 0.5), (2, -0.0)], np.dtype([("id", ">u2"), ("x", "f8")], True)),
    "constants": (2**70, 1 + 2j, "é\udc80", b"\0\xff", np.float16(1.5), np.str_("a"), bytearray(1)),
    "legacy_rng": np.random.RandomState(np.random.SFC64(1)),
}
if multiplier == 7:  # A change of the program that a restart must refuse.
    history = state["history"] = np.zeros(step_count)
state["alias"] = state["totals"]
log = open(directory / f"rank_{rank}.log", "a")  # noqa: SIM115
print("set-up", file=log)


def advance(state, step):
    while os.path.exists(f"block-{step}"):
        Path(f"reached-{rank}").touch()
        time.sleep(0.02)
    state["old"], state["new"] = state["new"], state["old"]
    halo = comm.sendrecv(state["old"], (rank + 1) % comm.size, source=(rank - 1) % comm.size)
    noise = (state["rng"].bit_generator.random_raw(16) % 1000).astype(np.int64)
    noise += random.getrandbits(8) + int(np.random.randint(256))
    state["new"][:] = (multiplier * state["old"] + halo + noise + forcing) % 1_000_003
    total = comm.allreduce(int(state["new"].sum()))
    state["totals"].append(total)
    tally.counts[total % 4] += 1
    print(step, total, *tally.counts, file=log)
    if step % 4 == 0:
        (directory / f"field_{step}_{rank}.bin").write_bytes(state["new"].astype("<i8").tobytes())
    if step == 0:
        (directory / f"scratch_{rank}.txt").write_text(str(forcing + total))
    elif step == 2:
        time.sleep(0.5)  # The first files are published meanwhile, so later pieces refer to them.


job.run(advance, state, step_count)
print("end", len(state["alias"]), (directory / f"scratch_{rank}.txt").read_text(), file=log)
(directory / f"scratch_{rank}.txt").unlink()
(directory / f"final_{step_count}_{rank}.txt").write_text(str(state["new"].tolist()))
