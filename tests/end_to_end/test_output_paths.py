"""Paths of the output directory work across ranks as they do under mpiexec."""

import pytest

from tests.sandbox.fault_runs import assert_finishes_without_faults, assert_survives_reclaim


def test_long_list_of_output_paths_in_message(sandbox):
    """The pickle of the list exceeds 64 KiB."""
    sandbox.write_program(
        end="""
        paths = [str(output_directory / f"float_{index}_{comm.rank}.npy") for index in range(1500)]
        all_paths = comm.gather(paths)
        if comm.rank == 0:
            names = [os.path.relpath(path, output_directory) for path in sum(all_paths, [])]
            (output_directory / "index.txt").write_text(" ".join(names))
        """,
        step_count=10,
    )
    assert_finishes_without_faults(sandbox)


def test_output_path_in_large_broadcast_survives_reclaim(sandbox):
    sandbox.write_program(
        setup='settings = comm.bcast(dict(path=output_directory / "run", depth=np.ones(200_000)))',
        step="""
        if step % 20 == 0:
            settings["path"].mkdir(parents=True, exist_ok=True)
            np.save(settings["path"] / f"u_{step}_{comm.rank}.npy", state["u"])
        """,
    )
    assert_survives_reclaim(sandbox, step=20)


@pytest.mark.parametrize("ignore_errors", [False, True])
def test_rmtree_after_job_run_removes_files_of_other_ranks(sandbox, ignore_errors):
    sandbox.write_program(
        step="""
        directory = output_directory / "tiles" / str(step % 2 * comm.rank)
        directory.mkdir(parents=True, exist_ok=True)
        np.save(directory / f"u_{step}_{comm.rank}.npy", state["u"])
        """,
        end=f"""
        import shutil
        comm.Barrier()
        if comm.rank == 0:
            shutil.rmtree(output_directory / "tiles", ignore_errors={ignore_errors})
        """,
        step_count=4,
    )
    assert_finishes_without_faults(sandbox)
