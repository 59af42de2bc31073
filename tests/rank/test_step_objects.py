"""Libraries' objects and views that steps create or change outside the state are restored."""

import pytest

from tests.rank.test_cache_effects import assert_replacement_is_exact
from tests.rank.test_library_contents import build_source
from tests.rank.test_outside_variables import start_process  # noqa: F401
from tests.sandbox.fault_runs import assert_survives_reclaim

VIEW_STEP = """
global view
if step in (0, 3):
    state["t"] = %s
    view = state["t"][1]
state["t"] += 1
state["u"] += view.sum()
"""
# Set-up code and the body of a step.
PROGRAMS = {
    "best result": (
        "from scipy.optimize import minimize\nbest = None",
        """
        global best
        result = minimize(lambda x: (x[0] - step) ** 2 + abs(step - 3), [0.0], method="L-BFGS-B")
        if best is None or result.fun < best.fun:
            best = result
        state["u"] += best.x
        """,
    ),
    "statistical result": (
        "from scipy import stats",
        """
        global fit
        if step < 4:
            fit = stats.linregress(range(4), state["u"] ** 0.5)
        state["u"] += fit.slope + fit.intercept_stderr
        """,
    ),
    "rotation": (
        "from scipy.spatial.transform import Rotation\ntilt = Rotation.from_euler('x', 1)",
        "state['u'][:3] = tilt.apply(state['u'][:3])",
    ),
    "axis of cftime": (
        "import cftime, xarray\nsnapshots = []",
        """
        date = cftime.DatetimeNoLeap(2000, 1, 1 + step)
        snapshots.append(xarray.DataArray(state["u"] + 1).expand_dims(time=[date]))
        state["u"] += int(xarray.concat(snapshots, "time").time.dt.day.sum())
        """,
    ),
    "dtype of a coordinate": (
        "import xarray\ngrid = xarray.Dataset(coords={'x': [1, 2]})",
        """
        if step == 3:
            grid["x"] = grid.x.astype(float)
        state["u"] += grid.x.dtype == float
        """,
    ),
    "cells of a frame": (
        "import pandas\nsites = pandas.DataFrame({'count': 0, 'history': [[], []]})",
        """
        sites.at[0, "history"].append(step)
        sites.at[0, "count"] += step > 8
        state["u"] += sum(sites.at[0, "history"])
        """,
    ),
    "arrays of pandas": (
        """
        import pandas
        phases, counts = pandas.Categorical([0] * 12, [0, 1]), pandas.array([None] * 12, "Int64")
        """,
        "phases[step] = counts[step] = 1\nstate['u'] += sum(phases) + counts.sum()",
    ),
    "variable of xarray": (
        "import xarray\ntotal = xarray.Variable('x', np.zeros(4))",
        "total[:] += step\nstate['u'] += total.values",
    ),
    "values of an interpolator": (
        """
        from scipy.interpolate import LinearNDInterpolator
        interpolate = LinearNDInterpolator([(0, 0), (0, 1), (1, 0)], np.zeros(3))
        """,
        """
        if step == 3:
            interpolate.values = np.ones((3, 1))
        state["u"] += interpolate(0.1, 0.1)
        """,
    ),
    "adapter of a logger": (
        "import logging\nadapter = logging.LoggerAdapter(logging.root, {'phase': 0})",
        "adapter.extra['phase'] += 1\nstate['u'] += adapter.extra['phase']",
    ),
    "view of a reshaped array": ("", VIEW_STEP % "np.arange(6.0).reshape(3, 2)"),
    "view of an interior": ("", VIEW_STEP % "np.arange(20.0).reshape(5, 4)[-2:0:-1, 1:-1]"),
    "view of permuted axes": ("", VIEW_STEP % "np.ones((2, 3, 4)).transpose(1, 2, 0) + 1"),
    "view of a masked array": ("", VIEW_STEP % "np.ma.masked_less(np.eye(3), 1)"),
    "record of an array": (
        "state['t'] = np.zeros(4, [('mass', float)])",
        """
        global record
        if step < 4:
            record = state["t"][step]
        state["t"]["mass"] += 1
        state["u"] += record["mass"]
        """,
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_object_is_restored(start_process, name):  # noqa: F811
    assert_replacement_is_exact(start_process, build_source(*PROGRAMS[name]))


@pytest.mark.xfail(reason="HID-62: only known objects' addresses are recognised", strict=True)
def test_objects_that_hold_their_own_addresses_are_restored(start_process):  # noqa: F811
    setup = """
        class Float:
            def __init__(self, step):
                self.key, self.pair = id(self), (id(self), step)
        floats = {}
        """
    step = """
        item = Float(step)
        floats[item.key] = item
        state["u"] += sum(key == id(x) == x.key == x.pair[0] for key, x in floats.items())
        """
    assert_replacement_is_exact(start_process, build_source(setup, step))


def test_frozen_distributions_keep_global_generator(sandbox):
    sandbox.write_program(
        setup="from scipy import stats\nnp.random.seed(1)\ndistributions = []",
        step="""
        if step == 12:
            distributions.extend([stats.multivariate_normal([0], [[1]]), stats.norm(1, 2)])
        if step > 150:
            state["u"] += sum(item.rvs() for item in distributions) + np.random.rand()
        """,
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_flags_and_filters_of_loggers_survive_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import logging
        logging.basicConfig(filename=output_directory / f"{comm.rank}.log")
        loggers = list(map(logging.getLogger, ("ice", "land", "ocean")))
        """,
        step="""
        if step == 12:
            loggers[0].propagate, loggers[1].disabled = False, True
            loggers[2].addFilter(lambda record: record.msg % 2)
        for logger in loggers:
            logger.warning(step)
        """,
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


@pytest.mark.xfail(reason="K24: a generator's frame cannot be written", strict=True)
def test_generator_with_variable_that_first_advances_late(start_process):  # noqa: F811
    setup = """
        def generate_sums(total=0):
            for index in range(99):
                yield (total := total + index)
        sums = generate_sums()
        """
    step = "state['u'] += step > 3 and next(sums)"
    assert_replacement_is_exact(start_process, build_source(setup, step))


@pytest.mark.parametrize("owner", ['state["t"]', 'tables["t"]'])
@pytest.mark.parametrize(
    "layout", ["copy()", "T", "copy('F')", "copy()[::-1, ::2]", "reshape(2, 3, 4).swapaxes(0, 1)"]
)
def test_view_of_array_of_objects_is_restored(start_process, owner, layout):  # noqa: F811
    step = VIEW_STEP % f"np.arange(24).astype(object).reshape(4, 6).{layout}"
    step = step.replace('state["t"]', owner).replace("view.sum()", "view.flat[1] * view.sum()")
    assert_replacement_is_exact(start_process, build_source("tables = {}", step))


def test_view_of_objects_from_setup_is_restored(start_process):  # noqa: F811
    step = """
        global view
        if step in (0, 3):
            view = table[::-1, 1]
        table[...] += 1
        state["u"] += view[0]
        """
    setup = "table = np.arange(6).astype(object).reshape(3, 2)"
    assert_replacement_is_exact(start_process, build_source(setup, step))


def test_rollback_to_an_import_resets_the_result_of_a_child(start_process):  # noqa: F811
    setup = 'import subprocess; table = np.full(1, int(subprocess.check_output(["echo", "1"])))'
    source = build_source(setup, "table[0] += step > 3; state['u'] += table[0]")
    (original := start_process(source)).run_until(4)
    step, _, record = original.save()
    process = start_process(source)
    for _ in range(2):
        process.step = step
        process.variables.restore(record, lambda: None, is_import=True)
        assert process.module.table[0] == 1
        process.run_until(step + 1)
