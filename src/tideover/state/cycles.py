"""Ends a recursive walk over values that may contain themselves."""

import contextlib
from collections.abc import Iterator


class CycleGuard:
    """One walk. A shared value is visited at each occurrence, until a cycle is found.

    From then on each value is visited once, since a graph has exponentially many paths.
    """

    def __init__(self) -> None:
        self._visits: dict[int, tuple[int, object]] = {}  # The reference keeps the id unique.
        self._ancestor_ids: set[int] = set()
        self._has_cycle = False

    def find_repetition(self, value: object) -> int | None:
        """Return the index of the first visit of `value` if the walk must skip it."""
        self._has_cycle |= id(value) in self._ancestor_ids
        visit = self._visits.get(id(value)) if self._has_cycle else None
        return visit[0] if visit else None

    @contextlib.contextmanager
    def enter_value(self, value: object) -> Iterator[None]:
        """Enclose the walk over the items of `value`."""
        self._visits.setdefault(id(value), (len(self._visits), value))
        self._ancestor_ids.add(id(value))
        try:
            yield
        finally:
            self._ancestor_ids.remove(id(value))
