"""Open bug: a detached buffer's messages may still need a further call of their sender."""

import pytest

from tests.data_plane.harness import MpiJob
from tests.known_issues.support import compile_source

DETACHED_BUFFER = r"""
int main(void) {
    int size = 20 * MIB + MPI_BSEND_OVERHEAD;
    char *data = calloc(MIB, 20), *buffer = malloc(size);
    initialize_mpi();
    if (rank == 1) {
        MPI_Buffer_attach(buffer, size);
        MPI_Bsend(data, 20 * MIB, MPI_BYTE, 0, 0, WORLD);
        MPI_Buffer_detach(&buffer, &size);
        fclose(fopen("detached", "w"));
    }
    pause();
}
"""


@pytest.mark.xfail(strict=True, reason="RANK-505: MPI_Buffer_detach does not wait for its sends")
def test_detach_waits_for_a_message_that_needs_its_sender(tmp_path):
    path = tmp_path / "detached"
    with MpiJob([compile_source(tmp_path, DETACHED_BUFFER)], 2, working_directory=tmp_path) as job:
        job.wait_until(lambda: path.exists() or job.blocked.get(1))
        assert not path.exists()
