"""Enums, named tuples, and objects that consist of their attributes."""

import collections
import contextlib
import dataclasses
import enum
import functools
import importlib
import operator
import sys
import types
from collections.abc import Iterator
from typing import Any

from tideover.errors import ProgramError
from tideover.state.converters import definitions
from tideover.state.converters.base import (
    Converter,
    Identity,
    Parts,
    UnsupportedValueError,
    expand_paths,
)

_CLASS = "__class__"
_HEAP_TYPE_FLAG = 1 << 9
# A class with one of these methods has state that its attributes do not describe.
_RESOURCE_METHODS = ("__del__", "__getstate__", "__reduce__", "__reduce_ex__")
_SPARSE_FORMATS = ("bsr", "coo", "csc", "csr", "dia", "dok", "lil")
# A read or a write of a lazy xarray variable replaces the `array` of these.
_WRAPPER_NAMES = ("CopyOnWriteArray", "MemoryCachedArray", "NumpyIndexingAdapter")
_LIBRARY_CLASSES = {
    "types": ["SimpleNamespace"],
    "argparse": ["Namespace"],
    "scipy.sparse": [f"{name}_{kind}" for name in _SPARSE_FORMATS for kind in ("array", "matrix")],
    "xarray": ["DataArray", "Dataset", "Variable", "IndexVariable"],
    "xarray.core.indexes": ["PandasIndex", "PandasMultiIndex"],
    "xarray.core.indexing": [
        "PandasIndexingAdapter",
        "PandasMultiIndexingAdapter",
        *_WRAPPER_NAMES,
    ],
}


@functools.lru_cache(maxsize=1024)
def _list_slots(kind: type) -> dict[str, Any]:
    return {
        name: member
        for parent in reversed(kind.__mro__)
        if "__slots__" in vars(parent)
        for name, member in vars(parent).items()
        if type(member) is types.MemberDescriptorType
    }


def _iterate_attributes(value: Any) -> Iterator[tuple[str, Any]]:
    kind: type = type(value)
    for name, member in _list_slots(kind).items():
        with contextlib.suppress(AttributeError):  # The slot is empty.
            yield name, member.__get__(value)
    if kind.__dictoffset__:
        yield from vars(value).items()


def _set_attributes(kind: Any, attributes: Parts, existing: Any) -> Any:
    """This runs no `__init__`, `__post_init__` or `__setattr__`."""
    value = existing if type(existing) is kind else kind.__new__(kind)
    slots = _list_slots(kind)
    for name, member in slots.items():
        with contextlib.suppress(AttributeError):
            member.__delete__(value)
        if name in attributes:
            member.__set__(value, attributes[name])
    if kind.__dictoffset__:
        vars(value).clear()
        vars(value).update(
            (sys.intern(name) if type(name) is str else name, item)  # As an assignment does.
            for name, item in attributes.items()
            if name not in slots
        )
    return value


def _convert_library_class(module_name: str, class_name: str) -> Converter:
    package = module_name.partition(".")[0]

    def split(value: Any) -> Parts:
        attributes = dict(_iterate_attributes(value))
        if package == "xarray":
            attributes.pop("_cache", None)  # The accessors that were used.
            for name in attributes.keys() & {"_attrs", "_encoding"}:  # A read creates these.
                attributes[name] = attributes[name] or None
            if "_close" in attributes:  # An open file's method.
                attributes["_close"] = None
        return attributes

    def find_class(_: Parts) -> Any:
        return getattr(importlib.import_module(module_name), class_name)

    def build(parts: Parts, existing: Any) -> Any:
        kind = find_class(parts)
        if package == "xarray":
            _expand_source(parts)
        return _set_attributes(kind, parts, existing)

    read = operator.itemgetter("array") if class_name in _WRAPPER_NAMES else None
    converter = Converter(f"{package}.{class_name}", split, build, Identity.OBJECT, read)
    return converter._replace(find_class=find_class) if "Namespace" in class_name else converter


def _expand_source(attributes: Parts) -> None:
    """The encoding of an xarray object has the path of its file, which may be an output file."""
    source = (attributes.get("_encoding") or {}).get("source")
    if type(source) is str and expand_paths(source) != source:
        attributes["_encoding"] = attributes["_encoding"] | {"source": expand_paths(source)}


def _split_instance(value: Any) -> Parts:
    kind: type = type(value)
    return {_CLASS: definitions.describe_class(kind), **dict(_iterate_attributes(value))}


def _find_class(parts: Parts, converter: Converter) -> Any:
    kind = definitions.find_class(name := parts.pop(_CLASS))
    if find_converter(kind) is not converter:
        raise ProgramError(f"{name} was saved as the kind {converter.name!r}, which it is no more")
    return kind


def _remove_class(parts: Parts) -> Parts:
    return {name: item for name, item in parts.items() if name != _CLASS}


