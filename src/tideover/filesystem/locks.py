"""`flock`, POSIX and open-file locks across groups.

A lock is stored by the group that holds it, so a release needs no call, and a restore takes its
locks again without a peer. The file's home serialises acquisitions. It has a copy of each group's
locks that may list released ones, and asks the holder before it reports a conflict.
"""

import asyncio
import contextlib
import errno
import fcntl
import itertools
import time
from collections.abc import Callable

import msgspec

from tideover.filesystem.concurrency import KeyedMutexes
from tideover.filesystem.context import ServerContext
from tideover.filesystem.lock_cycles import Owner, WaitId, closes_cycle
from tideover.filesystem.peers import remote
from tideover.filesystem.records import raise_errno
from tideover.filesystem.tables import Table
from tideover.filesystem.waits import Waits

_MIN_POLL_SECONDS, _MAX_POLL_SECONDS = 0.001, 0.1


class Lock(msgspec.Struct, frozen=True, array_like=True):
    """`end` is inclusive. `owner` is the kernel's id of a process or an open file description."""

    is_flock: bool
    owner: int
    lock_type: int
    start: int
    end: int
    pid: int
    handle: int


def _find_conflict(locks: list[Lock], request: Lock, is_same_group: bool) -> Lock | None:
    for lock in locks:
        if (
            lock.is_flock == request.is_flock
            and not (is_same_group and lock.owner == request.owner)
            and lock.start <= request.end
            and request.start <= lock.end
            and fcntl.F_WRLCK in (lock.lock_type, request.lock_type)
        ):
            return lock
    return None


def _apply_request(locks: list[Lock], request: Lock) -> list[Lock]:
    """Return `locks` with the owner's range replaced, and adjacent ranges of one type merged."""
    result, merged, replace = [], request, msgspec.structs.replace
    for lock in locks:
        is_own = (lock.is_flock, lock.owner) == (request.is_flock, request.owner)
        if not is_own or lock.end + 1 < request.start or request.end + 1 < lock.start:
            result.append(lock)
        elif lock.lock_type == request.lock_type:
            start, end = min(lock.start, merged.start), max(lock.end, merged.end)
            merged = replace(merged, start=start, end=end)
        else:
            if lock.start < request.start:
                result.append(replace(lock, end=min(lock.end, request.start - 1)))
            if lock.end > request.end:
                result.append(replace(lock, start=max(lock.start, request.end + 1)))
    if request.lock_type != fcntl.F_UNLCK:
        result.append(merged)
    return sorted(result, key=lambda lock: lock.start)


