"""One stage of a call that has a handler: reads it from the rank, and writes the outcome back.

The scratch memory of an outcome has the handler's state, its data, and then any nested call.
"""

import contextlib
import ctypes
import os
import struct
import zlib
from collections.abc import Callable, Hashable, Sequence
from typing import TypeVar

from tideover.mpi.calls import Callback, Invoke, Scratch
from tideover.mpi.data_plane import client
from tideover.mpi.data_plane.constants import (
    BUFFER_FLUSH,
    FINISHED_TRANSFER,
    FIRST_REQUEST,
    MAX_ARGUMENT_COUNT,
)
from tideover.mpi.data_plane.handlers import CALL_SIZE, CALLBACK_ARGUMENT_COUNT, CONTINUATION_SIZE
from tideover.mpi.data_plane.requests import create_request
from tideover.mpi.data_plane.state import Communicator, Plane
from tideover.mpi.hosting.arena import store_bytes
from tideover.mpi.hosting.cache import Cache
from tideover.mpi.hosting.windows import encode_window
from tideover.native.structures import Structure, get_fields, get_size
from tideover.support.alignment import round_up
from tideover.support.libc import PAGE_SIZE, read_memory, write_memory

Remote = TypeVar("Remote", bound=Structure)
Result = TypeVar("Result")

_ALIGNMENT = 16
_CONTINUATION = struct.Struct(f"<{CONTINUATION_SIZE // 8}q")
_CALL_HEAD = struct.Struct("<5q")  # The fields from `key` to `argument_count`.
_CALL_POINTER_OFFSETS = [get_fields(client.Call)[name][0] for name in ("name", "arguments")]


class ProcessMemory:
    """See `calls.Memory`."""

    def __init__(self, pid: int) -> None:
        self.pid = pid

    def _transfer(self, function: Callable[..., Result], *arguments: object) -> Result:
        """Once the main thread has exited, only the id of another one names the memory."""
        try:
            return function(self.pid, *arguments)
        except ProcessLookupError:
            with contextlib.suppress(FileNotFoundError):
                for name in os.listdir(f"/proc/{self.pid}/task"):
                    with contextlib.suppress(ProcessLookupError):
                        return function(int(name), *arguments)
            raise

    def read(self, address: int, size: int) -> bytes:
        return self._transfer(read_memory, address, size)

    def read_string(self, address: int) -> bytes:
        text = b""
        while b"\0" not in text:
            start = address + len(text)
            text += self.read(start, PAGE_SIZE - start % PAGE_SIZE)
        return text.partition(b"\0")[0]

    def write(self, address: int, data: bytes) -> None:
        self._transfer(write_memory, address, data)

    def read_structure(self, structure_class: type[Remote], address: int) -> Remote:
        """Return a local copy."""
        structure = structure_class.create()
        size = get_size(structure_class)
        ctypes.memmove(int(structure), self.read(address, size), size)
        return structure

    def write_word(
        self, structure_class: type[Remote], address: int, field: str, value: int
    ) -> None:
        self.write(address + get_fields(structure_class)[field][0], struct.pack("<q", value))  # type: ignore[arg-type]


class Stage:
    """See `calls.Call`.

    Attributes:
        is_nested: A handler has made this call.
        outputs: What `write_output` has written.
    """

    def __init__(self, rank: int, plane: Plane, cache: Cache, memory: ProcessMemory) -> None:
        self.rank, self._plane, self._cache, self.memory = rank, plane, cache, memory
        self._call = call = plane.handled_call
        key, _, self.binding, _, count = _CALL_HEAD.unpack(ctypes.string_at(call, _CALL_HEAD.size))
        assert count <= MAX_ARGUMENT_COUNT
        data = ctypes.string_at(plane.handled_arguments, 8 * count)
        self.arguments: tuple[int, ...] = struct.unpack(f"<{count}q", data)
        self.name, self.stage, self.is_nested = cache.get_name(key), call.handler_stage, key < 0
        self.state, self.scratch, self.result = b"", b"", 0
        self.outputs: list[tuple[int, bytes]] = []
        if self.stage:
            self.state = memory.read(call.scratch, call.state_size)
            data_address = call.scratch + round_up(call.state_size, _ALIGNMENT)
            self.scratch = memory.read(data_address, call.scratch_size)
            self.result = ctypes.c_int32(call.callback_result).value

    def write_output(self, index: int, data: bytes) -> None:
        self.memory.write(self.arguments[index], data)
        self.outputs.append((index, bytes(data)))

    def invalidate(self, dependency: Hashable) -> None:
        self._cache.invalidate(dependency)

    def add_communicator(self, handle: int) -> None:
        self._cache.add_communicator(handle)

    def update_state(self, handle: int) -> None:
        self._cache.update_state(handle)

    def create_request(self, byte_count: int = 0) -> int:
        handle: int = create_request(self._plane, Communicator(0)).handle
        self.set_byte_count(handle, byte_count)
        return handle

    def start_buffer_flush(self, communicator: int) -> int:
        request = create_request(self._plane, Communicator(0))
        self._plane.synchronous_count += 1
        request.mode, request.count = BUFFER_FLUSH, self._plane.synchronous_count
        request.tag = communicator
        return request.handle

    def set_byte_count(self, handle: int, byte_count: int) -> None:
        request = self._plane.requests[handle - FIRST_REQUEST]
        request.mode, request.count = FINISHED_TRANSFER, byte_count

    def add_window(
        self, handle: int, communicator: int, base: int, sizes: Sequence[int], units: Sequence[int]
    ) -> None:
        context = Communicator(self._cache.find_communicator(communicator)).transport.context
        self._cache.add_window(encode_window(handle, context, base, sizes, units))

    def remove_window(self, handle: int) -> None:
        self._cache.remove_window(handle)

    def write_result(self, error_code: int) -> None:
        self._call.result = error_code

    def store_continuation(self, outcome: Invoke | Callback) -> int:
        """Return the address of a new `Continuation`, which the engine frees."""
        parts = [_pad_bytes(outcome.state), _pad_bytes(outcome.scratch)]
        words = [
            len(parts[0]) + item.offset if isinstance(item, Scratch) else item
            for item in outcome.arguments
        ]
        indices = [i for i, item in enumerate(outcome.arguments) if isinstance(item, Scratch)]
        relocations: list[int] = []
        if isinstance(outcome, Invoke):
            start, name = sum(map(len, parts)), outcome.name.encode()
            arguments_start = start + CALL_SIZE
            relocations = [start + offset for offset in _CALL_POINTER_OFFSETS]
            relocations += [arguments_start + 8 * index for index in indices]
            key, name_start = -1 - zlib.crc32(name), arguments_start + 8 * len(words)
            head = _CALL_HEAD.pack(key, name_start, self.binding, arguments_start, len(words))
            parts += head.ljust(CALL_SIZE, b"\0"), _pack_words(words), name + b"\0"
            function, is_final, words, indices = 0, outcome.is_final, [start], [0]
        else:
            function, is_final = outcome.function, False
        header = _CONTINUATION.pack(
            function,
            *words,
            *[0] * (CALLBACK_ARGUMENT_COUNT - len(words)),
            sum(1 << index for index in indices),
            is_final,
            len(outcome.state),
            len(outcome.scratch),
            sum(map(len, parts)),
            len(relocations),
        )
        return store_bytes(b"".join((header, _pack_words(relocations), *parts)))


def _pack_words(words: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(words)}q", *words)


def _pad_bytes(data: bytes) -> bytes:
    return bytes(data).ljust(round_up(len(data), _ALIGNMENT), b"\0")
