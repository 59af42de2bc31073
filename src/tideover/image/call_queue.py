"""The system calls of a restore, which all processes execute at once, and their descriptors."""

import contextlib
import errno
import fcntl
import itertools
import os
import resource
import socket
import struct
import time
from collections.abc import Iterable, Sequence

from tideover.support.channel import MAX_DESCRIPTOR_COUNT
from tideover.support.libc import Call, copy_descriptor
from tideover.tracing.batch import MAX_DATA_BYTES, CallBatch
from tideover.tracing.stopped import StoppedProcess, StoppedThread, run_batches

_MAX_QUEUED_MESSAGE_COUNT = 32  # A socket buffer is small.
_SEND_TIMEOUT_SECONDS, _SEND_RETRY_SECONDS = 60.0, 0.005
_MESSAGE_HEADER = struct.Struct("7Q")  # struct msghdr
_MAX_DESCRIPTOR = 0xFFFF_FFFF

Entry = tuple[int, int, bool]  # A number in a process, the supervisor's descriptor, close-on-exec.


class CallQueue(contextlib.ExitStack):
    """Calls take effect in order within each process, at the latest in the next `run`.

    Each process receives descriptors on a socket, its channel.
    """

    def __init__(self) -> None:
        super().__init__()
        self._channel_numbers: dict[StoppedProcess, int] = {}
        self._used_numbers: dict[StoppedProcess, set[int]] = {}
        # The user's descriptors in flight must stay below RLIMIT_NOFILE.
        self._max_descriptor_count = min(512, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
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

    def open_channels(self, processes: Sequence[StoppedProcess], number: int) -> None:
        """Close all descriptors of `processes`, and give each a channel as descriptor `number`."""
        for process in processes:
            self._channel_numbers[process] = number
            batch = self.get_batch(process.leader)
            batch.add_call(Call.CLOSE_RANGE, 0, _MAX_DESCRIPTOR, 0)
            batch.add_call(Call.SOCKETPAIR, socket.AF_UNIX, socket.SOCK_SEQPACKET, 0, bytes(8))
            batch.add_call(Call.DUP3, 0, number, 0)
        self.run()
        for process in processes:
            descriptor = copy_descriptor(process.pid, 1)
            sender = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET, 0, descriptor)
            self._senders[process] = self.enter_context(sender)

    def move_channel(self, thread: StoppedThread, number: int) -> None:
        """Leave the process of `thread` with only its channel, as descriptor `number`."""
        self.replace_descriptors(thread, [])
        if number != (former_number := self._channel_numbers[thread.process]):
            self.get_batch(thread).add_call(Call.DUP3, former_number, number, 0)
            self.close_channel(thread)
        self._channel_numbers[thread.process], self._used_numbers[thread.process] = number, {number}

    def close_channel(self, thread: StoppedThread) -> None:
        self.get_batch(thread).add_call(Call.CLOSE, self._channel_numbers[thread.process])

    def replace_descriptors(self, thread: StoppedThread, entries: Iterable[Entry]) -> None:
        """Leave the process of `thread` with its channel and `entries`, which the caller keeps."""
        batch, channel_number = self.get_batch(thread), self._channel_numbers[thread.process]
        batch.add_call(Call.CLOSE_RANGE, 0, channel_number - 1, 0)
        self._used_numbers[thread.process] = {channel_number}
        self.add_descriptors(thread, entries)

    def add_descriptors(self, thread: StoppedThread, entries: Iterable[Entry]) -> None:
        """Give the process `entries` at free numbers. This needs no further free number."""
        ordered, used_numbers = sorted(entries), self._used_numbers[thread.process]
        for first in range(0, len(ordered), MAX_DESCRIPTOR_COUNT):
            part = ordered[first : first + MAX_DESCRIPTOR_COUNT]
            self._send_descriptors(thread, [descriptor for _, descriptor, _ in part])
        free_numbers = itertools.filterfalse(used_numbers.__contains__, itertools.count())
        arrivals = list(zip(ordered, free_numbers, strict=False))
        assert used_numbers.isdisjoint(number for number, _, _ in ordered)
        used_numbers.update(number for number, _, _ in ordered)
        batch = self.get_batch(thread)
        # Each has arrived at the lowest free number, which is not above its own.
        for (number, _, is_close_on_exec), arrival in reversed(arrivals):
            if number != arrival:
                batch.add_call(Call.DUP3, arrival, number, os.O_CLOEXEC * is_close_on_exec)
                batch.add_call(Call.CLOSE, arrival)
            elif is_close_on_exec:
                batch.add_call(Call.FCNTL, number, fcntl.F_SETFD, fcntl.FD_CLOEXEC)

    def _send_rights(self, process: StoppedProcess, descriptors: list[int]) -> None:
        """The user's other processes, such as another node's restore, share the limit in flight."""
        deadline = time.monotonic() + _SEND_TIMEOUT_SECONDS
        while True:
            try:
                socket.send_fds(self._senders[process], [b"\0"], descriptors)
                return
            except OSError as error:
                if error.errno != errno.ETOOMANYREFS or time.monotonic() > deadline:
                    raise
            self.run()
            time.sleep(_SEND_RETRY_SECONDS)

    def _send_descriptors(self, thread: StoppedThread, descriptors: list[int]) -> None:
        process = thread.process
        if (
            self._descriptor_count + len(descriptors) > self._max_descriptor_count
            or self._message_counts.get(process) == _MAX_QUEUED_MESSAGE_COUNT
        ):
            self.run()
        self._send_rights(process, descriptors)
        self._descriptor_count += len(descriptors)
        self._message_counts[process] = self._message_counts.get(process, 0) + 1
        batch, control_bytes = self.get_batch(thread), socket.CMSG_LEN(4 * len(descriptors))
        control_address = batch.add_data(bytes(control_bytes))
        header = _MESSAGE_HEADER.pack(0, 0, 0, 0, control_address, control_bytes, 0)
        batch.add_call(Call.RECVMSG, self._channel_numbers[process], header, socket.MSG_DONTWAIT)
