"""Finds the connections between file servers on which the peer's kernel acknowledges nothing."""

import socket
import struct
from collections.abc import Mapping
from typing import Generic, TypeVar

Key = TypeVar("Key")

# tcpi_unacked and tcpi_bytes_acked in `struct tcp_info` of linux/tcp.h.
_TCP_INFO = struct.Struct("24xI92xQ")


class LinkWatch(Generic[Key]):
    """Each end watches what it sends. A peer that merely does not read acknowledges all of that."""

    def __init__(self) -> None:
        self._stalls: dict[socket.socket, tuple[int, float]] = {}

    def list_stalled(
        self, connections: Mapping[Key, socket.socket], now: float, timeout_seconds: float
    ) -> list[Key]:
        """Take a sample. Return the connections without progress for `timeout_seconds`, once."""
        previous, self._stalls, keys = self._stalls, {}, []
        for key, connection in connections.items():
            try:
                data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                segment_count, acknowledged_bytes = _TCP_INFO.unpack(data)
            except (OSError, struct.error):  # The kernel does not have these counts.
                continue
            previous_bytes, since = previous.get(connection, (acknowledged_bytes, now))
            since = since if previous_bytes == acknowledged_bytes else now
            if segment_count and now - since > timeout_seconds:
                keys.append(key)
            elif segment_count:
                self._stalls[connection] = acknowledged_bytes, since
        return keys
