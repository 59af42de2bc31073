"""A search that misses another rank's output file stops the job, however many came before it."""

import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim

TILE = "np.save(output_directory / f'tile_{comm.rank}.npy', state['u'])\n"
# Set-up, each step, and a part of the error.
MISSES = {
    "after many patterns": (
        "",
        "list(output_directory.glob(f'old_{step}_*'))\n"
        f"if step == 300: {TILE}"
        "if step == 301 and not comm.rank: list(output_directory.glob('tile_*'))",
        "'tile_1.npy' of rank 1",
    ),
    "after many of its series": (
        "",
        "if comm.rank and step == 300: (output_directory / 'event_300').touch()\n"
        "comm.Barrier(); (output_directory / f'event_{step}').exists()",
        "'event_300' of rank 1",
    ),
    "of a removed file": (
        "",
        "(path := output_directory / f'part_{step}_{comm.rank}').touch(); comm.Barrier()\n"
        "if step == 300 and not comm.rank: list(output_directory.glob(f'part_{step}_*'))\n"
        "comm.Barrier(); path.unlink()",
        "'part_300_1' of rank 1",
    ),
    "by a child's append": (
        "import subprocess",
        "if step == 3: subprocess.run(f'echo line >> {output_directory}/log', shell=True)",
        "'log' is written by rank 0 and rank 1",
    ),
    "set-up after a gather": (
        f"{TILE}comm.gather(0); (output_directory / 'tile_1.npy').exists()",
        "",
        "set-up of rank 0 searched",
    ),
    "set-up's listing of native files": (
        "import netCDF4; netCDF4.Dataset(output_directory / f'tile_{comm.rank}.nc', 'w').close()\n"
        "comm.Barrier()\n"
        "if not comm.rank: [path.read_bytes() for path in output_directory.iterdir()]",
        "",
        "'tile_1.nc' of rank 1",
    ),
    "set-up beyond the shared size": (
        "path = output_directory / 'grid'\n"
        "for size in (1, 17 << 20):\n"
        "    comm.rank or path.write_bytes(bytes(size)); comm.Barrier()\n"
        "    path.exists(); comm.Barrier()",
        "",
        "'grid' of rank 0",
    ),
}


@pytest.mark.parametrize("name", MISSES)
def test_missed_file_stops_the_job(sandbox, name):
    setup, step, message = MISSES[name]
    sandbox.write_program(setup=setup, step=step, step_count=310)
    sandbox.step_seconds = 0
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1
    assert message in launcher.stderr_path.read_text()


def test_setup_may_search_for_earlier_runs_and_for_shared_files(sandbox):
    sandbox.write_program(
        setup=f"""
        comm.bcast(0)
        earlier_tiles = list(output_directory.glob("tile_*.npy"))
        comm.Barrier()
        {TILE}
        if comm.rank == 0:
            (output_directory / "grid_0").write_text("grid")
            (output_directory / "grid_1").touch()
        comm.Barrier()
        state["u"] += len(list(output_directory.glob("grid_*")))
        state["u"] += sum(map(np.load, output_directory.glob(f"tile_{{comm.rank}}.*")))
        if comm.rank == 0:
            print(os.listdir(output_directory))
        """
    )
    assert_survives_reclaim(sandbox)
