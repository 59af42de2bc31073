"""A scheduler's SIGUSR1 or SIGUSR2 never ends a job without a save (OPS-42)."""

import signal

import pytest

from tests.compiled.slow_models import build_gated_model, start_gated_job
from tests.sandbox.compiled_models import run_job
from tests.sandbox.harness import list_process_tree, require_precondition, send_signal, wait_until
from tests.sandbox.jobs import list_store_steps, read_messages
from tests.store.gates import WAIT_FOR_GATE, open_gate, run_reference

OPTIONS = ("--checkpoint-interval", "5m")


def wait_for_step(sandbox, step):
    status = sandbox.wait_for_step(step, get_status=sandbox.query_coordinator)
    return require_precondition(status, f"the job reaches step {step}")["step"]


def write_gated_program(sandbox):
    sandbox.write_program(step=WAIT_FOR_GATE)
    sandbox.step_seconds = 0
    return run_reference(sandbox)


@pytest.mark.parametrize(
    ("signal_number", "reaches_all"), [(signal.SIGUSR1, False), (signal.SIGUSR2, True)]
)
def test_launcher_saves_and_stops(sandbox, signal_number, reaches_all):
    expected = write_gated_program(sandbox)
    launcher = sandbox.start_launcher(*OPTIONS, "--store-bandwidth", "1GB/s")
    step = wait_for_step(sandbox, 31)

    send_signal(list_process_tree(launcher.process)[: None if reaches_all else 1], signal_number)

    assert launcher.wait_for_exit() == 130, launcher.describe_result()
    assert max(list_store_steps(sandbox)) >= step
    open_gate(sandbox)
    sandbox.assert_output(sandbox.start_launcher(), expected)


def test_launcher_saves_a_compiled_model_after_a_signal_to_all_processes(sandbox):
    expected = build_gated_model(sandbox)
    launcher = start_gated_job(sandbox, *OPTIONS)
    step = wait_for_step(sandbox, 20)

    send_signal(list_process_tree(launcher.process), signal.SIGUSR1)

    assert launcher.wait_for_exit() == 130, launcher.describe_result()
    assert max(list_store_steps(sandbox)) >= step
    (sandbox.root / "gate").unlink()
    sandbox.assert_output(run_job(sandbox), expected)


@pytest.mark.parametrize("signal_number", [signal.SIGUSR1, signal.SIGUSR2])
def test_agents_save_to_the_store(sandbox, signal_number):
    write_gated_program(sandbox)
    agents = [sandbox.start_agent(*OPTIONS, "--notice", "60s") for _ in range(2)]
    step = wait_for_step(sandbox, 31)

    for agent in agents:
        send_signal(list_process_tree(agent.process), signal_number)

    def is_saved():
        return max(list_store_steps(sandbox), default=0) >= step

    wait_until(lambda: is_saved() or all(agent.has_exited() for agent in agents))
    assert is_saved(), read_messages(agents)
