"""No peer learns that an epoch has ended before the origin has the results of its reads."""

import signal

import psutil
import pytest

from tests.data_plane.harness import MpiJob
from tests.mpi.harness import MPICH_5, PROGRAMS, build_program, use_libraries


def is_blocked_in(job, rank, text):
    return text in (job.blocked.get(rank) or "")


@use_libraries(MPICH_5)
def test_access_that_arrives_with_the_barrier_of_a_fence(library, tmp_path):
    executable = build_program(library, PROGRAMS / "epoch_ends.c", tmp_path, "-rdynamic")
    with MpiJob([executable, "fence"], 2, 1, working_directory=tmp_path) as job:
        job.wait_until((tmp_path / "started").exists)
        job.serve_once(0)  # Rank 0 has withdrawn any report of the first fence.
        job.wait_until(lambda: is_blocked_in(job, 0, "Win_fence: Barrier"))
        origin = psutil.Process(job.processes[0].pid)
        origin.send_signal(signal.SIGSTOP)
        job.wait_until(lambda: origin.status() == psutil.STATUS_STOPPED)
        (tmp_path / "continue").touch()
        job.wait_until((tmp_path / "read").exists)
        origin.send_signal(signal.SIGCONT)

        assert job.finish()[1] == "7 0 7 0"


@pytest.mark.parametrize(
    ("kind", "origin_call", "peer_call"),
    [("complete", "Win_complete", "Win_wait"), ("unlock", "Win_unlock_all", "Win_lock")],
)
@use_libraries(MPICH_5)
def test_end_of_an_epoch_waits_for_a_late_reply(library, kind, origin_call, peer_call, tmp_path):
    executable = build_program(library, PROGRAMS / "epoch_ends.c", tmp_path, "-rdynamic")
    with MpiJob([executable, kind], 3, 1, working_directory=tmp_path) as job:
        job.wait_until(
            lambda: (
                (tmp_path / "read").exists()
                or (is_blocked_in(job, 0, origin_call) and is_blocked_in(job, 1, peer_call))
            )
        )
        (tmp_path / "continue").touch()

        assert job.finish()[1] == "7 0 7 0"
