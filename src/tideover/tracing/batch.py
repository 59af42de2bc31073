"""System calls that a stopped thread executes without a stop between them."""

from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import PAGE_SIZE, Call

# One page of code, then the table of calls, then their data.
_CONTROL_END = RUNTIME_ADDRESSES.stop - (1 << 30)
CONTROL_ADDRESSES = range(_CONTROL_END - (16 << 20), _CONTROL_END)
TABLE_ADDRESS = CONTROL_ADDRESSES.start + PAGE_SIZE
DATA_ADDRESS = CONTROL_ADDRESSES.start + (1 << 20)
MAX_CALL_COUNT = 4096
# Ends a table. Linux does not implement it, and the seccomp filter reports it to the tracer.
END_CALL = Call.TUXCALL


class CallBatch:
    """A list of calls, and the memory to which their arguments point.

    Attributes:
        results: After `StoppedThread.run_batch`, each result, or the negated error number.
    """

    def __init__(self) -> None:
        self.calls: list[tuple[int, ...]] = []
        self.data = bytearray()
        self.results: list[int] = []

    def add_data(self, data: bytes | bytearray | memoryview) -> int:
        """Return the address that `data` has in the thread. A zero byte follows it."""
        address = DATA_ADDRESS + len(self.data)
        if address + len(data) + 8 > CONTROL_ADDRESSES.stop:
            raise ValueError(f"a batch with {len(self.data)} bytes cannot take {len(data)} more")
        self.data += data
        self.data += bytes(8 - len(data) % 8)
        return address

    def add_call(self, number: int, *arguments: int | bytes) -> int:
        """Return the call's index in `results`. An argument of bytes is passed by address."""
        values = [self.add_data(item) if isinstance(item, bytes) else item for item in arguments]
        self.calls.append((number, *values, *(0,) * (6 - len(values))))
        return len(self.calls) - 1

    def get_data(self, address: int, size: int) -> bytes:
        """Return `size` bytes at an `address` from `add_data`, as the calls have left them."""
        return bytes(self.data[address - DATA_ADDRESS : address - DATA_ADDRESS + size])
