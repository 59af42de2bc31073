"""Times `tideover export`, `load_checkpoint` and the import of `--restart-from` beside baselines.

    python -m benchmarks.export [--directory PATH] [--repeats 3] [CASE]...

The baselines start from one `.npz` file per rank with the same arrays, and verify no digest beyond
the archive's CRC: `numpy.load`, `numpy.load` with `xarray.Dataset.to_netcdf`, and `cp -r` of the
checkpoint with `sync`. Every figure is the wall time of a new process, with a warm page cache.
"""

import argparse
import contextlib
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from tests.archive.support import commit_states, create_job
from tideover.store.location import open_store

# Groups, ranks per group, arrays per rank, and bytes per array. Rank 0's are four times as large.
CASES = {
    "small": (2, 2, 5, 8_000),
    "large": (4, 2, 6, 32_000_000),
    "many-ranks": (64, 48, 6, 16_000),
    "many-arrays": (1, 2, 2_000, 800),
}
LOAD = "import tideover; tideover.load_checkpoint('store', 'job')"
LOAD_ARCHIVES = "import glob, numpy; [dict(numpy.load(path)) for path in glob.glob('npz/*')]"
CONVERT_ARCHIVES = """
import os, numpy, xarray
os.mkdir('result')
for name in os.listdir('npz'):
    arrays = {key: ('x', array) for key, array in numpy.load(f'npz/{name}').items()}
    xarray.Dataset(arrays).to_netcdf(f'result/{name}.nc', engine='netcdf4')
"""
IMPORT = """
import sys
from tideover.cli.options import JobOptions
from tideover.cli.cluster_settings import create_cluster_settings
from tideover.launcher.preparation import prepare_job
options = JobOptions(
    command=['tideover.examples.stencil'], is_module=True, store='store', job='new',
    restart_from='job', nodes=int(sys.argv[1]), ranks_per_node=int(sys.argv[2]),
)
prepare_job(create_cluster_settings(options))
"""


def create_inputs(group_count: int, group_size: int, array_count: int, array_bytes: int) -> int:
    """Write the job and the archives to the current directory. Return the arrays' size."""
    generator, states = np.random.default_rng(), []
    os.mkdir("npz")
    for rank in range(group_count * group_size):
        size = array_bytes // 8 * (4 if rank == 0 else 1)
        states.append({f"field_{index}": generator.random(size) for index in range(array_count)})
        np.savez(f"npz/{rank}", **states[-1])
    store = open_store("store", "job", create=True)
    create_job(store, group_count, group_size)
    commit_states(store, 1, states)
    os.sync()
    return sum(array.nbytes for state in states for array in state.values())


def measure_case(name: str, repeat_count: int) -> None:
    """Print the times of each operation, which run alternately."""
    byte_count = create_inputs(*CASES[name])
    python = [sys.executable, "-c"]
    export = [sys.executable, "-m", "tideover", "export", "--store", "store", "--output", "result"]
    commands = {
        "load_checkpoint": [*python, LOAD],
        "  baseline": [*python, LOAD_ARCHIVES],
        "export": export,
        "  baseline ": [*python, CONVERT_ARCHIVES],
        "export --format npz": [*export, "--format", "npz"],
        "import": [*python, IMPORT, *map(str, CASES[name][:2])],
        "  baseline  ": ["sh", "-c", "cp -r store/job result && find result -exec sync {} +"],
    }
    times: dict[str, list[float]] = {label: [] for label in commands}
    for _ in range(repeat_count):
        for label, command in commands.items():
            start_time = time.perf_counter()
            subprocess.run(command, check=True, capture_output=True)
            times[label].append(time.perf_counter() - start_time)
            for path in ("result", "store/new"):
                shutil.rmtree(path, ignore_errors=True)
    print(f"{name}, {byte_count / 1e6:.1f} MB")
    for label, seconds in times.items():
        print(f"  {label:20} {statistics.median(seconds):6.2f} s (worst {max(seconds):.2f})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--directory", type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    os.environ["TIDEOVER_TOKEN"] = "benchmark-token"
    for name in arguments.cases:
        with (
            tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
            contextlib.chdir(directory),
        ):
            measure_case(name, arguments.repeats)


if __name__ == "__main__":
    main()
