"""Rebalance recommendations to all nodes of a running job (CORE-32)."""

import time

from tests.sandbox.harness import require_precondition
from tests.sandbox.jobs import UNBOUNDED_STEP_COUNT, read_records, require_step


def count_leaving_nodes(status):
    return sum(bool(node["is_draining"] or node["seconds_to_deadline"]) for node in status["nodes"])


def test_nodes_with_a_recommendation_hold_a_warned_nodes_copies(sandbox, start_metadata_server):
    server = start_metadata_server()
    options = ("--nodes=3", "--checkpoint-interval=1s", "--store-interval=1h", "--notice=1h")
    options += ("--failure-timeout=60s",)
    source = ("--notice-source=aws-rebalance", f"--metadata-url={server.url}")
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    agents = [sandbox.start_agent(*options, *source) for _ in range(3)]
    require_step(sandbox, 1, "committed_step")
    server.recommended_at = time.time()
    status = sandbox.wait_for_status(lambda item: count_leaving_nodes(item) == 3)
    require_precondition(status, "all nodes have the recommendation")
    agents[0].terminate()
    status = sandbox.wait_for_status(
        lambda item: any(node["seconds_to_deadline"] for node in item["nodes"])
    )
    for _ in range(3):  # The first two attempts may precede the notice.
        status = require_step(sandbox, status["committed_step"] + 1, "committed_step")
    commits = [record["commits"][0] for record in read_records(sandbox) if "commits" in record]
    levels = [item["level"] for item in commits if item["step"] == status["committed_step"]]
    assert levels[0] == "memory"
    for _ in range(3):
        sandbox.start_agent(*options)
    assert [agent.wait_for_exit() for agent in agents] == [75] * 3
