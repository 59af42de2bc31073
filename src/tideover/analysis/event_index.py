"""Look-ups over a job's event log."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import TypeVar, cast

from tideover.protocol.history import Entry, NodeExited, NodeKilled, NodeStarted

EntryType = TypeVar("EntryType", bound=Entry)
Item = TypeVar("Item")
Key = TypeVar("Key", bound=Hashable)


def group_by(items: Iterable[Item], get_key: Callable[[Item], Key]) -> dict[Key, list[Item]]:
    """Return the items of each key, in their original order."""
    groups: dict[Key, list[Item]] = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return dict(groups)


class EventIndex:
    """The entries of a job, which must be sorted by time.

    Attributes:
        lifetimes: (start time, end time) of each agent. Without a recorded exit or kill, the end
            is the time of its last entry.
        end_times: The time of each recorded exit or kill, by node id.
    """

    def __init__(self, entries: Sequence[Entry]) -> None:
        self.entries = entries
        self._entries_by_type = group_by(entries, type)
        self.end_times: dict[str, float] = {}
        for entry in reversed(entries):
            if isinstance(entry, NodeKilled):
                self.end_times[entry.member_id] = entry.time
            elif isinstance(entry, NodeExited):
                self.end_times[entry.node_id] = entry.time
        last_times = {entry.node_id: entry.time for entry in entries} | self.end_times
        self.lifetimes = {
            entry.node_id: (entry.time, max(entry.time, last_times[entry.node_id]))
            for entry in self.select(NodeStarted)
        }

    def select(self, entry_type: type[EntryType]) -> list[EntryType]:
        """Return the entries of exactly `entry_type`, by time."""
        return cast(list[EntryType], self._entries_by_type.get(entry_type, []))
