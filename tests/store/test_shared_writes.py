"""Batches and shared uploads are fenced like `put_guarded`, on every back end."""

import os
import stat
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import xxhash

from tests.file_storage.conftest import store
from tideover.store.base import FileAttributes, GuardedFile, SymbolicLink, UploadEndedError
from tideover.store.contents import InvalidSourceError, ObjectRange
from tideover.store.directory import DirectoryStore
from tideover.store.file_server import commands
from tideover.store.file_server.link_lock import LinkLock
from tideover.store.keys import InvalidKeyError
from tideover.store.s3_settings import PART_SIZE

__all__ = ["store"]

ATTRIBUTES = FileAttributes(stat.S_IFREG | 0o644, 1)
on_all_stores = pytest.mark.parametrize("store", ["directory", "file_server", "s3"], indirect=True)


def create_files(data, is_new=False):
    return [GuardedFile(f"output/{name}", [data], ATTRIBUTES, is_new) for name in ("a", "b/c")]


def write_upload(store, output_id=""):
    upload = store.create_upload("output/a", PART_SIZE + 1, ATTRIBUTES, output_id)
    last_tag = store.write_part(upload, 1, [b"2" * (upload.byte_count - upload.part_bytes)])
    return upload, [store.write_part(upload, 0, [b"1" * upload.part_bytes]), last_tag]


@on_all_stores
@pytest.mark.parametrize("is_new", [False, True])
def test_batch_writes_nothing_after_its_guard_or_a_fence(store, is_new):
    def run_successor():
        store.fence_guarded_writes("output")
        return True

    assert store.put_guarded_files(create_files(b"1", is_new), lambda: False) == [False] * 2
    assert store.list_incomplete_writes() == []
    assert store.put_guarded_files(create_files(b"1", is_new), run_successor) == [False] * 2
    assert store.list_keys("output") == store.list_incomplete_writes() == []
    assert store.put_guarded_files(create_files(b"", is_new), run_successor, "output") == [True] * 2
    assert store.put_guarded_files(create_files(b"22"), lambda: True, "output") == [True] * 2
    assert store.list_sizes("output") == {"output/a": 2, "output/b/c": 2}
    assert store.list_incomplete_writes() == []


@on_all_stores
def test_invalid_key_fails_only_its_file(store):
    files = [GuardedFile(key, [b"1"], ATTRIBUTES) for key in ("output/../a", "output/b")]
    assert store.put_guarded_files(files, lambda: True) == [False, True]
    assert store.list_incomplete_writes() == []


@on_all_stores
def test_upload_writes_nothing_after_its_guard_or_a_fence(store):
    upload, tags = write_upload(store)
    assert not store.complete_upload(upload, tags, lambda: False)
    assert not store.complete_upload(upload, tags, lambda: not store.fence_guarded_writes("output"))
    with pytest.raises(UploadEndedError):
        store.write_part(upload, 0, [b"1"])
    assert store.list_keys("output") == store.list_incomplete_writes() == []
    upload, tags = write_upload(store, "output")
    assert store.complete_upload(upload, tags, lambda: not store.fence_guarded_writes("output"))
    assert store.get_range("output/a", PART_SIZE - 1, 10) == b"12"
    assert store.get_range("output/a", 2 * PART_SIZE, 1) == store.get_range("absent", 0, 1) == b""


@pytest.mark.parametrize("store", ["file_server"], indirect=True)
def test_server_verifies_each_source(store):
    store.put("chunk", b"0123")
    digest = xxhash.xxh3_128_digest(b"0123")
    content = [b"a", ObjectRange("chunk", digest, 1, 2)]
    assert store.put_guarded_files([GuardedFile("file", content, ATTRIBUTES)], lambda: True)[0]
    assert store.get("file") == b"a12"
    ranges = [("file", 0, content), ("file", 1, content), ("absent", 0, [])]
    assert store.compare_contents(ranges) == [True, False, False]
    for item in [("chunk", bytes(16), 0, 4), ("absent", digest, 0, 4), ("chunk", digest, 3, 2)]:
        with pytest.raises(InvalidSourceError):
            store.put_guarded_files([GuardedFile("file", [ObjectRange(*item)], ATTRIBUTES)], bool)
    assert store.list_incomplete_writes() == []


