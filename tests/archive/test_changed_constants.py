"""`--restart-from` with a constant FACTOR that is 1 in the source, and 2 in the new job."""

import numpy as np
import pytest
import xarray

from tests.harness.operations import require_success

PROGRAM = """\
import functools, os
import numpy as np
import tideover

job = tideover.init()
FACTOR = {factor}
{setup}

def advance(state, step):
    if step >= 2:
        {step}
        state["values"].append(float(value))

state = dict(values=[])
job.run(advance, state, step_count=2 + 2 * FACTOR)
np.save(job.output_directory / "values.npy", state["values"])
"""
OPTIONS = ("--nodes=1", "--spares=0")
SCENARIO_SETUP = (
    "import shutil, xarray; os.makedirs(str(FACTOR), exist_ok=True)\n"
    'shutil.copy(f"{FACTOR}.nc", f"{FACTOR}/a.nc")\n'
)
CASES = {
    "cache": ("@functools.cache\ndef get(): return FACTOR", "value = get()"),
    "dataset": (
        'import xarray; forcing = xarray.open_dataset(f"{FACTOR}.nc")',
        'value = forcing["a"].values[0]',
    ),
    "dataset_in_another_directory": (
        SCENARIO_SETUP + 'data = xarray.open_dataset(f"{FACTOR}/a.nc")',
        'value = data["a"].values[0]',
    ),
    "late_module": ("", "import late; value = late.VALUE"),
    "child": (
        'import subprocess; number = float(subprocess.check_output(["echo", str(FACTOR)]))',
        "value = number",
    ),
    "pool": (
        "import multiprocessing\ndef scale(x): return x * FACTOR\n"
        "with multiprocessing.Pool(1) as pool: table = np.array(pool.map(scale, [1]))",
        "value = table[0]",
    ),
    "child_that_reads_a_file": (
        'import subprocess; number = subprocess.check_output(["cat", "factor.npy"])[-8]',
        "value = number",
    ),
    "pool_result_of_another_shape": (
        "import multiprocessing\n"
        "with multiprocessing.Pool(1) as pool: table = np.array(pool.map(abs, range(FACTOR + 1)))",
        "value = table[-1]",
    ),
    "child_that_lists_files": (
        'import subprocess; number = int(subprocess.check_output("ls ?.nc | wc -l", shell=True))',
        "value = number",
    ),
    "constant_in_the_key": (
        "cache = {}\ndef get():\n    if FACTOR not in cache: cache[FACTOR] = np.full(1, FACTOR)\n"
        "    return cache[FACTOR]",
        "value = get()[0]",
    ),
    "cached_view": (
        "table = np.ones(3)\n@functools.cache\ndef get(): return table[1:], FACTOR",
        "table[1] += 1; value = get()[1]",
    ),
    "changed_result_of_an_unchanged_cache": (
        "@functools.cache\ndef get(): return np.full(1, 1)",
        "get()[0] += 1; value = get()[0] // 2",
    ),
}
OPEN_CASES = {
    "same_path": (
        '@functools.cache\ndef get(): return np.load("factor.npy")',
        "value = get()",
    ),
    "cached_dataset_in_another_directory": (
        SCENARIO_SETUP + 'data = xarray.open_dataset(f"{FACTOR}/a.nc")\n'
        '@functools.cache\ndef get(): return float(data["a"][0])',
        "value = get()",
    ),
    "cached_partial": ("get = functools.cache(functools.partial(max, FACTOR, 0))", "value = get()"),
    "conditional_read": ("cache = {}", 'value = cache.setdefault("a", FACTOR if os.sep else 0)'),
    "cached_dict": ("@functools.cache\ndef get(): return dict(a=FACTOR)", 'value = get()["a"]'),
    "large_array": ("array = np.full(5000, FACTOR)", "array[1] += 1; value = array[0]"),
}
IS_OPEN = pytest.mark.xfail(reason="TOOL-20", raises=AssertionError, strict=True)


def run_extension(job, setup, step, *options, error=None):
    """With `error`, expect that message, and then accept the source's values."""
    directory = job.directory
    (directory / "late.py").write_text("from __main__ import FACTOR\nVALUE = 1.0 * FACTOR\n")
    for factor, option in ((1, "--job=source"), (2, "--restart-from=source")):
        xarray.Dataset({"a": ("x", [factor])}).to_netcdf(directory / f"{factor}.nc")
        np.save(directory / "factor.npy", factor)
        (directory / "model.py").write_text(PROGRAM.format(factor=factor, setup=setup, step=step))
        if error and factor == 2:
            launcher = job.start_model(*OPTIONS, option, *options)
            assert launcher.wait() == 1
            assert error in launcher.stderr
            options += ("--ignore-check=variables",)
        require_success(job.start_model(*OPTIONS, option, *options), "the job finishes")
    return np.load(job.store_path / "job" / "output" / "values.npy").tolist()


