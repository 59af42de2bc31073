"""Compares restart files that are pickles, whose bytes depend on which objects are identical.

No class or function that a pickle names is imported or called.
"""

import io
import pickle
from pathlib import Path
from typing import Any, Self


class _Placeholder:
    """Records what would have built an object. There is a subclass for each name in a pickle."""

    calls: list[object]

    def __new__(cls, *arguments: object, **keywords: object) -> Self:
        self = super().__new__(cls)
        self.calls = [cls.__name__, arguments, keywords]
        return self

    def _record_call(self, *arguments: object) -> None:
        self.calls.append(arguments)

    __setstate__ = __setitem__ = append = _record_call


class _Unpickler(pickle.Unpickler):
    def find_class(self, module_name: str, name: str) -> type:
        return type(f"{module_name}.{name}", (_Placeholder,), {})


class _Pickler(pickle.Pickler):
    def persistent_id(self, value: Any) -> object:
        if isinstance(value, type):
            return value.__name__
        return value.calls if isinstance(value, _Placeholder) else None


def are_equal_pickles(first_path: Path, second_path: Path) -> bool:
    """Return whether both files consist of pickles, and those have equal values."""
    try:
        return _expand_references(first_path) == _expand_references(second_path)
    except Exception:  # Other data can raise any exception, and so does a cycle of references.
        return False


def _expand_references(path: Path) -> bytes:
    pickler = _Pickler(buffer := io.BytesIO())
    pickler.fast = True
    with path.open("rb") as file:
        while head := file.peek(1):
            if not head.startswith(pickle.PROTO):
                raise pickle.UnpicklingError(f"{path} has no pickle at offset {file.tell()}")
            pickler.dump(_Unpickler(file).load())
    return buffer.getvalue()
