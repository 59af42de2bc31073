"""`--input` with a directory."""

import pytest

from tests.sandbox.harness import TIDEOVER


@pytest.mark.parametrize("writes_bytecode", [True, False], ids=["bytecode", "control"])
def test_job_with_own_module_in_input_directory_survives_reclaim(sandbox, writes_bytecode):
    (sandbox.current_directory / "physics.py").write_text("GRAVITY = 9.81\n")
    sandbox.write_program(setup="import physics")
    expected = sandbox.run_reference()
    sandbox.environment.pop("PYTHONPYCACHEPREFIX", None)
    sandbox.environment["PYTHONDONTWRITEBYTECODE"] = "" if writes_bytecode else "1"
    sandbox.assert_output(sandbox.run_with_reclaim("--input", "."), expected)


@pytest.mark.parametrize(("added_name", "exit_code"), [("slurm-12.out", 0), ("forcing.txt", 1)])
def test_only_a_log_may_be_added_to_the_input_directory(sandbox, added_name, exit_code):
    sandbox.write_program(step_count=3)
    arguments = (TIDEOVER, "run", "--store", sandbox.store, "--input", ".", "model.py", 0)
    command = sandbox.start_command("sh", "-c", 'exec "$@" > slurm-9.out 2>&1', "sh", *arguments)
    assert command.wait_for_exit() == 0
    (sandbox.current_directory / added_name).write_text("1\n")

    command = sandbox.start_command(*arguments)

    assert command.wait_for_exit() == exit_code, command.describe_result()
    assert (added_name in command.stderr_path.read_text()) == bool(exit_code)
