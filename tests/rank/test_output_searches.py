import glob
import os
import re
import shutil

import pytest

from tests.comm.harness import run_ranks
from tideover.agent.ranks.search_check import find_missed_file
from tideover.output.search_patterns import PathIndex, match_pattern
from tideover.rank.output_searches import OutputSearches


def run_search(tmp_path, search, searching_ranks):
    def run(comm, host):
        directory = tmp_path / str(comm.rank)
        directory.mkdir()
        (directory / f"part_{comm.rank}.npy").touch()
        (directory / "frames").mkdir()
        if comm.rank == 0:
            (directory / "snapshot_0.nc").touch()
        reports = []
        searches = OutputSearches(host.endpoint, directory, reports.append)
        list(directory.glob("part_?.npy"))  # Set-up may search for anything.
        host.endpoint.begin_step(0)
        found = list(search(directory, comm.rank)) if comm.rank in searching_ranks else []
        searches.add_child_searches(list)
        return len(found), [report.pattern for report in reports]

    results, searches = run_ranks(run, 2, 2), {}
    for rank, (_, patterns) in enumerate(results):
        for pattern in patterns:
            searches.setdefault(pattern, set()).add(rank)
    files = {0: ["part_0.npy", "snapshot_0.nc"], 1: ["part_1.npy", "frames/1"]}
    error = find_missed_file(searches, files)
    return [count for count, _ in results], error


@pytest.mark.parametrize(
    ("search", "searching_ranks"),
    [
        (lambda directory, rank: glob.glob(f"{directory}/part_*.npy"), [0]),
        (lambda directory, rank: directory.glob("part_*.npy"), [0, 1]),
        (lambda directory, rank: directory.rglob("*.npy"), [0]),
        (lambda directory, rank: os.listdir(directory), [0]),
        (lambda directory, rank: os.walk(directory), [0]),
        (lambda directory, rank: [(directory / "part_1.npy").exists()], [0]),
        (lambda directory, rank: [os.access(directory / "part_0.npy", os.R_OK)], [0, 1]),
        (lambda directory, rank: [(directory / "part_1.npy").unlink(missing_ok=True)], [0]),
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
        (lambda directory, rank: os.listdir(directory), [0, 1], [3, 2]),
        (lambda directory, rank: [(directory / "STOP").exists()], [0, 1], [1, 1]),
        (lambda directory, rank: [(directory / "snapshot_0.nc").resolve()], [0, 1], [1, 1]),
    ],
)
def test_search_for_own_files_is_accepted(tmp_path, search, searching_ranks, expected_counts):
    assert run_search(tmp_path, search, searching_ranks) == (expected_counts, None)


@pytest.mark.parametrize("change", [shutil.rmtree, lambda path: path.rename(f"{path}.old")])
def test_change_of_a_directory_with_files_of_another_rank_is_an_error(tmp_path, change):
    _, error = run_search(tmp_path, lambda directory, rank: [change(directory / "frames")], [0])
    assert "did not find 'frames/1' of rank 1" in error


@pytest.mark.parametrize(
    ("search", "expected_text"),
    [
        (lambda directory, rank: [len(os.listdir(directory))], "for '?*' and did not find"),
        (
            lambda directory, rank: [x for x in directory.iterdir() if x.name.endswith(".npy")],
            "for '*.npy' and did not find",
        ),
        (lambda directory, rank: [x for x in os.listdir(directory) if x.startswith("log")], None),
        (lambda directory, rank: [x for x in os.listdir(directory) if x.endswith(f"{rank}")], None),
    ],
)
def test_listing_by_all_ranks_is_judged_by_its_constant_filter(tmp_path, search, expected_text):
    _, error = run_search(tmp_path, search, [0, 1])
    assert expected_text in error if expected_text else error is None


@pytest.mark.parametrize(
    "pattern",
    [
        "*",
        "**/*",
        "a*",
        "*1",
        "a_[0-9]",
        "a_[!1]",
        "./a_[0-9]*",
        "?/*.nc",
        "a[[]1]",
        "[]a]_1",
        "x*",
    ],
)
def test_index_finds_what_the_pattern_matches(pattern):
    paths = ["a", "a[1]", "a_1", "a_2", "b/a_1", "b/c.nc", "c1"]
    expected = [path for path in paths if match_pattern(pattern, path)]
    assert list(PathIndex(paths).iterate_matches(pattern)) == expected
    assert not list(PathIndex([]).iterate_matches(pattern))
