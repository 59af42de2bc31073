"""xarray's arrays whose data is still in a file, and the zarr codecs in a variable's encoding.

A slice of a lazy array is a copy, and a slice of a loaded one is a view. So a capture reads the
data without loading the program's array, and a restore builds an array that is lazy too.
"""

import functools
import importlib
from typing import Any

import numpy as np

from tideover.state.converters.base import Converter, Parts


def _split_lazy_array(value: Any) -> Parts:
    return {"data": np.array(value.get_duck_array())}


def _build_lazy_array(parts: Parts, _: Any) -> Any:
    indexing = importlib.import_module("xarray.core.indexing")
    return indexing.LazilyIndexedArray(_create_backend_array(parts["data"]))


@functools.cache
def _create_backend_class() -> type:
    indexing = importlib.import_module("xarray.core.indexing")
    base: Any = importlib.import_module("xarray.backends").BackendArray

    class MemoryBackendArray(base):  # type: ignore[misc]
        """Returns a new array for each read, as a file does."""

        def __init__(self, data: Any) -> None:
            self.data, self.shape, self.dtype = data, data.shape, data.dtype

        def __getitem__(self, key: Any) -> Any:
            return np.array(
                indexing.apply_indexer(indexing.as_indexable(self.data), key), order="C"
            )

        def __reduce__(self) -> tuple[Any, ...]:
            return _create_backend_array, (self.data,)

    return MemoryBackendArray


def _create_backend_array(data: Any) -> Any:
    return _create_backend_class()(data)


def _build_zarr_codec(parts: Parts, _: Any) -> Any:
    description = parts["description"]
    kind = importlib.import_module("zarr.registry").get_codec_class(description["name"])
    return kind.from_dict(description)


_LAZY_ARRAY = Converter(
    "xarray.lazy array",
    _split_lazy_array,
    _build_lazy_array,
    read=lambda parts: parts["data"],
)
_ZARR_CODEC = Converter(
    "zarr.codec",
    lambda codec: {"description": codec.to_dict()},
    _build_zarr_codec,
    read=lambda parts: parts["description"],
)
_NUMCODECS_CODEC = Converter(
    "numcodecs.codec",
    lambda codec: {"description": codec.get_config()},
    lambda parts, _: importlib.import_module("numcodecs").get_codec(parts["description"]),
    read=lambda parts: parts["description"],
)
CONVERTERS_BY_BASE = {
    "xarray.ExplicitlyIndexed": _LAZY_ARRAY,
    "zarr.BaseCodec": _ZARR_CODEC,
    "numcodecs.Codec": _NUMCODECS_CODEC,
}
