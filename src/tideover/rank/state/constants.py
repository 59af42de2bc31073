"""Keeps the identity of immutable values, which shows in `is`, in `in` for a NaN, and in a pickle.

The encoded state has them by value, so that its digests do not depend on their identity. The
piece's header tells which of them are one object, and which are constants of the program.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import xxhash

from tideover.rank.state import format as form

# The names of the converters whose values have an `Identities` entry.
RECORD_KINDS = ("frozen instance", "named tuple")
_IMMUTABLE_NODE_TYPES = frozenset({str, form.Bytes, form.Complex, form.Scalar, form.Tuple})


def is_immutable_node(node: Any) -> bool:
    """Return whether `node` has an item in `Identities.sources`."""
    kind = type(node)
    if kind is form.Composite:
        return node.kind not in RECORD_KINDS
    return kind in _IMMUTABLE_NODE_TYPES or (kind is float and node != node)


class Identities(NamedTuple):
    """The keys of both dicts are the indices of a state's records, in pre-order.

    Attributes:
        labels: The label of each record that is a constant.
        first_indices: The first occurrence of each record that is repeated.
        sources: For each other immutable value, in post-order: the label of a constant, or else
            the complement of the index of its first occurrence, or 0 if this is the first.
    """

    labels: dict[int, int]
    first_indices: dict[int, int]
    sources: list[int] | None = None


class Constants:
    """The immutable values that the program's code and variables name after step 0."""

    def __init__(self) -> None:
        self.records: dict[int, Any] = {}  # By label.
        self.immutables: dict[int, Any] = {}  # By label.
        self.strings: dict[str, str] = {}
        self._labels: dict[int, int] = {}

    def add_record(self, name: str, value: Any) -> None:
        """Label `value` by `name`, unless it has a label."""
        self._assign_label(name, value, self.records)

    def add_immutable(self, name: str, value: Any) -> None:
        """Like `add_record`, for any other immutable value."""
        self._assign_label(name, value, self.immutables)

    def _assign_label(self, name: str, value: Any, values: dict[int, Any]) -> None:
        label = xxhash.xxh3_64_intdigest(ascii(name).encode())
        if id(value) not in self._labels:
            self._labels[id(value)], values[label] = label, value

    def describe_identities(
        self, records: Iterable[Any], immutables: Iterable[Any] = ()
    ) -> Identities:
        """Describe `records` and `immutables`, the occurrences in one state."""
        indices: dict[int, int] = {}
        sources = []
        for index, key in enumerate(map(id, immutables)):
            first_index = indices.setdefault(key, index)
            sources.append(self._labels.get(key, 0) if first_index == index else ~first_index)
        identities = Identities({}, {}, sources or None)
        for index, value in enumerate(records):
            if (first_index := indices.setdefault(id(value), index)) != index:
                identities.first_indices[index] = first_index
            elif id(value) in self._labels:
                identities.labels[index] = self._labels[id(value)]
        return identities
