"""The import of `--restart-from`, without nodes."""

import itertools
import shutil
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.archive.support import commit_states, create_job, run_command
from tests.compatibility.stored_job import MODEL, RANK_COUNT, STORE_PATH, STORED_JOB_NAME
from tests.harness.commands import read_files
from tests.state.support import describe_state
from tideover import load_checkpoint
from tideover.agent.startup.registration import register_job
from tideover.agent.startup.restart import import_origin
from tideover.agent.store_access import StoreAccess
from tideover.archive.reader import StoredJob
from tideover.cli.cluster_settings import create_cluster_settings
from tideover.cli.options import JobOptions
from tideover.errors import ConfigurationError, CorruptDataError, StoreError
from tideover.launcher.preparation import discard_idle_job, prepare_job
from tideover.output.manifest import OutputSection
from tideover.protocol.instructions import ReadStore
from tideover.protocol.records import KeepPolicy, Leader, Outcome
from tideover.store.checkpoints import CheckpointStore
from tideover.store.commit_log import CommitLog
from tideover.store.directory import DirectoryStore
from tideover.store.location import open_store


@pytest.fixture(autouse=True)
def store_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shutil.copytree(STORE_PATH / STORED_JOB_NAME, tmp_path / "store" / "source")
    return tmp_path / "store"


def create_settings(**options):
    options = {"job": "new", "restart_from": "source", "nodes": RANK_COUNT, **options}
    return create_cluster_settings(
        JobOptions(command=[str(MODEL), "9"], store="store", **options), token="token"
    )


def read_checkpoint(name):
    """Return the states, and the output files from the job's own pieces and chunks."""
    job, files = StoredJob("store", name, None), {}
    checkpoint = job.open_checkpoint()
    for rank in range(RANK_COUNT):
        buffer = memoryview(bytearray(checkpoint.read_entry(rank).byte_count))
        section = OutputSection(checkpoint.read_piece(rank, buffer).output)
        for entry in section.manifest.files:
            files[entry.path] = b"".join(
                section.inline_chunks.get(chunk.digest) or job.store.get(f"chunks/{chunk.digest}")
                for chunk in entry.chunks
            )
    return describe_state(load_checkpoint("store", name).states), files


def interrupt_import(monkeypatch, settings):
    def fail_upload(*arguments):
        raise StoreError("injected")

    with monkeypatch.context() as patch, pytest.raises(StoreError, match="injected"):
        patch.setattr(CheckpointStore, "upload_piece", fail_upload)
        prepare_job(settings)


def test_import_resumes_after_a_failure_of_any_write(store_path, monkeypatch):
    expected, source_files = read_checkpoint("source"), read_files(store_path / "source")
    create_staged_file, settings = (
        DirectoryStore.create_staged_file,
        create_settings(nodes=2, ranks_per_node=2),
    )

    for write_count in itertools.count():
        counter = itertools.count()

        def fail_later_writes(self, counter=counter, write_count=write_count, **arguments):
            if next(counter) >= write_count:
                raise StoreError("injected")
            return create_staged_file(self, **arguments)

        shutil.rmtree(store_path / "new", ignore_errors=True)
        with monkeypatch.context() as patch:
            patch.setattr(DirectoryStore, "create_staged_file", fail_later_writes)
            try:
                prepare_job(settings)
                break
            except StoreError:
                pass
        store, tail = prepare_job(settings)
        assert (tail.index, tail.is_import, store.list_keys("imports")) == (1, True, [])
        assert read_checkpoint("new") == expected

    assert write_count > 2 * RANK_COUNT
    assert read_files(store_path / "source") == source_files


def test_nodes_share_the_work_and_take_over_from_a_dead_node(monkeypatch):
    settings = create_settings()
    interrupt_import(monkeypatch, settings)
    store = open_store("store", "new")
    job, upload_piece = CommitLog(store).read_job(), CheckpointStore.upload_piece
    uploads, barrier = [], threading.Barrier(3)

    def record_upload(self, key, *arguments):
        uploads.append(key[1])
        if len(uploads) <= 3:
            barrier.wait(60)
        upload_piece(self, key, *arguments)

    monkeypatch.setattr(CheckpointStore, "upload_piece", record_upload)
    (dead_lease,) = store.list_keys("imports")
    with ThreadPoolExecutor(3) as executor:
        futures = [
            executor.submit(import_origin, settings.node, store, job, lease_seconds=1.0)
            for _ in range(3)
        ]

    assert [future.result() for future in futures] == [6] * 3
    dead_group = int(dead_lease.rpartition("/")[2])
    assert Counter(uploads[:3]) == Counter(set(range(RANK_COUNT)) - {dead_group})
    assert read_checkpoint("new") == read_checkpoint("source")


def test_running_source_retires_the_checkpoint_during_the_import(monkeypatch):
    source = open_store("store", "running", create=True)
    create_job(source, RANK_COUNT)
    commit_states(source, 10, [{"step": 10}] * RANK_COUNT)
    write_index = CheckpointStore.write_index

    def write_and_advance_source(self, key, entries):
        write_index(self, key, entries)
        monkeypatch.setattr(CheckpointStore, "write_index", write_index)
        for step in (20, 30):
            commit_states(source, step, [{"step": step}] * RANK_COUNT)

    monkeypatch.setattr(CheckpointStore, "write_index", write_and_advance_source)
    prepare_job(create_settings(restart_from="running"))
    assert list(load_checkpoint("store", "new").states.values()) == [{"step": 30}] * RANK_COUNT


