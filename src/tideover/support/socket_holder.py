"""A process that holds the rank sockets for which an agent and its supervisor have no descriptors.

The limit of descriptors is for one process, and a node has a socket for each pair of ranks that
communicate. See journal/socket-holders.md.
"""

import contextlib
import fcntl
import select
import socket
import struct
import sys
import termios
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from tideover.support.channel import receive_message, send_message

# Of a holder's descriptors: the standard streams, two channels and a long message's file.
RESERVED_DESCRIPTOR_COUNT = 16
# tcpi_bytes_acked and tcpi_bytes_received in `struct tcp_info` of linux/tcp.h.
_TCP_INFO = struct.Struct("120xQQ")

ByteCounts = tuple[int, int, int]


class _Request(msgspec.Struct, frozen=True, tag=True, array_like=True):
    socket_ids: Sequence[int] = ()


class _Add(_Request, frozen=True):
    """Descriptors: the sockets. It has no reply."""


class _Release(_Request, frozen=True):
    """Close the sockets. It has no reply."""


class _Borrow(_Request, frozen=True):
    """The reply has the sockets as its descriptors."""


class _CountBytes(_Request, frozen=True):
    """The reply has the result of `count_bytes` for each socket, or is None after an error."""


class _ListReadable(_Request, frozen=True):
    """The reply has the id of each socket that has data or has ended."""


_request_decoder: msgspec.msgpack.Decoder[_Request] = msgspec.msgpack.Decoder(
    _Add | _Release | _Borrow | _CountBytes | _ListReadable
)
_reply_decoder: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder()


class HolderLostError(OSError):
    """The holder's process has ended. This is no `ConnectionError`, since no peer has failed."""

    def __init__(self) -> None:
        super().__init__("a process that held the ranks' sockets has ended")


class HolderLink:
    """The agent's or the supervisor's end of a channel to a holder. Methods block briefly."""

    def __init__(self, channel: socket.socket) -> None:
        self.channel = channel

    def add_socket(self, socket_id: int, connection: socket.socket) -> None:
        """The caller keeps `connection`."""
        with _convert_loss():
            send_message(self.channel, _Add([socket_id]), [connection.fileno()])

    def release_socket(self, socket_id: int) -> None:
        with contextlib.suppress(OSError):  # The holder has ended.
            send_message(self.channel, _Release([socket_id]))

    def borrow_socket(self, socket_id: int) -> socket.socket:
        """Return a duplicate, which the caller closes."""
        return socket.socket(fileno=self._call(_Borrow([socket_id]))[1][0])

    def count_bytes(self, socket_ids: Sequence[int]) -> list[ByteCounts]:
        counts: list[ByteCounts] | None = self._call(_CountBytes(socket_ids))[0]
        if counts is None:
            raise OSError("the kernel has no byte counts for a socket")
        return counts

    def list_readable(self) -> list[int]:
        socket_ids: list[int] = self._call(_ListReadable())[0]
        return socket_ids

    def has_ended(self) -> bool:
        poller = select.poll()
        poller.register(self.channel, select.POLLIN)  # No reply is pending between two calls.
        return bool(poller.poll(0))

    def _call(self, request: _Request) -> tuple[Any, list[int]]:
        with _convert_loss():
            send_message(self.channel, request)
            return receive_message(self.channel, _reply_decoder)


class HeldSocket:
    """A socket of a holder, which the last `close` releases."""

    def __init__(self, holder: HolderLink, socket_id: int) -> None:
        self.holder, self.socket_id = holder, socket_id
        self._reference_count = 1

    def borrow_socket(self) -> socket.socket:
        """Return a duplicate, which the caller closes."""
        return self.holder.borrow_socket(self.socket_id)

    def setsockopt(self, level: int, option: int, value: int | bytes, /) -> None:
        with self.borrow_socket() as connection:
            connection.setsockopt(level, option, value)

    def dup(self) -> "HeldSocket":
        """Return a reference that needs a `close` of its own."""
        self._reference_count += 1
        return self

    def close(self) -> None:
        assert self._reference_count > 0
        self._reference_count -= 1
        if not self._reference_count:
            self.holder.release_socket(self.socket_id)


def count_bytes(connection: socket.socket) -> ByteCounts:
    """Return how many bytes were written, have arrived and are unread. A SYN counts as written."""
    data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    if len(data) < _TCP_INFO.size:
        raise OSError(f"TCP_INFO has {len(data)} bytes, expected {_TCP_INFO.size}")
    acknowledged_bytes, received_bytes = _TCP_INFO.unpack(data)
    queued_bytes, unread_bytes = (
        struct.unpack("i", fcntl.ioctl(connection, request, bytes(4)))[0]
        for request in (termios.TIOCOUTQ, termios.FIONREAD)
    )
    return acknowledged_bytes + queued_bytes, received_bytes, unread_bytes


@contextlib.contextmanager
def _convert_loss() -> Iterator[None]:
    try:
        yield
    except (EOFError, ConnectionError) as error:
        raise HolderLostError from error


class _Holder:
    def __init__(self) -> None:
        self._sockets: dict[int, socket.socket] = {}
        self._socket_ids: dict[int, int] = {}  # By descriptor.
        self._poller = select.poll()  # Unlike epoll, it costs a message nothing between two cuts.

    def serve(self, agent: socket.socket, supervisor: socket.socket) -> None:
        """Return once the agent has closed its channel, and the supervisor needs no socket."""
        channels, poller = [agent, supervisor], select.poll()
        for channel in channels:
            poller.register(channel, select.POLLIN)
        while agent in channels or (channels and self._sockets):
            ready = {descriptor for descriptor, _ in poller.poll()}
            # The agent is served first, since it adds a socket before the supervisor learns of it.
            # poll(2) may have looked at the agent's channel just before both requests arrived.
            if agent.fileno() not in ready:
                ready |= {descriptor for descriptor, _ in poller.poll(0)}
            channel = next(item for item in channels if item.fileno() in ready)
            try:
                self._handle_request(channel)
            except (EOFError, ConnectionError):
                poller.unregister(channel)
                channels.remove(channel)

    def _handle_request(self, channel: socket.socket) -> None:
        request, descriptors = receive_message(channel, _request_decoder)
        socket_ids = request.socket_ids
        match request:
            case _Add():
                for socket_id, descriptor in zip(socket_ids, descriptors, strict=True):
                    self._sockets[socket_id] = socket.socket(fileno=descriptor)
                    self._socket_ids[descriptor] = socket_id
                    self._poller.register(descriptor, select.POLLIN)
            case _Release():
                for connection in map(self._sockets.pop, socket_ids):
                    self._poller.unregister(connection)
                    connection.close()
            case _Borrow():
                send_message(channel, None, [self._sockets[item].fileno() for item in socket_ids])
            case _CountBytes():
                counts = None
                with contextlib.suppress(OSError):
                    counts = [count_bytes(self._sockets[item]) for item in socket_ids]
                send_message(channel, counts)
            case _ListReadable():
                send_message(channel, [self._socket_ids[item] for item, _ in self._poller.poll(0)])


if __name__ == "__main__":
    _Holder().serve(*(socket.socket(fileno=int(word)) for word in sys.argv[1:]))
