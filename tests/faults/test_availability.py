"""Faults that must not fail or stall a job, and commands that must do what they report."""

import json
import os
import re
import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import (
    PYTHON,
    TIMEOUT_SECONDS,
    list_process_tree,
    poll_until,
    read_files,
    require_precondition,
    send_signal,
    wait_until,
)
from tests.harness.model import UNBOUNDED_STEP_COUNT, WAIT_FOR_GATE


def test_three_simultaneous_rank_crashes_do_not_fail_job(job):
    job.write_program(
        step="""
        if step == 80 and comm.rank in (1, 2, 3) and gate.is_first_visit(comm.rank):
            os.kill(os.getpid(), 9)
        """,
        step_count=120,
    )
    expected = job.run_reference(rank_count=4)
    launcher = job.start_model("--nodes", 4, "--checkpoint-interval", "500ms")
    job.assert_output(launcher, expected)
    assert job.read_summary()["interruptions"]


def test_suspended_sandbox_on_spare_does_not_stall_job(job):
    """The spare's agent answers, but each of its descendants is suspended.

    The launcher starts a healthy spare at the notice, and the job must continue with that one.
    """
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    job.start_model("--notice", "6s", "--failure-timeout", "3s")
    status = job.wait_for_step(100)
    spare = job.list_node_processes(next(node for node in status.nodes if not node.ranks))[0]
    warned_id = gated.find_node(status, 0).id
    suspended, has_resumed = set(), threading.Event()

    def suspend_descendants():
        while not has_resumed.wait(0.02):
            suspended.update(processes := list_process_tree(spare)[1:])
            send_signal(processes, signal.SIGSTOP)

    def is_running_elsewhere(status):
        hosts = [node.id for node in status.nodes if node.ranks]
        return status.state == "running" and hosts and warned_id not in hosts

    threading.Thread(target=suspend_descendants).start()
    try:
        job.reclaim_node(status)
        status = job.wait_for_status(is_running_elsewhere, "the takeover", timeout_seconds=96)
        job.wait_for_step(status.step + 20)
    finally:
        has_resumed.set()
    require_precondition(suspended, "the spare starts a sandbox")


@pytest.mark.parametrize("role", ["file_server", "supervisor"])
def test_killed_helper_does_not_fail_job(job, role):
    """The helper dies while a rank waits for it, and the keeper is scheduled late."""
    (job.directory / "forcing.txt").write_text("1")
    job.write_program(
        step="""
        with open("forcing.txt") as forcing, open(f"log_{comm.rank}", "a") as log:
            state["u"] += float(forcing.read())
            print(step, file=log)
        """,
        step_count=UNBOUNDED_STEP_COUNT,
    )
    # Unlike a launcher's nodes, agents share a scheduling group with the busy loops below.
    for _ in range(3):
        job.start_model_agent("--checkpoint-interval", "500ms")
    status = job.wait_for_step(20)
    supervisor = gated.list_rank_processes(job, gated.find_node(status, 0))[0].parent()
    keeper, core = supervisor.parent(), max(os.sched_getaffinity(0))
    (file_server,) = set(keeper.children()) - {supervisor}
    helper = file_server if role == "file_server" else supervisor
    busy_loop = "import time\nend = time.time() + 3\nwhile time.time() < end: pass"
    for _ in range(4):
        os.sched_setaffinity(job.start_process(PYTHON, "-c", busy_loop).pid, {core})
    os.sched_setaffinity(keeper.pid, {core})
    os.sched_setscheduler(keeper.pid, os.SCHED_IDLE, os.sched_param(0))
    helper.suspend()
    # Each wake-up uses some of the keeper's CPU share, which delays its next time slice.
    for _ in range(100):
        send_signal([keeper], signal.SIGSTOP)
        send_signal([keeper], signal.SIGCONT)
        time.sleep(0.005)
    send_signal([helper], signal.SIGKILL)
    job.wait_for_step(status.step + 150)


