"""Drives the endpoints of two ranks from one thread, so that every interleaving is explicit."""

import os
import socket
from collections import deque

import pytest

from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.communicator import WORLD_CONTEXT
from tideover.rank.mpi.endpoint import MpiEndpoint
from tideover.transport.shared_memory import GroupChannels

both_transports = pytest.mark.parametrize("group_size", [1, 2], ids=["socket", "ring"])


class Rollback(BaseException):
    pass


class ScriptedRank:
    """A host that records reports, and runs queued actions as control messages."""

    def __init__(self, rank, group_size):
        self.control_descriptor = os.eventfd(0, os.EFD_SEMAPHORE)
        self.actions = deque()
        self.reports = []
        self.action_when_blocked = None
        self.endpoint = MpiEndpoint(rank, 2, group_size, self)
        self.comm = mpi.Intracomm().bind(self.endpoint, range(2), WORLD_CONTEXT)

    def post_control(self, action):
        self.actions.append(action)
        os.eventfd_write(self.control_descriptor, 1)

    def handle_control(self):
        os.eventfd_read(self.control_descriptor)
        self.actions.popleft()()

    def request_connection(self, peer_rank):
        self.reports.append(("request", peer_rank))

    def report_link_lost(self, peer_rank):
        self.reports.append(("lost", peer_rank))

    def report_blocked(self, description):
        self.reports.append(("blocked", description))
        if description is not None:
            self.post_control(self.action_when_blocked)


def attach(ranks, step=0):
    group_size = ranks[0].endpoint.group_size
    for index, rank in enumerate(ranks):
        if index % group_size == 0:
            channels = GroupChannels.create(group_size)
        rank.endpoint.attach(GroupChannels([*map(os.dup, channels.file_descriptors)]))
        rank.endpoint.begin_step(step)
        if (index + 1) % group_size == 0:
            channels.close()


def connect(ranks):
    if ranks[0].endpoint.group_size == 1:
        for index, connection in enumerate(socket.socketpair()):
            ranks[index].endpoint.add_connection(1 - index, connection)


def create_ranks(group_size, is_connected=True):
    ranks = [ScriptedRank(rank, group_size) for rank in range(2)]
    attach(ranks)
    if is_connected:
        connect(ranks)
    return ranks


def complete(*requests):
    while not all([request.Test() for request in requests]):  # noqa: C419 (poll all of them)
        pass


def advance(rank, step):
    rank.endpoint.end_step()
    rank.endpoint.begin_step(step)


def raise_rollback():
    raise Rollback
