"""Digests of a state's values, which do not depend on memory layout, aliasing or labels."""

import contextlib
from typing import Any

import msgspec
import numpy as np
import xxhash

from tideover.errors import ProgramError
from tideover.rank.mpi.handles import Handle
from tideover.state.codec import encode_state
from tideover.state.converters.base import UnsupportedValueError
from tideover.state.cycles import CycleGuard
from tideover.state.encoder import has_state_dict, select_converter
from tideover.state.format import Array
from tideover.state.memory import compute_item_spans

MAX_KEY_COUNT = 64
_MIN_RUN_BYTES = 2048
_MAX_RUN_COUNT = 256
_CHUNK_BYTES = 1 << 20
_PLAIN_TYPES = frozenset((type(None), bool, float))


def compute_array_digest(array: Array, stride: int = 1) -> int:
    """Hash about one `stride`-th of the items of `array`, in evenly spaced runs."""
    array = np.ndarray.view(array, np.ndarray)
    hasher = xxhash.xxh3_64(f"{array.dtype.str}{array.shape}".encode())
    if not array.nbytes:
        return hasher.intdigest()
    rows = array.ravel("K") if array.flags.forc else array
    row_bytes, sample_bytes = array.nbytes // len(rows), array.nbytes // stride
    run_bytes = max(_MIN_RUN_BYTES, min(sample_bytes // _MAX_RUN_COUNT, _CHUNK_BYTES))
    run_length = max(1, (_CHUNK_BYTES if stride == 1 else run_bytes) // row_bytes)
    spans = compute_item_spans(array.dtype)
    for start in range(0, len(rows), run_length * stride):
        data = rows[start : start + run_length].ravel().view(np.uint8)
        if spans == [(0, array.itemsize)]:
            hasher.update(data.data)
            continue
        for offset, size in spans:
            hasher.update(data.reshape(-1, array.itemsize)[:, offset : offset + size].tobytes())
    return hasher.intdigest()


def compute_value_digest(value: Any, stride: int = 1) -> int:
    """Hash a value of a state."""
    hasher = xxhash.xxh3_64()
    _update(hasher, value, stride, CycleGuard())
    return hasher.intdigest()


def compute_key_digests(state: Any, stride: int = 1) -> dict[str, int]:
    """Return a digest for each of the state's first keys, and one for all further keys."""
    if has_state_dict(state):
        state = state.state_dict()
    is_flat = isinstance(state, dict) or not hasattr(state, "__dict__")
    state = state if is_flat else vars(state)
    items = list(state.items()) if isinstance(state, dict) else [("", state)]
    values = {f"state[{key!r}]": value for key, value in items[:MAX_KEY_COUNT]}
    if items[MAX_KEY_COUNT:]:
        values["state"] = items[MAX_KEY_COUNT:]
    try:
        return {key: compute_value_digest(item, stride) for key, item in values.items()}
    except RecursionError:
        encode_state(dict(items))  # Names the value that is nested too deeply.
        raise


def find_different_key(first: dict[str, int], second: dict[str, int]) -> str | None:
    """Return the first key whose digests differ."""
    return next((key for key in first | second if first.get(key) != second.get(key)), None)


def _update(hasher: xxhash.xxh3_64, value: Any, stride: int, guard: CycleGuard) -> None:
    kind = type(value)
    if kind is np.ndarray and not value.dtype.hasobject:
        hasher.update(compute_array_digest(value, stride).to_bytes(8))
    elif kind is int:
        hasher.update(b"%x " % value)
    elif kind in _PLAIN_TYPES or kind is bytes:
        hasher.update(msgspec.msgpack.encode(value))
    elif kind is str:
        hasher.update(value.encode(errors="surrogatepass"))
    elif isinstance(value, np.float64 | np.integer | np.bool_) and kind is not np.timedelta64:
        _update(hasher, value.item(), 1, guard)  # `load_state_dict` may convert between the two.
    elif isinstance(value, np.number):
        _update(hasher, np.array([value]), 1, guard)
    elif kind is list and _PLAIN_TYPES.issuperset(map(type, value)):
        hasher.update(msgspec.msgpack.encode(value))
    elif isinstance(value, tuple):
        _update_from_items(hasher, value, stride, guard)
    elif (index := guard.find_repetition(value)) is not None:
        hasher.update(b"@%d " % index)
    else:
        with guard.enter_value(value):
            _update_from_items(hasher, value, stride, guard)


def _update_from_items(hasher: xxhash.xxh3_64, value: Any, stride: int, guard: CycleGuard) -> None:
    if isinstance(value, list | tuple | dict):
        hasher.update(b"[%d" % len(value))
        for item in value.items() if isinstance(value, dict) else value:
            _update(hasher, item, stride, guard)
    elif has_state_dict(value):
        if not isinstance(value, Handle):  # A communicator's record names the launch.
            _update(hasher, value.state_dict(), stride, guard)
    elif isinstance(value, np.random.Generator):
        _update(hasher, value.bit_generator.state, stride, guard)
    else:  # A checkpoint reports an unsupported value.
        with contextlib.suppress(ProgramError, UnsupportedValueError):
            if converter := select_converter(value):
                _update(hasher, converter.split(value), stride, guard)
            else:
                hasher.update(encode_state({"value": value}).compute_digest().encode())
