"""Reads and writes what a program can assign to an array in place, other than its items."""

import operator
import sys
import weakref
from typing import Any

import numpy as np

from tideover.rank.outside.holders import Content


def has_variable_layout(array: Any) -> bool:
    """The shape of any other array is saved with its content."""
    return array.base is not None or array.dtype.names is not None or _has_unit(array)


def create_layout_content(name: str, identifier: str, array: Any) -> Content:
    """Return a holder that lets the program release `array`."""
    reference, initial = weakref.ref(array), _get_layout(array)

    def get(_: object) -> tuple[Any, ...]:
        return initial if (current := reference()) is None else _get_layout(current)

    def put(_: object, layout: tuple[Any, ...]) -> None:
        if (current := reference()) is not None:
            _put_layout(current, layout)

    return Content(f"the layout of {name}", identifier, reference, get, put, operator.eq)


def _get_layout(array: Any) -> tuple[Any, ...]:
    """Return the shape of a view, the names of the fields, and the unit of astropy's `Quantity`."""
    shape = None if array.base is None else array.shape
    unit = None
    if _has_unit(array):  # The text of a whole unit has a rounded scale.
        unit = array.unit.scale, tuple(map(str, array.unit.bases)), tuple(array.unit.powers)
    return shape, array.dtype.names, unit


def _put_layout(array: Any, layout: tuple[Any, ...]) -> None:
    shape, names, unit = layout
    if shape not in (None, array.shape):
        array.shape = shape
    if names != array.dtype.names:
        array.dtype.names = names
    if unit != _get_layout(array)[2]:
        units, (scale, bases, powers) = sys.modules["astropy.units"], unit
        array._unit = units.CompositeUnit(scale, list(map(units.Unit, bases)), list(powers))


def _has_unit(array: Any) -> bool:
    unit = None if type(array) is np.ndarray else getattr(array, "__dict__", {}).get("_unit")
    return type(unit).__module__ == "astropy.units.core"
