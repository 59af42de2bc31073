"""NumPy's array subclasses, arrays of objects, and dtypes.

A subclass is saved as a plain view of its memory, so it keeps its overlap with other arrays.
"""

from typing import Any

import msgspec
import numpy as np

from tideover.state import format as form
from tideover.state.converters.base import (
    ITEMS,
    Converter,
    Identity,
    Parts,
    UnsupportedValueError,
    get_attributes,
)
from tideover.state.format import Array

_MASK_ATTRIBUTES = "_mask _fill_value _hardmask _sharedmask"


def create_plain_view(value: Any) -> Array:
    """Return an `ndarray` on the memory of `value`, which may be of a subclass."""
    if value.dtype.type is np.record:
        return np.ndarray.view(value, np.dtype((np.void, value.dtype)), np.ndarray)
    return np.ndarray.view(value, np.ndarray)


def _build_view(kind: Any, data: Array, existing: Any) -> Any:
    is_reusable = type(existing) is kind and existing.dtype == data.dtype
    if is_reusable and existing.__array_interface__ == data.__array_interface__:
        return existing
    return data.view(kind)


def _convert_subclass(kind: type) -> Converter:
    def split(value: Any) -> Parts:
        if getattr(value, "_mmap", None) is not None:
            raise UnsupportedValueError("the numpy.memmap is a view of a file; use numpy.array(it)")
        return {ITEMS: create_plain_view(value)}

    return Converter(
        f"numpy.{kind.__name__}",
        split,
        lambda parts, existing: _build_view(kind, parts[ITEMS], existing),
        Identity.OBJECT,
    )


def _split_masked_array(value: Any) -> Parts:
    if value.baseclass is not np.ndarray:
        raise UnsupportedValueError(f"it masks a {value.baseclass.__qualname__}, not an ndarray")
    return {"data": create_plain_view(value), **get_attributes(value, _MASK_ATTRIBUTES)}


def _build_masked_array(parts: Parts, existing: Any) -> Any:
    value = _build_view(np.ma.MaskedArray, parts.pop("data"), existing)
    vars(value).update(parts)
    return value


def _split_objects(value: Array) -> Parts:
    order: Any = "F" if value.flags.f_contiguous and not value.flags.c_contiguous else "C"
    parts = {ITEMS: tuple(value.ravel(order)), "shape": value.shape, "order": order}
    return parts if value.flags.writeable else parts | {"is_writeable": False}


def _build_objects(parts: Parts, existing: Any) -> Array:
    items = np.fromiter(parts[ITEMS], object, len(parts[ITEMS]))
    value = items.reshape(parts["shape"], order=parts["order"]).copy("K")  # It owns its memory.
    is_reusable = type(existing) is np.ndarray and existing.dtype == object
    is_reusable = is_reusable and (existing.flags.writeable or existing.flags.owndata)
    if is_reusable and existing.shape == value.shape:
        existing.flags.writeable = True
        existing[...] = value
        value = existing
    value.flags.writeable = parts.get("is_writeable", True)
    return value


def _split_dtype(dtype: np.dtype[Any]) -> Parts:
    try:
        description = None if dtype.kind == "O" else form.encode_dtype(dtype)
    except TypeError as error:
        raise UnsupportedValueError(str(error)) from None
    return {"description": msgspec.msgpack.encode(description)}


def _build_dtype(parts: Parts, _: Any) -> np.dtype[Any]:
    description = msgspec.msgpack.decode(parts["description"], type=form.Dtype | None)
    return np.dtype(object) if description is None else form.decode_dtype(description)


DTYPE = Converter("numpy.dtype", _split_dtype, _build_dtype)
CONVERTERS = [
    DTYPE,
    # The encoder stores all other plain arrays itself.
    Converter("numpy.ndarray", _split_objects, _build_objects, Identity.OBJECT),
    Converter("numpy.MaskedArray", _split_masked_array, _build_masked_array, Identity.OBJECT),
    Converter("numpy.MaskedConstant", lambda _: {}, lambda *_: np.ma.masked),
    *map(_convert_subclass, (np.matrix, np.recarray, np.memmap)),
]
