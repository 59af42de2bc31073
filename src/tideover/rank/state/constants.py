"""Keeps the identity of immutable values, which a program may test with `is`.

The encoded state has frozen dataclasses and named tuples by value, so that its digests do not
depend on their identity. The piece's header tells which of them are one object, and which are
constants of the program.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import xxhash

# The names of the converters whose values have an `Identities` entry.
RECORD_KINDS = ("frozen instance", "named tuple")


class Identities(NamedTuple):
    """The keys of both are the indices of a state's records, in pre-order.

    Attributes:
        labels: The label of each record that is a constant.
        first_indices: The first occurrence of each record that is repeated.
    """

    labels: dict[int, int]
    first_indices: dict[int, int]


class Constants:
    """The records and strings that the program's variables name after step 0."""

    def __init__(self) -> None:
        self.records: dict[int, Any] = {}  # By label.
        self.strings: dict[str, str] = {}
        self._labels: dict[int, int] = {}

    def add_record(self, name: str, value: Any) -> None:
        """Label `value` by `name`, unless it has a label."""
        if id(value) not in self._labels:
            label = self._labels[id(value)] = xxhash.xxh3_64_intdigest(ascii(name).encode())
            self.records[label] = value

    def describe_identities(self, records: Iterable[Any]) -> Identities:
        """Describe `records`, the occurrences in one state."""
        identities = Identities({}, {})
        indices: dict[int, int] = {}
        for index, value in enumerate(records):
            if (first_index := indices.setdefault(id(value), index)) != index:
                identities.first_indices[index] = first_index
            elif id(value) in self._labels:
                identities.labels[index] = self._labels[id(value)]
        return identities
