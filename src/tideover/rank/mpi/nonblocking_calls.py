"""The nonblocking and persistent collectives. Each runs its blocking form, without the wait."""

import inspect
from collections.abc import Callable, Sequence
from typing import Any

from tideover.rank.mpi.buffers import copy_specification
from tideover.rank.mpi.neighbor_calls import NeighborCalls
from tideover.rank.mpi.operations import SUM, Op
from tideover.rank.mpi.requests import Prequest, Request
from tideover.transport.pending import PendingCall

_BLOCKING_NAMES = (
    *("Barrier", "Bcast", "Reduce", "Allreduce", "Reduce_scatter", "Reduce_scatter_block", "Scan"),
    *("Exscan", "Gather", "Gatherv", "Scatter", "Scatterv", "Allgather", "Allgatherv", "Alltoall"),
    *("Alltoallv", "Alltoallw", "Neighbor_allgather", "Neighbor_allgatherv", "Neighbor_alltoall"),
    *("Neighbor_alltoallv", "Neighbor_alltoallw"),
)


class _StartedCalls(NeighborCalls):
    def Barrier(self) -> None:
        """Carries no announcements, since its completion has no fixed position in the step."""
        self._synchronize_flag(False)


class NonblockingCalls(NeighborCalls):
    """Has `Iname` and `Name_init` for each blocking collective `Name`."""

    Ibarrier: Callable[[], Request]

    def Ireduce_scatter(
        self, sendbuf: Any, recvbuf: Any, recvcounts: Sequence[int] | None = None, op: Op = SUM
    ) -> Request:
        # As in mpi4py, missing counts are gathered by a blocking call.
        if recvcounts is None:
            recvcounts = self._gather_counts(recvbuf)
        return self._start_call("Reduce_scatter", sendbuf, recvbuf, recvcounts, op)

    def _start_call(self, blocking_name: str, /, *args: Any, **kwargs: Any) -> Request:
        call, calls = PendingCall(f"I{blocking_name.lower()}"), _StartedCalls()
        calls.rank, calls.size, calls._neighborhood = self.rank, self.size, self._neighborhood
        calls._collectives = self._collectives.create_nonblocking(call)
        getattr(calls, blocking_name)(*args, **kwargs)
        self._endpoint.open_operations.add(call)
        return Request(self, call)


def _add_methods(blocking_name: str) -> None:
    nonblocking_name = f"I{blocking_name.lower()}"
    signature = inspect.signature(getattr(NeighborCalls, blocking_name))
    info = inspect.Parameter("info", inspect.Parameter.POSITIONAL_OR_KEYWORD, default=None)
    persistent_signature = signature.replace(parameters=[*signature.parameters.values(), info])

    def start_collective(self: NonblockingCalls, *args: Any, **kwargs: Any) -> Request:
        return self._start_call(blocking_name, *args, **kwargs)

    def create_persistent(self: Any, *args: Any, **kwargs: Any) -> Prequest:
        arguments = persistent_signature.bind(self, *args, **kwargs).arguments
        keywords = {name: arguments[name] for name in arguments.keys() - {"self", "info"}}
        if blocking_name == "Reduce_scatter" and keywords.get("recvcounts") is None:
            keywords["recvcounts"] = self._gather_counts(keywords["recvbuf"])
        # As in mpi4py, the program may reuse its lists of counts after this call.
        for name in keywords.keys() & {"buf", "sendbuf", "recvbuf"}:
            keywords[name] = copy_specification(keywords[name])
        if "recvcounts" in keywords:
            keywords["recvcounts"] = list(keywords["recvcounts"])
        # Ranks may start persistent collectives in different orders, so each has its own context.
        duplicate = self.Dup()
        return Prequest(lambda: duplicate._start_call(blocking_name, **keywords))

    for name, method, method_signature in (
        (nonblocking_name, start_collective, signature),
        (f"{blocking_name}_init", create_persistent, persistent_signature),
    ):
        if name not in vars(NonblockingCalls):
            method.__name__ = name
            vars(method)["__signature__"] = method_signature
            setattr(NonblockingCalls, name, method)


for _name in _BLOCKING_NAMES:
    _add_methods(_name)