@pytest.mark.parametrize("store", ["file_server"], indirect=True)
def test_command_reaches_only_staged_files(store):
    store.put("a", b"1")
    upload = commands.SharedUpload("b", "../a", 1, 1, ATTRIBUTES)
    for command in [
        commands.WriteRange(upload, 0, [b"2"]),
        commands.CompleteUpload(upload),
        commands.InstallFiles("../a", [("b", ATTRIBUTES)]),
        commands.InstallLink("../a", "output/b", SymbolicLink(b"a", 0)),
        commands.DiscardFiles("../a", 1),
    ]:
        with pytest.raises(Exception, match="is not the name of a staged file"):
            store._execute_command(command)
    assert store.get("a") == b"1"


@pytest.mark.parametrize("store", ["directory", "file_server"], indirect=True)
def test_link_is_not_created_after_its_guard_or_a_fence(store):
    def put_link(guard):
        return store.put_guarded_link("output/link", SymbolicLink(b"a", 0), guard, "")

    assert not put_link(lambda: False)
    assert not put_link(lambda: not store.fence_guarded_writes("output"))
    assert store.get("output/link") is None
    assert put_link(lambda: True)
    with pytest.raises(InvalidKeyError, match="is a symbolic link"):
        store.get("output/link")
    assert store.list_incomplete_writes() == []


@pytest.mark.parametrize("store", ["file_server"], indirect=True)
def test_client_has_links_only_in_the_output(store, file_server):
    for key, target in [("options", b"a"), ("output", b"a"), ("output/link", b"\0")]:
        with pytest.raises(InvalidKeyError, match="cannot create the link"):
            store.put_guarded_link(key, SymbolicLink(target, 0), lambda: True, "")
    assert store.put_guarded_link("output/link", SymbolicLink(b"a", 0), lambda: True, "")
    store.move_special_files("output", "options")
    assert [path.parent.name for path in file_server.directory.rglob("link*")] == ["output"]


@pytest.mark.parametrize("store", ["file_server"], indirect=True)
@pytest.mark.parametrize("directory_name", ["output", "unknown-output"])
def test_no_link_appears_between_the_check_of_a_path_and_its_use(
    store, tmp_path, monkeypatch, directory_name
):
    """A read pauses after its check, until the link exists or its request waits for the lock."""
    (outside := tmp_path / "outside").mkdir()
    (outside / "file").write_bytes(b"outside")
    is_checked, may_read = threading.Event(), threading.Event()
    get_path, hold_exclusive = DirectoryStore._get_path, LinkLock.hold_exclusive
    link, key = SymbolicLink(os.fsencode(outside), 0), f"{directory_name}/link/file"

    def get_path_and_wait(self, checked_key):
        path = get_path(self, checked_key)
        if checked_key == key:
            is_checked.set()
            may_read.wait()
        return path

    def put_link():
        assert store.put_guarded_link("output/link", link, lambda: True, "")

    def note_wait(lock):
        if lock._shared_count:
            may_read.set()
        return hold_exclusive(lock)

    if directory_name != "output":
        put_link()
    monkeypatch.setattr(DirectoryStore, "_get_path", get_path_and_wait)
    monkeypatch.setattr(LinkLock, "hold_exclusive", note_wait)
    with ThreadPoolExecutor(1) as executor:
        read = executor.submit(store.get, key)
        try:
            assert is_checked.wait(120)
            if directory_name == "output":
                put_link()
            else:
                store.move_special_files("output", directory_name)
        finally:
            may_read.set()
        assert read.result() is None
    with pytest.raises(InvalidKeyError, match="is a symbolic link"):
        store.get(key)
