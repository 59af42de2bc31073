"""The data plane gives the bits of MPICH, on any layout."""

import sys
from pathlib import Path

import numpy as np
import pytest

from tests.data_plane.harness import run_ranks
from tests.harness.driver import COLLECTIVE_VARIABLES
from tests.mpi.harness import MPICH_5, run_reference

OPERATIONS = [sys.executable, Path(__file__).with_name("programs") / "operations.py"]


@pytest.mark.parametrize(("rank_count", "group_size"), [(1, 1), (3, 3), (5, 2), (6, 2)])
def test_results_equal_those_of_mpich(rank_count, group_size, tmp_path):
    command = ["-outfile-pattern", "%r.out", *OPERATIONS]
    run_reference(MPICH_5, command, rank_count, tmp_path, COLLECTIVE_VARIABLES)

    outputs = run_ranks(OPERATIONS, rank_count, group_size)

    for rank, output in enumerate(outputs):
        lines, expected = output.splitlines(), (tmp_path / f"{rank}.out").read_text().splitlines()
        assert len(lines) > 1000
        assert [pair for pair in zip(lines, expected, strict=True) if pair[0] != pair[1]] == []


@pytest.mark.parametrize("group_size", [2, 5])
def test_pairwise_order_is_that_of_earlier_releases(group_size):
    program = """if True:
        import numpy as np
        from mpi4py import MPI
        world = MPI.COMM_WORLD
        for count in (50, 50_000):
            values = np.random.default_rng(world.rank).normal(size=count)
            sums, part = np.empty(count), np.empty(count // 5)
            world.Allreduce(values, sums)
            world.Reduce_scatter_block(values, part)
            print(sums[:50].tobytes().hex(), part[:10].tobytes().hex())
    """

    outputs = run_ranks([sys.executable, "-c", program], 5, group_size, reduction_order="pairwise")

    for rank, output in enumerate(outputs):
        for count, line in zip((50, 50_000), output.splitlines(), strict=True):
            values = [np.random.default_rng(seed).normal(size=count) for seed in range(5)]
            sums = ((values[0] + values[1]) + (values[2] + values[3])) + values[4]
            part = sums[rank * count // 5 :][:10]
            assert line == f"{sums[:50].tobytes().hex()} {part.tobytes().hex()}"


def test_kernels_of_the_pairwise_order_have_the_bits_of_numpy():
    command = [sys.executable, OPERATIONS[1].with_name("kernels.py")]
    assert run_ranks(command, 2, reduction_order="pairwise") == ["30\n"] * 2
