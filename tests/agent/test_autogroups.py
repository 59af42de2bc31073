"""The sessions of ranks yield a share of their cores to the agent."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.harness.mounts import require_mount_namespaces

SCRIPT = """
import os, subprocess
from tideover.agent.autogroups import lower_rank_autogroups
from tideover.agent.process_usage import read_descendants

sandbox = "unshare --map-root-user --pid --fork".split()
command = ["sh", "-c", "echo; while read line; do cat /proc/self/autogroup; done"]
processes = [
    subprocess.Popen([*prefix, *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for prefix in ([*sandbox, "setsid"], sandbox, ["setsid"])
]
for process in processes:
    process.stdout.readline()

def read_nice(process):
    os.write(process.stdin.fileno(), b"\\n")
    return int(process.stdout.readline().split()[-1])

def is_needed():
    if pending_pids:
        return True
    print(*map(read_nice, processes))
    return False

def iterate_pids():
    while pending_pids:
        yield pending_pids[-1]
        pending_pids.pop()

pending_pids = list(read_descendants())
lower_rank_autogroups(iterate_pids(), 4, is_needed)
print(*map(read_nice, processes))
"""


@pytest.mark.skipif(not Path("/proc/self/autogroup").exists(), reason="the kernel has none")
def test_only_a_session_in_a_sandbox_is_lowered_and_only_while_needed():
    require_mount_namespaces()
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], start_new_session=True)
    assert output.split() == [b"11", b"0", b"0", b"0", b"0", b"0"]
