"""The client's handling of S3's replies, and of AWS_* variables."""

import dataclasses

import pytest

from tests.store.servers import TOKEN, ScriptedServer, create_error_response
from tideover.errors import StoreError
from tideover.store import s3
from tideover.store.base import RejectedRequestError
from tideover.store.location import open_store

CONFLICT = create_error_response(409, "ConditionalRequestConflict")
EXISTS = create_error_response(412, "PreconditionFailed")
NO_SUCH_KEY = create_error_response(404, "NoSuchKey")
DELETED = (204, b"")
INTERNAL_ERROR = create_error_response(500, "InternalError")


@pytest.mark.parametrize(
    ("responses", "expected_data"),
    [
        ([(200, b"")], b"mine"),
        ([EXISTS, (200, b"theirs")], b"theirs"),
        ([CONFLICT, NO_SUCH_KEY, (200, b"")], b"mine"),
        ([CONFLICT, NO_SUCH_KEY, EXISTS, (200, b"theirs")], b"theirs"),
        ([INTERNAL_ERROR, EXISTS, (200, b"mine")], b"mine"),
    ],
)
def test_create_returns_what_the_key_holds(open_bucket, responses, expected_data):
    with ScriptedServer(responses) as server:
        assert open_bucket(server).create("log/0", b"mine") == expected_data
    assert server.responses == []
    assert {request.path for request in server.requests} == {"/bucket/some/prefix/job/log/0"}
    for request in server.requests:
        assert request.headers["If-None-Match"] == ("*" if request.command == "PUT" else None)


def test_endless_conflicts_are_an_error(open_bucket, monkeypatch):
    monkeypatch.setattr(s3, "_CONFLICT_DELAYS_SECONDS", [0, 0])
    with (
        ScriptedServer([CONFLICT, NO_SUCH_KEY] * 2) as server,
        pytest.raises(StoreError, match="concurrent writes"),
    ):
        open_bucket(server).create("a", b"1")


@pytest.mark.parametrize("method", ["get", "get_size", "list_keys"])
@pytest.mark.parametrize("response", [create_error_response(404, "NoSuchBucket"), (404, b"<html>")])
def test_missing_bucket_does_not_look_empty(open_bucket, method, response):
    with ScriptedServer([response]) as server, pytest.raises(StoreError, match="s3://bucket"):
        getattr(open_bucket(server), method)("a")


@pytest.mark.parametrize(
    ("status", "code", "hint"),
    [
        (403, "InvalidAccessKeyId", "credentials"),
        (400, "ExpiredToken", "credentials"),
        (400, "AuthorizationHeaderMalformed", "AWS_REGION"),
        (301, "PermanentRedirect", "AWS_REGION"),
        (404, "NoSuchBucket", "--store"),
    ],
)
def test_rejection_names_the_correction(open_bucket, status, code, hint):
    with (
        ScriptedServer([create_error_response(status, code)]) as server,
        pytest.raises(RejectedRequestError, match=hint),
    ):
        open_bucket(server).get("a")


def test_retries_are_bounded_and_an_outage_is_no_rejection(open_bucket):
    with (
        ScriptedServer([create_error_response(503, "SlowDown")] * 10) as server,
        pytest.raises(StoreError) as caught,
    ):
        open_bucket(server).get("a")
    assert type(caught.value) is StoreError
    assert len(server.requests) <= 4


@pytest.mark.parametrize(
    "responses",
    [[(200, b""), (200, b""), DELETED], [create_error_response(501, "NotImplemented")] * 4],
    ids=["ignored", "unsupported"],
)
def test_service_without_atomic_create_is_refused(open_bucket, responses):
    with (
        ScriptedServer(responses) as server,
        pytest.raises(RejectedRequestError, match="no atomic create"),
    ):
        open_bucket(server).check_access()


def test_silent_server_times_out(open_bucket, monkeypatch):
    limits = dataclasses.replace(s3.SMALL_LIMITS, read_timeout_seconds=0.2, retry_count=0)
    monkeypatch.setattr(s3, "SMALL_LIMITS", limits)
    with ScriptedServer([None, None]) as server, pytest.raises(StoreError, match="TimedOut"):
        open_bucket(server).create("a", b"1")


def test_file_server_client_ignores_variables_for_other_services(monkeypatch):
    with ScriptedServer([]) as other_server, ScriptedServer([(200, b"1")]) as server:
        for name in ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "HTTP_PROXY", "http_proxy"]:
            monkeypatch.setenv(name, other_server.url)
        for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"]:
            monkeypatch.setenv(name, "other-service")
        for name in ["NO_PROXY", "no_proxy"]:
            monkeypatch.delenv(name, raising=False)
        assert open_store(server.url, "job", TOKEN).get("a") == b"1"
    assert other_server.requests == []
    assert server.requests[0].path == "/job/a"
    assert "other-service" not in str(server.requests[0].headers)
    assert TOKEN not in str(server.requests[0].headers)


def test_long_timeouts_outlast_a_busy_server(open_bucket, monkeypatch):
    limits = dataclasses.replace(s3.LONG_LIMITS, read_timeout_seconds=0.5)
    monkeypatch.setattr(s3, "LONG_LIMITS", limits)
    successes = [(200, b"1")] * 4  # The client misses one that a stall delays.
    with ScriptedServer(
        [None, *[create_error_response(503, "SlowDown")] * 4, *successes]
    ) as server:
        store = open_bucket(server)
        store.has_long_timeouts = True
        assert store.get("a") == b"1"


@pytest.mark.parametrize("status", [301, 302, 307])
def test_endless_redirect_is_a_store_error(open_bucket, status):
    with ScriptedServer([(status, b"")] * 5000) as server, pytest.raises(StoreError):
        open_bucket(server).list_keys("a")
    assert len(server.requests) < 50
