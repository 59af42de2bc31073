"""Tells which events of this rank's set-up precede an event of another rank's.

A channel is a sender and a receiver, or a communicator. A position is a count of the rank's calls.
"""

import bisect
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator

Counts = dict[tuple[int, ...], int]
"""The number of calls on each channel."""


class SetupOrder:
    """Only a direct message or a common collective call orders two events."""

    def __init__(self) -> None:
        self.position = 0
        self._outgoing: dict[tuple[int, ...], array[int]] = defaultdict(lambda: array("q"))
        self._incoming: dict[tuple[int, ...], array[int]] = defaultdict(lambda: array("q"))

    def note_call(self, kind: str, channel: tuple[int, ...]) -> None:
        """`kind` is "send", "receive" or "collective"."""
        if kind != "receive":
            self._outgoing[channel].append(self.position)
        if kind != "send":
            self._incoming[channel].append(self.position)
        self.position += 1

    def iterate_received_counts(self, positions: Iterable[int]) -> Iterator[Counts]:
        """Yield for each of the ascending `positions` the counts that have changed."""
        previous: Counts = {}
        for position in positions:
            counts = {
                key: bisect.bisect_left(item, position) for key, item in self._incoming.items()
            }
            yield {key: count for key, count in counts.items() if count != previous.get(key, 0)}
            previous = counts

    def find_sent_position(self, received_counts: Counts) -> int:
        """Return the last position that precedes another rank's `received_counts`, or -1."""
        positions = (
            calls[min(count, len(calls)) - 1]
            for channel, count in received_counts.items()
            if (calls := self._outgoing.get(channel))
        )
        return max(positions, default=-1)
