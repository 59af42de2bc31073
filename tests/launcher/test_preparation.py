import asyncio
import contextlib
import itertools
from contextlib import nullcontext
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.launcher.fake_cluster import create_settings
from tideover.agent.startup.cpu_features import RECIPROCAL_KEY
from tideover.agent.startup.runs import join_run
from tideover.errors import ConfigurationError
from tideover.launcher import preparation
from tideover.launcher.event_recorder import EventRecorder
from tideover.launcher.preparation import discard_idle_job, find_next_node_index, prepare_job
from tideover.protocol.history import NodeStarted
from tideover.protocol.records import Commit, Leader, Outcome
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import EventLogWriter, read_events
from tideover.store.keys import STAGING_DIRECTORY_NAME
from tideover.store.staging import StagedDeletion


@pytest.fixture
def settings(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(preparation, "is_job_running", lambda *_: False)
    (tmp_path / "simulation.py").write_text("import tideover\n")
    return create_settings()


def test_changed_program_and_layout_are_listed(settings, tmp_path):
    _, tail = prepare_job(settings)
    assert prepare_job(settings)[1] == tail
    (tmp_path / "simulation.py").write_text("import tideover  # changed\n")
    with pytest.raises(
        ConfigurationError, match=r"(?s)script.*--nodes was 2 and is now 3.*--fresh"
    ):
        prepare_job(create_settings(group_count=3))


def assert_only_new_job(store, job):
    *claim_keys, job_key = store.list_keys("")
    assert all(key.startswith(f"claims/{job.job_id}/") for key in claim_keys)
    assert job_key == "job.json"


def test_fresh_starts_another_job(settings):
    store, tail = prepare_job(settings)
    store.put("output/result", b"old")
    store, new_tail = prepare_job(create_settings(group_count=3, is_fresh=True))
    assert new_tail.job.job_id != tail.job.job_id
    assert_only_new_job(store, new_tail.job)


@pytest.mark.parametrize("is_fresh", [False, True])
def test_directory_with_other_files_is_never_adopted(settings, tmp_path, is_fresh):
    path = tmp_path / "store" / "job" / "thesis.tex"
    path.parent.mkdir(parents=True)
    path.write_text("chapter 1")
    with pytest.raises(ConfigurationError, match="not a tideover job"):
        prepare_job(replace(settings, is_fresh=is_fresh))
    assert path.read_text() == "chapter 1"


def test_fresh_deletes_nothing_if_the_job_cannot_start(settings, tmp_path, monkeypatch):
    store, tail = prepare_job(settings)
    monkeypatch.setattr(preparation, "is_job_running", lambda *_: True)
    with pytest.raises(ConfigurationError, match="already running"):
        prepare_job(replace(settings, is_fresh=True))
    (tmp_path / "simulation.py").unlink()
    with pytest.raises(ConfigurationError, match=r"simulation\.py"):
        prepare_job(replace(settings, is_fresh=True))
    assert CommitLog(store).read_tail() == tail


def test_agent_keeps_a_job_that_another_agent_is_starting(settings):
    store, tail = prepare_job(settings)
    discard_idle_job(settings.node)
    assert CommitLog(store).read_tail() == tail
    CommitLog(store).append(tail.with_outcome(Outcome("finished")))
    discard_idle_job(settings.node)
    assert store.list_keys("") == []


@pytest.mark.parametrize(
    ("state", "run_id", "expected_error"),
    [
        (None, None, "resumed from step 7"),
        ("stopped", "new", "resumed from step 7"),
        ("finished", "used", "'used' is not new"),
        ("failed", "used", "'used' is not new"),
        ("finished", "new", None),
        ("failed", None, None),
    ],
)
def test_fresh_of_a_possible_replacement_discards_no_saved_work(
    settings, state, run_id, expected_error
):
    store, tail = prepare_job(settings)
    join_run(store, tail.job.job_id, "used", tail)
    log = CommitLog(store)
    commit = Commit(
        checkpoint_id="1-0-1",
        step=7,
        level="store",
        is_final=False,
        digests=(),
        holders=(),
        largest_group_bytes=0,
    )
    tail = log.append(tail.with_commit(commit))
    if state:
        log.append(tail.with_outcome(Outcome(state)))
    keys = store.list_keys("")
    with (
        pytest.raises(ConfigurationError, match=expected_error) if expected_error else nullcontext()
    ):
        discard_idle_job(replace(settings.node, run_id=run_id))
    assert store.list_keys("") == (keys if expected_error else [])


@pytest.mark.parametrize("deleted_count", range(4))
def test_interrupted_deletion_can_be_repeated(settings, monkeypatch, deleted_count):
    store, tail = prepare_job(settings)
    CommitLog(store).append(tail.with_outcome(Outcome("stopped")))
    store.put("output/result", b"old")
    store.put("status.json", b"{}")
    unlink, delete_file, counts = Path.unlink, StagedDeletion.delete_file, itertools.count()

    def unlink_or_interrupt(path, **options):
        if STAGING_DIRECTORY_NAME not in path.parts and next(counts) == deleted_count:
            raise KeyboardInterrupt
        unlink(path, **options)

    def delete_or_interrupt(deletion, path):
        if next(counts) == deleted_count:
            raise KeyboardInterrupt
        delete_file(deletion, path)

    monkeypatch.setattr(Path, "unlink", unlink_or_interrupt)
    monkeypatch.setattr(StagedDeletion, "delete_file", delete_or_interrupt)
    with pytest.raises(KeyboardInterrupt):
        preparation.discard_job(store)
    _, new_tail = prepare_job(replace(settings, is_fresh=True))
    assert new_tail.job.job_id != tail.job.job_id
    assert_only_new_job(store, new_tail.job)


def test_abandoned_run_is_closed_and_its_node_ids_are_not_reused(settings):
    store, tail = prepare_job(settings)
    assert find_next_node_index(store, tail) == 0
    CommitLog(store).append(tail.with_leader(Leader((1, 0), "node-9", "127.0.0.1:1")))
    store, tail = prepare_job(settings)
    assert (tail.index, tail.outcome.state) == (2, "stopped")
    assert find_next_node_index(store, tail) == 10
    writer = EventLogWriter(store, "writer")
    for node_id in ("node-12", "host-99"):
        writer.add(NodeStarted(node_id=node_id, pid=1, failure_domain="", max_loss_seconds=1))
    writer.flush()
    assert find_next_node_index(store, tail) == 13


def test_resume_finds_the_next_node_index_without_the_event_log(settings, monkeypatch):
    store, tail = prepare_job(settings)
    recorder = EventRecorder(store, print)
    for node_id in ("node-12", "node-3", "host-99"):
        recorder.handle_entry(NodeStarted(1, "", 1, node_id=node_id))
    asyncio.run(recorder.flush())
    monkeypatch.delattr(preparation, "iterate_events")
    assert find_next_node_index(store, tail) == 13
    assert len(read_events(store)) == 3


def test_other_cpu_features_are_listed(settings):
    def prepare_on(core):
        cpu_features = {"--cpu-level": "native", "OpenBLAS core": core}
        prepare_job(replace(settings, node=replace(settings.node, cpu_features=cpu_features)))

    prepare_on("SkylakeX")
    message = 'OpenBLAS core: expected "SkylakeX", found "Haswell"\n.*CPU type'
    with pytest.raises(ConfigurationError, match=message):
        prepare_on("Haswell")


@pytest.mark.parametrize("is_recorded", [True, False])
def test_other_approximate_reciprocals_are_refused_at_a_common_level(settings, is_recorded):
    def prepare_with(digests):
        cpu_features = {"--cpu-level": "x86-64-v3", **digests}
        prepare_job(replace(settings, node=replace(settings.node, cpu_features=cpu_features)))

    prepare_with({RECIPROCAL_KEY: "first"} if is_recorded else {})
    refusal = pytest.raises(ConfigurationError, match="CPU of the job's vendor")
    with refusal if is_recorded else contextlib.nullcontext():
        prepare_with({RECIPROCAL_KEY: "second"})
