"""A scheduler's SIGUSR1 or SIGUSR2 never ends a job without a save (OPS-42)."""

import signal

import pytest

from tests.compiled.slow_models import build_gated_model, start_gated_job
from tests.harness.commands import list_process_tree, poll_until, require_precondition, send_signal
from tests.harness.model import WAIT_FOR_GATE
from tests.harness.operations import list_store_steps, read_messages

OPTIONS = ("--checkpoint-interval", "5m")


def wait_for_step(job, step):
    status = job.wait_for_step(step, get_status=job.query_coordinator)
    return require_precondition(status, f"the job reaches step {step}")["step"]


def write_gated_program(job):
    job.write_program(step=WAIT_FOR_GATE)
    job.step_seconds = 0
    return job.run_reference()


@pytest.mark.parametrize(
    ("signal_number", "reaches_all"), [(signal.SIGUSR1, False), (signal.SIGUSR2, True)]
)
def test_launcher_saves_and_stops(job, signal_number, reaches_all):
    expected = write_gated_program(job)
    launcher = job.start_model(*OPTIONS, "--store-bandwidth", "1GB/s")
    step = wait_for_step(job, 31)

    send_signal(list_process_tree(launcher.process)[: None if reaches_all else 1], signal_number)

    assert launcher.wait() == 130, launcher.describe_result()
    assert max(list_store_steps(job)) >= step
    job.gates.release()
    job.assert_output(job.start_model(), expected)


def test_launcher_saves_a_compiled_model_after_a_signal_to_all_processes(job):
    expected = build_gated_model(job)
    launcher = start_gated_job(job, *OPTIONS)
    step = wait_for_step(job, 20)

    send_signal(list_process_tree(launcher.process), signal.SIGUSR1)

    assert launcher.wait() == 130, launcher.describe_result()
    assert max(list_store_steps(job)) >= step
    (job.root / "gate").unlink()
    job.assert_output(job.start("--exec", job.root / "model"), expected)


@pytest.mark.parametrize("signal_number", [signal.SIGUSR1, signal.SIGUSR2])
def test_agents_save_to_the_store(job, signal_number):
    write_gated_program(job)
    agents = [job.start_model_agent(*OPTIONS, "--notice", "60s") for _ in range(2)]
    step = wait_for_step(job, 31)

    for agent in agents:
        send_signal(list_process_tree(agent.process), signal_number)

    def is_saved():
        return max(list_store_steps(job), default=0) >= step

    poll_until(lambda: is_saved() or all(agent.has_exited() for agent in agents))
    assert is_saved(), read_messages(agents)
