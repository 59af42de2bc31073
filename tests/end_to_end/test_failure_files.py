"""After a failure, the store has the files as the program left them (OPS-40)."""

import threading

import pytest

from tests.harness.builds import build_model
from tests.harness.commands import TIMEOUT_SECONDS, read_files
from tests.harness.gated_jobs import find_node
from tests.harness.loopback_s3 import create_error
from tests.harness.model import WAIT_FOR_GATE
from tests.harness.operations import read_messages

OPEN_LOG = 'log = open(output_directory / f"log_{comm.rank}.txt", "w")'
FAIL_STEP = """
if step == FAILED_STEP:
    (output_directory / f"dump_{comm.rank}.txt").write_text(f"state of rank {comm.rank}")
    comm.Barrier()
    if comm.rank == 1:
        log.write("NaN at i=17")
        raise FloatingPointError
"""
EXPECTED_FILES = {
    "dump_0.txt": b"state of rank 0",
    "dump_1.txt": b"state of rank 1",
    "log_1.txt": b"NaN at i=17",
}


def read_failure_files(job, run_number=1):
    return read_files(job.store_path / "job" / "failures" / str(run_number))


def test_files_of_an_aborted_model_are_saved_without_its_inputs(job):
    abort = """
    if (step == 15 && rank == 1) {
        fputs("NaN at i=17", fopen("blow_up.txt", "w"));
        MPI_Abort(MPI_COMM_WORLD, 3);
    }
    """
    build_model(job, "c", step=abort)
    (job.directory / "input.txt").write_text("unchanged")
    launcher = job.start_model()

    assert launcher.wait() == 1, launcher.describe_result()
    assert read_failure_files(job) == {"blow_up.txt": b"NaN at i=17"}
    assert f"{job.store_location}/job/failures/1/" in launcher.stderr
    assert "the job 'job' failed" in launcher.stderr.partition("failures/1/")[2]
    assert job.read_output() == {}


def test_all_agents_save_only_what_changed_after_the_last_commit(job):
    early_file = 'if step == 1:\n    (output_directory / f"early_{comm.rank}").write_text("a")'
    step = early_file + WAIT_FOR_GATE + FAIL_STEP.replace("FAILED_STEP", "190")
    job.write_program(setup=OPEN_LOG, step=step)
    job.step_seconds = 0
    agents = [job.start_model_agent("--checkpoint-interval", "1s") for _ in range(2)]
    job.wait_for_step(10, "committed_step")
    job.gates.release()

    assert [agent.wait() for agent in agents] == [1, 1], read_messages(agents)
    assert read_failure_files(job) == EXPECTED_FILES
    assert job.read_output().keys() == {"early_0", "early_1", "log_0.txt", "log_1.txt"}
    assert all("job/failures/1/" in agent.stderr for agent in agents)


def test_each_failed_run_has_its_own_directory(job):
    invalid_name = '(output_directory / f"a\\nb{comm.rank}").touch()\n    comm.Barrier()'
    step = FAIL_STEP.replace("FAILED_STEP", "0").replace("comm.Barrier()", invalid_name)
    job.write_program(setup=OPEN_LOG, step=step)
    empty_files = dict.fromkeys(["log_0.txt", "a%0Ab0", "a%0Ab1"], b"")
    for run_number in (1, 2):
        launcher = job.start_model("--spares", 0)

        assert launcher.wait() == 1, launcher.describe_result()
        assert read_failure_files(job, run_number) == EXPECTED_FILES | empty_files
        assert f"job/failures/{run_number}/" in launcher.stderr


def test_job_ends_although_the_store_rejects_the_files(job, s3):
    def reject_files(request):
        is_rejected = "/failures/" in request.key
        return create_error(403, "AccessDenied") if is_rejected else s3.forward_request(request)

    s3.handle_request = reject_files
    job.write_program(setup=OPEN_LOG, step=FAIL_STEP.replace("FAILED_STEP", "0"))
    launcher = job.start_model("--spares", 0)

    assert launcher.wait() == 1, launcher.describe_result()
    assert "not all files of the failed run were saved" in launcher.stderr
    assert "FloatingPointError" in launcher.stderr


@pytest.mark.parametrize("stage", ["manifests", "uploaded"])
def test_diagnosis_precedes_the_files_and_no_node_waits_for_a_lost_group(job, s3, stage):
    """USER-3. The node of group 1 is lost before the store has its record of `stage`."""
    is_uploading, is_lost = threading.Event(), threading.Event()

    def hold_record(request):
        if request.method == "PUT" and request.key.endswith(f"/failures/1/{stage}/1"):
            is_uploading.set()
            is_lost.wait(TIMEOUT_SECONDS)
            return None
        return s3.forward_request(request)

    s3.handle_request = hold_record
    job.write_program(setup=OPEN_LOG, step=WAIT_FOR_GATE + FAIL_STEP.replace("FAILED_STEP", "190"))
    job.step_seconds = 0
    launcher = job.start_model("--spares", 0)
    node = find_node(job.wait_for_step(10), 1)
    job.gates.release()
    job.wait_until(is_uploading.is_set, "the upload of the record")
    job.wait_until(lambda: "before the job fails with: rank 1" in launcher.stderr, "the diagnosis")
    job.kill_nodes([node])
    is_lost.set()

    assert launcher.wait() == 1, launcher.describe_result()
    assert "the files of group 1 are missing" in launcher.stderr
    assert "the job 'job' failed: rank 1" in launcher.stderr