def test_packed_ranks_move_back_to_node_that_returns_from_partition(job):
    events = [
        {"time_s": 1, "kind": "no_capacity", "duration_s": 600},
        {"time_s": 3, "kind": "partition", "selector": "newest", "duration_s": 9},
    ]
    trace_path = job.root / "faults.json"
    trace_path.write_text(json.dumps({"events": events}))
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    options = ("--nodes", 3, "--spares", 0, "--pack-delay", "2s", "--failure-timeout", "2s")
    job.start_model(*options, "--faults", trace_path)

    def get_rank_counts(status):
        return sorted(len(node.ranks) for node in status.nodes)

    job.wait_for_status(lambda status: get_rank_counts(status) == [1, 2], "packed ranks")
    job.wait_for_status(lambda status: len(status.nodes) == 3, "the node's return")
    job.wait_for_status(
        lambda status: get_rank_counts(status) == [1, 1, 1], "unpacked ranks", timeout_seconds=60
    )


def test_one_of_two_simultaneous_launchers_finishes_job(job):
    """The launchers have different values of TMPDIR, as two batch jobs have."""
    job.write_program(step_count=100)
    expected = job.run_reference(rank_count=6)
    launchers = []
    for index in range(2):
        temporary_directory = job.root / f"tmp{index}"
        temporary_directory.mkdir()
        job.environment["TMPDIR"] = str(temporary_directory)
        launchers.append(job.start_model("--nodes", 3, "--ranks-per-node", 2))
    exit_codes = [launcher.wait() for launcher in launchers]
    assert 0 in exit_codes, f"exit codes {exit_codes}; the first: {launchers[0].describe_result()}"
    job.assert_output(launchers[exit_codes.index(0)], expected)


def test_checkpoint_command_covers_steps_completed_before_call(job):
    """The coordinator's node goes silent shortly after a flush, and a repeated step takes 3 s."""
    job.write_program(
        setup="has_slept = False",
        step="""
        global has_slept
        if not gate.is_first_visit(comm.rank, step) and not has_slept:
            has_slept = time.sleep(3) or True
        print(f"completed {step + 1} on rank {comm.rank}", file=sys.stderr, flush=True)
        """,
        step_count=UNBOUNDED_STEP_COUNT,
    )
    options = ("--nodes", 3, "--failure-timeout", "3s")
    agents = [job.start_model_agent(*options) for _ in range(3)]

    def get_completed_step():
        text = "".join(agent.stderr for agent in agents)
        matches = re.findall(r"completed (\d+) on rank (\d+)\n", text)
        last_steps = {rank: int(step) for step, rank in matches}
        return min(last_steps.values())

    def run_checkpoint():
        command = job.try_command("checkpoint")
        assert command.returncode == 0, command.describe_result()
        return int(re.search(r"step (\d+)", command.stdout)[1])

    status = job.wait_for_step(20)
    job.start_model_agent(*options)
    coordinator = next(node for node in status.nodes if node.is_coordinator)
    processes = job.list_node_processes(coordinator)
    # The fault needs a status.json that is not newer than the flushed checkpoint.
    for _ in range(6):
        store_step = run_checkpoint()
        poll_until(lambda step=store_step: get_completed_step() >= step + 10)
        if json.loads((job.store_path / "job/status.json").read_text())["step"] <= store_step:
            break
    send_signal(processes, signal.SIGSTOP)
    completed_step = get_completed_step()
    confirmed_step = run_checkpoint()
    assert confirmed_step >= completed_step, f"{confirmed_step=} is below {completed_step=}"


def test_notice_during_agent_start_gives_exit_code_75(job):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    for _ in range(2):
        job.start_model_agent()
    job.wait_for_step(5)
    agent = job.start_model_agent()
    maps_path = Path(f"/proc/{agent.pid}/maps")
    wait_until(lambda: "/msgspec/" in maps_path.read_text(), "the agent's first imports")
    agent.process.terminate()
    assert agent.wait() == 75, agent.describe_result()


