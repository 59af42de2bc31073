"""Writes communicators, and the plans of their collectives, into an arena."""

import ctypes
import functools
from array import array

from tideover.mpi.calls import CommunicatorDescriptor
from tideover.mpi.data_plane.constants import (
    BETWEEN_GROUPS,
    COMMUTATIVE_ORDER,
    NEIGHBOR_EXCHANGE,
    NO_ALGORITHM,
    ROOT,
    SUM_ORDER,
    TREE_ORDER,
)
from tideover.mpi.data_plane.state import Communicator
from tideover.mpi.hosting.arena import create_structure, store_bytes
from tideover.native import heap
from tideover.native.structures import Int32Array, get_size
from tideover.transport.engine import schedules
from tideover.transport.engine.state import Engine, Plan
from tideover.transport.plans import mpich_order
from tideover.transport.plans.builder import PlanBuilder, PlanDescription, encode_plan
from tideover.transport.plans.intercommunicators import (
    plan_exchange,
    plan_reduction,
    plan_remote_broadcast,
)
from tideover.transport.plans.movement import plan_neighbor_exchange
from tideover.transport.plans.selection import select_plan
from tideover.transport.plans.topology import Topology

# The most nodes that exchange small values in one round of a collective.
_RADIX = 4
_COMMUNICATOR_SIZE = get_size(Communicator)


class CommunicatorTemplate:
    """What the communicators of equal ranks and topology share, in the selected heap.

    Attributes:
        structure: Lacks a handle and a context. Its address is part of the key of each plan.
        plans: The description of each of its plans, by address.
    """

    def __init__(self, engine: Engine, descriptor: CommunicatorDescriptor, group_size: int) -> None:
        self.descriptor, self._group_size, self.user_count = descriptor, group_size, 0
        self.plans: dict[Plan, PlanDescription] = {}
        self.structure = structure = create_structure(Communicator)
        local, remote = descriptor.members, descriptor.remote_members
        self._members = members = min(local, remote) + max(local, remote)
        self._local = range(members.index(local[0]), len(members))[: len(local)]
        self._remote = (
            range(members.index(remote[0]), len(members))[: len(remote)] if remote else self._local
        )
        structure.first_peer, structure.peer_count = self._remote.start, len(self._remote)
        structure.local_rank, structure.local_size = local.index(engine.rank), len(local)
        transport = structure.transport
        transport.engine, structure.template = engine, structure
        transport.rank, transport.size = members.index(engine.rank), len(members)
        stride = members[1] - members[0] if len(members) > 1 else 1
        if members == tuple(range(members[0], members[0] + stride * len(members), stride)):
            transport.first_member, transport.stride = members[0], stride
        else:
            transport.members = Int32Array(store_bytes(array("i", members).tobytes()))
        structure.destination_count = len(descriptor.destinations)
        structure.source_count = -1 if descriptor.sources is None else len(descriptor.sources)
        structure.sources = Int32Array(store_bytes(array("i", descriptor.sources or ()).tobytes()))
        if descriptor.axes:
            words = array("i", [word for axis in descriptor.axes for word in axis])
            structure.axis_count = len(descriptor.axes)
            structure.axes = Int32Array(store_bytes(words.tobytes()))

    @functools.cached_property
    def _topology(self) -> Topology:
        return Topology(self._members, self.structure.transport.rank, self._group_size)

    def create_plan(self, algorithm: int, order: int, size_class: int, root: int) -> Plan:
        builder = self._select_plan(algorithm, order, size_class, root)
        has_equal_sizes = (
            size_class < schedules.VECTOR_CLASS and algorithm != schedules.REDUCE_SCATTER
        )
        return self.add_plan(builder.describe(self._members, has_equal_sizes))

    def add_plan(self, description: PlanDescription) -> Plan:
        plan = create_structure(Plan)
        encode_plan(description, plan)
        self.plans[plan] = description
        return plan

    def _select_plan(self, algorithm: int, order: int, size_class: int, root: int) -> PlanBuilder:
        descriptor, is_commutative = self.descriptor, order == COMMUTATIVE_ORDER
        call = self.structure.transport.rank, len(self._members), 1 << size_class >> 1
        if algorithm >= BETWEEN_GROUPS:
            return self._select_remote_plan(algorithm - BETWEEN_GROUPS, is_commutative, root)
        if algorithm == NO_ALGORITHM:
            return PlanBuilder(0, 0)
        if algorithm == NEIGHBOR_EXCHANGE:
            sources = descriptor.sources or ()
            receive_order = descriptor.receive_order or range(len(sources))
            return plan_neighbor_exchange(sources, descriptor.destinations, receive_order)
        if algorithm == schedules.REDUCE_SCATTER:
            return mpich_order.plan_reduce_scatter(*call, uses_tree=not is_commutative)
        if order == TREE_ORDER:
            return select_plan(self._topology, algorithm, size_class, root, _RADIX)
        if order == SUM_ORDER:
            return mpich_order.plan_float_sum(self._topology, call[2], _RADIX)
        if algorithm == schedules.ALLREDUCE:
            return mpich_order.plan_allreduce(*call, is_commutative)
        if algorithm == schedules.REDUCE:
            return mpich_order.plan_reduce(*call, is_commutative, root)
        return mpich_order.plan_scan(*call, is_commutative, algorithm == schedules.SCAN)

    def _select_remote_plan(self, algorithm: int, is_commutative: bool, root: int) -> PlanBuilder:
        """`root` is MPI_ROOT, a rank of the other group, or -1 if the call has none."""
        rank, local, remote = self.structure.transport.rank, self._local, self._remote
        root_rank = rank if root == ROOT else remote[root] if root >= 0 else None
        if algorithm == schedules.BROADCAST and root_rank is not None:
            receivers = remote if root == ROOT else local
            return plan_remote_broadcast(
                self._members, rank, receivers, root_rank, self._group_size
            )
        if algorithm < schedules.REDUCE:
            return plan_exchange(algorithm, rank, remote, root_rank)
        return plan_reduction(algorithm, rank, local, remote, root_rank, is_commutative)

    def free(self) -> None:
        for plan in self.plans:
            heap.free(plan.indices)
            heap.free(plan)
        heap.free(self.structure.transport.members)
        heap.free(self.structure.sources)
        heap.free(self.structure.axes)
        heap.free(self.structure)


class HostedCommunicator:
    """A communicator in the selected heap."""

    def __init__(
        self, template: CommunicatorTemplate, handle: int, descriptor: CommunicatorDescriptor
    ) -> None:
        self.template, self.descriptor = template, descriptor
        self.plans, self.add_plan = template.plans, template.add_plan
        data = ctypes.string_at(template.structure, _COMMUNICATOR_SIZE)
        self.structure = Communicator(store_bytes(data))
        self.structure.handle, self.structure.transport.context = handle, descriptor.context
        template.user_count += 1

    def free(self) -> None:
        self.template.user_count -= 1
        heap.free(self.structure)
