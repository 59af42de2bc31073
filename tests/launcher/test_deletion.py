"""A deletion needs proof that the job is not running, and is recorded before it starts."""

import re
import shutil
import signal
import threading
import time
from textwrap import dedent

import pytest

from tests.sandbox.harness import (
    PYTHON,
    TIDEOVER,
    TIMEOUT_SECONDS,
    require_precondition,
    send_signal,
    wait_until,
)
from tests.sandbox.jobs import (
    UNBOUNDED_STEP_COUNT,
    list_store_steps,
    read_last_record,
    require_step,
    require_success,
    with_control,
)
from tests.sandbox.loopback_s3 import LoopbackServer
from tests.store.gates import WAIT_FOR_GATE, open_gate, run_reference

NO_SPARES = ("--spares", 0)
SHORT_INTERVALS = ("--checkpoint-interval", "500ms", "--store-interval", "1s")


@pytest.mark.parametrize("options", [["--skip-final-flush"], []], ids=["skipped_flush", "control"])
def test_clean_keeps_newest_store_checkpoint(sandbox, options):
    sandbox.write_program(step=WAIT_FOR_GATE)
    sandbox.step_seconds = 0
    launcher = sandbox.start_launcher(*options)
    require_step(sandbox, 10)
    require_success(sandbox.run_tideover("checkpoint"), "the store has a checkpoint")
    open_gate(sandbox)
    require_success(launcher, "the job finishes")
    steps = require_precondition(list_store_steps(sandbox), "a store checkpoint exists")
    require_success(sandbox.run_tideover("clean"), "clean succeeds")
    assert list_store_steps(sandbox) == steps[:1]
    export = sandbox.run_tideover("export")
    assert export.returncode == 0, export.describe_result()


@pytest.mark.parametrize("command_name", ["clean", "run"])
@pytest.mark.parametrize("is_paused", [True, False], ids=["paused_coordinator", "control"])
def test_running_job_is_not_deleted(sandbox, is_paused, command_name):
    """The pause is shorter than --failure-timeout, and the other two agents keep running."""
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    options = (*SHORT_INTERVALS, "--failure-timeout", "20s")
    for _ in range(3):
        sandbox.start_agent(*options)
    status = require_step(sandbox, 20, "store_step")
    status_path = sandbox.store / "job" / "status.json"
    has_nodes = wait_until(
        lambda: status_path.exists() and status_path.read_text().count("address") == 3
    )
    require_precondition(has_nodes, "the stored status has all nodes")
    record_path = sandbox.store / "job" / "job.json"
    expected_record = record_path.read_bytes()
    if is_paused:
        coordinator = next(node for node in status["nodes"] if node["is_coordinator"])
        send_signal(sandbox.list_node_processes(coordinator), signal.SIGSTOP)
    if command_name == "clean":
        command = sandbox.start_command(TIDEOVER, "clean", "--store", sandbox.store, "--delete-job")
    else:
        command = sandbox.start_launcher("--fresh", *options)

    def is_deleted():
        try:
            return record_path.read_bytes() != expected_record
        except FileNotFoundError:
            return True

    wait_until(lambda: command.has_exited() or is_deleted(), 2 * TIMEOUT_SECONDS)
    assert not is_deleted(), f"the running job was deleted; {command.describe_result()}"


@with_control
def test_running_job_is_not_deleted_during_one_slow_heartbeat(sandbox, s3, has_fault):
    """STORE-9. One PUT is slow, and `clean` has no token."""
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    agents = [sandbox.start_agent() for _ in range(2)]
    require_precondition(sandbox.wait_for_step(30), "the job reaches step 30")
    require_success(sandbox.run_tideover("checkpoint"), "the store has a checkpoint")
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
    del sandbox.environment["TIDEOVER_TOKEN"]
    sandbox.environment["AWS_ENDPOINT_URL"] = command_endpoint.url
    require_precondition(not any(agent.has_exited() for agent in agents), "the job is running")
    command = sandbox.run_tideover("clean", "--delete-job")
    command_endpoint.close()
    assert s3.list_keys("store/job/checkpoints/"), command.stdout_path.read_text()
    assert command.returncode == 1, command.describe_result()


