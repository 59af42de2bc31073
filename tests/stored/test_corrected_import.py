"""A job from `--restart-from` whose program is corrected before it has saved a step (TOOL-19)."""

from tests.sandbox.harness import require_precondition
from tests.sandbox.jobs import require_success

WRONG_STEP = """
state["u"] += 1
list(output_directory.glob("final_1.n*"))
if step == 6:
    while not all(map(glob.glob, {patterns})):
        time.sleep(0.05)
    raise FloatingPointError
"""


def test_corrected_program_is_not_checked_against_the_wrong_one(sandbox):
    sandbox.write_program("import glob", step_count=10)
    expected = sandbox.run_reference()
    sandbox.write_program("import glob", step_count=5)
    require_success(sandbox.start_launcher("--spares=0", "--job=source"), "the source finishes")
    patterns = [f"{sandbox.store}/job/{name}/*/0" for name in ("digests", "claims/searches")]
    sandbox.write_program("import glob", WRONG_STEP.format(patterns=patterns), step_count=10)
    options = ("--spares=0", "--restart-from=source")
    require_precondition(sandbox.start_launcher(*options).wait_for_exit() == 1, "the job fails")
    sandbox.write_program("import glob", step_count=10)
    sandbox.assert_output(sandbox.start_launcher(*options), expected)
