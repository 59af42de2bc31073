"""One stage of a call that has a handler: reads it from the rank, and writes the outcome back.

The scratch memory of an outcome has the handler's state, its data, and then any nested call.
"""

import ctypes
import struct
import zlib
from collections.abc import Sequence
from typing import TypeVar

from tideover.mpi.calls import Callback, Invoke, Scratch
from tideover.mpi.data_plane import client
from tideover.mpi.data_plane.constants import FINISHED_TRANSFER, FIRST_REQUEST
from tideover.mpi.data_plane.requests import create_request
from tideover.mpi.data_plane.state import Communicator, Plane
from tideover.mpi.hosting.cache import Cache
from tideover.mpi.hosting.windows import encode_window
from tideover.native.structures import Int64Array, Structure, get_fields, get_size
from tideover.support.alignment import round_up
from tideover.support.libc import PAGE_SIZE, read_memory, write_memory

Remote = TypeVar("Remote", bound=Structure)

_CALL_SIZE = get_size(client.Call)
_ALIGNMENT = 16
_CALLBACK_ARGUMENT_COUNT = 8


class ProcessMemory:
    """See `calls.Memory`."""

    def __init__(self, pid: int) -> None:
        self.pid = pid

    def read(self, address: int, size: int) -> bytes:
        return read_memory(self.pid, address, size)

    def read_string(self, address: int) -> bytes:
        text = b""
        while b"\0" not in text:
            start = address + len(text)
            text += self.read(start, PAGE_SIZE - start % PAGE_SIZE)
        return text.partition(b"\0")[0]

    def write(self, address: int, data: bytes) -> None:
        write_memory(self.pid, address, data)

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

    def __init__(self, plane: Plane, cache: Cache, memory: ProcessMemory, address: int) -> None:
        self._plane, self._cache, self._address, self.memory = plane, cache, address, memory
        self._call = call = memory.read_structure(client.Call, address)
        self.rank, self.name, self.binding = (
            plane.engine.rank,
            cache.get_name(call.key),
            call.binding,
        )
        count = call.argument_count
        self.arguments: tuple[int, ...] = struct.unpack(
            f"<{count}q", memory.read(call.arguments, 8 * count)
        )
        self.stage, self.is_nested = call.handler_stage, call.key < 0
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

    def invalidate(self, handle: int) -> None:
        self._cache.invalidate(handle)

    def create_request(self, byte_count: int = 0) -> int:
        handle: int = create_request(self._plane, Communicator(0)).handle
        self.set_byte_count(handle, byte_count)
        return handle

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
        self.memory.write_word(client.Call, self._address, "result", error_code)

    def measure_scratch(self, outcome: Invoke | Callback) -> int:
        return len(self._encode_scratch(outcome, 0)[0]) + 1

    def write_callback(self, outcome: Invoke | Callback, run_call: int) -> None:
        """Set the call's callback, after the engine has allocated its scratch memory."""
        call = self.memory.read_structure(client.Call, self._address)
        scratch, arguments = self._encode_scratch(outcome, call.scratch)
        self.memory.write(call.scratch, scratch)
        call.state_size, call.scratch_size = len(outcome.state), len(outcome.scratch)
        call.handler_stage += 1
        call.callback = run_call if isinstance(outcome, Invoke) else outcome.function
        if len(arguments) > _CALLBACK_ARGUMENT_COUNT:
            raise ValueError(f"A callback has {len(arguments)} arguments.")
        for index, argument in enumerate(arguments):
            Int64Array(call.callback_arguments)[index] = argument
        self.memory.write(self._address, ctypes.string_at(int(call), _CALL_SIZE))

    def _encode_scratch(self, outcome: Invoke | Callback, address: int) -> tuple[bytes, list[int]]:
        """Return the memory for `address`, and the arguments of the callback."""
        memory = _pad_bytes(outcome.state)
        arguments = [
            address + len(memory) + item.offset if isinstance(item, Scratch) else item
            for item in outcome.arguments
        ]
        memory += _pad_bytes(outcome.scratch)
        if isinstance(outcome, Callback):
            return memory, arguments
        name, nested, nested_address = (
            outcome.name.encode(),
            client.Call.create(),
            address + len(memory),
        )
        nested.key, nested.binding = -1 - zlib.crc32(name), self.binding
        nested.arguments = Int64Array(nested_address + _CALL_SIZE)
        nested.argument_count, nested.name = len(arguments), nested.arguments + 8 * len(arguments)
        memory += ctypes.string_at(int(nested), _CALL_SIZE)
        return memory + struct.pack(f"<{len(arguments)}q", *arguments) + name + b"\0", [
            nested_address
        ]


def _pad_bytes(data: bytes) -> bytes:
    return bytes(data).ljust(round_up(len(data), _ALIGNMENT), b"\0")
