"""The stack of a stalled rank is printed, and that never crashes the rank."""

import pytest

from tests.harness.commands import poll_until
from tideover.rank.stack_dumps import NATIVE_STACK_DUMP_SIGNAL, STACK_DUMP_SIGNAL


@pytest.mark.parametrize(
    "signal_number",
    [STACK_DUMP_SIGNAL, NATIVE_STACK_DUMP_SIGNAL],
    ids=["python_handler", "native_handler"],
)
def test_stack_dumps_do_not_crash_rank_that_runs_python_code(job, signal_number):
    """The child sends the agent's signal 1,000 times, while the rank pushes and pops frames."""
    job.environment["NUMBER"] = str(int(signal_number))
    job.write_program(
        setup="""
        import subprocess

        def add_one(value):
            return value + 1

        def count_calls(count):
            return sum(map(add_one, range(count)))
        """,
        end="""
        command = f"for i in $(seq 1000); do kill -$NUMBER {os.getpid()}; sleep 0.001; done"
        with subprocess.Popen(["sh", "-c", command]) as child:
            while child.poll() is None:
                count_calls(10_000)
        """,
        step_count=2,
    )
    launcher = job.start_model("--nodes", 1, "--spares", 0)
    assert launcher.wait() == 0
    text = launcher.stderr
    assert "in count_calls" in text
    assert "Segmentation fault" not in text


def test_stack_of_rank_that_stalls_in_native_code_is_printed(job):
    job.write_program(
        setup="""
        import ctypes

        def wait_for_data():
            ctypes.PyDLL(None).read(os.pipe()[0], ctypes.create_string_buffer(1), 1)
        """,
        step="if step == 2: wait_for_data()",
    )
    launcher = job.start_model("--nodes", 1, "--spares", 0, "--step-timeout", "16s")
    assert poll_until(lambda: "in wait_for_data" in launcher.stderr)


def test_stack_dump_does_not_call_handler_of_program(job):
    job.write_program(
        setup="import signal\nsignal.signal(signal.SIGUSR2, lambda *_: os.write(2, b'handled\\n'))",
        step="if step == 2: time.sleep(600)",
    )
    launcher = job.start_model("--nodes", 1, "--spares", 0, "--step-timeout", "16s")
    path = launcher.stderr_path
    assert poll_until(lambda: "in advance" in path.read_text() or "handled" in path.read_text())
    assert "handled" not in path.read_text()
