"""System calls and native functions that a stopped thread executes without a stop between them."""

import struct
from collections.abc import Callable

from tideover.paging.library import get_code_offset
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import PAGE_SIZE, Call

# One page of code, the paging library, the table of calls, their data, and the threads' stacks.
_CONTROL_END = RUNTIME_ADDRESSES.stop - (1 << 30)
CONTROL_ADDRESSES = range(_CONTROL_END - (16 << 20), _CONTROL_END)
LIBRARY_ADDRESS = CONTROL_ADDRESSES.start + PAGE_SIZE
TABLE_ADDRESS = CONTROL_ADDRESSES.start + (512 << 10)
DATA_ADDRESS = CONTROL_ADDRESSES.start + (1 << 20)
STACK_BYTES, STACK_COUNT = 32 << 10, 64
MAX_DATA_BYTES = CONTROL_ADDRESSES.stop - STACK_BYTES * STACK_COUNT - DATA_ADDRESS
MAX_CALL_COUNT = 4096
RECORD = struct.Struct("8Q")  # A call's number, its six arguments and its result.
# Ends a table. Linux does not implement it, and the seccomp filter reports it to the tracer.
END_CALL = Call.NFSSERVCTL
_PARTIAL_RECORDS = [struct.Struct(f"{1 + count}Q{8 * (7 - count)}x") for count in range(7)]
_ALL_BITS = (1 << 64) - 1


class CallBatch:
    """A list of calls, and the memory to which their arguments point.

    Attributes:
        table: The `RECORD` of each call.
        results: After the batch has run, each result, or the negated error number.
    """

    def __init__(self) -> None:
        self.table, self.data = bytearray(), bytearray()
        self.results: list[int] = []
        self.has_function_calls = False
        self.optional_indices: set[int] = set()

    def copy(self) -> "CallBatch":
        """Return a batch with the same calls and data, for another thread."""
        batch = CallBatch()
        batch.table, batch.data = self.table.copy(), self.data.copy()
        batch.has_function_calls = self.has_function_calls
        batch.optional_indices = self.optional_indices.copy()
        return batch

    def add_data(self, data: bytes | bytearray | memoryview) -> int:
        """Return the address that `data` has in the thread. A zero byte follows it."""
        address = DATA_ADDRESS + len(self.data)
        if len(self.data) + len(data) + 8 > MAX_DATA_BYTES:
            raise ValueError(f"a batch with {len(self.data)} bytes cannot take {len(data)} more")
        self.data += data
        self.data += bytes(8 - len(data) % 8)
        return address

    def add_call(self, number: int, *arguments: int | bytes) -> int:
        """Return the call's index in `results`. An argument of bytes is passed by address."""
        values = [
            self.add_data(item) if isinstance(item, bytes) else item & _ALL_BITS
            for item in arguments
        ]
        self.table += _PARTIAL_RECORDS[len(values)].pack(number, *values)
        return len(self.table) // RECORD.size - 1

    def add_optional_call(self, number: int, *arguments: int | bytes) -> None:
        """Like `add_call`, for a call whose failure is no error."""
        self.optional_indices.add(self.add_call(number, *arguments))

    def add_function_call(self, function: Callable[..., int], *arguments: int | bytes) -> int:
        """Like `add_call`, for a callback of the paging library. It has `STACK_BYTES` of stack."""
        self.has_function_calls = True
        return self.add_call(LIBRARY_ADDRESS + get_code_offset(function), *arguments)

    def get_data(self, address: int, size: int) -> bytes:
        """Return `size` bytes at an `address` from `add_data`, as the calls have left them."""
        return bytes(self.data[address - DATA_ADDRESS : address - DATA_ADDRESS + size])
