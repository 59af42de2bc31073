"""Leases that let a group keep small writes to a file, and send them together.

The home gives each byte to at most one lease, and recalls that before anyone else uses the byte, or
the file's size or times. So a write is still visible everywhere once it has returned. No snapshot
has a lease: a group returns all before a cut, a pause and the end of `close`. A home may remember
one that its holder has lost, which the next recall reveals. See journal/native-file-calls.md.
"""

import array
import asyncio
import dataclasses
import os
import time
from collections.abc import Awaitable, Callable

from tideover.filesystem.concurrency import gather_results
from tideover.filesystem.context import ServerContext
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.peers import remote, repeatable
from tideover.filesystem.records import MAX_FILE_BYTES, STRIPE_BYTES
from tideover.filesystem.row_patterns import RowPattern, RowPredictor

# A return never waits for the store. But the write that asks for a lease does, and these bound how
# far one lease, and all of a home's, can exceed the limit on unstored bytes.
MAX_LEASE_BYTES, MAX_GRANTED_BYTES = 1 << 20, 32 << 20
_MAX_FILE_LEASE_COUNT = 1024
_MAX_THREAD_COUNT = 4096
_MAX_SKIP_COUNT = 64

# Makes a write, and asks for a lease with an id. Returns the stripe's group, and the lease's end.
RequestLease = Callable[[int, RowPattern], Awaitable[tuple[int, int]]]


@dataclasses.dataclass(slots=True, eq=False)
class Lease:
    """At its holder. `ranges` has alternating offsets and sizes of `data`."""

    inode: int
    pattern: RowPattern
    lease_id: int = dataclasses.field(default_factory=lambda: int.from_bytes(os.urandom(7)))
    owner: int | None = None  # The group of the stripe, once the lease is granted.
    is_ended: bool = False
    ranges: "array.array[int]" = dataclasses.field(default_factory=lambda: array.array("q"))
    data: bytearray = dataclasses.field(default_factory=bytearray)
    time_ns: int = 0
    is_returned: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)
    collect_writes: Callable[[], None] | None = None  # Takes the lease back from a rank.

    def add_writes(
        self, ranges: "array.array[int]", data: bytearray | memoryview, time_ns: int
    ) -> None:
        assert self.owner is not None and not self.is_ended, self.inode
        self.ranges += ranges
        self.data += data
        self.time_ns = time_ns


@dataclasses.dataclass(slots=True)
class _Writer:
    """After a useless lease, a thread makes `skip_count` writes without one."""

    predictor: RowPredictor = dataclasses.field(default_factory=RowPredictor)
    lease: Lease | None = None
    skip_count: int = 0
    last_skip_count: int = 0


