"""Notices that steps write into an array that a `functools.cache` function has returned."""

import sys
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Any

import numpy as np

from tideover.rank.outside.dependencies import MAX_ITEM_COUNT
from tideover.rank.outside.holders import WHOLE, CacheContent, Holder
from tideover.state.format import Array
from tideover.state.memory import is_writeable
from tideover.state.value_digests import compute_array_digest


class CacheChanges:
    """Compares each result with its content at the end of the step that computed it."""

    def __init__(self) -> None:
        self._holders: list[CacheContent] = []
        self._changed_names: set[str] = set()
        self._counts: dict[str, tuple[int, int]] = {}  # Of misses and entries, by holder name.
        self._digests: dict[str, dict[int, tuple[Array, int]]] = {}

    def add_holders(self, holders: Iterable[Holder]) -> None:
        """Observe the program's own cached functions among `holders`."""
        self._holders += (x for x in holders if isinstance(x, CacheContent) and not x.package)

    def record_new_results(self) -> None:
        """Call after each step."""
        for holder in self._holders:
            if not hasattr(holder.owner, "cache_info"):  # It was released.
                self._digests.pop(holder.name, None)
                continue
            _, miss_count, _, entry_count = holder.owner.cache_info()
            counts = miss_count, entry_count
            if entry_count <= MAX_ITEM_COUNT and counts != self._counts.get(holder.name):
                self._counts[holder.name] = counts
                previous = self._digests.get(holder.name, {})
                self._digests[holder.name] = {
                    id(array): previous.get(id(array)) or (array, compute_array_digest(array))
                    for array in _iterate_arrays(holder.read(WHOLE)[1::2])
                }

    def list_changed_names(self, is_shared: Callable[[Array], bool]) -> list[str]:
        """Return the holders' names. `is_shared` selects the arrays that outlive their entry."""
        for holder in self._holders:
            known = None if holder.name in self._changed_names else self._digests.get(holder.name)
            if known and any(
                id(array) in known
                and known[id(array)][1] != compute_array_digest(array)
                and not is_shared(array)
                for array in _iterate_arrays(holder.read(WHOLE)[1::2])
            ):
                self._changed_names.add(holder.name)
        return sorted(self._changed_names)

    def restore(self, changed_names: Iterable[str]) -> None:
        """Call when the entries are restored, with the result of `list_changed_names`."""
        self._changed_names, self._counts, self._digests = set(changed_names), {}, {}
        self.record_new_results()


def _iterate_arrays(results: Iterable[Any]) -> Iterator[Array]:
    for result in results:
        if issubclass(type(result), tuple):
            yield from _iterate_arrays(islice(tuple.__iter__(result), MAX_ITEM_COUNT))
        elif issubclass(type(result), np.ndarray):
            if result.dtype.kind in "biufc" and is_writeable(result):
                yield result
        elif (xarray := sys.modules.get("xarray")) and type(result) is getattr(
            xarray, "DataArray", None
        ):
            yield from _iterate_arrays([result.variable._data])  # `data` would load a lazy array.
