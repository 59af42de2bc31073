"""A job from `--restart-from` whose program is corrected before it has saved a step (TOOL-19)."""

import pytest

from tests.harness.commands import poll_until, require_precondition
from tests.harness.operations import require_success
from tideover.agent.ranks.restore_check import _decode_digests

WRONG_STEP = """
state["u"] += 1
list(output_directory.glob("final_1.n*"))
if step == 6:
    while not all(map(glob.glob, {patterns})):
        time.sleep(0.05)
    raise FloatingPointError
"""


def test_corrected_program_is_not_checked_against_the_wrong_one(job):
    job.write_program("import glob", step_count=10)
    expected = job.run_reference()
    job.write_program("import glob", step_count=5)
    require_success(job.start_model("--spares=0", "--job=source"), "the source finishes")
    patterns = [f"{job.store_location}/job/{name}/*/0" for name in ("digests", "claims/searches")]
    job.write_program("import glob", WRONG_STEP.format(patterns=patterns), step_count=10)
    options = ("--spares=0", "--restart-from=source")
    require_precondition(job.start_model(*options).wait() == 1, "the job fails")
    job.write_program("import glob", step_count=10)
    job.assert_output(job.start_model(*options), expected)


def test_logs_show_the_lines_of_the_corrected_program(job):
    options = ("--nodes=1", "--spares=0")
    job.write_program(step_count=5)
    require_success(job.start_model(*options, "--job=source"), "the source finishes")
    for step, exit_code in (('print("wrong"); assert step < 6', 1), ('print("right", step)', 0)):
        job.write_program(step=step, step_count=8)
        launcher = job.start_model(*options, "--restart-from=source")
        require_precondition(launcher.wait() == exit_code, f"exit code {exit_code}")
    text = job.try_command("logs", "--rank=0").stdout
    lines = [line for line in text.splitlines() if line.startswith("[rank 0] right")]
    assert lines[-3:] == [f"[rank 0] right {step}" for step in (5, 6, 7)]
    assert len(set(lines)) == len(lines)


def test_import_of_a_replaced_source_is_refused(job):
    """TOOL-21."""
    source_options = ("--spares=0", "--job=source", "--fresh")
    options = ("--spares=0", "--restart-from=source")
    job.write_program(step_count=10)
    expected = job.run_reference()
    job.write_program(step='state["u"] += 1', step_count=5)
    require_success(job.start_model(*source_options), "the wrong source finishes")
    job.write_program(step="assert step != 5", step_count=10)
    require_precondition(job.start_model(*options).wait() == 1, "the job fails")
    job.write_program(step_count=5)
    require_success(job.start_model(*source_options), "the corrected source finishes")
    job.write_program(step_count=10)
    launcher = job.start_model(*options)
    assert launcher.wait() == 1
    assert "an earlier job of that name" in launcher.stderr
    job.assert_output(job.start_model(*options, "--fresh"), expected)


def list_checkpoint_steps(job):
    paths = job.store_path.glob("job/digests/*/0")
    return [x.checkpoint_step for path in paths for x in _decode_digests(path.read_bytes()).digests]


@pytest.mark.xfail(reason="TOOL-19", raises=AssertionError, strict=False)
def test_corrected_input_of_a_killed_job_is_accepted(job):
    path = job.directory / "rate.txt"
    setup, step = 'rate = int(open("rate.txt").read())', 'state["u"] += rate'
    options = ("--spares=0", "--checkpoint-interval=1s", "--store-interval=1h")
    path.write_text("1")
    job.write_program(setup, step, step_count=5)
    require_success(job.start_model(*options, "--job=source"), "the source finishes")
    job.write_program(setup, step, step_count="10 if rate == 1 else 10**9")
    expected = job.run_reference()
    path.write_text("2")
    job.start_model(*options, "--restart-from=source")
    has_commit = poll_until(lambda: len(set(list_checkpoint_steps(job))) > 2)
    require_precondition(has_commit, "the job takes checkpoints in memory")
    job.kill_processes()
    path.write_text("1")
    job.assert_output(job.start_model(*options, "--restart-from=source"), expected)
