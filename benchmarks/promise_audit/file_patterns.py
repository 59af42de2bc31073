"""Small programs that use files as models do.

Each pattern does its set-up and returns a function of the step, whose result enters the state.
"""

import importlib
import json
import logging
import mmap
import multiprocessing
import os
import pickle
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple

import netCDF4
import numpy as np

STEP_COUNT = 260
# The first run of a job is stopped when rank 0 prints this step.
STOP_STEP = 180
FORCING_FILE_COUNT = 4


class Context(NamedTuple):
    comm: Any
    data_directory: Path
    output_directory: Path
    state: dict[str, Any]
    # Under --exec: calls within each checkpoint, and the steps that offer no checkpoint.
    save_hooks: list[Callable[[], None]]
    skipped_steps: set[int]


StepFunction = Callable[[int], object]
PATTERNS: dict[str, Callable[[Context], StepFunction]] = {}


def register_pattern(function: Callable[[Context], StepFunction]) -> object:
    PATTERNS[function.__name__] = function
    return function


def read_netcdf(path: Path) -> float:
    with netCDF4.Dataset(path) as dataset:
        return float(dataset["value"][0])


def square(value: float) -> float:
    return value * value


@register_pattern
def read_small_input(context: Context) -> StepFunction:
    value = json.loads((context.data_directory / "parameters.json").read_text())["value"]
    return lambda step: value if step > 0 else 0


@register_pattern
def read_native_input(context: Context) -> StepFunction:
    value = read_netcdf(context.data_directory / "grid.nc")
    return lambda step: value if step > 0 else 0


@register_pattern
def map_large_input(context: Context) -> StepFunction:
    values = np.load(context.data_directory / "large.npy", mmap_mode="r")
    return lambda step: float(values[step * 9000])


@register_pattern
def read_forcing_in_steps(context: Context) -> StepFunction:
    def read_forcing(step: int) -> object:
        path = context.data_directory / f"forcing_{step // 7 % FORCING_FILE_COUNT}.nc"
        return step > 0 and read_netcdf(path)

    return read_forcing


@register_pattern
def read_optional_input(context: Context) -> StepFunction:
    path = context.data_directory / "overrides.txt"
    text = path.read_text() if path.exists() else ""
    return lambda step: text if step > 0 else ""


@register_pattern
def list_input_directory(context: Context) -> StepFunction:
    values = [read_netcdf(path) for path in sorted(context.data_directory.glob("forcing_*.nc"))]
    return lambda step: values[step % len(values)]


@register_pattern
def read_in_child_process(context: Context) -> StepFunction:
    text = subprocess.check_output(["sort", context.data_directory / "parameters.json"])
    with multiprocessing.get_context("fork").Pool(2) as pool:
        squares = pool.map(square, range(9))
    return lambda step: (text, squares) if step > 0 else 0


@register_pattern
def import_in_step(context: Context) -> StepFunction:
    sys.path.insert(0, str(context.data_directory))
    return lambda step: step > 20 and importlib.import_module("physics").VALUE


@register_pattern
def query_database_in_thread(context: Context) -> StepFunction:
    def query_value() -> object:
        with closing(sqlite3.connect(context.data_directory / "stations.db")) as connection:
            return connection.execute("select * from stations").fetchall()

    executor = ThreadPoolExecutor(1)
    return lambda step: step % 9 == 5 and executor.submit(query_value).result()


@register_pattern
def cache_setup_result(context: Context) -> StepFunction:
    path = context.data_directory / f"weights_{context.comm.rank}.npy"
    if not path.exists():
        with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
            np.save(file, np.arange(300) ** 2)
        os.replace(file.name, path)
    weights = np.load(path)
    return lambda step: int(weights[step])


def cache_tables(context: Context, steps_per_table: int) -> StepFunction:
    def get_table(step: int) -> object:
        index = step // steps_per_table
        path = context.data_directory / f"table_{index}_{context.comm.rank}.pickle"
        if not path.exists():
            path.with_suffix(f".{os.getpid()}").write_bytes(pickle.dumps(index))
            path.with_suffix(f".{os.getpid()}").rename(path)
        return pickle.loads(path.read_bytes())

    return get_table


