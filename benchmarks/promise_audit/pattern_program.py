"""Runs one pattern: pattern_program.py PATTERN python|client DATA_DIRECTORY."""

import functools
import json
import os
import sys
import time
import zlib
from pathlib import Path
from typing import Any

import tideover
from benchmarks.promise_audit import runtime_patterns  # noqa: F401
from benchmarks.promise_audit.file_patterns import PATTERNS, STEP_COUNT, Context, StepFunction
from tideover import client

__all__ = ["PATTERNS"]


def advance(context: Context, run_step: StepFunction, step: int) -> None:
    state, comm = context.state, context.comm
    state["digest"] = comm.allreduce(zlib.crc32(repr((state["digest"], run_step(step))).encode()))
    if comm.rank == 0:
        print(f"step {step}", flush=True)
    time.sleep(float(os.environ["AUDIT_STEP_SECONDS"]))


def main() -> None:
    from mpi4py import MPI  # The audit imports this module for its patterns, without MPI.

    name, mode, data_directory = sys.argv[1:]
    state: dict[str, Any] = {"digest": 0, "step": 0}
    output_directory = tideover.init().output_directory if mode == "python" else Path()
    context = Context(MPI.COMM_WORLD, Path(data_directory), output_directory, state, [], set())
    run_step = functools.partial(advance, context, PATTERNS[name](context))
    if mode == "python":
        tideover.init().run(lambda _, step: run_step(step), state, STEP_COUNT)
    else:
        if directory := client.get_restart_directory():
            state.update(json.loads(Path(directory, "state").read_text()))
        while state["step"] < STEP_COUNT:
            run_step(state["step"])
            state["step"] += 1
            if state["step"] in context.skipped_steps:
                continue
            if directory := client.begin_checkpoint(state["step"], state["step"] == STEP_COUNT):
                Path(directory, "state").write_text(json.dumps(state))
                for hook in context.save_hooks:
                    hook()
                client.end_checkpoint()
    (output_directory / f"digest_{context.comm.rank}.txt").write_text(str(state["digest"]))


if __name__ == "__main__":
    main()
