"""The system calls of a restore, which all processes execute at once, and their descriptors."""

import contextlib
import fcntl
import os
import socket
import struct
from collections.abc import Iterable, Sequence

from tideover.image.errors import RestoreError
from tideover.support.channel import MAX_DESCRIPTOR_COUNT
from tideover.support.libc import Call, copy_descriptor
from tideover.tracing.batch import MAX_DATA_BYTES, CallBatch
from tideover.tracing.stopped import StoppedProcess, StoppedThread, run_batches

# The user's descriptors in flight must stay below RLIMIT_NOFILE, and a socket buffer is small.
_MAX_QUEUED_DESCRIPTOR_COUNT, _MAX_QUEUED_MESSAGE_COUNT = 512, 32
_MESSAGE_HEADER = struct.Struct("7Q")  # struct msghdr
_MAX_DESCRIPTOR = 0xFFFF_FFFF

Entry = tuple[int, int, bool]  # A number in a process, the supervisor's descriptor, close-on-exec.


class CallQueue(contextlib.ExitStack):
    """Calls take effect in order within each process, at the latest in the next `run`.

    Each process receives descriptors on a socket with the number `channel_number`.
    """

    def __init__(self, channel_number: int) -> None:
        super().__init__()
        self._channel_number = channel_number
        self._batches: dict[StoppedProcess, list[tuple[StoppedThread, CallBatch]]] = {}
        self._senders: dict[StoppedProcess, socket.socket] = {}
        self._message_counts: dict[StoppedProcess, int] = {}
        self._descriptor_count = 0

    def get_batch(self, thread: StoppedThread) -> CallBatch:
        """Return the batch for the next calls of `thread`. Any other method can finish it."""
        batches = self._batches.setdefault(thread.process, [])
        if (
            not batches
            or batches[-1][0] is not thread
            or len(batches[-1][1].data) > MAX_DATA_BYTES // 8
        ):
            batches.append((thread, CallBatch()))
        return batches[-1][1]

    def run(self) -> None:
        """Execute the queued calls, and raise `OSError` if one that is not optional fails."""
        queues, self._batches = self._batches.values(), {}
        self._message_counts, self._descriptor_count = {}, 0
        run_batches(pair for queue in queues for pair in queue if pair[1].table)

    def open_channels(self, processes: Sequence[StoppedProcess]) -> None:
        """Close all descriptors of `processes`, and give each its socket."""
        for process in processes:
            batch = self.get_batch(process.leader)
            batch.add_call(Call.CLOSE_RANGE, 0, _MAX_DESCRIPTOR, 0)
            batch.add_call(Call.SOCKETPAIR, socket.AF_UNIX, socket.SOCK_SEQPACKET, 0, bytes(8))
            batch.add_call(Call.DUP3, 0, self._channel_number, 0)
        self.run()
        for process in processes:
            descriptor = copy_descriptor(process.pid, 1)
            sender = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET, 0, descriptor)
            self._senders[process] = self.enter_context(sender)

    def close_channel(self, thread: StoppedThread) -> None:
        self.get_batch(thread).add_call(Call.CLOSE, self._channel_number)

    def replace_descriptors(self, thread: StoppedThread, entries: Iterable[Entry]) -> None:
        """Leave the process of `thread` with its socket and `entries`, which the caller keeps."""
        ordered = sorted(entries)
        if ordered and ordered[-1][0] >= self._channel_number:
            raise RestoreError(
                f"the program uses descriptor {ordered[-1][0]}, and this node reserves those from"
                f" {self._channel_number}; raise `ulimit -Hn`"
            )
        self.get_batch(thread).add_call(Call.CLOSE_RANGE, 0, self._channel_number - 1, 0)
        for first in range(0, len(ordered), MAX_DESCRIPTOR_COUNT):
            part = ordered[first : first + MAX_DESCRIPTOR_COUNT]
            self._send_descriptors(thread, [descriptor for _, descriptor, _ in part])
        batch = self.get_batch(thread)
        # Each has arrived as its index, which is not above its number.
        for index, (number, _, is_close_on_exec) in reversed(list(enumerate(ordered))):
            if number != index:
                batch.add_call(Call.DUP3, index, number, os.O_CLOEXEC * is_close_on_exec)
                batch.add_call(Call.CLOSE, index)
            elif is_close_on_exec:
                batch.add_call(Call.FCNTL, number, fcntl.F_SETFD, fcntl.FD_CLOEXEC)

    def _send_descriptors(self, thread: StoppedThread, descriptors: list[int]) -> None:
        process = thread.process
        if (
            self._descriptor_count + len(descriptors) > _MAX_QUEUED_DESCRIPTOR_COUNT
            or self._message_counts.get(process) == _MAX_QUEUED_MESSAGE_COUNT
        ):
            self.run()
        self._descriptor_count += len(descriptors)
        self._message_counts[process] = self._message_counts.get(process, 0) + 1
        socket.send_fds(self._senders[process], [b"\0"], descriptors)
        batch, control_bytes = self.get_batch(thread), socket.CMSG_LEN(4 * len(descriptors))
        control_address = batch.add_data(bytes(control_bytes))
        header = _MESSAGE_HEADER.pack(0, 0, 0, 0, control_address, control_bytes, 0)
        batch.add_call(Call.RECVMSG, self._channel_number, header, socket.MSG_DONTWAIT)
