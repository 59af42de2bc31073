"""Changes of an input that no check sees. See the README's known issues."""

import pytest

from tests.harness.commands import poll_until, require_precondition

WAIT_FOR_GATE = """
if step == 8:
    print("gated", file=sys.stderr)
    while os.path.exists("gate"):
        time.sleep(0.05)
"""
EXISTENCE_TEST = 'state["u"] += step > 0 and os.path.exists("inputs/storm")'

pytestmark = pytest.mark.xfail(reason="K9", raises=AssertionError, strict=True)


@pytest.mark.parametrize(
    ("step", "has_until"),
    [
        ('state["u"] += step and len(os.listdir("inputs"))', False),
        ('state["u"] += step and libc.access(b"inputs/storm", 0)', False),
        (EXISTENCE_TEST, True),
    ],
    ids=["listing", "native_test", "until"],
)
def test_file_that_appears_stops_the_job(job, step, has_until):
    directory = job.directory
    setup = "import ctypes; libc = ctypes.CDLL(None)"
    job.write_program(setup=setup, step=step + WAIT_FOR_GATE, step_count=12)
    if has_until:
        source = (directory / "model.py").read_text()
        until = "until=lambda state: state['u'][0] > 80"
        (directory / "model.py").write_text(source.replace("step_count=12", until))
    (directory / "inputs").mkdir()
    (directory / "gate").touch()
    launcher = job.start_model("--spares", 0)
    is_waiting = poll_until(lambda: "gated" in launcher.stderr)
    require_precondition(is_waiting, "the program waits")
    (directory / "gate").rename(directory / "inputs" / "storm")
    assert launcher.wait() == 1


def test_file_that_appears_while_the_job_is_stopped_stops_the_resume(job):
    directory = job.directory
    step = EXISTENCE_TEST + '\nif os.path.exists("gate") if step else False: time.sleep(0.3)'
    job.write_program(step=step, step_count=1000)
    job.step_seconds = 0
    (directory / "inputs").mkdir()
    (directory / "gate").touch()
    launcher = job.start_model("--spares", 0)
    job.wait_for_step(3)
    job.try_command("stop")
    launcher.wait()
    (directory / "gate").unlink()
    (directory / "inputs" / "storm").touch()
    assert job.start_model("--spares", 0).wait() == 1
