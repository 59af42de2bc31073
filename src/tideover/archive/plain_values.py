"""Reduces the values that have a converter to arrays, strings, lists and dicts, for an export."""

import array
import datetime
import random
from collections import deque
from typing import Any

import numpy as np

from tideover.state.converters import find_converter

MAX_EXACT_INTEGER = 2**53
_TEXT_PACKAGES = ("decimal", "fractions", "pathlib", "uuid", "zoneinfo", "datetime")


def simplify_value(value: Any) -> Any:
    """Return `value`, or an equivalent of a simpler type. Its items may need the same."""
    kind: type = type(value)
    converter = None if kind is np.ndarray and value.dtype != object else find_converter(kind)
    if converter is None or (isinstance(value, dict) and kind.__module__ == "collections"):
        return value
    package = converter.name.partition(".")[0]
    if package == "xarray" and hasattr(value, "dims"):
        return _simplify_labelled_array(value)
    if package == "pandas":
        return _simplify_table(value)
    if package == "scipy":
        entries = value.tocoo()
        return {"data": entries.data, "coords": np.array(entries.coords), "shape": entries.shape}
    if isinstance(value, np.ma.MaskedArray):
        return {"data": np.asarray(value.data), "mask": np.ma.getmaskarray(value)}
    if isinstance(value, np.ndarray | array.array):
        return value.tolist() if kind is np.ndarray else np.asarray(value)
    if isinstance(value, set | frozenset):
        return _sort_items(value)
    if isinstance(value, deque):
        return list(value)
    if isinstance(value, tuple):
        return value._asdict()  # type: ignore[attr-defined]
    if isinstance(value, random.Random):
        return dict(zip(("version", "words", "gauss"), value.getstate(), strict=True))
    if isinstance(value, datetime.timedelta):
        return value.total_seconds()
    if hasattr(kind, "isoformat"):
        return value.isoformat()
    if package in _TEXT_PACKAGES or isinstance(value, np.dtype):
        return str(value)
    return converter.split(value)


def _sort_items(items: Any) -> list[Any]:
    try:
        return sorted(items)
    except TypeError:
        return sorted(items, key=repr)


def _simplify_labelled_array(value: Any) -> Any:
    if hasattr(value, "data_vars"):
        return {name: variable.values for name, variable in value.variables.items()}
    if hasattr(type(value), "coords"):
        coordinates = {name: variable.values for name, variable in value.coords.items()}
        return {"data": value.values, "coords": coordinates}
    return simplify_value(value.values)


def _simplify_table(value: Any) -> Any:
    name = type(value).__name__
    if name == "DataFrame":
        is_unique = value.columns.is_unique
        columns = {
            key if is_unique else (position, key): _convert_column(column)
            for position, (key, column) in enumerate(value.items())
        }
        return {"index": value.index, "columns": columns}
    if name == "Series":
        return {"index": value.index, "data": _convert_column(value)}
    if hasattr(value, "__len__"):
        return simplify_value(_convert_column(value))
    if name == "Timedelta":
        return value.total_seconds()
    return value.isoformat() if name == "Timestamp" else str(value)


def _convert_column(column: Any) -> Any:
    """Return integers with missing values as a masked array if float64 could round them."""
    values = np.asarray(column)
    if values.dtype.kind != "f" or not (np.abs(values) >= np.float64(MAX_EXACT_INTEGER)).any():
        return values
    items = getattr(column, "array", column)
    if getattr(items, "categories", items).dtype.kind not in "iu":
        return values
    if hasattr(items, "categories"):
        integers = np.asarray(items.categories)[items.codes]
    else:
        integers = np.asarray(items.fillna(0))
    return np.ma.MaskedArray(integers, np.isnan(values))
