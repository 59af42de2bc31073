"""One launcher per job, on one machine and across machines."""

import pytest

from tests.report.histories import write_job
from tideover.errors import ConfigurationError
from tideover.launcher import job_lock
from tideover.launcher.job_lock import JobLock, create_running_error, lock_job
from tideover.store.location import open_store


@pytest.fixture
def store(tmp_path):
    write_job(tmp_path, "job", [], None)
    return open_store(str(tmp_path), "job")


def create_lock(machine):
    return JobLock(machine, create_running_error("store", "job"))


def test_equal_locations_of_two_services_have_separate_locks(tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
    with lock_job(f"s3://bucket{tmp_path}", "job") as first_lock:
        monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:2")
        with lock_job(f"s3://bucket{tmp_path}", "job") as second_lock:
            assert second_lock is not first_lock


def test_lock_does_not_depend_on_the_environment(tmp_path, monkeypatch):
    with lock_job(str(tmp_path), "job"), lock_job(str(tmp_path), "other"):
        for name in ("TMPDIR", "XDG_RUNTIME_DIR", "HOME"):
            monkeypatch.setenv(name, str(tmp_path))
        with (
            pytest.raises(ConfigurationError, match="already running"),
            lock_job(f"{tmp_path}/", "job"),
        ):
            pass


def test_renewed_lease_excludes_another_machine_until_its_release(store, monkeypatch):
    monkeypatch.setattr(job_lock, "RENEWAL_SECONDS", 0.2)
    monkeypatch.setattr(job_lock, "LEASE_SECONDS", 3600)
    holder = create_lock("first")
    holder.hold_lease(store)
    with pytest.raises(ConfigurationError, match="already running"):
        create_lock("second").take_lease(store)
    monkeypatch.setattr(job_lock, "RENEWAL_SECONDS", 60)
    holder.release_lease()
    assert create_lock("second").take_lease(store)


@pytest.mark.parametrize(("machine", "lease_seconds"), [("first", 3600), ("second", 0.1)])
def test_lease_of_a_killed_launcher_is_taken(store, monkeypatch, machine, lease_seconds):
    monkeypatch.setattr(job_lock, "LEASE_SECONDS", lease_seconds)
    key = create_lock("first").take_lease(store)
    assert create_lock(machine).take_lease(store) > key
