"""Helpers for the state tests. `describe_state` does not use the code under test."""

import itertools
import struct

import numpy as np

from tideover.state.codec import StateOrigins, encode_state, record_origins


def save_state(state, origins=None):
    return encode_state(state, origins).pack()


def start_process(create_program):
    """Run set-up and step 0, as in format 2. `create_program` returns the state and `advance`."""
    state, advance = create_program()
    origins = StateOrigins()
    record_origins(state, origins)
    advance(state, 0)
    record_origins(state, origins)
    return state, advance, origins


def describe_items(array):
    if array.dtype.names is not None:
        return [describe_items(array[name]) for name in array.dtype.names]
    if array.dtype.char in "gG":
        return [repr(item) for item in array.flat]
    return array.tobytes()


def describe_state(state):
    """Return a comparable description of types, bits, layouts, identities and shared memory."""
    visited = {}
    arrays = []

    def describe_value(value):
        kind = type(value)
        if kind in (float, complex):
            return kind, struct.pack("dd", value.real, value.imag)
        if value is None or kind in (bool, int, str, bytes):
            return kind, value
        if kind in (np.str_, np.bytes_):
            return kind, list(value)
        if isinstance(value, np.generic):
            return kind, repr(value.dtype), describe_items(np.asarray(value))
        if kind is tuple:
            return kind, [describe_value(item) for item in value]
        if id(value) in visited:
            return visited[id(value)][0]
        visited[id(value)] = (len(visited), value)
        return kind, describe_mutable(value)

    def describe_mutable(value):
        if isinstance(value, np.ndarray):
            arrays.append(value)
            layout = (value.strides, value.flags.aligned) if value.nbytes else None
            dtype = (value.dtype, value.dtype.type, repr(value.dtype))
            return dtype, value.shape, layout, value.flags.writeable, describe_items(value)
        if isinstance(value, list | bytearray):
            return describe_value(tuple(value))
        if isinstance(value, dict):
            return describe_value(tuple(value.items()))
        if isinstance(value, np.random.Generator):
            return describe_value(value.bit_generator)
        if isinstance(value, np.random.RandomState):
            return describe_value((value.get_state(legacy=False), value._bit_generator))
        if isinstance(value, np.random.BitGenerator):
            return describe_value((value.state, value.seed_seq))
        if isinstance(value, np.random.SeedSequence):
            return describe_value((value.state, value.pool))
        return describe_value(value.state_dict())

    description = describe_value(state)
    overlaps = [
        first.ctypes.data - second.ctypes.data if np.shares_memory(first, second) else None
        for first, second in itertools.combinations(arrays, 2)
    ]
    return description, overlaps
