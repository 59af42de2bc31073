"""Describes the values of the program's own variables, whether or not they are in the state."""

import itertools
import random
from typing import Any

import numpy as np
import xxhash

from tideover.rank.variables import CONTAINER_TYPES, walk_own_variables
from tideover.rank.verification.messages import DIGEST_SEPARATOR

MAX_VALUE_LENGTH = 40
_SCALAR_TYPES = (bool, int, float, complex, str, bytes, bytearray, np.generic, itertools.count)


def describe_variables(advance: object, state: object) -> dict[str, str]:
    """Return a text for each reachable value, by the expression that names it."""
    descriptions: dict[str, str] = {}
    descriptions_by_id: dict[int, str | None] = {}
    for name, value in walk_own_variables(advance, state):
        if id(value) not in descriptions_by_id:
            descriptions_by_id[id(value)] = _describe_value(value)
        if name and (description := descriptions_by_id[id(value)]) is not None:
            descriptions[name] = description
    return descriptions


def _describe_value(value: Any) -> str | None:
    kind = type(value)
    if issubclass(kind, np.ndarray) and not value.dtype.hasobject:
        data = np.ascontiguousarray(value).reshape(-1).view(np.uint8).data if value.nbytes else b""
        return _describe_bytes(f"an array of shape {value.shape}", data)
    if issubclass(kind, CONTAINER_TYPES):
        return f"a {kind.__name__} of length {len(value)}"
    if kind is np.random.Generator:
        return _describe_digest("a generator", value.bit_generator.state)
    if kind is np.random.RandomState:
        return _describe_digest("a generator", value.get_state(legacy=False))
    if kind is random.Random:
        return _describe_digest("a generator", value.getstate())
    if value is None or issubclass(kind, _SCALAR_TYPES):
        text = hex(value) if kind is int and value.bit_length() > 64 else repr(value)
        return text if len(text) <= MAX_VALUE_LENGTH else _describe_digest("a long value", text)
    return None


def _describe_digest(noun: str, value: object) -> str:
    return _describe_bytes(noun, str(value).encode(errors="backslashreplace"))


def _describe_bytes(noun: str, data: bytes | memoryview) -> str:
    return f"{noun}{DIGEST_SEPARATOR}{xxhash.xxh3_64_hexdigest(data)}"
