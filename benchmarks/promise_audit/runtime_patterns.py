"""Patterns with threads, child processes, communicators and variables, and ones that fail."""

import atexit
import contextlib
import functools
import multiprocessing
import os
import queue
import signal
import subprocess
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

from benchmarks.promise_audit.file_patterns import (
    STEP_COUNT,
    STOP_STEP,
    Context,
    StepFunction,
    register_pattern,
    square,
)

FAILING_STEP = 150
CRASH_DIRECTORY_NAME = "crashes"


@register_pattern
def write_in_executor(context: Context) -> StepFunction:
    executor = ThreadPoolExecutor(1)

    def write_later(step: int, digest: int) -> None:
        time.sleep(0.1)
        (context.output_directory / f"late_{step}_{context.comm.rank}").write_text(str(digest))

    def submit_write(step: int) -> None:
        if step % 5 == 0:
            executor.submit(write_later, step, context.state["digest"])

    return submit_write


@register_pattern
def compress_in_child_process(context: Context) -> StepFunction:
    def start_compression(step: int) -> None:
        if step % 10 == 3:
            path = context.output_directory / f"field_{step}_{context.comm.rank}"
            path.write_text(str(context.state["digest"]))
            child = subprocess.Popen(["sh", "-c", 'sleep 0.2; gzip -n "$0"', path])
            atexit.register(child.wait)

    return start_compression


@register_pattern
def keep_idle_threads(context: Context) -> StepFunction:
    """A worker that waits for tasks, and monitors that wake periodically."""
    tasks: queue.Queue[int] = queue.Queue()
    results: queue.Queue[int] = queue.Queue()

    def work() -> None:
        while True:
            results.put(tasks.get() + 1)

    def monitor() -> None:
        while threading.main_thread().is_alive():
            threading.Event().wait(0.5)

    threading.Thread(target=work, daemon=True).start()
    threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
    threading.Thread(target=monitor).start()

    def run_task(step: int) -> int:
        tasks.put(step)
        return results.get()

    return run_task


@register_pattern
def keep_process_pool(context: Context) -> StepFunction:
    """The pool's idle workers inherit the open log."""
    log = open(context.output_directory / f"log_{context.comm.rank}.txt", "a")  # noqa: SIM115
    pool = multiprocessing.get_context("fork").Pool(2)
    return lambda step: print(pool.map(square, [step, 2]), file=log, flush=True)


