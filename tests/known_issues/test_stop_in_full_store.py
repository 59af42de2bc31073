"""Open bug: a stop waits without a bound for a store that cannot hold its checkpoint."""

import os
import signal

import pytest

from tests.harness.commands import poll_until, require_precondition
from tests.harness.mounts import UNSHARE


@pytest.mark.xfail(strict=True, reason="OPS-702: SIGTERM does not end a job in a full store")
def test_sigterm_ends_a_job_whose_last_write_exceeds_the_store(job):
    job.store_path.mkdir()
    script = 'mount -t tmpfs -o size=40m none "$0" && exec "$@"'
    program = ("sh", "-c", "head -c 60M /dev/urandom > result.bin")
    prefix = (*UNSHARE, "sh", "-c", script, job.store_path)
    launcher = job.start("-n", 1, "--spares", 0, *program, prefix=prefix)
    require_precondition(poll_until(lambda: "No space" in launcher.stderr), "the store is full")

    os.kill(launcher.pid, signal.SIGTERM)

    assert poll_until(launcher.has_exited, 15)
