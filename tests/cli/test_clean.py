import time
from pathlib import Path

import pytest
from typer.testing import CliRunner

from tests.store.servers import TOKEN, ServerThread
from tideover.cli.main import app
from tideover.errors import ConfigurationError
from tideover.protocol.records import FORMAT_VERSION, Commit, JobDescription, Outcome, Record
from tideover.store.commit_log import CommitLog
from tideover.store.location import open_store

FINAL_PIECE = "checkpoints/id/1-0-9/0-0.piece"
OBSOLETE_KEYS = {"checkpoints/id/1-0-5/0-0.piece", "chunks/a", "claims/files/a", "receipts/0/0"}
OLD_LOG = "rank-logs/id/5/batch"


def create_job(state):
    store = open_store("tideover-store", "model", create=True)
    log = CommitLog(store)
    job = JobDescription(
        format_version=FORMAT_VERSION, job_id="id", group_count=1, group_size=1, identity={}
    )
    tail = log.append(Record(index=0, kind="job", job=job))
    for step in (5, 9):
        commit = Commit(
            checkpoint_id=f"1-0-{step}",
            step=step,
            level="store",
            is_final=step == 9,
            digests=("",),
            holders=((),),
            largest_group_bytes=0,
        )
        tail = log.append(tail.with_commit(commit))
    if state is not None:
        log.append(tail.with_outcome(Outcome(state)))
    new_log = f"rank-logs/id/{int(time.time() // 60)}/batch"
    for key in (*OBSOLETE_KEYS, FINAL_PIECE, OLD_LOG, new_log, "output/chunks/a", "events/a/0"):
        store.put(key, b"")
    return store


def list_deleted_keys(store, *options):
    keys = set(store.list_keys(""))
    result = CliRunner().invoke(app, ["clean", *options], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return keys - set(store.list_keys(""))


def test_finished_job_keeps_output_final_state_and_logs_by_default():
    store = create_job("finished")
    assert list_deleted_keys(store, "--dry-run") == set()
    assert list_deleted_keys(store, "--dry-run", "--delete-job") == set()
    assert list_deleted_keys(store) == OBSOLETE_KEYS
    assert list_deleted_keys(store, "--final-state") == {FINAL_PIECE}


@pytest.mark.parametrize("state", [None, "stopped", "failed"])
def test_unfinished_job_keeps_its_state(state):
    store = create_job(state)
    assert list_deleted_keys(store) == set()
    with pytest.raises(ConfigurationError, match="needs a finished job"):
        list_deleted_keys(store, "--final-state")
    assert list_deleted_keys(store, "--logs-older-than", "1h") == {OLD_LOG}


def test_configuration_cannot_delete_a_job(run_command):
    store = create_job("finished")
    keys = store.list_keys("")
    Path("tideover.toml").write_text("clean-delete-job = true\n")
    assert "only on the command line" in run_command("clean").stderr
    assert store.list_keys("") == keys


def test_delete_job_deletes_everything():
    store = create_job("stopped")
    list_deleted_keys(store, "--delete-job")
    assert store.list_keys("") == []


@pytest.mark.parametrize(
    ("state", "options", "is_kept"),
    [
        ("finished", [], False),
        ("stopped", [], False),
        (None, ["--delete-job"], False),
        (None, [], True),
        ("finished", ["--dry-run"], True),
    ],
)
@pytest.mark.parametrize("is_served", [False, True])
def test_upload_of_a_killed_node_is_deleted_after_its_run(
    monkeypatch, state, options, is_kept, is_served
):
    store = create_job(state)
    monkeypatch.setattr("tideover.support.job_token.load_token", lambda _: TOKEN)
    with store.create_staged_file() as file, ServerThread(store.root.parent) as server:
        location = ["--store", server.url, "--job", "model"] if is_served else []
        list_deleted_keys(store, *location, *options)
        assert file.path.exists() == is_kept
