"""Builds the index of a rank's state: the addresses of its arrays, and its other values."""

import bisect
import ctypes
import os
from collections.abc import Callable

import msgspec
import numpy as np

from tideover.errors import ProgramError
from tideover.job.hidden_content import SAVED_FILE_PREFIXES
from tideover.job.isolation import run_in_copy
from tideover.job.records import IndexedValue
from tideover.state.codec import EncodedState, StateOrigins, encode_state
from tideover.state.encoder import ActiveValueError
from tideover.state.memory import compute_reach, get_address, pack_block
from tideover.support import procfs

_COMPARED_BYTES = 1 << 18


def index_value(
    value: object, origins: StateOrigins | None, kept: list[object]
) -> IndexedValue | str:
    """Return the index of `value`, or why it has none. It is valid while `kept` lives."""
    try:
        try:
            encoded = encode_state(value, origins, is_passive=True)
        except ActiveValueError:
            return _index_in_copy(value, origins)
    except ProgramError as error:
        return str(error)
    kept.append(encoded)
    return _create_index(encoded, _create_memory_test())


def _index_in_copy(value: object, origins: StateOrigins | None) -> IndexedValue:
    """The arrays that the copy creates or changes are not in the image, so they are stored."""

    def is_unchanged(address: int, size: int) -> bool:
        view = memoryview(buffer)[:size]
        is_read = os.preadv(memory_descriptor, [view], address) == size
        return is_read and not compare_memory(buffer, ctypes.c_void_p(address), size)

    def is_in_image(start: int, end: int) -> bool:
        try:
            return is_anonymous(start, end) and all(
                is_unchanged(address, min(_COMPARED_BYTES, end - address))
                for address in range(start, end, _COMPARED_BYTES)
            )
        except OSError:
            return False

    def encode_index() -> bytes:
        return msgspec.msgpack.encode(_create_index(encode_state(value, origins), is_in_image))

    buffer, compare_memory = ctypes.create_string_buffer(_COMPARED_BYTES), ctypes.CDLL(None).memcmp
    is_anonymous = _create_memory_test()
    try:
        memory_descriptor = os.open("/proc/self/mem", os.O_RDONLY)
    except PermissionError:  # The process is not dumpable.
        memory_descriptor = os.open(os.devnull, os.O_RDONLY)
    try:
        reply = run_in_copy(encode_index, memory_descriptor)
    finally:
        os.close(memory_descriptor)
    return msgspec.msgpack.decode(reply, type=IndexedValue)


def _create_index(encoded: EncodedState, is_in_image: Callable[[int, int], bool]) -> IndexedValue:
    index = IndexedValue(encoded.prefix, encoded.header, [], encoded.identities)
    for block, address in encoded.blocks:
        start = address + block.offset
        if is_in_image(start, start + compute_reach(block)):
            index.blocks.append((block, address))
        else:
            data = np.empty(block.byte_count, np.uint8)
            pack_block(block, address, get_address(data) - block.data_offset)
            index.copied_addresses[len(index.blocks)] = address
            index.blocks.append((block, data.tobytes()))
    return index


def _create_memory_test() -> Callable[[int, int], bool]:
    """Return a function that tells whether the image has the pages of a range of addresses.

    Other ranks may write a shared range until they reach the boundary, so it must not be copied.
    """
    starts: list[int] = []
    ends: list[int] = []
    for mapping in procfs.read_mappings("self"):
        is_shared = mapping.permissions.endswith("s")
        if mapping.name.startswith(SAVED_FILE_PREFIXES) if is_shared else not mapping.inode:
            if ends and ends[-1] == mapping.start:
                ends[-1] = mapping.end
            else:
                starts.append(mapping.start)
                ends.append(mapping.end)

    def is_anonymous(start: int, end: int) -> bool:
        index = bisect.bisect_right(starts, start)
        return index > 0 and end <= ends[index - 1]

    return is_anonymous