class WriteLeases:
    def __init__(self, context: ServerContext, inodes: Inodes) -> None:
        self._context, self._inodes = context, inodes
        self._call, self._group = context.peers.call, context.placement.group
        self._writers: dict[int, _Writer] = {}  # By thread id.
        self._leases: dict[int, dict[int, Lease]] = {}  # By inode and id, until they are returned.
        self._grants: dict[
            int, dict[int, tuple[int, RowPattern]]
        ] = {}  # Likewise, with the holder.
        self._granted_bytes = 0
        self._granted_stripes: dict[int, set[int]] = {}
        inodes.recall_writes = self.recall_range
        context.peers.register_service(self)

    # On the group of the program.

    def find_lease(self, inode: int, offset: int, size: int) -> Lease | None:
        for lease in self._leases.get(inode, {}).values():
            is_active = lease.owner is not None and not lease.is_ended
            if (
                is_active
                and not lease.collect_writes
                and lease.pattern.contains_range(offset, size)
            ):
                return lease
        return None

    def find_thread_lease(self, tid: int) -> Lease | None:
        lease = self._writers[tid].lease if tid in self._writers else None
        return lease if lease and lease.owner is not None and not lease.is_ended else None

    def has_leases(self, inode: int) -> bool:
        return inode in self._leases

    async def try_write(
        self, inode: int, offset: int, size: int, tid: int, request_lease: RequestLease
    ) -> bool:
        """Return whether the next writes are predictable, and `request_lease` has been called."""
        if len(self._writers) > _MAX_THREAD_COUNT:
            self._writers.clear()
        writer = self._writers.get(tid) or self._writers.setdefault(tid, _Writer())
        self._end_last_lease(writer)
        pattern = writer.predictor.predict_rows(inode, offset, size, MAX_LEASE_BYTES)
        if pattern is None or writer.skip_count:
            writer.skip_count = max(0, writer.skip_count - 1)
            return False
        lease = writer.lease = Lease(inode, pattern)
        # A recall can overtake the reply.
        self._leases.setdefault(inode, {})[lease.lease_id] = lease
        try:
            owner, end = await request_lease(lease.lease_id, pattern)
        except BaseException:
            self._end_lease(lease)
            raise
        if end <= pattern.start:
            self._end_lease(lease)
        elif lease.is_ended:
            home = self._context.placement.get_home(inode)
            await self._call(home, self.accept_lease, inode, lease.lease_id, b"", bytearray(), 0)
        else:
            lease.owner, lease.pattern = owner, pattern._replace(end=end)
        return True

    def end_leases(self, inode: int | None = None) -> list[Lease]:
        """Start to return those of `inode`, or all. That counts as running requests."""
        tables = self._leases.values() if inode is None else [self._leases.get(inode, {})]
        leases = [lease for table in tables for lease in table.values()]
        for lease in leases:
            self._end_lease(lease)
        return leases

    async def return_leases(self, inode: int | None = None) -> None:
        for lease in self.end_leases(inode):
            await lease.is_returned.wait()

    @repeatable
    async def recall_lease(self, inode: int, lease_id: int) -> None:
        if lease := self._leases.get(inode, {}).get(lease_id):
            self._end_lease(lease)
            await lease.is_returned.wait()

    def _end_last_lease(self, writer: _Writer) -> None:
        if (lease := writer.lease) is None:
            return
        writer.lease = None
        self._end_lease(lease)
        byte_count = sum(lease.ranges[1::2])
        if byte_count:
            writer.predictor.record_writes(sum(lease.ranges[-2:]), byte_count)
        is_useful = byte_count > writer.predictor.size
        writer.skip_count = 0 if is_useful else writer.last_skip_count
        writer.last_skip_count = 0 if is_useful else min(2 * writer.skip_count + 1, _MAX_SKIP_COUNT)

    def _end_lease(self, lease: Lease) -> None:
        if lease.collect_writes:
            lease.collect_writes()
        if not lease.is_ended:
            lease.is_ended = True
            request = self._context.device.gate.count_request(self._return_lease(lease))
            self._context.tasks.start_eagerly(request)

    async def _return_lease(self, lease: Lease) -> None:
        inode, ranges, data = lease.inode, lease.ranges, lease.data
        lease.data = bytearray()
        if lease.owner is not None:
            home, range_bytes = self._context.placement.get_home(inode), ranges.tobytes()
            if data and lease.owner != home:
                await self._call(lease.owner, self.store_writes, inode, range_bytes, data)
                data = bytearray()
            age_ns = max(0, time.time_ns() - lease.time_ns)
            arguments = inode, lease.lease_id, range_bytes, data, age_ns
            await self._call(home, self.accept_lease, *arguments)
        del self._leases[inode][lease.lease_id]
        if not self._leases[inode]:
            del self._leases[inode]
        lease.is_returned.set()

    # On the group of a stripe.

    @remote
    async def store_writes(self, inode: int, ranges: bytes, data: bytearray) -> None:
        self._context.contents.write_ranges(inode, array.array("q", ranges), data)

    # On the home.

    def has_grants(self, inode: int) -> bool:
        return inode in self._grants

    def has_had_grant(self, inode: int, offset: int) -> bool:
        """Return whether the stripe at `offset` has ever had a lease from this server."""
        return offset // STRIPE_BYTES in self._granted_stripes.get(inode, ())

    def grant_lease(self, inode: int, holder: int, lease_id: int, pattern: RowPattern) -> int:
        """Return the end of the granted part of `pattern`, or 0. Its stripe has a group."""
        grants = self._grants.get(inode, {})
        end = min((pattern.find_disjoint_end(item) for _, item in grants.values()), default=None)
        pattern = pattern if end is None else pattern._replace(end=end)
        is_full = self._granted_bytes >= MAX_GRANTED_BYTES or len(grants) >= _MAX_FILE_LEASE_COUNT
        if is_full or pattern.end <= pattern.start:
            return 0
        self._grants.setdefault(inode, {})[lease_id] = holder, pattern
        self._granted_bytes += pattern.count_bytes()
        self._granted_stripes.setdefault(inode, set()).add(pattern.start // STRIPE_BYTES)
        return pattern.end

    async def recall_range(self, inode: int, start: int = 0, end: int = MAX_FILE_BYTES) -> None:
        """Return when the file has all writes to the range that have returned before this call."""

        async def recall_grant(holder: int, lease_id: int) -> None:
            await self._call(holder, self.recall_lease, inode, lease_id)
            self._remove_grant(inode, lease_id)

        if inode in self._grants and (grants := self.list_grants(inode, start, end)):
            await gather_results([recall_grant(*grant) for grant in grants])

    def list_grants(self, inode: int, start: int, end: int) -> list[tuple[int, int]]:
        """Return the holder and the id of each lease that has a byte of the range."""
        return [
            (holder, lease_id)
            for lease_id, (holder, pattern) in self._grants.get(inode, {}).items()
            if pattern.overlaps_range(start, end)
        ]

    @remote
    async def accept_lease(
        self, inode: int, lease_id: int, ranges: bytes, data: bytearray, age_ns: int
    ) -> None:
        """`data` is empty if another group has stored it. The last write was `age_ns` ago."""
        if ranges:
            assert lease_id in self._grants[inode], inode
            if data:
                await self.store_writes(inode, ranges, data)
            end = find_end(array.array("q", ranges))
            self._inodes.record_write(inode, end, time.time_ns() - age_ns)
        self._remove_grant(inode, lease_id)

    def delete_file(self, inode: int) -> None:
        for lease_id in list(self._grants.get(inode, ())):
            self._remove_grant(inode, lease_id)
        self._granted_stripes.pop(inode, None)

    def _remove_grant(self, inode: int, lease_id: int) -> None:
        if grant := self._grants.get(inode, {}).pop(lease_id, None):
            self._granted_bytes -= grant[1].count_bytes()
            if not self._grants[inode]:
                del self._grants[inode]


def find_end(ranges: "array.array[int]") -> int:
    """Return the highest end of alternating offsets and sizes."""
    return max(map(int.__add__, ranges[::2], ranges[1::2]))
