"""The worker processes of a rank that was killed."""

import pytest

from tests.harness.commands import poll_until, require_precondition


@pytest.mark.xfail(reason="OPS-30: a killed rank's worker continues", strict=False)
def test_worker_ends_with_its_rank(job):
    """The worker ends once the file `gate` is removed."""
    job.write_program(
        setup="import subprocess",
        step="""
        if step == 10 and not comm.rank and not os.path.exists("pid"):
            worker = subprocess.Popen(["sh", "-c", "while [ -e gate ]; do sleep 0.1; done"])
            with open("pid", "w") as file:
                print(worker.pid, file=file)
            os.kill(os.getpid(), 9)
        """,
        end="""
        if not comm.rank:
            with open("pid") as file:
                os.mkdir("running" if os.path.exists(f"/proc/{int(file.read())}") else "ended")
        """,
        step_count=20,
    )
    (gate_path := job.directory / "gate").touch()
    running_path, ended_path = (gate_path.with_name(name) for name in ("running", "ended"))
    try:
        job.start_model("--spares", 0)
        has_result = poll_until(lambda: running_path.exists() or ended_path.exists())
    finally:
        gate_path.unlink()
    require_precondition(has_result, "the relaunched rank finishes its steps")
    assert ended_path.exists()
