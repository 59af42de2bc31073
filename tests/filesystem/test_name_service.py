"""EXT-2: users whom only a daemon of the host knows, as with LDAP."""

import os
import sys
from pathlib import Path

import pytest

HOST = Path(__file__).with_name("programs") / "name_service_host.py"


def run_script(job, script):
    prefix = ["unshare", "--mount", *["--map-root-user"] * bool(os.geteuid()), sys.executable, HOST]
    options = ["--nodes", 1, "--spares", 0, "--failure-timeout", "100s"]
    launcher = job.start(*options, "sh", "-c", script, prefix=prefix)
    assert launcher.wait() == 0, launcher.stderr
    return launcher.stdout.split()


def test_ranks_know_the_jobs_user_and_group(sandbox_job):
    assert run_script(sandbox_job.job, "whoami; id -gn; id -u user0") == ["user0", "group0", "0"]


@pytest.mark.xfail(strict=True, reason="EXT-2: the ranks know no other user of a name service")
def test_ranks_know_another_user(sandbox_job):
    assert run_script(sandbox_job.job, "getent passwd 54321 | cut -d: -f1") == ["user54321"]
