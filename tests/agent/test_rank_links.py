from unittest.mock import Mock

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
