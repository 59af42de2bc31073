"""Programs whose steps import their own modules give the output that they give under mpiexec."""

from textwrap import dedent

import pytest

from tests.sandbox.fault_runs import DELAY_SETUP, assert_survives_node_loss, assert_survives_reclaim

HEADER = """\
import numpy as np
import tideover
job = tideover.init()
comm, output_directory = job.comm, job.output_directory
"""
REGISTRY = """
    TERMS = {}
    class Term:
        def __init_subclass__(cls):
            assert cls.__name__ not in TERMS
            TERMS[cls.__name__] = cls()
    """
TERM = """
    from registry import Term
    class Tide(Term):
        def compute(self, step):
            return 0.25 * step
    """
USE_TERMS = """
        for term in registry.TERMS.values():
            state["u"] += term.compute(step)
        """


def write_modules(sandbox, **sources):
    for name, source in sources.items():
        path = sandbox.current_directory / f"{name.replace('__', '/')}.py"
        path.parent.mkdir(exist_ok=True)
        path.write_text(HEADER + dedent(source))


def test_files_that_an_import_creates_keep_their_later_records(sandbox):
    """HID-1"""
    write_modules(
        sandbox,
        diagnostics="""
        (directory := output_directory / f"rank_{comm.rank}").mkdir()
        (directory / "means").write_text("step mean\\n")
        log = open(directory / "steps", "x", buffering=1)
        log.write("step\\n")
        def record_step(step, u):
            log.write(f"{step}\\n")
            with open(directory / "means", "a") as stream:
                stream.write(f"{step} {u.mean()}\\n")
        """,
    )
    sandbox.write_program(
        step="""
        if step >= 30:
            import diagnostics
            diagnostics.record_step(step, state["u"])
        """
    )
    assert_survives_reclaim(sandbox)


def test_constants_keep_the_values_of_the_importing_step(sandbox):
    """HID-2"""
    write_modules(
        sandbox,
        parameters="dt = grid = None",
        tides="""
        import dataclasses, datetime
        import numba
        from __main__ import state
        from parameters import dt, grid
        TOTAL = float(state["initial"].sum() + state["u"].sum())
        PAIR, PERIOD = (TOTAL, [TOTAL]), datetime.timedelta(TOTAL)
        NOISE = np.random.rand(int(TOTAL) % 7 + 1)
        @dataclasses.dataclass
        class Phase:
            value: float = dt
        @numba.njit("f8(f8)")
        def scale(value):
            return value * dt
        def compute_term(offset=TOTAL):
            grid[0] += 1
            return scale(offset) + PAIR[0] + PAIR[1][0] + PERIOD.days + NOISE.sum() + Phase().value
        """,
    )
    sandbox.write_program(
        setup="import parameters; np.random.seed(comm.rank)",
        step="""
        parameters.dt = step + np.random.rand()
        if step == 25:
            parameters.grid, state["initial"] = np.arange(4.0), state["u"].copy()
        if step >= 30:
            import tides
            state["phase"] = tides.Phase()
            state["u"] += tides.compute_term() + parameters.grid
        """,
    )
    assert_survives_reclaim(sandbox)


@pytest.mark.parametrize("run_with_fault", [assert_survives_node_loss, assert_survives_reclaim])
def test_registration_by_an_import_takes_effect_once(sandbox, run_with_fault):
    """HID-3"""
    write_modules(sandbox, registry=REGISTRY, tides=TERM)
    sandbox.write_program(
        setup=f"import registry\n{DELAY_SETUP}",
        step="""
        delay_rank_one(step)
        if step == 60:
            import tides"""
        + USE_TERMS,
    )
    run_with_fault(sandbox)


def test_import_that_communicates_and_needs_the_module_path_of_its_step(sandbox):
    """HID-4"""
    write_modules(
        sandbox,
        tools__spinup="""
        FACTOR = comm.bcast(1.5 if comm.rank == 0 else None)
        duplicate = comm.Dup()
        """,
    )
    sandbox.write_program(
        step="""
        if step == 30:
            sys.path.insert(0, "tools")
            import spinup
            sys.path.remove("tools")
        if step >= 30:
            import spinup
            state["u"] += spinup.FACTOR * spinup.duplicate.allreduce(step)
        """
    )
    assert_survives_reclaim(sandbox)


def test_failed_import_keeps_the_modules_that_it_has_imported(sandbox):
    write_modules(
        sandbox, registry=REGISTRY, terms__tides=TERM, plugin="import terms.tides, missing_package"
    )
    sandbox.write_program(
        setup="import contextlib, registry",
        step="""
        if step >= 30:
            with contextlib.suppress(ImportError):
                import plugin"""
        + USE_TERMS,
    )
    assert_survives_reclaim(sandbox)
