"""Times the features off the main path through the command line, each beside a baseline.

    python -m benchmarks.features [--directory DIRECTORY] [FEATURE ...]

The store and the nodes' directories are in `--directory`, which should be on a disk.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.runs import MPICH_LOOPBACK_ENVIRONMENT, MPIEXEC
from tideover.protocol import history
from tideover.store.event_log import read_events
from tideover.store.location import open_store

PROGRAM = Path(__file__).with_name("programs") / "feature_load.py"
TIDEOVER = [sys.executable, "-m", "tideover"]
KIB, MIB = 1 << 10, 1 << 20


@dataclass
class Timing:
    wall_seconds: float
    first_step_seconds: float | None
    line_count: int


def time_command(command, directory, exit_code=0, **variables):
    # Python's defaults: buffered output, and cached bytecode.
    excluded = ("PYTHONUNBUFFERED", "PYTHONDONTWRITEBYTECODE")
    environment = {name: value for name, value in os.environ.items() if name not in excluded}
    environment |= {"OPENBLAS_NUM_THREADS": "1", **variables}
    start_time = time.time()
    result = subprocess.run(
        list(map(str, command)), cwd=directory, env=environment, capture_output=True
    )
    wall_seconds = time.time() - start_time
    if result.returncode != exit_code:
        raise RuntimeError(f"{command} exited with {result.returncode}:\n{result.stderr.decode()}")
    match = re.search(rb"first_step_time=([0-9.]+)", result.stdout)
    return Timing(wall_seconds, match and float(match[1]) - start_time, result.stdout.count(b"\n"))


def run_job(directory, arguments, options=(), layout=(2, 1), **keywords):
    command = [*TIDEOVER, "run", "--nodes", layout[0], "--ranks-per-node", layout[1]]
    command += ["--store", "store", "--job", "job", *options, PROGRAM, *arguments]
    return time_command(command, directory, TMPDIR=str(directory), **keywords)


def run_mpiexec(directory, arguments, rank_count=2):
    command = [MPIEXEC, "-n", rank_count, sys.executable, PROGRAM]
    return time_command([*command, *arguments], directory, **MPICH_LOOPBACK_ENVIRONMENT)


def read_job_events(directory):
    return read_events(open_store(str(directory / "store"), "job"))


def print_ratio(name, seconds, baseline, baseline_seconds):
    ratio = seconds / baseline_seconds
    print(
        f"{name}: {seconds:.3f} s, {ratio:.1f} x {baseline} ({baseline_seconds:.3f} s)", flush=True
    )


def time_startup(directory, node_count, ranks_per_node):
    timing = run_job(directory, [], layout=(node_count, ranks_per_node))
    baseline = run_mpiexec(directory, [], node_count * ranks_per_node)
    name = f"{node_count} x {ranks_per_node} ranks"
    print_ratio(
        f"first step, {name}", timing.first_step_seconds, "mpiexec", baseline.first_step_seconds
    )
    print_ratio(f"empty job, {name}", timing.wall_seconds, "mpiexec", baseline.wall_seconds)


def time_commands(directory, step_count):
    run_job(
        directory,
        ["--steps", step_count, "--step-seconds", 0.002],
        ["--checkpoint-interval", "1ms"],
        layout=(4, 1),
    )

    def measure_median(*command):
        return statistics.median(time_command(command, directory).wall_seconds for _ in range(3))

    baseline = "importing NumPy", measure_median(sys.executable, "-c", "import numpy")
    entry_count = len(read_job_events(directory))
    print_ratio("--help", measure_median(*TIDEOVER, "--help"), *baseline)
    for command in ("status", "check"):
        seconds = measure_median(*TIDEOVER, command, "--store", "store", "--job", "job")
        print_ratio(f"{command}, {entry_count} events", seconds, *baseline)


def time_state(directory, array_count, array_bytes):
    arguments = ["--arrays", array_count, "--array-bytes", array_bytes]
    arguments += ["--steps", 40, "--step-seconds", 0.05]
    run_job(directory, arguments, ["--checkpoint-interval", "0.2s", "--store-interval", "1h"])
    captures = [item for item in read_job_events(directory) if isinstance(item, history.Captured)]
    sources = [np.ones(array_bytes, np.uint8) for _ in range(array_count)]
    targets = [source.copy() for source in sources]
    start_time = time.monotonic()
    for source, target in zip(sources, targets, strict=True):
        np.copyto(target, source)
    print_ratio(
        f"checkpoint pause, {array_count} arrays of {array_bytes} bytes",
        statistics.median(item.pause_seconds for item in captures),
        "copying each array",
        time.monotonic() - start_time,
    )


def compare_output(directory, name, arguments, options=()):
    """The baseline writes the same files under mpiexec, then copies and syncs them."""
    seconds = run_job(directory, arguments, options).wall_seconds
    baseline_seconds = run_mpiexec(directory, arguments).wall_seconds
    command = ["sh", "-c", "cp -r output copy && sync copy/* copy"]
    baseline_seconds += time_command(command, directory).wall_seconds
    time_command(["diff", "-r", "output", "store/job/output"], directory)
    print_ratio(name, seconds, "mpiexec + cp + sync", baseline_seconds)


def time_files(directory, file_count, file_bytes):
    arguments = ["--files", file_count // 2, "--file-bytes", file_bytes]
    compare_output(directory, f"job with {file_count} files of {file_bytes} bytes", arguments)


def time_growing_file(directory, step_count, append_bytes):
    arguments = ["--steps", step_count, "--append-bytes", append_bytes, "--step-seconds", 0.05]
    name = f"job with {step_count} appends of {append_bytes} bytes"
    compare_output(directory, name, arguments, ["--checkpoint-interval", "0.1s"])
    receipts = [json.loads(path.read_text()) for path in directory.glob("store/job/receipts/*/0/*")]
    print(f"  published versions of one file: {sum(item['is_complete'] for item in receipts)}")


def time_printing(directory, step_count, line_count):
    arguments = ["--steps", step_count, "--lines", line_count]
    timing, baseline = run_job(directory, arguments), run_mpiexec(directory, arguments)
    if timing.line_count != baseline.line_count:
        raise RuntimeError(f"{timing.line_count} lines were printed, not {baseline.line_count}")
    name = f"job with {timing.line_count} lines in {step_count} steps"
    print_ratio(name, timing.wall_seconds, "mpiexec", baseline.wall_seconds)


def time_resume(directory, array_bytes):
    arguments = ["--arrays", 1, "--array-bytes", array_bytes, "--steps", 22, "--step-seconds", 0.05]
    run_job(directory, arguments, exit_code=1, FAILING_STEP="20")
    command = ["sh", "-c", "find store/job/checkpoints -name '*.piece' | xargs cat > /dev/null"]
    baseline_seconds = time_command(command, directory).wall_seconds
    baseline_seconds += run_mpiexec(directory, arguments).first_step_seconds
    seconds = run_job(directory, arguments).first_step_seconds
    print_ratio(f"resume, 2 x {array_bytes} bytes", seconds, "mpiexec + cat", baseline_seconds)


FEATURES = {
    "startup": (time_startup, [(1, 1), (4, 4)]),
    "commands": (time_commands, [(3000,)]),
    "state": (time_state, [(5000, 800), (1, 1024 * MIB)]),
    "files": (time_files, [(10, 4 * KIB), (5000, 4 * KIB), (2, 512 * MIB)]),
    "growing-file": (time_growing_file, [(100, MIB)]),
    "printing": (time_printing, [(10, 50_000), (20_000, 1)]),
    "resume": (time_resume, [(MIB,), (512 * MIB,)]),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("features", nargs="*", help=f"default: {' '.join(FEATURES)}")
    parser.add_argument("--directory", type=Path)
    options = parser.parse_args()
    if unknown := set(options.features) - FEATURES.keys():
        parser.error(f"unknown features: {' '.join(sorted(unknown))}")
    for name in options.features or FEATURES:
        measure, cases = FEATURES[name]
        for case in cases:
            with tempfile.TemporaryDirectory(dir=options.directory) as directory:
                measure(Path(directory).absolute(), *case)


if __name__ == "__main__":
    main()