@register_pattern
def cache_step_result(context: Context) -> StepFunction:
    return cache_tables(context, 40)


@register_pattern
def cache_result_of_each_step(context: Context) -> StepFunction:
    """The first step after a rollback reads a file that its earlier execution wrote."""
    return cache_tables(context, 1)


@register_pattern
def cache_numba_code(context: Context) -> StepFunction:
    sys.path.insert(0, str(context.data_directory))
    return lambda step: step > 3 and importlib.import_module("kernels").triple(step)


@register_pattern
def share_mesh_through_file(context: Context) -> StepFunction:
    path = context.data_directory / "mesh.txt"
    if context.comm.rank == 0:
        path.write_text("1 2 3")
    context.comm.barrier()
    text = path.read_text()
    return lambda _: text


@register_pattern
def use_temporary_files(context: Context) -> StepFunction:
    kept_directory = tempfile.TemporaryDirectory()

    def run_tool(step: int) -> object:
        path = Path(kept_directory.name, "input")
        path.write_text(f"{step}\n0\n")
        if step % 20:
            return path.read_text()
        with tempfile.TemporaryDirectory() as directory:
            subprocess.run(["sort", "-o", "sorted", path], cwd=directory, check=True)
            return Path(directory, "sorted").read_text()

    return run_tool


@register_pattern
def write_progress_outside(context: Context) -> StepFunction:
    directory, rank = context.data_directory, context.comm.rank
    (directory / f"arguments_{rank}.txt").write_text(f"{sys.argv} {time.time()}")
    logging.basicConfig(filename=directory / "run.log", level=logging.INFO)

    def write_progress(step: int) -> None:
        logging.info("step %d", step)
        (directory / f"progress_{rank}.txt").write_text(f"{step} {time.time()}")

    return write_progress


@register_pattern
def read_system_files(context: Context) -> StepFunction:
    def print_usage(step: int) -> None:
        if step % 50 == 0:
            paths = ["/proc/self/statm", "/proc/loadavg", "/etc/os-release", "/proc/uptime"]
            print(time.ctime(), [len(Path(path).read_text()) for path in paths], file=sys.stderr)
            print(shutil.disk_usage(".").free, os.urandom(1), file=sys.stderr)

    return print_usage


@register_pattern
def read_own_output(context: Context) -> StepFunction:
    path = context.output_directory / f"ring_{context.comm.rank}.bin"
    if not path.exists():
        path.write_bytes(bytes(256))

    def update_ring(step: int) -> object:
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as ring:
            ring[step % 256] = context.state["digest"] % 256
            return ring[(step - 30) % 256]

    return update_ring


@register_pattern
def rewrite_growing_output(context: Context) -> StepFunction:
    """Each version of the series extends the previous one, although nothing is appended."""
    directory, rank = context.output_directory, context.comm.rank
    (directory / f"settings_{rank}.txt").write_text("constant settings")

    def write_series(step: int) -> None:
        series = context.state.setdefault("series", [])
        series.append(context.state["digest"])
        if step % 6 == 0 or step == STEP_COUNT - 1:
            np.savetxt(directory / f"series_{rank}.txt", series)

    return write_series


@register_pattern
def rotate_output(context: Context) -> StepFunction:
    directory, rank = context.output_directory, context.comm.rank
    path = directory / f"current_{rank}.txt"

    def append_record(step: int) -> None:
        with open(path, "w" if step % 15 == 0 else "a") as file:
            print(step, context.state["digest"], file=file)
        if step % 15 == 14:
            shutil.copyfile(path, directory / f"part_{step // 15}_{rank}.txt")
            (directory / f"part_{step // 15 - 2}_{rank}.txt").unlink(missing_ok=True)

    return append_record


