"""SIGTERM to every process of a node, as at a shutdown, does not change a program's result."""

import signal

import pytest

from tests.sandbox.harness import require_precondition, send_signal, wait_until
from tests.sandbox.jobs import require_step

WAIT_FOR_GATE = """
if step == 10:
    print("gated", file=sys.stderr)
    while os.path.exists("gate"):
        time.sleep(0.05)
"""
HANDLER_SETUP = """
import signal
numbers = []
signal.signal(signal.SIGTERM, handler := lambda number, _: numbers.append(number))
assert signal.getsignal(signal.SIGTERM) is signal.signal(signal.SIGTERM, handler) is handler
"""


def assert_survives_node_signal(sandbox):
    """The program prints `gated` in step 10, and stays there while the file `gate` exists."""
    expected = sandbox.run_reference()
    (gate_path := sandbox.current_directory / "gate").touch()
    launcher = sandbox.start_launcher()
    is_waiting = wait_until(lambda: "gated" in launcher.stderr_path.read_text())
    require_precondition(is_waiting, "the program waits")
    node = next(item for item in require_step(sandbox, 5)["nodes"] if 0 in item["ranks"])
    send_signal(sandbox.list_node_processes(node), signal.SIGTERM)
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


@pytest.mark.parametrize("function", ["os.system", "ctypes.CDLL(None).system"])
def test_child_that_ends_by_sigterm_to_its_node_is_started_again(sandbox, function):
    command = "echo gated >&2; while [ -e gate ]; do sleep 0.1; done; echo 1 > %b/result"
    sandbox.write_program(
        setup="import ctypes",
        step=f'if step == 10 and not comm.rank: {function}(b"{command}" % bytes(output_directory))',
        step_count=40,
    )
    assert_survives_node_signal(sandbox)


def test_own_handler_does_not_get_the_signal_of_the_node(sandbox):
    sandbox.write_program(
        setup=HANDLER_SETUP + 'os.system("true")',
        step=WAIT_FOR_GATE + 'state["u"] += len(numbers)',
    )
    assert_survives_node_signal(sandbox)
    assert sandbox.read_summary()["rollback_count"] == 0


def test_own_handler_gets_the_signal_of_the_program(sandbox):
    step = 'if step == 3: signal.raise_signal(signal.SIGTERM)\nstate["u"] += len(numbers)'
    sandbox.write_program(setup=HANDLER_SETUP, step=step, step_count=10)
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher(), expected)


@pytest.mark.xfail(reason="OPS-24: only handlers from signal.signal are filtered", strict=False)
def test_native_handler_does_not_get_the_signal_of_the_node(sandbox):
    sandbox.write_program(
        setup="""
        import ctypes, signal
        libc = ctypes.CDLL(None)
        libc.signal(signal.SIGTERM, libc.srand)
        """,
        step=WAIT_FOR_GATE + 'state["u"] += libc.rand()',
        step_count=40,
    )
    assert_survives_node_signal(sandbox)
