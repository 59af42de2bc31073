"""The behaviour that every back end shares.

To include another S3 service, set STORE_TEST_S3_URL to `s3://bucket/prefix`, and the AWS_*
variables.
"""

import os
import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.store.minio import BUCKET
from tideover.errors import StoreError
from tideover.store.location import open_store
from tideover.store.s3_settings import PART_SIZE

S3_URL = os.environ.get("STORE_TEST_S3_URL")
AWS_VARIABLES = {name: value for name, value in os.environ.items() if name.startswith("AWS_")}


@pytest.fixture(params=["directory", "file_server", "minio", *(["s3"] if S3_URL else [])])
def store(request, tmp_path, monkeypatch):
    if request.param == "directory":
        yield open_store(str(tmp_path), "job", create=True)
    elif request.param == "file_server":
        yield request.getfixturevalue("file_server").open_store()
    elif request.param == "minio":
        request.getfixturevalue("minio")
        yield open_store(f"s3://{BUCKET}/prefix", uuid.uuid4().hex)
    else:
        for name, value in AWS_VARIABLES.items():
            monkeypatch.setenv(name, value)
        s3_store = open_store(S3_URL, uuid.uuid4().hex)
        yield s3_store
        s3_store.delete_prefix("")


def test_missing_object(store):
    store.put("a/b", b"1")
    for key in ["missing", "a", "a/missing", "a/b/c"]:
        assert store.get(key) is None
        assert store.get_size(key) is None
        with pytest.raises(FileNotFoundError):
            list(store.get_stream(key))
    store.delete("missing")
    store.delete_prefix("missing")
    assert store.list_keys("missing") == store.list_directories("missing") == []
    assert store.list_keys("a/b") == []


@pytest.mark.parametrize("size", [0, 1, 300_000, PART_SIZE, 2 * PART_SIZE + 1])
def test_round_trip(store, size):
    data = random.Random(size).randbytes(size)
    store.put("a/b", b"previous")
    store.put_stream("a/b", (data[i : i + 700_001] for i in range(0, size, 700_001)))
    assert store.get_size("a/b") == size
    assert store.get("a/b") == data
    for offset in (0, size // 3, size, size + 1):
        assert b"".join(store.get_stream("a/b", offset)) == data[offset:]


@pytest.mark.parametrize("size", [1, 2 * PART_SIZE + 1])
def test_copy_outlives_the_replacement_and_deletion_of_its_source(store, size):
    data = random.Random(size).randbytes(size)
    store.put_stream("a/b", [data])
    for _ in range(2):
        store.copy("a/b", "c/d/e")
    store.put("a/b", b"replaced")
    store.delete_prefix("a")
    assert store.get("c/d/e") == data
    with pytest.raises(StoreError):
        store.copy("a/b", "f")
    assert store.list_keys("") == ["c/d/e"]


def test_parts_may_be_typed_views_of_a_reused_buffer(store):
    def generate_parts():
        array = np.empty((2, 3))
        for value in range(3):
            array[:] = value
            yield memoryview(array)
            yield memoryview(np.empty((0, 3)))

    store.put_stream("array", generate_parts())
    assert store.get("array") == np.repeat([0.0, 1.0, 2.0], 6).tobytes()


@pytest.mark.parametrize(
    "name", ["a b", " a ", "é水🌊", "100%", "%2F", "a+b=c&d", "<x>\"'", "#?[]{}*~^|`", "a\\b", ".x"]
)
def test_special_characters_in_keys(store, name):
    key = f"output/{name}/{name}"
    assert store.put_guarded(key, [b"1"], lambda: True)
    assert store.get(key) == b"1"
    assert store.list_keys("") == store.list_keys(f"output/{name}") == [key]
    assert store.list_directories("output") == [name]
    store.delete_prefix("output")
    assert store.list_keys("") == []


@pytest.mark.parametrize(
    "key", ["", "/a", "a/", "a//b", "..", "../a", "a/./b", "a\0", "a\n", ".tideover-staging/a"]
)
def test_invalid_keys_are_rejected(store, key):
    for operation in [store.get, store.get_size, store.delete]:
        with pytest.raises(StoreError, match="invalid store key"):
            operation(key)
    for operation in [store.put, store.create]:
        with pytest.raises(StoreError, match="invalid store key"):
            operation(key, b"1")


@pytest.mark.parametrize("prefix", ["/", "..", "../", "a/../..", "/a"])
def test_invalid_prefixes_are_rejected(store, prefix):
    for operation in [store.list_keys, store.list_directories, store.delete_prefix]:
        with pytest.raises(StoreError, match="invalid store key"):
            operation(prefix)


def test_create_keeps_the_first_value(store):
    assert store.create("log/0", bytearray(b"first")) == b"first"
    assert store.create("log/0", b"second") == b"first"
    assert store.get("log/0") == b"first"


def test_access_check_passes_and_leaves_no_object(store):
    store.check_access()
    assert store.list_keys("") == store.list_directories("") == []


def test_concurrent_creates_agree(store):
    barrier = threading.Barrier(8)

    def create_records(writer_index):
        barrier.wait()
        return [store.create(f"log/{index}", bytes([writer_index])) for index in range(10)]

    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(create_records, range(8)))
    assert results == [[store.get(f"log/{index}") for index in range(10)]] * 8


