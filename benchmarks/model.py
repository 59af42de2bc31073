"""Runs an unmodified model alternately under `mpiexec` and tideover, in copies of its directory.

    python -m benchmarks.model DIRECTORY [--nodes 1] [--ranks-per-node 4] MODE -- ./model in.nml

--turns SYMBOL       Compares the time per call of that MPI routine, such as `mpi_allreduce_`, as
                     `benchmarks.turns` describes. The run must outlast all rounds.
--timer PATTERN      Compares the seconds of the model's own timer, which the pattern's group has.
--step-line PATTERN  Compares the mean time between the lines that match, as they arrive. With
                     `--restore`, tideover moves every rank first, and only later lines count.
--faults SECONDS     Compares the output files, through a reclaim and a kill that far apart.

The `mpiexec` on PATH must be the model's MPICH. Each rank gets one core.
"""

import argparse
import filecmp
import os
import re
import shutil
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from benchmarks import turns
from benchmarks.runs import JOB_NAME, create_mpich_environment, create_tideover_command
from tideover.protocol import history
from tideover.store.event_log import read_events
from tideover.store.location import open_store

# With these, MPICH reduces in tideover's order; see docs/mpi.md.
PINNED_ALGORITHMS = {"MPIR_CVAR_DEVICE_COLLECTIVES": "none"} | {
    f"MPIR_CVAR_{routine}_INTRA_ALGORITHM": algorithm
    for name, blocking in (
        ("ALLREDUCE", "recursive_doubling"),
        ("REDUCE", "binomial"),
        ("SCAN", "recursive_doubling"),
    )
    for routine, algorithm in ((name, blocking), (f"I{name}", f"sched_{blocking}"))
}


@dataclass
class ModelRun:
    """`lines` has each printed line with the Unix time of its arrival."""

    wall_seconds: float
    lines: list[tuple[float, str]]
    output_directory: Path
    events: list

    def list_times(self, entry_type):
        return [entry.time for entry in self.events if isinstance(entry, entry_type)]


def run_in_copy(options, prefix, directory, environment):
    shutil.copytree(options.directory, directory, symlinks=True)
    command, start_time = [*map(str, prefix), *options.command], time.monotonic()
    with tempfile.TemporaryFile("w+") as errors:
        with subprocess.Popen(
            command,
            cwd=directory,
            env=os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"} | environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=errors,
            errors="replace",
        ) as process:
            lines = [(time.time(), line) for line in process.stdout]
        if process.returncode:
            errors.seek(0)
            raise SystemExit(
                f"{command} exited with {process.returncode}:\n{errors.read()[-4000:]}"
            )
    return ModelRun(time.monotonic() - start_time, lines, directory, [])


def run_under_mpiexec(options, root, cores):
    environment = create_mpich_environment(options.nodes) if options.nodes > 1 else {}
    environment |= PINNED_ALGORITHMS if options.faults else {}
    binding = "user:" + ",".join(map(str, cores))
    prefix = ["mpiexec", "-n", options.nodes * options.ranks_per_node, "-bind-to", binding]
    return run_in_copy(options, prefix, root / "mpiexec", environment)


def run_under_tideover(options, root):
    run_options, events = ["--spares", 0], []
    if options.faults:
        run_options = ["--checkpoint-interval", f"{options.faults / 2}s"]
        events = [
            {"time_s": options.faults, "kind": "reclaim", "selector": "rank_zero"},
            {"time_s": 2 * options.faults, "kind": "kill", "is_silent": False}
            | {"trigger": "commit", "trigger_delay_s": options.faults / 4},
        ]
    elif options.restore:
        run_options = ["--spares", 0, "--boot-delay", "0s"]
        events = [{"time_s": 0.2, "kind": "reclaim", "selector": "all"}]
    trace = {"events": events} if events else None
    prefix = create_tideover_command(
        options.nodes, options.ranks_per_node, run_options, root, trace
    )
    run = run_in_copy(options, prefix, root / "tideover", {})
    run.output_directory = root / "store" / JOB_NAME / "output"
    run.events = read_events(open_store(str(root / "store"), JOB_NAME))
    return run


