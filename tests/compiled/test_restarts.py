"""`verify`, `export`, `--restart-from` and the trial restart, for models with restart files."""

import json
import sys

import pytest

from tests.compiled import builds
from tests.end_to_end.harness import read_files
from tideover.verify.models import choose_restart_steps

LAYOUT = ["--nodes", 2, "--spares", 0]


def create_arguments(job, step_count, *variants):
    script = job.directory / "wrapper.sh"
    model_path = builds.MODELS / "time_mean.py"
    script.write_text(
        f'#!/bin/sh\nln -sf /dev/stdout log\nexec {sys.executable} {model_path} "$@"\n'
    )
    script.chmod(0o755)
    options = ["--restart-marker", "step ([0-9]+)", "--final-step", step_count]
    options += ["--restart-files", "restart.*", "--restart-hook", "touch is_restart"]
    return [*options * ("marker" in variants), "--exec", script, step_count, *variants]


@pytest.mark.parametrize(
    ("variants", "options", "exit_code", "expected"),
    [
        (["marker"], [], 0, "SAFE: 4 files are identical at step 4"),
        (["omit_sum", "marker"], [], 1, "mean.4.0 has different contents"),
        (["omit_sum", "print_only"], [], 1, "lacks the line 'mean "),
        ([], ["--steps", 10], 0, "SAFE: 6 files are identical at step 10"),
    ],
    ids=["exact", "running_sum", "printed_running_sum", "cut_short"],
)
def test_verify_compares_all_output(job, variants, options, exit_code, expected):
    arguments = create_arguments(job, 1000 if options else 4, *variants)
    command = job.start_tideover("verify", *LAYOUT, *options, *arguments)

    assert command.wait() == exit_code, command.stdout + command.stderr
    assert expected in command.stdout


def test_restarts_are_spread_and_include_consecutive_boundaries():
    steps = range(10, 1010, 10)
    expected = (10, 20, 340, 510, 520, 760, 990, 1000)
    assert choose_restart_steps(steps, may_restart_at_end=True) == expected
    assert choose_restart_steps([5, 9], may_restart_at_end=False) == (5,)


@pytest.mark.parametrize("mode", ["client", "marker"])
def test_restart_file_that_other_ranks_cannot_read_is_found_without_a_fault(job, mode):
    launcher = job.start(*LAYOUT, *create_arguments(job, 1000, "shared_file", mode))

    assert launcher.wait() == 1
    assert "restarted at step 1 as a test" in launcher.stderr
    assert "--shared-directory" in launcher.stderr.splitlines()[-1]


@pytest.mark.parametrize(
    ("variant", "expected_names"),
    [
        ("marker", {"rank-0/restart.0", "rank-1/restart.1"}),
        ("broadcast_file", {"rank-0/client/restart.0"}),
    ],
)
def test_finished_job_is_exported_and_extended(job, variant, expected_names):
    job.start(*LAYOUT, *create_arguments(job, 6, variant))
    job.finish()
    job.run_command("clean")

    job.run_command("export", "--output", "exported")
    files = read_files(job.directory / "exported")
    assert files.keys() == expected_names
    assert {json.loads(data)["step"] for data in files.values()} == {6}

    options = ["--store", job.store_path, "--job", "longer", "--restart-from", "job"]
    options += ["--nodes", 1, "--ranks-per-node", 2]
    other_mode = "client" if variant == "marker" else "marker"
    refused = job.start_tideover("run", *options, *create_arguments(job, 12, other_mode))
    assert refused.wait() == 1
    assert "--restart-marker, so this one must too" in refused.stderr
    extension = job.start_tideover("run", *options, *create_arguments(job, 12, variant))
    assert extension.wait() == 0, extension.stderr
    command = [sys.executable, builds.MODELS / "time_mean.py", 12, variant]
    expected, _ = builds.run_reference(job, builds.WHEEL_PROGRAMS, 2, command, {})
    expected.pop("log", None)
    assert read_files(job.store_path / "longer" / "output") == expected
