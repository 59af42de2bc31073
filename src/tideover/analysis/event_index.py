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


class EntrySelector:
    """Entries that are sorted by time."""

    def __init__(self, entries: Sequence[Entry]) -> None:
        self.entries = entries
        self._entries_by_type = group_by(entries, type)

    def select(self, entry_type: type[EntryType]) -> list[EntryType]:
        """Return the entries of exactly `entry_type`, by time."""
        return cast(list[EntryType], self._entries_by_type.get(entry_type, []))


class EventIndex(EntrySelector):
    """The entries of a job, which must be sorted by time.

    Attributes:
        lifetimes: (start time, end time) of each agent. Without a recorded exit or kill, the end
            is the time of its last entry.
        end_times: The time of each recorded exit or kill, by node id.
        last_times: The time of each writer's last entry, by node id.
    """

    def __init__(self, entries: Sequence[Entry]) -> None:
        super().__init__(entries)
        ends = [(entry.time, entry.member_id) for entry in self.select(NodeKilled)]
        ends += [(entry.time, entry.node_id) for entry in self.select(NodeExited)]
        self.end_times = {node_id: time for time, node_id in sorted(ends, reverse=True)}
        self.last_times = {entry.node_id: entry.time for entry in entries}
        last_times = self.last_times | self.end_times
        self.lifetimes = {
            entry.node_id: (entry.time, max(entry.time, last_times[entry.node_id]))
            for entry in self.select(NodeStarted)
        }
