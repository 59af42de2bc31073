"""A state and an output file that each need a multipart upload."""

import numpy as np
from gate import run_until_gate

import tideover

job = tideover.init()
comm = job.comm
state = {"field": np.random.default_rng(comm.rank).random(1_100_000)}


def advance(state, step):
    state["field"][step::1000] += comm.allreduce(state["field"][step])


run_until_gate(job, advance, state)
np.save(job.output_directory / f"field_{comm.rank}.npy", state["field"])