@register_pattern
def keep_helper_process(context: Context) -> StepFunction:
    helper = subprocess.Popen(
        ["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=context.output_directory
    )

    def echo_step(step: int) -> bytes:
        assert helper.stdin is not None and helper.stdout is not None
        os.write(helper.stdin.fileno(), b"%d\n" % step)
        return helper.stdout.readline()

    return echo_step


@register_pattern
def name_directory_with_uuid(context: Context) -> StepFunction:
    (context.data_directory / uuid.uuid4().hex).mkdir()
    return lambda _: None


@register_pattern
def name_directory_with_urandom(context: Context) -> StepFunction:
    (context.data_directory / os.urandom(8).hex()).mkdir()
    return lambda _: None


@register_pattern
def cache_communicators(context: Context) -> StepFunction:
    comm = context.comm
    cache: dict[int, Any] = {}

    class Solver:
        columns: Any = None

        @functools.cached_property
        def rows(self) -> Any:
            return comm.Split(0, -comm.rank)

        def get_columns(self) -> Any:
            if self.columns is not None:
                return self.columns
            self.columns = comm.Split(comm.rank)
            return self.columns

    def get_copy(key: int) -> Any:
        try:
            return cache[key]
        except KeyError:
            cache[key] = comm.Dup()
            return cache[key]

    solver = Solver()
    return lambda step: (
        step > 2
        and [item.allgather(comm.rank) for item in (solver.rows, solver.get_columns(), get_copy(1))]
    )


@register_pattern
def assign_communicator_in_each_step(context: Context) -> StepFunction:
    solver = SimpleNamespace()

    def reduce_in_team(step: int) -> object:
        solver.team = context.comm.Split(step % 2 * context.comm.rank)
        return solver.team.allreduce(step)

    return reduce_in_team


@register_pattern
def name_state_in_scratch_variable(context: Context) -> StepFunction:
    """Each step assigns `solver.current` before it reads it."""
    context.state["levels"] = [[0], [1]]
    solver = SimpleNamespace(current=None)

    def update_level(step: int) -> object:
        solver.current = context.state["levels"][step % 2]
        solver.current[0] += step
        return solver.current[0]

    return update_level


@register_pattern
def crash_within_line(context: Context) -> StepFunction:
    """Rank 0's lines span its steps, and it is killed once in the middle of one."""
    marker_path = context.data_directory / "crashed"

    def print_progress(step: int) -> None:
        if context.comm.rank == 0 and step != STOP_STEP:
            print("working on", end=" ", flush=True)
            if step == FAILING_STEP and os.getenv("AUDIT_IS_PROTECTED"):
                with contextlib.suppress(FileExistsError):
                    os.mkdir(marker_path)
                    os.kill(os.getpid(), signal.SIGKILL)

    return print_progress


def crash_in_checkpoints(context: Context, first_step: int) -> StepFunction:
    """In the job's first run, rank 1 crashes in every checkpoint from `first_step` on.

    Each further launch offers its first checkpoint later, so it passes the step of the last crash
    and commits nothing.
    """
    if not os.getenv("AUDIT_IS_FIRST_RUN"):
        return lambda _: None
    directory = context.data_directory / CRASH_DIRECTORY_NAME
    directory.mkdir(exist_ok=True)
    crash_count = len(os.listdir(directory))

    def crash() -> None:
        if context.comm.rank == 1 and context.state["step"] >= first_step:
            (directory / str(crash_count)).mkdir()
            os.kill(os.getpid(), signal.SIGSEGV)

    context.save_hooks.append(crash)
    if crash_count:
        context.skipped_steps.update(range(min(first_step + 20 * crash_count, STEP_COUNT)))
    return lambda _: None


@register_pattern
def fail_in_every_checkpoint(context: Context) -> StepFunction:
    return crash_in_checkpoints(context, 0)


@register_pattern
def fail_in_later_checkpoints(context: Context) -> StepFunction:
    return crash_in_checkpoints(context, 100)


def register_failure(function: Callable[[Context], object]) -> object:
    """Call `function` on rank 1 in one step of the job's first run."""

    @functools.wraps(function)
    def set_up(context: Context) -> StepFunction:
        def fail(step: int) -> None:
            if (step, context.comm.rank) == (FAILING_STEP, 1) and os.getenv("AUDIT_IS_FIRST_RUN"):
                function(context)

        return fail

    return register_pattern(set_up)


@register_failure
def fail_with_exception(context: Context) -> object:
    return 1 / (context.comm.rank - 1)


@register_failure
def fail_with_crash(_: Context) -> None:
    os.kill(os.getpid(), signal.SIGSEGV)


@register_failure
def fail_with_hang(_: Context) -> None:
    time.sleep(1000)


@register_failure
def fail_with_deadlock(context: Context) -> None:
    context.comm.recv(source=0, tag=5)


@register_failure
def fail_with_unreceived_message(context: Context) -> None:
    context.comm.send(None, 0, tag=77)


@register_failure
def fail_with_sleeping_thread(_: Context) -> None:
    """A thread without daemon=True may still write output, so no checkpoint can be taken."""
    threading.Thread(target=time.sleep, args=[1000], name="sleeper").start()


@register_failure
def fail_with_second_thread(context: Context) -> None:
    ThreadPoolExecutor(1).submit(context.comm.sendrecv, None, 1, source=1).result()
