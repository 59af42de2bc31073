"""STORE-24. MinIO denies a write if a deletion removes its empty directory at that time."""

import pytest

from tests.harness.loopback_s3 import LoopbackServer, MemoryBucket, create_error
from tideover.store.base import RejectedRequestError
from tideover.store.s3_settings import PART_SIZE, SMALL_OBJECT_SIZE

pytestmark = pytest.mark.parametrize(
    ("method", "size"),
    [
        ("put", 1),
        ("put", SMALL_OBJECT_SIZE + 1),
        ("put", PART_SIZE + 1),
        ("create", 1),
        ("put_guarded", 1),
    ],
)


def write_object(store, method, data):
    if method == "put_guarded":
        assert store.put_guarded("a/b", [data], lambda: True)
    else:
        getattr(store, method)("a/b", data)


@pytest.fixture
def server():
    server = LoopbackServer(None)
    yield server
    server.close()


def test_write_succeeds_after_one_denial_of_each_request(open_bucket, server, method, size):
    bucket, denied_targets = MemoryBucket(), set()

    def deny_once(request):
        if request.method in ("PUT", "POST") and request.target not in denied_targets:
            denied_targets.add(request.target)
            return create_error(403, "AccessDenied")
        return bucket.send_request(request)

    server.handle_request = deny_once
    store, data = open_bucket(server), b"1" * size
    write_object(store, method, data)
    assert denied_targets
    assert store.get("a/b") == data


def test_permanent_denial_is_a_rejection(open_bucket, server, method, size):
    server.handle_request = lambda request: create_error(403, "AccessDenied")
    with pytest.raises(RejectedRequestError, match="bucket's policy"):
        write_object(open_bucket(server), method, b"1" * size)
