"""Finds links on which connections stay open but move no data, as with a wrong MTU.

In both functions `samples` has one per group, and must have been constant for a while.
"""

from collections.abc import Iterator, Sequence

from tideover.protocol.messages import Progress, Traffic


def find_stalled_groups(samples: Sequence[Progress]) -> list[tuple[int, int]]:
    """Return (sender, receiver) wherever sent bytes are missing at a receiver that reads."""
    return [
        (incoming.peer_group, outgoing.peer_group)
        for outgoing, incoming in _iterate_links(samples)
        if not incoming.unread_bytes and outgoing.sent_bytes > incoming.received_bytes
    ]


def find_undelivered_groups(samples: Sequence[Progress]) -> list[tuple[int, int]]:
    """Return (sender, receiver) wherever a byte may still reach a rank."""
    return [
        (incoming.peer_group, outgoing.peer_group)
        for outgoing, incoming in _iterate_links(samples)
        if outgoing.is_connecting
        or incoming.unread_bytes > incoming.undeliverable_bytes
        or (outgoing.sent_bytes > incoming.received_bytes and not incoming.undeliverable_bytes)
    ]


def _iterate_links(samples: Sequence[Progress]) -> Iterator[tuple[Traffic, Traffic]]:
    """Yield the counts of each sender and its receiver, which may lack the connections."""
    traffic = {
        (group, item.peer_group): item
        for group, sample in enumerate(samples)
        for item in sample.traffic or ()
    }
    for (sender, receiver), outgoing in traffic.items():
        if receiver < len(samples) and samples[receiver].traffic is not None:
            yield outgoing, traffic.get((receiver, sender), Traffic(sender))
