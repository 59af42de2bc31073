"""The supervisor's side of the ranks' receive logs. See journal/shadow-replay.md."""

import contextlib
import ctypes
import functools
import os
import socket
import struct
import time

from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane.replay import BUFFER_SIZE
from tideover.mpi.data_plane.state import Replay
from tideover.mpi.hosting.arena import create_structure
from tideover.mpi.hosting.events import EventSet
from tideover.mpi.hosting.process import Process
from tideover.native import heap
from tideover.protocol.steps import CALL_COUNT_INDEX, NO_LIMIT
from tideover.support.libc import PAGE_SIZE
from tideover.transport.engine import receive_log
from tideover.transport.engine.state import ReceiveLog, Word

_WORD = struct.Struct("<q")
_MAX_ARENA_SHARE = 0.25
# A shadow that has caught up asks all the time. This delay is then its lag.
_REQUEST_DELAY_SECONDS = 0.003
_RETRY_SECONDS = 0.001

_libc = ctypes.CDLL(None)


class LogSender:
    """The log of one rank, which starts while no thread is in its engine.

    The rank sends most of it. This class sends the rest when the shadow asks for it.
    """

    def __init__(self, process: Process, capacity_bytes: int) -> None:
        self.connection: socket.socket | None = None
        self._process = process
        process.arena.select()
        self._log = log = create_structure(ReceiveLog)
        log.capacity = min(capacity_bytes, int(process.arena.size * _MAX_ARENA_SHARE))
        log.write_block = log.send_block = block = receive_log.create_block()
        block.next, log.descriptor = block, -1
        _libc.pthread_spin_init(ctypes.c_void_p(log.lock), 1)
        process.plane.engine.log = log

    def connect(self, connection: socket.socket) -> None:
        """Take ownership of `connection`."""
        self.connection = connection
        with contextlib.suppress(OSError):
            connection.send(_WORD.pack(time.monotonic_ns()), receive_log.SEND_FLAGS)
        self._process.queue_notice(constants.LOG_NOTICE, self._log, 0, os.dup(connection.fileno()))

    def record_bytes(self, peer_rank: int, data: bytes) -> None:
        """Add what has been read for the parked rank."""
        word = len(data) << receive_log.SIZE_SHIFT | peer_rank << receive_log.RANK_SHIFT
        record = ctypes.create_string_buffer(_WORD.pack(word) + data)
        address = ctypes.addressof(record)
        self._process.arena.select()
        receive_log.append_record(self._log, address, address + _WORD.size, len(data))

    def finish(self) -> None:
        """Record no more. The shadow sees the end after the last record."""
        self._log.is_final = 1

    def send_records(self) -> bool:
        """Return False if this must be repeated without another request of the shadow."""
        log, lock = self._log, ctypes.c_void_p(self._log.lock)
        if self.connection is None:
            return True
        if _libc.pthread_spin_trylock(lock):
            return False
        try:
            log.next_send_time = 0  # If there is nothing to send now, no further request comes.
            is_final, end_count = log.is_final, log.written_count
            while log.sent_count < end_count:
                size = receive_log.find_unsent_bytes(log)
                address = log.send_block + _WORD.size + log.send_offset
                data = (ctypes.c_char * size).from_address(address)
                receive_log.count_sent_bytes(
                    log, self.connection.send(data, receive_log.SEND_FLAGS)
                )
            if is_final:
                self.connection.shutdown(socket.SHUT_WR)
        except OSError as error:
            return not (isinstance(error, BlockingIOError) and log.is_final)
        finally:
            _libc.pthread_spin_unlock(lock)
        return True

    def close(self) -> None:
        """The rank frees the log in its next call."""
        self.finish()
        if self.connection is not None:
            with self.connection, contextlib.suppress(OSError):
                self.connection.shutdown(socket.SHUT_RDWR)
        self._process.queue_notice(constants.LOG_END_NOTICE, self._log)


class GroupLog:
    """The logs of a group's ranks. No timer runs until a shadow has caught up.

    Attributes:
        senders: By rank.
    """

    def __init__(self, events: EventSet) -> None:
        self.senders: dict[int, LogSender] = {}
        self._events = events
        self._due_senders: set[LogSender] = set()

    def add_connection(self, rank: int, descriptor: int) -> None:
        """Take ownership of `descriptor`. It is closed unless the log of `rank` awaits it."""
        connection, sender = socket.socket(fileno=descriptor), self.senders.get(rank)
        if sender is None or sender.connection is not None:
            connection.close()
        else:
            sender.connect(connection)
            self._send_records(sender)

    def finish(self, rank: int) -> None:
        """End the log of `rank`, if it has one, and send the rest."""
        if sender := self.senders.get(rank):
            sender.finish()
            self._send_records(sender)

    def stop(self) -> None:
        """Discard all logs."""
        for sender in self.senders.values():
            if sender.connection is not None:
                self._events.unwatch(sender.connection.fileno())
            sender.close()
        self.senders.clear()
        self._due_senders.clear()

    def _send_records(self, sender: LogSender) -> None:
        if (connection := sender.connection) is None:
            return
        try:
            has_ended = not connection.recv(PAGE_SIZE, socket.MSG_DONTWAIT)
        except OSError as error:
            has_ended = not isinstance(error, BlockingIOError)
        if has_ended:
            sender.finish()
            self._events.unwatch(connection.fileno())
        elif sender.send_records():
            handler = functools.partial(self._delay_sender, sender, _REQUEST_DELAY_SECONDS)
            self._events.watch(connection.fileno(), handler)
        else:
            self._delay_sender(sender, _RETRY_SECONDS)

    def _delay_sender(self, sender: LogSender, seconds: float) -> None:
        assert sender.connection is not None
        self._events.unwatch(sender.connection.fileno())
        if not self._due_senders:
            self._events.set_timer(self._serve_due_senders, seconds)
        self._due_senders.add(sender)

    def _serve_due_senders(self) -> None:
        senders, self._due_senders = self._due_senders, set()
        for sender in senders:
            self._send_records(sender)


class LogReplayer:
    """Turns one restored rank, which has not yet run, into a shadow."""

    def __init__(self, process: Process, step: int) -> None:
        """The rank gets private step words, so that no limit stops it and no step is reported."""
        self._process = process
        process.arena.select()
        process.plane.step = Word(heap.allocate_zeros(_WORD.size * (CALL_COUNT_INDEX + 1)))
        process.plane.limit = create_structure(Word)
        process.plane.step.value, process.plane.limit.value = step, NO_LIMIT
        self._replay = replay = process.plane.replay = create_structure(Replay)
        replay.buffer = replay.start = replay.end = heap.allocate(BUFFER_SIZE)
        replay.descriptor = -1
        process.plane.engine.discards_sends = True

    @property
    def is_at_end(self) -> bool:
        """Whether the rank waits in the call that follows the log's last mark."""
        return self._replay.is_at_end

    def connect(self, descriptor: int) -> None:
        """Take ownership of `descriptor`, a connection that the original has just accepted."""
        self._replay.clock_offset = time.monotonic_ns()
        self._process.queue_notice(constants.REPLAY_NOTICE, 0, 0, descriptor)

    def measure_lag(self) -> float | None:
        """Return how many seconds after the original the rank has passed its last mark.

        A rank that is overdue at the next mark has at least that delay.
        """
        replay = self._replay
        if not replay.has_lag:
            return None
        lag, mark_time = replay.lag, replay.mark_time
        if mark_time:
            lag = max(lag, time.monotonic_ns() - replay.clock_offset - mark_time)
        return max(lag, 0) / 1e9
