"""Finds the instances of the program's classes in a value, and hashes their attributes."""

import types
from collections import deque
from collections.abc import Container, Iterator
from typing import Any

import numpy as np
import xxhash

from tideover.rank.outside import search
from tideover.rank.outside.plots import is_artist
from tideover.state.value_digests import compute_value_digest


def is_numeric(value: Any) -> bool:
    return issubclass(type(value), int | float | complex | np.ndarray | np.generic)


def list_own_instances(value: Any, known_ids: Container[int]) -> list[Any]:
    """Return those that `value` is or reaches, without the objects of `known_ids`."""
    return list(filter(_is_own_instance, _iterate_parts(value, known_ids)))


def has_artist(value: Any, known_ids: Container[int]) -> bool:
    """Return whether `value` is or reaches a part of a figure, other than one of `known_ids`."""
    return any(map(is_artist, _iterate_parts(value, known_ids)))


def compute_attribute_digest(value: Any, known_ids: Container[int]) -> int:
    """Hash the numbers in the instances and the containers that `value` is or reaches."""
    hasher = xxhash.xxh3_64()
    for item in filter(is_numeric, _iterate_parts(value, known_ids)):
        hasher.update(compute_value_digest(item).to_bytes(8))
    return hasher.intdigest()


def _iterate_parts(value: Any, known_ids: Container[int]) -> Iterator[Any]:
    items, visited_ids = [value], set[int]()
    for item in items:  # The list grows.
        if is_numeric(item) and type(item) is not np.ndarray:
            yield item
        elif id(item) not in known_ids and id(item) not in visited_ids:
            visited_ids.add(id(item))
            yield item
            if issubclass(type(item), dict | list | tuple | deque):
                items += item.values() if isinstance(item, dict) else item
            elif _is_own_instance(item):
                items += vars(item).values()


def _is_own_instance(value: Any) -> bool:
    kind = type(value)
    is_own = kind is types.SimpleNamespace or search.is_own_module(kind.__module__)
    return is_own and bool(kind.__dictoffset__) and not issubclass(kind, type)
