"""The variables of the modules that steps import. Every checkpoint holds all of them.

Their values after the import may come from anything that steps change, so the replay of an import
(see `import_replay`) need not compute them again.
"""

import contextlib
import math
import os
import sys
import types
from collections.abc import Iterable
from pathlib import Path, PurePath
from typing import Any

import numpy as np

from tideover.rank.outside.holders import (
    WHOLE,
    ArrayContent,
    Content,
    Holder,
    Namespace,
    Variable,
    WeakValue,
    create_defaults_content,
    format_name,
    resolve_value,
)
from tideover.rank.outside.package_search import get_package
from tideover.rank.outside.placeholders import UnsavableError
from tideover.rank.outside.search import SCALAR_TYPES, Search
from tideover.rank.outside.unsavable import compute_number_digest
from tideover.rank.outside.values import ValueEncoder
from tideover.state.codec import encode_state
from tideover.state.memory import find_base

# Every later checkpoint holds the context of an import.
MAX_CONTEXT_VARIABLES = 2000
MAX_CONTEXT_BYTES = 256 << 10
_ITEM_BYTES = 32
# Encoding an object of these packages waits for its thread or process.
_TASK_PACKAGES = ("concurrent", "multiprocessing", "subprocess", "threading")
# The pickles of their objects have addresses or identifiers of the process.
_UNCOMPARED_PACKAGES = (*_TASK_PACKAGES, "matplotlib", "numba", "tideover")


class LateVariables:
    """The holders and objects are those of `search`.

    Attributes:
        object_digests: The digests of the last import's objects that no checkpoint can hold.
        state_dependent_labels: Of the imports whose replay has read a newer state.
    """

    def __init__(self, search: Search, output_directory: Path) -> None:
        self.object_digests: dict[str, int] = {}
        self.state_dependent_labels: set[str] = set()
        self._edited_labels: set[str] | None = None
        self._search = search
        self._output_directory = os.fspath(output_directory)
        self._variables: list[Variable] = []
        self._newest_index = 0

    def has_module(self, name: str) -> bool:
        return name in self._search.module_names

    def list_variables(self) -> list[Variable]:
        """Return the variables that existed after their import, and whose objects still exist."""
        return [item for item in self._variables if type(item.holder.owner) is not WeakValue]

    def add_objects(self, holders: list[Holder], names: list[str], encoder: ValueEncoder) -> None:
        """Take what the search has found after an import. `encoder` must be unused."""
        objects, held_ids = self._search.objects, {id(holder.owner) for holder in holders}
        values = {name: resolve_value(objects[name]) for name in names if name in objects}
        functions = [
            create_defaults_content(name, self._search.identifiers[name], value)
            for name, value in values.items()
            if type(value) is types.FunctionType and id(value) in held_ids
        ]
        self._search.holders += functions
        self._newest_index = len(self._variables)
        self._variables += (
            variable
            for holder in holders + functions
            for variable in _list_holder_variables(holder)
            if not self._is_local_path(variable.read())
        )
        # A reference to an object without a holder would give the replay's value.
        copied_objects = {
            name: objects.pop(name)
            for name, value in values.items()
            if id(value) not in held_ids
            and not issubclass(type(value), type | types.ModuleType | types.FunctionType)
            and get_package(value) not in _TASK_PACKAGES
            and not self._is_local_path(value)
        }
        self.object_digests = {}
        unsavable_names = [
            name
            for name in copied_objects
            if type(values[name]) is not tuple and not _can_encode(values[name], encoder)
        ]
        objects |= {name: copied_objects.pop(name) for name in unsavable_names}
        for name in copied_objects:
            self._search.opaque_identifiers.pop(name, None)
        known_ids = set(map(id, map(resolve_value, objects.values())))
        for name in unsavable_names:
            if get_package(value := values[name]) not in _UNCOMPARED_PACKAGES:
                known_ids.remove(id(value))
                if (digest := compute_number_digest(value, known_ids)) is not None:
                    self.object_digests[name] = digest
                known_ids.add(id(value))

    def find_different_object(self, digests: dict[str, int]) -> str | None:
        """Return an object of the last import whose digest differs from the one in `digests`."""
        own_digests = self.object_digests.items()
        names = (name for name, digest in own_digests if digests.get(name, digest) != digest)
        return next(map(format_name, names), None)

    def keep_new_values(self) -> None:
        """Call if the source of the last import differs from that of the checkpoint's job."""
        labels = {item.label for item in self._variables[self._newest_index :]}
        self._edited_labels = labels.union(self._edited_labels or ())

    def keep_saved_values(self) -> None:
        """Call if the last import reads the state, so that its replay has given no constants."""
        self.state_dependent_labels.update(x.label for x in self._variables[self._newest_index :])

    def list_outdated_labels(self, unchanged_labels: list[str]) -> set[str]:
        """Return those of a checkpoint's labels whose values an edit of the source has replaced."""
        if self._edited_labels is None:
            return set()
        return set(unchanged_labels) - ({x.label for x in self._variables} - self._edited_labels)

    def _is_local_path(self, value: Any) -> bool:
        """A path that is derived from `__file__` depends on the node."""
        if not issubclass(type(value), str | PurePath):
            return False
        return os.path.isabs(value) and self._output_directory not in str(value)


def encode_context(variables: list[Variable], encoder: ValueEncoder) -> bytes:
    """Return small scalars, arrays and references, and the labels of the other variables."""
    nodes, labels, byte_count = {}, [], 0.0
    for variable in list(dict.fromkeys(variables))[:MAX_CONTEXT_VARIABLES]:
        value = variable.read()
        items = value if variable.has_items else [value]
        size = sum(_measure_item(item, encoder) for item in items)
        if byte_count + size <= MAX_CONTEXT_BYTES:
            is_array = isinstance(variable.holder, ArrayContent)
            nodes[variable.label] = value if is_array else encoder.encode(value)
            byte_count += size
        else:
            labels.append(variable.label)
    section = encode_state({"values": nodes, "labels": labels})
    section.write_to(memoryview(data := bytearray(section.byte_count)))
    return bytes(data)


def _measure_item(item: Any, encoder: ValueEncoder) -> float:
    """Return the size of `item` in a context, which is infinite if it cannot be there."""
    kind = type(item)
    if encoder.is_in_state(item):
        return math.inf
    if id(item) in encoder or issubclass(kind, np.number | np.bool_):
        return _ITEM_BYTES
    if kind is np.ndarray and item.dtype.kind in "biufc":
        is_view = item.base is not None and encoder.is_in_state(find_base(item)[0])
        return math.inf if is_view else item.nbytes
    return sys.getsizeof(item) if kind in SCALAR_TYPES else math.inf


def _list_holder_variables(holder: Holder) -> Iterable[Variable]:
    if isinstance(holder, Namespace):
        return [Variable(holder, key) for key, _ in holder.list_items()]
    is_saved = holder.is_writable if isinstance(holder, Content) else True
    return [Variable(holder, WHOLE)] if is_saved else []


def _can_encode(value: Any, encoder: ValueEncoder) -> bool:
    with contextlib.suppress(UnsavableError):
        encoder.encode(value)
        return True
    return False
