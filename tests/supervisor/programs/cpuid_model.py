"""Checks its CPU in a thread, at any instant, and in a new child before each gate."""

import subprocess
import threading
from pathlib import Path

from gate import pass_gate
from llvmlite import binding
from mpi4py import MPI


def describe_cpu():
    return binding.get_host_cpu_name(), binding.get_host_cpu_features().flatten()


def repeat_description():
    while not is_finished.is_set():
        descriptions.add(describe_cpu())


comm, is_finished, descriptions = MPI.COMM_WORLD, threading.Event(), {describe_cpu()}
thread = threading.Thread(target=repeat_description)
thread.start()
for _ in range(5):
    # The dynamic loader prints what CPUID has told it.
    text = subprocess.check_output(["/lib64/ld-linux-x86-64.so.2", "--help"], text=True)
    descriptions.add(tuple(line.strip() for line in text.splitlines() if "x86-64-v" in line))
    if comm.rank == 0:
        pass_gate()
    comm.Barrier()
is_finished.set()
thread.join()
Path(f"cpu-{comm.rank}").write_text(repr(sorted(descriptions)))
