"""`mpiexec`'s colon is never passed to the first program as an argument (OPS-41)."""

import pytest

from tests.harness.commands import TIDEOVER


@pytest.mark.parametrize("command", ["run", "agent", "verify"])
@pytest.mark.parametrize("program", [("--exec", "true"), ("model.py",)], ids=["exec", "script"])
def test_second_program_is_refused(job, command, program):
    job.write_program()
    process = job.start_process(TIDEOVER, command, *program, ":", "-n", 1, "./server")
    assert process.wait() == 1, process.describe_result()
    assert "':' makes mpiexec start a second program" in process.stderr


def test_colon_that_separates_no_programs_reaches_the_program(job):
    job.write_program(setup='assert sys.argv[2:] == ["--range=1:2", ":"]', step_count=2)
    process = job.start_process(TIDEOVER, "run", "model.py", 0, "--range=1:2", ":")
    assert process.wait() == 0, process.describe_result()
