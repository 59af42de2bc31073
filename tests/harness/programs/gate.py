"""Lets a test hold the program. No wait changes its results. See ../gates.py for the server.

Without GATE_PORT, as in a reference run, every gate is open. As a script, this passes the gate
whose index is its argument.
"""

import itertools
import os
import socket
import sys
import time

IDLE_SECONDS = 0.02
indices = itertools.count()


def report(kind, rank=0, value=0):
    """Send a value to the test. Return whether the program may go on."""
    if "GATE_PORT" not in os.environ:
        return True
    with socket.create_connection(("127.0.0.1", int(os.environ["GATE_PORT"]))) as connection:
        connection.sendall(f"{kind} {rank} {value}\n".encode())
        return connection.recv(1) == b"1"


def is_open(index):
    return report("gate", 0, index)


def is_released():
    """Return whether the test has opened all gates."""
    return report("release")


def is_first_visit(rank, step=0):
    """Return True once for these values, whatever is rolled back, and never in a reference run."""
    return not report("visit", rank, step)


def pass_gate(comm=None, poll=lambda: None):
    """Wait at the next numbered gate.

    All ranks of `comm` call this. Without `comm`, the wait has no collective.
    """
    index = next(indices)
    while True:
        may_pass = (comm is None or comm.rank == 0) and is_open(index)
        if comm.allreduce(int(may_pass)) if comm else may_pass:
            return
        poll()
        time.sleep(0.05)


def is_last_step(comm, step):
    """Report `step`, and return whether it ends a run that lasts until the release.

    All ranks of `comm` call this. A reference run gets the step count in GATE_STEP_COUNT.
    """
    if step_count := os.environ.get("GATE_STEP_COUNT"):
        return step + 1 == int(step_count)
    may_end = report("step", comm.rank, step)
    time.sleep(IDLE_SECONDS)
    is_last = comm.bcast(step > 0 and may_end)
    if is_last:
        report("step_count", comm.rank, step + 1)
    return is_last


def run_until_gate(job, advance, state):
    """Run slow steps until the release, so that a job cannot end before its faults."""

    def advance_and_poll(state, step):
        is_last = is_last_step(job.comm, step)
        advance(state, step)
        state["step_count"] = step + 1 if is_last else None

    state["step_count"] = None
    type(job).run(job, advance_and_poll, state, until=lambda state: state["step_count"])


if __name__ == "__main__":
    while not is_open(int(sys.argv[1])):
        time.sleep(0.05)