@pytest.mark.parametrize("name", [*CASES, *(pytest.param(x, marks=IS_OPEN) for x in OPEN_CASES)])
def test_new_steps_use_the_new_constant(job, name):
    assert run_extension(job, *(CASES | OPEN_CASES)[name]) == [1, 1, 2, 2]


def test_rollback_to_the_imported_checkpoint_keeps_the_new_constant(job):
    setup = """
from mpi4py import MPI
comm, parameters = MPI.COMM_WORLD, dict(factor=FACTOR, time=0)
def crash_once(step):
    comm.Barrier()
    if step == 4 and comm.rank and not os.system("mkdir ~/crashed"):
        os.kill(os.getpid(), 9)
    comm.Barrier()
"""
    step = 'parameters["time"] += 1; crash_once(step); value = comm.bcast(parameters["factor"])'
    assert run_extension(job, setup, step, "--nodes=2") == [1, 1, 2, 2]
    assert (job.root / "home" / "crashed").exists()


def test_late_module_keeps_what_it_has_taken_from_the_state(job):
    source = 'from __main__ import state\nCOUNT = len(state["values"])\n'
    (job.directory / "initial.py").write_text(source)
    assert run_extension(job, "", "import initial; value = initial.COUNT") == [0, 0, 0, 0]


def test_checkpoint_of_step_0_is_refused(job):
    job.write_program(step_count=0)
    require_success(job.start_model(*OPTIONS, "--job=source"), "the source finishes")
    job.write_program(step_count=2)
    launcher = job.start_model(*OPTIONS, "--restart-from=source")
    assert launcher.wait() == 1
    assert "omit --restart-from" in launcher.stderr


UNCHANGED_CASES = {
    "moved_dataset": (
        "import shutil, xarray; os.makedirs(str(FACTOR), exist_ok=True)\n"
        'data = xarray.open_dataset(shutil.copy("1.nc", str(FACTOR)))',
        'data["a"].values[0] += 1; value = data["a"].values[0]',
    ),
    "accumulator": (
        "@functools.cache\ndef get(): print(FACTOR); return dict(total=1)",
        'get()["total"] += 1; value = get()["total"]',
    ),
    "cache_that_prints_the_constant": (
        "import time; table, start = None, time.time()\ndef get():\n    global table\n"
        "    if table is None: print(FACTOR); table = np.arange(9) + (start < 0)\n    return table",
        "value = get()[step]",
    ),
    "cache_of_a_moved_file": (
        "import shutil; os.makedirs(str(FACTOR), exist_ok=True); np.save(f'{FACTOR}/a', range(9))\n"
        "cache, PATH = {}, f'{FACTOR}/a.npy'",
        'value = cache.setdefault("a", np.load(PATH))[step]',
    ),
    "parameter_with_the_name_of_a_constant": (
        "n, cache = FACTOR, {}\ndef compute(n): return np.arange(n)\ndef get(month):\n"
        "    if month not in cache: cache[month] = compute(9)\n    return cache[month]",
        "value = get(0)[step]",
    ),
    "key_of_another_dict": (
        "config, cache = dict(time=dict(n=FACTOR), grid=dict(n=9)), {}",
        'value = cache.setdefault(0, np.arange(config["grid"]["n"]))[step]',
    ),
    "attribute_of_another_object": (
        "class Schedule: pass\nclass Grid:\n    @functools.cached_property\n"
        "    def x(self): return np.arange(self.end)\n"
        "schedule, grid = Schedule(), Grid(); schedule.end, grid.end = FACTOR, 9",
        "value = grid.x[min(step, 9 * schedule.end)]",
    ),
    "argument_that_is_only_printed": (
        "cache = {}\ndef compute(n): text = str(n); print(text); return np.arange(9)",
        "value = cache.setdefault(0, compute(FACTOR))[step]",
    ),
    "history": (
        "history = {}",
        'history.setdefault(step, FACTOR * len(state["values"])); value = len(history) + 1',
    ),
    "child": (
        'import subprocess; number = int(subprocess.check_output(["echo", "0"]))',
        "value = step + number",
    ),
    "pool_with_an_unused_result": (
        "import multiprocessing\ndef compute(x): return x, os.getppid()\n"
        "with multiprocessing.Pool(1) as pool: results = pool.map(compute, [0])",
        "value = step + results[0][0]",
    ),
}


@pytest.mark.parametrize("name", UNCHANGED_CASES)
def test_new_steps_continue_what_the_source_has_changed(job, name):
    assert run_extension(job, *UNCHANGED_CASES[name]) == [2, 3, 4, 5]


@pytest.mark.parametrize("kind", ["np.array", "np.ma.masked_array", "xarray.DataArray"])
def test_changed_array_of_an_outdated_cache_is_not_reset(job, kind):
    setup = f"import xarray\n@functools.cache\ndef get(): print(FACTOR); return {kind}([1.0])"
    step, error = "total = get(); total += 1; value = total[0]", "an array that `get` has cached"
    assert run_extension(job, setup, step, error=error) == [2, 3, 4, 5]


