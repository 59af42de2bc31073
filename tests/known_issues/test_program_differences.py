"""Open bugs: programs that behave otherwise than under `mpiexec`."""

import os
import socket
import tarfile

import pytest

from tests.data_plane import harness
from tests.data_plane.harness import RankError, run_ranks
from tests.harness.gated_jobs import LONG_FAILURE_TIMEOUT
from tests.known_issues.support import compile_source

OPTIONS = ["-n", 1, "--spares", 0, *LONG_FAILURE_TIMEOUT]
# The state of a joined main thread is final once it is neither running nor in a tracing stop.
MAIN_THREAD_STATE = r"""
static void *print_state(void *main_thread) {
    char state;
    pthread_join((pthread_t)main_thread, NULL);
    while (!strchr("SZ", state = *read_field("/proc/self/status", "State:\t"))) usleep(1000);
    printf("%c\n", state);
    return NULL;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, print_state, (void *)pthread_self());
    pthread_exit(NULL);
}
"""
SINGLETON = r"""
int main(void) {
    initialize_mpi();
    printf("%d of %d\n", rank, rank_count);
    return MPI_Finalize();
}
"""
SINGLETON_CALLER = r"""
int main(void) {
    initialize_mpi();
    return system("unset $(env | grep -o '^PMI_[A-Z_]*'); ./tool") || MPI_Finalize();
}
"""
VERSION_WRAPPER = r"""
int main(void) {
    int version, subversion;
    return MPI_Get_version(&version, &subversion) || system("./model");
}
"""
# Ranks 0 and 3 both name themselves as the root. No barrier of eight ranks uses their connection.
TWO_ROOTS = r"""
int main(void) {
    int value = 0;
    MPI_Comm pair;
    initialize_mpi();
    MPI_Comm_split(WORLD, rank == 0 || rank == 3, 0, &pair);
    if (rank == 0 || rank == 3) MPI_Bcast(&value, 1, MPI_INT, rank != 0, pair);
    return MPI_Finalize();
}
"""


@pytest.mark.usefixtures("kernel_support")
@pytest.mark.xfail(strict=True, reason="RANK-703: /proc shows an exited main thread as sleeping")
def test_exited_main_thread_is_a_zombie(job):
    job.start(*OPTIONS, compile_source(job.directory, MAIN_THREAD_STATE))
    job.finish()
    assert job.launcher.stdout == "Z\n"


@pytest.mark.xfail(strict=True, raises=RankError, reason="RANK-704: a child's MPI_Init is refused")
def test_child_without_the_launcher_variables_is_a_singleton(tmp_path):
    compile_source(tmp_path, SINGLETON, "tool")
    executable = compile_source(tmp_path, SINGLETON_CALLER)
    assert run_ranks([executable], 2, working_directory=tmp_path) == ["0 of 1\n"] * 2


@pytest.mark.xfail(strict=True, raises=RankError, reason="RANK-705: the wrapper becomes the rank")
def test_rank_can_be_started_by_a_wrapper_that_has_read_the_mpi_version(tmp_path):
    compile_source(tmp_path, SINGLETON)
    wrapper = compile_source(tmp_path, VERSION_WRAPPER, "wrapper")
    assert run_ranks([wrapper], 2, working_directory=tmp_path) == ["0 of 2\n", "1 of 2\n"]


@pytest.mark.usefixtures("kernel_support")
@pytest.mark.xfail(strict=True, reason="FILE-702: in /dev/shm root is bound by the mode bits")
def test_root_can_extract_a_read_only_directory_in_shared_memory(job):
    members = [tarfile.TarInfo(name) for name in ("case", "case/grid")]
    members[0].type, members[0].mode = tarfile.DIRTYPE, 0o555
    with tarfile.open(job.directory / "case.tar", "w") as archive:
        for member in members:
            archive.addfile(member)
    prefix = () if os.geteuid() == 0 else ("unshare", "--map-root-user")
    job.start(*OPTIONS, "tar", "xf", "case.tar", "-C", "/dev/shm", prefix=prefix)
    job.finish()


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="OLD-1: a stray message that arrives after the last barrier is not noticed",
)
def test_two_roots_stop_the_job_while_their_messages_are_in_flight(tmp_path, monkeypatch):
    request_connection = harness._Host.request_connection

    def connect_with_delay(host, rank, peer_rank):
        """The messages between the two roots stay in the sockets of a proxy."""
        if {rank, peer_rank} != {0, 3}:
            request_connection(host, rank, peer_rank)
            return
        for owner, peer in ((0, 3), (3, 0)):
            with socket.create_server(("127.0.0.1", 0)) as listener:
                ends = socket.create_connection(listener.getsockname()), listener.accept()[0]
            host._job.connections += ends
            host._job.get_service(owner).add_connection(owner, peer, os.dup(ends[0].fileno()))

    monkeypatch.setattr(harness._Host, "request_connection", connect_with_delay)
    with pytest.raises(RankError, match="Mismatched collectives"):
        run_ranks([compile_source(tmp_path, TWO_ROOTS)], 8, 1)
