"""`mpiexec`'s colon is never passed to the first program as an argument (OPS-41)."""

import pytest

from tests.sandbox.harness import TIDEOVER


@pytest.mark.parametrize("command", ["run", "agent", "verify"])
@pytest.mark.parametrize("program", [("--exec", "true"), ("model.py",)], ids=["exec", "script"])
def test_second_program_is_refused(sandbox, command, program):
    sandbox.write_program()
    process = sandbox.start_command(TIDEOVER, command, *program, ":", "-n", 1, "./server")
    assert process.wait_for_exit() == 1, process.describe_result()
    assert "':' makes mpiexec start a second program" in process.stderr_path.read_text()


def test_colon_that_separates_no_programs_reaches_the_program(sandbox):
    sandbox.write_program(setup='assert sys.argv[2:] == ["--range=1:2", ":"]', step_count=2)
    process = sandbox.start_command(TIDEOVER, "run", "model.py", 0, "--range=1:2", ":")
    assert process.wait_for_exit() == 0, process.describe_result()
