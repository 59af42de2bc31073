"""Runs the compiled stencil under `mpiexec` or `tideover run`, and returns what the run measured.

`BENCHMARK_PYTHON` names the interpreter of another installation of tideover, so that two versions
are measured by the same code.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from tideover.store.event_log import read_events
from tideover.store.location import open_store

PYTHON = os.environ.get("BENCHMARK_PYTHON", sys.executable)
MPIEXEC = Path(PYTHON).with_name("mpiexec")
JOB_NAME = "job"
TIMING_NAME = "timing.json"
COMPILED_STENCIL = Path(__file__).with_name("programs") / "compiled_stencil.c"
MPICH_LOOPBACK_ENVIRONMENT = {
    "FI_PROVIDER": "tcp",
    "FI_TCP_IFACE": "lo",
    "MPIR_CVAR_CH4_NETMOD": "ofi",
}


@dataclass
class Run:
    """`step_end_times` are Unix times. A repeated step has that of its last try."""

    wall_seconds: float
    digest: str
    step_end_times: np.ndarray
    summary: dict = field(default_factory=dict)
    events: list = field(default_factory=list)
    start_time: float = 0.0

    @property
    def step_seconds(self):
        """The median duration of a step."""
        return float(np.median(np.diff(self.step_end_times)))

    @property
    def stepping_seconds(self):
        """The time from the end of the first step to the end of the last."""
        return float(self.step_end_times[-1] - self.step_end_times[0])

    @property
    def start_up_seconds(self):
        return self.step_end_times[0] - self.start_time

    @property
    def finish_seconds(self):
        return self.start_time + self.wall_seconds - self.step_end_times[-1]

    def select(self, entry_type):
        return [entry for entry in self.events if isinstance(entry, entry_type)]


def compute_block_size(piece_bytes):
    """Return the stencil's `--block-size` that gives each rank about this much state."""
    return round((piece_bytes / 8) ** (1 / 3)) - 2


def compute_piece_bytes(block_size):
    """Return the size of a rank's state for the stencil's `--block-size`."""
    return 8 * (block_size + 2) ** 3


def run_stencil(prefix, arguments, output_directory=None, environment=None):
    """Build the stencil and run it under `prefix`, which may divert its `output_directory`."""
    with tempfile.TemporaryDirectory() as directory:
        compiler, executable = Path(PYTHON).with_name("mpicc"), Path(directory, "stencil")
        subprocess.run([compiler, "-O2", COMPILED_STENCIL, "-o", executable], check=True)
        command = [*map(str, [*prefix, executable, *arguments]), "--timing-file", TIMING_NAME]
        start_time = time.time()
        result = subprocess.run(
            command,
            cwd=directory,
            env=os.environ | (environment or {}),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        wall_seconds = time.time() - start_time
        if result.returncode:
            raise RuntimeError(
                f"{command} exited with {result.returncode}:\n{result.stderr[-4000:]}"
            )
        timing_path = Path(output_directory or directory, TIMING_NAME)
        times = np.array(json.loads(timing_path.read_text())["step_end_times"], float)
    return Run(wall_seconds, result.stdout.split()[-1], times, start_time=start_time)


def create_mpich_environment(node_count):
    """Make MPICH use shared memory inside a node and loopback TCP between nodes."""
    cliques = {"MPIR_CVAR_NUM_CLIQUES": str(node_count), "MPIR_CVAR_CLIQUES_BY_BLOCK": "1"}
    return MPICH_LOOPBACK_ENVIRONMENT | cliques


def run_under_mpiexec(node_count, ranks_per_node, arguments):
    """Like tideover, bind the ranks if there is a core for each."""
    rank_count, cores = node_count * ranks_per_node, sorted(os.sched_getaffinity(0))
    prefix = [MPIEXEC, "-n", rank_count]
    if rank_count <= len(cores):
        prefix += ["-bind-to", "user:" + ",".join(map(str, cores[:rank_count]))]
    return run_stencil(prefix, arguments, environment=create_mpich_environment(node_count))


def create_tideover_command(
    node_count, ranks_per_node, options, directory, trace=None, python=PYTHON
):
    """Return the command up to the program. Its store, summary and trace are in `directory`."""
    command = [python, "-m", "tideover", "run", "--nodes", node_count]
    command += ["--ranks-per-node", ranks_per_node, "--store", directory / "store"]
    command += ["--job", JOB_NAME, "--summary", directory / "summary.json", *options]
    if trace is not None:
        (directory / "trace.json").write_text(json.dumps(trace))
        command += ["--faults", directory / "trace.json"]
    return [*command, "--exec"]


def run_under_tideover(node_count, ranks_per_node, options, arguments, trace=None, directory=None):
    """Without `directory` the store is in memory, so that only `--store-bandwidth` limits it."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as temporary_directory:
        directory = directory or Path(temporary_directory)
        prefix = create_tideover_command(node_count, ranks_per_node, options, directory, trace)
        run = run_stencil(prefix, arguments, directory / "store" / JOB_NAME / "output")
        run.summary = json.loads((directory / "summary.json").read_text())
        run.events = read_events(open_store(str(directory / "store"), JOB_NAME))
    return run


def check_digest(run, reference):
    if run.digest != reference.digest:
        raise RuntimeError(f"wrong result: digest {run.digest}, expected {reference.digest}")