@pytest.mark.parametrize("size", [10, 2 * PART_SIZE])
@pytest.mark.parametrize("error_type", [ValueError, FileNotFoundError])
def test_failed_source_leaves_the_object_unchanged(store, size, error_type):
    def generate_parts():
        yield bytes(size)
        raise error_type("source failed")

    store.put("a", b"previous")
    with pytest.raises(error_type, match="source failed"):
        store.put_stream("a", generate_parts())
    assert store.get("a") == b"previous"
    assert store.list_keys("") == ["a"]


def test_listing_and_deletion_respect_directory_boundaries(store):
    keys = ["a-b/x", "a.txt", "a/b/c", "a/b/d", "a/e", "ab/f"]
    for key in reversed(keys):
        store.put(key, b"1")
    assert store.list_keys("") == keys
    assert store.list_keys("a") == store.list_keys("a/") == ["a/b/c", "a/b/d", "a/e"]
    assert store.list_directories("") == ["a", "a-b", "ab"]
    assert store.list_directories("a/") == ["b"]
    store.delete("a/e")
    store.delete_prefix("a.txt")
    store.delete_prefix("a")
    assert store.list_keys("") == ["a-b/x", "a.txt", "ab/f"]
    store.delete_prefix("")
    assert store.list_keys("") == []


@pytest.mark.parametrize("size", [0, PART_SIZE + 1])
def test_guard_decides_whether_to_write(store, size):
    assert not store.put_guarded("output/a", [b"rejected"], lambda: False)
    assert store.get("output/a") is None
    assert store.put_guarded("output/a", [bytes(size)], lambda: True)
    assert store.get("output/a") == bytes(size)


@pytest.mark.parametrize("successor_data", [b"successor", b"initial", None])
def test_fence_stops_a_writer_that_is_suspended_after_its_guard(store, successor_data):
    def run_successor():
        assert store.list_keys("") == ["output/a"]
        assert store.list_directories("") == ["output"]
        store.fence_guarded_writes()
        if successor_data:
            assert store.put_guarded("output/a", [successor_data], lambda: True)
        return True

    store.put("output/a", b"initial")
    assert not store.put_guarded("output/a", [b"stale"], run_successor)
    assert store.get("output/a") == (successor_data or b"initial")


def test_fence_does_not_affect_unguarded_writes(store):
    def generate_parts():
        yield bytes(PART_SIZE + 1)
        store.fence_guarded_writes()
        yield b"1"

    store.fence_guarded_writes()
    store.put_stream("a", generate_parts())
    assert store.get_size("a") == PART_SIZE + 2


def test_writes_race_with_deletes_in_one_directory(store):
    def write_and_delete(writer_index):
        key = f"a/b/{writer_index}"
        for _ in range(15):
            store.put(key, b"1")
            assert store.get(key) == b"1"
            store.delete(key)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_and_delete, range(4)))
    assert store.list_keys("") == []


def test_parts_may_be_read_from_the_same_store(store):
    data = random.Random(0).randbytes(PART_SIZE + 1)
    store.put("chunk", data)
    parts = (part for _ in range(2) for part in store.get_stream("chunk"))
    assert store.put_guarded("output/a", parts, lambda: store.get_size("chunk") is not None)
    assert store.get("output/a") == data * 2


def test_incomplete_writes_are_listed_and_deleted(store):
    def delete_staged_data():
        names = store.list_incomplete_writes()
        assert len(names) == 1
        store.delete_incomplete_writes(names)
        assert store.list_incomplete_writes() == []
        return True

    store.put("a", b"1")
    assert not store.put_guarded("a", [b"2"], delete_staged_data)
    assert store.get("a") == b"1"


def test_object_keeps_its_identity(store):
    store.create("a", b"1")
    identity = store.get_object_identity("a")
    store.create("a", b"2")
    assert store.get_object_identity("a") == identity
