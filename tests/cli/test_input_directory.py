"""`--input` with a directory."""

import pytest

from tests.harness.commands import TIDEOVER
from tideover.protocol import history


@pytest.mark.parametrize("writes_bytecode", [True, False], ids=["bytecode", "control"])
def test_job_with_own_module_in_input_directory_survives_reclaim(job, writes_bytecode):
    (job.directory / "physics.py").write_text("GRAVITY = 9.81\n")
    job.write_program(setup="import physics", is_held=True)
    expected = job.run_reference()
    job.environment.pop("PYTHONPYCACHEPREFIX", None)
    job.environment["PYTHONDONTWRITEBYTECODE"] = "" if writes_bytecode else "1"
    launcher = job.start_model("--input", ".")
    job.reclaim_node(job.wait_for_step(40))
    job.wait_for_events(history.TakeoverFinished)
    job.assert_output(launcher, expected)


@pytest.mark.parametrize(
    ("changed_name", "exit_code"),
    [("slurm-9.out", 0), ("slurm-12.out", 0), ("forcing.txt", 1), ("added_forcing.txt", 1)],
)
def test_only_a_log_may_change_in_the_input_directory(job, changed_name, exit_code):
    (job.directory / "forcing.txt").write_text("0\n")
    job.write_program(step_count=3)
    arguments = (TIDEOVER, "run", "--store", job.store_location, "--input", ".", "model.py", 0)
    command = job.start_process("sh", "-c", 'exec "$@" > slurm-9.out 2>&1', "sh", *arguments)
    assert command.wait() == 0
    (job.directory / changed_name).write_text("1\n")

    command = job.start_process(*arguments)

    assert command.wait() == exit_code, command.describe_result()
    assert (changed_name in command.stderr) == bool(exit_code)


def test_added_file_refuses_a_finished_job_but_no_resume(job):
    job.write_program(step_count=20, is_held=True)
    expected, options = job.run_reference(rank_count=1), ("-n", 1, "--spares", 0, "--input", ".")
    launcher = job.start_model(*options)
    job.wait_for_step(2)
    job.run_command("stop")
    launcher.wait()
    (job.directory / "notes.txt").write_text("1")
    job.assert_output(job.start_model(*options), expected)

    assert job.start_model(*options).wait() == 1
    assert "1 new files, such as 'notes.txt'" in job.launcher.stderr
    job.assert_output(job.start_model(*options, "--ignore-file", "*.txt"), expected)
