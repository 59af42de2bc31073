"""Gives the supervisor's descriptors to the processes that a restore has created."""

import contextlib
import fcntl
import os
import socket
import struct
from collections.abc import Iterable

from tideover.image.errors import RestoreError
from tideover.support.libc import Call
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedThread

_MAX_QUEUED_MESSAGE_COUNT = 32  # They fit in any socket buffer.
_MESSAGE_HEADER = struct.Struct("7Q")  # struct msghdr
_MAX_DESCRIPTOR = 0xFFFF_FFFF


class DescriptorChannel(contextlib.ExitStack):
    """A socket that every new process inherits, at a `number` of `minimum_number` or more."""

    def __init__(self, minimum_number: int) -> None:
        super().__init__()
        self._sender, receiver = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.enter_context(self._sender)
        with receiver:
            self.number = fcntl.fcntl(receiver, fcntl.F_DUPFD, minimum_number)
        self.callback(os.close, self.number)
        self._minimum_number = minimum_number

    def replace_descriptors(
        self, thread: StoppedThread, entries: Iterable[tuple[int, int, bool]]
    ) -> None:
        """Leave the process of `thread` with the channel and `entries`.

        An entry has a number in that process, a descriptor of the supervisor, and close-on-exec.
        """
        batch = CallBatch()
        batch.add_call(Call.CLOSE_RANGE, 0, self.number - 1, 0)
        batch.add_call(Call.CLOSE_RANGE, self.number + 1, _MAX_DESCRIPTOR, 0)
        free_number = 0  # The lowest, which a received descriptor gets.
        for count, (number, descriptor, is_close_on_exec) in enumerate(sorted(entries), 1):
            if number >= self._minimum_number:
                raise RestoreError(
                    f"the program uses descriptor {number}, and this node reserves those from"
                    f" {self._minimum_number}; raise `ulimit -Hn`"
                )
            socket.send_fds(self._sender, [b"\0"], [descriptor])
            self._add_receive_call(batch, is_close_on_exec)
            if number == free_number:
                free_number += 1
            else:
                batch.add_call(Call.DUP3, free_number, number, os.O_CLOEXEC * is_close_on_exec)
                batch.add_call(Call.CLOSE, free_number)
            if count % _MAX_QUEUED_MESSAGE_COUNT == 0:
                thread.run_batch(batch)
                batch = CallBatch()
        thread.run_batch(batch)

    def close_in_process(self, thread: StoppedThread) -> None:
        thread.run_system_call(Call.CLOSE, self.number)

    def _add_receive_call(self, batch: CallBatch, is_close_on_exec: bool) -> None:
        control_bytes = socket.CMSG_LEN(4)
        control_address = batch.add_data(bytes(control_bytes))
        header = _MESSAGE_HEADER.pack(0, 0, 0, 0, control_address, control_bytes, 0)
        flags = socket.MSG_DONTWAIT | (socket.MSG_CMSG_CLOEXEC if is_close_on_exec else 0)
        batch.add_call(Call.RECVMSG, self.number, header, flags)
