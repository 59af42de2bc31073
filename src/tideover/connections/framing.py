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


def has_frame(buffer: bytearray) -> bool:
    """Return whether `buffer` starts with a whole frame."""
    byte_count = len(buffer) - _LENGTH.size
    return byte_count >= 0 and byte_count >= _LENGTH.unpack_from(buffer)[0]


def take_frame(buffer: bytearray, decoder: "msgspec.msgpack.Decoder[Decoded]") -> Decoded:
    """Remove the first frame from `buffer`, for which `has_frame` is true, and decode it."""
    end = _LENGTH.size + _LENGTH.unpack_from(buffer)[0]
    payload = buffer[_LENGTH.size : end]
    del buffer[:end]
    return _decode(payload, decoder)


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
    connection: socket.socket, decoder: "msgspec.msgpack.Decoder[Decoded]"
) -> Decoded:
    """Read one frame from a non-blocking socket, and no byte beyond it."""
    header = await receive_exactly(connection, _LENGTH.size)
    return _decode(await receive_exactly(connection, _parse_length(header)), decoder)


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


def _parse_length(header: bytes | bytearray) -> int:
    length: int = _LENGTH.unpack(header)[0]
    if length > MAX_FRAME_BYTES:
        raise ProtocolError(f"a frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}")
    return length


def _decode(payload: bytes | bytearray, decoder: "msgspec.msgpack.Decoder[Decoded]") -> Decoded:
    try:
        return decoder.decode(payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed frame: {error}") from error