def test_chosen_checkpoint_is_part_of_the_origin():
    source = open_store("store", "kept", create=True)
    create_job(source, RANK_COUNT)
    for step in (10, 20, 30, 40, 50):
        commit_states(source, step, [{"step": step}] * RANK_COUNT, keep=KeepPolicy(4))
    listing = run_command("checkpoints", "--store", "store", "--job", "kept").splitlines()
    assert [line.split()[-1] for line in listing[1:]] == [f"kept@{n}" for n in (50, 40, 30, 20)]

    for _ in range(2):
        prepare_job(create_settings(restart_from="kept@20"))
        assert list(load_checkpoint("store", "new").states.values()) == [{"step": 20}] * RANK_COUNT
    for origin, message in [
        ("kept@10", "only of step 20, 30, 40 and 50"),
        ("kept@30", "was not started with this --restart-from"),
        ("kept", "was not started with this --restart-from"),
        ("kept@", "expected JOB or JOB@STEP"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            prepare_job(create_settings(restart_from=origin))


def test_clean_keeps_what_a_restart_needs(store_path):
    expected, source = read_checkpoint("source"), open_store("store", "source")
    chunk_count = len(source.list_keys("chunks"))
    for _ in range(2):
        run_command("clean", "--store", "store", "--job", "source")
    assert 0 < len(source.list_keys("chunks")) < chunk_count

    prepare_job(create_settings())
    assert read_checkpoint("new") == expected

    source.put("output/field_0_1.bin", bytes(128))
    with pytest.raises(
        CorruptDataError, match=r"no valid copy of its output file 'field_0_1\.bin'"
    ):
        prepare_job(create_settings(job="other"))
    run_command("clean", "--store", "store", "--job", "source", "--final-state")
    assert source.list_keys("chunks") == []
    with pytest.raises(ConfigurationError, match=r"step 6 .* was deleted"):
        prepare_job(create_settings(job="third"))


def test_refusals_change_nothing_even_with_fresh(store_path):
    prepare_job(create_settings())
    create_job(open_store("store", "empty", create=True), RANK_COUNT)
    (store_path / "link").symlink_to("source")
    files = read_files(store_path)
    for options, message in [
        ({"restart_from": "missing"}, "holds no job named 'missing'"),
        ({"restart_from": "../source"}, "invalid job name"),
        ({"restart_from": "empty"}, "has no checkpoint in the store"),
        ({"nodes": 3}, "that job has 4 ranks .* but this one has 3"),
        ({"job": "source"}, "names this job itself"),
        ({"job": "link"}, "names this job itself"),
    ]:
        settings = create_settings(is_fresh=True, **options)
        with pytest.raises(ConfigurationError, match=message):
            prepare_job(settings)
        with pytest.raises(ConfigurationError, match=message):
            discard_idle_job(settings.node)
    with pytest.raises(ConfigurationError, match="was not started with this --restart-from"):
        prepare_job(create_settings(job="empty"))
    assert read_files(store_path) == files


def test_incomplete_import_never_becomes_a_start_from_step_0(store_path, monkeypatch):
    settings, plain_settings = create_settings(), create_settings(restart_from=None)
    interrupt_import(monkeypatch, settings)
    (store_path / "source").rename(store_path / "moved")
    with pytest.raises(ConfigurationError, match=r"incomplete, and the store .* holds no job"):
        prepare_job(plain_settings)
    create_job(open_store("store", "source", create=True), RANK_COUNT)
    with pytest.raises(ConfigurationError, match="another job has that name now"):
        prepare_job(settings)
    shutil.rmtree(store_path / "source")
    (store_path / "moved").rename(store_path / "source")
    assert prepare_job(plain_settings)[1].is_import

    interrupt_import(monkeypatch, replace(settings, is_fresh=True))
    discard_idle_job(plain_settings.node)
    assert prepare_job(plain_settings)[1].job.origin is None


def test_program_may_change_only_while_the_job_is_idle_and_has_saved_no_step():
    store, tail = prepare_job(create_settings())
    log = CommitLog(store)
    original = log.read_job()
    corrected = replace(original, identity={**original.identity, "arguments": "20"})

    def assert_refused(proposed):
        with pytest.raises(ConfigurationError, match="different program"):
            register_job(store, proposed)

    assert_refused(corrected)  # Agents may be starting.
    log.append(tail.with_outcome(Outcome("failed")))
    assert_refused(replace(corrected, origin=None))
    assert_refused(replace(corrected, group_count=2, group_size=2))
    assert register_job(store, corrected) == register_job(store, corrected) == corrected

    # An agent that registered the original program earlier must not join the next run.
    access = StoreAccess(Mock(store=store, job_id=original.job_id), original.identity)
    with pytest.raises(ConfigurationError, match="different program"):
        access._read(ReadStore("election", ()))

    tail = log.append(log.read_tail().with_leader(Leader((1, 0), "node-0", "127.0.0.1:1")))
    assert_refused(original)
    tail = log.append(tail.with_commit(replace(tail.newest_commit, checkpoint_id="1-0-1", step=7)))
    log.append(tail.with_outcome(Outcome("stopped")))
    assert_refused(original)
    assert register_job(store, corrected) == corrected
