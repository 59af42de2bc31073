"""The sessions of ranks yield a share of their cores to the agent."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.harness.mounts import require_mount_namespaces

SCRIPT = """
import subprocess
from tideover.agent.autogroups import lower_rank_autogroups
from tideover.agent.process_usage import read_descendants

sandbox = "unshare --map-root-user --pid --fork".split()
command = ["sh", "-c", "echo; read line; cat /proc/self/autogroup"]
processes = [
    subprocess.Popen([*prefix, *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for prefix in ([*sandbox, "setsid"], sandbox, ["setsid"])
]
for process in processes:
    process.stdout.readline()
lower_rank_autogroups(read_descendants(), 4)
print(*(int(process.communicate(b"")[0].split()[-1]) for process in processes))
"""


@pytest.mark.skipif(not Path("/proc/self/autogroup").exists(), reason="the kernel has none")
def test_only_a_session_in_a_sandbox_is_lowered():
    require_mount_namespaces()
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], start_new_session=True)
    assert output.split() == [b"11", b"0", b"0"]
