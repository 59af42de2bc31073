"""Replica placement. One lost piece voids a checkpoint, so nodes form few, disjoint sets."""

from collections import Counter
from collections.abc import Mapping


def assign_partners(failure_domains: Mapping[str, str], replica_count: int) -> dict[str, list[str]]:
    """Return, for each node id, the nodes that hold copies of its pieces, best first.

    Nodes form sets of `replica_count` that span as many failure domains as possible; left-over
    nodes enlarge some sets. A node's partners are the others in its set, other domains first.
    """
    domain_sizes = Counter(failure_domains.values())
    ordered = sorted(
        failure_domains,
        key=lambda node: (-domain_sizes[failure_domains[node]], failure_domains[node], node),
    )
    set_count = max(1, len(ordered) // replica_count)
    partners = {}
    for set_index in range(set_count):
        members = ordered[set_index::set_count]
        for index, node in enumerate(members):
            others = members[index + 1 :] + members[:index]
            domain = failure_domains[node]
            partners[node] = sorted(others, key=lambda other: failure_domains[other] == domain)
    return partners