@register_pattern
def append_netcdf_output(context: Context) -> StepFunction:
    path = context.output_directory / f"history_{context.comm.rank}.nc"

    def append_record(step: int) -> None:
        if step % 10 == 0:
            with netCDF4.Dataset(path, "a" if step else "w", format="NETCDF3_CLASSIC") as dataset:
                if step == 0:
                    dataset.createDimension("time")
                    dataset.createVariable("digest", "f8", ("time",))
                dataset["digest"][step // 10] = context.state["digest"]

    return append_record


@register_pattern
def stage_forcing_in_scratch_file(context: Context) -> StepFunction:
    path = context.data_directory / f"staged_{context.comm.rank}.nc"

    def read_forcing(step: int) -> object:
        shutil.copyfile(path.with_name(f"forcing_{step % FORCING_FILE_COUNT}.nc"), path)
        return read_netcdf(path)

    return read_forcing


@register_pattern
def look_for_control_files(context: Context) -> StepFunction:
    """The directory's other entries change, and the control files never appear."""
    directory = context.data_directory

    def is_paused(step: int) -> object:
        if step % 30 == 0:
            (directory / f"milestone_{step}_{context.comm.rank}").touch()
        return (directory / "PAUSE").exists() or list(directory.glob("*.stop"))

    return is_paused


@register_pattern
def prune_own_output(context: Context) -> StepFunction:
    """Each rank finds its own files with a pattern, and in a listing."""
    directory, suffix = context.output_directory, f".rank{context.comm.rank}"

    def prune_files(step: int) -> object:
        if step % 20:
            return None
        (directory / f"{step:04}{suffix}").write_text(str(step))
        for path in sorted(directory.glob(f"*{suffix}"))[:-3]:
            path.unlink()
        return sorted(name for name in os.listdir(directory) if name.endswith(suffix))

    return prune_files


@register_pattern
def merge_output_of_other_ranks(context: Context) -> StepFunction:
    """Breaks the contract: a rank sees only its own files."""
    directory, comm = context.output_directory, context.comm

    def merge_parts(step: int) -> object:
        if step == 30:
            (directory / f"part_{comm.rank}").write_text(str(comm.rank))
        if (step, comm.rank) == (40, 0):
            return [path.read_text() for path in sorted(directory.glob("part_*"))]
        return None

    return merge_parts


def concatenate_in_shell(context: Context, pattern: str, ranks: list[int]) -> StepFunction:
    """Every rank writes a file. Later, each of `ranks` reads the files that match `pattern`."""
    directory, rank = context.output_directory, context.comm.rank

    def concatenate_parts(step: int) -> object:
        if step == 30:
            (directory / f"part_{rank}_{step}").write_text(str(rank))
        if step == 40 and rank in ranks:
            return subprocess.check_output(f"cat {pattern}", shell=True, cwd=directory)
        return None

    return concatenate_parts


@register_pattern
def merge_output_in_shell(context: Context) -> StepFunction:
    """Breaks the contract: a rank sees only its own files."""
    return concatenate_in_shell(context, "part_*", [0])


@register_pattern
def merge_own_output_in_shell(context: Context) -> StepFunction:
    return concatenate_in_shell(context, f"part_{context.comm.rank}_*", [0, 1])


@register_pattern
def keep_state_in_scratch_file(context: Context) -> StepFunction:
    """Breaks the contract: the file carries a value from step to step."""
    path = context.data_directory / f"counter_{context.comm.rank}.txt"

    def count_steps(step: int) -> object:
        count = int(path.read_text()) + 1 if step > 5 else 0
        if step >= 5:
            path.write_text(str(count))
        return count

    return count_steps


@register_pattern
def keep_state_in_temporary_file(context: Context) -> StepFunction:
    """Breaks the contract in the same way, with a name from `tempfile`."""
    directory = tempfile.TemporaryDirectory()
    path = Path(directory.name, "counter")
    path.write_text("0")

    def count_steps(_: int) -> object:
        path.write_text(str(int(path.read_text()) + 1))
        return path.read_text(), directory is None

    return count_steps
