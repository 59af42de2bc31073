"""Length-prefixed MessagePack frames on stream sockets."""

import asyncio
import socket
import struct
from typing import Any, TypeVar

import msgspec

Decoded = TypeVar("Decoded")

MAX_FRAME_BYTES = 16 << 20
_LENGTH = struct.Struct("<I")


class ProtocolError(ConnectionError):
    """The peer sent an oversized or malformed frame."""


def encode_frame(message: Any) -> bytes:
    """Return `message` as one frame."""
    payload = msgspec.msgpack.encode(message)
    return _LENGTH.pack(len(payload)) + payload


async def read_frame(
    reader: asyncio.StreamReader, decoder: "msgspec.msgpack.Decoder[Decoded]"
) -> Decoded:
    """Read one frame. Raise `ConnectionError` at the end of the stream."""
    try:
        header = await reader.readexactly(_LENGTH.size)
        return _decode(await reader.readexactly(_parse_length(header)), decoder)
    except asyncio.IncompleteReadError as error:
        raise ConnectionResetError("the peer closed the connection") from error


async def receive_frame(
    connection: socket.socket,
    decoder: "msgspec.msgpack.Decoder[Decoded]",
    max_bytes: float = MAX_FRAME_BYTES,
) -> Decoded:
    """Read one frame from a non-blocking socket, and no byte beyond it."""
    header = await receive_exactly(connection, _LENGTH.size)
    return _decode(await receive_exactly(connection, _parse_length(header, max_bytes)), decoder)


async def receive_exactly(connection: socket.socket, byte_count: int) -> bytes:
    """Read `byte_count` bytes from a non-blocking socket."""
    loop = asyncio.get_running_loop()
    data = bytearray()
    while len(data) < byte_count:
        part = await loop.sock_recv(connection, byte_count - len(data))
        if not part:
            raise ConnectionResetError("the peer closed the connection")
        data += part
    return bytes(data)


def receive_frame_blocking(
    connection: socket.socket, decoder: "msgspec.msgpack.Decoder[Decoded]"
) -> Decoded:
    """Read one frame from a blocking socket, and no byte beyond it."""
    header = bytearray(_LENGTH.size)
    receive_into_blocking(connection, memoryview(header))
    payload = bytearray(_parse_length(header))
    receive_into_blocking(connection, memoryview(payload))
    return _decode(payload, decoder)


def receive_into_blocking(connection: socket.socket, view: memoryview) -> None:
    """Fill `view` from a blocking socket."""
    while view:
        byte_count = connection.recv_into(view, 0, socket.MSG_WAITALL)
        if not byte_count:
            raise ConnectionResetError("the peer closed the connection")
        view = view[byte_count:]


def _parse_length(header: bytes | bytearray, max_bytes: float = MAX_FRAME_BYTES) -> int:
    length: int = _LENGTH.unpack(header)[0]
    if length > max_bytes:
        raise ProtocolError(f"a frame of {length} bytes exceeds the limit of {max_bytes}")
    return length


def _decode(payload: bytes | bytearray, decoder: "msgspec.msgpack.Decoder[Decoded]") -> Decoded:
    try:
        return decoder.decode(payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed frame: {error}") from error
