"""SIGHUP, or a scheduler's SIGUSR1 or SIGUSR2, never ends a job without a save (OPS-42, KB-25)."""

import signal

import pytest

from tests.harness.builds import build_model
from tests.harness.commands import poll_until, send_signal
from tests.harness.model import WAIT_FOR_GATE
from tests.harness.operations import read_messages
from tideover.protocol.history import NoticeReceived

OPTIONS = ("--checkpoint-interval", "5m")


def write_gated_program(job):
    job.write_program(step=WAIT_FOR_GATE)
    job.step_seconds = 0
    return job.run_reference()


@pytest.mark.parametrize(
    ("signal_number", "reaches_all"),
    [(signal.SIGUSR1, False), (signal.SIGUSR2, True), (signal.SIGHUP, True)],
)
def test_launcher_saves_and_stops(job, signal_number, reaches_all):
    expected = write_gated_program(job)
    launcher = job.start_model(*OPTIONS, "--store-bandwidth", "1GB/s")
    step = job.wait_for_step(31).step

    send_signal(launcher.list_processes()[: None if reaches_all else 1], signal_number)

    assert launcher.wait() == 130, launcher.describe_result()
    assert job.read_status().store_step >= step
    job.gates.release()
    job.assert_output(job.start_model(), expected)


def test_launcher_saves_a_compiled_model_after_a_signal_to_all_processes(job):
    build_model(job, "c", 40, end="pass_gate();")
    expected = job.run_reference()
    launcher = job.start_model(*OPTIONS)
    step = job.wait_for_step(20).step

    send_signal(launcher.list_processes(), signal.SIGUSR1)

    assert launcher.wait() == 130, launcher.describe_result()
    assert job.read_status().store_step >= step
    job.assert_output(job.start_model(), expected)


@pytest.mark.parametrize("signal_number", [signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP])
def test_agents_save_to_the_store(job, signal_number):
    write_gated_program(job)
    agents = [job.start_model_agent(*OPTIONS, "--notice", "60s") for _ in range(2)]
    step = job.wait_for_step(31).step

    for agent in agents:
        send_signal(agent.list_processes(), signal_number)

    def is_saved():
        return job.read_status().store_step >= step

    poll_until(lambda: is_saved() or all(agent.has_exited() for agent in agents))
    assert is_saved(), read_messages(agents)


def test_scheduler_notice_has_its_own_length_and_nohup_ignores_sighup(job):
    """READ-1. A SIGHUP that counted would have set the earlier deadline, which stays."""
    write_gated_program(job)
    options = (*OPTIONS, "--nodes", 1, "--notice", "10m", "--scheduler-notice", "14m")
    agent = job.start_agent(*options, *job.list_model_arguments(), prefix=["nohup"])
    job.wait_for_step(31)

    for signal_number, count in ((signal.SIGHUP, 0), (signal.SIGUSR1, 1), (signal.SIGTERM, 2)):
        agent.process.send_signal(signal_number)
        if count:
            job.wait_for_events(NoticeReceived, count)

    assert [item.notice_seconds for item in job.read_events(NoticeReceived)] == [840, 600]
