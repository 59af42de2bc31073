"""`pickle`, `is` and `in` tell whether two equal immutable values are one object."""

import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim

SETUP = """
import datetime, json, math, pickle
class Sample:
    def __init__(self, step):
        self.step_index = step
start, shape = datetime.date(2000, 1, 1), (4, comm.size)
"""
STEP = """
if step % 5 == 0:
    energy = state["u"].sum()
    history.append(dict(step=step, phase="spin up", start=start, shape=shape, missing=np.nan))
    history.append({"mean energy": energy, "peak": energy, "sample": Sample(step)})
    history.append([json.loads('{"phase": "spin up"}'), math.nan, float("nan"), ("a b", 1)])
"""
END = """
counts = [sum(row.count(math.nan) for row in history[2::3]), history[0]["missing"] is np.nan]
(output_directory / f"history_{comm.rank}").write_bytes(pickle.dumps([history, counts]))
"""


def test_pickle_of_history_in_state_has_the_same_bytes(sandbox):
    sandbox.write_program(setup=SETUP + 'history = state["history"] = []', step=STEP, end=END)
    assert_survives_reclaim(sandbox)


def test_pickle_of_history_outside_state_has_the_same_bytes(sandbox):
    sandbox.write_program(setup=SETUP + "history = []", step=STEP, end=END)
    assert_survives_reclaim(sandbox)


def test_pickle_of_received_arrays_has_the_same_bytes(sandbox):
    sandbox.write_program(
        setup='import pickle; state["history"] = []',
        step='state["history"] += comm.allgather(state["u"])',
        end='(output_directory / f"{comm.rank}.pkl").write_bytes(pickle.dumps(state["history"]))',
    )
    assert_survives_reclaim(sandbox)


def test_pickle_of_library_names_and_shared_dtypes_has_the_same_bytes(sandbox):
    sandbox.write_program(
        setup="""
        import pickle
        state["history"], state["u"] = [], comm.allgather(state["u"])[1 - comm.rank]
        particle = np.dtype([("position", float), ("index", int)])
        """,
        step="""
        names = list(np.get_printoptions())
        state["history"] += [state["u"].copy(), np.zeros(2, particle), np.array(["ab"]), names]
        """,
        end='(output_directory / f"{comm.rank}.pkl").write_bytes(pickle.dumps(state["history"]))',
    )
    assert_survives_reclaim(sandbox)


def test_pickle_of_string_in_and_outside_state_has_the_same_bytes(sandbox):
    sandbox.write_program(
        setup='import pickle; state["names"] = []; names = []',
        step='names.append(f"step {step}"); state["names"].append(names[-1])',
        end='(output_directory / f"{comm.rank}").write_bytes(pickle.dumps(names + state["names"]))',
    )
    assert_survives_reclaim(sandbox)


@pytest.mark.parametrize(
    "name",
    [
        "WRAPPER_UPDATES",
        pytest.param("__doc__", marks=pytest.mark.xfail(reason="PY-40: this has no label")),
    ],
)
def test_pickle_of_a_tuple_of_a_library_has_the_same_bytes(sandbox, name):
    sandbox.write_program(
        setup='import functools, pickle; state["names"] = []',
        step=f'state["names"].append(step and functools.{name})',
        end='(output_directory / f"{comm.rank}").write_bytes(pickle.dumps(state["names"]))',
    )
    assert_survives_reclaim(sandbox)
