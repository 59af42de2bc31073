"""A deletion needs proof that the job is not running, and is recorded before it starts."""

import re
import signal
import threading
import time

import pytest

from tests.harness.commands import (
    TIDEOVER,
    TIMEOUT_SECONDS,
    poll_until,
    require_precondition,
    send_signal,
)
from tests.harness.loopback_s3 import LoopbackServer
from tests.harness.model import UNBOUNDED_STEP_COUNT, WAIT_FOR_GATE
from tests.harness.operations import (
    list_store_steps,
    read_last_record,
    require_success,
    with_control,
)

NO_SPARES = ("--spares", 0)
SHORT_INTERVALS = ("--checkpoint-interval", "500ms", "--store-interval", "1s")


@pytest.mark.parametrize("options", [["--skip-final-flush"], []], ids=["skipped_flush", "control"])
def test_clean_keeps_newest_store_checkpoint(job, options):
    job.write_program(step=WAIT_FOR_GATE)
    job.step_seconds = 0
    launcher = job.start_model(*options)
    job.wait_for_step(10)
    require_success(job.try_command("checkpoint"), "the store has a checkpoint")
    while not list_store_steps(job):  # Under load, a cut may be within a step.
        job.run_command("checkpoint")
    job.gates.release()
    require_success(launcher, "the job finishes")
    steps = require_precondition(list_store_steps(job), "a store checkpoint exists")
    require_success(job.try_command("clean"), "clean succeeds")
    assert list_store_steps(job) == steps[:1]
    export = job.try_command("export")
    assert export.returncode == 0, export.describe_result()


@pytest.mark.parametrize("command_name", ["clean", "run"])
@pytest.mark.parametrize("is_paused", [True, False], ids=["paused_coordinator", "control"])
def test_running_job_is_not_deleted(job, is_paused, command_name):
    """The pause is shorter than --failure-timeout, and the other two agents keep running."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    options = (*SHORT_INTERVALS, "--failure-timeout", "20s")
    for _ in range(3):
        job.start_model_agent(*options)
    status = job.wait_for_step(20, "store_step")
    status_path = job.store_path / "job" / "status.json"
    has_nodes = poll_until(
        lambda: status_path.exists() and status_path.read_text().count("address") == 3
    )
    require_precondition(has_nodes, "the stored status has all nodes")
    record_path = job.store_path / "job" / "job.json"
    expected_record = record_path.read_bytes()
    if is_paused:
        coordinator = next(node for node in status.nodes if node.is_coordinator)
        send_signal(job.list_node_processes(coordinator), signal.SIGSTOP)
    if command_name == "clean":
        command = job.start_process(
            TIDEOVER, "clean", "--store", job.store_location, "--delete-job"
        )
    else:
        command = job.start_model("--fresh", *options)

    def is_deleted():
        try:
            return record_path.read_bytes() != expected_record
        except FileNotFoundError:
            return True

    poll_until(lambda: command.has_exited() or is_deleted(), 2 * TIMEOUT_SECONDS)
    assert not is_deleted(), f"the running job was deleted; {command.describe_result()}"


@with_control
def test_running_job_is_not_deleted_during_one_slow_heartbeat(job, s3, has_fault):
    """STORE-9. One PUT is slow, and `clean` has no token."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    agents = [job.start_model_agent() for _ in range(2)]
    job.wait_for_step(30)
    require_success(job.try_command("checkpoint"), "the store has a checkpoint")
    is_listed, is_stalled = threading.Event(), threading.Event()

    def stall_request(request):
        is_stalled.set()
        time.sleep(6 * has_fault)
        return s3.forward_request(request)

    def handle_command_request(request):
        if "/heartbeats" in request.query.get("prefix", "") and not is_listed.is_set():
            is_listed.set()
        return s3.forward_request(request)

    s3.intercept_once(
        lambda item: is_listed.is_set() and item.method == "PUT" and "/heartbeats/" in item.key,
        stall_request,
    )
    command_endpoint = LoopbackServer(handle_command_request)
    del job.environment["TIDEOVER_TOKEN"]
    job.environment["AWS_ENDPOINT_URL"] = command_endpoint.url
    require_precondition(not any(agent.has_exited() for agent in agents), "the job is running")
    command = job.try_command("clean", "--delete-job")
    command_endpoint.close()
    assert s3.list_keys("store/job/checkpoints/"), command.stdout
    assert command.returncode == 1, command.describe_result()


