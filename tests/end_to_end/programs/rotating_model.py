"""Two fields that rotate time levels, a discarded scratch array and a large constant.

A rank appends a line to `pinned-RANK` for each step that it computes inside a piece's buffer.
"""

import ctypes
import hashlib

import numpy as np
from gate import run_until_gate

import tideover

LENGTH = 600_001
MODULUS = 1_000_003  # Keeps all values exact integers.

job = tideover.init()
comm = job.comm
levels = {
    "u": [job.create_array(LENGTH) for _ in range(2)],
    "v": [job.create_array(LENGTH) for _ in range(2)],
}
scratch = job.create_array(LENGTH)
constant = np.random.default_rng(comm.rank).integers(0, 1 << 20, LENGTH).astype(float)
state = {"u": levels["u"][0], "v": levels["v"][0], "constant": constant}


def is_in_piece(array):
    with open("/proc/self/maps") as maps:
        lines = [line for line in maps if "tideover-piece" in line]
    ranges = [[int(text, 16) for text in line.split()[0].split("-")] for line in lines]
    return any(start <= array.ctypes.data < end for start, end in ranges)


def advance(state, step):
    total = comm.allreduce(int(state["u"][-1]))
    for name, (first, second) in levels.items():
        source = state[name]
        state[name] = target = second if source is first else first
        job.discard(target)
        # Native code changes the level that a checkpoint may have just taken.
        ctypes.c_double.from_address(source.ctypes.data + 8 * step).value += 1
        np.multiply(source, 3, out=target)
        np.fmod(target + total, MODULUS, out=target)
    job.discard(scratch)
    np.add(state["v"], constant, out=scratch)
    state["u"] += scratch
    if is_in_piece(state["u"]) and is_in_piece(state["v"]):
        with open(f"pinned-{comm.rank}", "a") as file:
            print(step, file=file)


run_until_gate(job, advance, state)
print(comm.rank, *(hashlib.sha256(state[name]).hexdigest() for name in levels))
