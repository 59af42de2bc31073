"""Finds and assigns the program's variables that hold a file, or a CSV reader of one."""

import contextlib
import csv
import functools
import gc
import io
import itertools
import sys
import types
from collections import deque
from collections.abc import Iterator
from typing import Any

import msgspec

from tideover.rank.outside.positions import CSV_READER_TYPE, set_line_number
from tideover.rank.variables import (
    MAX_ITEM_COUNT,
    MAX_VARIABLE_COUNT,
    is_installed,
    is_program_module,
)

Key = str | int
# The expression that leads to a dictionary, list or closure cell, and the key in it.
VariableName = tuple[str, Key]

_DIALECT_NAMES = ("delimiter", "doublequote", "escapechar", "quotechar", "quoting")
_MAX_ITERATOR_DEPTH = 6


class Binding(msgspec.Struct, frozen=True):
    """A variable that holds a stream.

    Attributes:
        dialect: If it holds a CSV reader of the stream, that reader's options.
        is_dict_reader: That reader is a `csv.DictReader`.
    """

    name: VariableName
    dialect: dict[str, Any] | None = None
    is_dict_reader: bool = False


class StreamVariables:
    """One walk from the main module, `advance` and `state`. It refers to all that it has found."""

    def __init__(self, advance: object, state: object) -> None:
        self.values: dict[VariableName, Any] = {}
        self._containers: dict[str, Any] = {}
        self._names: dict[int, list[VariableName]] = {}
        self._iterated_ids: set[int] = set()
        pending = deque(
            [("", vars(sys.modules["__main__"])), ("advance", advance), ("state", state)]
        )
        visited: dict[int, object] = {}
        while pending and len(self.values) < MAX_VARIABLE_COUNT:
            name, value = pending.popleft()
            if id(value) not in visited:
                visited[id(value)] = value
                pending += self._visit(name, value)

    def list_bindings(self, stream: object) -> list[Binding]:
        """Return the variables that hold `stream`."""
        bindings = []
        for name in self._names.get(id(stream), ()):
            value, dialect = self.values[name], None
            is_dict_reader = type(value) is csv.DictReader
            if value is not stream:
                options = (value.reader if is_dict_reader else value).dialect
                keys = (*_DIALECT_NAMES, "skipinitialspace", "strict")
                dialect = {key: getattr(options, key) for key in keys}
            bindings.append(Binding(name, dialect, is_dict_reader))
        return bindings

    def is_in_iterator(self, stream: object) -> bool:
        """Return whether a generator, `map` or the like refers to `stream`."""
        return id(stream) in self._iterated_ids

    def bind(
        self, binding: Binding, stream: Any, field_names: list[str] | None, line_number: int
    ) -> bool:
        """Assign `stream` or a reader of it. Return whether the variable's container exists."""
        value: Any = self.values.get(binding.name)
        if _unwrap_reader(value) is not stream:
            create_reader: Any = csv.DictReader if binding.is_dict_reader else csv.reader
            value = stream if binding.dialect is None else create_reader(stream, **binding.dialect)
        reader = value.reader if binding.is_dict_reader else value
        if line_number >= 0 and type(reader) is CSV_READER_TYPE:
            set_line_number(reader, line_number)
        if binding.is_dict_reader:
            value.fieldnames, value.line_num = field_names, reader.line_num
        return self.assign(binding.name, value)

    def assign(self, name: VariableName, value: object) -> bool:
        """Set a variable. Return whether its container exists."""
        container, key = self._containers.get(name[0]), name[1]
        if type(container) is types.FunctionType:
            index = container.__code__.co_freevars.index(str(key))
            (container.__closure__ or ())[index].cell_contents = value
        elif isinstance(container, dict) or (container and int(key) < len(container)):
            container[key] = value
        else:
            return False
        self.values[name] = value
        return True

    def delete(self, name: VariableName) -> None:
        """Remove a variable from its dictionary."""
        if isinstance(container := self._containers.get(name[0]), dict):
            container.pop(name[1], None)
            self.values.pop(name, None)

    def _visit(self, name: str, value: Any) -> Iterator[tuple[str, object]]:
        kind = type(value)
        if issubclass(kind, dict):
            yield from self._add_container(name, value, iter(dict.items(value)))
        elif kind is list:
            yield from self._add_container(name, value, enumerate(value))
        elif kind in (tuple, functools.partial, types.MethodType):
            referents = gc.get_referents(value)[:MAX_ITEM_COUNT]
            yield from ((f"{name}({index})", item) for index, item in enumerate(referents))
        elif kind is types.FunctionType:
            yield f"{name}.__dict__", vars(value)  # It has `__wrapped__`.
            if _is_own_module(value.__module__):
                yield from self._add_container(name, value, _iterate_cells(value))
                yield value.__module__, value.__globals__
        elif kind is types.ModuleType:
            if _is_own_module(value.__name__):
                yield value.__name__, vars(value)
        elif issubclass(kind, type):
            if _is_own_module(value.__module__):
                yield from ((f"{name}.{key}", item) for key, item in vars(value).items())
        elif kind is types.SimpleNamespace or _is_own_module(kind.__module__):
            yield kind.__qualname__, kind
            with contextlib.suppress(AttributeError):
                yield name, object.__getattribute__(value, "__dict__")
        elif _unwrap_reader(value) is value and not issubclass(kind, io.IOBase):
            self._iterated_ids.update(map(id, _list_iterated_objects(value, _MAX_ITERATOR_DEPTH)))

    def _add_container(
        self, name: str, container: object, items: Iterator[tuple[Any, object]]
    ) -> Iterator[tuple[str, object]]:
        self._containers[name] = container
        for key, value in itertools.islice(items, MAX_ITEM_COUNT):
            if type(key) in (str, int) and key != "__builtins__":
                self.values[name, key] = value
                self._names.setdefault(id(_unwrap_reader(value)), []).append((name, key))
                yield f"{name}[{key!r}]", value


def find_line_number(stream: object, bindings: list[Binding]) -> int:
    """Return the `line_num` of the CSV reader among `bindings`, or -1. It has no weak reference."""
    referrers = gc.get_referrers(stream) if any(item.dialect for item in bindings) else []
    return max((item.line_num for item in referrers if type(item) is CSV_READER_TYPE), default=-1)


def _is_own_module(name: Any) -> bool:
    return is_program_module(name) and not is_installed(name)


def _iterate_cells(function: types.FunctionType) -> Iterator[tuple[str, object]]:
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # The variable is not bound yet.
            yield name, cell.cell_contents


def _unwrap_reader(value: Any) -> Any:
    """Return the stream of a CSV reader, and any other value unchanged."""
    reader = value.reader if type(value) is csv.DictReader else value
    if type(reader) is not CSV_READER_TYPE:
        return value
    return next((item for item in gc.get_referents(reader) if isinstance(item, io.IOBase)), value)


def _list_iterated_objects(value: object, depth: int) -> list[object]:
    kind = type(value)
    if issubclass(kind, io.IOBase):
        return [value]
    is_wrapper = hasattr(kind, "__next__") or kind in (tuple, types.BuiltinMethodType)
    if not (depth and is_wrapper):
        return []
    referents = [_unwrap_reader(item) for item in gc.get_referents(value)[:MAX_ITEM_COUNT]]
    return [item for inner in referents for item in _list_iterated_objects(inner, depth - 1)]
