"""What `Job.run` does with the return value of a step."""

from argparse import Namespace

import pytest

from tideover import Job
from tideover.errors import ProgramError


@pytest.mark.parametrize(
    ("state", "advance"),
    [
        ({"u": 0, "dt": 1}, lambda state, step: {**state, "u": state["u"] + 1}),
        (Namespace(u=0), lambda state, step: Namespace(u=state.u + 1)),
    ],
)
def test_returned_state_is_refused(state, advance):
    with pytest.raises(ProgramError, match="advance returned a new state"):
        Job(None, None).run(advance, state, 3)


@pytest.mark.parametrize("get_result", [lambda state: state, dict, len, lambda _: {"energy": 1}])
def test_other_return_value_is_ignored(get_result):
    def advance(state, step):
        state["u"] += 1
        return get_result(state)

    state = {"u": 0}
    Job(None, None).run(advance, state, 3)
    assert state == {"u": 3}
