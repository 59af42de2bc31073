"""Each step opens a NetCDF file and reads one value. Set-up reads an optional file."""

import os

import netCDF4
from gate import run_until_gate

import tideover

job = tideover.init()
directory = os.environ["FORCING_DIRECTORY"]
scale = 1.0
if os.path.exists(f"{directory}/scale.nc"):
    with netCDF4.Dataset(f"{directory}/scale.nc") as dataset:
        scale = float(dataset["values"][0])
state = {"total": 0.0}


def advance(state, step):
    if step:  # Step 0 would show a change of `scale`.
        with netCDF4.Dataset(f"{directory}/wind.nc") as dataset:
            state["total"] += job.comm.allreduce(scale * float(dataset["values"][100_000 + step]))


run_until_gate(job, advance, state)
print(state["total"])
