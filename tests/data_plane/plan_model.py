"""Executes the plans of all ranks on symbolic blocks. A combination is the pair of its operands."""

from collections import defaultdict, deque

from tideover.transport.engine.schedules import (
    ALLGATHER,
    ALLREDUCE,
    ALLTOALL,
    AWAIT_MESSAGES,
    BROADCAST,
    CHECK_SUMS,
    COPY_BLOCK,
    RECEIVE_BLOCKS,
    SEND_BLOCKS,
)
from tideover.transport.plans.selection import select_plan
from tideover.transport.plans.topology import Topology


def execute_steps(rank, builder, blocks, messages):
    """Yield while a message is missing. A block must not change while it is being sent."""
    receives, sent_indices = [], set()
    builder.await_messages()
    for kind, peers, indices in builder.steps:
        if kind == SEND_BLOCKS:
            sent_indices.update(indices)
            for peer in peers:
                messages[rank, peer].append([blocks[index] for index in indices])
        elif kind == RECEIVE_BLOCKS:
            assert sent_indices.isdisjoint(indices)
            receives.append((peers[0], indices))
        elif kind == AWAIT_MESSAGES:
            for peer, targets in receives:
                while not messages[peer, rank]:
                    yield
                blocks.update(zip(targets, messages[peer, rank].popleft(), strict=True))
            receives, sent_indices = [], set()
        elif kind != CHECK_SUMS:
            assert indices[0] not in sent_indices
            operands = tuple(blocks[index] for index in indices[1:])
            blocks[indices[0]] = operands[0] if kind == COPY_BLOCK else operands


def execute_plans(members, group_size, algorithm, size_class, create_input, root=0, radix=4):
    """Return each rank's outputs. Its inputs are `create_input(rank, index)`."""
    topologies = (Topology(members, rank, group_size) for rank in range(len(members)))
    builders = [select_plan(item, algorithm, size_class, root, radix) for item in topologies]
    return execute_builders(builders, create_input)


def execute_builders(builders, create_input):
    messages, executions, results = defaultdict(deque), [], []
    for rank, builder in enumerate(builders):
        blocks = {index: create_input(rank, index) for index in range(builder.outputs.start)}
        executions.append(execute_steps(rank, builder, blocks, messages))
        results.append((blocks, builder.outputs))
    for _ in range(len(builders) + 1):
        executions = [item for item in executions if next(item, True) is None]
    assert not executions, "the plans deadlock"
    assert not any(messages.values())
    return [[blocks.get(index) for index in outputs] for blocks, outputs in results]


def count_planned_traffic(node_count, group_size, kind, node=0):
    """Return a node's connected pairs of ranks, without scans, and its all-to-all messages."""
    pairs, message_count = set(), 0
    for rank in range(node * group_size, (node + 1) * group_size):
        members = range(node_count * group_size)
        if kind == "columns":
            members = members[rank % group_size :: group_size]
        topology = Topology(members, members.index(rank), group_size)
        peers = []
        for algorithm in (BROADCAST, ALLGATHER, ALLREDUCE, ALLTOALL):
            steps = select_plan(topology, algorithm, 4, 0, 4).steps
            peers += (peer for step in steps for peer in step.peers)
        message_count += sum(len(step.peers) for step in steps if step.kind == SEND_BLOCKS)
        world_peers = [members[peer] for peer in peers]
        pairs |= {(rank, peer) for peer in world_peers if peer // group_size != node}
    return len(pairs), message_count
