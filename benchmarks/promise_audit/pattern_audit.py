"""Run small programs through a notice, a loss and a resume. Exits with 1 on a violation.

python -m benchmarks.promise_audit.pattern_audit [--mode python|client] [--jobs N] [PATTERN]...

A correct program must give the files of `mpiexec`, although its inputs are replaced with equal
copies before the resume. After an edit of an input, or for a program that breaks the contract, the
job may also stop with an error. Undoing the edit must then resume it. A program that fails must
stop with a diagnosis, and resume from its newest commit once the cause is gone.
"""

import argparse
import json
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

import netCDF4
import numpy as np

from benchmarks.promise_audit import file_patterns, pattern_program
from benchmarks.promise_audit.checks import read_output
from benchmarks.promise_audit.history import read_log
from benchmarks.promise_audit.recording import COMMAND, DUMMY_TOKEN
from benchmarks.promise_audit.runtime_patterns import CRASH_DIRECTORY_NAME
from tideover.rank.compiled.environment import LOOPBACK_VARIABLES

TIMEOUT_SECONDS = 300
TRACE = {
    "events": [
        {"time_s": 1, "kind": "reclaim", "selector": "rank_zero"},
        {"time_s": 3.5, "kind": "kill", "is_silent": False},
    ]
}
# The input that is edited before the resume, in a second job of the pattern.
EDITED_INPUTS = {
    "read_small_input": "parameters.json",
    "read_native_input": "grid.nc",
    "map_large_input": "large.npy",
    "read_forcing_in_steps": "forcing_2.nc",
    "read_optional_input": "overrides.txt",
    "list_input_directory": "forcing_9.nc",
    "read_in_child_process": "parameters.json",
    "import_in_step": "physics.py",
    "query_database_in_thread": "stations.db",
}
INCORRECT_PATTERNS = [
    "keep_state_in_scratch_file",
    "keep_state_in_temporary_file",
    "merge_output_in_shell",
    "merge_output_of_other_ranks",
]
# A part of each failure's diagnosis.
DIAGNOSES = {
    "fail_with_exception": "ZeroDivisionError",
    "fail_with_crash": "signal 11",
    "fail_with_hang": "step-timeout",
    "fail_with_deadlock": "deadlock",
    "fail_with_unreceived_message": "tag=77",
    "fail_with_sleeping_thread": "sleeper",
    "fail_with_second_thread": "thread",
}
# Under --exec. They run without `TRACE`, since a new coordinator counts the crashes from zero.
CHECKPOINT_FAILURES = ["fail_in_every_checkpoint", "fail_in_later_checkpoints"]
MAX_CRASH_COUNT = 6
# These also continue in a new job with --restart-from, and with another layout.
EXTENDED_PATTERNS = ["read_forcing_in_steps", "rotate_output", "cache_communicators"]
ENVIRONMENT = os.environ | {
    "PYTHONPATH": os.pathsep.join(
        [str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH", "")]
    ),
    "TIDEOVER_TOKEN": DUMMY_TOKEN,
}
INPUT_NAMES = [
    *("parameters.json", "grid.nc", "large.npy", "physics.py", "stations.db", "kernels.py"),
    *(f"forcing_{index}.nc" for index in range(file_patterns.FORCING_FILE_COUNT)),
]


class ExitCodeError(Exception):
    """A job ended in an unexpected way. The arguments are its exit code and its last messages."""


def write_input(path: Path, value: int) -> None:
    """Replace `path` with a file of its suffix's format that holds `value`."""
    path.unlink(missing_ok=True)
    if path.suffix == ".nc":
        with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as dataset:
            dataset.createDimension("x", 1)
            dataset.createVariable("value", "f8", ("x",))[:] = value
    elif path.suffix == ".npy":
        np.save(path, np.full(2_500_000, float(value)))
    elif path.suffix == ".db":
        with closing(sqlite3.connect(path)) as connection:
            connection.execute(f"create table stations as select {value} as height")
    elif path.name == "kernels.py":
        path.write_text("import numba\n@numba.njit(cache=True)\ndef triple(x): return 3 * x\n")
    else:
        path.write_text(f"VALUE = {value}" if path.suffix == ".py" else f'{{"value": {value}}}')


class PatternJob:
    """One pattern's inputs, reference and job in `directory`."""

    def __init__(self, directory: Path, pattern: str, mode: str) -> None:
        self._directory = directory
        self._pattern, self._mode = pattern, mode
        self.lines: set[bytes] = set()
        self._program = [pattern_program.__file__, pattern, mode]
        self._data_directory = directory / "data"
        self._data_directory.mkdir(parents=True)
        for name in INPUT_NAMES:
            write_input(self._data_directory / name, 1)
        shutil.copytree(self._data_directory, directory / "originals")

    def run_reference(self) -> tuple[dict[str, bytes], set[bytes]]:
        """Return the files and the printed lines of a run under `mpiexec`."""
        directory = self._directory / "reference"
        directory.mkdir()
        data_directory = shutil.copytree(self._data_directory, self._directory / "reference_data")
        command = [str(Path(sys.executable).with_name("mpiexec")), "-n", "2", sys.executable]
        result = subprocess.run(
            [*command, *self._program, str(data_directory)],
            cwd=directory,
            env=ENVIRONMENT | LOOPBACK_VARIABLES | {"AUDIT_STEP_SECONDS": "0"},
            capture_output=True,
            check=True,
        )
        files = read_output(directory / ("output" if self._mode == "python" else ""))
        return files, set(result.stdout.splitlines(keepends=True))

    def run_job(self, *options: str, is_first: bool = False) -> int:
        """Return the exit code. The first run has the faults, and is stopped at `STOP_STEP`."""
        (self._directory / "trace.json").write_text(json.dumps(TRACE))
        command = ["timeout", "--foreground", "--signal=KILL", str(TIMEOUT_SECONDS), *COMMAND]
        command += ["run", "--job=audit", "--checkpoint-interval=1s", *options]
        command += (
            ["--faults=trace.json"] if is_first and self._pattern not in CHECKPOINT_FAILURES else []
        )
        command += ["--exec", sys.executable] if self._mode == "client" else []
        variables = {"AUDIT_STEP_SECONDS": "0.035", "AUDIT_IS_FIRST_RUN": "1" if is_first else ""}
        variables["AUDIT_IS_PROTECTED"] = "1"
        with (
            open(self._directory / "stderr", "a") as stderr,
            subprocess.Popen(
                [*command, *self._program, str(self._data_directory)],
                cwd=self._directory,
                env=ENVIRONMENT | variables,
                stdout=subprocess.PIPE,
                stderr=stderr,
            ) as launcher,
        ):
            for line in launcher.stdout or ():
                self.lines.add(line)
                if (
                    is_first
                    and not self._pattern.startswith("fail_")
                    and line == b"step %d\n" % file_patterns.STOP_STEP
                ):
                    launcher.send_signal(signal.SIGINT)
        return launcher.returncode

    def restore_input(self, name: str) -> None:
        """Replace the input with an equal file, which has another inode and timestamp."""
        (self._data_directory / name).unlink(missing_ok=True)
        if name in INPUT_NAMES:
            shutil.copyfile(self._directory / "originals" / name, self._data_directory / name)

    def read_errors(self) -> str:
        return (self._directory / "stderr").read_text()

    def stop_job(self) -> None:
        """Run the job through the faults to its stop, and replace its inputs with copies."""
        self.require_exit_code(self.run_job(is_first=True), 130)
        for name in INPUT_NAMES:
            self.restore_input(name)
        (self._data_directory / "notes.md").write_text("A file that no program reads.")

    def require_exit_code(self, exit_code: int, expected_code: int) -> None:
        if exit_code != expected_code:
            raise ExitCodeError(exit_code, self.read_errors()[-600:])

    def run_variant(self, pattern: str, variant: str) -> Path:
        """Run the job to its end, and return the directory of the job that has the result."""
        job_directory = self._directory / "tideover-store" / "audit"
        options = []
        if variant == "failing":
            timeout = "8s" if pattern in ("fail_with_hang", "fail_with_deadlock") else "10m"
            self.require_exit_code(self.run_job(f"--step-timeout={timeout}", is_first=True), 1)
            newest_commit = read_log(job_directory)[-1]["commits"][0]
            if DIAGNOSES[pattern] not in self.read_errors() or newest_commit["level"] != "store":
                raise ExitCodeError(1, f"{newest_commit['level']}: {self.read_errors()[-600:]}")
        elif variant == "crashing":
            exit_code = self.run_job(is_first=True)
            crash_count = len(os.listdir(self._data_directory / CRASH_DIRECTORY_NAME))
            message = self.read_errors()[-600:]
            if exit_code != 1 or crash_count > MAX_CRASH_COUNT or "giving up" not in message:
                raise ExitCodeError(exit_code, f"{crash_count} crashes: {message}")
        else:
            self.stop_job()
        if variant == "edited":
            write_input(self._data_directory / EDITED_INPUTS[pattern], 2)
            if self.run_job() == 1:
                self.restore_input(EDITED_INPUTS[pattern])
        elif variant == "extended":
            self.require_exit_code(self.run_job("--nodes=3"), 1)
            options = ["--job=next", "--restart-from=audit", "--nodes=1", "--ranks-per-node=2"]
            job_directory = job_directory.with_name("next")
        self.require_exit_code(self.run_job(*options), 0)
        return job_directory


def audit_pattern(root: Path, mode: str, pattern: str, variant: str) -> bool:
    """Print one job's outcome, and return whether it passed."""
    directory = root / f"{pattern}-{variant}"
    job = PatternJob(directory, pattern, mode)
    expected_files, expected_lines = job.run_reference()
    try:
        has_passed = read_output(job.run_variant(pattern, variant) / "output") == expected_files
        outcome = "equal files" if has_passed else "WRONG RESULT with exit code 0"
        if has_passed and (wrong_lines := job.lines ^ expected_lines):
            has_passed, outcome = False, f"missing or unexpected lines: {sorted(wrong_lines)[:3]}"
    except ExitCodeError as error:
        has_passed = pattern in INCORRECT_PATTERNS and error.args[0] == 1
        outcome = "refused" if has_passed else f"exit code and standard error: {error}"
    print(f"{'passed' if has_passed else 'VIOLATION'}: {directory.name}: {outcome}", flush=True)
    if has_passed:
        shutil.rmtree(directory)
    return has_passed


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=list(pattern_program.PATTERNS))
    parser.add_argument("--mode", choices=["python", "client"], default="python")
    parser.add_argument("--jobs", type=int, default=3, help="how many run at a time")
    arguments = parser.parse_args()
    root = Path(tempfile.mkdtemp(prefix=f"pattern-audit-{arguments.mode}-"))
    print(f"The records are in {root}", flush=True)
    variants = {
        "plain": [name for name in pattern_program.PATTERNS if not name.startswith("fail_")],
        "edited": list(EDITED_INPUTS),
    }
    if arguments.mode == "python":
        variants |= {"failing": list(DIAGNOSES), "extended": EXTENDED_PATTERNS}
    else:
        variants["crashing"] = CHECKPOINT_FAILURES
    # The NetCDF library is not thread-safe, so the jobs are audited in processes.
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures = [
            executor.submit(audit_pattern, root, arguments.mode, pattern, variant)
            for variant, patterns in variants.items()
            for pattern in patterns
            if pattern in arguments.patterns
        ]
    return all(future.result() for future in futures)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
