"""Drops the entries that the summary and the report do not use: most of a large job's."""

import itertools
from collections.abc import Iterable
from operator import attrgetter

from tideover.protocol.history import BundleEntry, BundleReleased, Captured, Entry, Resumed
from tideover.protocol.identifiers import Epoch

get_time = attrgetter("time")
_get_node_id = attrgetter("node_id")
# `isinstance` is slow for a class with a metaclass, as a struct is.
_BUNDLE_TYPES = frozenset(BundleEntry.__subclasses__())
_BATCH_ENTRY_COUNT = 50_000

_Pause = tuple[Captured, Resumed]


class Condenser:
    """Keeps a number of entries that grows with the nodes plus the checkpoints, not their product.

    - Of the entries about bundles, only the releases of corrupt copies are kept.
    - Of the captures of one checkpoint and step, the first and the slowest are kept.
    - Of the instances that hold there and go on in their generation, the first and the last
      to resume are kept.
    - A node's last entry is always kept, since it bounds the lifetime.

    The results for parts of a log can be condensed again.
    """

    def __init__(self) -> None:
        self._kept: list[Entry] = []
        self._first_and_slowest: dict[tuple[str, int, bool], list[Captured]] = {}
        self._first_and_last: dict[tuple[Epoch, str, int], list[_Pause]] = {}
        self._holds: dict[str, Captured] = {}
        self._last_pauses: dict[str, _Pause] = {}
        self._generations: dict[str, Epoch] = {}
        self._last_entries: dict[str, Entry] = {}

    def add(self, entries: Iterable[Entry]) -> None:
        """Add a batch of entries."""
        entries = sorted(entries, key=get_time)
        for node_id, entry in dict(zip(map(_get_node_id, entries), entries, strict=True)).items():
            if entry.time >= self._last_entries.setdefault(node_id, entry).time:
                self._last_entries[node_id] = entry
        for entry in entries:
            if type(entry) in _BUNDLE_TYPES:
                if type(entry) is BundleReleased and entry.is_corrupt:
                    self._kept.append(entry)
            elif type(entry) is Captured:
                self._add_capture(entry)
            elif type(entry) is Resumed:
                self._add_resumption(entry)
            else:
                self._kept.append(entry)

    def list_entries(self) -> list[Entry]:
        """Return the remaining entries by time."""
        entries = [*self._kept, *self._holds.values()]
        for captures in self._first_and_slowest.values():
            entries += captures
        for first, last in self._first_and_last.values():
            entries += first + last
        for entry in self._last_entries.values():
            if type(entry) is Resumed:  # Without its capture it would look like a move.
                entries += self._last_pauses.get(entry.instance_id, ())
            entries.append(entry)
        return sorted({id(entry): entry for entry in entries}.values(), key=get_time)

    def _add_capture(self, entry: Captured) -> None:
        key = (entry.checkpoint_id, entry.step, entry.is_hold)
        if (extremes := self._first_and_slowest.get(key)) is None:
            self._first_and_slowest[key] = [entry, entry]
        else:
            first, slowest = extremes
            if entry.time < first.time:
                extremes[0] = entry
            if (entry.pause_seconds, slowest.time) > (slowest.pause_seconds, entry.time):
                extremes[1] = entry
        if entry.is_hold:
            if previous := self._holds.get(entry.instance_id):
                self._kept.append(previous)
            self._holds[entry.instance_id] = entry

    def _add_resumption(self, entry: Resumed) -> None:
        capture = self._holds.pop(entry.instance_id, None)
        is_same_generation = self._generations.get(entry.instance_id) == entry.generation
        self._generations[entry.instance_id] = entry.generation
        if capture is None or capture.checkpoint_id != entry.position or not is_same_generation:
            self._kept += [entry] if capture is None else [capture, entry]
            return
        pause = self._last_pauses[entry.instance_id] = (capture, entry)
        key = (entry.generation, entry.position, entry.step)
        extremes = self._first_and_last.setdefault(key, [pause, pause])
        if entry.time < extremes[0][1].time:
            extremes[0] = pause
        if entry.time >= extremes[1][1].time:
            extremes[1] = pause


def condense_entries(entries: Iterable[Entry]) -> list[Entry]:
    """Return, by time, those of `entries` that determine the summary and the report."""
    condenser, iterator = Condenser(), iter(entries)
    while batch := list(itertools.islice(iterator, _BATCH_ENTRY_COUNT)):
        condenser.add(batch)
    return condenser.list_entries()
