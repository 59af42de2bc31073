"""Prints a line to both standard streams in every step, and writes one output file per rank."""

import sys

from gate import run_until_gate

import tideover

job = tideover.init()


def advance(state, step):
    print(f"step {step}")
    print(f"warning {step}", file=sys.stderr)
    with open(job.output_directory / f"steps-{job.comm.rank}.txt", "a") as file:
        print(step, file=file)


run_until_gate(job, advance, {})
print("done")
print("no line end", end="", file=sys.stderr)
