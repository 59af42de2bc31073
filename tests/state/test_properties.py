"""Random states with random aliasing, restored into other random states."""

import numpy as np
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies

from tests.state.support import describe_state, save_state, start_process
from tideover.state.codec import read_state, restore_state

PROPERTY_SETTINGS = settings(
    max_examples=150,
    deadline=None,
    derandomize=True,
    database=None,
    suppress_health_check=list(HealthCheck),
)

CONSTANTS = st.one_of(
    st.none(),
    st.booleans(),
    st.integers(),
    st.floats(),
    st.complex_numbers(),
    st.binary(max_size=3),
    st.lists(st.integers(0, 0xFFFF).map(chr), max_size=3).map("".join),
)
KEYS = st.sampled_from(["a", "b", 1, (2, "c")])
DTYPES = numpy_strategies.nested_dtypes(max_leaves=3, max_itemsize=64)


@st.composite
def draw_array(draw):
    dtype = draw(DTYPES | st.just(np.dtype("f8")))
    shape = draw(numpy_strategies.array_shapes(min_dims=0, max_dims=3, min_side=0, max_side=4))
    array = np.zeros(shape, dtype, draw(st.sampled_from("CF")))
    content = np.random.default_rng(draw(st.integers(0, 9))).bytes(array.nbytes)
    array.ravel("K").view("u1")[:] = np.frombuffer(content, "u1")
    return array


@st.composite
def draw_view(draw, array):
    if array.flags.c_contiguous and array.nbytes >= 32 and draw(st.booleans()):
        strides = draw(st.tuples(st.integers(-3, 3), st.integers(-4, 4)))
        view = np.ndarray((3, 2), "u2", array, draw(st.integers(10, array.nbytes - 12)), strides)
    else:
        view = array[(*(draw(st.slices(size)) for size in array.shape), ...)]
        view = view.transpose(draw(st.permutations(range(view.ndim))))
    if draw(st.booleans()):
        view.flags.writeable = False
    return view


def draw_value(draw, pool):
    """Draw a value, which may contain or be a view of the earlier values in `pool`."""
    earlier = st.sampled_from(pool) | CONSTANTS
    arrays = [value for value in pool if type(value) is np.ndarray]
    views = st.sampled_from(arrays).flatmap(draw_view)
    containers = st.one_of(
        st.lists(earlier, max_size=3),
        st.tuples(earlier, earlier),
        st.dictionaries(KEYS | CONSTANTS, earlier, max_size=3),
    )
    generators = st.integers(0, 9).map(np.random.default_rng)
    choices = [views, views, views, draw_array(), containers, generators, earlier]
    pool.append(draw(draw(st.sampled_from(choices))))
    return pool[-1]


def change_state(draw, state, pool):
    for _ in range(draw(st.integers(1, 8))):
        key = draw(KEYS)
        state.pop(key, None)
        state[key] = draw_value(draw, pool)


@st.composite
def draw_state(draw):
    state, pool = {}, [draw(draw_array())]
    change_state(draw, state, pool)
    return state, pool


@PROPERTY_SETTINGS
@given(draw_state(), draw_state())
def test_restore_into_an_unrelated_state_is_exact(source, target):
    (state, _), (other_state, _) = source, target
    expected = describe_state(state)
    buffer = save_state(state)

    restore_state(other_state, buffer)

    assert describe_state(other_state) == describe_state(read_state(buffer)) == expected
    assert save_state(other_state) == buffer


@PROPERTY_SETTINGS
@given(draw_state(), st.data())
def test_rollback_is_exact_and_keeps_recorded_objects(initial, data):
    state, pool = initial
    _, _, origins = start_process(lambda: (state, lambda state, step: None))
    recorded_ids = {id(value) for value in state.values() if type(value) in (np.ndarray, list)}
    change_state(data.draw, state, pool)
    expected = describe_state(state)
    kept = {key: value for key, value in state.items() if id(value) in recorded_ids}
    buffer = save_state(state, origins)
    change_state(data.draw, state, pool)
    for value in pool:
        if type(value) is np.ndarray and value.flags.writeable:
            value[...] = np.zeros((), value.dtype)
        elif type(value) in (list, dict):
            value.clear()
        elif type(value) is np.random.Generator:
            value.spawn(1)

    restore_state(state, buffer, origins)

    assert describe_state(state) == expected
    assert all(state[key] is value for key, value in kept.items())
    assert save_state(state, origins) == buffer