HAND_WRITTEN_CACHES = {
    "setdefault": ("cache = {}", 'value = cache.setdefault("a", FACTOR)', "`cache` from `FACTOR`"),
    "none": (
        "import argparse; table, options = None, argparse.Namespace(factor=FACTOR)\n"
        "def get():\n    global table\n    if table is None: table = np.full(1, options.factor)\n"
        "    return table",
        "value = get()[0]",
        "`table` from `options.factor`",
    ),
    "input": (
        "import xarray; cache, PATH = {}, f'{FACTOR}.nc'\ndef get(month):\n"
        "    if month not in cache: cache[month] = xarray.load_dataset(PATH).a.data\n"
        "    return cache[month]",
        "value = get(step // 30)[0]",
        "`cache` from `PATH`",
    ),
    "method": (
        "class Model:\n    def compute(self, config): return np.full(1, config['a'])\n"
        "    def get(self, month):\n        if month not in self.cache:\n"
        "            table = self.compute(self.config); self.cache[month] = table\n"
        "        return self.cache[month]\n"
        "model = Model(); model.cache, model.config = {}, dict(a=FACTOR)",
        "value = model.get(0)[0]",
        "`model.cache` from `model.config['a']`",
    ),
    "closure": (
        "def create_reader(scale):\n    cache = {}\n    def read(month):\n"
        "        if month not in cache: cache[month] = np.full(1, scale)\n"
        "        return cache[month]\n    return read\nread = create_reader(FACTOR)",
        "value = read(0)[0]",
        "`cache` from `scale`",
    ),
    "property": (
        "class Model:\n    @functools.cached_property\n"
        "    def rate(self): return 1.0 * self.scale\nmodel = Model(); model.scale = FACTOR",
        "value = model.rate",
        "`model.rate` from `model.scale`",
    ),
}


@pytest.mark.parametrize("name", HAND_WRITTEN_CACHES)
def test_hand_written_cache_of_a_changed_constant_is_refused(job, name):
    setup, step, error = HAND_WRITTEN_CACHES[name]
    assert run_extension(job, setup, step, error=error) == [1, 1, 1, 1]


@IS_OPEN
def test_random_number_of_a_child_is_not_drawn_again(job):
    setup = 'import subprocess; number = int(subprocess.check_output(["date", "+%N"]))'
    assert len(set(run_extension(job, setup, "value = number"))) == 1


def test_late_module_keeps_its_copy_of_an_array_of_the_state(job):
    (job.directory / "config.py").write_text("")
    (job.directory / "initial.py").write_text("import config\nu = config.u.copy()\n")
    step = 'config.u = state["u"]\nif step >= 3: import initial; state["u"] += initial.u'
    job.write_program("import config", step, step_count=6)
    require_success(job.start_model(*OPTIONS, "--job=source"), "the source finishes")
    job.write_program("import config", step, step_count=8)
    expected = job.run_reference(rank_count=1)
    job.assert_output(job.start_model(*OPTIONS, "--restart-from=source"), expected)


# The set-up, and the expression that a cached function returns.
CACHE_INPUTS = {
    "keywords": ("items = dict(factor=FACTOR)\ndef scale(factor): return factor", "scale(**items)"),
    "argument": ("items = dict(factor=FACTOR)", "max(dict.values(items))"),
    "values": ("items = dict(offset=0, factor=FACTOR)", 'sum(items.values()) + items["offset"]'),
    "slots": ("class Config: __slots__ = ('x',)\nconfig = Config(); config.x = FACTOR", "config.x"),
    "partial": ("scale = functools.partial(max, FACTOR)", "scale(0)"),
    "configparser": (
        "import configparser; config = configparser.ConfigParser(); config['a'] = dict(b=FACTOR)",
        'config.getint("a", "b")',
    ),
    "numba": ("import numba\n@numba.njit\ndef scale(): return FACTOR", "scale()"),
    "xarray": ('import xarray; data = xarray.open_dataset(f"{FACTOR}.nc")', 'float(data["a"][0])'),
    "netcdf": ('import netCDF4; data = netCDF4.Dataset(f"{FACTOR}.nc")', 'float(data["a"][0])'),
}


@pytest.mark.parametrize("name", CACHE_INPUTS)
def test_cached_function_is_computed_from_the_new_input(job, name):
    setup, expression = CACHE_INPUTS[name]
    setup += f"\n@functools.cache\ndef get(): return {expression}"
    assert run_extension(job, setup, "value = get()") == [1, 1, 2, 2]


@pytest.mark.parametrize(
    ("file_name", "error"), [("1.nc", None), ("{FACTOR}.nc", "cannot be compared")]
)
def test_dataset_whose_source_file_is_missing(job, file_name, error):
    setup = (
        "import shutil, xarray; shutil.rmtree(str(FACTOR - 1), True)\n"
        "os.makedirs(str(FACTOR), exist_ok=True)\n"
        f"data = xarray.open_dataset(shutil.copy(f'{file_name}', f'{{FACTOR}}/a.nc'))"
    )
    assert run_extension(job, setup, 'value = data["a"].values[0]', error=error) == [1] * 4
