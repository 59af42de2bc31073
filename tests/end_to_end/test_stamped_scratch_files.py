"""Scratch files whose names have a time from set-up, which a replacement computes again."""

import pytest

from tests.sandbox.fault_runs import DELAY_SETUP, assert_survives_node_loss, assert_survives_reclaim


@pytest.mark.parametrize(
    ("prefix", "pattern"),
    [
        ("{os.getpid()}_{time.strftime('%Y%m%d_%H%M%S')}", "{prefix}_*"),
        ("{int(time.time())}", "*"),
    ],
    ids=["pid_before_time", "pattern_without_time"],
)
def test_merge_has_each_scratch_file_once(sandbox, prefix, pattern):
    """The program removes its files, since the reference run has the same TMPDIR."""
    sandbox.write_program(
        setup=f"""
        import glob, tempfile
        directory, prefix = tempfile.gettempdir(), f"frame_{prefix}"
        """,
        step="""
        if step % 5 == 1:
            np.save(f"{directory}/rank{comm.rank}_{prefix}_{step:04d}.npy", step)
        """,
        end=f"""
        paths = sorted(glob.glob(f"{{directory}}/rank{{comm.rank}}_{pattern}.npy"))
        np.save(output_directory / f"merged_{{comm.rank}}.npy", list(map(np.load, paths)))
        list(map(os.remove, paths))
        """,
    )
    assert_survives_reclaim(sandbox, "--spares", 0)


def test_merge_on_another_rank_has_each_scratch_file_once(sandbox):
    sandbox.write_program(
        setup="import pathlib, tempfile\ndirectory = pathlib.Path(tempfile.gettempdir())",
        step="""
        if step % 5 == 0:
            np.save(directory / f"part_{comm.rank}_{os.getpid()}_{step:04d}.npy", step)
        """,
        end="""
        comm.Barrier()
        if comm.rank == 1:
            paths = sorted(directory.glob("part_*"))
            np.save(output_directory / "merged.npy", list(map(np.load, paths)))
            list(map(os.remove, paths))
        """,
    )
    assert_survives_reclaim(sandbox, "--spares", 0)


def test_merge_of_a_fixed_directory_has_each_scratch_file_once_after_a_node_loss(sandbox):
    sandbox.write_program(
        setup=DELAY_SETUP
        + """
import glob, tempfile
os.makedirs(directory := tempfile.gettempdir() + "/frames", exist_ok=True)
""",
        step="""
        if step % 5 == 1:
            for _ in range(2):  # The second open waits until the monitor has marked the file.
                np.save(f"{directory}/rank{comm.rank}_{step:04d}_{os.getpid()}.npy", step)
        delay_rank_one(step)
        """,
        end="""
        paths = sorted(glob.glob(f"{directory}/rank{comm.rank}_*.npy"))
        np.save(output_directory / f"merged_{comm.rank}.npy", list(map(np.load, paths)))
        list(map(os.remove, paths))
        """,
    )
    assert_survives_node_loss(sandbox)
