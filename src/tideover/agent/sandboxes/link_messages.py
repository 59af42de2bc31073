"""The messages between `RankLinks` and a rank."""

import msgspec


class Attach(msgspec.Struct, frozen=True):
    """Start to communicate in a new generation."""


class AddConnection(msgspec.Struct, frozen=True):
    """Descriptor: an authenticated TCP socket, unless the newest holder has it as `socket_id`."""

    peer_rank: int
    socket_id: int | None = None


class AddHolder(msgspec.Struct, frozen=True):
    """Descriptor: the channel to a new holder of sockets, for the whole group."""


class DropConnections(msgspec.Struct, frozen=True):
    """These groups have moved."""

    groups: tuple[int, ...]


class LinkLost(msgspec.Struct, frozen=True):
    """`route_change_count` counts the `Attach` and `DropConnections` messages handled so far."""

    peer_rank: int
    route_change_count: int


ToRank = Attach | AddConnection | AddHolder | DropConnections