@with_control
def test_unreachable_job_is_deleted_only_after_long_silence(sandbox, has_fault):
    """`clean` is in another network. The agent pauses for 8 s, or in the control is killed."""
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    agent = sandbox.start_agent("--nodes", 1)
    require_step(sandbox, 10)
    agent.send_signal(signal.SIGSTOP if has_fault else signal.SIGKILL)
    arguments = (TIDEOVER, "clean", "--store", sandbox.store, "--delete-job")
    command = sandbox.start_command("unshare", "--map-root-user", "--net", *arguments)
    time.sleep(8)
    agent.send_signal(signal.SIGCONT)
    assert command.wait_for_exit() == has_fault, command.describe_result()
    assert (sandbox.store / "job" / "job.json").exists() == has_fault


@pytest.mark.parametrize("method", ["start_agent", "start_launcher"], ids=["agent", "control"])
def test_importing_job_is_not_deleted(sandbox, method):
    sandbox.write_program(setup='state["field"] = np.arange(1e6)', step_count=10)
    arguments = ("run", "--store", sandbox.store, "--job", "source", "model.py", 0)
    require_success(sandbox.start_command(TIDEOVER, *arguments), "the source finishes")
    options = ("--listen", "127.0.0.1:0", "--bandwidth", "200kB/s")
    server = sandbox.start_command(TIDEOVER, "store", "serve", sandbox.store, *options)
    match = wait_until(lambda: re.search(r"http://\S+", server.stdout_path.read_text()))
    sandbox.store = require_precondition(match, "the file server starts")[0]
    importer = getattr(sandbox, method)("--restart-from", "source")
    is_importing = wait_until(lambda: "importing" in importer.stderr_path.read_text())
    require_precondition(is_importing, "the import starts")
    command = sandbox.run_tideover("clean", "--delete-job")
    assert command.returncode == 1, "the job was deleted while a live process was importing it"
    assert "running" in command.stderr_path.read_text()


def interrupt_deletion(sandbox, s3, is_selected, has_fault):
    """Run `clean --delete-job`. With `has_fault`, kill it at the first selected DELETE."""
    is_killed = threading.Event()

    def drop_request(request):
        is_killed.wait(TIMEOUT_SECONDS)

    requests = s3.intercept_once(
        lambda request: has_fault and request.method == "DELETE" and is_selected(request.key),
        drop_request,
    )
    arguments = ("clean", "--store", sandbox.store, "--job", "job", "--delete-job")
    command = sandbox.start_command(TIDEOVER, *arguments)
    if not has_fault:
        require_success(command, "the deletion succeeds")
        return
    require_precondition(wait_until(lambda: requests), "the deletion reaches the selected key")
    time.sleep(0.5)  # Concurrent requests complete.
    command.kill()
    command.wait()
    is_killed.set()


@with_control
def test_partly_deleted_job_is_not_reported_as_finished(sandbox, s3, has_fault):
    """STORE-5. The deletion ends after output/ and before job.json."""
    sandbox.write_program(step_count=20)
    expected = sandbox.run_reference()
    require_success(sandbox.start_launcher(*NO_SPARES), "the job finishes")
    interrupt_deletion(sandbox, s3, lambda key: "/rank-logs/" in key, has_fault)
    sandbox.assert_output_or_error(sandbox.start_launcher(*NO_SPARES), expected, "delet|discard")
    require_success(sandbox.run_tideover("clean", "--delete-job"), "the deletion is repeated")
    assert s3.list_keys("store/job/") == []


@with_control
def test_interrupted_deletion_can_be_repeated(sandbox, s3, has_fault):
    """STORE-14. The deletion removes the first lease of a launcher, and not the second."""
    sandbox.write_program(step_count=20)
    expected = sandbox.run_reference()
    require_success(sandbox.start_launcher(*NO_SPARES), "the job finishes")
    interrupt_deletion(sandbox, s3, re.compile(r"/launchers/.*/0+1$").search, has_fault)
    sandbox.assert_output(sandbox.start_launcher(*NO_SPARES, "--fresh"), expected)


