"""A search that misses another rank's output file stops the job, however many came before it."""

import subprocess
import sys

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
    "of a listing that all ranks read": (
        "",
        f"{TILE}comm.Barrier()\n"
        "for path in sorted(output_directory.iterdir()):\n"
        "    if path.suffix == '.npy': np.load(path)",
        "did not find 'tile_",
    ),
    "of a listing that a function returns": (
        "def list_tiles(root):\n"
        "    return [root / name for name in os.listdir(root) if 'tile' in name]\n"
        "def load_tile(path): return np.load(path)",
        f"{TILE}comm.Barrier()\nfor index, path in enumerate(list_tiles(output_directory)):\n"
        "    load_tile(path)",
        "did not find 'tile_",
    ),
    "by scandir": (
        "",
        f"{TILE}comm.Barrier()\nwith os.scandir(output_directory) as entries:\n"
        "    list(map(np.load, [entry.path for entry in entries if 'tile' in entry.name]))",
        "did not find 'tile_",
    ),
    "by native code's access": (
        "import ctypes; libc = ctypes.CDLL(None)",
        f"{TILE}comm.Barrier(); libc.access(bytes(output_directory / 'tile_1.npy'), 0)",
        "'tile_1.npy' of rank 1",
    ),
    "set-up after a call on another communicator": (
        f"grid = comm.Create_cart([2]); {TILE}grid.allreduce(0)\n"
        "(output_directory / 'tile_1.npy').exists()",
        "",
        "set-up of rank 0 searched",
    ),
    "set-up's selection of a neighbour's file": (
        f"{TILE}comm.Barrier()\n"
        "[path for path in output_directory.glob('tile_*') if int(path.stem[5:]) >= comm.rank]",
        "",
        "set-up of rank 0 searched",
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


def test_merge_of_a_listing_on_all_ranks_stops_the_job(sandbox):
    step = f"{TILE}comm.Barrier(); names = os.listdir(output_directory); comm.Barrier()\n"
    step += "state['u'] += sum('tile' in name for name in names)"
    sandbox.write_program(step=step, step_count=5)
    expected = sandbox.run_reference()
    sandbox.assert_output_or_error(sandbox.start_launcher("--spares", 0), expected, "tile_")


def test_merge_of_a_listing_in_another_function_stops_the_job(sandbox):
    step = f"{TILE}comm.Barrier(); state['u'] += count(os.listdir(output_directory))\n"
    step += "comm.Barrier()"
    sandbox.write_program(setup="def count(names): return len(names)", step=step, step_count=5)
    expected = sandbox.run_reference()
    sandbox.assert_output_or_error(sandbox.start_launcher("--spares", 0), expected, "tile_")


@pytest.mark.xfail(reason="K7: the filter does not report stat(2)", strict=True)
def test_native_stat_of_another_ranks_file_stops_the_job(sandbox):
    sandbox.write_program(
        setup="import ctypes; libc = ctypes.CDLL(None)",
        step=f"{TILE}comm.Barrier(); path = bytes(output_directory / 'tile_1.npy')\n"
        "state['u'] += libc.stat(path, ctypes.create_string_buffer(512))",
        step_count=3,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output_or_error(sandbox.start_launcher("--spares", 0), expected, "tile_")


def test_ranks_may_select_their_own_files_from_a_search(sandbox):
    sandbox.write_program(
        setup=f"""
        import glob

        def load_own(names, suffix):
            return sum(np.load(output_directory / name) for name in names if name.endswith(suffix))

        def count_names(names):
            return len(names)

        def list_names():
            return os.listdir(output_directory)

        suffix = ".npy"
        comm.sendrecv(0, 1 - comm.rank)
        earlier_tiles = list(output_directory.glob("tile_*"))
        comm.sendrecv(0, 1 - comm.rank)
        {TILE}
        comm.sendrecv(0, 1 - comm.rank)
        comm.Barrier()
        paths = sorted(output_directory.glob("tile_*.npy"))
        state["u"] += np.load(next(path for path in paths if path.stem == f"tile_{{comm.rank}}"))
        """,
        step="""
        for name in glob.glob(f"{output_directory}/tile_*.npy"):
            if int(name.rpartition("_")[2][:-4]) != comm.Get_rank():
                continue
            state["u"] += np.load(name)
        names = os.listdir(output_directory)
        state["u"] += sum(name.endswith(f"_{comm.rank}.npy") for name in names)
        print(len([name for name in names if "tile" in name]), count_names(names))
        paths = [output_directory / name for name in names]
        sys.stdout.write(f"{len(paths)} files")
        state["u"] += load_own(list_names(), f"_{comm.rank}.npy")
        """,
        end="len(list_names())",
        step_count=5,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher("--spares", 0), expected)


def test_evaluation_of_a_filter_has_no_effect_and_finds_only_what_it_selects(sandbox):
    sandbox.write_program(
        setup="import collections; counts = collections.defaultdict(int)",
        step="""
        prefix = f"member{comm.rank + 1}_"
        np.save(output_directory / f"{prefix}{2 * step}.npy", state["u"])
        state["u"] += sum(name.startswith(prefix) for name in os.listdir(output_directory))
        paths = [path for path in output_directory.glob(f"{prefix}*") if not counts[path.name]]
        state["u"] += len(counts)
        """,
        step_count=5,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher("--spares", 0), expected)


def test_search_of_setup_after_a_message_stops_the_job(sandbox):
    setup = f"{TILE}comm.send(0, 0) if comm.rank else comm.recv(source=1)\n"
    setup += "state['u'] += (output_directory / 'tile_1.npy').exists()"
    sandbox.write_program(setup=setup, step_count=5)
    expected = sandbox.run_reference()
    sandbox.assert_output_or_error(sandbox.start_launcher("--spares", 0), expected, "tile_")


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
        (directory := output_directory / f"rank_{{comm.rank}}").mkdir()
        (directory / "table").write_text("table")
        comm.Barrier()
        tables = [path.read_text() for path in directory.iterdir()]
        (output_directory / f"log_{{comm.rank}}").touch()
        comm.Barrier()
        if comm.rank == 0:
            print(os.listdir(output_directory))
        comm.Barrier()
        """
    )
    assert_survives_reclaim(sandbox)


def test_setup_may_print_or_filter_a_search_after_a_message(sandbox):
    sandbox.write_program(
        setup=f"""
        {TILE}
        comm.sendrecv(0, 1 - comm.rank)
        if comm.rank == 0:
            print(sorted(output_directory.glob("*.npy")))
        for path in output_directory.glob("tile_*"):
            if path.stem == f"tile_{{comm.rank}}":
                state["u"] += np.load(path)
            elif "old" in path.name:
                path.unlink()
        """,
        step_count=5,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.start_launcher("--spares", 0), expected)


def test_access_of_a_child_program_does_not_wait_for_the_monitor():
    """A shell's SIGCHLD could end that wait, and `test` takes `EINTR` for a missing file."""
    source = (
        "import os, threading\n"
        "from tideover.rank.files.system_call_filter import *\n"
        "def serve():\n"
        "    is_installed.wait()\n"
        "    while True:\n"
        "        if request := receive_request(listener):\n"
        "            answer_request(listener, request, is_allowed=request.action != 'stat')\n"
        "is_installed = threading.Event()\n"
        "threading.Thread(target=serve, daemon=True).start()\n"
        "listener = install_filter(includes_reads=False, includes_access=True)\n"
        "is_installed.set()\n"
        "os._exit(bool(os.system('test -r /bin/sh')))"
    )
    assert subprocess.run([sys.executable, "-c", source], check=False).returncode == 0


@pytest.mark.xfail(reason="K7: the use of the listing is not followed", strict=True)
@pytest.mark.parametrize(
    "use", ["box.names = {}; count = len(box.names)", "count = helper.count_names({})"]
)
def test_merge_of_a_listing_in_an_object_or_another_module_stops_the_job(sandbox, use):
    (sandbox.current_directory / "helper.py").write_text("def count_names(x): return len(x)")
    step = f"{TILE}comm.Barrier(); box = types.SimpleNamespace()\n"
    step += use.format("os.listdir(output_directory)") + "\nstate['u'] += count; comm.Barrier()"
    sandbox.write_program(setup="import helper, types", step=step, step_count=3)
    expected = sandbox.run_reference()
    sandbox.assert_output_or_error(sandbox.start_launcher("--spares", 0), expected, "tile_")


@pytest.mark.xfail(reason="K7: only a direct message orders two ranks", strict=True)
def test_setup_search_after_messages_through_a_third_rank_stops_the_job(sandbox):
    sandbox.write_program(
        setup="""
        if comm.rank == 0:
            (output_directory / "tile_0").write_text("0")
        else:
            comm.recv(source=comm.rank - 1)
        if comm.rank == 2:
            state["u"] += (output_directory / "tile_0").exists()
        else:
            comm.send(None, comm.rank + 1)
        """,
        step_count=2,
    )
    expected = sandbox.run_reference(3)
    launcher = sandbox.start_launcher("--spares", 0, "--nodes", 1, "--ranks-per-node", 3)
    sandbox.assert_output_or_error(launcher, expected, "tile_")
