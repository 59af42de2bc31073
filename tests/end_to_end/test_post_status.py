"""KB-37. The coordinator knows when `--post` runs, to which no step timeout applies."""

import shlex

from tests.harness import gated_jobs as gated
from tests.harness.commands import PYTHON
from tests.harness.driver import PROGRAMS

GATE = shlex.join([str(PYTHON), str(PROGRAMS / "gate.py")])


def test_status_shows_the_post_command(job):
    options = ["--nodes", 2, "--spares", 0, *gated.LONG_FAILURE_TIMEOUT]
    job.start(*options, "--pre", f"{GATE} 0", "--post", f"{GATE} 1", "true")
    for index in range(2):
        job.wait_until(lambda index=index: index in job.gates.arrivals, f"gate {index}")
        job.wait_for_status(lambda item, index=index: item.is_in_post == bool(index), "the phase")
        job.gates.open_count = index + 1
    job.finish()
