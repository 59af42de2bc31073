"""Agents that are started by hand, as on real hosts, find each other through the store."""

import pytest

from tests.harness import gated_jobs as gated
from tideover.analysis.event_index import EventIndex
from tideover.analysis.report.nodes import list_nodes

ARGUMENTS = [
    *("--nodes", 2),
    *gated.LONG_FAILURE_TIMEOUT,
    *gated.FREQUENT_CHECKPOINTS,
    *gated.GATED_STENCIL,
]


@pytest.mark.parametrize("store_kind", ["directory", "server"])
def test_agents_survive_a_reclaim_and_a_loss(job, store_kind):
    options = ["--store", job.serve_store()] if store_kind == "server" else []
    agents = [job.start_agent(*options, *ARGUMENTS) for _ in range(3)]

    def find_agent(node):
        return next(agent for agent in agents if agent.process.pid == node.pid)

    status = gated.wait_for_progress(job)
    printer, source = find_agent(gated.find_node(status, 0)), gated.find_node(status, 1)
    gated.reclaim_and_check_survivors(job, status, source)
    assert find_agent(source).wait() == 75
    assert f"{source.id} exits: the node has a reclaim notice" in find_agent(source).stderr
    agents.append(job.start_agent(*options, *ARGUMENTS))
    lost = gated.find_node(gated.wait_for_progress(job, source), 1)
    find_agent(lost).kill()
    gated.wait_for_progress(job, lost, spare_count=0)
    gated.open_gate(job)

    assert sorted(agent.wait() for agent in agents) == [-9, 0, 0, 75]
    job.check_history()
    gated.assert_stencil_result(job, 2, printer.stdout)


def test_agent_with_a_wrong_token_or_program_is_refused(job):
    agents = [job.start_agent(*ARGUMENTS) for _ in range(2)]
    gated.wait_for_progress(job, spare_count=0)

    wrong_token = job.start_agent(*ARGUMENTS, TIDEOVER_TOKEN="another-token-of-valid-length")
    wrong_program = job.start_agent(*ARGUMENTS, "--seed", 1)
    wrong_option = job.start_agent("--replicas", 3, *ARGUMENTS)
    assert wrong_token.wait() == wrong_program.wait() == wrong_option.wait() == 1
    assert "--replicas: the job has 2" in wrong_option.stderr
    assert "token" in wrong_token.stderr
    assert "different program" in wrong_program.stderr
    assert "Traceback" not in wrong_token.stderr + wrong_program.stderr
    gated.open_gate(job)

    assert [agent.wait() for agent in agents] == [0, 0]
    job.check_history()
    gated.assert_stencil_result(job, 2, "".join(agent.stdout for agent in agents))
    gated.assert_no_step_repeated(job, 2)
    assert len(list_nodes(EventIndex(job.read_events()))) == 2


def test_new_agents_resume_after_the_loss_of_every_node(job):
    arguments = ["--store-interval", "0.3s", "--nodes", 2, *gated.FREQUENT_CHECKPOINTS]
    agents = [job.start_agent(*arguments, *gated.GATED_STENCIL) for _ in range(2)]
    job.wait_for_status(lambda status: status.store_step > 15)
    for agent in agents:
        agent.kill()

    gated.open_gate(job)
    agents = [job.start_agent(*arguments, *gated.GATED_STENCIL) for _ in range(2)]

    assert [agent.wait() for agent in agents] == [0, 0]
    job.check_history()
    gated.assert_stencil_result(job, 2, "".join(agent.stdout for agent in agents), is_resumed=True)
