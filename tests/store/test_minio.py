"""What only a real S3 service shows. The store contract runs against it too."""

import http.client
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

import botocore.session
import pytest

from tests.store.minio import BUCKET
from tideover.launcher.preparation import discard_job
from tideover.store.base import RejectedRequestError
from tideover.store.bucket.sdk import RequestFailure, SdkClient
from tideover.store.checkpoints import CheckpointStore
from tideover.store.location import open_store
from tideover.store.s3_settings import PART_SIZE


@pytest.fixture
def job_name():
    return uuid.uuid4().hex


def test_listing_and_deletion_span_pages(minio, job_name):
    store = open_store(f"s3://{BUCKET}", job_name)
    names = [f"{index:04d}" for index in range(1005)]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda name: store.put(f"a/{name}/b", b"1"), names))
    assert store.list_keys("a") == [f"a/{name}/b" for name in names]
    assert store.list_directories("a") == names
    store.delete_prefix("a")
    assert store.list_keys("") == []


def test_objects_are_private(minio, job_name):
    open_store(f"s3://{BUCKET}", job_name).put("piece", b"1")
    connection = http.client.HTTPConnection(minio.url.removeprefix("http://"))
    connection.request("GET", f"/{BUCKET}/{job_name}/piece")
    assert connection.getresponse().status == 403
    connection.close()


def test_wrong_secret_and_missing_bucket_are_rejections(minio, job_name, monkeypatch):
    with pytest.raises(RejectedRequestError, match="bucket does not exist"):
        open_store("s3://missing", job_name).get("job.json")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
    with pytest.raises(RejectedRequestError, match="credentials"):
        open_store(f"s3://{BUCKET}", job_name).get("job.json")


@pytest.fixture
def versioned_bucket(minio):
    """Return a bucket's name, and an independent client."""
    client = botocore.session.Session().create_client("s3", endpoint_url=minio.url)
    client.create_bucket(Bucket=(name := uuid.uuid4().hex))
    client.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
    return name, client


def list_versions(name, client):
    reply = client.list_object_versions(Bucket=name)
    items = reply.get("Versions", []) + reply.get("DeleteMarkers", [])
    return sorted(item["Key"] for item in items)


def test_versioned_bucket_keeps_only_what_is_current(versioned_bucket):
    name, client = versioned_bucket
    for _ in range(2):
        client.put_object(Bucket=name, Key="job-2/status.json", Body=b"another job")
    writers = [open_store(f"s3://{name}", "job") for _ in range(2)]
    for index, store in enumerate(writers):
        for data in (b"old", bytes(PART_SIZE), b"%d" % index):
            for key in ("status.json", "heartbeats/a", "heartbeats/ab", "checkpoints/1/a"):
                store.put(key, data)
            assert store.put_guarded("output/a", [data], lambda: True)
    store.create("checkpoints/1/b", b"1")
    open_store(f"s3://{name}", "job").delete("heartbeats/a")
    open_store(f"s3://{name}", "job").delete_prefix("checkpoints/1")

    keys = ["heartbeats/ab", "output/a", "status.json"]
    assert [store.get(key) for key in keys] == [b"1"] * 3
    assert list_versions(name, client) == ["job-2/status.json"] * 2 + [f"job/{k}" for k in keys]


def test_next_retirement_frees_what_a_throttled_one_left(versioned_bucket, monkeypatch, caplog):
    name, client = versioned_bucket
    store = open_store(f"s3://{name}", "job")
    keys = [f"checkpoints/id/1-0-{step}/0/0" for step in (1, 2)]
    for key in keys:
        store.put(key, b"1")

    call = SdkClient.call

    def throttle(sdk_client, operation, **parameters):
        if operation == "list_objects_v2":
            return call(sdk_client, operation, **parameters)
        raise RequestFailure("SlowDown", 503, "SlowDown")

    with monkeypatch.context() as throttling:
        throttling.setattr(SdkClient, "call", throttle)
        CheckpointStore(store, "id").delete_others(["1-0-2"], (1, 0, 2))
    assert len(list_versions(name, client)) == 3
    assert "The next flush" in caplog.text and "Allow" not in caplog.text
    CheckpointStore(open_store(f"s3://{name}", "job"), "id").delete_others(["1-0-2"], (1, 0, 2))
    assert list_versions(name, client) == [f"job/{keys[1]}"]


def test_upload_of_a_killed_writer_leaves_no_bytes_after_a_cleanup(versioned_bucket):
    name, client = versioned_bucket
    code = (
        "import os, sys, tideover.store.location as location\n"
        "def generate_parts():\n"
        f"    yield from [bytes({PART_SIZE})] * 5\n"
        "    os._exit(0)\n"
        "location.open_store(sys.argv[1], 'job').put_stream('checkpoints/a', generate_parts())"
    )
    subprocess.run([sys.executable, "-c", code, f"s3://{name}"], check=True)
    location = {"Bucket": name, "Prefix": "job/checkpoints/a"}
    assert len(client.list_multipart_uploads(**location)["Uploads"]) == 1

    discard_job(open_store(f"s3://{name}", "job"))
    assert "Uploads" not in client.list_multipart_uploads(**location)
    assert list_versions(name, client) == []


def test_deletion_frees_versions_after_versioning_is_suspended(versioned_bucket):
    name, client = versioned_bucket
    open_store(f"s3://{name}", "job").put("output/a", b"1")
    client.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Suspended"})
    open_store(f"s3://{name}", "job").delete_prefix("")
    assert list_versions(name, client) == []
