"""A small finished job in a released format version, which every later release must read.

When the current version is released, add its job with

    uv run python -m tests.compatibility.stored_job
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.harness.commands import MPIEXEC, TIMEOUT_SECONDS, read_files
from tideover.protocol.records import FORMAT_VERSION

MODEL = Path(__file__).with_name("model.py")
STORE_PATH = Path(__file__).with_name("store")
STORED_JOB_NAME = "version-1"
STORED_STEP_COUNT = 6
RANK_COUNT = 4

_SEEDED_PROGRAM = """
import runpy, sys
from mpi4py import MPI
from tideover.rank.global_generators import seed_default_generators
seed_default_generators(sys.argv[1], MPI.COMM_WORLD.rank)
sys.argv = sys.argv[2:]
runpy.run_path(sys.argv[0], run_name="__main__")["log"].close()
"""


def run_reference(directory, seed, step_count):
    """Run the model under mpiexec, seeded as the job with the id `seed`. Return its files."""
    directory.mkdir()
    launcher = [MPIEXEC, "-n", str(RANK_COUNT)]
    subprocess.run(
        [*launcher, sys.executable, "-c", _SEEDED_PROGRAM, seed, MODEL, str(step_count)],
        cwd=directory,
        stdin=subprocess.DEVNULL,
        check=True,
        timeout=TIMEOUT_SECONDS,
    )
    return read_files(directory / "output")


def regenerate_job():
    job_name = f"version-{FORMAT_VERSION}"
    with tempfile.TemporaryDirectory() as directory:
        options = ["--nodes", "2", "--ranks-per-node", "2", "--spares", "0"]
        options += ["--job", job_name, "--checkpoint-interval", "0.1s"]
        subprocess.run(
            [sys.executable, "-m", "tideover", "run", *options, MODEL, str(STORED_STEP_COUNT)],
            cwd=directory,
            env={**os.environ, "TIDEOVER_TOKEN": "stored-job-token"},
            check=True,
        )
        shutil.rmtree(STORE_PATH / job_name, ignore_errors=True)
        shutil.copytree(
            Path(directory, "tideover-store", job_name),
            STORE_PATH / job_name,
            ignore=shutil.ignore_patterns(".tideover-staging"),
        )


if __name__ == "__main__":
    regenerate_job()
