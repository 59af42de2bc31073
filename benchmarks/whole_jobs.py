"""The wall time of packaged programs as whole jobs, and in parentheses their own timer.

    python -m benchmarks.whole_jobs ENVIRONMENT [--ranks 4] [--nodes 2] WORKLOAD...

The files are compared with those under the `mpiexec` of ENVIRONMENT, which has one node.
ENVIRONMENT is the prefix of a conda-forge environment, with `lammps=*=cpu*openmpi*`, or with
`fenics-dolfinx mpich netcdf4=*=mpi_mpich* h5py=*=mpi_mpich*`. `BENCHMARK_PYTHON` is as in `runs`.
"""

import argparse
import os
import re
import subprocess
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import psutil

from benchmarks.runs import JOB_NAME, PYTHON
from tests.harness.commands import kill_processes

PROGRAM = Path(__file__).with_name("programs") / "library_workloads.py"
LAMMPS_INPUT = """units lj
lattice fcc 0.8442
region box block 0 20 0 20 0 20
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 1.44 87287 loop geom
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0 2.5
fix 1 all nve
dump 1 all netcdf/mpiio 10 dump.nc id type x y z vx vy vz
run 250
"""
IMPORT_PROGRAM = """import time
start_time = time.monotonic()
import dolfinx, netCDF4
from mpi4py import MPI
print(f"Loop time of {MPI.COMM_WORLD.allreduce(time.monotonic() - start_time, MPI.MAX):.2f}")
"""
INPUTS = {"in.lj": LAMMPS_INPUT, "imports.py": IMPORT_PROGRAM, "files.py": PROGRAM.read_text()}
COMMANDS = {
    **{n: ["python", "files.py", n] for n in ("netcdf-collective", "netcdf-independent", "h5py")},
    "lammps": ["lmp", "-in", "in.lj"],
    "import": ["python", "imports.py"],
}


def time_job(command, directory, options):
    """Return the times as text, or None after `--timeout`."""
    directory.mkdir()
    for name, text in INPUTS.items():
        (directory / name).write_text(text)
    environment = os.environ | {
        "PATH": f"{options.environment.absolute() / 'bin'}:{os.environ['PATH']}",
        "OMP_NUM_THREADS": "1",
        "OPENBLAS_NUM_THREADS": "1",
        "OMPI_ALLOW_RUN_AS_ROOT": "1",
        "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    }
    log_path, start_time = directory.with_suffix(".log"), time.monotonic()
    with log_path.open("w") as log:
        streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
        process = subprocess.Popen(map(str, command), cwd=directory, env=environment, **streams)
    try:
        exit_code = process.wait(options.timeout)
    except subprocess.TimeoutExpired:
        root = psutil.Process(process.pid)
        kill_processes([root, *root.children(recursive=True)])
        process.wait()
        return None
    seconds, output = time.monotonic() - start_time, log_path.read_text()
    if exit_code:
        raise SystemExit(f"{command} exited with {exit_code}:\n{output[-4000:]}")
    own_seconds = float(re.findall(r"Loop time of (\d+\.\d+)", output)[0])
    return f"{seconds:.2f} s ({own_seconds:.2f})"


def has_equal_data(path, reference_path):
    """ROMIO's data sieving leaves 0xFF in gaps that no call has written, and tideover zeros."""
    actual, expected = np.fromfile(path, "u1"), np.fromfile(reference_path, "u1")
    if len(actual) != len(expected):
        return False
    return bool(np.all((actual == expected) | ((actual == 0) & (expected == 0xFF))))


def compare_jobs(workload, root, options):
    arguments = ["-n", options.ranks, *COMMANDS[workload]]
    prefix = [PYTHON, "-m", "tideover", "run", "--store", root / "store", "--job", JOB_NAME]
    result = time_job([*prefix, "--nodes", options.nodes, *arguments], root / "job", options)
    if result is None:
        return f"tideover over {options.timeout} s"
    reference = time_job(["mpiexec", *arguments], root / "plain", options)
    paths = [path for path in (root / "plain").iterdir() if path.suffix in (".nc", ".h5")]
    for path in paths:
        if not has_equal_data(root / "store" / JOB_NAME / "output" / path.name, path):
            raise SystemExit(f"wrong result: {path.name} of {workload} differs from mpiexec's")
    return f"tideover {result}, mpiexec {reference}, {len(paths)} files compared"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("environment", type=Path)
    parser.add_argument("workloads", nargs="+", choices=COMMANDS)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--timeout", type=int, default=300, help="of each job, in seconds")
    options = parser.parse_args()
    for workload in options.workloads:
        with TemporaryDirectory(dir="/var/tmp") as directory:
            print(f"{workload}: {compare_jobs(workload, Path(directory), options)}", flush=True)


if __name__ == "__main__":
    main()
