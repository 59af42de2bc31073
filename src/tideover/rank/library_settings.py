"""The global options of NumPy, matplotlib, pandas, xarray and `csv`, and the filters of `warnings`.

No function here imports a library, unless it restores one of its options.
"""

import csv
import enum
import functools
import importlib
import operator
import re
import sys
import types
import warnings
from collections.abc import Callable
from pathlib import PurePath
from typing import Any

import numpy as np

from tideover.rank.redirections import UnsavableValue
from tideover.rank.shown_warnings import ignore_warnings
from tideover.state.converters import definitions
from tideover.state.converters.base import UnsupportedValueError

_COLLECTION_TYPES = {kind.__name__: kind for kind in (list, tuple)}
# Each process selects its own back end, when it first plots.
_BACKEND_KEYS = ("backend", "backend_fallback", "interactive")
_DEFAULT = object()
_DIALECT_KEYS = [key for key in dir(csv.get_dialect("excel")) if not key.startswith("_")]


class Options:
    """One library's options. `read` and `assign` convert them to and from stored values.

    `assign_value` gets `_DEFAULT` for an option that `read_values` had omitted.
    """

    def __init__(
        self,
        name: str,
        read_values: Callable[[], dict[str, Any]],
        assign_value: Callable[[str, Any], object],
    ) -> None:
        self.name, self._read_values, self._assign_value = name, read_values, assign_value
        self._initial: dict[str, tuple[Any, Any]] = {}

    def finish_setup(self) -> None:
        """Keep the values of step 0, which need not be savable."""
        nodes = self.read()
        self._initial = {key: (nodes[key], value) for key, value in self._read_values().items()}

    def read(self) -> dict[str, Any]:
        items = self._read_values().items()
        return {key: [_encode_value(item, f"{self.name}'s option {key}")] for key, item in items}

    def assign(self, key: str, node: Any) -> None:
        if node is None:
            self._assign_value(key, _DEFAULT)
        elif key in self._initial and node == self._initial[key][0]:
            self._assign_value(key, self._initial[key][1])
        else:
            self._assign_value(key, _decode_value(node[0]))


def create_library_options() -> list[Options]:
    """Return the options of all libraries. Their names are stored."""
    return [
        Options("numpy", lambda: dict(np.get_printoptions()), _assign_print_option),
        Options("matplotlib", _read_plot_options, _assign_plot_option),
        Options("pandas", _read_pandas_options, _assign_pandas_option),
        Options("xarray", _read_xarray_options, _assign_xarray_option),
        Options("csv", _read_dialects, _assign_dialect),
        Options("warning_filters", _read_warning_filters, _assign_warning_filters),
    ]


def _encode_value(value: Any, name: str) -> Any:
    """A list in the result is a tagged node."""
    kind = type(value)
    if isinstance(value, enum.Enum):
        return _encode_value(value.value, name)
    if isinstance(value, np.generic | np.ndarray):
        return _encode_value(value.tolist(), name)
    if isinstance(value, PurePath):
        return str(value)
    if kind is float:
        return ["float", value.hex()]  # NaN would differ from itself.
    if value is None or kind in (bool, int, str):
        return value
    if kind in _COLLECTION_TYPES.values():
        return [kind.__name__, *(_encode_value(item, name) for item in value)]
    if kind is dict:
        return ["dict", _encode_value(list(value.items()), name)]
    if kind.__module__ == "cycler":
        return ["cycler", _encode_value(value.by_key(), name)]
    if kind is types.BuiltinMethodType and type(value.__self__) is str:
        return ["format", value.__self__] if value.__name__ == "format" else UnsavableValue(name)
    try:
        return ["function", _encode_value(definitions.describe_factory(value), name)]
    except (UnsupportedValueError, ValueError, RecursionError):
        return UnsavableValue(name)


def _decode_value(node: Any) -> Any:
    match node:
        case ["float", text]:
            return float.fromhex(text)
        case ["dict", items]:
            return dict(_decode_value(items))
        case ["cycler", columns]:
            return importlib.import_module("cycler").cycler(**_decode_value(columns))
        case ["format", text]:
            return text.format
        case ["function", description]:
            return definitions.find_factory(_decode_value(description), None)
        case [name, *items]:
            return _COLLECTION_TYPES[name](map(_decode_value, items))
    return node


def _assign_print_option(key: str, value: Any) -> None:
    options: dict[str, Any] = {**np.get_printoptions(), key: value}
    np.set_printoptions(**options)


def _read_plot_options() -> dict[str, Any]:
    module = sys.modules.get("matplotlib")
    defaults = getattr(module, "rcParamsOrig", None)
    if module is None or defaults is None:
        return {}
    return {
        key: value
        for key, value in dict.items(module.rcParams)
        if key not in _BACKEND_KEYS
        and _encode_value(value, key) != _encode_value(dict.get(defaults, key), key)
    }


def _assign_plot_option(key: str, value: Any) -> None:
    module = importlib.import_module("matplotlib")
    module.rcParams[key] = module.rcParamsOrig[key] if value is _DEFAULT else value


def _read_pandas_options() -> dict[str, Any]:
    """`get_option` warns about deprecated options."""
    if (config := sys.modules.get("pandas._config.config")) is None:
        return {}
    options = {}
    for key, option in config._registered_options.items():
        value = functools.reduce(operator.getitem, key.split("."), config._global_config)
        if _encode_value(value, key) != _encode_value(option.defval, key):
            options[key] = value
    return options


def _assign_pandas_option(key: str, value: Any) -> None:
    pandas = importlib.import_module("pandas")
    with ignore_warnings():
        default = pandas._config.config._registered_options[key].defval
        pandas.set_option(key, default if value is _DEFAULT else value)


def _read_xarray_options() -> dict[str, Any]:
    return dict(getattr(sys.modules.get("xarray.core.options"), "OPTIONS", {}))


def _assign_xarray_option(key: str, value: Any) -> None:
    """xarray keeps no defaults, so an option stays if a rollback precedes the import."""
    if value is not _DEFAULT:
        importlib.import_module("xarray.core.options").OPTIONS[key] = value


def _read_dialects() -> dict[str, Any]:
    return {
        name: {key: getattr(csv.get_dialect(name), key) for key in _DIALECT_KEYS}
        for name in csv.list_dialects()
    }


def _assign_dialect(name: str, options: Any) -> None:
    if options is _DEFAULT:
        csv.unregister_dialect(name)
    else:
        csv.register_dialect(name, **options)


def _read_warning_filters() -> dict[str, Any]:
    def describe_pattern(pattern: Any) -> Any:
        return (pattern.pattern, pattern.flags) if isinstance(pattern, re.Pattern) else pattern

    filters = [
        (
            action,
            describe_pattern(message),
            f"{category.__module__}:{category.__qualname__}",
            describe_pattern(module),
            line,
        )
        for action, message, categories, module, line in warnings.filters
        for category in (categories if isinstance(categories, tuple) else [categories])
    ]
    return {"filters": filters}


def _assign_warning_filters(_: str, filters: list[Any]) -> None:
    """A library that is not imported yet adds the filters for its own categories later."""

    def build_pattern(pattern: Any) -> Any:
        return re.compile(*pattern) if isinstance(pattern, tuple) else pattern

    warnings.resetwarnings()
    vars(warnings)["filters"] += [
        (action, build_pattern(message), category, build_pattern(module), line)
        for action, message, name, module, line in filters
        if (category := definitions.search_class(name))
    ]
