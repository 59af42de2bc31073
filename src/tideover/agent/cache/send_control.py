"""Paces the streams that send bundles, and lets them compress pages with idle CPU time.

Neither may cost the ranks a step's time. See journal/replication-tail.md.
"""

import asyncio
import contextlib
import ipaddress
import math
import os
import socket
import struct
import time
from collections.abc import Iterator
from typing import NamedTuple

from tideover.agent.cache.cores import RankCores
from tideover.agent.cache.pacing import Pacer
from tideover.paging.kernel.page_streams import MIN_BACKLOG_BYTES, Stream
from tideover.support import procfs
from tideover.support.tasks import Tasks

# A delay counts if all samples of an interval have it, and so not a pause of either machine.
SAMPLE_SECONDS, INTERVAL_SECONDS = 0.025, 0.09
MIN_IDLE_SHARE = 0.15
_SO_MAX_PACING_RATE, _UNLIMITED_RATE = 47, 0xFFFF_FFFF  # See socket(7) and tc-fq(8).
_TCP_INFO = struct.Struct("68xI48xQ16xII")  # The fields of `TcpSample` in `struct tcp_info`.
_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class TcpSample(NamedTuple):
    """The kernel's state of a connection. The round trip is smoothed."""

    round_trip_microseconds: int
    acknowledged_bytes: int
    unsent_bytes: int
    min_round_trip_microseconds: int


def read_tcp_sample(connection: socket.socket) -> TcpSample:
    """Raise `OSError` if the connection is closed."""
    data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return TcpSample(*_TCP_INFO.unpack(data.ljust(_TCP_INFO.size, b"\0")))


def get_remote_host(connection: socket.socket) -> str | None:
    """Return the peer's address, or None if the connection crosses no link."""
    if connection.family not in (socket.AF_INET, socket.AF_INET6):
        return None
    host: str = connection.getpeername()[0]
    is_local = host == connection.getsockname()[0] or ipaddress.ip_address(host).is_loopback
    return None if is_local else host


class _Path:
    """The streams to one peer.

    Attributes:
        acknowledged_bytes: By connection, as of the last sample.
    """

    def __init__(self) -> None:
        self.acknowledged_bytes: dict[socket.socket, int] = {}
        self._pacer, self._stream_rate = Pacer(), _UNLIMITED_RATE
        self._min_round_trip_microseconds = math.inf
        self._start_interval()

    def add_sample(self, *, is_urgent: bool) -> None:
        """Measure the streams, and divide the rate among those that have bytes to send."""
        active_count = 0
        for connection, previous_bytes in self.acknowledged_bytes.items():
            sample = read_tcp_sample(connection)
            self.acknowledged_bytes[connection] = sample.acknowledged_bytes
            active_count += bool(sample.unsent_bytes)
            if sample.acknowledged_bytes > previous_bytes:  # Else its round trip is outdated.
                self._delivered_bytes += sample.acknowledged_bytes - previous_bytes
                self._round_trips.append(sample.round_trip_microseconds)
                self._min_round_trip_microseconds = min(
                    self._min_round_trip_microseconds, sample.min_round_trip_microseconds
                )
        seconds = time.monotonic() - self._started_at
        if is_urgent:
            self._pacer = Pacer()
            self._start_interval()
        elif seconds >= INTERVAL_SECONDS and self._round_trips:
            delay_seconds = (min(self._round_trips) - self._min_round_trip_microseconds) / 1e6
            self._pacer.update_rate(seconds, self._delivered_bytes / seconds, delay_seconds)
            self._start_interval()
        rate = (self._pacer.rate or math.inf) / max(1, active_count)
        self._set_stream_rate(math.ceil(min(rate, _UNLIMITED_RATE)))

    def _set_stream_rate(self, rate: int) -> None:
        for connection in self.acknowledged_bytes if rate != self._stream_rate else ():
            connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, struct.pack("I", rate))
        self._stream_rate = rate

    def _start_interval(self) -> None:
        self._started_at, self._delivered_bytes = time.monotonic(), 0
        self._round_trips: list[int] = []


class SendControl:
    """Runs only while there is a stream to another machine.

    Attributes:
        is_urgent: No rank of this node runs, or the node departs. A copy then takes what it can.
    """

    def __init__(self, cores: RankCores, tasks: Tasks) -> None:
        self.is_urgent = False
        self._cores, self._tasks = cores, tasks
        self._paths: dict[str, _Path] = {}
        self._streams: set[Stream] = set()
        self._is_running = False

    @contextlib.contextmanager
    def control_stream(self, connection: socket.socket, stream: Stream) -> Iterator[None]:
        """Control the stream during the block, in which `connection` stays open."""
        if (host := get_remote_host(connection)) is None:
            yield
            return
        path = self._paths.setdefault(host, _Path())
        path.acknowledged_bytes[connection] = 0
        self._streams.add(stream)
        if not self._is_running:
            self._is_running = True
            self._tasks.start(self._control_streams())
        try:
            yield
        finally:
            self._streams.remove(stream)
            del path.acknowledged_bytes[connection]
            if not path.acknowledged_bytes:
                del self._paths[host]

    async def _control_streams(self) -> None:
        idle_seconds, start_time = read_idle_seconds(), time.monotonic()
        while self._paths:
            for _ in range(round(INTERVAL_SECONDS / SAMPLE_SECONDS)):
                await asyncio.sleep(SAMPLE_SECONDS)
                for path in self._paths.values():
                    path.add_sample(is_urgent=self.is_urgent)
            previous, idle_seconds, now = idle_seconds, read_idle_seconds(), time.monotonic()
            shares = {
                cpu: (idle_seconds[cpu] - previous[cpu]) / (now - start_time)
                for cpu in idle_seconds.keys() & previous.keys()
            }
            start_time, may_compress = now, self.is_urgent or self._has_idle_time(shares)
            for stream in self._streams:
                stream.min_backlog_bytes = MIN_BACKLOG_BYTES if may_compress else -1
        self._is_running = False

    def _has_idle_time(self, idle_shares: dict[int, float]) -> bool:
        """Streams that are bound to the ranks' cores need it on each of those."""
        if cpus := self._cores.list_cpus():
            return min(idle_shares.get(cpu, 0.0) for cpu in cpus) >= MIN_IDLE_SHARE
        return max(idle_shares.values(), default=0.0) >= MIN_IDLE_SHARE


def read_idle_seconds() -> dict[int, float]:
    """Return the idle time of each CPU of this node, with waits for a disk. See proc_stat(5)."""
    cpus, idle_seconds = os.sched_getaffinity(os.getpid()), {}
    for line in procfs.read_file("/proc/stat").splitlines()[1:]:
        if not line.startswith(b"cpu"):
            break
        cpu, _, _, _, idle_ticks, wait_ticks, _ = line[3:].split(maxsplit=6)
        if int(cpu) in cpus:
            idle_seconds[int(cpu)] = (int(idle_ticks) + int(wait_ticks)) / _TICKS_PER_SECOND
    return idle_seconds
