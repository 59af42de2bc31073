"""The objects of an `object_graph` after step 0, which a restore fills in place."""

from collections.abc import Container
from typing import Any

import numpy as np
import xxhash

from tideover.rank.outside.graph_parts import read_attributes, write_attributes
from tideover.rank.outside.plots import invalidate_derived_data, is_link
from tideover.state.value_digests import compute_value_digest

_DIGEST_BYTES = 4
_SCALAR_TYPES = frozenset((type(None), bool, int, float, str))


class GraphOrigins:
    """A name is a hash of a path from a variable, and is the same in every process of the rank.

    Attributes:
        roots: The graph objects that the program's variables hold, by the search's name.
        objects: The instances, and the values that no checkpoint can hold, by name.
        names: The name of each of those, by its id.
        instance_ids: The ids of the instances.
        digests: The concatenated digests of each instance's attributes after step 0, by name.
    """

    def __init__(self) -> None:
        self.roots: dict[str, Any] = {}
        self.objects: dict[int, Any] = {}
        self.names: dict[int, int] = {}
        self.instance_ids: set[int] = set()
        self.digests: dict[int, bytes] = {}
        self._attributes: dict[int, dict[str, Any]] = {}

    def add_object(self, name: int, value: Any) -> None:
        self.objects[name], self.names[id(value)] = value, name

    def add_instance(self, name: int, value: Any, known_ids: Container[int]) -> None:
        """Also record the attributes of `value`. The objects of `known_ids` have holders."""
        self.add_object(name, value)
        self.instance_ids.add(id(value))
        self._attributes[name] = attributes = {
            key: _copy_data(item)
            for key, item in read_attributes(value).items()
            if not is_link(key) and (type(item) in _SCALAR_TYPES or id(item) not in known_ids)
        }
        self.digests[name] = b"".join(_compute_digest(*item) for item in attributes.items())

    def merge_setup(self, saved_digests: dict[int, bytes], instances: list[Any]) -> None:
        """Keep what this set-up has made differently and no step has changed.

        A resume with more steps may have other axis limits, for example. `saved_digests` are the
        `digests` of the process that has saved `instances`.
        """
        is_merged = False
        for name, saved in saved_digests.items():
            if self.digests.get(name, saved) == saved:
                continue
            initial = {saved[i : i + _DIGEST_BYTES] for i in range(0, len(saved), _DIGEST_BYTES)}
            restored = read_attributes(self.objects[name])
            for key, item in self._attributes[name].items():
                is_unchanged = key not in restored or _compute_digest(key, restored[key]) in initial
                if is_unchanged and _compute_digest(key, item) not in initial:
                    is_merged = True
                    if type(item) is type(restored.get(key)) is list:  # Artists hold its methods.
                        restored[key][:] = _copy_data(item)
                    else:
                        write_attributes(self.objects[name], {key: _copy_data(item)})
        for value in instances if is_merged else ():
            invalidate_derived_data(value)


def _copy_data(value: Any) -> Any:
    kind = type(value)
    if kind in (list, tuple):
        return kind(map(_copy_data, value))
    if issubclass(kind, np.ndarray):
        return value.copy(order="K")
    return dict(value) if kind is dict else value


def _compute_digest(key: str, value: Any) -> bytes:
    return xxhash.xxh32_digest(ascii((key, _describe_data(value))).encode())


def _describe_data(value: Any, depth: int = 4) -> Any:
    """Other objects have digests of their own, so only their classes count."""
    kind = type(value)
    if kind in _SCALAR_TYPES:
        return value
    if kind in (dict, list, tuple) and depth:
        return [_describe_data(x, depth - 1) for x in (value.items() if kind is dict else value)]
    is_numeric = issubclass(kind, np.ndarray | np.generic) and not value.dtype.hasobject
    return compute_value_digest(value) if is_numeric else kind.__name__
