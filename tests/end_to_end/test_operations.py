"""`checkpoint`, `drain` and `stop` on running jobs."""

import json

from tests.harness import gated_jobs as gated
from tests.harness.commands import wait_until


def test_local_cluster_is_saved_drained_stopped_and_resumed(job):
    arguments = [2, 1, "--spares", 0, *gated.RARE_CHECKPOINTS, *gated.GATED_STENCIL]
    gated.start_gated(job, *arguments)
    before = gated.wait_for_progress(job, is_committed=False, spare_count=0)
    watch = job.start_command("status", "--watch", "--json")

    assert "is in the store" in job.run_command("checkpoint")
    assert job.wait_for_status(bool).store_step >= before.step
    coordinator = next(node for node in before.nodes if node.is_coordinator)
    assert job.run_command("drain", coordinator.id) == f"{coordinator.id} has left the job\n"
    wait_until(lambda: watch.stdout, "the first status")
    assert "the job has stopped" in job.run_command("stop")

    assert job.launcher.wait() == 130
    assert job.read_summary()["takeover_count"] == 1
    assert watch.wait() == 0
    states = [json.loads(line)["state"] for line in watch.stdout.splitlines()]
    assert states[-1] == "stopped" != states[0]
    gated.open_gate(job)
    gated.start_gated(job, *arguments)
    job.finish()
    gated.assert_no_step_repeated(job, 2)
    gated.assert_stencil_result(job, 2, is_resumed=True)


def test_drain_waits_for_a_replacement_while_the_job_runs(job):
    arguments = ["--nodes", 2, *gated.LONG_FAILURE_TIMEOUT, *gated.GATED_STENCIL]
    agents = [job.start_agent("--node-id", f"host{index}", *arguments) for index in range(2)]
    node = gated.find_node(gated.wait_for_progress(job, is_committed=False, spare_count=0), 1)
    unknown = job.start_command("drain", "node-9")
    wrong_token = job.start_command("stop", TIDEOVER_TOKEN="another-token-of-valid-length")
    assert unknown.wait() == wrong_token.wait() == 1
    assert "no node 'node-9'" in unknown.stderr
    assert "wrong token" in wrong_token.stderr

    drain = job.start_command("drain", node.id.partition("-")[0])
    wait_until(lambda: "waiting for a replacement" in drain.stderr, "the drain's message")
    job.wait_for_status(lambda status: gated.find_node(status, 1).is_draining)
    gated.wait_for_progress(job, is_committed=False, spare_count=0)
    agents.append(job.start_agent(*arguments))
    assert drain.wait() == 0
    assert drain.stdout == f"{node.id} has left the job\n"
    gated.open_gate(job)

    assert [agent.wait() for agent in agents] == [
        75 if agent.process.pid == node.pid else 0 for agent in agents
    ]
    assert f"{node.id} exits: the node was drained" in agents[0].stderr + agents[1].stderr
    job.check_history()
    gated.assert_no_step_repeated(job, 2)
