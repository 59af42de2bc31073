import msgspec
from hypothesis import given
from hypothesis import strategies as st

from tideover.protocol.identifiers import format_epoch, parse_epoch
from tideover.protocol.records import (
    STORE_COMMIT_COUNT,
    Commit,
    KeepPolicy,
    Leader,
    Outcome,
    Record,
)


def create_commit(step, level="memory"):
    return Commit(
        checkpoint_id=f"1-0-{step}",
        step=step,
        level=level,
        is_final=False,
        digests=("digest",),
        holders=(("a", "b"),),
        largest_group_bytes=1,
    )


def append_commits(*commits):
    record = Record(index=0, kind="job")
    for commit in commits:
        record = record.with_commit(commit)
    return record


def list_steps(commits):
    return [(commit.step, commit.level) for commit in commits]


def test_memory_commit_retires_the_previous_one():
    record = append_commits(create_commit(10), create_commit(20))
    assert (record.index, list_steps(record.commits)) == (2, [(20, "memory")])


def test_newest_commit_is_the_highest_step_and_not_the_last_record():
    record = append_commits(create_commit(10), create_commit(20), create_commit(10, "store"))
    assert record.checkpoint_id == "1-0-10"
    assert (record.newest_commit.step, record.newest_store_commit.step) == (20, 10)


def test_two_store_commits_are_kept():
    record = append_commits(*(create_commit(step, "store") for step in (1, 2, 3)), create_commit(4))
    assert list_steps(record.commits) == [(4, "memory"), (3, "store"), (2, "store")]


def test_revoked_commit_is_kept_until_a_higher_step_commits():
    record = append_commits(create_commit(10, "store"), create_commit(20)).with_revocation()
    assert (record.kind, record.newest_commit.step) == ("revoke", 10)
    assert list_steps(record.with_commit(create_commit(15)).revoked) == [(20, "memory")]
    assert record.with_commit(create_commit(21)).revoked == ()


def test_leader_record_resumes_a_stopped_job():
    stopped = append_commits(create_commit(10)).with_outcome(Outcome("stopped"))
    resumed = stopped.with_leader(Leader((2, 0), "a", "address"))
    assert (stopped.kind, resumed.outcome, resumed.ballot) == ("stop", None, (2, 0))
    assert resumed.commits == stopped.commits


@given(st.lists(st.tuples(st.integers(1, 20), st.sampled_from(["memory", "store"])), min_size=1))
def test_any_record_is_bounded_sorted_and_survives_encoding(pairs):
    record = append_commits(*(create_commit(*pair) for pair in pairs))
    steps = [commit.step for commit in record.commits]
    assert steps == sorted(steps, reverse=True)
    assert steps[0] == max(step for step, _ in pairs)
    assert len(steps) <= STORE_COMMIT_COUNT + 1
    assert msgspec.json.decode(msgspec.json.encode(record), type=Record) == record


def test_identifiers_order_by_epoch_and_not_by_text():
    assert parse_epoch(format_epoch((2, 0, 10))) > parse_epoch("2-0-9")


def test_keep_policy_outlasts_a_run_and_adds_nothing_that_the_job_restores():
    record = Record(index=0, kind="job").with_commit(create_commit(0, "store"), KeepPolicy(4))
    records = {}
    for step in range(1, 7):
        for level in ("memory", "store"):
            records[record.index] = record
            record = record.with_commit(create_commit(step, level))
    assert list_steps(record.commits) == [(6, "store"), (5, "store")]
    assert [item.step for item in record.earlier] == [4, 3]
    for item in record.earlier:
        assert create_commit(item.step, "store") in records[item.index].commits
    assert record.with_commit(create_commit(7), KeepPolicy(2)).earlier == ()


def test_keep_interval_spaces_the_earlier_checkpoints():
    record = Record(index=0, kind="job")
    for step in range(12):
        record = msgspec.structs.replace(record, observed_seconds=10.0 * step)
        record = record.with_commit(create_commit(step, "store"), KeepPolicy(5, 30.0))
    assert [item.step for item in record.earlier] == [9, 6, 3]


def test_new_keep_count_without_an_interval_keeps_the_interval():
    """OPS-220."""
    record = Record(index=0, kind="job")
    for step in range(12):
        record = msgspec.structs.replace(record, observed_seconds=10.0 * step)
        keep = KeepPolicy(5, 30.0) if step < 6 else KeepPolicy(6)
        record = record.with_commit(create_commit(step, "store"), keep)
    assert record.keep == KeepPolicy(6, 30.0)
    assert [item.step for item in record.earlier] == [9, 6, 3, 0]
