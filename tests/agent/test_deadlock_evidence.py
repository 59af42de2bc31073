"""What an agent reports about its connections and its supervisor."""

import asyncio
import select
import socket
from unittest.mock import Mock

from tests.agent.test_rank_links import GENERATION, create_plan
from tests.file_storage.test_waits import count_unacknowledged
from tests.harness.commands import wait_until
from tideover.agent.sandboxes.confirmation import BlockedConfirmation
from tideover.agent.sandboxes.rank_links import RankLinks
from tideover.protocol.messages import Traffic


def create_links():
    context, rank = Mock(), Mock(rank=0)
    context.settings.parameters.group_size, context.tasks.start = 1, asyncio.create_task
    links = RankLinks(context, "own", [rank], create_plan("peer"))
    links.attach(GENERATION, [])
    return links, context, rank


def test_counts_of_both_ends_are_exactly_the_payload():
    async def run():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            near = socket.create_connection(listener.getsockname())
            far = listener.accept()[0]
        (initiator, context, rank), acceptor = create_links(), create_links()[0]
        context.network.connect.return_value = connected = asyncio.Future()
        initiator.connect(rank, 1)
        assert initiator.measure_traffic(()) == (Traffic(1, is_connecting=True),)
        connected.set_result(near)
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})
        acceptor.accept(far, Mock(source_rank=1, target_rank=0))
        for sender, receiver, size in ((near, far, 5), (far, near, 3)):
            sender.sendall(bytes(size))
            select.select([receiver], [], [])
        near.recv(1)
        # A delayed ACK could arrive between the two queries of a measurement.
        wait_until(lambda: not any(map(count_unacknowledged, (near, far))), "the ACKs")
        assert initiator.measure_traffic(()) == (Traffic(1, 5, 3, 2),)
        assert acceptor.measure_traffic({0}) == (Traffic(1, 3, 5, 5, 5),)
        initiator.detach()
        acceptor.detach()

    asyncio.run(run())


def test_reports_of_a_supervisor_that_does_not_answer_expire():
    requests = []
    confirmation = BlockedConfirmation(4.0, requests.append)
    for now in (0.0, 2.0):
        confirmation.request_answer(now)
    assert len(requests) == 1
    assert not confirmation.is_overdue(4.0) and confirmation.is_overdue(4.1)
    confirmation.end_request()
    assert not confirmation.is_overdue(4.1)
