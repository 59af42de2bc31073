"""The frame of a sandbox's piece: named sections, a header, the magic and the header's size.

A bundle has one piece for each rank of the group, and then the piece of the group's files. Sections
start at multiples of the page size, and the header (MessagePack) follows the last one.
"""

import struct

import msgspec

from tideover.errors import CorruptDataError
from tideover.support.alignment import round_up

MAGIC = b"TDPIECE\x03"  # The last byte is the format version.
SECTION_ALIGNMENT = 4096
MAX_TRAILER_BYTES = 4096
_SUFFIX = struct.Struct("<8sQ")


class PieceLabel(msgspec.Struct, frozen=True):
    """`index` is the piece's position in the bundle of `group`."""

    job_id: str
    checkpoint_id: str
    group: int
    index: int


class PieceHeader(msgspec.Struct, frozen=True):
    """`sections` has the offset and the size of each section, by name."""

    label: PieceLabel
    step: int
    sections: dict[str, tuple[int, int]]


def compute_piece_bound(*section_byte_counts: int) -> int:
    """Return a buffer size that is enough for sections of these sizes."""
    aligned = (round_up(count, SECTION_ALIGNMENT) for count in section_byte_counts)
    return sum(aligned) + MAX_TRAILER_BYTES


class PieceWriter:
    """Appends sections to `buffer`."""

    def __init__(self, buffer: memoryview, label: PieceLabel, step: int) -> None:
        self._buffer = buffer
        self._header = PieceHeader(label, step, {})
        self._offset = 0

    def get_free_space(self) -> memoryview:
        """Return the rest of the buffer, for a section that is written in place."""
        return self._buffer[self._offset :]

    def end_section(self, name: str, byte_count: int) -> None:
        """Record that the first `byte_count` bytes of `get_free_space` are the section `name`."""
        self._header.sections[name] = (self._offset, byte_count)
        end = self._offset + byte_count
        self._offset = round_up(end, SECTION_ALIGNMENT)
        self._buffer[end : self._offset] = bytes(self._offset - end)

    def add_section(self, name: str, data: bytes | memoryview) -> None:
        """Copy `data` into a section."""
        self.get_free_space()[: len(data)] = data
        self.end_section(name, len(data))

    def finish(self) -> int:
        """Write the trailer, and return the piece's size."""
        header = msgspec.msgpack.encode(self._header)
        trailer = header + _SUFFIX.pack(MAGIC, len(header))
        self.get_free_space()[: len(trailer)] = trailer
        return self._offset + len(trailer)


def find_section(piece: memoryview, name: str) -> memoryview | None:
    """Return a section of a piece with any label, or None if it has no such section."""
    if piece[-_SUFFIX.size :][: len(MAGIC)] != MAGIC:
        return None
    return PieceReader(piece, None).sections.get(name)


class PieceReader:
    """Views of a piece's sections. Raises `CorruptDataError` unless the piece has `label`."""

    def __init__(self, piece: memoryview, label: PieceLabel | None) -> None:
        try:
            magic, header_bytes = _SUFFIX.unpack(piece[-_SUFFIX.size :])
            header_offset = max(len(piece) - _SUFFIX.size - header_bytes, 0)
            header = msgspec.msgpack.decode(piece[header_offset : -_SUFFIX.size], type=PieceHeader)
        except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CorruptDataError(f"the piece for {label} has no valid header: {error}") from error
        if magic != MAGIC or label not in (None, header.label):
            raise CorruptDataError(f"expected the piece for {label}, found {header.label}")
        for name, (offset, byte_count) in header.sections.items():
            if not 0 <= offset <= offset + byte_count <= header_offset:
                raise CorruptDataError(f"section {name!r} exceeds the piece for {label}")
        self.step, self.section_ranges = header.step, header.sections
        self.sections = {
            name: piece[offset : offset + byte_count]
            for name, (offset, byte_count) in header.sections.items()
        }
