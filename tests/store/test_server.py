import asyncio
import hashlib
import http.client
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.store.servers import TOKEN, ScriptedServer, ServerThread
from tideover.errors import ConfigurationError, StoreError
from tideover.store import directory
from tideover.store.base import RejectedRequestError
from tideover.store.file_server import requests as server_requests
from tideover.store.file_server import server
from tideover.store.file_server.storage import Bucket, MultipartUpload, RequestError
from tideover.store.keys import STAGING_DIRECTORY_NAME, InvalidKeyError
from tideover.store.location import open_store
from tideover.store.s3_settings import PART_SIZE
from tideover.store.throttle import FairThrottle


def send_request(port, method, target, headers, body=b""):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    try:
        connection.request(method, target, body, headers)
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


def list_staged_files(file_server):
    return list((file_server.directory / "job" / STAGING_DIRECTORY_NAME).iterdir())


@pytest.fixture
def signed_headers():
    """The headers of the client's request that writes b"data" to job/a."""
    with ScriptedServer([(200, b"")]) as recorder:
        open_store(recorder.url, "job", TOKEN).put("a", b"data")
    return dict(recorder.requests[0].headers)


def test_url_and_directory_are_the_same_store(file_server):
    remote_store = file_server.open_store()
    local_store = open_store(str(file_server.directory), "job")
    remote_store.put("output/a b", b"remote")
    assert (file_server.directory / "job/output/a b").read_bytes() == b"remote"
    assert local_store.create("log/0", b"local") == remote_store.create("log/0", b"remote")
    assert remote_store.list_keys("") == local_store.list_keys("") == ["log/0", "output/a b"]
    assert file_server.open_store("other").list_keys("") == []
    for writer, successor in [(remote_store, local_store), (local_store, remote_store)]:
        assert not writer.put_guarded("a", [b"1"], lambda s=successor: not s.fence_guarded_writes())
    assert list_staged_files(file_server) == []


def test_wrong_token_is_rejected(file_server):
    file_server.open_store().put("a", b"1")
    store = open_store(file_server.url, "job", "wrong-token")
    for operation in [
        store.get,
        store.get_size,
        store.list_keys,
        store.list_directories,
        store.delete,
        lambda key: store.create(key, b"2"),
        lambda key: store.put(key, bytes(PART_SIZE)),
        lambda key: store.create_root(),
    ]:
        with pytest.raises(RejectedRequestError, match=r"different token.*TIDEOVER_TOKEN"):
            operation("a")
    with pytest.raises(ConfigurationError, match="different token"):
        open_store(file_server.url, "job", "wrong-token", create=True)
    assert file_server.open_store().get("a") == b"1"


@pytest.mark.parametrize("headers", [{}, {"Authorization": "Bearer test-token"}])
def test_unsigned_request_is_rejected(file_server, headers):
    file_server.open_store().put("a", b"1")
    assert send_request(file_server.port, "GET", "/job/a", headers)[0] == 403


def test_signature_covers_the_method_key_and_body(file_server, signed_headers):
    store = file_server.open_store()
    for method, target, body, expected_status in [
        ("DELETE", "/job/a", b"data", 403),
        ("PUT", "/job/b", b"data", 403),
        ("PUT", "/job/a?uploadId=1", b"data", 403),
        ("PUT", "/job/a", b"DATA", 400),
    ]:
        status, _ = send_request(file_server.port, method, target, signed_headers, body)
        assert status == expected_status
    assert store.list_keys("") == list_staged_files(file_server) == []
    assert send_request(file_server.port, "PUT", "/job/a", signed_headers, b"data")[0] == 200
    assert store.get("a") == b"data"


def test_old_signature_is_rejected(file_server, signed_headers, monkeypatch):
    later_time = time.time() + 3600
    monkeypatch.setattr(server_requests.time, "time", lambda: later_time)
    status, body = send_request(file_server.port, "PUT", "/job/a", signed_headers, b"data")
    assert status == 403
    assert b"clocks" in body


@pytest.mark.parametrize(
    "target",
    [
        "/../outside",
        "/%2e%2e/outside",
        "/job/../../outside",
        "/job/..%2f..%2foutside",
        "/job//outside",
        "/job/%ff",
        "/job/link/outside",
        "/linked-job/outside",
        f"/job/{STAGING_DIRECTORY_NAME}/../../../outside",
    ],
)
def test_authenticated_request_cannot_leave_the_directory(
    file_server, tmp_path, monkeypatch, target
):
    file_server.open_store()
    (tmp_path / "outside").write_bytes(b"private")
    (file_server.directory / "job/link").symlink_to(tmp_path)
    (file_server.directory / "linked-job").symlink_to(tmp_path)
    monkeypatch.setattr(server_requests, "verify_signature", lambda *_: None)
    headers = {"x-amz-content-sha256": hashlib.sha256(b"").hexdigest()}
    for method in ["GET", "PUT", "DELETE"]:
        assert send_request(file_server.port, method, target, headers)[0] == 400
    for query in ["prefix=../../", "prefix=link/"]:
        assert send_request(file_server.port, "GET", f"/job?list-type=2&{query}", {})[0] == 400
    copy_headers = {"x-amz-copy-source": target}
    assert send_request(file_server.port, "PUT", "/job/a", copy_headers)[0] in (400, 501)
    assert (tmp_path / "outside").read_bytes() == b"private"


def test_key_conflict_is_reported_as_permanent(file_server):
    store = file_server.open_store()
    store.put("a/b", b"1")
    with pytest.raises(InvalidKeyError, match="is a directory"):
        store.put("a", b"1")


