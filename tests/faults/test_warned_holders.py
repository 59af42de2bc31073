"""A notice to both holders of a piece. tests/simulation/test_notices.py has the deadlines."""

import itertools
import signal

import psutil

from tests.harness.commands import wait_until
from tests.harness.workload import FOREVER_SECONDS, LONG_TIMEOUT, Workload
from tideover.protocol import history
from tideover.store.commit_log import CommitLog

STATE_BYTES = 6_000_000
TRANSFER_SECONDS = 3


def test_each_warned_holder_sends_one_piece_at_a_time_and_the_commit_first(job):
    """FLEET-1. Each copy takes `TRANSFER_SECONDS` or more, so only parallel ones end together."""
    job.workload = Workload(state_bytes=STATE_BYTES, large_rank_factor=1, field_increment=1)
    job.start_workload(
        *(LONG_TIMEOUT, "--spares=0", "--checkpoint-interval=1h", "--store-interval=1h"),
        *(f"--link-bandwidth={STATE_BYTES // TRANSFER_SECONDS}B/s", "--max-loss=10h"),
        *(f"--notice={FOREVER_SECONDS}s", f"--boot-delay={FOREVER_SECONDS}s"),
        nodes=6,
    )
    nodes = job.wait_for_status(lambda status: status.committed_step).nodes
    commit = CommitLog(job.store).read_tail().newest_commit
    # A third node's copy may have replaced a late one. These two have only each other's pieces.
    pairs = list(map(set, commit.holders))
    partners = [pair for pair in pairs if pairs.count(pair) == 2]
    warned_ids = min(partners, key=lambda pair: sum(bool(pair & other) for other in pairs))
    agents = {node.id: psutil.Process(node.pid) for node in nodes}
    # The notices must be simultaneous for the nodes that could receive a copy.
    for node_id in agents.keys() - warned_ids:
        agents[node_id].suspend()
    for node_id in warned_ids:
        agents[node_id].send_signal(signal.SIGTERM)
    job.wait_for_events(history.NoticeReceived, 2)
    for node_id in agents.keys() - warned_ids:
        agents[node_id].resume()

    def list_first_copies():
        entries = job.wait_for_events(history.BundleHeld)
        launch_id = job.read_events(history.InstanceStarted)[0].launch_id
        entries = [
            entry
            for entry in entries
            if entry.source in warned_ids
            and entry.node_id not in warned_ids
            and entry.checkpoint_id != launch_id
        ]
        return entries if len(entries) >= 4 else None

    copies = wait_until(list_first_copies, "the copies of the commit and of its successor")
    for node_id in warned_ids:
        sent = [entry for entry in copies if entry.source == node_id]
        assert sent[0].checkpoint_id == commit.checkpoint_id
        for first, second in itertools.pairwise(sent):
            assert second.time - first.time > TRANSFER_SECONDS / 2
