"""Splits the libraries' objects that steps create into values, and builds them again.

A stored name of a function selects only among numerical code. Any other class of a library gets its
attributes without a call of its methods.
"""

import contextlib
import copyreg
import functools
import importlib
import inspect
import io
import logging
import logging.handlers
import math
import random
import types
from typing import Any
from xml.etree.ElementTree import Element, ElementTree

import numpy as np

from tideover.errors import CorruptDataError
from tideover.rank.outside.factorizations import build_factors, split_factors
from tideover.rank.outside.file_readers import READER_BUILDERS, is_input, split_reader
from tideover.rank.outside.library_contents import (
    build_xml_element,
    get_handler_settings,
    get_netcdf_settings,
    get_xml_parts,
    is_console_handler,
    put_handler_settings,
    put_netcdf_settings,
)
from tideover.rank.outside.pandas_views import build_shared_view, build_view
from tideover.rank.outside.plots import build_region
from tideover.rank.outside.process_values import PROCESS_BUILDERS, split_process_value
from tideover.rank.outside.recreated_values import RECREATING_BUILDERS, split_recreated_value

_NUMERICAL_PACKAGES = (
    "scipy._lib.array_api_compat.",
    "scipy.integrate.",
    "scipy.interpolate.",
    "scipy.spatial.",
    "scipy.stats._continuous_distns",
    "scipy.stats._discrete_distns",
    "xarray.coding.",
    "xarray.core.indexing",
)
_PURE_FUNCTIONS: dict[str, Any] = {
    **{item.__name__: item for item in (abs, bool, complex, float, int, max, min, str, sum)},
    **{f"math.{name}": item for name, item in vars(math).items() if inspect.isbuiltin(item)},
    **{f"numpy.{name}": item for name, item in vars(np).items() if isinstance(item, np.ufunc)},
    **{f"numpy.{name}": getattr(np, name) for name in ("clip", "dot", "interp", "polyval")},
}
_PURE_FUNCTION_NAMES = {id(item): name for name, item in _PURE_FUNCTIONS.items()}
_GLOBAL_GENERATORS = {"numpy": vars(np.random.mtrand)["_rand"], "random": vars(random)["_inst"]}
_RESULT_PACKAGES = ("scipy.integrate.", "scipy.optimize.", "scipy.stats.")
_XARRAY_OPENERS = ("h5netcdf.File", "netCDF4.Dataset")


def split_library_value(value: Any) -> tuple[str, tuple[Any, ...]] | None:
    """Return the name of a builder and its arguments, or None if there is none for `value`."""
    kind = type(value)
    name = f"{str(kind.__module__).partition('.')[0]}.{kind.__name__}"
    if kind in (logging.FileHandler, logging.handlers.RotatingFileHandler):
        limits = (value.maxBytes, value.backupCount) if hasattr(value, "maxBytes") else ()
        settings = value.encoding, value.errors, value.level, value.formatter, value.filters
        return "handler", (value.baseFilename, limits, *settings)
    if kind is logging.StreamHandler and not is_console_handler(value):
        return "stream_handler", (value.stream, get_handler_settings(value))
    if kind is logging.Formatter:
        symbols = {logging.StrFormatStyle: "{", logging.StringTemplateStyle: "$"}
        return "formatter", (value._fmt, value.datefmt, symbols.get(type(value._style), "%"))
    if name == "matplotlib.BufferRegion":
        return "canvas_region", (value.get_extents(), np.array(value))
    if name == "netCDF4.Dataset" and value.isopen() and is_input(value.filepath()):
        return "netcdf_file", (value.filepath(), get_netcdf_settings(value))
    if name == "netCDF4.Variable" and value.group().isopen():
        return "item", (value.group(), value.name)
    if name == "h5py.File" and value and value.mode == "r" and is_input(value.filename):
        return "hdf5_file", (value.filename,)
    if name in ("h5py.Dataset", "h5py.Group") and value:
        return "item", (value.file, value.name)
    if name == "xarray.CachingFileManager" and value._mode == "r":
        opener, (path, *rest) = value._opener, value._args
        opener_name = f"{opener.__module__.partition('.')[0]}.{opener.__name__}"
        if opener_name in _XARRAY_OPENERS and not rest and is_input(path):
            return "xarray_file", (opener_name, path, dict(value._kwargs))
    if id(value) in _PURE_FUNCTION_NAMES:
        return "pure_function", (_PURE_FUNCTION_NAMES[id(value)],)
    for key, generator in _GLOBAL_GENERATORS.items():
        if value is generator:
            return "global_generator", (key,)
    if issubclass(kind, dict | tuple) and str(kind.__module__).startswith(_RESULT_PACKAGES):
        with contextlib.suppress(CorruptDataError):
            if _find_result_class(*(names := (kind.__module__, kind.__name__))) is kind:
                content = dict(value) if issubclass(kind, dict) else tuple(value)
                return "result", (*names, content, dict(getattr(value, "__dict__", {})))
    if kind is np.void and value.base is not None and not value.dtype.hasobject:
        return "item", (np.asarray(value), ())  # Both are views.
    if kind is Element:
        return "xml_element", tuple(get_xml_parts(value))
    if kind is ElementTree:
        return "xml_tree", (value.getroot(),)
    if kind is functools.partial:
        return "partial", (value.func, value.args, value.keywords)
    if kind in (io.BytesIO, io.StringIO) and not value.closed:
        return "memory_stream", (value.__getstate__(),)
    if factorization := split_factors(value):
        return "factors", factorization
    if isinstance(value, type | types.FunctionType):
        with contextlib.suppress(AttributeError, CorruptDataError):
            if _find_definition(value.__module__, value.__qualname__) is value:
                return "definition", (value.__module__, value.__qualname__)
    elif str(kind.__module__).startswith(_NUMERICAL_PACKAGES) and name.startswith("scipy."):
        with contextlib.suppress(TypeError):
            function, arguments, state, *items = value.__reduce_ex__(2)
            if function is vars(copyreg)["__newobj__"] and arguments == (kind,) and not any(items):
                return "instance", (kind, state)
    return split_reader(value) or split_recreated_value(value) or split_process_value(value)