def measure_seconds(run, options):
    """Return the value of `--timer`, or the mean time between the lines of `--step-line`."""
    if options.timer:
        text = "".join(line for _, line in run.lines)
        if options.timer_file:
            text = (run.output_directory / options.timer_file).read_text()
        if not (match := re.search(options.timer, text)):
            raise SystemExit(f"the model's output does not match --timer {options.timer!r}")
        return float(match[1])
    if options.restore and run.events and not run.list_times(history.TakeoverFinished):
        raise SystemExit("the model ended before the takeover; use a longer run")
    start_time = max(run.list_times(history.Resumed), default=0.0)
    times = [t for t, line in run.lines if t > start_time and re.search(options.step_line, line)]
    if len(times) < 10:
        raise SystemExit(f"only {len(times)} lines match --step-line; use a longer run")
    return (times[-1] - times[0]) / (len(times) - 1)


def list_files(directory):
    return {path.relative_to(directory) for path in directory.rglob("*") if path.is_file()}


def print_differences(options, reference, run):
    expected, actual = reference.output_directory, run.output_directory
    inputs = list_files(options.directory)
    names = list_files(actual) | {
        name
        for name in list_files(expected)
        if name not in inputs or not filecmp.cmp(expected / name, options.directory / name, False)
    }
    equal, different, missing = filecmp.cmpfiles(expected, actual, sorted(names), shallow=False)
    recoveries = [entry for entry in run.events if isinstance(entry, history.RecoveryFinished)]
    print(
        f"{len(run.list_times(history.TakeoverFinished))} takeovers, recoveries "
        f"{[(entry.kind, entry.step) for entry in recoveries]}; "
        f"{len(equal)} equal files; different: {list(map(str, different))}; "
        f"on one side only: {list(map(str, missing))}"
    )


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add, add_mode = parser.add_argument, parser.add_mutually_exclusive_group(required=True)
    add("directory", type=Path)
    add("command", nargs="+")
    turns.add_options(parser)
    parser.set_defaults(nodes=1)
    add("--repeats", type=int, default=3)
    add("--first-call", type=int, default=2000, help="the call at which the turns start")
    add_mode.add_argument("--turns", metavar="SYMBOL")
    add_mode.add_argument("--timer", metavar="PATTERN")
    add_mode.add_argument("--step-line", metavar="PATTERN")
    add_mode.add_argument("--faults", type=float, metavar="SECONDS")
    add("--timer-file", help="the output file that has the timer; default: standard output")
    add("--restore", action="store_true")
    add("--keep", type=Path, metavar="DIRECTORY", help="copy the last runs' output there")
    options = parser.parse_intermixed_args()
    if options.restore and not options.step_line:
        parser.error("--restore needs --step-line")
    return options


def main():
    options = parse_options()
    if options.turns:
        arguments = options.directory, options.command, options.turns, options.first_call
        with turns.start_model_jobs(options, *arguments) as jobs:
            return turns.measure_workload(jobs, options.turns, options)
    cores = sorted(os.sched_getaffinity(0))[-options.nodes * options.ranks_per_node :]
    os.sched_setaffinity(0, cores)
    seconds, extra_seconds = [], []
    for _ in range(1 if options.faults else options.repeats):
        with tempfile.TemporaryDirectory() as directory:
            root = Path(directory)
            runs = run_under_mpiexec(options, root, cores), run_under_tideover(options, root)
            for name, run in zip(("mpiexec", "tideover"), runs, strict=True):
                if options.keep:
                    shutil.copytree(run.output_directory, options.keep / name, dirs_exist_ok=True)
            if options.faults:
                return print_differences(options, *runs)
            seconds.append([measure_seconds(run, options) for run in runs])
            extra_seconds.append(runs[1].wall_seconds - runs[0].wall_seconds)
    for name, values in zip(("mpiexec", "tideover"), zip(*seconds, strict=True), strict=True):
        print(f"{name}, s:", *(f"{value:.4g}" for value in values))
    ratios = [own / reference for reference, own in seconds]
    print(
        f"tideover / mpiexec: {statistics.median(ratios):.2f} ({min(ratios):.2f} to "
        f"{max(ratios):.2f}); wall time added: {min(extra_seconds):.1f} to "
        f"{max(extra_seconds):.1f} s; load {os.getloadavg()[0]:.0f}"
    )
    return None


if __name__ == "__main__":
    main()
