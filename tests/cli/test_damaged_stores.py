"""The operator's commands on a store that is full, has a damaged object or has a link."""

import signal
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from tests.harness.commands import TIDEOVER, poll_until, require_precondition, send_signal
from tests.harness.loopback_s3 import LoopbackServer, RemoteBucket, create_error
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.mounts import UNSHARE
from tests.harness.operations import find_agent, require_success, start_file_server

with_deletions = pytest.mark.parametrize("is_fresh", [False, True], ids=["clean", "fresh"])


def delete_job(job, is_fresh):
    if not is_fresh:
        return job.try_command("clean", "--delete-job")
    launcher = job.start_model("--fresh")
    launcher.wait()
    return launcher


def start_small_store(job):
    """Serve a private file system of 256 MB. Return a function that fills it."""
    job.store_path.mkdir()
    script = """
        mount -t tmpfs -o size=256m none "$1" || exit
        "$2" store serve "$1" --listen 127.0.0.1:0 &
        until [ -e "$1.fill" ]; do sleep 0.1; done
        cat /dev/zero > "$1/filler"
        touch "$1.full"
        wait
    """
    server = job.start_process(*UNSHARE, "sh", "-c", script, "sh", job.store_location, TIDEOVER)
    text = require_precondition(poll_until(server.stdout_path.read_text), "the server starts")
    job.store_location = text.split()[-1]
    job.store_path = Path(f"/proc/{server.pid}/root{job.store_path}")

    def fill_store():
        (job.root / "store.fill").touch()
        require_precondition(poll_until((job.root / "store.full").exists), "the store is full")

    return fill_store


@with_deletions
def test_job_is_deleted_from_a_full_store(job, is_fresh):
    # The store compresses pages, so only random ones are certain to take their size there.
    setup = 'state["field"] = np.random.default_rng(0).random(2_000_000)'
    job.write_program(setup=setup, step_count=5)
    fill_store = start_small_store(job)
    require_success(job.start_model(), "the job finishes")
    (checkpoint_directory,) = (job.store_path / "job" / "checkpoints").iterdir()
    fill_store()
    job.write_program(step_count=5)  # The next job must fit into the room that becomes free.
    command = delete_job(job, is_fresh)
    assert command.returncode == 0, command.describe_result()
    status = job.read_status()
    assert (status and status.state) == ("finished" if is_fresh else None)
    assert not checkpoint_directory.exists()


def test_silence_on_a_full_store_is_no_proof_that_the_job_has_ended(job):
    job.write_program(setup='state["field"] = np.arange(1e5)', step_count=UNBOUNDED_STEP_COUNT)
    fill_store = start_small_store(job)
    job.start_model_agent("--nodes", 1)
    status = job.wait_for_step(5)
    require_success(job.try_command("checkpoint"), "the store has a checkpoint")
    send_signal(job.list_node_processes(status.nodes[0]), signal.SIGSTOP)
    fill_store()
    command = job.try_command("clean", "--delete-job")
    assert "may be running" in command.stderr, command.describe_result()
    assert job.try_command("export").returncode == 0


@with_deletions
@pytest.mark.parametrize("uses_server", [False, True], ids=["directory", "server"])
def test_deletion_refuses_a_linked_output_directory(job, is_fresh, uses_server):
    job.write_program(step_count=5)
    job_directory = job.store_path / "job"
    if uses_server:
        start_file_server(job)
    require_success(job.start_model(), "the job finishes")
    expected = (job_directory / "job.json").read_bytes()
    (job_directory / "output").symlink_to((job_directory / "output").rename(job.root / "moved"))
    command = delete_job(job, is_fresh)
    assert command.returncode == 1, command.describe_result()
    assert "symbolic link" in command.stderr
    assert (job_directory / "job.json").read_bytes() == expected


@pytest.mark.parametrize("uses_server", [False, True], ids=["directory", "server"])
def test_link_in_the_output_does_not_reach_the_next_job(job, uses_server):
    job.write_program(step_count=5)
    require_success(job.start_model(), "the job finishes")
    expected = job.read_output()
    (target := job.root / "moved.npy").write_text("stale")
    (job.store_path / "job" / "output" / "final_2.npy").symlink_to(target)
    directory = job.store_location
    if uses_server:
        start_file_server(job)
    launcher = job.start_model("--fresh")
    job.store_location = directory
    job.assert_output(launcher, expected)
    assert target.exists()


@pytest.mark.parametrize("end", [-5, 0], ids=["truncated", "empty"])
def test_logs_and_report_continue_after_a_damaged_object(job, end):
    job.write_program(step='print("step", step)', step_count=60)
    require_success(job.start_model(), "the job finishes")
    batch_path = min(job.store_path.glob("job/rank-logs/*/*/*"))
    segment_path = min(job.store_path.glob("job/events/**/*.jsonl"))
    for path in (batch_path, segment_path):
        path.write_bytes(path.read_bytes()[:end])

    logs = job.try_command("logs")
    assert "the job finished" in logs.stdout, logs.describe_result()
    assert logs.returncode == 1
    assert batch_path.name in logs.stderr
    report = job.try_command("report")
    assert report.returncode == 0, report.describe_result()
    assert segment_path.name in (job.directory / "job-report.html").read_text()
    assert job.try_command("check").returncode == 1


def test_export_has_every_entry_with_an_enum_key(job):
    job.write_program(
        setup="""
        import enum

        class Ocean:
            class Field(enum.Enum):
                HEAT = 1

        class Ice:
            class Field(enum.Enum):
                HEAT = 1

        state["flux"] = {Ocean.Field.HEAT: 1.0, Ice.Field.HEAT: 2.0, "Field.HEAT": 3.0}
        state |= {Ocean.Field.HEAT: 4.0, Ice.Field.HEAT: 5.0}
        """,
        step_count=3,
    )
    require_success(job.start_model(), "the job finishes")
    command = job.try_command("export", "--format", "npz", "--output", "exported")
    assert command.returncode == 0, command.describe_result()
    with np.load(job.directory / "exported" / "rank-0.npz") as archive:
        assert [archive[name] for name in archive if "HEAT" in name] == [1, 2, 3, 4, 5]


def test_commands_reach_the_successor_of_a_coordinator_that_left_on_a_full_store(job):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    status_path = job.store_path / "job" / "status.json"
    server, is_full = RemoteBucket(start_file_server(job)), False

    def handle_request(request):
        is_rejected = is_full and request.method != "GET"
        return create_error(507, "Full") if is_rejected else server.send_request(request)

    with closing(LoopbackServer(handle_request)) as proxy:
        job.store_location = proxy.url
        agents = [job.start_model_agent() for _ in range(3)]
        job.wait_for_step(1, "committed_step")
        has_nodes = poll_until(
            lambda: status_path.exists() and status_path.read_text().count('"address"') == 3
        )
        require_precondition(has_nodes, "the stored status has all nodes")
        node = next(item for item in job.wait_for_step(10).nodes if item.is_coordinator)
        is_full = True
        drain = job.try_command("drain", node.id)
        assert drain.returncode == 0, drain.describe_result()
        assert find_agent(agents, node).wait() == 75
        stop = job.start_command("stop")
        assert job.wait_for_status(lambda item: item.state == "stopping")
        is_full = False
        assert stop.wait() == 0, stop.describe_result()
