"""Uploads to a bucket that is slow to complete them, throttles them or stalls."""

import dataclasses
import random
from collections import Counter

import pytest
from botocore.retries.bucket import TokenBucket

from tests.store.mock_s3 import NO_RESPONSE
from tests.store.servers import create_error_response
from tideover.errors import StoreError
from tideover.store import s3, s3_settings
from tideover.store.bucket import sdk
from tideover.store.bucket import store as bucket_store
from tideover.store.keys import InvalidKeyError
from tideover.store.s3_settings import PART_SIZE

SLOW_DOWN = create_error_response(503, "SlowDown")


def set_upload_limits(monkeypatch, **values):
    limits = dataclasses.replace(bucket_store.UPLOAD_LIMITS, has_rate_limit=False, **values)
    monkeypatch.setattr(bucket_store, "UPLOAD_LIMITS", limits)
    monkeypatch.setattr(sdk, "_MAX_BACKOFF_SECONDS", 0.01)


@pytest.mark.parametrize(
    ("is_abortable", "initial_size", "final_size"),
    [
        *[(True, initial, final) for initial in (None, 1) for final in (None, 1)],
        (False, None, 1),
        (False, 1, None),
        (False, 1, 2),
        *[(False, size, size) for size in (0, 1, PART_SIZE, PART_SIZE + 1)],
    ],
)
def test_started_completion_does_not_replace_the_final_file(
    open_bucket, mock_s3, is_abortable, initial_size, final_size
):
    writer, successor = open_bucket(mock_s3), open_bucket(mock_s3)
    final_data = None if final_size is None else bytes(final_size)

    def publish_final_file():
        mock_s3.delay_completion = lambda: None
        successor.fence_guarded_writes()
        if final_data is None:
            successor.delete("output/a")
        else:
            successor.put("output/a", final_data)

    if initial_size is not None:
        assert writer.put_guarded("output/a", [bytes(initial_size)], lambda: True)
    mock_s3.delay_completion, mock_s3.is_completion_abortable = publish_final_file, is_abortable
    assert not writer.put_guarded("output/a", [b"stale"], lambda: True)
    assert successor.get("output/a") == final_data
    assert not mock_s3.uploads


def test_upload_that_cannot_be_aborted_stays_visible_to_the_fence(
    open_bucket, mock_s3, monkeypatch
):
    set_upload_limits(monkeypatch, retry_window_seconds=0)
    monkeypatch.setattr(bucket_store, "CLEANUP_LIMITS", bucket_store.UPLOAD_LIMITS)
    store = open_bucket(mock_s3)

    def fail_completion_and_abort(request):
        if "uploadId" in request.query and request.command != "PUT":
            return create_error_response(200 if request.command == "POST" else 500, "InternalError")

    mock_s3.intercept = fail_completion_and_abort
    with pytest.raises(StoreError, match="cannot write 'a'"):
        store.put_guarded("a", [b"1"], lambda: True)
    with pytest.raises(StoreError, match="cannot abort"):
        store.fence_guarded_writes()
    assert len(mock_s3.uploads) == 1
    mock_s3.intercept = lambda request: None
    store.fence_guarded_writes()
    assert mock_s3.uploads == mock_s3.objects == {}


@pytest.mark.parametrize(("response", "failure_count"), [(SLOW_DOWN, 10), (NO_RESPONSE, 1)])
def test_only_the_failed_part_is_repeated(
    open_bucket, mock_s3, monkeypatch, response, failure_count
):
    set_upload_limits(monkeypatch, timeout_seconds=2)
    attempts = Counter()

    def fail_second_part(request):
        attempts[number := request.query.get("partNumber")] += 1
        return response if number == "2" and attempts[number] <= failure_count else None

    mock_s3.intercept = fail_second_part
    data, store = random.Random(0).randbytes(2 * PART_SIZE + 1), open_bucket(mock_s3)
    store.put("a", data)
    assert [attempts[number] for number in "123"] == [1, failure_count + 1, 1]
    assert store.get("a") == data


def test_sustained_throttling_limits_the_rate_but_not_below_the_minimum(
    open_bucket, mock_s3, monkeypatch
):
    rates = []
    monkeypatch.setattr(TokenBucket, "acquire", lambda bucket: rates.append(bucket.max_rate))
    monkeypatch.setattr(sdk, "_MAX_BACKOFF_SECONDS", 0.01)
    mock_s3.intercept = lambda request: SLOW_DOWN if len(mock_s3.requests) <= 20 else None
    open_bucket(mock_s3).put("a", bytes(1 << 20))
    assert len(rates) == 20 and min(rates) == 25


@pytest.mark.parametrize(
    "arguments", [("get", "a"), ("put", "a", b"1"), ("create", "a", b"1"), ("delete", "a")]
)
def test_small_request_is_retried_after_a_timeout(open_bucket, mock_s3, monkeypatch, arguments):
    store = open_bucket(mock_s3)
    limits = s3.SMALL_LIMITS
    scaled_limits = s3.RequestLimits(
        limits.read_timeout_seconds / 5, limits.retry_count, limits.retry_window_seconds / 5
    )
    get_client = store._get_client
    monkeypatch.setattr(store, "_get_client", lambda _: get_client(scaled_limits))
    mock_s3.intercept = lambda request: NO_RESPONSE if len(mock_s3.requests) == 1 else None
    getattr(store, arguments[0])(*arguments[1:])
    assert mock_s3.requests[0].path == mock_s3.requests[1].path


def test_parts_grow_so_that_a_large_object_has_few_enough(open_bucket, mock_s3, monkeypatch):
    monkeypatch.setattr(s3_settings, "MAX_BUCKET_PART_COUNT", 2)
    open_bucket(mock_s3).put_stream("a", [bytes(PART_SIZE)] * 3, byte_count=3 * PART_SIZE)
    sizes = [len(request.body) for request in mock_s3.requests if "partNumber" in request.query]
    assert sorted(sizes) == [PART_SIZE, 2 * PART_SIZE]


@pytest.mark.parametrize("key", ["output/AMOC_SlowDown.nc", "output/InternalError.log"])
def test_name_of_an_error_code_is_an_ordinary_key(open_bucket, mock_s3, key):
    store = open_bucket(mock_s3)
    assert store.put_guarded(key, [b"1"], lambda: True)
    store.put(key, bytes(PART_SIZE))
    assert store.list_keys("") == [key]
    store.delete(key)
    assert mock_s3.objects == {}


def test_key_beyond_the_limit_of_s3_is_refused_without_a_request(open_bucket, mock_s3):
    store, key = open_bucket(mock_s3), "/".join(["é" * 100] * 5) + "abcd"
    with pytest.raises(InvalidKeyError, match="1025 bytes"):
        store.put(key + "e", b"1")
    assert mock_s3.requests == []
    store.put(key, b"1")
