"""KB-15: `..` of a directory that another group has moved."""

import pytest


def test_parent_is_the_new_one(job):
    job[0].run("os.makedirs('old/inner'); os.mkdir('new'); os.chdir('old/inner')")
    expected = job[1].run("os.rename('old/inner', 'new/inner'); os.stat('new').st_ino")
    assert job[0].run("os.stat('..').st_ino") == expected


@pytest.mark.xfail(reason="KB-15: each kernel holds its rename mutex")
def test_concurrent_moves(job):
    """Each group moves the directory that the other one has open."""
    for group in (0, 1):
        job[group].run(
            f"os.makedirs('a{group}/d'); os.mkdir('b{group}'); d = os.open('a{group}/d', 0)"
        )
    stale_count = 0
    for index in range(200):
        source, target = "ab"[index % 2], "ba"[index % 2]
        for group in (0, 1):
            job[group].start(f"os.rename('{source}{1 - group}/d', '{target}{1 - group}/d')")
        for group in (0, 1):
            job[group].get_result()
        for group in (0, 1):
            stale_count += job[group].run(
                f"os.stat('..', dir_fd=d).st_ino != os.stat('{target}{group}').st_ino"
            )
    assert stale_count == 0
