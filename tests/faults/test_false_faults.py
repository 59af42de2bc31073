"""What only looks like a node's fault or like damage has no lasting effect."""

import re
import signal
from contextlib import closing

from tests.harness.commands import poll_until, require_precondition, send_signal
from tests.harness.loopback_s3 import LoopbackServer, RemoteBucket, create_error
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import read_last_record, require_success, start_file_server
from tideover.protocol import history
from tideover.store.directory import DirectoryStore
from tideover.store.event_log import read_events
from tideover.store.s3 import SMALL_LIMITS


def test_memory_error_of_the_program_fails_the_job(job):
    job.write_program(step="if step == 20: np.empty(10**15)")
    launcher = job.start_model("--nodes", 1)
    assert launcher.wait() == 1
    assert job.read_status().state == "failed", launcher.describe_result()
    # A commit of a new step resets the count, and a replacement may make one before step 20.
    entries = read_events(DirectoryStore(job.store_path / "job"))
    commits = [item for item in entries if isinstance(item, history.RecordAppended) and item.step]
    start_time = max(commits, key=lambda item: item.step).time if commits else 0
    problems = [item for item in entries if isinstance(item, history.Problem)]
    assert sum("evicting" in item.message and item.time > start_time for item in problems) <= 2


def test_corrupt_download_of_a_piece_revokes_no_commit(job):
    job.write_program(is_held=True)
    expected = job.run_reference()
    server, is_armed, corrupted_keys = RemoteBucket(start_file_server(job)), False, set()

    def handle_request(request):
        response = server.send_request(request)
        is_piece = (
            request.method == "GET" and request.key.endswith((".piece", ".pages")) and response.body
        )
        read = (request.key, request.headers.get("Range"))  # A pack's digests are read separately.
        if is_armed and is_piece and read not in corrupted_keys:
            corrupted_keys.add(read)
            response.body = bytes([response.body[0] ^ 1]) + response.body[1:]
        return response

    with closing(LoopbackServer(handle_request)) as proxy:
        job.store_location = proxy.url
        options = ("--checkpoint-interval", "1h", "--store-interval", "1h")
        job.start_model(*options)
        job.wait_for_step(20)
        job.run_command("checkpoint")
        job.launcher.kill()
        is_armed = True
        job.assert_output(job.start_model(*options), expected)
    suffixes = {key.rpartition(".")[2] for key, _ in corrupted_keys}
    require_precondition(suffixes == {"piece", "pages"}, "both kinds of download are corrupted")
    assert job.read_summary()["revocation_count"] == 0


def test_corrupt_download_of_an_index_does_not_fail_an_import(job):
    job.write_program(step_count=10)
    server, corrupted_keys = RemoteBucket(start_file_server(job)), set()
    require_success(job.start_model(), "the source finishes")

    def handle_request(request):
        response = server.send_request(request)
        is_index = request.target.startswith("/next/") and "/index/" in request.key
        if is_index and b'"digest"' in response.body and request.key not in corrupted_keys:
            corrupted_keys.add(request.key)
            response.body = re.sub(rb'"digest":"....', b'"digest":"0000', response.body)
        return response

    job.write_program(step_count=20)
    with closing(LoopbackServer(handle_request)) as proxy:
        job.store_location = proxy.url
        launcher = job.start_model("--job", "next", "--restart-from", "job")
        exit_code = launcher.wait()
    require_precondition(corrupted_keys, "a download is corrupted")
    assert exit_code == 0, launcher.describe_result()


def test_check_accepts_a_resume_after_a_kill_during_the_flush_of_a_failed_job(job):
    job.write_program(
        setup='state["large"] = np.random.default_rng(0).random(500_000)',
        step="assert step != 40 or gate.is_released()",
        step_count=50,
    )
    launcher = job.start_model("--store-bandwidth", "500kB/s")
    poll_until(lambda: read_last_record(job).get("failure"))
    send_signal(job.list_own_processes(), signal.SIGKILL)
    launcher.wait()
    require_precondition(not read_last_record(job).get("outcome"), "the run has no outcome")
    job.gates.release()
    require_success(job.start_model(), "the resume finishes")
    check = job.try_command("check")
    assert check.returncode == 0, check.stdout


def test_identity_check_does_not_wait_for_a_store_that_rejects_writes(job):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    server, write_count = RemoteBucket(start_file_server(job)), 0
    job.start_model_agent("--nodes", 1)
    job.wait_for_step(10)

    def handle_request(request):
        nonlocal write_count
        write_count += request.method == "PUT"
        return (
            server.send_request(request) if request.method == "GET" else create_error(503, "Busy")
        )

    with closing(LoopbackServer(handle_request)) as proxy:
        job.store_location = proxy.url
        assert job.try_command("stop").returncode == 0
    assert write_count <= 1 + SMALL_LIMITS.retry_count


def test_status_reaches_a_coordinator_that_cannot_record_itself(job):
    """The store rejects all writes, so the coordinator delegates to a node that fares no better."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    server, is_full = RemoteBucket(start_file_server(job)), False

    def handle_request(request):
        is_rejected = is_full and request.method != "GET"
        return create_error(507, "Full") if is_rejected else server.send_request(request)

    def find_coordinator(status):
        return next((node.id for node in status.nodes if node.is_coordinator), None)

    with closing(LoopbackServer(handle_request)) as proxy:
        job.store_location = proxy.url
        for _ in range(2):
            job.start_model_agent("--failure-timeout", "2s", "--checkpoint-interval", "1s")
        first_id = find_coordinator(job.wait_for_step(10))
        is_full = True
        job.wait_for_status(
            lambda item: not item.is_outdated and find_coordinator(item) != first_id
        )
