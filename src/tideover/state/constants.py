"""Keeps the identity of immutable values, which shows in `is`, in `in` for a NaN, and in a pickle.

The encoded state has them by value.
`Identities` tells which of them are one object, and which are constants of the program.
"""

import ctypes
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from tideover.state import format as form

# The names of the converters whose values have an `Identities` entry.
RECORD_KINDS = ("frozen instance", "named tuple")
# As a source: an interned string, or one of NumPy's built-in dtypes.
CANONICAL = 1
# Of `PyASCIIObject.state`, after the length and the hash.
_STRING_STATE_OFFSET = object.__basicsize__ + 2 * ctypes.sizeof(ctypes.c_ssize_t)
_IMMUTABLE_NODE_TYPES = frozenset({str, form.Bytes, form.Complex, form.Scalar, form.Tuple})


def is_immutable_node(node: Any) -> bool:
    """Return whether `node` has an item in `Identities.sources`."""
    kind = type(node)
    if kind is form.Composite:
        return node.kind not in RECORD_KINDS
    return kind in _IMMUTABLE_NODE_TYPES or (kind is float and node != node)


def is_canonical(value: Any) -> bool:
    """Return whether every process has one such object, which libraries use too."""
    if type(value) is str:  # `sys.intern` cannot test without interning.
        return bool(ctypes.c_uint8.from_address(id(value) + _STRING_STATE_OFFSET).value & 3)
    return isinstance(value, np.dtype) and value.isbuiltin == 1


class Identities(NamedTuple):
    """The keys of both dicts are the indices of a state's records, in pre-order.

    Attributes:
        labels: The label of each record that is a constant.
        first_indices: The first occurrence of each record that is repeated.
        sources: For each other immutable value, in post-order: the label of a constant, or else
            the complement of the index of its first occurrence, or `CANONICAL`, or 0.
        dtype_sources: The same for the dtype of each array. Their indices follow.
        start_index: That of the first source. Lower ones are from the piece's preceding table.
    """

    labels: dict[int, int]
    first_indices: dict[int, int]
    sources: list[int] | None = None
    dtype_sources: list[int] | None = None
    start_index: int = 0


class Constants:
    """The immutable values that the program's code and variables name after set-up.

    Attributes:
        restored_values: By index, the first occurrences in the piece that is being restored.
    """

    def __init__(self, labels: dict[int, int] | None = None) -> None:
        self.records: dict[int, Any] = {}  # By label.
        self.immutables: dict[int, Any] = {}  # By label.
        self.restored_values: dict[int, Any] = {}
        self._labels = {} if labels is None else labels

    def describe_identities(
        self,
        records: Iterable[Any],
        immutables: Sequence[Any] = (),
        dtypes: Sequence[Any] = (),
    ) -> Identities:
        """Describe the occurrences in one state."""
        indices: dict[int, int] = {}
        sources = []
        for index, value in enumerate((*immutables, *dtypes)):
            if (first_index := indices.setdefault(key := id(value), index)) != index:
                sources.append(~first_index)
            else:
                sources.append(self._labels.get(key) or CANONICAL * is_canonical(value))
        count = len(immutables)
        identities = Identities({}, {}, sources[:count] or None, sources[count:])
        for index, value in enumerate(records):
            if (first_index := indices.setdefault(id(value), index)) != index:
                identities.first_indices[index] = first_index
            elif id(value) in self._labels:
                identities.labels[index] = self._labels[id(value)]
        return identities
