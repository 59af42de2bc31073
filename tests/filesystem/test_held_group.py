"""A held group's files keep the state of its checkpoint, although a peer has resumed."""

import asyncio
import socket

import pytest

from tideover.filesystem import peers
from tideover.filesystem.waits import Waits

GENERATION = (1, 0, 0)


class Log:
    def __init__(self):
        self.lines = []

    @peers.remote
    async def append_line(self, line: str) -> None:
        self.lines.append(line)


class Group:
    def __init__(self, index, others):
        self.log, self._index, self._others = Log(), index, others
        self.peers = peers.Peers(index, self, peers.TaskSet(pytest.fail), Waits(print))
        self.peers.register_service(self.log)
        self.peers.set_generation(GENERATION)
        self.peers.is_serving.set()
        self.peers.set_hold("1-0-8")

    def request_connection(self, group, generation):
        first, second = socket.socketpair()
        self.peers.add_connection(group, generation, first.detach(), True)
        self._others[group].peers.add_connection(self._index, generation, second.detach(), False)

    def report_link_lost(self, group):
        pass


async def run_event_loop():
    """A socket pair has no delay, so a call needs only a few iterations."""
    for _ in range(200):
        await asyncio.sleep(0)


@pytest.mark.parametrize("is_rollback", [False, True])
def test_call_of_resumed_peer_waits_and_ends_with_its_generation(is_rollback):
    async def run_groups():
        groups = []
        groups += [Group(index, groups) for index in range(2)]
        sender, held = groups
        await sender.peers.call(1, sender.log.append_line, "before")
        sender.peers.set_hold(None)
        call = asyncio.create_task(sender.peers.call(1, sender.log.append_line, "after"))
        await run_event_loop()
        assert held.log.lines == ["before"]

        if is_rollback:
            held.peers.set_generation((1, 0, 1))
        held.peers.set_hold(None)
        await run_event_loop()

        assert held.log.lines == ["before"] if is_rollback else call.done()

    asyncio.run(run_groups())


def test_reply_of_resumed_peer_waits():
    """The collector of orphans calls peers during a hold, and acts on their replies."""

    async def run_groups():
        groups = []
        groups += [Group(index, groups) for index in range(2)]
        resumed, held = groups
        resumed.peers.set_hold(None)
        call = asyncio.create_task(held.peers.call(0, held.log.append_line, "query"))
        await run_event_loop()
        assert resumed.log.lines == ["query"]
        assert not call.done()

        held.peers.set_hold(None)
        await call

    asyncio.run(run_groups())
