"""Keeps a group's links to moving groups silent, while its ranks go on computing."""

import math
import time
from collections.abc import Callable

from tideover.mpi.service import MpiService
from tideover.supervisor import messages
from tideover.supervisor.cut import PARK_TIMEOUT_SECONDS
from tideover.supervisor.ranks import RankTrees


class LinkPause:
    """Parks the ranks without freezing them, and drains their links to the moving groups.

    Attributes:
        due_time: When `update` has work without any event.
        is_draining: The file server may be paused too. So the tracer, which makes file calls, must
            wait.
    """

    def __init__(
        self, trees: RankTrees, mpi: MpiService, send: Callable[[messages.Event], None]
    ) -> None:
        self.due_time, self.is_draining = math.inf, False
        self._trees, self._mpi, self._send = trees, mpi, send
        self._request: messages.PauseLinks | None = None
        self._report: messages.LinksPaused | None = None

    def start(self, request: messages.PauseLinks) -> None:
        """Ranks that are stopped cannot leave the engine, so they get no time for it."""
        self._request, self._report = request, None
        self.due_time = time.monotonic() + (0 if self._trees.is_frozen else PARK_TIMEOUT_SECONDS)
        self._mpi.park()

    def end(self, *, keeps_parked: bool) -> None:
        if self._request is not None:
            self._request, self.due_time, self.is_draining = None, math.inf, False
            (self._mpi.stop_drain if keeps_parked else self._mpi.unpark)()

    def update(self) -> None:
        """Report each change of the byte balance."""
        if (request := self._request) is None:
            return
        if not self.is_draining and self._mpi.is_parked():
            self.due_time, self.is_draining = math.inf, True
            self._mpi.start_drain(request.groups)
        if self.is_draining:
            report = messages.LinksPaused(request.cut_id, self._mpi.compute_balance(request.groups))
        elif time.monotonic() >= self.due_time:
            self.due_time = math.inf
            report = messages.LinksPaused(request.cut_id, 0, "a rank did not leave its MPI call")
        else:
            return
        if report != self._report:
            self._report = report
            self._send(report)
