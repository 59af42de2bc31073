"""Each supported value survives exactly, and each other value is refused by name."""

import collections
import mmap
import re
import struct

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from tests.state.support import describe_state, save_state
from tideover.errors import CorruptDataError, ProgramError
from tideover.state import format as state_format
from tideover.state.codec import encode_state, read_state, restore_state

SIGNALING_NAN = struct.unpack("d", struct.pack("Q", 0xFFF0_0000_0000_0123))[0]
PADDED = np.dtype([("a", "u1"), ("b", [("c", "u1"), ("d", "f8")], (2,))], align=True)


def create_views():
    base = np.arange(120.0).reshape(4, 5, 6)
    views = [base[::-1, 1:, ::2], base.T, base[1], base.view("u1"), base[2, 2, 2, ...]]
    return [*views, np.broadcast_to(base[0, 0], (3, 6)), sliding_window_view(base.ravel(), 9)]


def create_foreign_views(buffer):
    buffer[:] = bytes(range(64))
    return [np.frombuffer(buffer, "u2", 20), np.frombuffer(memoryview(buffer)[3:], "u4", 15)]


def create_used_generator(name):
    generator = np.random.Generator(getattr(np.random, name)([2**100, 7]))
    generator.random(dtype=np.float32)
    return [generator, generator.spawn(2), generator, np.random.Generator(generator.bit_generator)]


def create_random_states():
    random_states = [np.random.RandomState(1), np.random.RandomState(np.random.PCG64(1))]
    for random_state in random_states:
        random_state.standard_normal()
    return random_states


def create_read_only_base():
    base = np.arange(6)
    view = base[2:]
    base.flags.writeable = False
    return [view, base]


def create_structured_views():
    records = np.ones(4, [("x", "f8"), ("y", "i2"), ("z", "f4")])
    return [records[["x", "z"]], records["z"], records[1]]


VALUE_FACTORIES = {
    "integers": lambda: [0, True, -(2**63), -(2**63) - 1, 2**64 - 1, 2**64, -(7**9000)],
    "floats": lambda: [-0.0, SIGNALING_NAN, complex(SIGNALING_NAN, -0.0), float("inf"), 1.0],
    "strings": lambda: ["", "é\0", "\udc80", "\ud83d\ude00", b"", b"\0", bytearray(b"ab"), None],
    "scalars": lambda: [np.ones((), code)[()] for code in "?bhilqBHILQefdgFDG"],
    "string scalars": lambda: [np.str_(""), np.str_("a\0"), np.bytes_(b"a\0"), np.void(b"ab\0")],
    "empty void": lambda: np.void(b""),
    "times": lambda: [np.datetime64("NaT"), np.timedelta64(3, "5ms"), np.zeros(2, ">M8[D]")],
    "keys": lambda: {2: 0, 1.5: 1, None: 2, (1, ("é", b"b")): 3, np.int8(7): 4, 2**70: 5, 1j: 6},
    "containers": lambda: ([], (), {}, collections.OrderedDict(b=1, a=[(2,)])),
    "shared containers": lambda: [[1, {}], {"a": bytearray(1)}] * 2,
    "dtypes": lambda: [np.ones(3, code) for code in [*"?lqLQegG", ">f4", ">g", "S3", ">U2", "V5"]],
    "padded dtype": lambda: [np.ones((2, 3), PADDED), np.ones(1, [(("title", "name"), "f4")])],
    "no bytes": lambda: [np.zeros((0, 3)), np.ones(4)[:0], np.ndarray(2, "S0"), np.zeros(2, [])],
    "orders": lambda: [
        np.array(1.0),
        np.eye(3, 4, order="F"),
        np.ones((2, 3, 4)).swapaxes(0, 1) * 2,
    ],
    "long strided runs": lambda: np.arange(6000.0).reshape(3, 2000)[::-1, 5:],
    "views": create_views,
    "views without base": lambda: create_views()[::2],
    "bytearray views": lambda: create_foreign_views(bytearray(64)),
    "mmap views": lambda: create_foreign_views(mmap.mmap(-1, 64)),
    "bytes view": lambda: np.frombuffer(b"abcdefghi", "f8", offset=1),
    "read-only base": create_read_only_base,
    "structured views": create_structured_views,
    "random states": create_random_states,
    "seed sequence": lambda: np.random.SeedSequence(np.arange(3), spawn_key=(1,), pool_size=8),
    **{
        name: lambda name=name: create_used_generator(name)
        for name in state_format.BIT_GENERATOR_NAMES
    },
}


