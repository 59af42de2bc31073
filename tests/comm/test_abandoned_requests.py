"""Requests that the program still holds after a rollback has ended their operations."""

import numpy as np
import pytest

from tests.comm.scripted_ranks import (
    attach,
    both_transports,
    connect,
    create_ranks,
    raise_rollback,
)
from tideover.rank.mpi import api as mpi

STRIDED = mpi.DOUBLE.Create_vector(4, 1, 2)


def start_matched_receive(ranks, buffer):
    ranks[1].comm.Send(np.full(4, 2.0), 0)
    ranks[0].comm.Probe(1)
    return ranks[0].comm.Irecv([buffer, 1, STRIDED], 1)


START_FUNCTIONS = {
    "Isend": lambda ranks, buffer: ranks[0].comm.Isend(buffer, 1),
    "Issend": lambda ranks, buffer: ranks[0].comm.Issend(buffer, 1),
    "Irecv": lambda ranks, buffer: ranks[0].comm.Irecv(buffer, 1),
    "irecv": lambda ranks, buffer: ranks[0].comm.irecv(source=1),
    "matched Irecv": start_matched_receive,
    "Iallreduce": lambda ranks, buffer: ranks[0].comm.Iallreduce(mpi.IN_PLACE, buffer),
}


@both_transports
@pytest.mark.parametrize("call_name", START_FUNCTIONS)
def test_abandoned_request_completes_at_once_and_writes_nothing(group_size, call_name):
    for complete in (mpi.Request.Wait, mpi.Request.wait, lambda item: item.Waitany([item])):
        ranks, buffer = create_ranks(group_size), np.ones(2**20)
        request = START_FUNCTIONS[call_name](ranks, buffer)
        for rank in ranks:
            rank.endpoint.detach()
        attach(ranks)
        connect(ranks)
        ranks[0].action_when_blocked = raise_rollback

        complete(request)
        assert not request
        assert (buffer == 1).all()
        ranks[0].endpoint.end_step()
