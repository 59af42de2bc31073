"""Finds a cycle of processes that wait for each other's POSIX locks, as Linux does for EDEADLK."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple


class WaitId(NamedTuple):
    """Orders the waits of all groups. The clocks decide only which wait of a cycle fails."""

    start_time_ns: int
    group: int
    serial: int


# A group, and the kernel's id of one of its processes.
Owner = tuple[int, int]
# Returns the wait of an owner, and the owner of a lock that conflicts with it, or None.
BlockerQuery = Callable[[Owner], Awaitable[tuple[WaitId, Owner] | None]]


async def closes_cycle(wait_id: WaitId, owner: Owner, find_blocker: BlockerQuery) -> bool:
    """Return whether `wait_id` of `owner` is the newest wait of a cycle.

    The groups are not read at one instant. But a process that is in the same wait before and after
    a query of its lock has held that lock throughout, so the first pass is confirmed by two more.
    """
    cycle = await _trace_cycle(wait_id, owner, find_blocker)
    return (
        bool(cycle)
        and cycle == await _trace_cycle(wait_id, owner, find_blocker)
        and cycle == await _trace_cycle(wait_id, owner, find_blocker)
    )


async def _trace_cycle(newest_id: WaitId, owner: Owner, find_blocker: BlockerQuery) -> list[WaitId]:
    """Return the waits that lead from `owner` back to it, or none."""
    wait_ids: list[WaitId] = []
    blocker = owner
    while edge := await find_blocker(blocker):
        wait_id, blocker = edge
        if wait_id > newest_id or wait_id in wait_ids:
            break
        wait_ids.append(wait_id)
        if blocker == owner:
            return wait_ids if wait_ids[0] == newest_id else []
    return []
