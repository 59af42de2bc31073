"""Passes each step's value through a file with a fixed name that only a child process opens."""

import subprocess

from gate import run_until_gate

import tideover

job = tideover.init()
state = {"values": []}


def advance(state, step):
    delay = 0.2 if step else 0  # Another process's step 0 is likely to write meanwhile.
    name = f"scratch-{job.comm.rank}"
    command = f"echo {step} > {name}; sleep {delay}; cat {name}"
    state["values"].append(subprocess.check_output(command, shell=True))


run_until_gate(job, advance, state)
print(job.comm.rank, state["values"])
