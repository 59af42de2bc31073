"""The import of `--restart-from`, without nodes."""

import contextlib
import itertools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.archive.support import commit_states, create_job, run_command
from tests.harness import gated_jobs as gated
from tests.harness.commands import read_files
from tests.harness.driver import JobDriver
from tideover.agent.startup.registration import register_job
from tideover.agent.startup.restart import import_origin
from tideover.agent.store_access import StoreAccess
from tideover.archive.files import CheckpointFiles
from tideover.archive.importer import CheckpointImport
from tideover.archive.migration.importer import ReleasedImport
from tideover.archive.reader import CheckpointReader, StoredJob
from tideover.cli.cluster_settings import create_cluster_settings
from tideover.cli.options import JobOptions
from tideover.errors import ConfigurationError, CorruptDataError, StoreError
from tideover.filesystem.settings import IMPORT_DIRECTORY
from tideover.job.records import STATE_NAME
from tideover.launcher.preparation import discard_idle_job, prepare_job
from tideover.protocol.instructions import ReadStore
from tideover.protocol.records import KeepPolicy, Leader, Outcome
from tideover.store.checkpoints import CheckpointStore
from tideover.store.commit_log import CommitLog
from tideover.store.directory import DirectoryStore
from tideover.store.location import open_store

RANK_COUNT = 4


@pytest.fixture(scope="module")
def source_job(kernel_support, tmp_path_factory):
    directories = map(tmp_path_factory.mktemp, ("launch", "root"))
    with contextlib.closing(JobDriver(*directories)) as job:
        job.write_program(step='np.save(f"{step}-{comm.rank}", state["u"])', step_count=6)
        job.run_command("run", "--ranks-per-node", 2, "--spares", 0, "model.py", 0)
    return job


