"""The interface of a converter."""

import enum
import os
from collections.abc import Callable
from typing import Any, NamedTuple, TypeAlias

Parts: TypeAlias = dict[str, Any]
# The name of the part that has a container's items. It does not appear in key paths.
ITEMS = ""


class UnsupportedValueError(Exception):
    """The message says why a value cannot be restored exactly."""


class Identity(enum.Enum):
    NONE = enum.auto()  # Whether two equal values are one object is not saved.
    OBJECT = enum.auto()
    CONTAINER = enum.auto()  # Like a list, it is new in the argument of `load_state_dict`.


class Converter(NamedTuple):
    """One kind of value.

    Attributes:
        name: The stored name: the type's top-level package and its own name.
        split: Returns the parts, which are supported values.
        build: Takes the parts and the recorded object or None. It reuses that object if it can.
        read: Replaces `build` where the program's classes are not available.
        find_class: Takes the stored names and nodes of the parts, and returns the class of which
            `build` fills any instance. Only such a value may be part of a reference cycle.
    """

    name: str
    split: Callable[[Any], Parts]
    build: Callable[[Parts, Any], Any]
    identity: Identity = Identity.NONE
    read: Callable[[Parts], Any] | None = None
    find_class: Callable[[Parts], type] | None = None


def get_attributes(value: Any, names: str) -> Parts:
    """Return the attributes with the space-separated `names`."""
    return {name: getattr(value, name) for name in names.split()}


def expand_paths(text: str) -> str:
    """Format versions 1 and 2 have a placeholder for the output directory."""
    return text.replace("\0output_directory", os.environ.get("TIDEOVER_OUTPUT_DIRECTORY", "output"))
