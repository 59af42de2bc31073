"""Drops the entries that the summary and the report do not use: most of a large job's."""

from collections.abc import Iterable

from tideover.protocol.history import BundleEntry, Captured, Entry

# `isinstance` is slow for a class with a metaclass, as a struct is.
_BUNDLE_TYPES = frozenset(BundleEntry.__subclasses__())


def condense_entries(entries: Iterable[Entry]) -> list[Entry]:
    """Return, by time, those of `entries` that determine the summary and the report.

    Entries about bundles are dropped. Of a checkpoint without a hold, only the first and the
    slowest capture are kept. A node's last entry is always kept, since it bounds the lifetime.
    """
    kept: list[Entry] = []
    first_captures: dict[str, Captured] = {}
    slowest_captures: dict[str, Captured] = {}
    last_entries: dict[str, Entry] = {}
    for entry in entries:
        if type(entry) is Captured and not entry.is_hold:
            if entry.time < first_captures.setdefault(entry.checkpoint_id, entry).time:
                first_captures[entry.checkpoint_id] = entry
            slowest = slowest_captures.setdefault(entry.checkpoint_id, entry)
            if (entry.pause_seconds, slowest.time) > (slowest.pause_seconds, entry.time):
                slowest_captures[entry.checkpoint_id] = entry
        elif type(entry) not in _BUNDLE_TYPES:
            kept.append(entry)
            continue
        if entry.time >= last_entries.setdefault(entry.node_id, entry).time:
            last_entries[entry.node_id] = entry
    kept += dict.fromkeys(
        [*first_captures.values(), *slowest_captures.values(), *last_entries.values()]
    )
    kept.sort(key=lambda entry: entry.time)
    return kept
