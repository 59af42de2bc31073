"""A restored program repeats no effect of the block that fills a cache."""

import logging

import numpy as np
import pytest
from scipy.io import netcdf_file

from tests.rank.test_library_contents import build_source
from tests.rank.test_outside_variables import start_process  # noqa: F401
from tests.sandbox.fault_runs import assert_survives_reclaim
from tideover.rank.failures import DivergenceError

SETUP = """
import gc, logging, os
from scipy.io import netcdf_file
month, forcing, samples, comm = None, None, [], types.SimpleNamespace(bcast=abs)
logger, progress = logging.getLogger("tests.cache_effects"), None
"""
STEP = """
global month, forcing, samples
if step // 4 != month:
    month = step // 4
    forcing = {value}
    {effect}
samples.append(step)
state["u"] += {use} + sum(samples)
"""


def assert_replacement_is_exact(start, source):
    original = start(source)
    original.run_until(6)
    checkpoint = original.save()
    expected = original.run_until(12)
    (replacement := start(source)).restore(checkpoint)
    replacement.restore(replacement.save())
    assert replacement.run_until(12) == expected


def build_unsavable_cache(effect):
    step = STEP.format(value="create_unsavable(month)", effect=effect, use="forcing()")
    return build_source(SETUP, step)


@pytest.mark.parametrize(
    ("value", "use"),
    [
        ("np.load('sst.npz')", "forcing['sst'][month]"),
        ("np.load('sst.npy', mmap_mode='r')", "forcing[month]"),
        ("np.load('sst.npy', mmap_mode='r')[month, ::-1]", "forcing"),
        ("netcdf_file('sst.nc', mmap=False)", "forcing.scale"),
    ],
)
def test_reader_is_saved_by_its_path(start_process, tmp_path, monkeypatch, value, use):  # noqa: F811
    monkeypatch.chdir(tmp_path)
    np.save("sst.npy", data := np.arange(12.0).reshape(3, 4))
    np.savez("sst.npz", sst=data)
    with netcdf_file("sst.nc", "w") as file:
        file.scale = 2.0
    step = STEP.format(value=value, effect="samples.clear()", use=use)
    assert_replacement_is_exact(start_process, build_source(SETUP, step))


@pytest.mark.parametrize(
    "effect",
    [
        "samples.clear()",
        "samples = []",
        "np.random.seed(month)",
        "with open(output / 'history', 'w'): pass",
        "scale = comm.bcast(month)",
        "logger.warning(month)",
    ],
)
def test_cache_with_effect_is_refused(start_process, tmp_path, monkeypatch, effect):  # noqa: F811
    handler = logging.FileHandler(tmp_path / "0" / "log", delay=True)
    handler.setLevel(logging.ERROR)
    monkeypatch.setattr(logging.getLogger("tests.cache_effects"), "handlers", [handler])
    process = start_process(build_unsavable_cache(effect))
    process.run_until(6)
    with pytest.raises(DivergenceError, match=r"`model\.forcing`"):
        process.save()


@pytest.mark.parametrize(
    "effect",
    [
        "gc.collect(0)",
        "os.makedirs(output, exist_ok=True)",
        "output.mkdir(exist_ok=True)",
        "logger.warning(month)",
        "if progress: progress.set_description(month)",
    ],
)
def test_cache_with_harmless_call_is_filled_again(start_process, tmp_path, monkeypatch, effect):  # noqa: F811
    handler = logging.FileHandler(tmp_path / "outside.log", delay=True)
    handler.setLevel(logging.ERROR)
    monkeypatch.setattr(logging.getLogger("tests.cache_effects"), "handlers", [handler])
    monkeypatch.setattr(logging.root, "handlers", [])  # Those of pytest write to memory.
    assert_replacement_is_exact(start_process, build_unsavable_cache(effect))


@pytest.mark.parametrize("effect", ["state['u'][3] = 1", "state['u'].fill(1)"])
def test_cached_function_with_effect_runs_once(start_process, effect):  # noqa: F811
    setup = f"@functools.cache\ndef release_dye():\n    {effect}"
    step = "step > 2 and release_dye()\nstate['u'] *= 2"
    assert_replacement_is_exact(start_process, build_source(setup, step))


def restore_replacement(start, source, step=6):
    (original := start(source)).run_until(step)
    checkpoint = original.save()
    (replacement := start(source)).restore(checkpoint)
    return replacement


@pytest.mark.xfail(reason="HID-43: a work array looks like any other", strict=True)
def test_repeated_call_that_fills_work_array_of_state_is_accepted(start_process):  # noqa: F811
    effect = "np.cos(state['u'], state['work'])\nstate['work'].fill(0)"
    source = "state['work'] = np.zeros(4)" + build_unsavable_cache(effect)
    assert_replacement_is_exact(start_process, source)


def test_repeated_call_that_changes_state_is_refused(start_process):  # noqa: F811
    source = build_unsavable_cache("np.negative(state['u'], state['u'])")
    with pytest.raises(DivergenceError, match="changed an array of the state"):
        restore_replacement(start_process, source).run_until(7)
    expected = start_process(source).run_until(12)
    assert restore_replacement(start_process, source, step=8).run_until(12) == expected


@pytest.mark.parametrize(
    ("condition", "reset"),
    [
        ("best is None or cost < best_cost", ""),
        ("cost < best_cost", ""),
        ("best is None or cost < best()", "if step == 11: best = None"),
    ],
)
def test_unsavable_best_result_is_no_cache(start_process, condition, reset):  # noqa: F811
    step = f"""
        global best, best_cost
        cost = abs(step - 4)
        if {condition}:
            best, best_cost = create_unsavable(cost), cost
        {reset}
        """
    source = build_source("best, best_cost = None, 9\ndef summarize(): return best()", step)
    with pytest.raises(DivergenceError, match=r"`model\.best`"):
        restore_replacement(start_process, source).run_until(7)


def test_repeated_block_logs_no_line(sandbox):
    sandbox.write_program(
        setup="""
        import logging, operator
        path, loaded = output_directory / f"{comm.rank}.log", None
        logging.basicConfig(filename=path, format="%(asctime).2s %(message)s")
        """,
        step="""
        global loaded, get_item
        if (month := (step + 190) // 195) != loaded:
            loaded, get_item = month, operator.itemgetter(month)
            logging.warning(month)
        state["u"] += get_item([1, 2])
        """,
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


@pytest.mark.xfail(reason="HID-43: a block with an `else` is not observed", strict=True)
def test_repeated_call_in_block_with_alternative_is_refused(start_process):  # noqa: F811
    source = build_unsavable_cache("np.negative(state['u'], state['u'])\nelse: pass")
    with pytest.raises(DivergenceError):
        restore_replacement(start_process, source).run_until(7)


def test_cache_with_reset_and_tolerance_is_filled_again(start_process):  # noqa: F811
    step = """
        global solver, loaded
        if step % 2 == 0:
            solver = None
        if solver is None or abs(step - loaded) > 9:
            solver, loaded = create_unsavable(step), step
        state["u"] += solver()
        """
    assert_replacement_is_exact(start_process, build_source("solver, loaded = None, 0", step))
