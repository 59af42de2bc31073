"""Compares restart files that are pickles, whose bytes depend on which objects are identical.

No class or function that a pickle names is imported or called.
"""

import pickle
from pathlib import Path
from typing import Self

import xxhash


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


def are_equal_pickles(first_path: Path, second_path: Path) -> bool:
    """Return whether both files consist of pickles, and those have equal values."""
    try:
        return _hash_pickles(first_path) == _hash_pickles(second_path)
    except Exception:  # Other data can raise any exception.
        return False


def _hash_pickles(path: Path) -> list[bytes]:
    digests = []
    with path.open("rb") as file:
        while head := file.peek(1):
            if not head.startswith(pickle.PROTO):
                raise pickle.UnpicklingError(f"{path} has no pickle at offset {file.tell()}")
            digests.append(_hash_value(_Unpickler(file).load(), {}))
    return digests


def _hash_value(value: object, digests: dict[int, bytes], depth: int = 0) -> bytes:
    """`digests` has the result for each object that has been visited, by its id."""
    if isinstance(value, int | float):
        return xxhash.xxh3_128_digest(pickle.dumps(value))
    if id(value) not in digests:
        digests[id(value)] = b"%16d" % depth  # For references back to it.
        content = value.calls if isinstance(value, _Placeholder) else value
        if isinstance(content, dict):
            content = [*content, *content.values()]
        if isinstance(content, list | tuple | set | frozenset):
            parts = [_hash_value(item, digests, depth + 1) for item in content]
            data = b"".join(sorted(parts) if isinstance(content, set | frozenset) else parts)
        else:
            data = pickle.dumps(value.__name__ if isinstance(value, type) else value)
        digests[id(value)] = xxhash.xxh3_128_digest(type(value).__name__.encode() + data)
    return digests[id(value)]
