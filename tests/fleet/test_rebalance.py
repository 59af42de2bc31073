"""Rebalance recommendations to all nodes of a running job (CORE-32)."""

import time

from tests.harness.commands import require_precondition
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import read_records


def count_leaving_nodes(status):
    return sum(bool(node.is_draining or node.seconds_to_deadline) for node in status.nodes)


def test_nodes_with_a_recommendation_hold_a_warned_nodes_copies(job, start_metadata_server):
    server = start_metadata_server()
    options = ("--nodes=3", "--checkpoint-interval=1s", "--store-interval=1h", "--notice=1h")
    options += ("--failure-timeout=60s",)
    source = ("--notice-source=aws-rebalance", f"--metadata-url={server.url}")
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    agents = [job.start_model_agent(*options, *source) for _ in range(3)]
    job.wait_for_step(1, "committed_step")
    server.recommended_at = time.time()
    status = job.wait_for_status(lambda item: count_leaving_nodes(item) == 3)
    require_precondition(status, "all nodes have the recommendation")
    agents[0].process.terminate()
    status = job.wait_for_status(lambda item: any(node.seconds_to_deadline for node in item.nodes))
    for _ in range(3):  # The first two attempts may precede the notice.
        status = job.wait_for_step(status.committed_step + 1, "committed_step")
    commits = [record["commits"][0] for record in read_records(job) if "commits" in record]
    levels = [item["level"] for item in commits if item["step"] == status.committed_step]
    assert levels[0] == "memory"
    for _ in range(3):
        job.start_model_agent(*options)
    assert [agent.wait() for agent in agents] == [75] * 3
