"""A library's writer may stay open only if it keeps nothing of its file in memory."""

import pytest

from tests.sandbox.fault_runs import assert_finishes_without_faults, assert_survives_reclaim

OPEN_FILE = "file = open(output_directory / f'data_{comm.rank}', '%s')\n"
DISKLESS = (
    "import netCDF4; dataset = netCDF4.Dataset(output_directory / f'data_{comm.rank}', 'w', "
    "format='NETCDF3_CLASSIC', diskless=True, persist=True); dataset.createDimension('t', None); "
    "dataset.createVariable('u', 'f8', 't')"
)
# Set-up and each step.
STATEFUL_WRITERS = {
    "pickler": (
        OPEN_FILE % "wb" + "import pickle; writer = pickle.Pickler(file)",
        "writer.dump(step)",
    ),
    "XML": (
        OPEN_FILE % "w" + "from xml.sax.saxutils import XMLGenerator; writer = XMLGenerator(file)",
        "writer.startPrefixMapping(f'p{step}', f'uri{step}')\n"
        "writer.startElementNS((None, 'a'), 'a', {})",
    ),
    "native container": (
        "descriptor = os.open(output_directory / f'data_{comm.rank}', os.O_WRONLY | os.O_CREAT)",
        "os.write(descriptor, b'PAR1\\x15')",
    ),
    "NetCDF in memory": (
        DISKLESS.replace("diskless=True, persist=True", "memory=100"),
        "dataset['u'][step] = step",
    ),
    "HDF5 in memory": (
        "import h5py; file = h5py.File('data_', 'w', driver='core', backing_store=False)\n"
        "records = file.create_dataset('u', 20, 'f8')",
        "records[step] = step",
    ),
    "HDF5 in memory with a backing file": (
        "import h5py; file = h5py.File(output_directory / f'data_{comm.rank}', 'w', driver='core')",
        "file[str(step)] = step",
    ),
    "movie": (
        "from matplotlib import animation, figure; writer = animation.PillowWriter()\n"
        "writer.setup(figure.Figure((1, 1)), output_directory / f'data_{comm.rank}.gif')",
        "writer.grab_frame()",
    ),
    "diskless": (DISKLESS, "dataset['u'][step] = step"),
    "later diskless": (
        "dataset = None",
        f"global dataset\nif step == 3: {DISKLESS}\nif step >= 3: dataset['u'][step] = step",
    ),
}


@pytest.mark.parametrize("name", STATEFUL_WRITERS)
def test_writer_with_state_in_memory_stops_the_job(sandbox, name):
    setup, step = STATEFUL_WRITERS[name]
    sandbox.write_program(setup=setup, step=step, step_count=20)
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 1
    assert "'data_" in launcher.stderr_path.read_text() or "dataset" in launcher.describe_result()


@pytest.mark.parametrize(
    ("writer", "step"),
    [
        ("zipfile.ZipFile(io.BytesIO(), 'w')", "writer.writestr(str(step), 'a')"),
        ("gzip.open(io.BytesIO(), 'wt')", "print(step, file=writer)"),
    ],
)
def test_archive_in_memory_stops_the_job(sandbox, writer, step):
    sandbox.write_program(f"import gzip, io, zipfile; writer = {writer}", step, step_count=5)
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 1
    assert "File in memory" in launcher.stderr_path.read_text()


def test_steps_may_read_files_in_memory(sandbox):
    sandbox.write_program(
        setup="""
        import h5py, io, netCDF4, zipfile
        file = h5py.File(io.BytesIO(), "w")
        file["grid/u"], file["name"], file.attrs["unit"] = np.ones(5), "name", "m"
        file.attrs["reference"] = file["grid"].ref
        dataset = netCDF4.Dataset("grid", "w", memory=100)
        dataset.createDimension("x", 9)
        dataset.createVariable("/grid/u", "f8", "x")[:5] = 2
        dataset.createVariable("names", str, "x")[0] = "name"
        with zipfile.ZipFile(stream := io.BytesIO(), "w") as archive:
            archive.writestr("u", "12345")
        archive = zipfile.ZipFile(stream)
        """,
        step="state['u'] += file['grid/u'][step] + dataset['grid/u'][step] + archive.read('u')[0]",
        step_count=5,
    )
    assert_finishes_without_faults(sandbox)


def test_writers_without_state_stay_open(sandbox):
    sandbox.write_program(
        setup=OPEN_FILE % "w"
        + "import csv, logging, tqdm, netCDF4\n"
        + "writer = csv.DictWriter(file, ['step'])\n"
        + "logging.basicConfig(stream=file, level='INFO')\n"
        + "grid = netCDF4.Dataset('grid', 'w', diskless=True)",
        step="writer.writerow({'step': step}); logging.info('step %d', step)",
    )
    assert_survives_reclaim(sandbox)


def test_library_may_refer_to_the_globals_and_a_movie_may_end_within_a_step(sandbox):
    sandbox.write_program(
        setup=OPEN_FILE % "w"
        + "import numba; double = numba.njit(lambda values: 2 * values)\n"
        + "from matplotlib import animation, figure; writer = animation.PillowWriter()",
        step="""
        print(double(state["u"]), file=file)
        with writer.saving(figure.Figure((1, 1)), output_directory / f"{step}_{comm.rank}.gif", 9):
            writer.grab_frame()
        """,
        step_count=5,
    )
    assert_finishes_without_faults(sandbox)
