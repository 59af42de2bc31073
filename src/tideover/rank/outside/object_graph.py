"""Saves figures and other cyclic graphs of libraries' objects whole, as a table of nodes.

A node is a scalar, or a list of a tag and the indexes of its parts. `values` encodes the arrays
and the program's objects among those. A part that cannot be saved becomes a `LostValue`, unless it
dates from step 0.
"""

import contextlib
import io
import types
from collections.abc import Container, Iterable, Sequence
from typing import Any, Protocol

import msgspec
import numpy as np
import xxhash

from tideover.rank.outside import graph_parts
from tideover.rank.outside.graph_origins import GraphOrigins
from tideover.rank.outside.graph_parts import INSTANCE_TAG, REDUCED_TAG, Parts
from tideover.rank.outside.library_objects import is_data_class
from tideover.rank.outside.placeholders import LostValue, UnsavableError, create_lost_value
from tideover.rank.outside.plots import (
    WeakPart,
    attach_links,
    is_artist,
    list_open_figures,
    put_open_figures,
)

_INLINE_TYPES = frozenset((type(None), bool, float))
_FIGURES_NAME = "the figures of pyplot"


class PartEncoder(Protocol):
    """See `ValueEncoder`."""

    def encode(self, value: Any) -> Any: ...
    def has_node(self, value: Any) -> bool: ...
    def is_plain_instance(self, value: Any) -> bool: ...
    def __contains__(self, value_id: object) -> bool: ...


class PartDecoder(Protocol):
    """See `ValueDecoder`."""

    def decode(self, node: Any) -> Any: ...


