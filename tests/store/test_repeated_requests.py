"""The file server executes each write once, and a command outlasts an outage of the store."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from tests.harness.loopback_s3 import LoopbackServer, RemoteBucket, create_error
from tests.harness.operations import start_file_server
from tideover.store.file_server.replies import RETENTION_SECONDS, Reply, ReplyLog
from tideover.store.location import open_store


class RecordingProxy:
    def __init__(self, job):
        self.server, self.requests = RemoteBucket(start_file_server(job)), []
        self.failure_count = 0

    def handle_request(self, request):
        self.requests.append(request)
        if self.failure_count:
            self.failure_count -= 1
            return create_error(503, "ServiceUnavailable")
        return self.server.send_request(request)


@pytest.fixture
def proxy(job):
    proxy = RecordingProxy(job)
    with closing(LoopbackServer(proxy.handle_request)) as server:
        proxy.url, token = server.url, job.environment["TIDEOVER_TOKEN"]
        proxy.store = open_store(server.url, "job", token, create=True, has_long_timeouts=True)
        yield proxy


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    "write",
    [
        pytest.param(lambda store: store.put("file", b"old"), id="put"),
        pytest.param(lambda store: store.delete("file"), id="delete"),
        pytest.param(lambda store: store.put_stream("file", [bytes(40 << 20)]), id="multipart"),
        pytest.param(lambda store: store.put_guarded("file", [b"old"], lambda: True), id="guarded"),
    ],
)
def test_repeated_write_changes_nothing(job, proxy, write, is_restarted):
    write(proxy.store)
    old_requests = proxy.requests.copy()
    proxy.store.put("file", b"new")
    if is_restarted:
        job.kill_processes()
        job.store_location = job.root / "store"
        proxy.server = RemoteBucket(start_file_server(job))
    assert all(proxy.server.send_request(request).status < 300 for request in old_requests)
    assert proxy.store.get("file") == b"new"


def test_repeated_create_that_failed_creates_nothing(proxy):
    proxy.store.put("file", b"first")
    assert proxy.store.create("file", b"second") == b"first"
    proxy.store.delete("file")
    for request in [item for item in proxy.requests if item.method == "PUT"]:
        proxy.server.send_request(request)
    assert proxy.store.get("file") is None


def test_equal_writes_are_all_executed(proxy):
    def write_alternately(key):
        for data in itertools.islice(itertools.cycle([b"a", b"b", None]), 30):
            proxy.store.put(key, data) if data else proxy.store.delete(key)
            assert proxy.store.get(key) == data

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_alternately, "abcd"))
    nonces = [request.headers["x-amz-security-token"] for request in proxy.requests]
    assert len(set(nonces)) == len(nonces)


def test_expired_replies_are_deleted(tmp_path):
    log, reloaded_log = ReplyLog(tmp_path), ReplyLog(tmp_path)
    log.add_reply(Reply("old", time.time() - RETENTION_SECONDS - 1, 200, {}, ""))
    log.add_reply(Reply("new", time.time(), 200, {}, ""))
    log.delete_expired_replies()
    reloaded_log.load_replies()
    for item in (log, reloaded_log):
        assert item.get_reply("old") is None and item.get_reply("new")


def test_command_retries_beyond_a_fixed_count_once_the_store_has_answered(proxy):
    proxy.failure_count = 12
    proxy.store.put("file", b"data")
    assert not proxy.failure_count and proxy.store.get("file") == b"data"
