"""An extension refuses the changes of a Veros set-up that its checkpoint would override."""

from tests.sandbox.harness import TIDEOVER
from tests.sandbox.jobs import require_success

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

run_setup(Setup(override={"runlen": float(sys.argv[1]) * 86400}))
"""


def test_extension_refuses_lower_runlen_and_added_output_variable(sandbox):
    def start_job(name, *arguments):
        options = ("--store", sandbox.store, "--job", name, "--nodes", 1, "--spares", 0)
        return sandbox.start_command(TIDEOVER, "run", *options, *arguments)

    (sandbox.current_directory / "model.py").write_text(PROGRAM)
    require_success(start_job("source", "model.py", 1.5, "temp"), "the source finishes")
    prefix = ("--restart-from", "source", "model.py")
    launchers = {
        "runlen includes the time of the source": start_job("shorter", *prefix, 1, "temp"),
        "output_variables ['snapshot.salt']": start_job("salt", *prefix, 2, "temp", "salt"),
    }
    for expected, launcher in launchers.items():
        assert launcher.wait_for_exit() == 1, launcher.describe_result()
        assert expected in launcher.stderr_path.read_text()
