"""What only a real S3 service shows. The store contract runs against it too."""

import http.client
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.store.minio import BUCKET
from tideover.store.base import RejectedRequestError
from tideover.store.location import open_store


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
