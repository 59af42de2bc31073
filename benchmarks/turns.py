"""Times one program under several runtimes, which stay alive and take short, shuffled turns.

While one job runs, all processes of the others are suspended, agents included. So each job has the
cores to itself, and a change of the machine's speed affects all alike. A figure is the ratio of the
total times, with a 95% bootstrap interval over the rounds. The ranks' side is
`programs/turn_client.py`, or `programs/model_turns.c` in an unmodified model.

Idle agents wake at whole seconds of the wall clock, so turns of random length sample them fairly.
Timers that fall due during a suspension fire before the next turn, which hides some of their work.
A suspended job keeps its reserved cores, so only the
first of two jobs that bind their ranks gets them.
"""

import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

from benchmarks.runs import create_mpich_environment

PROGRAM_DIRECTORY = Path(__file__).with_name("programs")
REFERENCE_NAME = "MPICH"
START_TIMEOUT_SECONDS = 300
# No checkpoint falls into a turn, and a suspended node does not count as lost.
TIDEOVER_OPTIONS = (
    *("--spares", "0", "--checkpoint-interval", "1h"),
    *("--max-loss", "2h", "--store-interval", "2h"),
)


def add_options(parser):
    add = parser.add_argument
    add("--nodes", type=int, default=2)
    add("--ranks-per-node", type=int, default=4)
    add("--first-core", type=int, default=0)
    add("--free-cores", type=int, default=0, help="cores beyond one per rank")
    add("--rounds", type=int, default=40)
    add("--turn-seconds", type=float, nargs=2, default=(0.03, 0.3), metavar=("MIN", "MAX"))
    add("--control", action="store_true", help="also run MPICH against itself")
    add("--other", metavar="PYTHON", help="the interpreter of another installation of tideover")
    add("--open-mpi", metavar="PYTHON", help="an interpreter with mpi4py on Open MPI; one node")
    add("--option", action="append", default=[], help="an argument for `tideover run`")


@dataclass
class Job:
    name: str
    process: subprocess.Popen
    stream: object = None
    processes: tuple = ()

    def run_turn(self, workload, count):
        """Resume the job for one call of `run_workload`."""
        self.resume()
        reply = self.run_workload(workload, count)
        self.suspend()
        return reply

    def run_workload(self, workload, count):
        """Return the seconds that `count` repetitions took, and a digest of their results."""
        print(json.dumps([workload, count]), file=self.stream, flush=True)
        reply = self.stream.readline()
        if not reply:
            raise RuntimeError(f"the job under {self.name} ended during {workload}")
        return json.loads(reply)

    def resume(self):
        for process in self.processes:
            process.resume()

    def suspend(self):
        for process in self.processes:
            process.suspend()

    def list_processes(self):
        root = psutil.Process(self.process.pid)
        return (root, *root.children(recursive=True))

    def kill(self):
        with contextlib.suppress(psutil.NoSuchProcess):
            for process in self.list_processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
        self.process.wait()


def list_runtimes(options, cores, mpiexec):
    """Return the command prefix, the environment and the interpreter of each runtime, by name."""
    rank_count = str(options.nodes * options.ranks_per_node)
    binding = "user:" + ",".join(map(str, cores[: int(rank_count)]))
    prefix = [mpiexec, "-n", rank_count, "-bind-to", binding]
    environment = create_mpich_environment(options.nodes) if options.nodes > 1 else {}
    runtimes = {REFERENCE_NAME: (prefix, environment, sys.executable)}
    if options.control:
        runtimes["control"] = runtimes[REFERENCE_NAME]
    if options.open_mpi:
        launcher = [Path(options.open_mpi).with_name("mpiexec"), "--allow-run-as-root"]
        placement = ["--map-by", f"pe-list={binding[5:]}:ordered", "--bind-to", "core"]
        runtimes["Open MPI"] = [*launcher, "-n", rank_count, *placement], {}, options.open_mpi
    layout = ["--nodes", str(options.nodes), "--ranks-per-node", str(options.ranks_per_node)]
    for name, python in (("other", options.other), ("tideover", sys.executable)):
        if python:
            command = [python, "-m", "tideover", "run", *layout, *TIDEOVER_OPTIONS]
            runtimes[name] = [*command, *options.option], {}, python
    return runtimes


