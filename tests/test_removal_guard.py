"""Temporary files do not outlive a process group that gets SIGKILL."""

import subprocess
import sys

from tests.harness.commands import wait_until
from tideover.cli.removal_guard import RemovalGuard

PROGRAM = """
import os, signal, sys
from tideover.cli.removal_guard import RemovalGuard
guard = RemovalGuard()
guard.add_path(sys.argv[1])
os.killpg(0, signal.SIGKILL)
"""


def test_path_is_removed_after_sigkill_to_the_group(tmp_path):
    for name in ("node", "node\n'1 *"):
        (tmp_path / name / "rank").mkdir(parents=True)

    subprocess.run([sys.executable, "-c", PROGRAM, tmp_path / name], start_new_session=True)

    wait_until(lambda: not (tmp_path / name).exists(), "the removal")
    assert (tmp_path / "node" / "rank").exists()


def test_closed_guard_removes_nothing(tmp_path):
    guard = RemovalGuard()
    guard.add_path(str(tmp_path))

    guard.close()

    assert tmp_path.exists()
