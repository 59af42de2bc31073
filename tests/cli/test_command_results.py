"""The result that an operator's command reports is true."""

import signal
import time

import numpy as np
import pytest

from tests.harness.commands import (
    TIDEOVER,
    TIMEOUT_SECONDS,
    poll_until,
    require_precondition,
    send_signal,
)
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import list_store_steps, require_success, start_file_server
from tests.harness.proxy import TcpProxy, start_agent_with_store_proxy

SHORT_INTERVALS = ("--checkpoint-interval", "500ms", "--store-interval", "1s")


@pytest.mark.parametrize(
    "is_before_resume",
    [
        pytest.param(True, id="before_resume"),
        pytest.param(False, id="control"),
    ],
)
def test_successful_stop_ends_resumed_job(job, is_before_resume):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    job.start_model(*SHORT_INTERVALS)
    job.wait_for_step(10, "store_step")
    job.kill_processes()
    if is_before_resume:
        command = job.start_process(TIDEOVER, "stop", "--store", job.store_location)
        is_waiting = poll_until(lambda: "waiting" in command.stderr)
        require_precondition(is_waiting, "`stop` waits for a coordinator")
        launcher = job.start_model(*SHORT_INTERVALS)
    else:
        launcher = job.start_model(*SHORT_INTERVALS)
        job.wait_for_status(lambda status: status.state == "running")
        command = job.start_process(TIDEOVER, "stop", "--store", job.store_location)
    if command.wait() == 0:
        has_exited = poll_until(launcher.has_exited, TIMEOUT_SECONDS / 3)
        assert has_exited, f"`stop` exited with 0, but the job is {job.read_status().state}"


@pytest.mark.parametrize(
    "stream",
    [
        pytest.param("sys.stdout", id="stdout"),
        pytest.param("sys.stderr", id="control"),
    ],
)
def test_logs_has_lines_of_step_that_failed_before_resume(job, stream):
    job.write_program(
        step=f"""
        if step == 20 and not gate.is_released():
            print("the service is down", file={stream}, flush=True)
            raise OSError
        print("result of step", step)
        """,
        step_count=25,
    )
    require_precondition(job.start_model().wait() == 1, "step 20 fails")
    job.gates.release()
    require_success(job.start_model(), "the command succeeds")
    text = job.try_command("logs").stdout
    assert text.count("result of step 20") == 2


@pytest.mark.parametrize(
    "sink_index",
    [
        pytest.param(1, id="equal_fields"),
        pytest.param(2, id="control"),
    ],
)
def test_export_has_every_entry_with_dataclass_key(job, sink_index):
    job.write_program(
        setup=f"""
        from dataclasses import dataclass

        @dataclass(frozen=True)
        class Source:
            index: int

        @dataclass(frozen=True)
        class Sink:
            index: int

        state["flux"] = {{Source(1): 10.0, Sink({sink_index}): -3.0}}
        """,
        step_count=3,
    )
    require_success(job.start_model(), "the command succeeds")
    require_success(
        job.try_command("export", "--format", "npz", "--output", "exported"),
        "the command succeeds",
    )
    with np.load(job.directory / "exported" / "rank-0.npz") as archive:
        values = [float(archive[name]) for name in archive if name.startswith("flux.")]
    assert values == [10.0, -3.0]


@pytest.mark.parametrize(
    "options",
    [
        pytest.param(["--final-state"], id="final_state"),
        pytest.param([], id="control"),
    ],
)
def test_checkpoint_confirms_only_existing_checkpoint(job, options):
    job.write_program(step_count=3)
    require_success(job.start_model(), "the command succeeds")
    require_success(job.try_command("clean", *options), "the command succeeds")
    command = job.try_command("checkpoint")
    assert command.returncode or list_store_steps(job), command.stdout


