"""SIGTERM to every process of a node, as at a shutdown, does not change a model's result."""

import signal

import pytest

from tests.compiled.slow_models import build_gated_model, start_gated_job
from tests.sandbox.compiled_models import build_model, run_reference, start_job
from tests.sandbox.harness import send_signal, wait_until


def find_node_processes(sandbox):
    status = sandbox.wait_for_step(5)
    return sandbox.list_node_processes(next(item for item in status["nodes"] if 0 in item["ranks"]))


@pytest.mark.parametrize("suffix", ["", "&"], ids=["foreground", "background"])
def test_child_that_ends_by_sigterm_to_its_node_is_started_again(sandbox, suffix):
    gate_path = sandbox.root / "gate"
    command = f"echo waiting; while [ -e {gate_path} ]; do sleep 0.1; done; echo 1 > result"
    step = f'if (step == 10 && !rank) system("({command}){suffix}");'
    end = 'while (!rank && access("result", F_OK)) usleep(10000);' if suffix else ""
    build_model(sandbox, "c", step=step, end=end, flags=("-w",))
    expected = run_reference(sandbox)
    gate_path.touch()
    launcher = start_job(sandbox)
    assert wait_until(lambda: "waiting" in launcher.stdout_path.read_text())
    processes = find_node_processes(sandbox)
    send_signal(processes, signal.SIGTERM)
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


def test_model_without_a_recent_child_discards_sigterm(sandbox):
    expected = build_gated_model(sandbox, setup='system("true");', flags=("-w",))
    launcher = start_gated_job(sandbox)
    models = [item for item in find_node_processes(sandbox) if item.name() == "model"]
    assert models
    send_signal(models, signal.SIGTERM)
    (sandbox.root / "gate").unlink()
    sandbox.assert_output(launcher, expected)
    assert not sandbox.read_summary()["interruptions"]
