"""Splits each object of an `object_graph` into its parts, and builds it from them."""

import contextlib
import copy
import copyreg
import enum
import functools
import gc
import importlib
import itertools
import sys
import types
from collections import OrderedDict, defaultdict
from collections.abc import Container, Sequence
from typing import Any, NamedTuple

from tideover.errors import CorruptDataError
from tideover.rank.outside.holders import find_slots
from tideover.rank.outside.plots import detach_links, is_plot_type
from tideover.state.converters.definitions import describe_code, find_code

INSTANCE_TAG = "instance"
# Its builder reads the arguments, so they must be filled first.
REDUCED_TAG = "reduced"
# Figures hold their objects. A restore calls the constructors that these name in `__reduce__`.
_PLOT_PACKAGES = (
    *("cartopy", "cycler", "dateutil", "inspect", "matplotlib", "mpl_toolkits", "nc_time_axis"),
    *("pandas._libs", "pandas.plotting", "pyproj", "seaborn", "shapely"),
)
_CONTAINER_TYPES = (OrderedDict, defaultdict, dict, list, set, tuple, frozenset, str)
_HEAP_TYPE_FLAG, _IMMUTABLE_TYPE_FLAG = 1 << 9, 1 << 8


class Parts(NamedTuple):
    """`build_object` takes `tag` and `arguments`. The others may refer back to the object.

    `items` of a mapping, and `attributes`, alternate between keys and values.
    """

    tag: str
    arguments: Sequence[Any]
    items: Sequence[Any] = ()
    attributes: Sequence[Any] = ()


@functools.lru_cache(maxsize=4096)
def _is_graph_type(kind: type) -> bool:
    is_tree = any(
        (parent.__module__, parent.__name__) == ("xarray.core.datatree", "DataTree")
        for parent in kind.__mro__
    )
    return (is_tree or is_plot_type(kind)) and all(
        parent in _CONTAINER_TYPES
        or (
            parent.__flags__ & (_HEAP_TYPE_FLAG | _IMMUTABLE_TYPE_FLAG) == _HEAP_TYPE_FLAG
            and parent.__module__ not in ("enum", "pybind11_builtins", "sip", "Shiboken")
        )
        for parent in kind.__mro__[:-1]
    )


def is_graph_object(value: Any) -> bool:
    """Return whether `value` is saved by its attributes, together with all that it reaches."""
    kind: type = type(value)
    return _is_graph_type(kind)


def read_attributes(value: Any) -> dict[str, Any]:
    """Return a copy of the attributes of the graph object `value`."""
    kind: type = type(value)
    attributes = dict(vars(value)) if kind.__dictoffset__ else {}
    for key, member in find_slots(kind).items():
        with contextlib.suppress(AttributeError):
            attributes[key] = member.__get__(value)
    detach_links(value, attributes)
    return attributes


def split_object(value: Any, packages: Container[str]) -> Parts | None:
    """Return None unless `value` is a graph object, a container, or code of `packages`."""
    kind = type(value)
    if kind in (tuple, frozenset):
        return Parts(kind.__name__, list(value))
    if kind in (dict, OrderedDict, list, set):
        return Parts(kind.__name__, (), _list_items(value))
    if kind is defaultdict:
        return Parts("defaultdict", [value.default_factory], _list_items(value))
    if is_graph_object(value):
        return split_instance(value)
    if kind is types.MethodType and type(value.__func__) is types.FunctionType:
        return Parts("method", [value.__func__, value.__self__])
    if kind is types.BuiltinMethodType and issubclass(type(value.__self__), _CONTAINER_TYPES):
        return Parts("attribute", [value.__self__, value.__name__])
    if kind is functools.partial:
        return Parts("partial", [value.func, value.args, *value.keywords.items()])
    if kind is itertools.count and (start := repr(value)[6:-1]).isdigit():
        return Parts("count", [int(start)])
    if issubclass(kind, enum.Enum) and value.name in kind.__members__:
        return Parts("attribute", [kind, value.name])
    return _split_code(value, packages) if callable(value) else None


def split_instance(value: Any) -> Parts:
    """Return the class, the items and the attributes of `value`."""
    kind = type(value)
    attributes = list(itertools.chain.from_iterable(read_attributes(value).items()))
    class_part = kind if _has_name(kind) else _split_generated_class(value) or kind
    content = [base(value[:]) for base in (tuple, str) if issubclass(kind, base)]
    return Parts(INSTANCE_TAG, [class_part, *content], _list_items(value), attributes)


def has_own_reduction(kind: type) -> bool:
    """Return whether one of `_PLOT_PACKAGES` defines the `__reduce__` of `kind`."""
    return _is_from_plot_package(kind.__reduce__)


def reduce_object(value: Any) -> Parts | None:
    """Return the parts that a pickle would have, if `value` is from one of `_PLOT_PACKAGES`."""
    if not _is_from_plot_package(type(value)) or hasattr(type(value), "close"):
        return None
    with contextlib.suppress(Exception):  # Any library's `__reduce__` runs here.
        function, arguments, *rest = value.__reduce_ex__(2)
        if function is vars(copyreg)["__newobj__"]:
            function = None
        if not any(rest[1:]) and _is_from_plot_package(function or arguments[0]):
            return Parts(REDUCED_TAG, [function, arguments, *rest[:1]])
    return None


