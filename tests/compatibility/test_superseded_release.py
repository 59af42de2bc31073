"""Which logs show that an upgraded job has run beyond its released checkpoint."""

import pytest

from tideover.agent.startup.restart import has_run_since_upgrade
from tideover.protocol.identifiers import format_epoch
from tideover.protocol.records import (
    UPGRADE_COUNTER,
    Commit,
    EarlierCommit,
    JobDescription,
    Record,
    Upgrade,
)


def create_commit(epoch, cut_number, step=302, is_final=False):
    return Commit(
        checkpoint_id=format_epoch(epoch),
        step=step,
        level="store",
        is_final=is_final,
        digests=(),
        holders=(),
        largest_group_bytes=0,
        cut_number=cut_number,
    )


RELEASED = create_commit((1, 0, 13), 0)
CONVERTED = create_commit((1, 0, UPGRADE_COUNTER + 7), 0)
JOB = JobDescription(
    format_version=4,
    job_id="job",
    identity={},
    group_count=1,
    group_size=1,
    upgrade=Upgrade(
        kind="images",
        source=EarlierCommit(RELEASED.checkpoint_id, RELEASED.step, 6, 0.0),
        checkpoint_id=CONVERTED.checkpoint_id,
        index=8,
        format_version=2,
        identity={},
        cpu_features={},
    ),
)


@pytest.mark.parametrize(
    ("kind", "newest", "expected"),
    [
        ("commit", RELEASED, False),
        ("finish", RELEASED, False),
        ("commit", CONVERTED, False),
        ("commit", create_commit((2, 0, 5), 1), False),
        ("commit", create_commit((2, 0, 9), 2), True),
        ("commit", create_commit((2, 0, 9), 1, step=400), True),
        ("commit", create_commit((2, 0, 9), 1, is_final=True), True),
        ("finish", create_commit((2, 0, 9), 1, step=800, is_final=True), True),
        ("finish", CONVERTED, True),
    ],
    ids=[
        *("released", "finished_by_release", "converted", "launch", "second_cut"),
        *("late_first_cut", "exit_as_first_cut", "finished_with_one_cut", "exit_revoked"),
    ],
)
def test_progress_since_upgrade_is_recognized(kind, newest, expected):
    tail = Record(index=9, kind=kind, commits=(newest,))
    assert has_run_since_upgrade(JOB, RELEASED, tail) == expected
