"""Writes one rank's variables as a NetCDF-4 file."""

import math
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

from tideover.archive.variables import Variable, format_key, limit_name, list_coordinates
from tideover.state.format import Array

MAX_DIMENSION_COUNT = 32  # HDF5's limit.
MAX_KEY_LENGTH = 4096


def write_netcdf(path: Path, variables: Sequence[Variable], attributes: Mapping[str, Any]) -> None:
    """Create the file `path`. `attributes` has at least `rank` and `step`."""
    # The library reads a relative path such as `http://host/file` as a URL.
    with netCDF4.Dataset(path.absolute(), "x") as dataset:
        dataset.set_fill_off()
        dataset.setncatts({**attributes, "coordinates": "tideover_rank tideover_step"})
        dimensions: dict[str, netCDF4.Dimension] = {}
        targets = []
        for variable in (*list_coordinates(attributes), *variables):
            for part, properties in _convert_variable(variable):
                array = part.array
                if array.ndim > MAX_DIMENSION_COUNT:
                    properties["numpy_shape"] = array.shape
                    array = array.reshape(math.prod(array.shape[:-1]), array.shape[-1])
                # Equal names let xarray combine the variables that have equal shapes.
                names = [f"axis{axis}_{size}" for axis, size in enumerate(array.shape)]
                if array.dtype.kind == "S":  # xarray joins characters only along such a dimension.
                    names[-1] = f"characters_{array.shape[-1]}"
                for name, size in zip(names, array.shape, strict=True):
                    if name not in dimensions:
                        dimensions[name] = dataset.createDimension(name, size)
                target = dataset.createVariable(
                    part.name, array.dtype, [dimensions[name] for name in names], fill_value=False
                )
                target.set_auto_maskandscale(False)
                target.set_auto_chartostring(False)
                if part.key:
                    target.setncatts({"key": part.key[:MAX_KEY_LENGTH], **properties})
                targets.append((target, array))
        # Each change from defining to writing makes the library visit every variable.
        for target, array in targets:
            if array.size:
                target[...] = array


def _convert_variable(variable: Variable) -> Iterator[tuple[Variable, dict[str, Any]]]:
    """Yield variables of NetCDF's primitive types, each with the attributes that describe it."""
    name, key, array = variable
    dtype = array.dtype
    parts = []
    if dtype.names is not None:
        parts = [(format_key(field), f"[{field!r}]", array[field]) for field in dtype.names]
    elif dtype.char in "FD":
        parts = [("real", ".real", array.real), ("imag", ".imag", array.imag)]
    for suffix, accessor, part in parts:
        yield from _convert_variable(Variable(limit_name(f"{name}.{suffix}"), key + accessor, part))
    if parts:
        return
    array = array.astype(dtype.newbyteorder("="), copy=False)
    properties: dict[str, Any] = {"numpy_dtype": array.dtype.str}
    if dtype.kind in "iu" or dtype.char in "fd":
        properties = {}
    elif dtype.kind == "b":
        array, properties = array.view(np.int8), {"dtype": "bool"}  # xarray's convention
    elif dtype.char == "e":
        array = array.astype(np.float32)
    elif dtype.kind in "mM":
        array = array.view(np.int64)
    elif dtype.kind == "U":
        encoded = np.strings.encode(array, "utf-8", "backslashreplace")
        array, properties = _split_items(encoded, "S1"), {"_Encoding": "utf-8"}
    elif dtype.kind == "S":
        array, properties = _split_items(array, "S1"), {}
    else:
        array = _split_items(array, "u1")
    yield Variable(name, key, array), properties


def _split_items(array: Array, byte_dtype: str) -> Array:
    """Return the bytes of each item along a new last axis."""
    if byte_dtype == "S1":
        array = np.asarray(array, f"S{max(array.itemsize, 1)}")
    return np.frombuffer(array.tobytes(), byte_dtype).reshape(*array.shape, array.itemsize)
