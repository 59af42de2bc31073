"""Open bugs: a node runs out of a resource that no check has counted."""

import re
import resource

import pytest

from tests.data_plane.harness import MpiJob
from tests.known_issues.support import compile_source
from tideover.agent.startup import preflight
from tideover.errors import ConfigurationError
from tideover.protocol.parameters import Parameters

GIB = 1 << 30
ADDRESS_LIMIT_PATTERN = re.compile("ulimit -v|RLIMIT_AS|address space")
EMPTY_PROGRAM = "int main(void) { initialize_mpi(); return MPI_Finalize(); }"
ALL_PAIRS = r"""
int main(void) {
    initialize_mpi();
    for (int distance = 1, value; distance < rank_count; distance++)
        MPI_Sendrecv(&rank, 1, MPI_INT, (rank + distance) % rank_count, 0, &value, 1, MPI_INT,
                     (rank + rank_count - distance) % rank_count, 0, WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
"""


@pytest.fixture
def raised_descriptor_limit():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.mark.xfail(strict=True, reason="LIMIT-104, EXT-6: the ranks' sockets exhaust descriptors")
def test_preflight_refuses_a_limit_that_the_ranks_sockets_fill(tmp_path, raised_descriptor_limit):
    """An agent keeps a duplicate of each socket of its ranks."""
    parameters = Parameters(group_count=2, group_size=20)
    with MpiJob([compile_source(tmp_path, ALL_PAIRS)], 40, parameters.group_size) as job:
        job.finish()
        sockets_per_node = len(job.connections) // 2
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(resource, "getrlimit", lambda _: (sockets_per_node, sockets_per_node))
        with pytest.raises(ConfigurationError, match="descriptors"):
            preflight.check_limits(parameters.group_size, 2)
