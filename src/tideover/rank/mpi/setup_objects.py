"""Lets a restore undo and repeat `Free` of the datatypes, groups and requests from set-up.

Every process of a rank creates these objects in the same order, so a type and an index name one.
"""

from collections import Counter
from collections.abc import Callable, Collection
from typing import Any, Protocol
from weakref import WeakValueDictionary

ObjectKey = tuple[str, int]


class SetupObject(Protocol):
    """An object that is false once it has been freed."""

    def __bool__(self) -> bool: ...

    def _save_setup_status(self) -> Any: ...

    def _restore_setup_status(self, status: Any, is_freed: bool) -> None: ...


class SetupObjects:
    """Records the objects that this process creates from now until `finish_setup`.

    Attributes:
        counts: The number of recorded objects of each type.
    """

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._objects: WeakValueDictionary[ObjectKey, SetupObject] = WeakValueDictionary()
        self._statuses: dict[ObjectKey, Any] = {}
        _recorders[:] = [self._record]

    def finish_setup(self) -> None:
        _recorders.clear()
        self._objects = WeakValueDictionary(
            (key, item) for key, item in self._objects.items() if item
        )
        self._statuses = {key: item._save_setup_status() for key, item in self._objects.items()}

    def list_freed_keys(self) -> list[ObjectKey]:
        return [key for key, item in self._objects.items() if not item]

    def restore(self, freed_keys: Collection[ObjectKey]) -> None:
        """Return each object to its status after step 0, and free those of `freed_keys`."""
        for key, item in list(self._objects.items()):
            item._restore_setup_status(self._statuses[key], key in freed_keys)

    def _record(self, item: SetupObject) -> None:
        type_name = type(item).__name__
        self._objects[type_name, self.counts[type_name]] = item
        self.counts[type_name] += 1


# Datatypes and groups have no reference to an endpoint.
_recorders: list[Callable[[SetupObject], None]] = []


def record_setup_object(item: SetupObject) -> None:
    """Call this for each new object. It does nothing after step 0."""
    for record in _recorders:
        record(item)