class Locks:
    def __init__(self, context: ServerContext, waits: Waits) -> None:
        self._watch_wait = waits.watch_lock_wait
        self._context, self._call = context, context.peers.call
        self._held: dict[int, list[Lock]] = {}
        self._copies: Table[int, dict[int, list[Lock]]] = context.tables.open_table(
            "locks", int, dict[int, list[Lock]]
        )
        self._mutexes = KeyedMutexes()
        self._waits: dict[WaitId, tuple[int, Lock]] = {}  # For POSIX locks, with the inode.
        self._wait_serials = itertools.count()
        self._description_tids: set[int] = set()
        context.peers.register_service(self)

    # On the holder.

    def get_locks(self, inode: int) -> list[Lock]:
        return self._held.get(inode, [])

    def list_all_locks(self) -> list[tuple[int, Lock]]:
        return [(inode, lock) for inode, locks in self._held.items() for lock in locks]

    async def find_conflict(self, inode: int, request: Lock) -> Lock | None:
        placement = self._context.placement
        home = placement.get_home(inode)
        found = await self._call(home, self.arbitrate, inode, placement.group, request, False)
        if found is None:
            return None
        # Another group's process id has no meaning in the caller's namespace.
        holder, lock = found
        return lock if holder == placement.group else msgspec.structs.replace(lock, pid=0)

    def announce_description_wait(self, tid: int) -> None:
        """The next wait of thread `tid` is F_OFD_SETLKW, which FUSE sends like F_SETLKW."""
        self._description_tids.add(tid)

    async def acquire_lock(
        self, inode: int, request: Lock, tid: int, interrupted: asyncio.Event | None
    ) -> None:
        """At a conflict, wait until `interrupted` is set, or fail at once if that is None."""
        if interrupted is None:
            if not await self.set_lock(inode, request):
                raise_errno(errno.EAGAIN)
            return
        wait_id = WaitId(time.time_ns(), self._context.placement.group, next(self._wait_serials))
        # As in Linux, only the locks of processes are checked for cycles.
        if not request.is_flock and tid not in self._description_tids:
            self._waits[wait_id] = inode, request
        self._description_tids.discard(tid)
        try:
            with self._watch_wait() as note_refusal:
                await self._wait_for_lock(wait_id, inode, request, interrupted, note_refusal)
        finally:
            self._waits.pop(wait_id, None)

    async def set_lock(self, inode: int, request: Lock) -> bool:
        """Take, change or release a lock. Return False if another one conflicts."""
        if request.lock_type == fcntl.F_UNLCK or self._context.is_restoring:
            await self.install_lock(inode, request)
            return True
        if request.is_flock:  # As in Linux, a conversion first releases the lock.
            self.release_locks(
                inode,
                lambda lock: (
                    (lock.is_flock, lock.owner) == (True, request.owner)
                    and lock.lock_type != request.lock_type
                ),
            )
        placement = self._context.placement
        home = placement.get_home(inode)
        # The home has no copy of a directory's lock that an image of format version 3 has restored.
        if request.is_flock and _find_conflict(await self.list_held_locks(inode), request, True):
            return False
        return not await self._call(home, self.arbitrate, inode, placement.group, request, True)

    async def _wait_for_lock(
        self,
        wait_id: WaitId,
        inode: int,
        request: Lock,
        interrupted: asyncio.Event,
        note_refusal: Callable[[], None],
    ) -> None:
        """A waiter has no state to save: a freeze interrupts its call, which then starts again."""
        delay_seconds, gate = _MIN_POLL_SECONDS, self._context.device.gate
        while not await gate.run_request(self.set_lock(inode, request)):
            note_refusal()
            if wait_id in self._waits and self._holds_lock(request.owner):
                owner = wait_id.group, request.owner
                if await gate.run_request(closes_cycle(wait_id, owner, self._find_blocker)):
                    raise_errno(errno.EDEADLK)
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(interrupted.wait(), delay_seconds)
            if interrupted.is_set():
                raise_errno(errno.EINTR)
            delay_seconds = min(2 * delay_seconds, _MAX_POLL_SECONDS)

    def _holds_lock(self, owner: int) -> bool:
        return any(lock.owner == owner for locks in self._held.values() for lock in locks)

    async def _find_blocker(self, owner: Owner) -> tuple[WaitId, Owner] | None:
        if (wait := await self._call(owner[0], self.find_wait, owner[1])) is None:
            return None
        wait_id, inode, request = wait
        home = self._context.placement.get_home(inode)
        found = await self._call(home, self.arbitrate, inode, owner[0], request, False)
        return found and (wait_id, (found[0], found[1].owner))

    def release_locks(self, inode: int, is_released: Callable[[Lock], bool]) -> None:
        self._store_locks(inode, [lock for lock in self.get_locks(inode) if not is_released(lock)])

    @remote
    async def list_held_locks(self, inode: int) -> list[Lock]:
        self._context.device.read_requests()  # `close` does not wait for its RELEASE.
        return self.get_locks(inode)

    @remote
    async def find_wait(self, owner: int) -> tuple[WaitId, int, Lock] | None:
        """Return the newest wait of `owner`, with its inode and its request."""
        waits = reversed(self._waits.items())
        return next(
            ((key, inode, lock) for key, (inode, lock) in waits if lock.owner == owner), None
        )

    @remote
    async def install_lock(self, inode: int, request: Lock) -> list[Lock]:
        self._store_locks(inode, _apply_request(self.get_locks(inode), request))
        return self.get_locks(inode)

    def _store_locks(self, inode: int, locks: list[Lock]) -> None:
        if locks:
            self._held[inode] = locks
        else:
            self._held.pop(inode, None)

    # On the home.

    @remote
    async def arbitrate(
        self, inode: int, group: int, request: Lock, is_acquisition: bool
    ) -> tuple[int, Lock] | None:
        """Return a conflicting lock and its group. Without one, an acquisition takes effect."""
        async with self._mutexes.hold(inode):
            for holder, locks in list(self._copies.get(inode, {}).items()):
                if _find_conflict(locks, request, holder == group):
                    locks = await self._call(holder, self.list_held_locks, inode)
                    self._store_copy(inode, holder, locks)
                    if conflict := _find_conflict(locks, request, holder == group):
                        return holder, conflict
            if is_acquisition:
                locks = await self._call(group, self.install_lock, inode, request)
                self._store_copy(inode, group, locks)
        return None

    def delete_file(self, inode: int) -> None:
        self._copies.pop(inode, None)

    def _store_copy(self, inode: int, group: int, locks: list[Lock]) -> None:
        self._copies.setdefault(inode, {})
        copies = self._copies.modify(inode)
        copies[group] = locks
        if not locks:
            del copies[group]
        if not copies:
            del self._copies[inode]
