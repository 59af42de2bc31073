"""Labels that identify the objects of a state in another run of the program.

A label is a hash of the path at which an object was when `job.run` began. It stays with the object
when a step moves it to another key, and an import writes into the object with that label. So the
references that set-up has kept, such as views and persistent requests, stay valid.
"""

from typing import Any

from tideover.state.constants import Constants
from tideover.state.format import NO_LABEL


class LabelTable:
    """A one-to-one mapping between labels and objects. Encoding needs only `labels`, by id."""

    def __init__(self, labels: dict[int, int] | None = None) -> None:
        self.objects: dict[int, Any] = {}
        self._labels = {} if labels is None else labels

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
        record_count: The number of calls of `record_origins`.
    """

    def __init__(self, labels: dict[int, int] | None = None) -> None:
        """`labels` are by id, and serve only to encode."""
        self.values = LabelTable(labels)
        self.bases = LabelTable(labels)
        self.constants = Constants(labels)
        self.record_count = 0
