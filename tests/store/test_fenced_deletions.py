"""OPS-106, OPS-212, OPS-216: a deletion changes no later job, and no other job."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from typer.testing import CliRunner

from tests.store.servers import TOKEN
from tideover.cli.main import app
from tideover.errors import ConfigurationError
from tideover.launcher.deletion import discard_job
from tideover.protocol.records import FORMAT_VERSION, JobDescription, Outcome, Record
from tideover.store import deletions
from tideover.store.bucket import deletions as bucket_deletions
from tideover.store.bucket.sdk import SdkClient
from tideover.store.commit_log import JOB_KEY, CommitLog
from tideover.store.location import open_store
from tideover.store.staging import StagedDeletion

TIMEOUT_SECONDS = 120
KEYS = ("chunks/a", "claims/b", "events/c", "output/year/field", "status.json")


@pytest.fixture(params=["directory", "file_server", "minio"])
def location(request, tmp_path, monkeypatch):
    monkeypatch.setattr(bucket_deletions, "LIFETIMES_SECONDS", (1, 10, 1000))
    monkeypatch.setenv("TIDEOVER_TOKEN", TOKEN)
    if request.param == "directory":
        return str(tmp_path / "store")
    server = request.getfixturevalue(request.param)
    return server.url if request.param == "file_server" else f"s3://bucket/{uuid.uuid4().hex}"


def create_finished_job(location, name="job"):
    """All jobs have equal objects, so no ETag tells them apart."""
    store = open_store(location, name, TOKEN, create=True)
    log = CommitLog(store)
    job = JobDescription(
        format_version=FORMAT_VERSION,
        job_id=uuid.uuid4().hex,
        group_count=1,
        group_size=1,
        identity={},
    )
    log.append(log.append(Record(index=0, kind="job", job=job)).with_outcome(Outcome("finished")))
    for key in KEYS:
        store.put(key, b"equal")
    return store


def read_objects(store):
    return {key: store.get(key) for key in store.list_keys("")}


class Suspension:
    """Suspends the first selected call of a function, after all checks that precede it."""

    def __init__(self, monkeypatch):
        self._monkeypatch = monkeypatch
        self.has_started, self.may_continue = threading.Event(), threading.Event()

    def patch(self, owner, name, is_selected):
        function = getattr(owner, name)

        def wait_and_call(*arguments, **options):
            if not self.has_started.is_set() and is_selected(*arguments, **options):
                self.has_started.set()
                assert self.may_continue.wait(TIMEOUT_SECONDS)
            return function(*arguments, **options)

        self._monkeypatch.setattr(owner, name, wait_and_call)

    def patch_deletion(self, key):
        self.patch(StagedDeletion, "delete_file", lambda _, path: str(path).endswith(key))
        self.patch(
            SdkClient,
            "call",
            lambda _, name, **options: name == "delete_object" and options["Key"].endswith(key),
        )


def assert_next_job_is_unchanged(location, suspension, delete):
    with ThreadPoolExecutor(1) as executor:
        try:
            result = executor.submit(delete)
            assert suspension.has_started.wait(TIMEOUT_SECONDS)
            discard_job(open_store(location, "job", TOKEN))
            store = create_finished_job(location)
            expected = read_objects(store)
        finally:
            suspension.may_continue.set()
        with pytest.raises(ConfigurationError, match="another was started"):
            result.result()
    assert read_objects(store) == expected


@pytest.mark.parametrize("key", ["output/year/field", "status.json", JOB_KEY])
def test_suspended_deletion_of_a_job_spares_the_next_job(location, monkeypatch, key):
    store, suspension = create_finished_job(location), Suspension(monkeypatch)
    suspension.patch_deletion(key)
    assert_next_job_is_unchanged(location, suspension, lambda: discard_job(store))


def test_suspended_deletion_does_not_mark_the_next_job(location, monkeypatch):
    store, suspension = create_finished_job(location), Suspension(monkeypatch)
    put_guarded = store.put_guarded

    def put_after_suspension(key, parts, guard):
        is_current = guard()
        suspension.has_started.set()
        assert suspension.may_continue.wait(TIMEOUT_SECONDS)
        return is_current

    monkeypatch.setattr(
        store,
        "put_guarded",
        lambda *call: put_guarded(*call[:2], lambda: put_after_suspension(*call)),
    )
    assert_next_job_is_unchanged(location, suspension, lambda: discard_job(store))


@pytest.mark.parametrize("key", ["chunks/a", "claims/b"])
def test_suspended_clean_spares_the_next_job(location, monkeypatch, key):
    create_finished_job(location)
    suspension = Suspension(monkeypatch)
    suspension.patch_deletion(key)
    arguments = ["clean", "--store", location, "--job", "job", "--final-state"]
    assert_next_job_is_unchanged(
        location, suspension, lambda: CliRunner().invoke(app, arguments, catch_exceptions=False)
    )


def test_deletion_continues_after_a_fence_that_starts_no_job(location, monkeypatch):
    store, check_job_id, calls = create_finished_job(location), deletions.check_job_id, []

    def check_and_fence(checked_store, job_id):
        check_job_id(checked_store, job_id)
        if not calls:
            calls.append(job_id)
            checked_store.fence_deletions()

    monkeypatch.setattr(deletions, "check_job_id", check_and_fence)
    discard_job(store)
    assert calls
    assert store.list_keys("") == store.list_incomplete_writes() == []


def test_job_with_another_job_in_its_directory_is_not_deleted(location):
    store, other = create_finished_job(location), create_finished_job(location, "other")
    store.put("output/tideover-store/other/job.json", other.get(JOB_KEY))
    expected = read_objects(store)
    with pytest.raises(ConfigurationError, match="another job in 'output/tideover-store/other/'"):
        discard_job(store)
    assert read_objects(store) == expected
    store.put("output/tideover-store/other/job.json", b'{"job": "an output of the program"}')
    discard_job(store)
    assert store.list_keys("") == []
