"""USER-7: no repeated query of a group or a topology is a request to the supervisor."""

from unittest.mock import patch

from tests.data_plane.harness import run_ranks
from tests.known_issues.support import compile_source
from tideover.mpi.service import MpiService

REPEAT_COUNT = 200
# Global Arrays, and so NWChem, makes these calls for each access to an array.
QUERIES = r"""
int main(int argc, char **argv) {
    MPI_Comm cartesian;
    MPI_Group group, world_group;
    int is_periodic = 1, first = 0, result;
    initialize_mpi();
    MPI_Cart_create(WORLD, 1, &rank_count, &is_periodic, 0, &cartesian);
    MPI_Comm_group(WORLD, &world_group);
    for (int index = 0; index < atoi(argv[1]); index++) {
        MPI_Comm_group(cartesian, &group);
        MPI_Group_rank(group, &result);
        MPI_Group_size(group, &result);
        MPI_Group_translate_ranks(group, 1, &first, world_group, &result);
        MPI_Group_free(&group);
        MPI_Cart_rank(cartesian, &first, &result);
        MPI_Cart_coords(cartesian, first, 1, &result);
    }
    return MPI_Finalize();
}
"""


def test_rank_answers_repeated_queries_itself(tmp_path):
    with patch.object(MpiService, "_serve", autospec=True, side_effect=MpiService._serve) as serve:
        run_ranks([compile_source(tmp_path, QUERIES), REPEAT_COUNT], 1)
    request_count = serve.call_count
    assert request_count < REPEAT_COUNT
