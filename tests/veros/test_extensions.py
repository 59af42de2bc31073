"""An extension continues a Veros run's files, and refuses what its checkpoint would override."""

from tests.harness.commands import TIDEOVER, read_files
from tests.harness.operations import require_success

PROGRAM = """
import sys
from tideover.veros import run_setup
from veros import veros_routine
from veros.setups.acc import ACCSetup

class Setup(ACCSetup):
    @veros_routine
    def set_diagnostics(self, state):
        state.diagnostics["snapshot"].output_frequency = 86400
        state.diagnostics["snapshot"].output_variables = sys.argv[2:]
        state.diagnostics["snapshot"].output_path = "{identifier}.{itt:03d}.nc"

run_setup(Setup(override={"runlen": float(sys.argv[1]) * 86400}))
"""


def start_job(job, name, *arguments):
    options = ("--store", job.store_location, "--job", name, "--nodes", 1, "--spares", 0)
    return job.start_process(TIDEOVER, "run", *options, *arguments)


def test_extension_has_the_bytes_of_one_longer_run(job, kernel_support):
    """`runlen` gains a digit."""
    (job.directory / "model.py").write_text(PROGRAM)
    ranks = ("--ranks-per-node", 2)
    single = start_job(job, "single", *ranks, "model.py", 3, "temp")
    require_success(start_job(job, "source", *ranks, "model.py", 1, "temp"), "source")
    require_success(single, "the longer run finishes")
    launcher = start_job(job, "job", *ranks, "--restart-from", "source", "model.py", 3, "temp")
    expected = read_files(job.store_path / "single" / "output")
    assert len(expected) > 3
    job.assert_output(launcher, expected)


def test_extension_refuses_lower_runlen_and_added_output_variable(job, kernel_support):
    (job.directory / "model.py").write_text(PROGRAM)
    require_success(start_job(job, "source", "model.py", 1.5, "temp"), "the source finishes")
    prefix = ("--restart-from", "source", "model.py")
    launchers = {
        "runlen includes the time of the source": start_job(job, "shorter", *prefix, 1, "temp"),
        "output_variables ['snapshot.salt']": start_job(job, "salt", *prefix, 2, "temp", "salt"),
    }
    for expected, launcher in launchers.items():
        assert launcher.wait() == 1, launcher.describe_result()
        assert expected in launcher.stderr
