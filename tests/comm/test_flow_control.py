"""No rank runs far ahead of another, so commits go on and buffered messages stay few."""

import json
import statistics

import pytest

from tideover.rank.flow_control import MAX_INTERVAL_SENT_BYTES, MAX_INTERVAL_STEPS, MAX_LEAD_STEPS

PROGRAM = """\
import sys, time
import numpy as np
import tideover

job = tideover.init()
comm, forcing, state = job.comm, np.zeros({message_bytes} // 8), dict(u=np.zeros(4))

def advance(state, step):
    print([time.monotonic(), comm.rank, step])
    if forcing.size:
        forcing[:] = step
        comm.Bcast(forcing, root=0)
    if comm.rank > 0:
        time.sleep(float(sys.argv[1]) * (0.5 + 0.5 * ((step + comm.rank) % 2)))
        state["u"] += comm.sendrecv(step + forcing.sum(), 3 - comm.rank)

job.run(advance, state, step_count={step_count})
np.save(job.output_directory / f"final_{{comm.rank}}.npy", state["u"])
"""


def write_program(job, message_bytes, step_count):
    """Rank 0 only sends, or does nothing. Ranks 1 and 2 are slow, and wait for each other."""
    source = PROGRAM.format(message_bytes=message_bytes, step_count=step_count)
    (job.directory / "model.py").write_text(source)


@pytest.mark.parametrize(
    ("message_bytes", "step_count", "max_lead"),
    [
        (0, 300, MAX_INTERVAL_STEPS),
        (8, 300, MAX_INTERVAL_STEPS),
        (4 << 20, 40, MAX_INTERVAL_SENT_BYTES // (4 << 20)),
    ],
)
def test_lead_of_fast_rank_is_bounded(job, message_bytes, step_count, max_lead):
    write_program(job, message_bytes, step_count)
    job.step_seconds = 3 / step_count
    launcher = job.start_model("--nodes", 3, "--spares", 0)
    assert launcher.wait() == 0, launcher.describe_result()
    steps, leads = [0, 0, 0], []
    for _, rank, step in sorted(map(json.loads, launcher.stdout.splitlines())):
        steps[rank] = step
        leads.append(max(steps) - min(steps))
    assert len(leads) == 3 * step_count
    assert max(leads) <= max_lead
    assert statistics.median(leads) <= 3 * MAX_LEAD_STEPS


def test_reclaim_with_send_only_rank_loses_at_most_max_loss(job):
    """Commits follow the slow ranks, and the notice repeats no step."""
    write_program(job, 256 << 10, 400)
    expected = job.run_reference(3)
    launcher = job.start_model("--nodes", 3, "--checkpoint-interval", "1s")
    status = job.wait_for_step(100, "committed_step")
    assert status and status.committed_step < 400, launcher.describe_result()
    job.reclaim_node(status, rank=2)
    job.assert_output(launcher, expected)
    assert "rolled back" not in launcher.stderr
