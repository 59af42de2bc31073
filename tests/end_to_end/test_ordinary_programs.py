"""Programs that are correct under mpiexec, and must give the same output through one reclaim."""

import re
import shutil

import netCDF4
import numpy as np
import pytest

from tests.sandbox.harness import STEP_COUNT, assert_equal_files, require_precondition


def assert_survives_reclaim(sandbox, **keywords):
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.run_with_reclaim(**keywords), expected)


def test_subdirectory_created_by_rank_zero(sandbox):
    sandbox.write_program(
        setup="""
        directory = output_directory / "fields"
        if comm.rank == 0:
            directory.mkdir()
        comm.Barrier()
        """,
        step="""
        if step % 20 == 9:
            np.save(directory / f"u_{step}_{comm.rank}.npy", state["u"])
        """,
    )
    assert_survives_reclaim(sandbox)


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
def test_git_describe_in_setup_with_unrelated_commit(sandbox):
    def run_git(*arguments):
        identity = ("-c", "user.name=test", "-c", "user.email=test@example.invalid")
        command = sandbox.start_command("git", *identity, *arguments)
        require_precondition(command.wait_for_exit() == 0, command.describe_result())

    def commit_notes(text="second version"):
        (sandbox.current_directory / "notes.md").write_text(text)
        run_git("add", "model.py", "notes.md")
        run_git("commit", "--message", text)

    sandbox.write_program(
        setup="""
        import subprocess
        if comm.rank == 0:
            version = subprocess.check_output(["git", "describe", "--always", "--dirty"])
            (output_directory / "version.txt").write_bytes(version)
        """
    )
    run_git("init")
    commit_notes("first version")
    assert_survives_reclaim(sandbox, before_notice=commit_notes)


def test_log_with_timestamp_in_name(sandbox):
    sandbox.write_program(
        setup='log = open(output_directory / time.strftime(f"run_%H%M%S_{comm.rank}.log"), "a")',
        step='print(step, state["u"][0], file=log)',
    )

    def remove_timestamps(files):
        renamed = {re.sub(r"\d{6}", "TIME", name): content for name, content in files.items()}
        assert len(renamed) == len(files), f"a rank has several logs: {sorted(files)}"
        return renamed

    expected = remove_timestamps(sandbox.run_reference())
    launcher = sandbox.run_with_reclaim()
    assert launcher.returncode == 0, launcher.describe_result()
    assert_equal_files(remove_timestamps(sandbox.read_output()), expected)


def test_masked_array_in_state(sandbox):
    """netCDF4 returns a masked array by default."""
    with netCDF4.Dataset(sandbox.current_directory / "wind.nc", "w") as dataset:
        dataset.createDimension("x", 3)
        wind = dataset.createVariable("wind", "f8", ("x",), fill_value=-999.0)
        wind[:] = np.ma.array([1.0, 2.0, 3.0], mask=[False, True, False])
    sandbox.write_program(
        setup="import netCDF4",
        step="""
        if step == 10:
            with netCDF4.Dataset("wind.nc") as dataset:
                state["wind"] = dataset["wind"][:]
        if step >= 10:
            state["wind"] += 0.5
            state["u"] += state["wind"].sum()
        """,
        end='(output_directory / f"wind_{comm.rank}.txt").write_text(repr(state["wind"]))',
    )
    assert_survives_reclaim(sandbox)


def test_datetime_in_state(sandbox):
    sandbox.write_program(
        setup="""
        import datetime
        state["date"] = datetime.datetime(2000, 1, 1)
        """,
        step='state["date"] += datetime.timedelta(hours=1)',
        end='(output_directory / f"date_{comm.rank}.txt").write_text(repr(state["date"]))',
    )
    assert_survives_reclaim(sandbox)


def test_symbolic_link_to_latest_snapshot(sandbox):
    """The published latest.npy may be a link or a copy."""
    sandbox.write_program(
        step="""
        if comm.rank == 0 and step % 20 == 9:
            np.save(output_directory / f"u_{step}.npy", state["u"])
            (output_directory / "latest.npy").unlink(missing_ok=True)
            (output_directory / "latest.npy").symlink_to(f"u_{step}.npy")
        """
    )
    assert_survives_reclaim(sandbox)


def test_listdir_on_rank_zero_after_last_step(sandbox):
    sandbox.write_program(
        setup='log = open(output_directory / f"rank_{comm.rank}.log", "a")',
        step="""
        if comm.rank == 0 and step % 20 == 0:
            np.save(output_directory / f"frame_{step}.npy", state["u"])
        """,
        end="""
        if comm.rank == 0:
            names = [name for name in os.listdir(output_directory) if name.startswith("frame_")]
            (output_directory / "index.txt").write_text(" ".join(sorted(names)))
        """,
    )
    assert_survives_reclaim(sandbox)


def test_split_type(sandbox):
    """The sum over the shared-memory groups does not depend on how the ranks are grouped."""
    sandbox.write_program(
        setup="node_comm = comm.Split_type(MPI.COMM_TYPE_SHARED)",
        step="""
        node_total = node_comm.allreduce(comm.rank + step)
        state["u"] += comm.allreduce(node_total if node_comm.rank == 0 else 0)
        """,
    )
    assert_survives_reclaim(sandbox)


def test_dev_stdout_opened_with_truncation(sandbox):
    """The shell's `echo done > /dev/stdout` opens the file in the same way."""
    sandbox.write_program(
        step="""
        if comm.rank == 0:
            print(f"step {step}", flush=True)
            if step == 25:
                with open("/dev/stdout", "w") as stream:
                    stream.write("done\\n")
        """
    )
    expected = sandbox.run_reference()
    launcher = sandbox.run_with_reclaim()
    sandbox.assert_output(launcher, expected)
    expected_lines = [f"step {step}" for step in range(STEP_COUNT)]
    expected_lines.insert(26, "done")
    assert launcher.stdout_path.read_text().splitlines() == expected_lines


def test_intracomm_subclass_with_new(sandbox):
    sandbox.write_program(
        setup="""
        class Grid(MPI.Intracomm):
            def __new__(cls, parent=None):
                return super().__new__(cls, parent)

            def count_ranks(self):
                return self.allreduce(1)

        grid = Grid(comm)
        """,
        step='state["u"] += grid.count_ranks()',
    )
    assert_survives_reclaim(sandbox)


def test_record_appended_to_forcing_file(sandbox):
    """No existing byte changes, and the program never reads the new record."""
    forcing_path = sandbox.current_directory / "forcing.bin"
    np.arange(STEP_COUNT * 4.0).tofile(forcing_path)

    def append_record():
        with forcing_path.open("ab") as forcing:
            np.ones(4).tofile(forcing)

    sandbox.write_program(
        step='state["u"] += np.fromfile("forcing.bin", count=4, offset=32 * step)'
    )
    assert_survives_reclaim(sandbox, before_notice=append_record)
