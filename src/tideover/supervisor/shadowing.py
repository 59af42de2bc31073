"""Runs restored ranks as shadows, and tells the agent how far they are."""

import math
import time
from collections.abc import Callable, Sequence

from tideover.errors import ProgramError
from tideover.mpi.service import MpiService
from tideover.sandbox.sandbox import Sandbox
from tideover.supervisor import messages
from tideover.supervisor.ranks import RankTrees

LAG_INTERVAL_SECONDS = 0.025


class GroupShadow:
    """Does nothing until `start`.

    Attributes:
        due_time: When `update` has work without any event.
    """

    def __init__(
        self,
        sandbox: Sandbox,
        trees: RankTrees,
        mpi: MpiService,
        send: Callable[[messages.Event], None],
    ) -> None:
        self.due_time = math.inf
        self._sandbox, self._trees, self._mpi, self._send = sandbox, trees, mpi, send

    def start(self, steps: Sequence[int]) -> None:
        """The ranks have not run since their restore. Raise `ProgramError` if they cannot."""
        running_count = sum(pid is not None for pid in self._trees.root_pids)
        if not 0 < len(self._mpi.start_replay(steps)) >= running_count:
            raise ProgramError("a rank has not called MPI_Init")
        self._sandbox.isolate_sockets()
        self.due_time = time.monotonic() + LAG_INTERVAL_SECONDS

    def update(self) -> None:
        """Report the end of the logs at once, and the lag when that is due."""
        if self.due_time == math.inf:
            return
        if self._mpi.is_replay_finished():
            self.due_time = math.inf
            self._send(messages.ReplayFinished())
        elif time.monotonic() >= self.due_time:
            self.due_time = time.monotonic() + LAG_INTERVAL_SECONDS
            self._send(messages.LagMeasured(self._mpi.measure_lag()))
