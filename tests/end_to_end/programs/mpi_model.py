"""A generated mpi4py program whose initial field comes from rank 0. It ends at the gate.

Communicators are kept in the state, in a cache outside it, and in a variable from set-up that a
later step frees. The argument is the seed.
"""

import functools
import sys

import generated_program
import numpy as np
from gate import run_until_gate
from mpi4py import MPI

import tideover

CACHE_STEP = 12
FIELD_LENGTH = 100_000

job = tideover.init()
world = job.comm
whole_field = np.arange(world.size * FIELD_LENGTH) if world.rank == 0 else None
state = generated_program.create_state(MPI)
state.update(field=np.zeros(FIELD_LENGTH, int))
world.Scatter(whole_field, state["field"])
spin_up_comm = world.Dup()
total = np.zeros(1, int)
persistent_sum = world.Allreduce_init(state["field"][:1], total)


@functools.cache
def get_cached_comms():
    even = world.Split(MPI.UNDEFINED if world.rank % 2 else 0)
    return even, world.Create_cart([2, world.size // 2]).Sub([True, False])


def advance(state, step):
    generated_program.advance(MPI, state, int(sys.argv[1]), step)
    persistent_sum.Start()
    persistent_sum.Wait()
    increment = state["digest"] + int(total[0])
    if step < CACHE_STEP:
        increment += spin_up_comm.allreduce(increment)
    elif step == CACHE_STEP:
        spin_up_comm.Free()
    else:
        for comm in get_cached_comms():
            if comm != MPI.COMM_NULL:
                increment += comm.allreduce(increment)
    state["field"] += increment
    state["field"] %= 1_000_003


run_until_gate(job, advance, state)
np.save(job.output_directory / f"field_{world.rank}.npy", state["field"])
