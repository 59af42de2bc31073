"""Nodes that publish at the same time, or long after their job has ended."""

import signal
import time

import pytest

from tests.harness.builds import build_model
from tests.harness.commands import (
    assert_equal_files,
    poll_until,
    require_precondition,
    send_signal,
)
from tests.harness.loopback_s3 import OUTPUT_PREFIX
from tests.harness.operations import require_success, with_control

NO_SPARES = ("--spares", 0)
FREQUENT_CHECKPOINTS = ("--checkpoint-interval", "0.5s")


@with_control
def test_slow_delete_keeps_output_file_of_other_rank(job, s3, has_fault):
    """STORE-1. Rank 0 removes an empty file. Rank 1 writes that path."""
    job.write_program(
        setup=f"""
        path = output_directory / ("result.txt" if {has_fault} or comm.rank else "other.txt")
        if comm.rank == 0:
            path.touch()
        """,
        step="""
        if comm.rank == 0 and step == 60:
            path.unlink()
        """,
        end="""
        if comm.rank == 1:
            path.write_text(str(state["u"]))
        """,
        step_count=80,
    )
    expected = job.run_reference()

    def delay_request(request):
        if request.method == "PUT" and "/chunks/" in request.key:
            time.sleep(0.5)
        if request.method == "DELETE" and request.key.startswith(OUTPUT_PREFIX):
            time.sleep(1.5)
        return s3.forward_request(request)

    s3.handle_request = delay_request
    launcher = job.start_model(*NO_SPARES, *FREQUENT_CHECKPOINTS)
    job.assert_output(launcher, expected)


@with_control
def test_output_keeps_files_whose_placeholders_other_rank_removed(job, has_fault):
    """STORE-1, in a directory store and with no fault."""
    job.write_program(
        setup=f"""
        paths = [output_directory / f"result_{{index}}.txt" for index in range(300)]
        placeholders = [path if {has_fault} else path.with_suffix(".tmp") for path in paths]
        for path in placeholders if comm.rank == 0 else ():
            path.touch()
        """,
        step="""
        for path in placeholders if comm.rank == 0 and step == 150 else ():
            path.unlink()
        """,
        end="""
        for path in paths[comm.rank :: 8] if comm.rank else ():
            path.write_text(str(state["u"]))
        """,
    )
    expected = job.run_reference(rank_count=8)
    options = ("--ranks-per-node", 4, *NO_SPARES, *FREQUENT_CHECKPOINTS)
    job.assert_output(job.start_model(*options), expected)


@with_control
def test_node_of_deleted_job_cannot_overwrite_next_job(job, s3, has_fault):
    """STORE-4. An agent is suspended in its final publication. That of the control is killed."""
    end = """
    for index in range(40):
        (output_directory / f"part_{{index}}.txt").write_text("{}" * 20_000)
    """
    job.write_program(end=end.format("first job"), step_count=20)
    agent = job.start_model_agent("--nodes", 1)

    def suspend_agent(request):
        send_signal(agent.list_processes(), signal.SIGSTOP)
        return s3.forward_request(request)

    requests = s3.intercept_once(
        lambda request: request.method == "PUT" and f"{OUTPUT_PREFIX}part_" in request.key,
        suspend_agent,
    )
    require_precondition(poll_until(lambda: requests), "the agent publishes its output")
    require_success(job.try_command("clean", "--delete-job"), "the deletion succeeds")
    job.write_program(end=end.format("second job"), step_count=20)
    expected = job.run_reference(rank_count=1)
    job.assert_output(job.start_model_agent("--nodes", 1), expected)
    send_signal(agent.list_processes(), signal.SIGCONT if has_fault else signal.SIGKILL)
    agent.wait()
    assert_equal_files(job.read_output(), expected)


@pytest.mark.parametrize("wake_signal", [signal.SIGCONT, signal.SIGKILL], ids=["fault", "control"])
def test_node_of_discarded_job_does_not_overwrite_output(job, wake_signal):
    """NODE-5. A node is suspended in its final publication, until after a run with --fresh."""
    end = """
    for (int index = 0; index < 100; index++) {
        sprintf(path, "result_%d.txt", index), file = fopen(path, "w");
        for (int count = 0; count < 12000; count++) fprintf(file, "%d", VALUE + index);
        fclose(file);
    }
    """
    build_model(job, "c", 5, end=end, flags=["-DVALUE=100"])
    agent = job.start_model_agent("--nodes", 1, "--flush-bandwidth", "400kB/s")
    is_publishing = poll_until(lambda: list(job.store_path.glob("job/output/result_*")))
    require_precondition(is_publishing, "the node publishes its final output")
    send_signal(processes := agent.list_processes(), signal.SIGSTOP)

    build_model(job, "c", 5, end=end, flags=["-DVALUE=200"])
    expected = job.run_reference(rank_count=1)
    job.assert_output(job.start_model("--nodes", 1, *NO_SPARES, "--fresh"), expected)
    send_signal(processes, wake_signal)
    agent.wait()
    assert_equal_files(job.read_output(), expected)


@with_control
def test_equal_copies_of_file_are_no_conflict_on_slow_store(job, has_fault):
    """O9. Both ranks rewrite one file with equal bytes, and write large files in other steps."""
    job.write_program(
        step="""
        if step == (45, 10)[comm.rank]:
            data = np.random.default_rng(step).bytes((24_000_000, 10_000_000)[comm.rank])
            (output_directory / f"field_{comm.rank}.bin").write_bytes(data)
        if step >= 25:
            (output_directory / "progress.txt").write_text(str(step))
        """,
        step_count=400,
    )
    expected = job.run_reference()
    bandwidth = "5MB/s" if has_fault else "1GB/s"
    launcher = job.start_model("--checkpoint-interval", "400ms", "--store-bandwidth", bandwidth)
    launcher.wait(240)
    job.assert_output(launcher, expected)
