"""Splits the values that the state format has no node for into parts, and builds them again.

Each type has its own converter. A stored name selects a converter or a class, and never a function
that receives stored arguments, so reading a checkpoint runs no code of its choice.
"""

import functools

import numpy as np

from tideover.errors import CorruptDataError
from tideover.state.converters import (
    containers,
    images,
    lazy_arrays,
    numpy_types,
    pandas_types,
    program_types,
    scalars,
)
from tideover.state.converters.base import Converter

# For the subclasses that a library has of one of its classes.
_CONVERTERS_BY_BASE = {**lazy_arrays.CONVERTERS_BY_BASE, "PIL.Image": images.IMAGE}
_CONVERTERS: dict[str, Converter] = {
    converter.name: converter
    for module in (containers, numpy_types, pandas_types, program_types, scalars)
    for converter in module.CONVERTERS
} | {converter.name: converter for converter in _CONVERTERS_BY_BASE.values()}


@functools.lru_cache(maxsize=1024)
def find_converter(kind: type) -> Converter | None:
    """Return the converter for values of exactly the type `kind`. This imports no library."""
    if issubclass(kind, np.dtype):
        return numpy_types.DTYPE
    package = str(kind.__module__).partition(".")[0]
    names = [f"{package}.{parent.__name__}" for parent in kind.__mro__]
    converters = (_CONVERTERS.get(names[0]), *map(_CONVERTERS_BY_BASE.get, names))
    return next(filter(None, converters), None) or program_types.find_converter(kind)


def get_converter(name: str) -> Converter:
    """Return the converter that a checkpoint names."""
    if name not in _CONVERTERS:
        raise CorruptDataError(f"the encoded state has a value of the unknown kind {name!r}")
    return _CONVERTERS[name]
