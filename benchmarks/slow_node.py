"""Slows one of two nodes beside a spare, and prints the moves: `python -m benchmarks.slow_node`.

It uses the first three CPUs of this process. Only the case "slow" should move a group.
"""

import argparse
import contextlib
import os
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tideover.protocol import history
from tideover.store.event_log import read_events
from tideover.store.location import open_store

PROGRAM = Path(__file__).with_name("programs") / "weighted_steps.py"
TIDEOVER = Path(sys.executable).with_name("tideover")
LOAD_DELAY_SECONDS = 15
STATUS_DELAY_SECONDS = 60
# The weight of rank 1, whether the nodes share their CPUs, and the busy processes on node 1's.
CASES = {"slow": (1, False, 2), "uneven": (3, False, 0), "shared": (1, True, 6)}


def run_case(name, directory, step_count):
    weight, is_shared, busy_count = CASES[name]
    cpus = list(map(str, sorted(os.sched_getaffinity(0))[:3]))
    cpu_lists = [",".join(cpus)] * 3 if is_shared else cpus
    program = [PROGRAM, str(step_count // (2 if name == "uneven" else 1)), str(weight)]
    keywords = {"cwd": directory, "env": os.environ | {"TIDEOVER_TOKEN": secrets.token_hex()}}
    with contextlib.ExitStack() as stack:

        def start_process(index, *words):
            words = ("taskset", "-c", cpu_lists[index], *words)
            process = stack.enter_context(
                subprocess.Popen(words, start_new_session=True, **keywords)
            )
            stack.callback(process.kill)
            return process

        agents = []
        for index in range(3):
            options = ["--job", "job", "--listen", "127.0.0.1:0", "--node-id", f"node-{index}"]
            agents.append(start_process(index, TIDEOVER, "agent", *options, *program))
            time.sleep(2)
        time.sleep(LOAD_DELAY_SECONDS)
        load_time = time.time()
        for _ in range(busy_count):
            start_process(1, sys.executable, "-c", "while True: pass")
        time.sleep(STATUS_DELAY_SECONDS)
        subprocess.run([TIDEOVER, "status"], check=True, **keywords)
        assert [agent.wait() for agent in agents] == [0, 0, 0]
    print_history(directory / "tideover-store", load_time)
    mpiexec = Path(sys.executable).with_name("mpiexec")
    subprocess.run([mpiexec, "-n", "2", sys.executable, *program], check=True, **keywords)
    result = (directory / "tideover-store/job/output/result.txt").read_text()
    print(f"{name}: equal to mpiexec: {result == (directory / 'result.txt').read_text()}")


def print_history(store_path, load_time):
    marks = []
    for entry in read_events(open_store(str(store_path), "job")):
        if isinstance(entry, history.NodeSlowed | history.TakeoverFinished):
            print(f"{entry.time - load_time:.0f} s after the load began: {entry}")
        elif isinstance(entry, history.StepReached) and entry.step:
            marks.append((entry.time - load_time, entry.step))
    for (start, first), (end, last) in zip(marks[::10], marks[10::10], strict=False):
        print(f"{start:4.0f} to {end:4.0f} s: {1e3 * (end - start) / (last - first):.1f} ms a step")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--steps", type=int, default=4000, help="of about 15 ms")
    arguments = parser.parse_args()
    for name in arguments.cases:
        with tempfile.TemporaryDirectory() as directory:
            run_case(name, Path(directory), arguments.steps)


if __name__ == "__main__":
    main()
