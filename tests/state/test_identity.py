"""Which existing objects a restore reuses, as a program with outside references observes it."""

import mmap

import numpy as np
import pytest

from tests.state.support import describe_state, save_state, start_process
from tideover.errors import ProgramError
from tideover.state.codec import encode_state, read_state, restore_state


class Accumulator:
    def __init__(self, load_style="rebind"):
        self.load_style = load_style
        self.total = np.zeros(3)
        self.history = []

    def state_dict(self):
        return {"total": self.total, "history": self.history}

    def load_state_dict(self, state):
        if self.load_style == "in place":
            self.total[...] = state["total"]
        else:
            self.total = state["total"].copy() if self.load_style == "copy" else state["total"]
        self.history.clear()
        self.history.extend(state["history"])


def create_outside_reference_program():
    field, history, rng = np.zeros(3), [], np.random.default_rng(1)

    def advance(state, step):
        field[:] += rng.random(3) + rng.spawn(1)[0].random()
        history.append(step)

    return {"field": field, "nested": ({"history": history},), "rng": rng}, advance


def create_swapping_program():
    levels = [np.ones(3), np.zeros(3)]

    def advance(state, step):
        levels[(step + 1) % 2][:] += 2 * levels[step % 2]
        state["old"], state["new"] = state["new"], state["old"]

    return {"old": levels[0], "new": levels[1]}, advance


def create_moving_view_program():
    levels = np.ones((2, 3))

    def advance(state, step):
        levels[(step + 1) % 2] = 2 * levels[step % 2] + step
        state["current"] = levels[(step + 1) % 2]

    return {"current": levels[0]}, advance


def create_constant_program():
    initial = np.arange(3.0)

    def advance(state, step):
        if step >= 2:
            state["field"] = 2 * state["field"] + initial

    return {"field": initial}, advance


def create_changing_alias_program():
    def advance(state, step):
        state["current"] += state["previous"]
        state["previous"] = state["current"] if step % 2 else state["current"].copy()
        state[step] = state["current"][step % 3 :]
        state.pop(step - 2, None)

    return {"previous": np.ones(3), "current": np.ones(3)}, advance


def create_lazy_program():
    cache = {}

    def advance(state, step):
        if step == 0:
            cache["sum"] = state["sum"] = np.zeros(2)
        cache["sum"] += step

    return {}, advance


def create_read_only_between_steps_program():
    field = np.zeros(3)

    def advance(state, step):
        field.flags.writeable = True
        field[:] += step
        field.flags.writeable = False

    return {"field": field}, advance


def create_object_program(load_style, is_top_level):
    def advance(state, step):
        accumulator = state if is_top_level else state["accumulator"]
        accumulator.total += step
        if step == 3:
            accumulator.total = accumulator.total * 2
        accumulator.history.append(step)

    accumulator = Accumulator(load_style)
    return accumulator if is_top_level else {"accumulator": accumulator}, advance


def create_late_object_program():
    def advance(state, step):
        if step == 2:
            state["late"] = Accumulator("in place")
        if step == 4:
            del state["early"]
        for accumulator in state.values():
            accumulator.total += step

    return {"early": Accumulator()}, advance


PROGRAMS = [
    create_outside_reference_program,
    create_swapping_program,
    create_moving_view_program,
    create_constant_program,
    create_changing_alias_program,
    create_lazy_program,
    create_read_only_between_steps_program,
    create_late_object_program,
    *(
        lambda style=style, is_top_level=is_top_level: create_object_program(style, is_top_level)
        for style in ("rebind", "copy", "in place")
        for is_top_level in (False, True)
    ),
]


@pytest.mark.parametrize("create_program", PROGRAMS)
def test_restore_at_any_step_continues_like_the_uninterrupted_run(create_program):
    step_count = 7
    state, advance, origins = start_process(create_program)
    buffers = {}
    for step in range(1, step_count):
        buffers[step] = save_state(state, origins)
        advance(state, step)
    expected = describe_state(state)

    for saved_step in buffers:
        for interrupted_step in buffers:
            state, advance, origins = start_process(create_program)
            for step in range(1, interrupted_step):
                advance(state, step)
                encode_state(state, origins)
            restore_state(state, buffers[saved_step], origins)
            for step in range(saved_step, step_count):
                current, saved = read_state(save_state(state, origins)), read_state(buffers[step])
                assert describe_state(current) == describe_state(saved)
                advance(state, step)
            assert describe_state(state) == expected


def test_key_paths_identify_objects_without_origins():
    state, advance = create_outside_reference_program()
    advance(state, 0)
    originals = dict(state)
    expected = describe_state(state)
    buffer = save_state(state)
    advance(state, 1)
    state["unsupported"] = {1}

    restore_state(state, buffer)

    assert describe_state(state) == describe_state(originals) == expected
    assert state["field"] is originals["field"]
    assert state["rng"] is originals["rng"]
    assert state["nested"][0] is originals["nested"][0]


def test_existing_aliases_are_separated():
    buffer = save_state({"previous": np.zeros(4), "current": np.ones(4)})
    shared, memory = np.zeros(4), bytearray(40)
    overlapping = (np.frombuffer(memory, count=4), np.frombuffer(memory, offset=8))
    for previous, current in [(shared, shared), (shared, shared[:]), overlapping]:
        state = {"previous": previous, "current": current}
        restore_state(state, buffer)
        assert describe_state(state) == describe_state(read_state(buffer))


def test_view_is_restored_into_its_base_and_nothing_else_of_the_base_changes():
    base = np.zeros((4, 4))
    state = {"column": base[:, 1]}
    buffer = save_state(state)
    base += 1
    restore_state(state, buffer)
    assert state["column"].base is base
    assert base.tolist() == [[1, 0, 1, 1]] * 4


def test_write_protected_memory_is_reused_only_if_it_is_equal():
    constant = np.frombuffer(mmap.mmap(-1, 16, access=mmap.ACCESS_READ))
    state = {"constant": constant}
    restore_state(state, save_state(state))
    assert state["constant"] is constant
    restore_state(state, save_state({"constant": np.frombuffer(np.ones(2).tobytes())}))
    assert state["constant"].tolist() == [1, 1]
    assert constant.tolist() == [0, 0]


def test_late_object_that_cannot_be_created_again_is_refused():
    class LocalAccumulator(Accumulator):
        pass

    state, _, origins = start_process(create_lazy_program)
    for late_object in (LocalAccumulator(), Accumulator(load_style=object())):
        state["late"] = late_object
        with pytest.raises(ProgramError, match=r"state\['late'\].*in set-up"):
            encode_state(state, origins)


def test_missing_object_and_wrong_state_type_are_reported():
    buffer = save_state({"model": Accumulator()})
    assert list(read_state(buffer)["model"]) == ["total", "history"]
    with pytest.raises(ProgramError, match=r"state\['model'\] was saved as a Accumulator"):
        restore_state({}, buffer)
    with pytest.raises(ProgramError, match="saved as a dict"):
        restore_state(Accumulator(), save_state({}))


def test_load_state_dict_that_breaks_aliasing_is_reported():
    accumulator = Accumulator("copy")
    state = {"model": accumulator, "total": accumulator.total}
    with pytest.raises(ProgramError, match=r"other aliasing.*Accumulator"):
        restore_state(state, save_state(state))
