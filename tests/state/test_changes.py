"""A changed program restores the state that the original program saved."""

import numpy as np
import pytest

from tests.state.support import save_state, start_process
from tideover.errors import ProgramError
from tideover.state.changes import encode_signatures, refuse_dropped_objects
from tideover.state.codec import restore_state


def create_program(change=lambda state: None):
    levels = [np.zeros(3), np.zeros(3)]
    state = {"u": levels[0], "history": np.arange(4.0), "grid": {"n": 1}}
    reference = change(state)

    def advance(state, step):
        levels[1 - step % 2][:] = state["u"] + 1
        state["u"] = levels[1 - step % 2]
        return reference

    return state, advance


def restart_program(change):
    state, advance, origins = start_process(create_program)
    signatures = encode_signatures(origins)
    advance(state, 1)
    saved = save_state(state, origins)
    state, advance, origins = start_process(lambda: create_program(change))
    with refuse_dropped_objects(state, origins, signatures):
        restore_state(state, saved, origins)
    return state


def replace_entry(state, key, value):
    state[key] = value
    return value


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda state: replace_entry(state, "history", np.zeros(8)), r"'history'\] \(<f8 \(8,\)"),
        (lambda state: replace_entry(state, "history", np.zeros(4, "f4")), r"'history'\] \(<f4"),
        (lambda state: replace_entry(state, "salt", np.zeros(3))[1:], r"state\['salt'\]"),
        (lambda state: replace_entry(state["grid"], "sizes", []), r"a nested value \(list\)"),
    ],
)
def test_stale_reference_is_refused(change, message):
    with pytest.raises(ProgramError, match=message):
        restart_program(change)


@pytest.mark.parametrize(
    "change",
    [
        lambda state: state["history"],
        lambda state: state.update(history=np.zeros(8), salt=[np.zeros(3)]),
        lambda state: state.update(rng=np.random.default_rng(1)),
        lambda state: state.pop("history"),
    ],
)
def test_other_changes_get_the_saved_state(change):
    state = restart_program(change)
    assert list(state) == ["u", "history", "grid"]
    assert (state["u"].tolist(), state["history"].tolist()) == ([2, 2, 2], [0, 1, 2, 3])
