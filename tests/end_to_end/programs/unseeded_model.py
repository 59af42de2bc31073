"""Draws values in set-up and keeps them outside the state. The root ignores what `bcast` returns.

With the argument `clock`, steps also use a value from the clock, and with `broadcast` one from rank
0's clock. Step 0's messages then differ too.
"""

import os
import random
import secrets
import sys
import time

import numpy as np
from gate import run_until_gate

import tideover

job = tideover.init()
comm = job.comm
own_values = (np.random.default_rng().random(), np.random.rand(), random.random())
random.seed(None)
np.random.seed(None)
own_values += (np.random.rand(), random.random())
own_values += (random.Random().random(), os.urandom(8), secrets.randbits(64))
if comm.rank == 0:
    root_values = own_values
    comm.bcast(root_values)
else:
    root_values = comm.bcast(None)
forcing = comm.bcast(time.time_ns()) if "broadcast" in sys.argv else 0
forcing += time.time_ns() if "clock" in sys.argv else 0
state = {"start_time": 0 if forcing else time.time_ns(), "forcing": 0, "values": []}


def advance(state, step):
    state["forcing"] += (forcing + comm.bcast(forcing)) * (comm.rank == 1)
    if (own_values, root_values) not in state["values"]:
        state["values"].append((own_values, root_values))


run_until_gate(job, advance, state)
print(comm.rank, state["values"], sep=";")