@pytest.fixture(autouse=True)
def store_path(source_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    # These checks take seconds at each start, and no node runs these jobs.
    monkeypatch.setattr("tideover.admin.liveness.wait_for_activity", lambda *_: False)
    monkeypatch.setattr("tideover.agent.startup.registration.check_software", lambda *_: None)
    shutil.copy(source_job.directory / "model.py", tmp_path)
    shutil.copytree(source_job.store_path / "job", tmp_path / "store" / "source")
    return tmp_path / "store"


def create_settings(**options):
    options = {"job": "new", "restart_from": "source", "nodes": RANK_COUNT, **options}
    return create_cluster_settings(
        JobOptions(command=["model.py", "0"], store="store", **options), token="token"
    )


def read_imported_files(name="new"):
    """Return the files of the job's first commit, from its own pieces and chunks."""
    job = StoredJob("store", name, None)
    files = CheckpointFiles(CheckpointReader(job, CommitLog(job.store).read(1).newest_commit))
    contents = files.open_contents()
    return {
        file.path: b"".join(contents.read_file(contents.describe_file(file)))
        for file in files.list_files()
    }


@pytest.fixture
def expected(source_job, store_path):
    """The files of an uninterrupted import, which has the source's output and states."""
    prepare_job(create_settings(job="reference"))
    files = read_imported_files("reference")
    arrays = {Path(os.fsdecode(path)).name: data for path, data in files.items() if b".npy" in path}
    output = source_job.read_output().items()
    # The source has written its final arrays after `job.run`.
    assert arrays == {Path(path).name: data for path, data in output if "final_" not in path}
    assert len(arrays) == 6 * RANK_COUNT
    source = StoredJob("store", "source", None).open_checkpoint()
    for rank in range(RANK_COUNT):
        path = os.path.join(IMPORT_DIRECTORY, STATE_NAME.format(rank=rank))
        assert files[os.fsencode(path)] == source.read_state(rank)
    return files


def interrupt_import(monkeypatch, settings):
    def fail_upload(*arguments):
        raise StoreError("injected")

    with monkeypatch.context() as patch, pytest.raises(StoreError, match="injected"):
        patch.setattr(CheckpointStore, "upload_piece", fail_upload)
        prepare_job(settings)


def test_import_resumes_after_a_failure_of_any_write(store_path, monkeypatch, expected):
    source_files = read_files(store_path / "source")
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
        assert read_imported_files() == expected

    assert write_count > 2 * RANK_COUNT
    assert read_files(store_path / "source") == source_files


def test_node_takes_over_from_a_dead_node(monkeypatch, expected):
    settings = create_settings()
    interrupt_import(monkeypatch, settings)
    store = open_store("store", "new")
    job = CommitLog(store).read_job()
    assert store.list_keys("imports")
    with ThreadPoolExecutor(3) as executor:
        futures = [
            executor.submit(import_origin, settings.node, store, job, lease_seconds=1.0)
            for _ in range(3)
        ]
    assert [future.result() for future in futures] == [6] * 3
    assert read_imported_files() == expected


def test_interruption_ends_the_import_before_its_record(monkeypatch):
    settings = create_settings()
    interrupt_import(monkeypatch, settings)
    log = CommitLog(store := open_store("store", "new"))
    interrupt = Mock(side_effect=[None, None, *[InterruptedError] * 100])
    with pytest.raises(InterruptedError):
        import_origin(
            settings.node, store, log.read_job(), lease_seconds=0, check_interruption=interrupt
        )
    assert log.read(1) is None


def call_before_first_copy(monkeypatch, import_class, function):
    """Return a list that receives one item for each attempt to copy a checkpoint."""
    copy_checkpoint, attempts = import_class.copy_checkpoint, []

    def call_and_copy(self, *arguments):
        attempts.append(self)
        if len(attempts) == 1:
            function()
        return copy_checkpoint(self, *arguments)

    monkeypatch.setattr(import_class, "copy_checkpoint", call_and_copy)
    return attempts


def test_running_source_retires_the_checkpoint_during_the_import(job, monkeypatch, store_path):
    gated.start_gated(job, 1, 1, "--spares", 0, *gated.RARE_CHECKPOINTS, *gated.GATED_STENCIL)
    (store_path / "running").symlink_to(job.store_path / "job")
    monkeypatch.setenv("HOME", str(job.root / "home"))
    job.wait_for_step(3)
    source = StoredJob("store", "running", None)

    def save_boundary():
        job.run_command("checkpoint")
        return source.list_existing_commits()

    def retire_checkpoints():
        retired_step = source.list_existing_commits()[0].step
        job.wait_until(
            lambda: min((item.step for item in save_boundary()), default=0) > retired_step,
            "the deletion of the checkpoint",
        )

    step = job.wait_until(save_boundary, "a checkpoint at a boundary")[0].step
    attempts = call_before_first_copy(monkeypatch, CheckpointImport, retire_checkpoints)
    _, tail = prepare_job(create_settings(restart_from="running", nodes=1))
    assert len(attempts) == 2
    assert step < tail.newest_commit.step == source.list_existing_commits()[0].step


def test_released_source_retires_the_checkpoint_during_the_import(monkeypatch):
    source = open_store("store", "running", create=True)
    create_job(source, RANK_COUNT)
    commit_states(source, 10, [{"step": 10}] * RANK_COUNT)

    def retire_checkpoint():
        for step in (20, 30):
            commit_states(source, step, [{"step": step}] * RANK_COUNT)

    call_before_first_copy(monkeypatch, ReleasedImport, retire_checkpoint)
    _, tail = prepare_job(create_settings(restart_from="running", is_state_only=True))
    assert tail.newest_commit.step == 30


def test_chosen_checkpoint_is_part_of_the_origin():
    for _ in range(2):
        prepare_job(create_settings(restart_from="source@6"))
    for origin, message in [
        ("source@7", "no checkpoint of step 7"),
        ("source", "was not started with this --restart-from"),
        ("source@", "expected JOB or JOB@STEP"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            prepare_job(create_settings(restart_from=origin))


def test_earlier_kept_checkpoint_is_imported_and_no_other():
    source = open_store("store", "kept", create=True)
    create_job(source, RANK_COUNT)
    for step in (10, 20, 30, 40, 50):
        commit_states(source, step, [{"step": step}] * RANK_COUNT, keep=KeepPolicy(4))
    listing = run_command("checkpoints", "--store", "store", "--job", "kept").splitlines()
    assert [line.split()[-1] for line in listing[1:]] == [f"kept@{n}" for n in (50, 40, 30, 20)]

    for _ in range(2):
        _, tail = prepare_job(create_settings(restart_from="kept@20", is_state_only=True))
        assert tail.newest_commit.step == 20
    for origin, message in [
        ("kept@10", "only of step 20, 30, 40 and 50"),
        ("kept@30", "was not started with this --restart-from"),
        ("kept", "was not started with this --restart-from"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            prepare_job(create_settings(restart_from=origin, is_state_only=True))


def test_reduction_order_is_inherited(monkeypatch):
    def open_pairwise_job(*arguments):
        job = StoredJob(*arguments)
        job.description = replace(job.description, reduction_order="pairwise")
        return job

    monkeypatch.setattr("tideover.agent.startup.restart.StoredJob", open_pairwise_job)
    store, _ = prepare_job(create_settings())
    assert CommitLog(store).read_job().reduction_order == "pairwise"


def test_clean_keeps_what_a_restart_needs(expected):
    source = open_store("store", "source")
    for _ in range(2):
        run_command("clean", "--store", "store", "--job", "source")
    prepare_job(create_settings())
    assert read_imported_files() == expected

    for key in source.list_keys("checkpoints"):
        if key.endswith("1-1.piece"):
            source.put(key, bytes(128))
    with pytest.raises(CorruptDataError, match="step 6 of the job 'source' is corrupt"):
        prepare_job(create_settings(job="other"))
    run_command("clean", "--store", "store", "--job", "source", "--final-state")
    assert source.list_keys("chunks") == []
    with pytest.raises(ConfigurationError, match=r"step 6 .* was deleted"):
        prepare_job(create_settings(job="third"))


def test_refusals_change_nothing_even_with_fresh(store_path):
    prepare_job(create_settings())
    create_job(open_store("store", "empty", create=True), RANK_COUNT)
    prepare_job(create_settings(job="plain", restart_from=None))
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
        prepare_job(create_settings(job="plain"))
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
    tail = log.append(
        tail.with_commit(replace(tail.newest_commit, checkpoint_id="1-0-1", step=7, cut_number=9))
    )
    log.append(tail.with_outcome(Outcome("stopped")))
    assert_refused(original)
    assert register_job(store, corrected) == corrected
