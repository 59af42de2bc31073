"""Keeps many values outside its state, and writes a log line per step. It ends at the gate.

Without an argument all of them can be saved or are harmless. An argument adds to the last rank one
that cannot be saved, or a child process.
"""

import collections
import ctypes
import dataclasses
import decimal
import functools
import itertools
import operator
import os
import random
import sys
import time
from pathlib import Path

import hidden_helper
import numpy as np
import scipy.integrate
import scipy.interpolate

import tideover

job = tideover.init()
comm, output = job.comm, job.output_directory
variant = sys.argv[1] if sys.argv[1:] and comm.rank == comm.size - 1 else ""
step_count = int(os.environ.get("GATE_STEP_COUNT", "0"))
state = {"u": np.linspace(0, comm.rank + 1, 20_000), "is_done": False}
log = (output / f"{comm.rank}.log").open("a")


@dataclasses.dataclass
class Sample:
    step: int
    value: float


class Integrator:
    call_count = 0

    def __init__(self):
        self.previous = np.zeros(20_000)

    def integrate(self, u):
        Integrator.call_count += 1
        tendency = np.sin(u)
        u += 0.015 * tendency - 0.005 * self.previous + 1e-6 * Integrator.call_count
        self.previous = tendency


def create_filter():
    level = 0.0

    def filter_value(value):
        nonlocal level
        level = 0.9 * level + value
        return level

    return filter_value


def number_frame(numbers=[]):  # noqa: B006
    numbers.append(len(numbers))
    number_frame.total += numbers[-1]
    return number_frame.total


@functools.cache
def compute_weight(index):
    return 1 / (1 + index)


number_frame.total = 0
integrator, filter_value = Integrator(), create_filter()
noise, dice = np.random.default_rng(comm.rank), random.Random(comm.rank)
history, window, written_paths = [], collections.deque(maxlen=7), []
mean, scratch, late_sum = np.zeros(20_000), np.empty(20_000), np.zeros(3)
peak, loaded_period, forcing = -1.0, -1, None
executed_steps, spinner, total_seconds = [], itertools.cycle("|/"), 0.0
labels = (index**2 for index in itertools.accumulate(itertools.count()))
solver = scipy.integrate.RK23(lambda t, y: np.cos(t), 0, [0.0], 1e9, max_step=0.1)
library_count, saved_count = decimal.Context(), ctypes.c_int()
libc = ctypes.CDLL(None)


def advance(state, step):
    global peak, loaded_period, forcing, total_seconds
    start_time = time.monotonic()
    with open(f"trace-{comm.rank}", "a") as trace:
        print(os.getpid(), step, file=trace)
    if not step_count:
        time.sleep(0.01)
    if executed_steps[-1:] == [-1]:
        print(next(spinner), total_seconds)
    executed_steps.append(step)
    if step // 25 != loaded_period:
        loaded_period = step // 25
        spline = scipy.interpolate.CubicSpline([0, 1, 2], [0, loaded_period, 1])
        forcing = functools.partial(operator.methodcaller("__call__", 0.5), spline)
    u = state["u"]
    scratch[:] = np.roll(u, 1)
    u += 0.01 * (scratch - u) + 1e-3 * forcing() + compute_weight(step % 5)
    integrator.integrate(u)
    window.append(float(u[0]))
    u[:4] += noise.random(4) + dice.random() + filter_value(u[5]) + hidden_helper.count_call()
    u %= 3 + comm.allreduce(step % 3) + sum(window) % 1
    solver.step()
    saved_count.value += 1
    u[0] += solver.y[0] + saved_count.value
    if variant == "generator":
        u[0] += next(labels)
    elif variant == "library":
        library_count.prec += 1
        u[0] += library_count.prec
    elif variant == "native" or (variant == "late" and step and os.path.exists("late")):
        native_count = ctypes.c_int.in_dll(libc, "optind")
        native_count.value += 1
        u[0] += native_count.value
    elif variant == "child":
        os.waitpid(os.posix_spawnp("true", ["true"], {}), 0)
    elif variant == "timer":
        state["seconds"] = time.monotonic()
    mean[:] += u
    peak = max(peak, u[7])
    history.append(Sample(step, float(u[1])))
    if step >= 20:
        late_sum[step % 3] += u[2]
    if step % 10 == 9:
        written_paths.append(output / f"mean_{comm.rank}_{number_frame()}.npy")
        np.save(written_paths[-1], mean[:50] / (step + 1))
    print(step, u[0], file=log, flush=True)
    total_seconds += time.monotonic() - start_time
    is_open = step + 1 == step_count if step_count else step > 0 and os.path.exists("gate")
    state["is_done"] = comm.allreduce(is_open and comm.rank == 0) > 0
    state["step_count"] = step + 1


job.run(advance, state, until=lambda state: state["is_done"])
sizes = [path.stat().st_size for path in written_paths]
(output / f"summary_{comm.rank}.txt").write_text(repr((history, peak, late_sum.tolist(), sizes)))
np.save(output / f"final_{comm.rank}.npy", state["u"])
if comm.rank == 0:
    Path("step_count").write_text(str(state["step_count"]))
