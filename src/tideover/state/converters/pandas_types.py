"""The tables, indexes, arrays and scalars of pandas.

The parts are copies. pandas shares memory between tables only until one is written, and a restore
that shared it again would lack the references through which pandas knows that.
"""

import importlib
from collections.abc import Callable
from typing import Any

import numpy as np

from tideover.state.converters.base import (
    Converter,
    Identity,
    Parts,
    UnsupportedValueError,
    get_attributes,
)


def _convert(
    class_name: str,
    split: Callable[[Any], Parts],
    build: Callable[..., Any],
    identity: Identity = Identity.NONE,
) -> Converter:
    """`build` takes the module `pandas`, and the parts as keywords."""

    def build_in_place(parts: Parts, existing: Any) -> Any:
        value = build(importlib.import_module("pandas"), **parts)
        if type(existing) is not type(value):
            return value
        existing._update_inplace(value)
        existing.attrs = value.attrs
        if value.ndim == 1:
            existing.name = value.name
        return existing

    return Converter(f"pandas.{class_name}", split, build_in_place, identity)


def _copy_values(values: Any) -> Any:
    return np.array(values, order="K") if isinstance(values, np.ndarray) else values


def _split_frame(frame: Any) -> Parts:
    # The grouping of columns into blocks decides the order of a sum along a row.
    blocks = tuple(
        (_copy_values(block.values), block.mgr_locs.as_array.copy()) for block in frame._mgr.blocks
    )
    return {"blocks": blocks, **get_attributes(frame, "index columns"), "attrs": dict(frame.attrs)}


def _build_frame(pandas: Any, blocks: Any, index: Any, columns: Any, attrs: Any) -> Any:
    internals = pandas.core.internals
    placement_class = pandas._libs.internals.BlockPlacement
    blocks = tuple(
        internals.blocks.new_block(values, placement_class(positions), ndim=2)
        for values, positions in blocks
    )
    manager = internals.managers.BlockManager(blocks, [columns, index])
    frame = pandas.DataFrame._from_mgr(manager, manager.axes)
    frame.attrs = attrs
    return frame


def _split_series(series: Any) -> Parts:
    values, attrs = _copy_values(series._values), dict(series.attrs)
    return {"values": values, **get_attributes(series, "index name"), "attrs": attrs}


def _build_series(pandas: Any, values: Any, index: Any, name: Any, attrs: Any) -> Any:
    series = pandas.Series(values, index, values.dtype, name, copy=False)
    series.attrs = attrs
    return series


def _split_index(index: Any) -> Parts:
    return {"values": _copy_values(index._values), "name": index.name}


def _build_index(pandas: Any, values: Any, name: Any) -> Any:
    return pandas.Index(values, dtype=values.dtype, name=name, tupleize_cols=False)


def _split_time_index(index: Any) -> Parts:
    frequency = index.freqstr
    to_offset = importlib.import_module("pandas.tseries.frequencies").to_offset
    try:
        is_exact = to_offset(frequency) == index.freq
    except ValueError:
        is_exact = False
    if not is_exact:
        raise UnsupportedValueError(f"the frequency {index.freq!r} has no name; set freq to None")
    return {"data": index._values, "freq": frequency, "name": index.name}


def _build_time_array(pandas: Any, values: Any, zone: Any) -> Any:
    if values.dtype.kind == "m":
        return pandas.arrays.TimedeltaArray._simple_new(values, dtype=values.dtype)
    unit = np.datetime_data(values.dtype)[0]
    dtype = values.dtype if zone is None else pandas.DatetimeTZDtype(unit, zone)
    return pandas.arrays.DatetimeArray._simple_new(values, dtype=dtype)


def _build_timestamp(pandas: Any, value: Any, zone: Any) -> Any:
    timestamp = pandas.Timestamp(value)
    return timestamp if zone is None else timestamp.tz_localize("UTC").tz_convert(zone)


def _split_strings(values: Any) -> Parts:
    dtype = values.dtype
    return {"items": tuple(values), "storage": dtype.storage, "missing": dtype.na_value}


def _build_strings(pandas: Any, items: Any, storage: str, missing: Any) -> Any:
    keywords = {} if missing is pandas.NA else {"na_value": missing}
    return pandas.array(list(items), pandas.StringDtype(storage, **keywords))


def _convert_nullable(name: str) -> Converter:
    return _convert(
        name,
        lambda values: {"values": values._data.copy(), "mask": values._mask.copy()},
        lambda pandas, **parts: getattr(pandas.arrays, name)(**parts),
    )


def _convert_time_index(name: str) -> Converter:
    return _convert(name, _split_time_index, lambda pandas, **parts: getattr(pandas, name)(**parts))


CONVERTERS = [
    _convert("DataFrame", _split_frame, _build_frame, Identity.OBJECT),
    _convert("Series", _split_series, _build_series, Identity.OBJECT),
    *(
        _convert(name, _split_index, _build_index)
        for name in ("Index", "CategoricalIndex", "PeriodIndex")
    ),
    *map(_convert_time_index, ("DatetimeIndex", "TimedeltaIndex")),
    _convert(
        "RangeIndex",
        lambda index: get_attributes(index, "start stop step name"),
        lambda pandas, **parts: pandas.RangeIndex(**parts),
    ),
    _convert(
        "MultiIndex",
        lambda index: {
            "levels": tuple(index.levels),
            "codes": tuple(map(np.array, index.codes)),
            "names": tuple(index.names),
        },
        lambda pandas, **parts: pandas.MultiIndex(**parts),
    ),
    Converter(
        "xarray.CFTimeIndex",
        _split_index,
        lambda parts, _: importlib.import_module("xarray").CFTimeIndex(*parts.values()),
    ),
    *(
        _convert(
            name,
            lambda values: {
                "values": _copy_values(values._ndarray),
                "zone": getattr(values, "tz", None),
            },
            _build_time_array,
        )
        for name in ("DatetimeArray", "TimedeltaArray")
    ),
    _convert(
        "PeriodArray",
        lambda values: {"values": values.asi8.copy(), "dtype": str(values.dtype)},
        lambda pandas, **parts: pandas.arrays.PeriodArray(**parts),
    ),
    _convert(
        "Categorical",
        lambda values: {
            "codes": values.codes.copy(),
            **get_attributes(values, "categories ordered"),
        },
        lambda pandas, **parts: pandas.Categorical.from_codes(**parts),
    ),
    *(
        _convert(name, _split_strings, _build_strings)
        for name in ("StringArray", "ArrowStringArray")
    ),
    *map(_convert_nullable, ("BooleanArray", "IntegerArray", "FloatingArray")),
    _convert("Timestamp", lambda time: {"value": time.asm8, "zone": time.tz}, _build_timestamp),
    _convert(
        "Timedelta",
        lambda duration: {"value": duration.asm8},
        lambda pandas, value: pandas.Timedelta(value),
    ),
    _convert(
        "Period",
        lambda period: {"ordinal": period.ordinal, "freq": period.freqstr},
        lambda pandas, **parts: pandas.Period(**parts),
    ),
    _convert("NaTType", lambda _: {}, lambda pandas: pandas.NaT),
    _convert("NAType", lambda _: {}, lambda pandas: pandas.NA),
]