class GraphEncoder:
    """The graph of one checkpoint. `packages` are those that a restore may import.

    Attributes:
        splits_instances: The program's instances are nodes too, since some form a long chain.
    """

    def __init__(self, origins: GraphOrigins, encoder: PartEncoder, packages: Container[str]):
        self._origins, self._encoder, self._packages = origins, encoder, packages
        self.splits_instances = False
        self._values: list[Any] = []
        self._indexes: dict[int, int] = {}
        self._nodes: list[Any] = []
        self._external_nodes: list[Any] = []
        self._external_ids: set[int] = set()
        self._paths: dict[int, int] | None = None  # By index, while the origins are recorded.

    def __contains__(self, value: object) -> bool:
        """Return whether the graph has a node with the parts of `value`."""
        index = self._indexes.get(id(value), len(self._nodes))
        return index < len(self._nodes) and id(value) not in self._external_ids

    @property
    def is_empty(self) -> bool:
        return not self._values

    def add_value(self, value: Any) -> int:
        """Return the index of `value`. Only `finish` reads its parts."""
        index = self._indexes.setdefault(id(value), len(self._values))
        if index == len(self._values):
            self._values.append(value)
        return index

    def add_reduced_value(self, value: Any) -> int | None:
        """Like `add_value`, for a value that `values` cannot encode. None if this cannot either."""
        # A value from step 0 is not copied.
        parts = graph_parts.reduce_object(value) if self._paths is None else None
        return self.add_value(parts) if parts else None

    def record_origins(self, roots: dict[str, Any]) -> None:
        """Name what `roots` and pyplot's figures reach. The encoder must be unused."""
        self._origins.roots, self._paths = roots, {}
        for name, value in (roots | {_FIGURES_NAME: list_open_figures()}).items():
            self._paths[self.add_value(value)] = _extend_path(0, name)
        self._encode_pending()

    def finish(self) -> dict[str, Any]:
        """Return the argument of `GraphDecoder`."""
        figures_index = self.add_value(list_open_figures())
        for value in self._origins.roots.values():
            self.add_value(value)
        self._encode_pending()
        for index, part in enumerate(self._values):  # The list grows.
            if type(part) is WeakPart:
                is_held = id(part.target) in self._indexes or self._encoder.has_node(part.target)
                self._nodes[index] = ["alias", self.add_value(part[not is_held])]
                self._encode_pending()
        table = msgspec.msgpack.encode((self._nodes, self._origins.digests))
        return {
            "table": np.frombuffer(table, np.uint8),
            "external": self._external_nodes,
            "figures": figures_index,
            "artists": [name for name, item in self._origins.roots.items() if is_artist(item)],
        }

    def _encode_pending(self) -> None:
        while (index := len(self._nodes)) < len(self._values):
            self._nodes.append(self._encode_node(index, self._values[index]))

    def _encode_node(self, index: int, value: Any) -> Any:
        kind: Any = type(value)
        if kind in _INLINE_TYPES or (kind is int and value.bit_length() < 64):
            return value
        if kind is str and value.isascii() and self._encoder.encode(value) is value:
            return value
        if kind is WeakPart:
            return None
        if parts := value if kind is Parts else self._split_value(value):
            return self._encode_parts(index, value, parts)
        if (name := self._origins.names.get(id(value))) is not None:
            self._external_ids.add(id(value))
            return ["initial", name, self._add_external(_create_placeholder(value))]
        # An open file would count as saved, but not the writer that holds it.
        if not issubclass(kind, io.IOBase):
            with contextlib.suppress(UnsavableError):
                return ["external", self._add_external(value)]
        if kind in (set, frozenset) and (parts := graph_parts.split_object(value, ())):
            return self._encode_parts(index, value, parts)
        if self._paths is None and is_data_class(kind) and kind.__hash__ in (None, object.__hash__):
            return self._encode_parts(index, value, graph_parts.split_instance(value))
        if self._paths is not None and not hasattr(kind, "__next__"):
            self._origins.add_object(self._paths[index], value)
        self._external_ids.add(id(value))
        return ["external", self._add_external(_create_placeholder(value))]

    def _split_value(self, value: Any) -> Parts | None:
        kind = type(value)
        if graph_parts.is_graph_object(value):
            is_root = self._paths is not None or id(value) in self._origins.names
            if id(value) in self._encoder and not is_root:
                return None
        elif kind is np.ndarray or issubclass(kind, LostValue) or self._encoder.has_node(value):
            return None
        elif self.splits_instances and self._encoder.is_plain_instance(value):
            return graph_parts.split_instance(value)
        elif kind in (set, frozenset) and len(value) > 1:
            return None  # `values` keeps its order.
        return graph_parts.split_object(value, self._packages)

    def _add_external(self, value: Any) -> int:
        self._external_nodes.append(self._encoder.encode(value))
        self._external_ids.add(id(value))
        return len(self._external_nodes) - 1

    def _encode_parts(self, index: int, value: Any, parts: Parts) -> list[Any]:
        groups = [list(map(self.add_value, group)) for group in parts[1:]]
        if self._paths is not None:
            if parts.tag == INSTANCE_TAG:
                self._origins.add_instance(self._paths[index], value, self._encoder)
            for number, indexes in enumerate(groups):
                has_keys = number == 2 or isinstance(value, dict)
                self._add_paths(self._paths, index, indexes, number, has_keys=has_keys)
        return [parts.tag, *groups, self._origins.names.get(id(value))]

    def _add_paths(
        self, paths: dict[int, int], parent: int, indexes: list[int], group: int, *, has_keys: bool
    ) -> None:
        for position, index in enumerate(indexes):
            if index not in paths:
                key = self._values[indexes[position - 1]] if has_keys and position % 2 else None
                step = key if type(key) is str else position
                paths[index] = _extend_path(paths[parent], f"{group} {step!a}")