@pytest.mark.parametrize("name", VALUE_FACTORIES)
def test_value_is_restored_exactly(name):
    state = {"value": VALUE_FACTORIES[name]()}
    expected = describe_state(state)
    buffer = save_state(state)
    equal_state = {"value": VALUE_FACTORIES[name]()}

    assert save_state(equal_state) == buffer
    assert describe_state(read_state(buffer)) == expected
    for target in ({}, {"other": {1}, "value": np.zeros(3)}, equal_state):
        restore_state(target, buffer)
        assert describe_state(target) == expected
        assert save_state(target) == buffer


def create_cycle():
    cycle = []
    cycle.append(collections.Counter(parent=cycle))
    return cycle


def create_deep_list():
    value = []
    for _ in range(2000):
        value = [value]
    return value


@pytest.mark.parametrize(
    ("create_value", "reason"),
    [
        (lambda: [items := np.array([None, 1]), items[1:]], "overlaps another array"),
        (lambda: np.zeros(1, [("a", "O")]), "pointers"),
        (lambda: np.array(["a"], "T"), "StringDType"),
        (lambda: np.zeros(1, np.dtype("f8", metadata={"a": 1})), "metadata"),
        (lambda: np.ma.array(np.zeros(1).view(np.recarray)), "masks a recarray"),
        (lambda: {object()}, "ordered by their addresses"),
        (lambda: collections.defaultdict(np.random.rand), "default_factory"),
        (lambda: collections.ChainMap(), "ChainMap"),
        (lambda: type("Items", (list,), {})(), "Items"),
        (lambda: type("Resource", (), {"__del__": lambda self: None})(), "Resource"),
        (lambda: {object(): 1}, "key of type object"),
        (lambda: [data := bytearray(8), np.frombuffer(data)], "view of a bytearray"),
        (create_cycle, "contains itself"),
        (create_deep_list, "levels deep"),
    ],
)
def test_unsupported_value_is_refused_with_its_key_path(create_value, reason):
    with pytest.raises(ProgramError, match=re.escape("state['a'][2]") + f".*{reason}"):
        encode_state({"b": np.zeros(1), "a": [0, 1, create_value()]})


def test_state_may_be_any_supported_value():
    state = np.zeros(3)
    restore_state(state, save_state(np.ones(3)))
    assert (state.tolist(), read_state(save_state([None]))) == ([1, 1, 1], [None])
    with pytest.raises(ProgramError, match="another type or shape"):
        restore_state(state, save_state(np.ones(4)))


@pytest.mark.parametrize("dtype", [PADDED, np.longdouble, np.clongdouble])
def test_item_padding_does_not_reach_the_encoding(dtype):
    buffers = []
    for fill_byte in (0, 0xFF):
        array = np.ones(3, dtype)
        raw = array.view("u1").reshape(3, -1)
        if array.dtype == PADDED:
            raw[:, 1:8] = fill_byte
        elif np.finfo(dtype).nmant == 63:
            raw[:, 10:16] = fill_byte
        buffers.append(save_state({"array": array, "scalar": array[0]}))
    assert buffers[0] == buffers[1]


def test_size_follows_the_distinct_bytes_of_the_views():
    base = np.zeros((1000, 1000))
    assert encode_state({"column": base[:, 3]}).byte_count < 9000
    assert encode_state({"repeated": np.broadcast_to(base[0], base.shape)}).byte_count < 9000
    views = [base[1:-1, 1:-1], base.T, sliding_window_view(base.ravel(), 50), base]
    assert encode_state({"views": views}).byte_count < base.nbytes + 1000


def test_array_bytes_are_aligned():
    encoded = encode_state({"a": np.frombuffer(b"first", "u1"), "b": np.frombuffer(b"last", "u1")})
    buffer = bytes(encoded.pack())
    assert buffer.index(b"first") % 64 == buffer.index(b"last") % 64 == 0
    assert read_state(memoryview(buffer + b"\xff" * 10))["b"].tobytes() == b"last"


def test_no_reference_to_the_buffer_is_kept():
    state = {"views": create_views()}
    encoded = encode_state(state)
    restored = {}
    with mmap.mmap(-1, encoded.byte_count) as memory, memoryview(memory) as buffer:
        buffer[:] = encoded.pack()
        restore_state(restored, buffer.toreadonly())
    assert describe_state(restored) == describe_state(state)


def test_invalid_buffer_is_refused_before_the_state_changes():
    buffer = save_state({"a": np.ones(100)})
    header, data = state_format.decode_header(buffer)
    header.regions[0].blocks[0].offset = 8
    out_of_bounds = data.tobytes().join(state_format.encode_header(header, data.size))
    bad_header = bytearray(buffer)
    bad_header[state_format.DATA_START + data.size] = 0xC1
    state = {"a": np.zeros(100)}
    for content in (b"", bytes(len(buffer)), buffer[:-1], bad_header, out_of_bounds):
        with pytest.raises(CorruptDataError):
            restore_state(state, memoryview(content))
    assert not state["a"].any()
