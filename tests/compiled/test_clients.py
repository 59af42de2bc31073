"""The clients are small, and harmless without tideover."""

import re

import pytest

from tests.compiled import builds
from tideover import client


@pytest.mark.parametrize("model", [builds.C_MODEL, builds.FORTRAN_MODEL], ids=["c", "fortran"])
def test_client_adds_at_most_15_lines(model):
    blocks = re.findall(
        r"^#ifdef WITH_TIDEOVER\n(.*?)^#endif", model.source.read_text(), re.M | re.S
    )

    assert 0 < "".join(blocks).count("\n") <= 15


def test_c_client_does_nothing_under_mpiexec(job):
    model = builds.C_MODEL
    command = [model.build(job.directory, has_client=True)[-1], 9, 3]

    files, _ = builds.run_reference(job, model.programs, 1, command, {"velocity": "0.3"})

    assert files.keys() == {"history.0", "restart.0001000000.0"}


def test_python_client_does_nothing_without_a_driver():
    assert client.get_restart_directory() is None
    assert client.begin_checkpoint(1, is_last=True) is None