class GraphDecoder:
    """Inverts `GraphEncoder`."""

    def __init__(
        self,
        record: dict[str, Any],
        origins: GraphOrigins,
        decoder: PartDecoder,
        packages: Container[str],
    ) -> None:
        self._record, self._origins = record, origins
        self._decoder, self._packages = decoder, packages
        self._nodes, self._digests = msgspec.msgpack.decode(record["table"].data)
        self._values: dict[int, Any] = {}
        self._filled_indexes: set[int] = set()

    def get_value(self, index: int) -> Any:
        """Return the object of a node. It is complete after `restore`."""
        if type(node := self._nodes[index]) is not list:
            return node
        if index not in self._values:
            self._values.setdefault(index, self._build_value(node))
        return self._values[index]

    def restore(self) -> None:
        """Give all objects their content. Raise `KeyError` for an artist that was renamed."""
        own_names = {name for name, item in self._origins.roots.items() if is_artist(item)}
        saved_names = set(self._record["artists"])
        if own_names - saved_names and saved_names - own_names:
            raise KeyError(min(saved_names - own_names))
        instances = self._fill_values(range(len(self._nodes)))
        put_open_figures(self.get_value(self._record["figures"]))
        self._origins.merge_setup(self._digests, instances)

    def _build_value(self, node: list[Any]) -> Any:
        match node:
            case ["alias", index]:
                return self.get_value(index)
            case ["initial", name, _] if name in self._origins.objects:
                return self._origins.objects[name]
            case ["external", index] | ["initial", _, index]:
                return self._decoder.decode(self._record["external"][index])
        tag, indexes, *_, name = node
        if tag == REDUCED_TAG:
            self._fill_values(self._list_reachable(indexes))
        arguments = list(map(self.get_value, indexes))
        if tag in (INSTANCE_TAG, "attribute") and issubclass(type(arguments[0]), LostValue):
            if name not in self._origins.objects:
                return arguments[0]
            arguments[0] = type(self._origins.objects[name])
        initial = self._origins.objects.get(name)
        if tag == INSTANCE_TAG and type(initial) is arguments[0] and _has_items(initial, arguments):
            return initial
        return graph_parts.build_object(tag, arguments, self._packages)

    def _list_reachable(self, roots: list[int]) -> list[int]:
        indexes, visited = list(roots), set(roots)
        for index in indexes:  # The list grows.
            for group in self._nodes[index][1:4] if _has_parts(self._nodes[index]) else ():
                indexes += (item for item in dict.fromkeys(group) if item not in visited)
                visited.update(group)
        return indexes

    def _fill_values(self, indexes: Iterable[int]) -> list[Any]:
        """Return the instances. They precede the dicts and sets, which hash them."""
        nodes = {index: node for index in indexes if _has_parts(node := self._nodes[index])}
        values = {index: self.get_value(index) for index in nodes}  # This fills some of them.
        values = {
            index: value
            for index, value in values.items()
            if index not in self._filled_indexes and not issubclass(type(value), LostValue)
        }
        self._filled_indexes.update(values)
        instances = {i: item for i, item in values.items() if nodes[i][0] == INSTANCE_TAG}
        # A released object would call back into others that are half restored.
        previous_attributes = [dict(getattr(item, "__dict__", ())) for item in instances.values()]
        for index, value in instances.items():
            items = list(map(self.get_value, nodes[index][3]))
            getattr(value, "__dict__", {}).clear()
            graph_parts.write_attributes(value, dict(zip(items[::2], items[1::2], strict=True)))
        for index, value in values.items():
            graph_parts.fill_object(value, list(map(self.get_value, nodes[index][2])))
        for value in instances.values():
            attach_links(value)
        del previous_attributes
        return list(instances.values())


def _has_items(initial: Any, arguments: Sequence[Any]) -> bool:
    """A tuple cannot be filled in place."""
    return not isinstance(initial, tuple) or list(map(id, initial)) == list(map(id, arguments[1]))


def _has_parts(node: Any) -> bool:
    return type(node) is list and type(node[1]) is list


def _extend_path(path: int, step: str) -> int:
    return xxhash.xxh3_64_intdigest(step.encode(errors="surrogatepass"), path)


def _create_placeholder(value: Any) -> LostValue:
    is_definition = issubclass(type(value), type | types.FunctionType)
    name = (value if is_definition else type(value)).__qualname__
    return create_lost_value(
        value,
        f"a step has put a {name} into a figure or a graph of objects, and no checkpoint can "
        "hold that. Create it in set-up, or keep the data in the state",
    )
