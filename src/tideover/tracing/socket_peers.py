"""Keeps the names and the peer's credentials of restored Unix connections.

The supervisor creates those connections, and cannot give one the name of a removed file.
"""

import contextlib
import os
import socket
import stat
import struct
from collections.abc import Iterable, Mapping
from ctypes import c_uint32, create_string_buffer, pointer

from tideover.support.libc import Call, call_kernel, read_file_identity, read_memory, write_memory
from tideover.tracing.arch import Registers
from tideover.tracing.tracee import ExitHandler
from tideover.tracing.transfers import open_socket

# The arguments between the descriptor and the output. getsockopt is observed only for this option.
PEER_CALLS: dict[int, tuple[int, ...]] = {
    Call.GETSOCKNAME: (),
    Call.GETPEERNAME: (),
    Call.GETSOCKOPT: (socket.SOL_SOCKET, socket.SO_PEERCRED),
}
SavedPeers = list[tuple[int, int, dict[int, bytes]]]  # A pid, a descriptor and each call's output.
_MAX_OUTPUT_BYTES = 128
_LENGTH = struct.Struct("I")


class SocketPeers:
    def __init__(self) -> None:
        self._outputs: dict[int, dict[int, bytes]] = {}  # By the socket's inode.

    def save(self, descriptors: Mapping[int, Iterable[int]]) -> SavedPeers:
        saved = []
        for pid, numbers in descriptors.items():
            for number in numbers:
                if read_file_identity(b"/proc/%d/fd/%d" % (pid, number)).file_type != stat.S_IFSOCK:
                    continue
                # It fails for a socket without a connection.
                with contextlib.suppress(OSError), open_socket(pid, number) as connection:
                    if connection.family == socket.AF_UNIX and connection.type != socket.SOCK_DGRAM:
                        outputs = self._outputs.get(os.fstat(connection.fileno()).st_ino)
                        saved.append((pid, number, outputs or _read_outputs(connection)))
        return saved

    def restore(self, saved: SavedPeers) -> None:
        self._outputs = {}
        for pid, number, outputs in saved:
            with contextlib.suppress(OSError):  # The image omits the runtime's descriptors.
                self._outputs[_read_inode(pid, number)] = outputs

    def create_exit_handler(self, tid: int, registers: Registers) -> ExitHandler | None:
        """Return what replaces the output of a call of `PEER_CALLS` on a restored connection."""
        number = registers.call_number
        address, length_address = registers.arguments[1 + len(PEER_CALLS[number]) :][:2]
        try:
            output = self._outputs[_read_inode(tid, registers.get_int_argument(0))][number]
            (capacity,) = _LENGTH.unpack(read_memory(tid, length_address, _LENGTH.size))
        except (KeyError, OSError):
            return None

        def replace_output(registers: Registers) -> int:
            if registers.result == 0:
                write_memory(tid, address, output[:capacity])
                if number != Call.GETSOCKOPT:
                    write_memory(tid, length_address, _LENGTH.pack(len(output)))
            return registers.result

        return replace_output


def _read_inode(pid: int, number: int) -> int:
    return read_file_identity(b"/proc/%d/fd/%d" % (pid, number)).inode


def _read_outputs(connection: socket.socket) -> dict[int, bytes]:
    outputs = {}
    for number, arguments in PEER_CALLS.items():
        buffer, length = create_string_buffer(_MAX_OUTPUT_BYTES), c_uint32(_MAX_OUTPUT_BYTES)
        call_kernel(number, connection.fileno(), *arguments, buffer, pointer(length))
        outputs[number] = buffer.raw[: length.value]
    return outputs
