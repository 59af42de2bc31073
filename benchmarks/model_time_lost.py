"""`benchmarks.time_lost` for an unmodified model, whose NetCDF output must equal `mpiexec`'s.

    python -m benchmarks.model_time_lost DIRECTORY --piece-size 40MB --step-line PATTERN \\
        [--seeds 1 2 3] [--run-options='--spares 2'] -- ./model in.nml

The model's input sets the length of the run, and the trace has one reclaim for each 40 minutes of
that, over `--time-scale`. `--piece-size` is a rank's state, by which the link and the store are
scaled. The `mpiexec` on PATH must be the model's MPICH. A repeated step prints no line, so the
recomputation counts as recovery. `--baseline PYTHON` runs another installation of tideover on each
trace too, and compares its wall time with the same run of `mpiexec`.
"""

import argparse
import json
import os
import re
import shlex
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import netCDF4
import numpy as np
import xxhash

from benchmarks import model
from benchmarks.runs import JOB_NAME, PYTHON, Run, check_digest, create_tideover_command
from benchmarks.scaled_lab import SECONDS_PER_RECLAIM, ScaledLab
from benchmarks.time_lost import create_result, print_result, print_summary
from tideover.store.event_log import read_events
from tideover.store.location import open_store
from tideover.support.units import parse_size


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("directory", type=Path)
    add("command", nargs="+")
    add("--piece-size", type=parse_size, required=True)
    add("--step-line", required=True, metavar="PATTERN")
    add("--nodes", type=int, default=4)
    add("--ranks-per-node", type=int, default=4)
    add("--time-scale", type=float, default=60.0)
    add("--unwarned", type=int, nargs="+", default=[1], help="for each seed; the last repeats")
    add("--baseline", metavar="PYTHON")
    add("--seeds", type=int, nargs="+", default=[1, 2, 3])
    add("--run-options", type=shlex.split, default=[])
    parser.set_defaults(faults=True)  # With it, MPICH reduces in tideover's order.
    return parser.parse_intermixed_args()


def compute_output_digest(directory, input_names):
    """Attributes are left out, since they have dates and host names."""
    paths = [path for path in sorted(directory.glob("*.nc")) if path.name not in input_names]
    if not paths:
        raise SystemExit(f"the model has written no *.nc file into {directory}")
    digest = xxhash.xxh3_64()
    for path in paths:
        with netCDF4.Dataset(path) as dataset:
            dataset.set_auto_maskandscale(False)
            for name, variable in sorted(dataset.variables.items()):
                digest.update(f"{path.name} {name}".encode() + np.asarray(variable[...]).tobytes())
    return digest.hexdigest()


def convert_run(options, model_run, output_directory):
    """Call this as soon as `model_run` has ended."""
    start_time = time.time() - model_run.wall_seconds
    times = [arrival for arrival, line in model_run.lines if re.search(options.step_line, line)]
    digest = compute_output_digest(output_directory, os.listdir(options.directory))
    return Run(model_run.wall_seconds, digest, np.array(times), start_time=start_time)


def run_under_tideover(options, lab, trace, python):
    """The store is in memory, so that only `--store-bandwidth` limits it."""
    run_options = [*lab.list_options(), *options.run_options]
    with TemporaryDirectory() as directory, TemporaryDirectory(dir="/dev/shm") as root_name:
        root, layout = Path(root_name), (lab.node_count, lab.ranks_per_node)
        prefix = create_tideover_command(*layout, run_options, root, trace, python)
        model_run = model.run_in_copy(options, prefix, Path(directory, "tideover"), {})
        run = convert_run(options, model_run, root / "store" / JOB_NAME / "output")
        run.summary = json.loads((root / "summary.json").read_text())
        run.events = read_events(open_store(str(root / "store"), JOB_NAME))
    return run


def main():
    options, results = parse_options(), []
    lab = ScaledLab(options.nodes, options.ranks_per_node, options.time_scale, options.piece_size)
    cores = sorted(os.sched_getaffinity(0))[: options.nodes * options.ranks_per_node]
    for index, seed in enumerate(options.seeds):
        with TemporaryDirectory() as directory:
            model_run = model.run_under_mpiexec(options, Path(directory), cores)
            reference = convert_run(options, model_run, model_run.output_directory)
        count = round(reference.stepping_seconds * lab.time_scale / SECONDS_PER_RECLAIM)
        unwarned_count = min(count, options.unwarned[min(index, len(options.unwarned) - 1)])
        trace = lab.create_trace(count, unwarned_count, seed)
        run = run_under_tideover(options, lab, trace, PYTHON)
        check_digest(run, reference)
        description = {"seed": seed, "step_count": len(run.step_end_times)}
        results.append(description | create_result(lab, run, reference))
        print_result(results[-1])
        if options.baseline:
            baseline = run_under_tideover(options, lab, trace, options.baseline)
            check_digest(baseline, reference)
            seconds = baseline.wall_seconds - baseline.summary["lost_seconds"]["capacity"]
            percent = 100 * (1 - reference.wall_seconds / seconds)
            print(f"  baseline: {baseline.wall_seconds:.2f} s, paired wall times {percent:.2f}%")
    print_summary(results)


if __name__ == "__main__":
    main()
