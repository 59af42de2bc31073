"""Flattens a state into named arrays. docs/format.md summarizes the rules."""

import re
import unicodedata
from collections import deque
from collections.abc import Iterator, Mapping
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np
import xxhash

from tideover.archive.plain_values import MAX_EXACT_INTEGER, simplify_value
from tideover.state.cycles import CycleGuard
from tideover.state.format import Array, format_path

# NetCDF allows 256 bytes, which leaves room for the suffixes of a dtype's parts.
MAX_NAME_BYTES = 200
_PLAIN_KEY = re.compile(r"\w+(?:[ -]\w+)*")
# A list index, a dimension or a coordinate of the NetCDF file, or a prefix that its library strips.
_RESERVED_KEY = re.compile(r"[0-9]+|(axis[0-9]+|characters)_[0-9]+|tideover_(rank|step)|_nc4_.*")


class Variable(NamedTuple):
    """One array of a state. `key` is its path as a Python expression."""

    name: str
    key: str
    array: Array


def list_variables(state: Any) -> list[tuple[Any, Variable]]:
    """Return the top-level key and the variable of each value in `state`. The names are unique."""
    variables, names = [], set()
    for path, array in _walk_value(state, [], CycleGuard()):
        name = limit_name(".".join(map(format_key, path)) or "state")
        while name in names:  # Two NaN keys are distinct.
            name = limit_name(f"{name}@")
        names.add(name)
        variables.append((path[0] if path else None, Variable(name, format_path(path), array)))
    return variables


def list_coordinates(attributes: Mapping[str, Any]) -> list[Variable]:
    """Return the scalars that every file has, from its attributes `rank` and `step`."""
    return [
        Variable(f"tideover_{name}", "", np.asarray(attributes[name])) for name in ("rank", "step")
    ]


def format_key(key: Any) -> str:
    """Return one component of a name. It has no dot, and different keys give different ones."""
    if isinstance(key, int | np.integer) and not isinstance(key, bool | np.timedelta64):
        if 0 <= key < 2**64:
            return str(key)
    elif isinstance(key, str):
        is_plain = _PLAIN_KEY.fullmatch(key) and unicodedata.is_normalized("NFC", key)
        if is_plain and not _RESERVED_KEY.fullmatch(key):
            return str(key)
    text = re.sub(r"[^A-Za-z0-9]+", "_", key if isinstance(key, str) else repr(key)).strip("_")
    return f"{text[:40] or 'key'}@{_hash_text(ascii(key))}"


def limit_name(name: str) -> str:
    """Replace the end of a long name with a hash."""
    encoded = name.encode()
    if len(encoded) <= MAX_NAME_BYTES:
        return name
    return f"{encoded[: MAX_NAME_BYTES - 13].decode(errors='ignore')}@{_hash_text(name)}"


def _hash_text(text: str) -> str:
    return xxhash.xxh3_64_hexdigest(text.encode())[:12]


def _walk_value(
    value: Any, path: list[Any], guard: CycleGuard
) -> Iterator[tuple[list[Any], Array]]:
    """A link that closes a reference cycle is omitted."""
    if not (isinstance(value, dict | list | deque) or hasattr(value, "__dict__")):
        yield from _walk_items(value, path, guard)
    elif guard.find_repetition(value) is None:
        with guard.enter_value(value):
            yield from _walk_items(value, path, guard)


def _walk_items(
    value: Any, path: list[Any], guard: CycleGuard
) -> Iterator[tuple[list[Any], Array]]:
    value = simplify_value(value)
    if isinstance(value, np.random.Generator):
        value = value.bit_generator
    if isinstance(value, np.random.RandomState):
        value = value.get_state(legacy=False)
    elif isinstance(value, np.random.BitGenerator | np.random.SeedSequence):
        value = value.state
    if isinstance(value, dict):
        for key, item in value.items():
            yield from _walk_value(item, [*path, key], guard)
    elif isinstance(value, list | tuple):
        if (array := _convert_sequence(value)) is not None:
            yield path, array
        else:
            for index, item in enumerate(value):
                yield from _walk_value(item, [*path, index], guard)
    elif isinstance(value, bytes | bytearray):
        yield path, np.frombuffer(value, np.uint8)
    elif isinstance(value, int) and not -(2**63) <= value < 2**64:
        yield path, np.asarray(f"{Decimal(value):f}")  # `str` refuses over 4,300 digits.
    elif value is not None:
        yield path, np.asarray(value)


def _convert_sequence(sequence: list[Any] | tuple[Any, ...]) -> Array | None:
    """Return a rectangular nest of numbers or of strings as one array, if no value changes."""
    shape, items = [len(sequence)], list(map(simplify_value, sequence))
    while (types := set(map(type, items))) and types <= {list, tuple}:
        if len(set(map(len, items))) > 1 or len(shape) >= 32:
            return None
        shape.append(len(items[0]))
        items = [simplify_value(item) for child in items for item in child]
    integers = [int(item) for item in items if type(item) in (int, np.int64)]
    dtype: Any = None
    if len(types) > 1:
        is_exact = max(map(abs, integers), default=0) <= MAX_EXACT_INTEGER
        if not (is_exact and types <= {int, np.int64, float, np.float64}):
            return None
    elif types == {int}:
        dtype = np.int64 if max(integers) < 2**63 else np.uint64
    elif not types or not issubclass(
        types.pop(), float | complex | bool | str | np.number | np.bool
    ):
        return None
    try:
        array = np.array(items, dtype)
    except OverflowError:
        return None
    # Time spans with different units would be converted to the finest, which can overflow.
    return None if array.dtype.kind == "m" else array.reshape(shape)
