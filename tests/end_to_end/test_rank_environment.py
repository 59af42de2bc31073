"""Both commands give their ranks the variables that make arithmetic equal on every node."""

import json
import subprocess
import sys

import pytest

from tests.harness.driver import RANK_VARIABLES

# The interpreter and the libraries read the variables at their start, so check the effects too.
PROGRAM = """
import json, os, numpy, tideover
numpy.ones((500, 500)) @ numpy.ones((500, 500))
print(json.dumps([dict(os.environ), hash("text"), len(os.listdir("/proc/self/task"))]))
tideover.init().run(lambda state, step: None, {}, 1)
"""


@pytest.mark.parametrize("command_name", ["run", "agent"])
def test_ranks_have_a_fixed_hash_seed_and_one_thread(job, command_name):
    (job.directory / "model.py").write_text(PROGRAM)
    hash_command = [sys.executable, "-c", "print(hash('text'))"]
    expected_hash = int(subprocess.check_output(hash_command, env=job.environment))
    for name in RANK_VARIABLES:
        del job.environment[name]
    start = job.start if command_name == "run" else job.start_agent

    command = start("--nodes", 1, "--spares", 0, "model.py")

    assert command.wait() == 0, command.stderr
    environment, actual_hash, thread_count = json.loads(command.stdout)
    assert environment.items() >= RANK_VARIABLES.items()
    assert (actual_hash, thread_count) == (expected_hash, 1)
