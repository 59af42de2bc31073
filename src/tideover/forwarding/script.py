"""The file that restorer.c maps: system calls for its loop, and the data that they refer to."""

import os
import struct
from collections.abc import Iterable

from tideover.forwarding.format import CHANNEL_ADDRESS, CONTROL_DESCRIPTOR
from tideover.support.libc import PAGE_SIZE, Call, create_memory_file

# As in restorer.c. No released image has memory here.
SCRIPT_ADDRESS = CHANNEL_ADDRESS + (1 << 35)
SCRIPT_DESCRIPTOR = CONTROL_DESCRIPTOR
_JUMP = -1


def pack_words(words: Iterable[int]) -> bytes:
    """Return `words` as 64-bit integers."""
    return b"".join(struct.pack("<Q", word % 2**64) for word in words)


class Script:
    """Its first page has the addresses of the calls and of the bridge's set-up, and the loop."""

    def __init__(self) -> None:
        self._data = bytearray(PAGE_SIZE)
        self._calls = bytearray()
        self._messages: dict[str, tuple[int, int]] = {}

    def add_data(self, data: bytes) -> int:
        """Return the address of `data`, which a zero byte follows."""
        address = SCRIPT_ADDRESS + len(self._data)
        self._data += data + bytes(8 - len(data) % 8)
        return address

    def add_call(self, call: Call, *arguments: int | bytes, expected: int = 0) -> None:
        """Any result but `expected` ends the process. Bytes are passed by their address."""
        if call.name not in self._messages:
            text = f"tideover: {call.name.lower()} failed in the restore of a released image\n"
            self._messages[call.name] = self.add_data(text.encode()), len(text)
        words = [self.add_data(item) if isinstance(item, bytes) else item for item in arguments]
        words += [0] * (6 - len(words))
        self._calls += pack_words((call, *words, expected, *self._messages[call.name]))

    def write_memory(self, address: int, data: bytes) -> None:
        """Copy `data` to writable memory."""
        offset, size = self.add_data(data) - SCRIPT_ADDRESS, len(data)
        self.add_call(Call.PREAD64, SCRIPT_DESCRIPTOR, address, size, offset, expected=size)

    def install(self, setup_address: int, stack_pointer: int, *call: int) -> None:
        """Create `SCRIPT_DESCRIPTOR`. The script ends in `call`: a function and two arguments."""
        calls = self.add_data(bytes(self._calls) + pack_words((_JUMP, stack_pointer, *call)))
        self._data[:24] = pack_words((calls, setup_address, len(self._data)))
        with open(create_memory_file("tideover-script"), "wb") as file:
            file.write(self._data)
            os.dup2(file.fileno(), SCRIPT_DESCRIPTOR)