def start_jobs(options, program, arguments=()):
    """Start the Python `program` under each runtime. The context has the suspended jobs."""

    def prepare_command(python, port, _directory):
        return [python, PROGRAM_DIRECTORY / program, port, *arguments]

    return _start_jobs(options, Path(sys.executable).with_name("mpiexec"), prepare_command)


def start_model_jobs(options, model_directory, command, routine, first_call):
    """The same for an unmodified model, whose unit of work is a call of the symbol `routine`."""

    def prepare_command(_python, port, directory):
        shutil.copytree(model_directory, directory, symlinks=True, dirs_exist_ok=True)
        library = Path(directory, "model_turns.so")
        definitions = f"-DROUTINE={routine}", f"-DPORT={port}", f"-DFIRST_TURN_CALL={first_call}"
        source = PROGRAM_DIRECTORY / "model_turns.c"
        subprocess.run(
            ["gcc", "-O2", "-shared", "-fPIC", *definitions, source, "-o", library], check=True
        )
        return ["env", f"LD_PRELOAD={library}", *command]

    return _start_jobs(options, "mpiexec", prepare_command)


@contextlib.contextmanager
def _start_jobs(options, mpiexec, prepare_command):
    core_count = options.nodes * options.ranks_per_node + options.free_cores
    cores = sorted(os.sched_getaffinity(0))[options.first_core :][:core_count]
    with contextlib.ExitStack() as stack:
        jobs = []
        for name, (prefix, environment, python) in list_runtimes(options, cores, mpiexec).items():
            directory = stack.enter_context(tempfile.TemporaryDirectory())
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            listener.settimeout(START_TIMEOUT_SECONDS)
            port = listener.getsockname()[1]
            variables = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"), "1")
            variables["MPI4PY_RC_THREAD_LEVEL"] = "funneled"
            command = [*prefix, *prepare_command(python, port, directory)]
            process = subprocess.Popen(
                ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)],
                cwd=directory,
                env=os.environ | environment | variables | {"TMPDIR": directory},
                stdout=subprocess.DEVNULL,
                stderr=stack.enter_context(Path(directory, "stderr").open("w")),
            )
            jobs.append(job := Job(name, process))
            stack.callback(job.kill)
            try:
                job.stream = stack.enter_context(listener.accept()[0]).makefile("rw")
            except TimeoutError:
                sys.exit(f"{name} did not start:\n{Path(directory, 'stderr').read_text()}")
            job.stream.readline()
            time.sleep(2)  # The start-up of a job ends with its first commit.
            job.processes = job.list_processes()
            job.suspend()
        yield jobs


def run_round(jobs, workload, count):
    """Return the seconds of each job's turn. All jobs must compute the same digest."""
    replies = {job.name: job.run_turn(workload, count) for job in random.sample(jobs, len(jobs))}
    if len({digest for _, digest in replies.values()}) > 1:
        raise RuntimeError(f"wrong result in {workload}: (seconds, digest) is {replies}")
    return [replies[job.name][0] for job in jobs]


def resample_totals(rounds):
    """Return the column totals of each bootstrap sample of the rows of `rounds`."""
    return rounds[np.random.default_rng(0).integers(len(rounds), size=(2000, len(rounds)))].sum(1)


def measure_workload(jobs, workload, options):
    """Print the reference's mean time per repetition, and each other job's ratio to it."""
    count = 1
    while (seconds := min(run_round(jobs, workload, count))) < 0.005:
        count *= 4
    seconds = min(seconds, *run_round(jobs, workload, count))
    durations = (random.uniform(*options.turn_seconds) for _ in range(options.rounds))
    counts = [max(1, round(duration * count / seconds)) for duration in durations]
    times = np.array([run_round(jobs, workload, count) for count in counts])
    samples = resample_totals(times)
    lows, highs = np.percentile(samples / samples[:, :1], (2.5, 97.5), axis=0)
    totals = times.sum(0)
    cells = [
        f"{job.name} {totals[index] / totals[0]:.3f} ({lows[index]:.3f}-{highs[index]:.3f})"
        for index, job in enumerate(jobs)
    ]
    reference = f"{REFERENCE_NAME} {1e6 * totals[0] / sum(counts):10.2f} us"
    print(f"{workload:22}", reference, *cells[1:], sep="  ", flush=True)
