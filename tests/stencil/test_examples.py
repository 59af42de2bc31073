"""The examples as programs, under plain python and mpiexec, against the oracle."""

import json
import os
import subprocess
import sys
import time

import pytest

from tests.harness.commands import MPIEXEC, TIMEOUT_SECONDS
from tests.stencil.oracle import compute_expected_digest, compute_expected_result


def run_example(example, rank_count, arguments, output_directory):
    launcher = [] if rank_count == 1 else [MPIEXEC, "-n", str(rank_count)]
    completed = subprocess.run(
        [*launcher, sys.executable, "-m", f"tideover.examples.{example}", *arguments],
        env={**os.environ, "TIDEOVER_OUTPUT_DIRECTORY": str(output_directory)},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert completed.returncode == 0, completed.stderr
    return completed.stdout.splitlines()


@pytest.mark.parametrize(
    ("example", "rank_count", "command_line"),
    [
        ("stencil", 1, "--size 9 14 21 --steps 50 --output-interval 20 --land"),
        ("stencil", 2, "--block-size 5 --steps 30 --output-interval 7 --seed 18446744073709551615"),
        ("stencil", 3, "--size 7 9 11 --steps 12 --output-interval 4 --uneven --land --seed 3"),
        ("stencil", 8, "--size 13 11 9 --steps 6 --output-interval 3 --land"),
        ("solver", 1, "--size 1 2 1 --steps 20 --output-interval 10"),
        ("solver", 2, "--block-size 4 --steps 2 --output-interval 1 --uneven --max-iterations 9"),
    ],
)
def test_output_matches_oracle(example, rank_count, command_line, tmp_path):
    arguments = command_line.split()
    expected = compute_expected_result(rank_count, arguments, example)

    assert run_example(example, rank_count, arguments, tmp_path) == expected.stdout_lines
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == expected.output_files


def test_timing_file_and_sleep_options_do_not_change_the_digest(tmp_path):
    timing_path = tmp_path / "timing.json"
    arguments = ["--block-size", "3", "--steps", "5"]
    extra = ["--setup-seconds", "0.01", "--step-seconds", "0.01", "--timing-file", timing_path]
    launch_time = time.time()

    lines = run_example("stencil", 2, [*arguments, *extra], tmp_path / "output")

    assert lines == [f"digest {compute_expected_digest(2, arguments)}"]
    timing = json.loads(timing_path.read_text())
    times = [launch_time, timing["start_time"], *timing["step_end_times"], time.time()]
    assert len(times) == 8
    assert times == sorted(times)
    assert times[-2] - times[1] >= 0.05


def test_solver_needs_tens_of_iterations_per_step():
    result = compute_expected_result(8, ["--steps", "2"], "solver")
    assert all(30 <= count < 150 for count in result.iteration_counts)
