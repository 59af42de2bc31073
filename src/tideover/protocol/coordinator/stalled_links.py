"""Finds links on which connections stay open but move no data, as with a wrong MTU."""

from collections.abc import Sequence

from tideover.protocol.messages import Progress

# SYN and FIN each count as a byte at one end of a connection.
FLAG_BYTES = 2


def find_stalled_groups(samples: Sequence[Progress]) -> list[tuple[int, int]]:
    """Return (sender, receiver) wherever sent bytes are missing at a receiver that reads.

    `samples` has one per group, and must have been constant for a while.
    """
    traffic = {
        (group, item.peer_group): item
        for group, sample in enumerate(samples)
        for item in sample.traffic
    }
    return [
        (sender, receiver)
        for (sender, receiver), outgoing in traffic.items()
        if (incoming := traffic.get((receiver, sender))) is not None
        and not incoming.unread_bytes
        and outgoing.sent_bytes - incoming.received_bytes > FLAG_BYTES * outgoing.connection_count
    ]
