"""The neighbourhood collectives of a communicator with a topology."""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from tideover.errors import ProgramError
from tideover.rank.mpi.buffers import (
    parse_blocks,
    parse_buffer,
    parse_typed_blocks,
    parse_vector_blocks,
)
from tideover.rank.mpi.collective_calls import BlockParser, CollectiveCalls
from tideover.rank.mpi.operations import encode_object
from tideover.transport.engine.state import Plan
from tideover.transport.messages import PROC_NULL, Payload, create_signature
from tideover.transport.plans.movement import plan_neighbor_exchange

_SIGNATURE = create_signature("Neighbor_alltoall")


class Neighborhood(NamedTuple):
    """A block's index in a buffer is its rank's index in `sources` or `destinations`.

    Attributes:
        receive_order: The indices of `sources`, in the order in which a repeated source sends.
    """

    sources: Sequence[int]
    destinations: Sequence[int]
    receive_order: Sequence[int]


class NeighborCalls(CollectiveCalls):
    _neighborhood: Neighborhood | None = None

    def Neighbor_allgather(self, sendbuf: Any, recvbuf: Any) -> None:
        self._gather_neighbors("Neighbor_allgather", parse_blocks, sendbuf, recvbuf)

    def Neighbor_allgatherv(self, sendbuf: Any, recvbuf: Any) -> None:
        self._gather_neighbors("Neighbor_allgatherv", parse_vector_blocks, sendbuf, recvbuf)

    def Neighbor_alltoall(self, sendbuf: Any, recvbuf: Any) -> None:
        self._scatter_neighbors("Neighbor_alltoall", parse_blocks, sendbuf, recvbuf)

    def Neighbor_alltoallv(self, sendbuf: Any, recvbuf: Any) -> None:
        self._scatter_neighbors("Neighbor_alltoallv", parse_vector_blocks, sendbuf, recvbuf)

    def Neighbor_alltoallw(self, sendbuf: Any, recvbuf: Any) -> None:
        self._scatter_neighbors("Neighbor_alltoallw", parse_typed_blocks, sendbuf, recvbuf)

    def neighbor_allgather(self, sendobj: Any) -> list[Any]:
        return self.neighbor_alltoall([sendobj] * len(self._get_neighborhood().destinations))

    def neighbor_alltoall(self, sendobj: Iterable[Any] | None) -> list[Any]:
        count = len(self._get_neighborhood().destinations)
        items = [None] * count if sendobj is None else list(sendobj)
        if len(items) != count:
            raise ProgramError(f"neighbor_alltoall expects {count} items, but got {len(items)}.")
        blocks: Sequence[bytes] = ()
        if self._collectives.begin(_SIGNATURE):
            plan, pickles = self._get_neighbor_plan(), [*map(encode_object, items)]
            blocks = self._collectives.run_objects(plan, pickles, plan.output_count)
        return self._collectives.finish_pickles([block or encode_object(None) for block in blocks])

    def _get_neighborhood(self) -> Neighborhood:
        if self._neighborhood is None:
            raise ProgramError(
                "The communicator has no topology. Use Create_cart or Create_dist_graph_adjacent."
            )
        return self._neighborhood

    def _gather_neighbors(
        self, call_name: str, parse: BlockParser, sendbuf: Any, recvbuf: Any
    ) -> None:
        blocks = [parse_buffer(sendbuf)[0]] * len(self._get_neighborhood().destinations)
        self._exchange_neighbor_buffers(call_name, parse, blocks, recvbuf)

    def _scatter_neighbors(
        self, call_name: str, parse: BlockParser, sendbuf: Any, recvbuf: Any
    ) -> None:
        count = len(self._get_neighborhood().destinations)
        blocks = parse(sendbuf, count, False)[0] if count else []
        self._exchange_neighbor_buffers(call_name, parse, blocks, recvbuf)

    def _exchange_neighbor_buffers(
        self, call_name: str, parse: BlockParser, blocks: Sequence[Payload], recvbuf: Any
    ) -> None:
        sources = self._get_neighborhood().sources
        outputs = parse(recvbuf, len(sources), True)[0] if sources else []
        if self._collectives.begin(_SIGNATURE):
            self._run_vector(call_name, self._get_neighbor_plan(), blocks, outputs, sources)
        self._collectives.finish_buffers(
            [output for output, source in zip(outputs, sources, strict=True) if source != PROC_NULL]
        )

    def _get_neighbor_plan(self) -> Plan:
        arguments = map(tuple, self._get_neighborhood())
        return self._collectives.get_custom_plan(plan_neighbor_exchange, *arguments)
