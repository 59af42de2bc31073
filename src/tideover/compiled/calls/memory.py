"""Moves typed data between the model's memory and the channel, by commands to the client."""

import math
import struct
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from tideover.compiled.calls.channel import Block, Channel
from tideover.compiled.calls.protocol import ADDRESS_IN_PLACE, COMMAND_GATHER, COMMAND_SCATTER
from tideover.errors import ProgramError
from tideover.rank.mpi.datatypes import Datatype

ByteOffsets = np.ndarray[Any, np.dtype[np.int64]]
_DESCRIPTOR = struct.Struct("=3qibbhq")  # `struct descriptor` of client.c.


class Section(NamedTuple):
    """A Fortran array section with gaps. An axis is a count and a stride in bytes, inner first."""

    item_size: int
    axes: tuple[tuple[int, int], ...]


# An address, the channel offset of an inline copy or 0, and the section if there is one.
Buffer = tuple[int, int, Section | None]


class Memory:
    """A load or a store takes effect when the model next executes commands."""

    def __init__(self, channel: Channel) -> None:
        self._channel = channel

    def decode_buffer(self, address: int, offset: int) -> Buffer:
        if offset >= 0:
            return address, offset, None
        _, _, item_size, _, rank, _, _, span = _DESCRIPTOR.unpack_from(
            self._channel.memory, -offset
        )
        fields = struct.unpack_from(
            f"={3 * rank}q", self._channel.memory, _DESCRIPTOR.size - offset
        )
        axes = zip(fields[::3], fields[1::3], fields[2::3], strict=True)
        section = Section(item_size, tuple((up - low + 1, step * span) for step, low, up in axes))
        return address, 0, section

    def load_array(self, address: int, count: int, code: str = "i") -> Block:
        size = check_count(count) * struct.calcsize(code)
        block = self._channel.allocate(size)
        self._channel.copy(block.address, address, size)
        return block

    def read_arrays(self, *arrays: tuple[int, int, str]) -> list[list[int]]:
        """Return the integers of each (address, count, type code), with one round trip."""
        blocks = [self.load_array(*array) for array in arrays]
        self._channel.flush()
        return [
            block.data.view(code).tolist()
            for block, (_, _, code) in zip(blocks, arrays, strict=True)
        ]

    def read_integers(self, address: int, count: int) -> list[int]:
        return self.read_arrays((address, count, "i"))[0]

    def load(self, buffer: Buffer, count: int, datatype: Datatype) -> Block:
        """Return the packed items. An inline copy lasts only until the call returns."""
        size = compute_size(count, datatype)
        if buffer[1]:
            return self._channel.get_block(buffer[1], size)
        block = self._channel.allocate(size)
        self.transfer(buffer, count, datatype, block.address, is_load=True)
        return block

    def read(self, buffer: Buffer, count: int, datatype: Datatype) -> Block:
        """Like `load`, but the items are there on return."""
        block = self.load(buffer, count, datatype)
        if not buffer[1]:
            self._channel.flush()
        return block

    def transfer(
        self,
        buffer: Buffer,
        count: int,
        datatype: Datatype,
        packed_address: int,
        displacement: int = 0,
        byte_count: int | None = None,
        is_load: bool = False,
    ) -> None:
        """Copy the first `byte_count` packed bytes to the items at `displacement`, or back."""
        address, _, section = buffer
        byte_count = count * datatype.size if byte_count is None else byte_count
        if not byte_count:
            return
        if address == ADDRESS_IN_PLACE:
            raise ProgramError("MPI_IN_PLACE is not valid for this buffer.")
        channel = self._channel
        remainder, last_address = byte_count, address + displacement
        if section is not None or not datatype.is_dense:
            if section is None:
                address += displacement
                run_size, offsets = _list_runs(datatype, count)
            else:
                run_size, offsets = _list_section_runs(datatype, count, displacement, section)
            run_count, remainder = divmod(byte_count, run_size)
            kind = COMMAND_GATHER if is_load else COMMAND_SCATTER
            offsets_address = channel.create_block(offsets).address
            words = (kind, address, run_size, packed_address, run_count, offsets_address)
            channel.add_command(struct.pack("=6q", *words))
            if not remainder:
                return
            packed_address += run_count * run_size
            last_address = address + int(offsets[run_count])
        if is_load:
            channel.copy(packed_address, last_address, remainder)
        else:
            channel.copy(last_address, packed_address, remainder)


def check_count(count: int) -> int:
    if count < 0:
        raise ProgramError(f"A count cannot be negative, but got count={count}.")
    return count


def compute_size(count: int, datatype: Datatype) -> int:
    """Return the packed size of `count` items."""
    size = count * datatype.size
    if size <= 0 and check_count(count) and not datatype:
        raise ProgramError("The datatype is MPI_DATATYPE_NULL, has been freed or is unknown.")
    return size


@lru_cache(maxsize=64)
def _list_runs(datatype: Datatype, count: int) -> tuple[int, ByteOffsets]:
    layout = datatype.layout.repeat(count, datatype.extent)
    return layout.run_bytes, layout.list_offsets(layout.run_bytes)


@lru_cache(maxsize=64)
def _list_section_runs(
    datatype: Datatype, count: int, displacement: int, section: Section
) -> tuple[int, ByteOffsets]:
    """A datatype describes a section as if its items were adjacent."""
    run_size, offsets = _list_runs(datatype, count)
    unit_size = math.gcd(run_size, section.item_size, int(np.gcd.reduce(offsets + displacement)))
    offsets = np.add.outer(offsets + displacement, np.arange(0, run_size, unit_size)).ravel()
    indices, result = np.divmod(offsets, section.item_size)
    for axis_count, stride in section.axes:
        indices, coordinates = np.divmod(indices, axis_count)
        result += coordinates * stride
    if indices.any():
        raise ProgramError(f"count={count} items of {datatype!r} exceed the array section.")
    return unit_size, result
