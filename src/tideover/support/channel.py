"""Messages with file descriptors over a Unix SOCK_SEQPACKET socket."""

import errno
import os
import socket
import time
from collections.abc import Sequence
from typing import Any, TypeVar

import msgspec

from tideover.support.libc import create_memory_file

Decoded = TypeVar("Decoded")

MAX_INLINE_BYTES = 32 << 10
MAX_DESCRIPTOR_COUNT = 253  # SCM_MAX_FD
# All processes of a user share one limit of descriptors in flight, so ETOOMANYREFS usually passes.
IN_FLIGHT_RETRY_SECONDS, IN_FLIGHT_TIMEOUT_SECONDS = 0.002, 60.0
# A longer message travels in a memory file, which is the last descriptor. The byte is unused in
# MessagePack, so it starts no message.
_IN_FILE = b"\xc1"
# A message with more descriptors is queued in a new socket pair, one end of which travels instead.
# So it is sent and received whole or not at all, also on a non-blocking channel.
_IN_SOCKET, _ONLY_DESCRIPTORS = b"\xc1S", b"\xc1D"


def create_socket_pair() -> tuple[socket.socket, socket.socket]:
    """Return the two ends of a channel."""
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


def send_descriptors(
    connection: socket.socket,
    data: bytes,
    descriptors: Sequence[int],
    timeout_seconds: float = IN_FLIGHT_TIMEOUT_SECONDS,
) -> None:
    """Like `socket.send_fds`, but repeat it after ETOOMANYREFS for `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            socket.send_fds(connection, [data], descriptors)
            return
        except OSError as error:
            if error.errno != errno.ETOOMANYREFS or time.monotonic() >= deadline:
                raise
        time.sleep(IN_FLIGHT_RETRY_SECONDS)


def send_message(
    connection: socket.socket,
    message: Any,
    descriptors: Sequence[int] = (),
    timeout_seconds: float = IN_FLIGHT_TIMEOUT_SECONDS,
) -> None:
    """Send one message. The caller keeps its descriptors. The timeout is `send_descriptors`'s."""
    data = msgspec.msgpack.encode(message)
    if len(data) <= MAX_INLINE_BYTES:
        _send_packet(connection, data, descriptors, timeout_seconds)
        return
    with open(create_memory_file("tideover-message"), "wb") as file:
        file.write(data)
        file.flush()
        _send_packet(connection, _IN_FILE, [*descriptors, file.fileno()], timeout_seconds)


def _send_packet(
    connection: socket.socket, data: bytes, descriptors: Sequence[int], timeout_seconds: float
) -> None:
    if len(descriptors) <= MAX_DESCRIPTOR_COUNT:
        send_descriptors(connection, data, descriptors, timeout_seconds)
        return
    sender, receiver = create_socket_pair()
    with sender, receiver:
        for first in range(0, len(descriptors), MAX_DESCRIPTOR_COUNT):
            part = descriptors[first : first + MAX_DESCRIPTOR_COUNT]
            send_descriptors(sender, _ONLY_DESCRIPTORS, part, timeout_seconds)
        sender.send(data)
        send_descriptors(connection, _IN_SOCKET, [receiver.fileno()], timeout_seconds)


def receive_message(
    connection: socket.socket, decoder: "msgspec.msgpack.Decoder[Decoded]"
) -> tuple[Decoded, list[int]]:
    """Return one message and its descriptors. Raise `EOFError` if the peer has closed."""
    data, descriptors = _receive_packet(connection)
    if data == _IN_SOCKET:
        with socket.socket(fileno=descriptors.pop()) as receiver:
            while data in (_IN_SOCKET, _ONLY_DESCRIPTORS):
                data, part = _receive_packet(receiver)
                descriptors += part
    if data == _IN_FILE:
        with open(descriptors.pop(), "rb") as file:
            file.seek(0)
            data = file.read()
    return decoder.decode(data), descriptors


def _receive_packet(connection: socket.socket) -> tuple[bytes, list[int]]:
    try:
        data, descriptors, flags, _ = socket.recv_fds(
            connection, MAX_INLINE_BYTES, MAX_DESCRIPTOR_COUNT
        )
    except ConnectionResetError:
        # The peer closed with unread messages. Those that it sent are still queued.
        return _receive_packet(connection)
    if flags & socket.MSG_CTRUNC:
        raise OSError(errno.EMFILE, "too many open files to receive a descriptor")
    if not data:
        raise EOFError
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    return data, descriptors
