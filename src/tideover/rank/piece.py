"""The piece format: one rank's part of a checkpoint.

Layout: the magic, the header's size as a little-endian 64-bit integer, the header (MessagePack),
the output section and the state. The last two start at multiples of 64 bytes.
"""

import struct
from typing import Protocol

import msgspec

from tideover.errors import CorruptDataError

_MAGIC = b"TDPIECE\x01"  # The last byte is the format version.
_PREFIX = struct.Struct("<8sQ")
_ALIGNMENT = 64


class PieceLabel(msgspec.Struct, frozen=True):
    """Says what a piece belongs to."""

    job_id: str
    checkpoint_id: str
    rank: int


class PieceHeader(msgspec.Struct, frozen=True):
    """`partial_line` is standard output that had no line end yet."""

    label: PieceLabel
    step: int
    partial_line: bytes
    global_generators: str
    output_bytes: int
    state_bytes: int


class Section(Protocol):
    """Something that can be copied into a piece."""

    @property
    def byte_count(self) -> int:
        """The number of bytes that `write_to` writes."""

    def write_to(self, buffer: memoryview) -> None:
        """Write to the start of `buffer`."""


class PieceWriter:
    """A piece whose size is known and whose bytes are not copied yet."""

    def __init__(
        self,
        label: PieceLabel,
        step: int,
        output: Section,
        state: Section | None = None,
        partial_line: bytes = b"",
        global_generators: str = "",
    ) -> None:
        self.state_bytes = state.byte_count if state else 0
        header = PieceHeader(
            label, step, partial_line, global_generators, output.byte_count, self.state_bytes
        )
        encoded = msgspec.msgpack.encode(header)
        prefix = _PREFIX.pack(_MAGIC, len(encoded)) + encoded
        self._prefix = prefix.ljust(_align(len(prefix)), b"\0")
        self._output, self._state = output, state
        self.byte_count = len(self._prefix) + _align(output.byte_count) + self.state_bytes

    def write_to(self, buffer: memoryview) -> None:
        """Copy the piece to the start of `buffer`."""
        output_end = len(self._prefix) + self._output.byte_count
        state_start = _align(output_end)
        buffer[: len(self._prefix)] = self._prefix
        self._output.write_to(buffer[len(self._prefix) : output_end])
        buffer[output_end:state_start] = bytes(state_start - output_end)
        if self._state:
            self._state.write_to(buffer[state_start : self.byte_count])


class PieceReader:
    """Views of the parts of a piece. Raises `CorruptDataError` unless it has the given label."""

    def __init__(self, buffer: memoryview, label: PieceLabel) -> None:
        try:
            magic, header_bytes = _PREFIX.unpack_from(buffer)
            header_end = _PREFIX.size + header_bytes
            self.header = msgspec.msgpack.decode(
                buffer[_PREFIX.size : header_end], type=PieceHeader
            )
        except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CorruptDataError(f"the piece for {label} has no valid header: {error}") from error
        if magic != _MAGIC or self.header.label != label:
            raise CorruptDataError(f"expected the piece for {label}, found {self.header.label}")
        output_start = _align(header_end)
        state_start = output_start + _align(self.header.output_bytes)
        expected_bytes = state_start + self.header.state_bytes
        if len(buffer) != expected_bytes:
            raise CorruptDataError(
                f"the piece for {label} has {len(buffer)} bytes, expected {expected_bytes}"
            )
        self.output = buffer[output_start : output_start + self.header.output_bytes]
        self.state = buffer[state_start:]


def _align(byte_count: int) -> int:
    return -(-byte_count // _ALIGNMENT) * _ALIGNMENT
