"""Divides a job's ranks among its nodes."""

from typing import NamedTuple

from tideover.errors import ConfigurationError

DEFAULT_NODE_COUNT = 2
# One message passes a descriptor per rank of a node, and Linux allows 253 per message.
MAX_RANKS_PER_NODE = 250


class Layout(NamedTuple):
    """The values of `-n`, `--nodes` and `--ranks-per-node`."""

    rank_count: int
    nodes: int
    ranks_per_node: int


def resolve_layout(rank_count: int, node_count: int, ranks_per_node: int) -> Layout:
    """Derive the arguments that are 0. The result must not depend on this machine."""
    if not rank_count:
        node_count, ranks_per_node = node_count or DEFAULT_NODE_COUNT, ranks_per_node or 1
        rank_count = node_count * ranks_per_node
    elif not (node_count or ranks_per_node):
        # As under `mpiexec` on one machine, the ranks then share /tmp and /dev/shm.
        node_count = -(-rank_count // MAX_RANKS_PER_NODE)
    ranks_per_node = ranks_per_node or -(-rank_count // node_count)
    node_count = node_count or -(-rank_count // ranks_per_node)
    if ranks_per_node > MAX_RANKS_PER_NODE:
        raise ConfigurationError(
            f"--ranks-per-node {ranks_per_node} exceeds the limit of {MAX_RANKS_PER_NODE}"
        )
    if not 0 <= node_count * ranks_per_node - rank_count < ranks_per_node:
        raise ConfigurationError(
            f"-n {rank_count} does not fit --nodes {node_count} --ranks-per-node {ranks_per_node}: "
            "each node but the last must be full, and the last needs a rank"
        )
    return Layout(rank_count, node_count, ranks_per_node)
