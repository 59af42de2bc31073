"""Labels that identify the objects of a state across the processes of one rank.

Every process of a rank runs set-up and step 0, so each has its own instance of the objects that
were in the state then. These are the objects that a program can hold references to outside the
state. A label is a hash of the key path at which an object was first recorded. It stays with the
object when a step moves it to another key, and a restore writes into the object with that label.
"""

import sys
from typing import Any

from tideover.state.constants import Constants
from tideover.state.converters.lazy_arrays import release_unreferenced_data
from tideover.state.format import NO_LABEL


class LabelTable:
    """A one-to-one mapping between labels and objects."""

    def __init__(self) -> None:
        self.objects: dict[int, Any] = {}
        self._labels: dict[int, int] = {}

    def get_label(self, value: object) -> int:
        return self._labels.get(id(value), NO_LABEL)

    def assign_label(self, value: object, path_hash: int) -> int:
        """Return the label of `value`, after deriving one from `path_hash` if it has none."""
        label = self._labels.get(id(value), NO_LABEL)
        if label == NO_LABEL:
            label = path_hash
            while label == NO_LABEL or label in self.objects:
                label = (label + 1) % 2**64
            self.objects[label] = value
            self._labels[id(value)] = label
        return label

    def set_label(self, value: object, label: int) -> None:
        """Move `label` to `value`. `NO_LABEL` removes the label of `value`."""
        previous_label = self.get_label(value)
        if previous_label != label:
            self.remove_label(previous_label)
            self.remove_label(label)
            if label != NO_LABEL:
                self.objects[label] = value
                self._labels[id(value)] = label

    def remove_label(self, label: int) -> None:
        if label in self.objects:
            del self._labels[id(self.objects.pop(label))]


class StateOrigins:
    """The labelled objects of one rank's state.

    Attributes:
        values: Arrays, containers, generators and objects with `state_dict()`.
        bases: The arrays that own the memory of those arrays.
        permanent_objects: Objects with `state_dict()`, which a restore cannot create again.
        outside_labels: Those of the values that were outside the state after step 0.
        record_count: The number of calls of `record_origins`.
    """

    def __init__(self) -> None:
        self.values = LabelTable()
        self.bases = LabelTable()
        self.permanent_objects: list[object] = []
        self.outside_labels: set[int] = set()
        self.record_count = 0
        self.constants = Constants()

    def release_unreferenced(self) -> None:
        """Free what the program has dropped. Lists and dicts do not support weak references."""
        probe = {0: object()}
        unreferenced_count = sys.getrefcount(probe[0])
        has_released = True
        while has_released:
            has_released = False
            release_unreferenced_data()
            for table, other in ((self.values, self.bases), (self.bases, self.values)):
                objects = table.objects
                for label in list(objects):
                    extra_count = sys.getrefcount(objects[label]) - unreferenced_count
                    if extra_count == 0 or (extra_count == 1 and other.get_label(objects[label])):
                        table.remove_label(label)
                        has_released = True
