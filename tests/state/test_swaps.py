"""A step that swaps a state array with an outside variable is refused; other patterns are not."""

import re
import textwrap

import pytest

from tideover.errors import ProgramError
from tideover.state.swaps import SwapCheck

PREAMBLE = """
import types
import numpy as np
a, b, c = np.zeros(3), np.zeros(3), np.zeros(3)
state = {"u": a}
"""
MODEL = """
    class Model:
        __slots__ = ("u", "scratch")
        def state_dict(self): return {"u": self.u}
        def load_state_dict(self, values): %s = values["u"]
    state = Model()
    state.u, state.scratch = a, b
    def advance(state): state.u, state.scratch = state.scratch, state.u
"""
SWAPS = {
    "scratch": """
    scratch = b
    def advance(state):
        global scratch
        state["u"], scratch = scratch, state["u"]
    """,
    "enclosed": """
    def create_step(enclosed):
        def advance(state):
            nonlocal enclosed
            state["u"], enclosed = enclosed, state["u"]
        return advance
    advance = create_step(b)
    """,
    "work.scratch": """
    work = types.SimpleNamespace(scratch=b)
    def advance(state): state["u"], work.scratch = work.scratch, state["u"]
    """,
    "buffers['next']": """
    buffers = {"next": b}
    def advance(state): state["u"], buffers["next"] = buffers["next"], state["u"]
    """,
    "pool[1]": """
    pool = [b, c]
    def advance(state):
        pool.append(state["u"])
        state["u"] = pool.pop(0)
    """,
    "state.scratch": MODEL % "self.u",
}
LEGITIMATE_PATTERNS = {
    "both in the state": """
    state["v"] = b
    def advance(state): state["u"], state["v"] = state["v"], state["u"]
    """,
    "derived scratch": """
    levels, scratch = [a, b], b
    def advance(state):
        global scratch
        scratch = levels[1] if state["u"] is levels[0] else levels[0]
        state["u"] = scratch
    """,
    "rebound with a temporary global": """
    def advance(state):
        global previous
        previous = state["u"]
        state["u"] = previous + 1
    """,
    "view of an outside array": """
    def advance(state): state["u"] = b[:2]
    """,
    "object that loads by copy": MODEL % "self.u[:]",
}


def check_first_step(source):
    namespace = {"__name__": "program"}
    exec(PREAMBLE + textwrap.dedent(source), namespace)
    check = SwapCheck(namespace["advance"], namespace["state"])
    namespace["advance"](namespace["state"])
    check.verify()
    return namespace


@pytest.mark.parametrize("variable", SWAPS)
def test_swap_names_the_variable(variable):
    with pytest.raises(ProgramError, match=re.escape(f"to `{variable}`, which is outside")):
        check_first_step(SWAPS[variable])


@pytest.mark.parametrize("pattern", LEGITIMATE_PATTERNS)
def test_pattern_is_accepted_and_the_state_is_unchanged(pattern):
    namespace = check_first_step(LEGITIMATE_PATTERNS[pattern])
    state = namespace["state"]
    array = state["u"] if isinstance(state, dict) else state.u
    assert array is not namespace["a"]
    assert array is namespace["b"] or pattern.startswith(("rebound", "view"))