@functools.cache
def _create_tuple_class(name: str, fields: tuple[str, ...]) -> Any:
    module_name, _, qualified_name = name.partition(":")
    short_name = qualified_name.rpartition(".")[2]
    return collections.namedtuple(short_name, fields, rename=True, module=module_name)


@functools.cache
def _find_tuple_class(name: str, fields: tuple[str, ...]) -> Any:
    """A library may create its named tuples on demand."""
    with contextlib.suppress(ProgramError):
        kind = definitions.find_class(name)
        if issubclass(kind, tuple) and getattr(kind, "_fields", None) == fields:
            return kind
    return _create_tuple_class(name, fields)


def _split_tuple(value: Any) -> Parts:
    if getattr(value, "__dict__", None):
        raise UnsupportedValueError("the named tuple has attributes beside its fields")
    name = f"{type(value).__module__}:{type(value).__qualname__}"
    return {_CLASS: name, **dict(zip(value._fields, value, strict=True))}


def _build_tuple(parts: Parts, existing: Any) -> Any:
    if existing is not None:
        return existing
    return tuple.__new__(_find_tuple_class(parts.pop(_CLASS), tuple(parts)), parts.values())


def _read_tuple(parts: Parts) -> Any:
    return _create_tuple_class(parts.pop(_CLASS), tuple(parts))(*parts.values())


@functools.cache
def _create_record_class(name: str, fields: tuple[str, ...]) -> Any:
    """Return a named tuple class whose instances, like a dataclass's, differ from another's."""

    class Record(_create_tuple_class(name, fields)):  # type: ignore[misc]
        __slots__ = ()
        __hash__ = tuple.__hash__
        _dataclass_name = name

        def __eq__(self, other: object) -> bool:
            return (
                getattr(other, "_dataclass_name", name) == name
                and tuple.__eq__(self, other) is True
            )

        def __ne__(self, other: object) -> bool:
            return not self == other

    Record.__name__ = Record.__qualname__ = Record.__bases__[0].__name__
    Record.__module__ = Record.__bases__[0].__module__
    return Record


def _read_record(parts: Parts) -> Any:
    return _create_record_class(parts.pop(_CLASS), tuple(parts))(*parts.values())


def _split_member(member: Any) -> Parts:
    is_named = member.name in type(member).__members__  # A combination of flags is not.
    key = {"name": member.name} if is_named else {"value": member.value}
    kind: type = type(member)
    return {_CLASS: definitions.describe_class(kind), **key}


def _build_member(parts: Parts, _: Any) -> Any:
    kind = _find_class(parts, _ENUM)
    return kind[parts["name"]] if "name" in parts else kind(parts["value"])


def _read_member(parts: Parts) -> str:
    class_name = parts[_CLASS].partition(":")[2].rpartition(".")[2]
    return f"{class_name}.{parts['name']}" if "name" in parts else f"{class_name}({parts['value']})"


_ENUM: Converter = Converter("enum", _split_member, _build_member, read=_read_member)
_NAMED_TUPLE = Converter("named tuple", _split_tuple, _build_tuple, read=_read_tuple)
_FROZEN_INSTANCE: Converter = Converter(
    "frozen instance",
    _split_instance,
    lambda parts, existing: _set_attributes(_find_class(parts, _FROZEN_INSTANCE), parts, existing),
    read=_read_record,
)
_INSTANCE: Converter = Converter(
    "instance",
    _split_instance,
    lambda parts, existing: _set_attributes(_find_class(parts, _INSTANCE), parts, existing),
    Identity.OBJECT,
    _remove_class,
    find_class=lambda parts: _find_class(parts, _INSTANCE),
)


def find_converter(kind: Any) -> Converter | None:
    """Return the converter for a class that is known by its structure, not by its name."""
    if issubclass(kind, enum.Enum):
        return _ENUM
    if issubclass(kind, tuple):
        return _NAMED_TUPLE if hasattr(kind, "_fields") else None
    is_dataclass = dataclasses.is_dataclass(kind)
    is_plain = kind.__new__ is object.__new__ and all(
        parent.__flags__ & _HEAP_TYPE_FLAG for parent in kind.__mro__[:-1]
    )
    if not is_plain or hasattr(kind, "__del__"):
        return None
    if is_dataclass:
        parameters = kind.__dataclass_params__
        return _FROZEN_INSTANCE if parameters.frozen and parameters.eq else _INSTANCE
    has_resources = any(
        getattr(kind, name, None) is not getattr(object, name, None) for name in _RESOURCE_METHODS
    )
    return _INSTANCE if definitions.is_defined_by_program(kind) and not has_resources else None


CONVERTERS = [
    _ENUM,
    _NAMED_TUPLE,
    _FROZEN_INSTANCE,
    _INSTANCE,
    *(
        _convert_library_class(module_name, class_name)
        for module_name, class_names in _LIBRARY_CLASSES.items()
        for class_name in class_names
    ),
]
