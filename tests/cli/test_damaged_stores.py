"""The operator's commands on a store that is full, has a damaged object or has a link."""

import signal
from contextlib import closing

import numpy as np
import pytest

from tests.sandbox.harness import TIDEOVER, require_precondition, send_signal, wait_until
from tests.sandbox.jobs import (
    UNBOUNDED_STEP_COUNT,
    find_agent,
    require_step,
    require_success,
    start_file_server,
    start_request,
)
from tests.sandbox.loopback_s3 import LoopbackServer, RemoteBucket, create_error
from tests.sandbox.mounts import UNSHARE

with_deletions = pytest.mark.parametrize("is_fresh", [False, True], ids=["clean", "fresh"])


def delete_job(sandbox, is_fresh):
    if not is_fresh:
        return sandbox.run_tideover("clean", "--delete-job")
    launcher = sandbox.start_launcher("--fresh")
    launcher.wait_for_exit()
    return launcher


def start_small_store(sandbox):
    """Serve a private file system of 16 MB. Return a function that fills it."""
    sandbox.store.mkdir()
    script = """
        mount -t tmpfs -o size=16m none "$1" || exit
        "$2" store serve "$1" --listen 127.0.0.1:0 &
        until [ -e "$1.fill" ]; do sleep 0.1; done
        cat /dev/zero > "$1/filler"
        touch "$1.full"
        wait
    """
    server = sandbox.start_command(*UNSHARE, "sh", "-c", script, "sh", sandbox.store, TIDEOVER)
    text = require_precondition(wait_until(server.stdout_path.read_text), "the server starts")
    sandbox.store = text.split()[-1]

    def fill_store():
        (sandbox.root / "store.fill").touch()
        require_precondition(wait_until((sandbox.root / "store.full").exists), "the store is full")

    return fill_store


@with_deletions
def test_job_is_deleted_from_a_full_store(sandbox, is_fresh):
    sandbox.write_program(setup='state["field"] = np.arange(1e5)', step_count=5)
    fill_store = start_small_store(sandbox)
    require_success(sandbox.start_launcher(), "the job finishes")
    fill_store()
    sandbox.write_program(step_count=5)  # The next job must fit into the room that becomes free.
    command = delete_job(sandbox, is_fresh)
    assert command.returncode == 0, command.describe_result()
    assert sandbox.get_status().get("state") == ("finished" if is_fresh else None)


def test_silence_on_a_full_store_is_no_proof_that_the_job_has_ended(sandbox):
    sandbox.write_program(setup='state["field"] = np.arange(1e5)', step_count=UNBOUNDED_STEP_COUNT)
    fill_store = start_small_store(sandbox)
    sandbox.start_agent("--nodes", 1)
    status = require_step(sandbox, 5)
    require_success(sandbox.run_tideover("checkpoint"), "the store has a checkpoint")
    send_signal(sandbox.list_node_processes(status["nodes"][0]), signal.SIGSTOP)
    fill_store()
    command = sandbox.run_tideover("clean", "--delete-job")
    assert "may be running" in command.stderr_path.read_text(), command.describe_result()
    assert sandbox.run_tideover("export").returncode == 0


@with_deletions
@pytest.mark.parametrize("uses_server", [False, True], ids=["directory", "server"])
def test_deletion_refuses_a_linked_output_directory(sandbox, is_fresh, uses_server):
    sandbox.write_program(step_count=5)
    job_directory = sandbox.store / "job"
    if uses_server:
        start_file_server(sandbox)
    require_success(sandbox.start_launcher(), "the job finishes")
    expected = (job_directory / "job.json").read_bytes()
    (job_directory / "output").symlink_to((job_directory / "output").rename(sandbox.root / "moved"))
    command = delete_job(sandbox, is_fresh)
    assert command.returncode == 1, command.describe_result()
    assert "symbolic link" in command.stderr_path.read_text()
    assert (job_directory / "job.json").read_bytes() == expected


@pytest.mark.parametrize("uses_server", [False, True], ids=["directory", "server"])
def test_link_in_the_output_does_not_reach_the_next_job(sandbox, uses_server):
    sandbox.write_program(step_count=5)
    require_success(sandbox.start_launcher(), "the job finishes")
    expected = sandbox.read_output()
    (target := sandbox.root / "moved.npy").write_text("stale")
    (sandbox.store / "job" / "output" / "final_2.npy").symlink_to(target)
    directory = sandbox.store
    if uses_server:
        start_file_server(sandbox)
    launcher = sandbox.start_launcher("--fresh")
    sandbox.store = directory
    sandbox.assert_output(launcher, expected)
    assert target.exists()


@pytest.mark.parametrize("end", [-5, 0], ids=["truncated", "empty"])
def test_logs_and_report_continue_after_a_damaged_object(sandbox, end):
    sandbox.write_program(step='print("step", step)', step_count=60)
    require_success(sandbox.start_launcher(), "the job finishes")
    batch_path = min(sandbox.store.glob("job/rank-logs/*/*/*"))
    segment_path = min(sandbox.store.glob("job/events/**/*.jsonl"))
    for path in (batch_path, segment_path):
        path.write_bytes(path.read_bytes()[:end])

    logs = sandbox.run_tideover("logs")
    assert "the job finished" in logs.stdout_path.read_text(), logs.describe_result()
    assert logs.returncode == 1
    assert batch_path.name in logs.stderr_path.read_text()
    report = sandbox.run_tideover("report")
    assert report.returncode == 0, report.describe_result()
    assert segment_path.name in (sandbox.current_directory / "job-report.html").read_text()
    assert sandbox.run_tideover("check").returncode == 1


def test_export_has_every_entry_with_an_enum_key(sandbox):
    sandbox.write_program(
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
    require_success(sandbox.start_launcher(), "the job finishes")
    command = sandbox.run_tideover("export", "--format", "npz", "--output", "exported")
    assert command.returncode == 0, command.describe_result()
    with np.load(sandbox.current_directory / "exported" / "rank-0.npz") as archive:
        assert [archive[name] for name in archive if "HEAT" in name] == [1, 2, 3, 4, 5]


def test_commands_reach_the_successor_of_a_coordinator_that_left_on_a_full_store(sandbox):
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    status_path = sandbox.store / "job" / "status.json"
    server, is_full = RemoteBucket(start_file_server(sandbox)), False

    def handle_request(request):
        is_rejected = is_full and request.method != "GET"
        return create_error(507, "Full") if is_rejected else server.send_request(request)

    with closing(LoopbackServer(handle_request)) as proxy:
        sandbox.store = proxy.url
        agents = [sandbox.start_agent() for _ in range(3)]
        require_step(sandbox, 1, "committed_step")
        has_nodes = wait_until(
            lambda: status_path.exists() and status_path.read_text().count('"address"') == 3
        )
        require_precondition(has_nodes, "the stored status has all nodes")
        node = next(item for item in require_step(sandbox, 10)["nodes"] if item["is_coordinator"])
        is_full = True
        drain = sandbox.run_tideover("drain", node["id"])
        assert drain.returncode == 0, drain.describe_result()
        assert find_agent(agents, node).wait_for_exit() == 75
        stop = start_request(sandbox, "stop")
        assert sandbox.wait_for_status(lambda item: item.get("state") == "stopping")
        is_full = False
        assert stop.wait_for_exit() == 0, stop.describe_result()
