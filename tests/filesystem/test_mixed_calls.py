"""Leases, lists and mailboxes agree with arrays, while cuts and faults interrupt the calls."""

import hashlib
import os
import signal
from pathlib import Path

from tests.harness import gated_jobs as gated
from tideover.protocol import history

PROGRAM = Path(__file__).with_name("programs") / "mixed_file_calls.py"


def test_mixed_calls_through_takeovers_and_a_rollback(sandbox_job):
    job = sandbox_job.job
    sandbox_job.add_programs(PROGRAM)
    sandbox_job.start(3, 1, "--checkpoint-interval=0.5s", PROGRAM.name, "1")
    for rank in range(3):
        job.wait_for_step(200 * (rank + 1))
        os.kill(gated.find_node(gated.wait_for_progress(job), rank).pid, signal.SIGTERM)
        job.wait_for_events(history.TakeoverFinished, rank + 1)
    gated.kill_and_recover(job, gated.find_node(gated.wait_for_progress(job), 1))
    gated.wait_for_progress(job)
    sandbox_job.finish()
    digests = {name: hashlib.sha256(data).hexdigest() for name, data in job.read_output().items()}
    assert digests == dict(map(str.split, sandbox_job.stdout.splitlines()))
