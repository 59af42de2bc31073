"""`Job.discard`: its checks, and the capture of the arrays that it pins."""

import ctypes
import os
from unittest.mock import Mock

import numpy as np
import pytest

from tideover import Job
from tideover.errors import ProgramError
from tideover.rank import messages
from tideover.rank.discards import MIN_PINNED_BYTES, create_array
from tideover.rank.mappings import map_file
from tideover.rank.pins import Pins
from tideover.state.codec import encode_state, find_difference, read_state
from tideover.system_calls import create_memory_file

LENGTH = MIN_PINNED_BYTES // 8 + 3
CAPACITY = 4 * MIN_PINNED_BYTES
CUT_STEP = 5


def run_steps(array, write, step_count=4):
    job = Job(None, None)

    def advance(state, step):
        job.discard(array)
        write(step)

    job.run(advance, {}, step_count)


@pytest.mark.parametrize("dtype", ["f4", "f8", "c8", "c16"])
def test_item_that_the_first_step_omits_is_named(dtype):
    array = create_array((4, 6), dtype)
    with pytest.raises(ProgramError, match=r"item \[3, 0\] of the .* array of shape \(4, 6\)"):
        run_steps(array, lambda step: array[:3].fill(1))


def test_use_of_the_old_values_is_an_error():
    array = create_array(10, float)
    with pytest.raises(ProgramError, match="computed from its old value"):
        run_steps(array, lambda step: np.add(array, 1, out=array))


def test_range_that_a_later_step_omits_is_an_error():
    array = create_array(LENGTH, float)
    with pytest.raises(ProgramError, match="was not written"):
        run_steps(array, lambda step: array[: LENGTH if step < 3 else LENGTH * 9 // 10].fill(1))


@pytest.mark.parametrize(
    "array",
    [
        *([1.0], np.zeros(4)[::2], np.broadcast_to(1.0, 1), np.array([None])),
        *(np.zeros(4, dtype) for dtype in ("i8", "i4", "f2", "?", ">f8")),
    ],
)
def test_unsuitable_array_is_refused(array):
    with pytest.raises(ProgramError, match=r"job\.discard needs"):
        run_steps(array, print)


def test_calls_with_invalid_arguments_or_outside_a_step_are_refused():
    with pytest.raises(ProgramError, match="outside a step"):
        Job(None, None).discard(np.zeros(1))
    with pytest.raises(ProgramError, match=r"job\.create_array\(-1"):
        Job(None, None).create_array(-1)


@pytest.fixture
def link():
    with open(create_memory_file("piece")) as file:
        os.ftruncate(file.fileno(), CAPACITY)
        request = messages.CaptureRequest("id", CUT_STEP, False, 7, CAPACITY, has_huge_pages=True)
        buffer = map_file(file.fileno(), CAPACITY, is_populated=False)
        link = Mock(capture_request=(request, buffer), capture_descriptor=file.fileno(), words={})
        link.endpoint.is_replaying = False
        yield link


def capture_pinned(link, state, arrays):
    """Compute `arrays` in the step before the cut, and capture `state`."""
    pins = Pins(link, [CUT_STEP])
    for value, array in enumerate(arrays, start=1):
        pins.discard(array, CUT_STEP - 1)
        array.fill(value)
    placements = pins.get_placements(7)
    assert len(placements) == len(arrays)
    encoded = encode_state(state, None, placements)
    pins.seal(encoded.unused_placements)
    encoded.write_to(link.capture_request[1])
    return pins


def list_sent_types(link):
    return [type(call.args[0]) for call in link.send.call_args_list]


def test_pinned_capture_equals_a_copy_whatever_the_program_writes_next(link):
    first, second = create_array(LENGTH, float), create_array(LENGTH, float)
    state = {"small": np.arange(5), "second": second, "edge": second[::9], "first": first}
    pins = capture_pinned(link, state, [first, second])
    copied = memoryview(bytearray(encode_state(state).byte_count))
    encode_state(state).write_to(copied)

    state["edge"][:] = 8
    ctypes.memset(first.ctypes.data, 0, first.nbytes)

    assert find_difference(link.capture_request[1], copied) is None
    assert (read_state(link.capture_request[1])["second"] == 2).all()
    assert list_sent_types(link) == [messages.BufferPinned]
    pins.unpin_all()


def test_buffer_is_returned_once_no_array_lives_in_it(link):
    rotated, kept = create_array(LENGTH, float), create_array(LENGTH, float)
    pins = capture_pinned(link, {"rotated": rotated, "kept": kept}, [rotated, kept])
    kept[0] = 9

    pins.discard(rotated, CUT_STEP + 1)
    assert list_sent_types(link) == [messages.BufferPinned]
    assert pins.get_placements(8) == {}
    assert list_sent_types(link) == [messages.BufferPinned, messages.BufferUnpinned]
    os.ftruncate(link.capture_descriptor, 0)
    rotated.fill(3)
    assert kept[0] == 9 and (kept[1:] == 2).all()


def test_scratch_array_is_pinned_only_once(link):
    scratch = create_array(LENGTH, float)
    pins = capture_pinned(link, {}, [scratch])
    pins.unpin_all()

    pins.discard(scratch, CUT_STEP - 2)
    pins.discard(scratch, CUT_STEP - 1)

    assert pins.get_placements(7) == {}
