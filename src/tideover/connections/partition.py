"""Fault injection: cuts this node off from the others and from the store, without privileges."""

import asyncio
import contextlib
import ctypes
import socket
import struct
import weakref
from typing import Any, Protocol, cast

from tideover.errors import StoreError
from tideover.store.base import Store

_SO_ATTACH_FILTER = 26
_SO_DETACH_FILTER = 27
# One classic BPF instruction, "return 0", which drops every incoming packet.
_DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))


class _Socket(Protocol):
    def setsockopt(self, level: int, option: int, value: int | bytes, /) -> None: ...


class Partition:
    """While it is in force, the node's sockets receive nothing, so connections time out.

    Attributes:
        is_healed: Set while there is no partition. Senders wait for it.
    """

    def __init__(self) -> None:
        self.is_healed = asyncio.Event()
        self.is_healed.set()
        self.is_store_reachable = True
        self._sockets: weakref.WeakSet[_Socket] = weakref.WeakSet()

    def add(self, connection: _Socket) -> None:
        """Subject a socket to this and later partitions."""
        self._sockets.add(connection)
        if not self.is_healed.is_set():
            self._apply(connection)

    def discard(self, connection: _Socket) -> None:
        self._sockets.discard(connection)

    def set(self, is_partitioned: bool, is_store_reachable: bool) -> None:
        """Start or end the partition."""
        self.is_store_reachable = is_store_reachable or not is_partitioned
        if is_partitioned:
            self.is_healed.clear()
        else:
            self.is_healed.set()
        for connection in self._sockets:
            self._apply(connection)

    def wrap_store(self, store: Store) -> Store:
        """Return a store that fails while it is unreachable."""
        return cast(Store, _PartitionedStore(store, self))

    def _apply(self, connection: _Socket) -> None:
        with contextlib.suppress(OSError):  # The socket is closed, or has no filter to detach.
            if self.is_healed.is_set():
                connection.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)
            else:
                program = struct.pack("HP", 1, ctypes.addressof(_DROP_ALL))
                connection.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)


class _PartitionedStore:
    def __init__(self, store: Store, partition: Partition) -> None:
        self._store = store
        self._partition = partition

    def __getattr__(self, name: str) -> Any:
        if not self._partition.is_store_reachable:
            raise StoreError("the store is unreachable from this node")
        return getattr(self._store, name)
