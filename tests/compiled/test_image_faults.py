"""Unmodified models end with the files and lines of an uninterrupted run under mpiexec."""

import json
import os
import signal

from tests.compiled import builds
from tests.compiled.gated_models import prepare_job, read_steps, wait_for_commit
from tests.compiled.test_faults import SQUEEZE
from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import TOKEN, is_running, read_files, wait_until
from tideover.protocol import history

FORCING = {"forcing/values": "Any text serves as the forcing."}
IGNORED_TRACES = ("--ignore-file", "trace.[0-9]*")
SECRETS = {
    "CHAT_WEBHOOK_URL": "https://host/third-secret",
    "AWS_SECRET_ACCESS_KEY": "first-secret",
    "DATABASE": "postgres://me:second-secret@host",
}


def count_processes(job, rank):
    """The first steps precede the rehearsed restore."""
    return len({pid for pid, step in read_steps(job, rank) if step})


def test_reclaim_crash_sudden_loss_total_loss_and_squeeze(job):
    executable = builds.build_unmodified(job.directory, "process_state.c")
    arguments = [
        *prepare_job(job),
        *IGNORED_TRACES,
        *builds.write_inputs(job, FORCING),
        "--exec",
        executable,
        0,
        5000,
    ]
    job.environment |= {**SECRETS, "LOW_PASS": "3"}
    first = gated.start_gated(job, 2, 2, "--store-interval", "0.3s", *arguments)
    warned = gated.find_node(wait_for_commit(job), 0)

    gated.reclaim(job, warned)
    wait_until(lambda: count_processes(job, 0) == 2, "a step of the replacement")
    wait_for_commit(job, warned)
    assert [count_processes(job, rank) for rank in range(4)] == [2, 2, 1, 1]
    for rank in range(4):
        steps = [step for _, step in read_steps(job, rank)]
        assert steps == list(range(len(steps)))

    os.kill(read_steps(job, 1)[-1][0], signal.SIGKILL)
    wait_until(lambda: count_processes(job, 3) == 2, "the rollback")
    lost = gated.find_node(wait_for_commit(job), 2)
    gated.kill(lost)
    wait_until(lambda: count_processes(job, 3) == 3, "the second rollback")
    step = wait_for_commit(job, lost).committed_step
    job.wait_for_status(lambda status: status.store_step >= step)
    first.kill()
    pids = {pid for rank in range(4) for pid, _ in read_steps(job, rank)}
    wait_until(lambda: not any(map(is_running, pids)), "the end of the models' processes")
    stored = b"".join(read_files(job.store_path).values())
    assert b"CONTROL_DIRECTORY=" in stored
    assert not [
        text
        for text in ("first-secret", "second-secret", "third-secret", TOKEN)
        if text.encode() in stored
    ]

    (job.directory / "trace.json").write_text(json.dumps({"events": SQUEEZE}))
    job.environment["LONGER"] = "environment " * 1000
    gated.start_gated(job, 2, 2, "--failure-timeout", "3s", "--faults", "trace.json", *arguments)
    wait_until(lambda: job.read_events(history.NoticeReceived)[1:], "the squeeze")
    wait_for_commit(job, *job.wait_for_status(lambda status: status.nodes).nodes)
    # The last step must lie beyond every step that was rolled back, whose lines are printed.
    highest_step = max(step for _, step in read_steps(job, 0))
    wait_until(lambda: read_steps(job, 0)[-1][1] > highest_step, f"step {highest_step + 1}")
    gated.open_gate(job)

    assert job.finish()["skipped_fault_count"] == 0
    assert "P5 not applicable" not in job.run_command("check")
    files = read_files(job.output_path)
    command = [executable, len(files["records.0"]) // 8]
    expected, stdout = builds.run_reference(job, builds.WHEEL_PROGRAMS, 4, command, FORCING)
    assert files == expected
    for rank in range(4):
        lines, first_lines, last_lines = (
            [line for line in text.splitlines() if line.startswith(f"rank {rank}:")]
            for text in (stdout, first.stdout, job.launcher.stdout)
        )
        assert first_lines[:-1] == lines[: len(first_lines) - 1]
        assert last_lines == lines[-len(last_lines) :]
        assert len(last_lines) < len(lines) <= len(first_lines) + len(last_lines)


def test_files_that_ranks_share(job):
    executable = builds.build_unmodified(job.directory, "shared_files.c")
    inputs, shared_directory = {"weight": "7"}, job.directory / "shared"
    options = [*builds.write_inputs(job, inputs), "--shared-directory", shared_directory]
    gated.start_gated(
        job, 2, 2, *prepare_job(job), *IGNORED_TRACES, *options, "--exec", executable, 0
    )
    status = wait_for_commit(job)

    for rank in (0, 2):
        node = gated.find_node(status, rank)
        gated.reclaim(job, node)
        wait_until(lambda: count_processes(job, rank) == 2, "the replacement")  # noqa: B023
        status = wait_for_commit(job, node)
    assert [count_processes(job, rank) for rank in range(4)] == [2] * 4
    gated.kill(node := gated.find_node(status, 0))
    wait_until(lambda: count_processes(job, 3) == 3, "the rollback")
    wait_for_commit(job, node)
    gated.open_gate(job)

    job.finish()
    files = read_files(job.output_path)
    command = [executable, len(files["field"]) // 32]
    builds.run_reference(job, builds.WHEEL_PROGRAMS, 4, command, inputs)
    assert files == read_files(job.directory / "reference")
    assert not list(shared_directory.iterdir())


@builds.needs_conda_mpich
def test_fortran_units_and_idle_threads_survive_restores(job):
    executable = builds.build_unmodified(job.directory, "units.f90", "-fopenmp")
    options = builds.write_inputs(job, {"model.nml": "&settings rate = 0.1 /\n"})

    command = job.start_tideover("verify", *options, "--exec", executable, 60, OMP_NUM_THREADS="2")

    assert command.wait() == 0, command.stdout + command.stderr
    assert "4 files are identical at step 60 after restarts at the steps 1, 2," in command.stdout


def test_collective_with_an_obstacle_is_no_boundary(job):
    executable = builds.build_unmodified(job.directory, "transients.c", "-pthread")

    command = job.start_tideover("verify", "--exec", executable)

    assert command.wait() == 0, command.stdout + command.stderr
    assert "2 files are identical at step 281 after restarts at the steps 3," in command.stdout
