"""A rank's payload stream: the bytes of its messages and buffers, which are saved as pages."""

import ctypes
import functools
from array import array
from collections.abc import Callable, Iterable
from typing import Any

from tideover.errors import CorruptDataError
from tideover.mpi.data_plane import message_records
from tideover.mpi.data_plane.message_records import RECORD_SIZE, SEGMENT_SIZE, align_offset
from tideover.mpi.data_plane.state import Plane
from tideover.mpi.hosting.saved_format import Region
from tideover.native import build
from tideover.native.functions import get_entry_symbol
from tideover.support.libc import get_address

# Gets a range of the stream. Yields the offset, the size and the bytes, or None for zeros, of
# consecutive parts that cover it.
StreamSource = Callable[[int, int], Iterable[tuple[int, int, memoryview | None]]]

_MAX_INLINE_SIZE = 128
_SEGMENT_WORD_COUNT = SEGMENT_SIZE // 8


@functools.cache
def _get_function(function: Callable[..., Any]) -> Callable[..., int]:
    prototype = ctypes.CFUNCTYPE(ctypes.c_int64, *[ctypes.c_int64] * function.__code__.co_argcount)
    return prototype((get_entry_symbol(function), ctypes.CDLL(str(build.build_library()))))


def _create_segments(count: int) -> "array[int]":
    return array("q", [0]) * (_SEGMENT_WORD_COUNT * count)


def _copy_segments(segments: "array[int]", *arguments: int) -> None:
    address, word_count = segments.buffer_info()
    copy_segments = _get_function(message_records.copy_segments)
    copy_segments(address, word_count // _SEGMENT_WORD_COUNT, *arguments)


class PayloadWriter:
    """Refers to the bytes, so they must not change while the stream is read."""

    def __init__(self) -> None:
        self.size = 0
        self._segments = array("q")
        self._buffers: list[bytearray] = []

    def add_memory(self, address: int, size: int) -> Region:
        if size <= _MAX_INLINE_SIZE:
            return Region(int(address), ctypes.string_at(address, size))
        offset = align_offset(self.size, size)
        self._segments.extend((offset, size, address))
        self.size = offset + size
        return Region(int(address), b"", offset, size)

    def add_buffer(self, buffer: bytearray) -> Region:
        """`buffer` is not empty."""
        self._buffers.append(buffer)
        region = self.add_memory(get_address(buffer), len(buffer))
        region.address = 0
        return region

    def add_messages(self, plane: Plane) -> Region | None:
        """Add the unexpected messages, and return their records."""
        if not (count := plane.engine.unexpected_count):
            return None
        records, segments = bytearray(count * RECORD_SIZE), _create_segments(count)
        region = Region(0, b"", self.size, len(records))
        self._buffers.append(records)
        self._segments.extend((region.offset, region.size, get_address(records)))
        self.size = _get_function(message_records.describe_messages)(
            plane, get_address(records), get_address(segments), region.offset + region.size
        )
        self._segments += segments
        return region

    def read_into(self, view: memoryview, offset: int) -> None:
        """Beyond the stream's end are zeros."""
        _copy_segments(self._segments, get_address(view), offset, len(view), True)


class PayloadReader:
    """The destinations of `load_region` have their bytes only after `finish`."""

    def __init__(self, source: StreamSource | None) -> None:
        self._source = source
        self._segments: list[tuple[int, int, int]] = []

    def load_region(self, region: Region, address: int) -> None:
        if region.size:
            self._segments.append((region.offset, region.size, address))
        else:
            data = (ctypes.c_char * len(region.data)).from_address(address)
            memoryview(data).cast("B")[:] = region.data

    def read_region(self, region: Region) -> bytearray:
        buffer = bytearray(region.size or region.data)
        if region.size:
            self._fill_segments(array("q", (region.offset, region.size, get_address(buffer))))
        return buffer

    def load_messages(self, plane: Plane, region: Region) -> None:
        """Create the messages of a result of `PayloadWriter.add_messages`."""
        records, count = self.read_region(region), region.size // RECORD_SIZE
        segments = _create_segments(count)
        _get_function(message_records.create_messages)(
            plane, get_address(records), get_address(segments), region.offset + region.size, count
        )
        self._fill_segments(segments)

    def finish(self) -> None:
        if self._segments:
            segments, self._segments = sorted(self._segments), []
            self._fill_segments(array("q", (word for segment in segments for word in segment)))

    def _fill_segments(self, segments: "array[int]") -> None:
        if self._source is None:
            raise CorruptDataError("The saved MPI state lacks the pages of its messages.")
        for offset, size, data in self._source(segments[0], segments[-3] + segments[-2]):
            buffer = None if data is None else bytearray(data)  # `data` may be read-only.
            _copy_segments(segments, get_address(buffer) if buffer else 0, offset, size, False)
