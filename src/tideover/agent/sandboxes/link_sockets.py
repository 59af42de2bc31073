"""Keeps an instance's rank sockets open, with a bounded number of the agent's descriptors."""

import itertools
import signal
import socket
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Collection
from typing import NamedTuple

from tideover.connections.partition import Partition
from tideover.support import socket_holder
from tideover.support.channel import create_socket_pair
from tideover.support.limits import get_descriptor_limit
from tideover.support.notice_signals import NOTICE_SIGNALS
from tideover.support.socket_holder import ByteCounts, HeldSocket, HolderLink
from tideover.support.tasks import run_in_thread

# Beyond this many sockets, their counts are reused for a multiple of the time of their reading.
_MAX_FRESH_SOCKET_COUNT = 1000
_COUNTING_PERIOD_FACTOR = 10

_socket_ids = itertools.count()


class _Connection(NamedTuple):
    socket: socket.socket | HeldSocket
    rank: int
    is_initiator: bool


class LinkSockets:
    """The first `local_capacity` sockets stay in this process, and the others go to holders.

    The supervisor does the same, and releases the sockets of the holders.
    """

    def __init__(
        self,
        local_capacity: int,
        partition: Partition,
        announce_holder: Callable[[socket.socket], None],
    ) -> None:
        """`announce_holder` gets the supervisor's channel to a holder, which is used from then."""
        self._local_capacity, self._local_count = local_capacity, 0
        self._partition, self._announce_holder = partition, announce_holder
        self._connections: dict[int, list[_Connection]] = defaultdict(list)  # By peer group.
        self._held_counts: dict[HolderLink, int] = {}
        # No number is reused, since the supervisor may release a socket much later.
        self._newest_holder: HolderLink | None = None
        self._free_count = 0
        self._byte_counts: dict[socket.socket | HeldSocket, ByteCounts] | None = None
        self._counted_at = self._counting_seconds = 0.0
        self._has_grown = False

    @property
    def groups(self) -> Collection[int]:
        """The peer groups that have a connection."""
        return self._connections.keys()

    def add_socket(
        self, connection: socket.socket, group: int, rank: int, *, is_initiator: bool
    ) -> int | None:
        """Take ownership of `connection`. If the newest holder has taken it, return its id."""
        self._byte_counts, self._has_grown = None, True
        if self._local_count < self._local_capacity:
            self._local_count += 1
            self._connections[group].append(_Connection(connection, rank, is_initiator))
            return None
        with connection:
            if self._newest_holder not in self._held_counts or not self._free_count:
                self._start_holder()
            holder = self._newest_holder
            assert holder is not None
            holder.add_socket(socket_id := next(_socket_ids), connection)
        self._free_count -= 1
        self._held_counts[holder] += 1
        self._partition.add(held := HeldSocket(holder, socket_id))
        self._connections[group].append(_Connection(held, rank, is_initiator))
        return socket_id

    def close_groups(self, groups: Collection[int]) -> None:
        """Close the connections to `groups`, and the channel of each holder that has no other."""
        self._byte_counts = None
        for group in list(groups):
            for connection, _, _ in self._connections.pop(group, ()):
                if isinstance(connection, HeldSocket):
                    self._held_counts[connection.holder] -= 1
                    self._partition.discard(connection)
                else:
                    self._local_count -= 1
                    connection.close()
        for holder in [holder for holder, count in self._held_counts.items() if not count]:
            del self._held_counts[holder]
            holder.channel.close()

    def count_bytes(
        self, inactive_ranks: Collection[int], timeout_seconds: float
    ) -> dict[int, list[int]] | None:
        """Return by group the bytes that were written, have arrived, are unread, and stay unread.

        Very many sockets would starve the event loop. So their reading is reused for up to a
        quarter of `timeout_seconds`, and the result is None if one was added since the last call.
        Raise `OSError` if the kernel has no counts.
        """
        has_grown, self._has_grown = self._has_grown, False
        is_large = sum(map(len, self._connections.values())) > _MAX_FRESH_SOCKET_COUNT
        if is_large and has_grown:
            return None
        now = time.monotonic()
        if (
            self._byte_counts is None
            or not is_large
            or now - self._counted_at
            >= min(_COUNTING_PERIOD_FACTOR * self._counting_seconds, timeout_seconds / 4)
        ):
            self._byte_counts = self._read_byte_counts()
            self._counted_at = time.monotonic()
            self._counting_seconds = self._counted_at - now
        totals = {}
        for group, connections in self._connections.items():
            total = totals[group] = [0] * 4
            for connection, rank, is_initiator in connections:
                written_bytes, received_bytes, unread_bytes = self._byte_counts[connection]
                # Linux counts only the initiator's SYN as an acknowledged byte.
                total[0] += written_bytes - is_initiator
                total[1] += received_bytes
                total[2] += unread_bytes
                total[3] += unread_bytes * (rank in inactive_ranks)
        return totals

    def _read_byte_counts(self) -> dict[socket.socket | HeldSocket, ByteCounts]:
        counts: dict[socket.socket | HeldSocket, ByteCounts] = {}
        held_sockets: dict[HolderLink, list[HeldSocket]] = defaultdict(list)
        for connection, _, _ in itertools.chain(*self._connections.values()):
            if isinstance(connection, HeldSocket):
                held_sockets[connection.holder].append(connection)
            else:
                counts[connection] = socket_holder.count_bytes(connection)
        for holder, sockets in held_sockets.items():
            rows = holder.count_bytes([item.socket_id for item in sockets])
            counts.update(zip(sockets, rows, strict=True))
        return counts

    def _start_holder(self) -> None:
        (agent_end, first_end), (supervisor_end, second_end) = (
            create_socket_pair() for _ in range(2)
        )
        descriptors = first_end.fileno(), second_end.fileno()
        command = [sys.executable, "-P", "-m", socket_holder.__name__, *map(str, descriptors)]
        # A scheduler sends these to all of a node's processes.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, (*NOTICE_SIGNALS, signal.SIGINT))
        with first_end, second_end, supervisor_end:
            try:
                process = subprocess.Popen(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.DEVNULL,
                    pass_fds=descriptors,
                )
            finally:
                signal.pthread_sigmask(signal.SIG_SETMASK, mask)
            run_in_thread(process.wait)
            self._announce_holder(supervisor_end)
        self._newest_holder = HolderLink(agent_end)
        self._held_counts[self._newest_holder] = 0
        self._free_count = get_descriptor_limit() - socket_holder.RESERVED_DESCRIPTOR_COUNT
