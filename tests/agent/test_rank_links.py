import asyncio
import socket
from unittest.mock import AsyncMock, Mock

import pytest

from tideover.agent.sandboxes.rank_links import RankLinks
from tideover.protocol.messages import Plan, PlanHeader, Route

GENERATION = (1, 0, 1)


def create_plan(peer_id):
    routes = tuple(Route(name, name, f"{name}:1") for name in ("own", peer_id))
    return Plan(PlanHeader(generation=GENERATION), routes)


def test_moved_group_gets_no_connection_while_the_hold_lasts(monkeypatch):
    """Its instance would leave that unanswered, and the timeout would count as a broken link."""
    connect = Mock()
    monkeypatch.setattr(RankLinks, "_connect", connect)
    context, rank = Mock(), Mock(rank=0)
    context.settings.parameters.group_size = 1
    links = RankLinks(context, "own", [rank], create_plan("source"))
    links.attach(GENERATION, [])
    links.connect(rank, 1)

    links.apply_plan(create_plan("first target"))
    links.apply_plan(create_plan("second target"))
    assert connect.call_count == 1

    links.reconnect()
    links.reconnect()
    assert [call.args[1].node_id for call in connect.call_args_list] == ["source", "second target"]


@pytest.mark.parametrize("change", [None, "peer closes", "peer moves", "load ends"])
def test_early_connection_reaches_its_rank_only_while_both_sides_can_use_it(change):
    async def run():
        near, far = socket.socketpair()
        context, rank = Mock(), Mock(rank=0)
        context.settings.parameters.group_size, context.tasks.start = 1, asyncio.create_task
        context.network.call = AsyncMock(return_value=[(0, 1)])
        context.network.connect = AsyncMock(return_value=near)
        links = RankLinks(context, "own", [rank], create_plan("peer"))
        links.connect_early(Mock())
        while not context.network.connect.await_count:
            await asyncio.sleep(0)
        assert not rank.send.called
        if change == "peer closes":
            far.close()
        elif change == "load ends":
            links.cancel_early_connections()
        links.apply_plan(create_plan("other" if change == "peer moves" else "peer"))
        links.attach(GENERATION, [])
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})

        assert links.list_pairs() == ([] if change else [(0, 1)])
        assert (near.fileno() < 0) == bool(change)
        links.detach()
        far.close()

    asyncio.run(run())