@pytest.mark.parametrize(
    "has_fault",
    [
        pytest.param(True, id="fault"),
        pytest.param(False, id="control"),
    ],
)
def test_drain_does_not_report_suspended_node_as_exited(job, has_fault):
    """A drain waits for a replacement, and its node is silent for a failure timeout."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    for _ in range(3):
        job.start_model_agent("--nodes", 3, "--failure-timeout", "2s")
    status = job.wait_for_step(20)
    node = next(item for item in status.nodes if not item.is_coordinator)
    drain = job.start_command("drain", node.id)
    require_precondition(poll_until(drain.stderr_path.read_text), "the drain waits")
    processes = job.list_node_processes(node) if has_fault else []
    send_signal(processes, signal.SIGSTOP)
    poll_until(drain.has_exited, 10)
    send_signal(processes, signal.SIGCONT)
    require_precondition(job.wait_for_step(job.read_status().step + 50), "the job runs")
    is_running = any(item.id == node.id for item in job.read_status().nodes)
    message = f"drain printed {drain.stdout!r}, but {job.read_status()}"
    assert not (drain.process.poll() == 0 and is_running), message


@pytest.mark.parametrize("has_fault", [True, False], ids=["fault", "control"])
def test_logs_has_lines_of_node_that_leaves_during_store_outage(job, has_fault):
    """A node has no store access from shortly before its notice."""
    job.write_program(step='print(f"line {comm.rank} {step}.")', step_count=500, is_held=True)
    proxy = TcpProxy(start_file_server(job))
    agent = job.start_model_agent()
    require_precondition(job.wait_for_status(lambda item: item.nodes), "a coordinator")
    warned_agent = start_agent_with_store_proxy(job, proxy)
    job.wait_for_step(5)
    job.start_model_agent()
    require_precondition(job.wait_for_status(lambda item: len(item.nodes) == 3), "a spare")
    if has_fault:
        proxy.close()
    time.sleep(1)
    warned_agent.process.terminate()
    warned_agent.wait()
    job.gates.release()
    assert agent.wait(2 * TIMEOUT_SECONDS) == 0, agent.describe_result()
    text = job.try_command("logs").stdout
    missing_count = 2 * 500 - text.count("] line ")
    assert not missing_count or "dropped" in text, f"{missing_count=}, with no mark"


@pytest.mark.parametrize(
    "line",
    [
        pytest.param('cache-directory = "~unknown/a"', id="home"),
        pytest.param('failure-timeout = "99999999999999d"', id="duration"),
        pytest.param('failure-timeout = "control"', id="control"),
    ],
)
def test_invalid_setting_has_no_traceback(job, line):
    job.write_program(step_count=5)
    (job.directory / "tideover.toml").write_text(line)
    command = job.start_model()
    command.wait()
    assert "Traceback" not in command.stderr


def test_logs_has_lines_of_warned_node_without_store_access_before_it_exits(job):
    """Without a spare the agent stays until it is killed."""
    job.write_program(step='print(f"line {step}.")', step_count=UNBOUNDED_STEP_COUNT)
    proxy, options = (
        TcpProxy(start_file_server(job)),
        ("--pack-delay", "never", "--notice", "1h"),
    )
    job.start_model_agent(*options)
    require_precondition(job.wait_for_status(lambda item: item.nodes), "a coordinator")
    warned_agent = start_agent_with_store_proxy(job, proxy, *options)
    job.wait_for_step(5)
    proxy.close()
    step = job.wait_for_step(job.wait_for_step(5).step + 50).step - 1
    warned_agent.process.terminate()
    assert poll_until(lambda: job.try_command("logs").stdout.count(f"line {step}.") == 2)


def test_job_that_fails_at_once_has_a_resume_command(job):
    job.write_program(step="raise ValueError", step_count=2)
    assert job.start_model("--nodes", 1).wait() == 1
    status = job.read_status()
    assert "model.py" in status.resume_command
    # An earlier write would be a periodic one, which occurs only by chance.
    assert status.reported_at >= max(job.store_path.glob("job/log/*/0*.json")).stat().st_mtime
