"""`until` at the checkpoint of `--restart-from`."""

import pytest

from tests.harness.commands import TIDEOVER, read_files
from tests.harness.operations import require_success

PROGRAM = """\
import os, sys, time
import numpy as np
import tideover

job, limit = tideover.init(), float(sys.argv[1])
state, previous, history = dict(u=np.zeros(1)), np.full(1, -1.0), []

def advance(state, step):
    time.sleep(0.1 * os.path.exists("slow"))
    state["u"] += 1 / (step + 1)

def until(state):
    {body}

job.run(advance, state, until=until)
(job.output_directory / f"final_{{job.comm.rank}}").write_text(repr((state, history)))
"""
COUNT_CALLS = 'history.append(float(state["u"][0])); return len(history) > limit'
LOG_CALLS = """with open(job.output_directory / f"log_{job.comm.rank}", "a") as log:
        print(state["u"], file=log)
    return state["u"][0] > np.log(limit)"""
COMPARE_WITH_PREVIOUS = """change = state["u"][0] - previous[0]
    np.copyto(previous, state["u"])
    return change < 1 / limit"""


def write_program(job, body):
    (job.directory / "model.py").write_text(PROGRAM.format(body=body))


def start_job(job, name, limit, *options):
    options = ("--store", job.store_location, "--job", name, "--spares", 0, *options)
    return job.start_process(TIDEOVER, "run", *options, "model.py", limit)


def assert_equals_single_run(job, limit):
    require_success(start_job(job, "single", limit), "the single run finishes")
    launcher = start_job(job, "next", limit, "--restart-from", "job")
    assert launcher.wait() == 0, launcher.describe_result()
    actual, expected = (read_files(job.store_path / name / "output") for name in ("next", "single"))
    assert actual == expected


@pytest.mark.parametrize(
    "body", [COUNT_CALLS, LOG_CALLS, COMPARE_WITH_PREVIOUS], ids=["count", "log", "comparison"]
)
def test_import_of_a_stopped_job_repeats_no_effect_of_until(job, body):
    write_program(job, body)
    (job.directory / "slow").touch()
    job.step_seconds = limit = 3000  # It is the program's argument.
    launcher = job.start_model("--spares", 0)
    job.wait_for_step(5)
    require_success(job.try_command("stop"), "the source stops")
    launcher.wait()
    (job.directory / "slow").unlink()
    assert_equals_single_run(job, limit)


@pytest.mark.parametrize(
    ("body", "limit"),
    [(COUNT_CALLS, 40), (LOG_CALLS, 40), ('return state["u"][0] > np.log(limit)', 20)],
    ids=["count", "log", "no further step"],
)
def test_extension_of_a_finished_job_repeats_no_effect_of_until(job, body, limit):
    write_program(job, body)
    require_success(start_job(job, "job", 20), "the source finishes")
    assert_equals_single_run(job, limit)


def test_extension_does_not_end_on_a_comparison_with_the_same_step(job):
    write_program(job, COMPARE_WITH_PREVIOUS)
    require_success(start_job(job, "job", 20), "the source finishes")
    launcher = start_job(job, "next", 40, "--restart-from", "job")
    assert launcher.wait() == 1, launcher.describe_result()
    assert "until has side effects" in launcher.stderr


def test_messages_of_until_are_no_side_effects(job):
    body = """import logging
    print("progress", state["u"], flush=True)
    logging.getLogger("model").info("progress %s", state["u"])
    sys.stderr.write("progress")
    return state["u"][0] > np.log(limit)"""
    write_program(job, body)
    require_success(start_job(job, "job", 20), "the source finishes")
    assert_equals_single_run(job, 20)
