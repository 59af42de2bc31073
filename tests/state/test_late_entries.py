"""Objects from set-up that enter the state after step 0."""

import textwrap

import pytest

from tests.state.support import describe_state, save_state, start_process
from tideover.errors import ProgramError
from tideover.state.codec import read_state, restore_state
from tideover.state.late_entries import LateEntries

PROGRAMS = {
    "accumulator": """
    total, history, rng = np.zeros(3), [], np.random.default_rng(1)
    def advance(state, step):
        if step == 3:
            state.update(total=total, history=history, rng=rng)
        if step >= 3:
            total[:] += rng.random(3)
            history.append(total.sum())
            state["u"] = total + sum(history)
    """,
    "three levels": """
    levels = [state["u"], np.zeros(3), np.zeros(3)]
    def advance(state, step):
        state["u"] = np.add(levels[step % 3], step, out=levels[(step + 1) % 3])
    """,
    "rotation in an object that loads by copy": """
    class Model:
        def state_dict(self): return {"u": self.u}
        def load_state_dict(self, values): self.u[:] = values["u"]
    model = state["model"] = Model()
    model.u, model.scratch = np.ones(3), [np.zeros(3), np.zeros(3)]
    def advance(state, step):
        model.scratch.append(model.u)
        model.u = np.add(model.u, step, out=model.scratch.pop(0))
    """,
    "constant through a rebound variable": """
    forcings = [np.full(3, value) for value in (1.0, 2.0, 3.0)]
    def advance(state, step):
        global forcing
        forcing = forcings[step % 3]
        state.update(forcing=forcings[0] if step else None, u=state["u"] + forcing)
    """,
}
SWAPS = ['state["u"], scratch = scratch, state["u"]', 'state["u"], scratch = scratch, np.ones(3)']


class Process:
    def __init__(self, source):
        namespace = {"__name__": "__main__"}
        exec("import numpy as np\nstate = {'u': np.ones(3)}" + textwrap.dedent(source), namespace)
        self.state, self.advance, self.origins = start_process(
            lambda: (namespace["state"], namespace["advance"])
        )
        self.late_entries = LateEntries(self.advance, self.state, self.origins)

    def run_steps(self, start, end):
        for step in range(start, end):
            self.advance(self.state, step)
            self.late_entries.check_swaps()
        return save_state(self.state, self.origins)


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("saved_step", [4, 5, 6])
def test_restore_writes_into_the_object_that_the_variable_names(program, saved_step):
    survivor, replacement = Process(PROGRAMS[program]), Process(PROGRAMS[program])
    piece = survivor.run_steps(1, saved_step)
    expected = read_state(survivor.run_steps(saved_step, 10))
    for process in (survivor, replacement):
        restore_state(process.state, piece, process.origins)
        assert describe_state(read_state(process.run_steps(saved_step, 10))) == describe_state(
            expected
        )


@pytest.mark.parametrize("swap", SWAPS)
def test_swap_that_first_happens_after_step_0_names_the_variable(swap):
    process = Process(f"""
    scratch = np.zeros(3)
    def advance(state, step):
        global scratch
        if step >= 3:
            {swap}
    """)
    process.run_steps(1, 3)
    with pytest.raises(ProgramError, match="array of `scratch` into the state"):
        process.run_steps(3, 4)