@with_control
def test_unreachable_job_is_deleted_only_after_long_silence(job, has_fault):
    """`clean` is in another network. The agent pauses for 8 s, or in the control is killed."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    agent = job.start_model_agent("--nodes", 1)
    job.wait_for_step(10)
    agent.process.send_signal(signal.SIGSTOP if has_fault else signal.SIGKILL)
    arguments = (TIDEOVER, "clean", "--store", job.store_location, "--delete-job")
    command = job.start_process("unshare", "--map-root-user", "--net", *arguments)
    time.sleep(8)
    agent.process.send_signal(signal.SIGCONT)
    assert command.wait() == has_fault, command.describe_result()
    assert (job.store_path / "job" / "job.json").exists() == has_fault


@pytest.mark.parametrize("method", ["start_model_agent", "start_model"], ids=["agent", "control"])
def test_importing_job_is_not_deleted(job, method):
    """The download of one piece lasts longer than the silence that a deletion waits for."""
    job.write_program(setup='state["field"] = np.arange(1e6)', step_count=10)
    arguments = ("run", "--store", job.store_location, "--job", "source", "model.py", 0)
    require_success(job.start_process(TIDEOVER, *arguments), "the source finishes")
    options = ("--listen", "127.0.0.1:0", "--bandwidth", "1MB/s")
    server = job.start_process(TIDEOVER, "store", "serve", job.store_location, *options)
    match = poll_until(lambda: re.search(r"http://\S+", server.stdout))
    job.store_location = require_precondition(match, "the file server starts")[0]
    importer = getattr(job, method)("--restart-from", "source")
    is_importing = poll_until(lambda: "importing" in importer.stderr)
    require_precondition(is_importing, "the import starts")
    command = job.try_command("clean", "--delete-job")
    assert command.returncode == 1, "the job was deleted while a live process was importing it"
    assert "running" in command.stderr


def interrupt_deletion(job, s3, is_selected, has_fault):
    """Run `clean --delete-job`. With `has_fault`, kill it at the first selected DELETE."""
    is_killed = threading.Event()

    def drop_request(request):
        is_killed.wait(TIMEOUT_SECONDS)

    requests = s3.intercept_once(
        lambda request: has_fault and request.method == "DELETE" and is_selected(request.key),
        drop_request,
    )
    arguments = ("clean", "--store", job.store_location, "--job", "job", "--delete-job")
    command = job.start_process(TIDEOVER, *arguments)
    if not has_fault:
        require_success(command, "the deletion succeeds")
        return
    require_precondition(poll_until(lambda: requests), "the deletion reaches the selected key")
    time.sleep(0.5)  # Concurrent requests complete.
    command.process.kill()
    command.wait()
    is_killed.set()


@with_control
def test_partly_deleted_job_is_not_reported_as_finished(job, s3, has_fault):
    """STORE-5. The deletion ends after output/ and before job.json."""
    job.write_program(step_count=20)
    expected = job.run_reference()
    require_success(job.start_model(*NO_SPARES), "the job finishes")
    interrupt_deletion(job, s3, lambda key: "/rank-logs/" in key, has_fault)
    job.assert_output_or_error(job.start_model(*NO_SPARES), expected, "delet|discard")
    require_success(job.try_command("clean", "--delete-job"), "the deletion is repeated")
    assert s3.list_keys("store/job/") == []


@with_control
def test_interrupted_deletion_can_be_repeated(job, s3, has_fault):
    """STORE-14. The deletion removes the first lease of a launcher, and not the second."""
    job.write_program(step_count=20)
    expected = job.run_reference()
    require_success(job.start_model(*NO_SPARES), "the job finishes")
    interrupt_deletion(job, s3, re.compile(r"/launchers/.*/0+1$").search, has_fault)
    job.assert_output(job.start_model(*NO_SPARES, "--fresh"), expected)


@with_control
def test_agent_starts_despite_stray_file_among_options(job, has_fault):
    """STORE-14. An editor's swap file exists during one run, and not during the next."""
    job.write_program(step=WAIT_FOR_GATE)
    expected = job.run_reference(rank_count=1)

    def run_agent_until_stopped(step):
        agent = job.start_model_agent("--nodes", 1)
        job.wait_for_step(step)
        require_success(job.try_command("stop"), "stop succeeds")
        require_precondition(agent.wait() == 75, "the job stops before its last step")

    run_agent_until_stopped(10)
    stray_path = next((job.store_path / "job" / "options").iterdir()) / ".000000.swp"
    if has_fault:
        stray_path.touch()
    run_agent_until_stopped(20)
    stray_path.unlink(missing_ok=True)
    job.gates.release()
    job.assert_output(job.start_model_agent("--nodes", 1), expected)


def test_agents_that_start_together_with_fresh_discard_the_job_once(job):
    job.write_program(step_count=3)
    require_success(job.start_model(*NO_SPARES), "the job finishes")
    job.write_program(step_count=5)
    expected = job.run_reference(rank_count=4)
    for agent in [job.start_model_agent("--nodes", 4, "--fresh") for _ in range(4)]:
        job.assert_output(agent, expected)


@pytest.mark.parametrize("options", [["--fresh"], []], ids=["fresh", "control"])
def test_advice_after_interrupt_does_not_discard_job(job, options):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    launcher = job.start_model(*options)
    job.wait_for_step(5)
    launcher.process.terminate()
    launcher.wait()
    text = launcher.stderr
    assert ("the same command resumes it" in text) == (not options)
    assert bool(re.search(r"tideover run (?!.*--fresh)", text)) == bool(options)


@with_control
def test_suspended_launcher_does_not_overlap_with_its_successor(job, has_fault):
    """OP4, K20. A launcher and its nodes are suspended for longer than the lease."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    first = job.start_model("--failure-timeout", "2s")
    job.wait_for_step(20)
    processes = job.list_own_processes() if has_fault else []
    send_signal(processes, signal.SIGSTOP)
    leader = read_last_record(job)["leader"]
    # A network namespace stands for a second machine.
    prefix = ("unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"')
    second = job.start_process(*prefix, "sh", *first.process.args)
    poll_until(lambda: second.has_exited() or read_last_record(job)["leader"] != leader)
    send_signal(processes, signal.SIGCONT)
    loser, winner = (first, second) if has_fault else (second, first)
    assert loser.wait() == 1, loser.describe_result()
    assert not winner.has_exited(), winner.describe_result()
