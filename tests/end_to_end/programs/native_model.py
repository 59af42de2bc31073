"""Keeps sums in libraries, where they never affect the state. It ends at the gate.

The arguments are the library that is built from native_model.c, and one that a step loads.
"""

import ctypes
import os
import sys
import time
from pathlib import Path

import numpy as np

import tideover

job = tideover.init()
comm, output = job.comm, job.output_directory
step_count = int(os.environ.get("GATE_STEP_COUNT", "0"))
state = {"u": np.linspace(1, comm.rank + 2, 7), "is_done": False}


class Extremes(ctypes.Structure):
    _fields_ = (("low", ctypes.c_double), ("high", ctypes.c_double))


free = ctypes.CDLL(None).free
library = ctypes.CDLL(sys.argv[1])
library.create_meter.restype = ctypes.c_void_p
library.create_result.restype = ctypes.POINTER(ctypes.c_double)
library.summarise.restype = library.read_meter.restype = ctypes.c_double
levels, extremes = [np.zeros(1), np.zeros(1)], Extremes()
library.initialise(*(level.ctypes for level in levels))
meter = ctypes.c_void_p(library.create_meter())
meters = {"addresses": [meter.value]}


def load_late_library():
    late_library = ctypes.CDLL(sys.argv[2])
    late_library.add_value.restype = ctypes.c_double
    return late_library


def summarise():
    sums = library.summarise(), library.read_meter(meter), extremes.high
    sums += tuple(library.read_meter(ctypes.c_void_p(item)) for item in meters["addresses"])
    sums += library.read_meter(late_meter), load_late_library().add_value(ctypes.c_double(0))
    return repr(sums)


def advance(state, step):
    global late_meter, late_result
    if step == 2:
        late_meter = ctypes.c_void_p(library.create_meter())
        late_result = library.create_result(ctypes.c_double(0))
        meters["addresses"].append(library.create_meter())
    if step >= 2:
        value = ctypes.c_double(state["u"][0])
        load_late_library().add_value(value)
        for handle in (late_meter, ctypes.c_void_p(meters["addresses"][1])):
            library.update_meter(handle, value, ctypes.byref(extremes))
    with open(f"trace-{comm.rank}", "a") as trace:
        print(os.getpid(), step, file=trace)
    if not step_count:
        time.sleep(0.01)
    result = library.create_result(ctypes.c_double(comm.allreduce(step % 3)))
    state["u"] = np.cos(state["u"] + result[0])
    free(result)
    library.accumulate(state["u"].ctypes, ctypes.c_long(step))
    library.update_meter(meter, ctypes.c_double(state["u"][5]), ctypes.byref(extremes))
    library.write_logs(bytes(output / str(comm.rank)), ctypes.c_long(step))
    if step % 50 == 49:
        (output / f"sums_{comm.rank}_{step}.txt").write_text(summarise())
    is_open = step + 1 == step_count if step_count else step > 0 and os.path.exists("gate")
    state["is_done"] = comm.allreduce(is_open and comm.rank == 0) > 0
    state["step_count"] = step + 1


job.run(advance, state, until=lambda state: state["is_done"])
(output / f"summary_{comm.rank}.txt").write_text(summarise())
if comm.rank == 0:
    Path("step_count").write_text(str(state["step_count"]))
