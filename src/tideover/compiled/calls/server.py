"""Serves one model process's MPI calls, from one step boundary to the next."""

import struct
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from tideover.compiled.calls import objects
from tideover.compiled.calls.abi import Abi
from tideover.compiled.calls.channel import Channel, ModelExitError
from tideover.compiled.calls.collectives import CollectiveCalls
from tideover.compiled.calls.decoding import create_record_handler
from tideover.compiled.calls.environment import EnvironmentCalls
from tideover.compiled.calls.float_mode import FloatMode
from tideover.compiled.calls.library import describe_unsupported
from tideover.compiled.calls.point_to_point import PointToPointCalls
from tideover.compiled.calls.prepared_calls import PreparedCalls
from tideover.compiled.calls.protocol import (
    BINDING_C,
    BINDING_FORTRAN,
    FIRST_ROUTINE_OPCODE,
    OPCODE_FLOAT_MODE,
    OPCODE_REFUSE,
)
from tideover.compiled.calls.requests import RequestCalls
from tideover.compiled.calls.routines import LOCAL_NAMES, ROUTINES
from tideover.compiled.calls.session import Session
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.transport.messages import TAG_UPPER_BOUND


def _test_deadline(comm: mpi.Comm, end_time: float) -> bool:
    """Return whether any rank's monotonic clock has reached its `end_time`."""
    is_due = np.array([time.monotonic() >= end_time])
    comm.Allreduce(mpi.IN_PLACE, is_due, mpi.LOR)
    return bool(is_due[0])


class Server:
    """A step boundary is the end of a blocking collective of all ranks, at which no rank has a
    pending request and every message has been received. The model's memory and `state_dict` are
    then the rank's whole state.
    """

    def __init__(
        self,
        world: mpi.Comm,
        channel: Channel,
        abi: Abi,
        handle_collective: Callable[[], None] = lambda: None,
    ) -> None:
        """`channel` is attached. `handle_collective` follows each collective of all ranks."""
        self._session = session = Session(world, channel, abi)
        self._handle_collective = handle_collective
        handlers = dict(objects.HANDLERS)
        for group in (
            PointToPointCalls,
            RequestCalls,
            CollectiveCalls,
            objects.ObjectCalls,
            EnvironmentCalls,
        ):
            calls = group(session)
            handlers |= {name: getattr(calls, name) for name in dir(calls) if name[0].isupper()}
        prepared_calls = PreparedCalls(session)
        channel.handlers[2 * OPCODE_REFUSE] = self._refuse_call
        self.float_mode = FloatMode(channel)
        channel.handlers[2 * OPCODE_FLOAT_MODE] = self.float_mode.adopt
        for opcode, routine in enumerate(ROUTINES, FIRST_ROUTINE_OPCODE):
            for binding in () if routine.name in LOCAL_NAMES else (BINDING_C, BINDING_FORTRAN):
                handler = create_record_handler(session, routine, binding, handlers[routine.name])
                prepared_calls.add_handler(routine.name, 2 * opcode + binding, handler)
        # A probe that finds nothing lets the rank move pending messages and answer its agent.
        channel.loop.serve_idle = partial(world.Iprobe, world.rank, TAG_UPPER_BOUND)

    def serve_calls(
        self,
        collective_count: int,
        has_obstacle: Callable[[], bool] = bool,
        min_seconds: float = 0.0,
    ) -> bool:
        """Run the paused model through at least `collective_count` collectives of all ranks.

        Every rank passes the same count, and gets the same result: True at the next boundary,
        where the model is paused, or False if it has called MPI_Finalize and exited. The results
        of the last collective reach its memory when it next continues, also for a hook.
        A collective for which `has_obstacle` returns True is no boundary. All ranks call it
        together, and must get the same result.

        No boundary comes before `min_seconds` have passed on any rank. All pass the same value.
        """
        remaining_count, end_time, is_due = collective_count, time.monotonic() + min_seconds, False
        session, resume_model = self._session, self._session.channel.resume_model
        try:
            while True:
                resume_model()
                if (comm := session.collective_comm) is not None:
                    session.collective_comm = None
                    self._handle_collective()
                    remaining_count -= 1
                    if remaining_count > 0:
                        continue
                    is_due = is_due or not min_seconds or _test_deadline(comm, end_time)
                    if is_due and self._test_boundary(comm, has_obstacle):
                        return True
        except ModelExitError:
            if not session.is_finalized:
                raise
            return False
        finally:
            self.float_mode.reset()

    def state_dict(self) -> dict[str, Any]:
        """Return plain values. Call it at a boundary."""
        return self._session.tables.state_dict()

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Restore the tables of a new server, without communication."""
        self._session.tables.load_state_dict(state)

    def _test_boundary(self, comm: mpi.Comm, has_obstacle: Callable[[], bool]) -> bool:
        session, transfers = self._session, self._session.channel.transfers
        balance = session.message_balance + transfers.message_balance
        totals = np.array([balance, session.has_requests()])
        comm.Allreduce(mpi.IN_PLACE, totals)
        if totals.any() or has_obstacle():
            return False
        session.message_balance = transfers.message_balance = 0  # So no count is saved.
        return True

    def _refuse_call(self, offset: int) -> None:
        memory = self._session.channel.memory
        length, start = struct.unpack_from("=16x2q", memory, offset)
        name = memory[start : start + length].decode()
        raise ProgramError(f"Rank {self._session.world.rank} calls {describe_unsupported([name])}")
