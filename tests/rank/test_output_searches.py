import glob
import os
import re

import pytest

from tests.comm.harness import run_ranks
from tideover.node.ranks.search_check import find_missed_file
from tideover.rank.output_searches import OutputSearches


def run_search(tmp_path, search, searching_ranks):
    def run(comm, host):
        directory = tmp_path / str(comm.rank)
        directory.mkdir()
        (directory / f"part_{comm.rank}.npy").touch()
        if comm.rank == 0:
            (directory / "snapshot_0.nc").touch()
        reports = []
        OutputSearches(host.endpoint, directory, reports.append)
        list(directory.glob("part_?.npy"))  # Set-up may search for anything.
        host.endpoint.begin_step(0)
        found = list(search(directory, comm.rank)) if comm.rank in searching_ranks else []
        return len(found), [report.pattern for report in reports]

    results, searches = run_ranks(run, 2, 2), {}
    for rank, (_, patterns) in enumerate(results):
        for pattern in patterns:
            searches.setdefault(pattern, set()).add(rank)
    error = find_missed_file(searches, {rank: tmp_path / str(rank) for rank in range(2)})
    return [count for count, _ in results], error


@pytest.mark.parametrize(
    ("search", "searching_ranks"),
    [
        (lambda directory, rank: glob.glob(f"{directory}/part_*.npy"), [0]),
        (lambda directory, rank: directory.glob("part_*.npy"), [0, 1]),
        (lambda directory, rank: directory.rglob("*.npy"), [0]),
        (lambda directory, rank: os.listdir(directory), [0]),
        (lambda directory, rank: os.walk(directory), [0]),
    ],
)
def test_search_that_misses_the_file_of_another_rank_is_an_error(tmp_path, search, searching_ranks):
    _, error = run_search(tmp_path, search, searching_ranks)
    assert re.match(r"rank \d searched .* did not find 'part_\d.npy'", error)


@pytest.mark.parametrize(
    ("search", "searching_ranks", "expected_counts"),
    [
        (lambda directory, rank: directory.glob(f"*_{rank}.npy"), [0, 1], [1, 1]),
        (lambda directory, rank: directory.glob("snapshot_*.nc"), [0], [1, 0]),
        (lambda directory, rank: os.listdir(directory), [0, 1], [2, 1]),
    ],
)
def test_search_for_own_files_is_accepted(tmp_path, search, searching_ranks, expected_counts):
    assert run_search(tmp_path, search, searching_ranks) == (expected_counts, None)
