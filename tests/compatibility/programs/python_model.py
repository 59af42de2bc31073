"""`python_model.py FEATURE...`: a program for every release.

From step 12 on, a step prints "gate" and is slow while the file `~/gate` exists. After an upgrade
the program waits at four numbered gates, of which the first may be in set-up.
"""

import ctypes
import os
import random
import sys
import tempfile
import time
import types
from concurrent.futures import ThreadPoolExecutor

import gate
import numpy as np
from mpi4py import MPI

import tideover

GATE_STEPS = (440, 450, 460, 470)
features = sys.argv[1:]
STEP_COUNT = 520 if "longer" in features else 500
# With "early" a stop precedes the release's first rehearsal.
FIRST_SLOW_STEP, SLOW_STEP_SECONDS = (1, 4) if "early" in features else (12, 0.3)
job = tideover.init()
comm, directory = job.comm, job.output_directory
rank = comm.rank

if "unseeded" not in features:
    random.seed(rank)
    np.random.seed(rank)
forcing = np.random.random(4) + random.random()
if "unseeded" in features:
    forcing += np.random.default_rng().random() + os.urandom(1)[0]
if "setup_input" in features:
    forcing += np.loadtxt("input.txt").sum() + int(os.environ.get("MODEL_OFFSET", 0))
field = np.full(4, 1.0 + rank) / 3
state = {"field": field, "generator": np.random.default_rng(rank), "totals": []}
weights = None
if "new_entry" in features:
    mean = state["mean"] = np.zeros(4)
log = open(directory / f"log_{rank}.txt", "a")  # noqa: SIM115
print("set-up", file=log)
print("set-up of rank", rank)
(directory / f"setup_{rank}.txt").write_text("a later step removes this")
history = []
if "variables" in features:
    generator, start_time = np.random.default_rng(9), time.time()
    totals = types.SimpleNamespace(count=0, mean=np.zeros(4))
if "temporary" in features:
    scratch_path = os.path.join(tempfile.mkdtemp(), "scratch")
if "reader" in features:
    reader = open("input.txt")  # noqa: SIM115
if "background" in features:
    background_log = open(directory / f"background_{rank}.txt", "a", 1)  # noqa: SIM115
    executor = ThreadPoolExecutor(1)
    executor.submit(lambda: (time.sleep(2), print("background", file=background_log)))
if "native" in features:
    library = ctypes.CDLL(os.path.abspath("libcounter.so"))


def pass_gate(index):
    if os.path.exists("/tideover/output"):
        while not comm.bcast(rank == 0 and gate.is_open(index)):
            time.sleep(0.05)


def write_until_line(state):
    print("until", len(state["totals"]), file=log)


def advance(state, step):
    global field, weights
    if step >= FIRST_SLOW_STEP and os.path.exists(os.path.expanduser("~/gate")):
        print("gate", flush=True)
        time.sleep(SLOW_STEP_SECONDS)
    if step in GATE_STEPS:
        pass_gate(GATE_STEPS.index(step))
    if weights is None:
        weights = np.random.random(4)
    field += weights * state["generator"].random(4) + forcing * np.random.random() + random.random()
    total = np.empty(4)
    comm.Allreduce(field, total)
    field += 1 / total + 1 / comm.allreduce(float(field[0])) + 1 / comm.scan(field[1])
    # The last release returns a NaN of any rank, and the others only that of rank 0.
    largest = comm.allreduce(float("nan") if rank == step % comm.size else 1.0, MPI.MAX)
    state["totals"].append(total[0])
    print(step, total.sum().hex(), largest, file=log)
    if step == 3:
        (directory / f"setup_{rank}.txt").unlink()
        (directory / f"early_{rank}").mkdir()
        data = state["generator"].bytes(1000 if rank else 5 << 20)  # Above a released chunk.
        (directory / f"early_{rank}" / "large.bin").write_bytes(data)
    if step == 400 and "failing" in features and os.path.exists(os.path.expanduser("~/failure")):
        raise RuntimeError("a step fails")
    if step == 499:
        print("last step of rank", rank)
        data = (directory / f"early_{rank}" / "large.bin").read_bytes()
        field += sum(data[::4097])
    if "variables" in features:
        history.append(field[0])
        totals.count += 1
        totals.mean += (field - totals.mean) / totals.count
        field += generator.random() + 1 / totals.mean
    if "temporary" in features:
        with open(scratch_path, "a") as file:
            print(field[0].hex(), file=file)
    if "reader" in features:
        field += int(reader.readline())
    if "native" in features:
        field += library.count()
    if "libc" in features:
        counter = ctypes.c_int.in_dll(ctypes.CDLL(None), "optind")  # No release saves it.
        counter.value += 1
        field += counter.value


if "setup_gate" in features:
    pass_gate(0)
job.run(advance, state, STEP_COUNT, until=write_until_line if "until" in features else None)
if "temporary" in features:
    with open(scratch_path) as file:
        log.write(file.read())
log.close()
np.save(directory / f"final_{rank}.npy", np.concatenate([field, state["totals"], history]))
