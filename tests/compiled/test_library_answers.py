"""A model gets the answers of the library that it was linked with (MPI-30, MPI-31)."""

import pytest

from tests.compiled.builds import MODELS, WHEEL_PROGRAMS
from tests.compiled.test_forwarded_calls import (
    OPEN_MPI_PROGRAMS,
    build,
    compare_with_library,
    needs_open_mpi,
)
from tideover.compiled.calls.abi import OPEN_MPI
from tideover.compiled.calls.protocol import BINDING_C, BINDING_FORTRAN
from tideover.compiled.calls.tables import Tables
from tideover.rank.mpi.api import COMM_SELF


@pytest.mark.parametrize(
    "programs",
    [
        pytest.param(WHEEL_PROGRAMS, id="mpich"),
        pytest.param(OPEN_MPI_PROGRAMS, id="openmpi", marks=needs_open_mpi),
    ],
)
def test_answers_equal_those_of_the_library(programs, tmp_path):
    compare_with_library(programs, build(programs, MODELS / "answers.c", tmp_path), 2)


def test_tables_of_an_image_without_the_added_types_are_loaded():
    addresses = [0x7F00_0000 + 8 * index for index in range(len(OPEN_MPI.constants))]
    tables = Tables(OPEN_MPI, COMM_SELF, addresses)
    released_count = [item.name for item in OPEN_MPI.constants].index("COUNT") + 1

    tables.load_state_dict(tables.state_dict() | {"c_handles": addresses[:released_count]})

    assert tables.get_constant("COUNT", BINDING_C) == addresses[released_count - 1]
    assert tables.get_object("type", tables.get_constant("LOGICAL2", BINDING_FORTRAN)).size == 2
