"""`--restart-from` a job that an earlier release has run."""

import pytest

from tests.harness.releases import install_release

PROGRAM = """
import sys, tideover
job = tideover.init()
(path := job.output_directory / "spin-up").mkdir()

def advance(state, step):
    if step == 1:
        path.rmdir()
    state["count"] += path.exists()

job.run(advance, state := {"count": 0}, step_count=int(sys.argv[1]))
(job.output_directory / "count").write_text(str(state["count"]))
"""


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="OPS-205: a release has no record that tells a removed directory from a new one",
)
@pytest.mark.parametrize("release", ["c9594b4c", "bba3f8ca"])
@pytest.mark.usefixtures("kernel_support")
def test_directory_of_set_up_that_a_step_has_removed_stays_removed(job, release):
    (job.directory / "model.py").write_text(PROGRAM)
    layout = ("--nodes", 1, "--ranks-per-node", 1, "--spares", 0, "--failure-timeout", "10m")
    options = ("--store", job.store_path, "--job", "source", *layout)
    source = job.start_process(install_release(release), "run", *options, "model.py", 3)
    if source.wait():
        pytest.fail(source.describe_result())
    command = job.try_command("run", *layout, "--restart-from", "source", "model.py", 5)
    if command.returncode:
        pytest.fail(command.describe_result())
    assert job.read_output() == {"count": b"1"}
