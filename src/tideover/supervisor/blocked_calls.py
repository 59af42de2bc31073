"""Tells the agent which ranks cannot go on without a message."""

import math
import time
from collections.abc import Callable

from tideover.mpi.service import MpiService
from tideover.supervisor import messages
from tideover.supervisor.idle_threads import ThreadState, list_thread_states

THREAD_CHECK_SECONDS = 0.5
SECOND_CHECK_SECONDS = 0.02


class BlockedCalls:
    """Under MPI_THREAD_MULTIPLE a rank is blocked only while its other threads are too.

    Attributes:
        due_time: When `update` next examines such threads.
    """

    def __init__(
        self,
        mpi: MpiService,
        list_pids: Callable[[], list[int]],
        is_alarm_armed: Callable[[int], bool],
        send: Callable[[messages.Event], None],
    ) -> None:
        """`list_pids` returns all processes of the group's ranks."""
        self.due_time = math.inf
        self._mpi, self._list_pids, self._send = mpi, list_pids, send
        self._is_alarm_armed = is_alarm_armed
        self._idle_states: dict[int, list[ThreadState]] = {}  # By rank, at its last check.
        self._descriptions: dict[int, str] = {}
        self._reported_ranks: set[int] = set()

    def set_call(self, rank: int, description: str | None) -> None:
        """A call of the rank has moved no byte for a while, or with None, no longer."""
        if description is None:
            self._descriptions.pop(rank, None)
            self._idle_states.pop(rank, None)
            self._report(rank, None)
        else:
            self._descriptions[rank], self.due_time = description, 0.0

    def update(self, *, is_frozen: bool) -> None:
        """Report the changes."""
        if is_frozen:  # The stop wakes every thread.
            self._idle_states.clear()
        if time.monotonic() < self.due_time:
            return
        self.due_time = math.inf
        for rank, description in self._descriptions.items():
            threads = self._mpi.describe_threads(rank)
            if threads is not None:
                self.due_time = min(self.due_time, time.monotonic() + THREAD_CHECK_SECONDS)
            if threads is None:
                self._report(rank, description)
            elif not is_frozen:
                is_blocked = self._are_threads_idle(rank, *threads)
                self._report(rank, description if is_blocked else None)

    def examine_group(self, find_rank: Callable[[int], int | None]) -> messages.BlockedConfirmed:
        """Tell whether any thread can run, since each may release a lock that a rank waits for.

        The coordinator needs equal answers, between which no thread has run.
        """
        engine_tids, states = self._mpi.list_engine_threads(self._descriptions), []
        try:
            for pid in self._list_pids():
                states += (process_states := list_thread_states([pid], engine_tids))
                is_active = any(state.activity == "active" for state in process_states)
                if is_active or self._is_alarm_armed(pid):
                    return messages.BlockedConfirmed()
        except OSError:
            return messages.BlockedConfirmed()
        lock_calls = {}
        for state in states:
            if state.activity == "lock":
                if (rank := find_rank(state.tid)) is None:
                    return messages.BlockedConfirmed()
                lock_calls[rank] = f"waiting for a lock on {state.locked_path!r}"
        return messages.BlockedConfirmed(sum(state.switch_count for state in states), lock_calls)

    def _are_threads_idle(self, rank: int, pid: int, engine_tids: set[int]) -> bool:
        """A waiting thread is idle if all helper processes are, and no timer can send a signal.

        The threads are not read at one instant, so none of those may have run since the last check.
        """
        previous_states = self._idle_states.pop(rank, None)
        try:
            if not (states := list_thread_states([pid], engine_tids)):
                return True
            if any(state.activity in ("active", "lock") for state in states):
                return False
            if any(map(self._is_alarm_armed, pids := self._list_pids())):
                return False
            states += list_thread_states(sorted({*pids} - {*self._mpi.list_pids()}))
        except OSError:
            return False
        if any(state.activity in ("active", "lock") for state in states):
            return False
        self._idle_states[rank] = states
        if previous_states is not None:
            return states == previous_states
        self.due_time = min(self.due_time, time.monotonic() + SECOND_CHECK_SECONDS)
        return rank in self._reported_ranks

    def _report(self, rank: int, description: str | None) -> None:
        if (description is not None) != (rank in self._reported_ranks):
            self._reported_ranks ^= {rank}
            self._send(messages.Blocked(rank, description))
