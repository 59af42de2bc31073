"""Calls of several stages share no state under MPI_THREAD_MULTIPLE."""

import pytest

from tests.data_plane.harness import MpiJob
from tests.mpi.harness import MPICH_5, PROGRAMS, build_program, use_libraries


def run_threads(library, directory, mode, rank_count, awaited_call):
    """Let the program continue once all ranks wait in `awaited_call`, with replaced engines."""
    executable = build_program(library, PROGRAMS / "threads.c", directory, "-rdynamic", "-pthread")
    with MpiJob([executable, mode], rank_count, 1, working_directory=directory) as job:

        def is_waiting():
            return all(awaited_call in (job.blocked.get(rank) or "") for rank in range(rank_count))

        job.wait_until(lambda: job.has_ended() or is_waiting())
        if not job.has_ended():
            assert job.cut_anywhere(range(rank_count))
        (directory / "continue").touch()
        return job.finish()


@pytest.mark.parametrize("mode", ["plain", "atomic"])
@use_libraries(MPICH_5)
def test_threads_write_through_one_file_pointer(library, mode, tmp_path):
    assert run_threads(library, tmp_path, mode, 1, "Win_lock") == ["0 0"]
    assert (tmp_path / "records").read_text() == "first second"


@use_libraries(MPICH_5)
def test_leaders_with_one_tag_and_two_peer_communicators(library, tmp_path):
    outputs = run_threads(library, tmp_path, "intercommunicators", 2, "Sendrecv_replace")
    assert outputs == ["0 1"] * 2
