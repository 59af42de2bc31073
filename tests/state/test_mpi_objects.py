"""Communicators, groups and datatypes are values that another process can create."""

import numpy as np
import pytest

from tests.comm.harness import run_ranks
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.state.codec import StateOrigins, encode_state, record_origins, restore_state


def save_state(state, origins):
    encoded = encode_state(state, origins)
    buffer = memoryview(bytearray(encoded.byte_count))
    encoded.write_to(buffer)
    return buffer


def test_objects_from_a_later_step_are_restored_without_communication():
    def save_and_restore(world, host):
        state, origins = {"early": world.Dup()}, StateOrigins()
        early = state["early"]
        record_origins(state, origins)
        grid = world.Split(0, [1, 2, 0][world.rank]).Create_cart([3], periods=True)
        state.update(
            grid=grid,
            alias=grid,
            constants=[world, mpi.COMM_NULL, mpi.DOUBLE, mpi.GROUP_EMPTY],
            null=world.Split(mpi.UNDEFINED),
            group=grid.group.Excl([0]),
            column=mpi.DOUBLE.Create_indexed([1, 2], [3, 0]),
            pair=mpi.DOUBLE_INT.Dup(),
        )
        buffer = save_state(state, origins)
        if world.rank == 1:  # The other ranks keep their objects.
            early.Free()
            state.clear()
            restore_state(state, buffer, origins)
            assert state["grid"] is not grid
        assert save_state(state, origins) == buffer
        assert state["early"] is early and state["alias"] is state["grid"]
        assert state["constants"][0] is world and state["constants"][2] is mpi.DOUBLE
        assert state["null"] == mpi.COMM_NULL
        output, pairs = np.zeros(3), np.array([(world.rank % 2, world.rank)], np.dtype("d,i", True))
        early.Sendrecv([np.arange(4.0), 1, state["column"]], world.rank, 0, output)
        early.Allreduce(mpi.IN_PLACE, [pairs, state["pair"]], mpi.MAXLOC)
        ranks = state["grid"].allgather(world.rank), state["group"].Translate_ranks()
        return ranks, state["grid"].topo[:2], output.tolist(), pairs.tolist()

    expected = ([2, 0, 1], [0, 1]), ([3], [1]), [3, 0, 1], [(1, 1)]
    assert run_ranks(save_and_restore, 3, 2) == [expected] * 3


def test_request_in_the_state_is_refused():
    with pytest.raises(ProgramError, match=r"state\['request'\].*Request is not supported"):
        encode_state({"request": mpi.Request()})