def build_object(tag: str, arguments: list[Any], packages: Container[str]) -> Any:
    """Return an object that `fill_object` completes. Only modules of `packages` are imported."""
    match tag, arguments:
        case "tuple" | "frozenset", _:
            return (tuple if tag == "tuple" else frozenset)(arguments)
        case "instance", [kind, *content]:
            bases = (*_CONTAINER_TYPES, types.SimpleNamespace)
            base = next((x for x in bases if issubclass(kind, x)), object)
            return base.__new__(kind, *content)
        case "partial", [function, positional, *keywords]:
            return functools.partial(function, *positional, **dict(keywords))
        case "definition", [module_name, name]:
            return functools.reduce(getattr, name.split("."), _import_module(module_name, packages))
        case "closure", [module_name, code_name, defaults, keyword_defaults, *cells]:
            namespace = vars(_import_module(module_name, ()))
            code = find_code(module_name, code_name)
            function = types.FunctionType(code, namespace, None, defaults, tuple(cells))
            function.__kwdefaults__ = keyword_defaults
            return function
    return _BUILDERS[tag](*arguments)


def fill_object(value: Any, items: list[Any]) -> None:
    """Give `value` the `Parts.items`."""
    if type(value) is types.CellType:
        for item in items:
            value.cell_contents = item
    elif isinstance(value, dict):
        base: Any = OrderedDict if isinstance(value, OrderedDict) else dict
        base.clear(value)
        for key, item in zip(items[::2], items[1::2], strict=True):
            base.__setitem__(value, key, item)
    elif isinstance(value, list):
        value[:] = items
    elif isinstance(value, set):
        value.update(items)


def write_attributes(value: Any, attributes: dict[str, Any]) -> None:
    """Assign `attributes` without a call of the code of `value`."""
    kind: type = type(value)
    slots = find_slots(kind)
    for key, item in attributes.items():
        if key in slots:
            slots[key].__set__(value, item)
        else:
            vars(value)[key] = item


def _list_items(value: Any) -> list[Any]:
    if isinstance(value, dict):
        return list(itertools.chain.from_iterable(list(value.items())))
    return list(value) if isinstance(value, list | set) else []


def _split_code(value: Any, packages: Container[str]) -> Parts | None:
    if _has_name(value) and _is_importable(value.__module__, packages):
        return Parts("definition", [value.__module__, value.__qualname__])
    if type(value) is not types.FunctionType:
        return None
    if not (module_name := value.__globals__.get("__name__", "")).startswith(_PLOT_PACKAGES):
        return None
    cells = [Parts("cell", (), gc.get_referents(cell)) for cell in value.__closure__ or ()]
    defaults = value.__defaults__, value.__kwdefaults__
    return Parts("closure", [module_name, describe_code(value.__code__), *defaults, *cells])


def _has_name(definition: Any) -> bool:
    """Return whether the module of `definition` has it under its qualified name."""
    with contextlib.suppress(AttributeError, KeyError):
        module = sys.modules[definition.__module__]
        return functools.reduce(getattr, definition.__qualname__.split("."), module) is definition
    return False


def _split_generated_class(value: Any) -> Parts | None:
    """matplotlib generates some classes of norms and axes, whose `__reduce__` does that again."""
    if not has_own_reduction(type(value)):
        return None
    function, arguments = value.__reduce__()[:2]
    return Parts("class", [Parts(REDUCED_TAG, [function, arguments])])


def _is_from_plot_package(definition: Any) -> bool:
    return str(getattr(definition, "__module__", None)).startswith(_PLOT_PACKAGES)


def _is_importable(module_name: str, packages: Container[str]) -> bool:
    return module_name.startswith(_PLOT_PACKAGES) or module_name.partition(".")[0] in packages


def _import_module(name: str, packages: Container[str]) -> types.ModuleType:
    if not _is_importable(name, packages) or name.endswith(".__main__"):
        raise CorruptDataError(f"a checkpoint must not name the module {name}")
    return importlib.import_module(name)


def _build_reduced(function: Any, arguments: tuple[Any, ...], state: Any = None) -> Any:
    if not _is_from_plot_package(function or arguments[0]):
        raise CorruptDataError(f"a checkpoint must not name {function or arguments[0]}")
    reconstruct = vars(copy)["_reconstruct"]
    return reconstruct(None, None, function or vars(copyreg)["__newobj__"], arguments, state)


_BUILDERS: dict[str, Any] = {
    **{kind.__name__: kind for kind in (OrderedDict, defaultdict, dict, list, set)},
    "attribute": getattr,
    "cell": types.CellType,
    "class": type,
    "count": itertools.count,
    "method": types.MethodType,
    REDUCED_TAG: _build_reduced,
}
