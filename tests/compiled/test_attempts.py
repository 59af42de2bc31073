"""A model that keeps failing is not restarted without end."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from tideover.agent.ranks import mpi_world
from tideover.protocol import events


@pytest.mark.parametrize(
    ("positions", "is_stopped"),
    [("abbbbb", True), ("aaaaa", False), ("aaaabbbbccccdddd", False)],
)
def test_sixth_failure_after_one_commit_stops_the_job(monkeypatch, positions, is_stopped):
    """Each launch starts from its position, and passes the step of the last failure."""
    monkeypatch.setattr(mpi_world, "FAILURE_DELAY_SECONDS", 0)
    context = mock.Mock(job_id="job")
    context.tasks.start = asyncio.run
    world = mpi_world.MpiWorld(context, "instance", 0, [])
    routes = (SimpleNamespace(node_id="node", instance_id="instance"),)
    for index, position in enumerate(positions):
        header = SimpleNamespace(generation=(1, 0, index), position=position)
        world.join(SimpleNamespace(header=header, routes=routes))
        world.handle(mpi_world.messages.ModelFailed(step=10 * index, message="crash"))

    submitted = [call.args[0] for call in context.submit.call_args_list]
    expected = [False] * (len(positions) - 1) + [is_stopped]
    assert [isinstance(event, events.InstanceFailed) for event in submitted] == expected