def test_interval_timer_does_not_interrupt_os_replace(job):
    """A sampling profiler installs such a handler. The job has no fault."""
    job.step_seconds = 0.001
    job.write_program(
        setup="""
        import signal
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
        """,
        step="""
        for _ in range(20):
            path = output_directory / f"rank_{comm.rank}.tmp"
            path.write_text(str(step))
            os.replace(path, path.with_suffix(".txt"))
        """,
        end="signal.setitimer(signal.ITIMER_REAL, 0)",
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_long_checkpoint_interval_is_used_or_reported(job):
    """The job must use 30m, or refuse it, or print a warning that names the option."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    launcher = job.start_model("--checkpoint-interval", "30m")
    status = job.wait_for_step(60)
    if not re.search("checkpoint.interval|max-loss", launcher.stderr):
        interval_seconds = status.checkpoint_interval_seconds
        assert interval_seconds == 1800, f"{interval_seconds=}, and no message reports the change"


def list_staged_files(store):
    """Return the files above 1 MB that have a hidden name or are in a hidden directory."""
    paths = []
    with suppress(FileNotFoundError):
        for path in (*store.glob("job/.*"), *store.glob("job/.*/*")):
            if path.stat().st_size > 1_000_000:
                paths.append(path)
    return paths


def kill_node_during_upload(job, status):
    """Kill the first node that has a staged file open."""
    nodes = [job.list_node_processes(node) for node in status.nodes]
    launcher = job.job_commands[0]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not launcher.has_exited() and time.monotonic() < deadline:
        if not list_staged_files(job.store_path):
            time.sleep(0.001)
            continue
        all_processes = [process for processes in nodes for process in processes]
        send_signal(all_processes, signal.SIGSTOP)
        time.sleep(0.1)
        staged_names = {path.name for path in list_staged_files(job.store_path)}
        writer = next((item for item in nodes if staged_names & list_open_names(item)), [])
        send_signal(writer, signal.SIGKILL)
        send_signal(all_processes, signal.SIGCONT)
        if writer:
            return
    require_precondition(False, "a node has a staged file open")


def list_open_names(processes):
    names = set()
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            names.update(Path(file.path).name for file in process.open_files())
    return names


def test_clean_removes_partial_upload_of_killed_node(job):
    job.write_program(
        setup='state["field"] = np.random.default_rng(comm.rank).random(8_000_000)',
        step='state["field"][::100] += 1',
        is_held=True,
    )
    launcher = job.start_model("--checkpoint-interval", "500ms", "--store-interval", "1s")
    status = job.wait_for_step(5)
    kill_node_during_upload(job, status)
    job.gates.release()
    assert launcher.wait() == 0, launcher.describe_result()
    for path in list_staged_files(job.store_path):
        os.utime(path, (time.time() - 86_400,) * 2)  # Satisfies a minimum age for the deletion.
    clean = job.try_command("clean", "--final-state")
    assert clean.returncode == 0, clean.describe_result()
    sizes = {name: len(content) for name, content in read_files(job.store_path).items()}
    large_files = {name: size for name, size in sizes.items() if size > 1_000_000}
    assert not large_files, f"files above 1 MB remain after clean --final-state: {large_files}"


@pytest.mark.parametrize(("option", "value"), [("--replicas", "3"), ("--max-loss", "1m")])
def test_agent_with_different_job_parameter_is_refused(job, option, value):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    for _ in range(3):
        job.start_model_agent("--nodes", 3)
    job.wait_for_step(5)
    agent = job.start_model_agent("--nodes", 3, option, value)
    job.wait_for_status(lambda status: agent.has_exited() or len(status.nodes) == 4)
    poll_until(agent.has_exited, timeout_seconds=3)
    assert agent.process.poll() == 1, (
        f"the agent with {option} {value} has {agent.describe_result()}"
    )
    assert job.read_status().state == "running"


def test_job_continues_after_suspension_of_all_processes(job):
    """All machines are suspended for longer than both timeouts."""
    job.write_program(step=WAIT_FOR_GATE)
    expected = job.run_reference()
    launcher = job.start_model("--step-timeout", "8s")
    job.wait_for_step(31)
    send_signal(processes := launcher.list_processes(), signal.SIGSTOP)
    time.sleep(20)
    send_signal(processes, signal.SIGCONT)
    job.assert_output(launcher, expected)
