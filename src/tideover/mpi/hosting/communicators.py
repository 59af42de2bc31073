"""Writes communicators, and the plans of their collectives, into an arena."""

import functools
from array import array

from tideover.mpi.calls import CommunicatorDescriptor
from tideover.mpi.data_plane.constants import COMMUTATIVE_ORDER, NEIGHBOR_EXCHANGE, TREE_ORDER
from tideover.mpi.data_plane.state import Communicator
from tideover.mpi.hosting.arena import create_structure, store_bytes
from tideover.native import heap
from tideover.native.structures import Int32Array
from tideover.transport.engine import schedules
from tideover.transport.engine.state import Engine, Plan
from tideover.transport.plans import mpich_order
from tideover.transport.plans.builder import PlanBuilder, PlanDescription, encode_plan
from tideover.transport.plans.movement import plan_neighbor_exchange
from tideover.transport.plans.selection import select_plan
from tideover.transport.plans.topology import Topology

# The most nodes that exchange small values in one round of a collective.
_RADIX = 4


class HostedCommunicator:
    """A communicator in the selected heap.

    Attributes:
        plans: The description of each of its plans, by address.
    """

    def __init__(
        self, engine: Engine, handle: int, descriptor: CommunicatorDescriptor, group_size: int
    ) -> None:
        self.descriptor, self._group_size = descriptor, group_size
        self.plans: dict[Plan, PlanDescription] = {}
        self.structure = structure = create_structure(Communicator)
        members, transport = descriptor.members, structure.transport
        transport.engine, transport.context = engine, descriptor.context
        transport.rank, transport.size = members.index(engine.rank), len(members)
        stride = members[1] - members[0] if len(members) > 1 else 1
        if members == tuple(range(members[0], members[0] + stride * len(members), stride)):
            transport.first_member, transport.stride = members[0], stride
        else:
            transport.members = Int32Array(store_bytes(array("i", members).tobytes()))
        structure.handle, structure.destination_count = handle, len(descriptor.destinations)
        structure.source_count = -1 if descriptor.sources is None else len(descriptor.sources)

    @functools.cached_property
    def _topology(self) -> Topology:
        return Topology(self.descriptor.members, self.structure.transport.rank, self._group_size)

    def create_plan(self, algorithm: int, order: int, size_class: int, root: int) -> Plan:
        builder = self._select_plan(algorithm, order, size_class, root)
        has_equal_sizes = (
            size_class < schedules.VECTOR_CLASS and algorithm != schedules.REDUCE_SCATTER
        )
        return self.add_plan(builder.describe(self.descriptor.members, has_equal_sizes))

    def add_plan(self, description: PlanDescription) -> Plan:
        plan = create_structure(Plan)
        encode_plan(description, plan, lambda size: Int32Array(heap.allocate(size)))
        self.plans[plan] = description
        return plan

    def _select_plan(self, algorithm: int, order: int, size_class: int, root: int) -> PlanBuilder:
        descriptor, is_commutative = self.descriptor, order == COMMUTATIVE_ORDER
        call = self.structure.transport.rank, len(descriptor.members), 1 << size_class >> 1
        if algorithm == NEIGHBOR_EXCHANGE:
            sources = descriptor.sources or ()
            receive_order = descriptor.receive_order or range(len(sources))
            return plan_neighbor_exchange(sources, descriptor.destinations, receive_order)
        if algorithm == schedules.REDUCE_SCATTER:
            return mpich_order.plan_reduce_scatter(*call, uses_tree=not is_commutative)
        if order == TREE_ORDER:
            return select_plan(self._topology, algorithm, size_class, root, _RADIX)
        if algorithm == schedules.ALLREDUCE:
            return mpich_order.plan_allreduce(*call, is_commutative)
        if algorithm == schedules.REDUCE:
            return mpich_order.plan_reduce(*call, is_commutative, root)
        return mpich_order.plan_scan(*call, is_commutative, algorithm == schedules.SCAN)

    def free(self) -> None:
        for plan in self.plans:
            heap.free(plan.indices)
            heap.free(plan)
        heap.free(self.structure.transport.members)
        heap.free(self.structure)
