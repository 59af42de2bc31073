"""Messages with file descriptors over a Unix SOCK_SEQPACKET socket."""

import os
import socket
from collections.abc import Sequence
from typing import Any, TypeVar

import msgspec

from tideover.support.libc import create_memory_file

Decoded = TypeVar("Decoded")

MAX_INLINE_BYTES = 32 << 10
MAX_DESCRIPTOR_COUNT = 253  # SCM_MAX_FD
# A longer message travels in a memory file, which is the last descriptor. The byte is unused in
# MessagePack, so it starts no message.
_IN_FILE = b"\xc1"


def create_socket_pair() -> tuple[socket.socket, socket.socket]:
    """Return the two ends of a channel."""
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


def send_message(connection: socket.socket, message: Any, descriptors: Sequence[int] = ()) -> None:
    """Send one message. The caller keeps its descriptors."""
    data = msgspec.msgpack.encode(message)
    if len(data) <= MAX_INLINE_BYTES:
        socket.send_fds(connection, [data], descriptors)
        return
    with open(create_memory_file("tideover-message"), "wb") as file:
        file.write(data)
        file.flush()
        socket.send_fds(connection, [_IN_FILE], [*descriptors, file.fileno()])


def receive_message(
    connection: socket.socket, decoder: "msgspec.msgpack.Decoder[Decoded]"
) -> tuple[Decoded, list[int]]:
    """Return one message and its descriptors. Raise `EOFError` if the peer has closed."""
    try:
        data, descriptors, flags, _ = socket.recv_fds(
            connection, MAX_INLINE_BYTES, MAX_DESCRIPTOR_COUNT
        )
    except ConnectionResetError:
        # The peer closed with unread messages. Those that it sent are still queued.
        return receive_message(connection, decoder)
    if flags & socket.MSG_CTRUNC:
        raise OSError("too many open files to receive a descriptor; raise `ulimit -n`")
    if not data:
        raise EOFError
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    if data == _IN_FILE:
        with open(descriptors.pop(), "rb") as file:
            file.seek(0)
            data = file.read()
    return decoder.decode(data), descriptors