def build_library_value(builder_name: str, arguments: tuple[Any, ...]) -> Any:
    """Invert `split_library_value`, after the output files are restored."""
    return _BUILDERS[builder_name](*arguments)


def _find_definition(module_name: str, qualified_name: str) -> Any:
    is_scalar_type = module_name == "numpy" and getattr(np, qualified_name) in np.ScalarType
    if not (is_scalar_type or module_name.startswith(_NUMERICAL_PACKAGES)):
        raise CorruptDataError(f"a checkpoint must not name {module_name}.{qualified_name}")
    module = importlib.import_module(module_name)
    definition: Any = functools.reduce(getattr, qualified_name.split("."), module)
    if getattr(definition, "__module__", None) != module_name:
        raise CorruptDataError(f"{module_name} does not define {qualified_name}")
    return definition


def _find_result_class(module_name: str, class_name: str) -> Any:
    is_allowed = module_name.startswith(_RESULT_PACKAGES)
    kind = vars(importlib.import_module(module_name)).get(class_name) if is_allowed else None
    if not (isinstance(kind, type) and issubclass(kind, dict | tuple)):
        raise CorruptDataError(f"a checkpoint must not name {module_name}.{class_name}")
    return kind


def _build_result(module_name: str, class_name: str, content: Any, attributes: Any) -> Any:
    result: Any = type(content).__new__(_find_result_class(module_name, class_name), content)
    if isinstance(result, dict):
        dict.update(result, content)
    if attributes:
        vars(result).update(attributes)
    return result


def _build_instance(kind: Any, state: Any) -> Any:
    """Apply `state` as the `copy` module does."""
    instance = kind.__new__(kind)
    if hasattr(instance, "__setstate__"):
        instance.__setstate__(state)
        return instance
    attributes, slots = state if isinstance(state, tuple) else (state, {})
    if attributes:
        vars(instance).update(attributes)
    for name, item in slots.items():
        setattr(instance, name, item)
    return instance


def _build_handler(
    path: str,
    limits: tuple[Any, ...],
    encoding: str | None,
    errors: str | None,
    level: int,
    formatter: logging.Formatter | None,
    filters: list[Any],
) -> logging.FileHandler:
    kind: Any = logging.handlers.RotatingFileHandler if limits else logging.FileHandler
    handler: logging.FileHandler = kind(
        path, "a", *limits, encoding=encoding, errors=errors, delay=True
    )
    handler.level, handler.formatter, handler.filters = level, formatter, filters
    return handler


def _build_stream_handler(stream: Any, settings: list[Any]) -> logging.Handler:
    put_handler_settings(handler := logging.StreamHandler(stream), settings)
    return handler


def _open_netcdf_file(path: str, settings: dict[str, tuple[bool, ...]]) -> Any:
    dataset = importlib.import_module("netCDF4").Dataset(path)
    put_netcdf_settings(dataset, settings)
    return dataset


def _create_file_manager(opener_name: str, path: str, options: dict[str, Any]) -> Any:
    module_name, class_name = _XARRAY_OPENERS[_XARRAY_OPENERS.index(opener_name)].split(".")
    opener = getattr(importlib.import_module(module_name), class_name)
    backends = importlib.import_module("xarray.backends")
    return backends.CachingFileManager(opener, path, mode="r", kwargs=options)


def _build_memory_stream(state: tuple[Any, ...]) -> Any:
    stream: Any = io.StringIO() if isinstance(state[0], str) else io.BytesIO()
    stream.__setstate__(state)
    return stream


_BUILDERS: dict[str, Any] = {
    **PROCESS_BUILDERS,
    **READER_BUILDERS,
    **RECREATING_BUILDERS,
    "stream_handler": _build_stream_handler,
    "canvas_region": build_region,
    "factors": build_factors,
    "pandas_shared_view": build_shared_view,
    "pandas_view": build_view,
    "xml_element": build_xml_element,
    "xml_tree": ElementTree,
    "memory_stream": _build_memory_stream,
    "partial": lambda function, items, keywords: functools.partial(function, *items, **keywords),
    "pure_function": _PURE_FUNCTIONS.__getitem__,
    "xarray_file": _create_file_manager,
    "definition": _find_definition,
    "formatter": logging.Formatter,
    "global_generator": _GLOBAL_GENERATORS.__getitem__,
    "result": _build_result,
    "handler": _build_handler,
    "hdf5_file": lambda path: importlib.import_module("h5py").File(path, "r"),
    "instance": _build_instance,
    "item": lambda group, name: group[name],
    "netcdf_file": _open_netcdf_file,
}
