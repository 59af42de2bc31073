"""Run `file_patterns.py` through a notice, a loss and a resume. Exits with 1 on a violation.

python -m benchmarks.promise_audit.pattern_audit [--mode python|client] [--jobs N] [PATTERN]...

A correct program must give the files of `mpiexec`, although its inputs are replaced with equal
copies before the resume. After an edit of an input, or for a program that breaks the contract, the
job may also stop with an error. Undoing the edit must then resume it.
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

from benchmarks.promise_audit import file_patterns
from benchmarks.promise_audit.checks import read_output
from benchmarks.promise_audit.recording import COMMAND, DUMMY_TOKEN
from tideover.rank.compiled.environment import LOOPBACK_VARIABLES

TIMEOUT_SECONDS = 300
STOP_STEP = 180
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
INPUT_NAMES = [
    *("parameters.json", "grid.nc", "large.npy", "physics.py", "stations.db", "kernels.py"),
    *(f"forcing_{index}.nc" for index in range(file_patterns.FORCING_FILE_COUNT)),
]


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
        self._mode = mode
        self._program = [file_patterns.__file__, pattern, mode]
        self._data_directory = directory / "data"
        self._data_directory.mkdir(parents=True)
        for name in INPUT_NAMES:
            write_input(self._data_directory / name, 1)
        shutil.copytree(self._data_directory, directory / "originals")

    def run_reference(self) -> dict[str, bytes]:
        directory = self._directory / "reference"
        directory.mkdir()
        data_directory = shutil.copytree(self._data_directory, self._directory / "reference_data")
        command = [str(Path(sys.executable).with_name("mpiexec")), "-n", "2", sys.executable]
        subprocess.run(
            [*command, *self._program, str(data_directory)],
            cwd=directory,
            env=os.environ | LOOPBACK_VARIABLES | {"AUDIT_STEP_SECONDS": "0"},
            capture_output=True,
            check=True,
        )
        return read_output(directory / ("output" if self._mode == "python" else ""))

    def run_job(self, *, is_first: bool) -> int:
        """Return the exit code. The first run has the faults, and is stopped at `STOP_STEP`."""
        (self._directory / "trace.json").write_text(json.dumps(TRACE))
        command = ["timeout", "--foreground", "--signal=KILL", str(TIMEOUT_SECONDS), *COMMAND]
        command += ["run", "--job=audit", "--checkpoint-interval=1s"]
        command += ["--faults=trace.json"] if is_first else []
        command += ["--exec", sys.executable] if self._mode == "client" else []
        variables = {"AUDIT_STEP_SECONDS": "0.035", "TIDEOVER_TOKEN": DUMMY_TOKEN}
        with (
            open(self._directory / "stderr", "a") as stderr,
            subprocess.Popen(
                [*command, *self._program, str(self._data_directory)],
                cwd=self._directory,
                env=os.environ | variables,
                stdout=subprocess.PIPE,
                stderr=stderr,
            ) as launcher,
        ):
            for line in launcher.stdout or ():
                if is_first and line == b"step %d\n" % STOP_STEP:
                    launcher.send_signal(signal.SIGINT)
        return launcher.returncode

    def restore_input(self, name: str) -> None:
        """Replace the input with an equal file, which has another inode and timestamp."""
        (self._data_directory / name).unlink(missing_ok=True)
        if name in INPUT_NAMES:
            shutil.copyfile(self._directory / "originals" / name, self._data_directory / name)

    def audit(self, edited_name: str | None, *, may_fail: bool) -> tuple[bool, str]:
        """Return whether the job passed, and its outcome."""
        expected_files, outcome = self.run_reference(), "equal"
        if (exit_code := self.run_job(is_first=True)) == 130:
            for name in INPUT_NAMES:
                self.restore_input(name)
            (self._data_directory / "notes.md").write_text("A file that no program reads.")
            if edited_name:
                write_input(self._data_directory / edited_name, 2)
            if (exit_code := self.run_job(is_first=False)) == 1 and edited_name:
                self.restore_input(edited_name)
                exit_code, outcome = self.run_job(is_first=False), "refused, then equal"
        elif exit_code == 0:
            return False, "the job ended before it was stopped"
        if exit_code != 0:
            message = (self._directory / "stderr").read_text()[-450:]
            return may_fail and exit_code == 1, f"exit code {exit_code}: {message!r}"
        if read_output(self._directory / "tideover-store/audit/output") != expected_files:
            return False, "WRONG RESULT with exit code 0"
        return True, outcome


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=list(file_patterns.PATTERNS))
    parser.add_argument("--mode", choices=["python", "client"], default="python")
    parser.add_argument("--jobs", type=int, default=3, help="how many run at a time")
    arguments = parser.parse_args()
    root = Path(tempfile.mkdtemp(prefix=f"pattern-audit-{arguments.mode}-"))
    print(f"The records are in {root}", flush=True)
    cases: list[tuple[str, str | None]] = [(pattern, None) for pattern in arguments.patterns]
    cases += [item for item in EDITED_INPUTS.items() if item[0] in arguments.patterns]
    # The NetCDF library is not thread-safe, so the jobs are audited in processes.
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures = [executor.submit(audit_case, root, arguments.mode, *case) for case in cases]
    return all(future.result() for future in futures)


def audit_case(root: Path, mode: str, pattern: str, edited_name: str | None) -> bool:
    name = f"{pattern}_edited" if edited_name else pattern
    job = PatternJob(root / name, pattern, mode)
    has_passed, outcome = job.audit(edited_name, may_fail=pattern.startswith("keep_state"))
    print(f"{'passed' if has_passed else 'VIOLATION'}: {name}: {outcome}", flush=True)
    if has_passed:
        shutil.rmtree(root / name)
    return has_passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