@with_control
def test_agent_starts_despite_stray_file_among_options(sandbox, has_fault):
    """STORE-14. An editor's swap file exists during one run, and not during the next."""
    sandbox.write_program(step=WAIT_FOR_GATE)
    expected = run_reference(sandbox, rank_count=1)

    def run_agent_until_stopped(step):
        agent = sandbox.start_agent("--nodes", 1)
        require_precondition(sandbox.wait_for_step(step), f"the job reaches step {step}")
        require_success(sandbox.run_tideover("stop"), "stop succeeds")
        require_precondition(agent.wait_for_exit() == 75, "the job stops before its last step")

    run_agent_until_stopped(10)
    stray_path = next((sandbox.store / "job" / "options").iterdir()) / ".000000.swp"
    if has_fault:
        stray_path.touch()
    run_agent_until_stopped(20)
    stray_path.unlink(missing_ok=True)
    open_gate(sandbox)
    sandbox.assert_output(sandbox.start_agent("--nodes", 1), expected)


def test_agents_that_start_together_with_fresh_discard_the_job_once(sandbox):
    sandbox.write_program(step_count=3)
    require_success(sandbox.start_launcher(*NO_SPARES), "the job finishes")
    sandbox.write_program(step_count=5)
    expected = sandbox.run_reference(rank_count=4)
    for agent in [sandbox.start_agent("--nodes", 4, "--fresh") for _ in range(4)]:
        sandbox.assert_output(agent, expected)


@pytest.mark.parametrize("options", [["--fresh"], []], ids=["fresh", "control"])
def test_advice_after_interrupt_does_not_discard_job(sandbox, options):
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    launcher = sandbox.start_launcher(*options)
    require_step(sandbox, 5)
    launcher.terminate()
    launcher.wait_for_exit()
    text = launcher.stderr_path.read_text()
    assert ("the same command resumes it" in text) == (not options)
    assert bool(re.search(r"tideover run (?!.*--fresh)", text)) == bool(options)


@pytest.mark.parametrize("options", [["--delete-job"], []], ids=["deleted_copy", "control"])
def test_deletion_of_copy_keeps_shared_directory_of_running_job(sandbox, options):
    source = """
        import time
        from pathlib import Path
        from mpi4py import MPI
        from tideover import client

        directory = client.get_restart_directory()
        step = int(Path(directory, "step").read_text()) if directory else 0
        while step < 10**7:
            time.sleep(0.04)
            MPI.COMM_WORLD.Barrier()
            step += 1
            Path(f"progress.{MPI.COMM_WORLD.rank}").write_text(str(step))
            if directory := client.begin_checkpoint(step, step == 10**7):
                Path(directory, "step").write_text(str(step))
                client.end_checkpoint()
        """
    (sandbox.current_directory / "model.py").write_text(dedent(source))
    shared_directory = sandbox.root / "shared"
    program = ("--shared-directory", shared_directory, "--exec", PYTHON, "model.py")
    arguments = (TIDEOVER, "run", "--store", sandbox.store, "--job", "job", *program)
    sandbox.job_commands = [launcher := sandbox.start_command(*arguments)]
    require_step(sandbox, 10)
    require_success(sandbox.run_tideover("stop"), "stop succeeds")
    launcher.wait_for_exit()
    backup = shutil.copytree(sandbox.store, sandbox.root / "backup")
    stopped_step = sandbox.get_status()["step"]
    sandbox.job_commands = [sandbox.start_command(*arguments)]
    require_step(sandbox, stopped_step + 10)
    require_precondition(list(shared_directory.rglob("progress.*")), "shared files exist")
    require_success(
        sandbox.start_command(TIDEOVER, "clean", "--store", backup, *options), "clean succeeds"
    )
    assert list(shared_directory.iterdir()), "the running job's working directory was deleted"


@with_control
def test_suspended_launcher_does_not_overlap_with_its_successor(sandbox, has_fault):
    """OP4, K20. A launcher and its nodes are suspended for longer than the lease."""
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    first = sandbox.start_launcher("--failure-timeout", "2s")
    require_precondition(sandbox.wait_for_step(20), "the job runs")
    processes = sandbox.list_own_processes() if has_fault else []
    send_signal(processes, signal.SIGSTOP)
    leader = read_last_record(sandbox)["leader"]
    # A network namespace stands for a second machine.
    prefix = ("unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"')
    second = sandbox.start_command(*prefix, "sh", *first.args)
    wait_until(lambda: second.has_exited() or read_last_record(sandbox)["leader"] != leader)
    send_signal(processes, signal.SIGCONT)
    loser, winner = (first, second) if has_fault else (second, first)
    assert loser.wait_for_exit() == 1, loser.describe_result()
    assert not winner.has_exited(), winner.describe_result()
