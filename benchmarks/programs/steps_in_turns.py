"""Runs a module's steps in the turns of `benchmarks.turns`: PORT MODULE [ARGUMENT]...

The module keeps a digest of its results in `state["checksum"]`. Each turn starts with an untimed
step.
"""

import runpy
import sys
import time

from turn_client import FIRST_TURN_STEP, receive_turn, report_turn

import tideover

job = tideover.init()
run_steps = job.run


def run_steps_in_turns(advance, state, step_count):
    first_step = last_step = FIRST_TURN_STEP - 1
    start_time = 0.0

    def advance_in_turn(state, step):
        nonlocal first_step, last_step, start_time
        if step > last_step:
            _, count = receive_turn(job.comm)
            first_step, last_step = step, step + count
        advance(state, step)
        if step >= FIRST_TURN_STEP and step == first_step:
            start_time = time.perf_counter()
        elif step >= FIRST_TURN_STEP and step == last_step:
            report_turn(job.comm, start_time, state["checksum"])

    run_steps(advance_in_turn, state, 1 << 40)


job.run = run_steps_in_turns
del sys.argv[1]
runpy.run_module(sys.argv.pop(1), run_name="__main__")