@pytest.mark.parametrize("page_size", [1, 2, 3])
def test_listings_are_paged(file_server, monkeypatch, page_size):
    monkeypatch.setattr(server_requests, "LIST_PAGE_SIZE", page_size)
    store = file_server.open_store()
    keys = ["a b ", "a-b/c", "a.txt", "a/b/c", "a/b/d", "a/c", "b", "é/%41+"]
    for key in keys:
        store.put(key, b"1")
    assert store.list_keys("") == keys
    assert store.list_directories("") == ["a", "a-b", "é"]


def test_outage_is_an_error_and_ends(file_server):
    store = file_server.open_store()
    store.put("a", b"1")
    file_server.server.is_available = False
    operations = [store.get, store.get_size, store.list_keys, lambda key: store.create(key, b"2")]
    with ThreadPoolExecutor() as executor:
        for future in [executor.submit(operation, "a") for operation in operations]:
            with pytest.raises(StoreError, match="unavailable"):
                future.result()
    file_server.server.is_available = True
    assert store.get("a") == b"1"


@pytest.mark.parametrize("direction", ["upload", "download"])
def test_outage_interrupts_a_running_transfer(file_server, monkeypatch, direction):
    async def start_outage(*_):
        file_server.server.is_available = False

    store = file_server.open_store()
    store.put("a", bytes(2_000_000))
    monkeypatch.setattr(FairThrottle, "consume", start_outage)
    with pytest.raises(StoreError):
        store.put("a", bytes(3_000_000)) if direction == "upload" else store.get("a")
    assert (file_server.directory / "job/a").stat().st_size == 2_000_000


@pytest.mark.parametrize(("key", "has_priority"), [("log/job/1.json", True), ("piece", False)])
def test_large_commit_record_has_priority(file_server, monkeypatch, key, has_priority):
    priorities = set()

    async def record_priority(_throttle, _byte_count, is_small):
        priorities.add(is_small)

    store = file_server.open_store()
    monkeypatch.setattr(FairThrottle, "consume", record_priority)
    assert store.create(key, bytes(240_000)) == store.get(key)
    assert priorities == {has_priority}


def test_transfers_in_both_directions_are_throttled(tmp_path):
    with ServerThread(tmp_path, 100e6) as file_server:
        store = file_server.open_store()
        file_server.server.bandwidth_factor = 0.1
        start_time = time.monotonic()
        store.put("a", bytes(2_000_000))
        assert store.get("a") == bytes(2_000_000)
        # Only a lower bound, which holds on any machine: 0.4 s less the burst.
        assert time.monotonic() - start_time >= 0.35


def test_client_continues_after_a_restart(file_server):
    store = file_server.open_store()
    store.put("a", b"1")
    file_server.run_coroutine(file_server.server.stop())
    file_server.run_coroutine(file_server.server.start("127.0.0.1", file_server.port))
    assert store.get("a") == b"1"


def test_port_in_use_is_a_configuration_error(file_server, tmp_path):
    with pytest.raises(ConfigurationError, match=f"cannot listen on 127.0.0.1:{file_server.port}"):
        asyncio.run(server.FileServer(tmp_path, TOKEN).start("127.0.0.1", file_server.port))


def test_failed_multipart_upload_leaves_no_file(file_server):
    def generate_parts():
        yield bytes(PART_SIZE + 1)
        raise ValueError("source failed")

    with pytest.raises(ValueError, match="source failed"):
        file_server.open_store().put_stream("a", generate_parts())
    assert list_staged_files(file_server) == []


def test_idle_multipart_upload_expires(tmp_path, monkeypatch):
    def generate_parts():
        yield bytes(PART_SIZE)
        while list_staged_files(file_server):
            time.sleep(0.01)

    monkeypatch.setattr(server, "_EXPIRY_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(server, "_UPLOAD_IDLE_SECONDS", 0)
    with ServerThread(tmp_path) as file_server:
        store = file_server.open_store()
        with pytest.raises(StoreError):
            store.put_stream("a", generate_parts())
        assert store.get("a") is None


def test_only_the_newest_request_for_a_part_writes(tmp_path):
    bucket = Bucket(tmp_path, "job")
    bucket.create_root()
    upload = MultipartUpload(bucket, "a")
    stale_writer, writer = upload.open_part(1, 3), upload.open_part(1, 3)
    writer.write([b"new"])
    with pytest.raises(RequestError, match="superseded"):
        stale_writer.write([b"old"])
    stale_writer.file.close()
    with pytest.raises(RequestError, match="expected parts 1 to 1"):
        upload.complete(1)
    writer.finish(hashlib.sha256(b"new").hexdigest())
    with pytest.raises(RequestError, match="expected parts 1 to 2"):
        upload.complete(2)
    upload.complete(1)
    assert bucket.store.get("a") == b"new"


@pytest.mark.parametrize("method", ["create", "put", "put_guarded"])
def test_readers_see_an_object_only_once_it_is_durable(file_server, monkeypatch, method):
    store, is_syncing, may_sync = file_server.open_store(), threading.Event(), threading.Event()

    def sync_slowly(path):
        if path.name == "a":
            is_syncing.set()
            may_sync.wait()

    monkeypatch.setattr(directory, "sync_path", sync_slowly)
    arguments = ([b"1"], lambda: True) if method == "put_guarded" else (b"1",)
    with ThreadPoolExecutor() as executor:
        try:
            executor.submit(getattr(store, method), "a/b", *arguments)
            assert is_syncing.wait(60)
            reads = [executor.submit(store.get, "a/b"), executor.submit(store.list_keys, "a")]
            assert store.get("a/other") is None
            assert not wait(reads, timeout=0.1).done
        finally:
            may_sync.set()
    assert [read.result() for read in reads] == [b"1", ["a/b"]]
