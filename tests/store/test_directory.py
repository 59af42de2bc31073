import errno
import fcntl
import mmap
import os
import shutil
import stat
from pathlib import Path

import pytest

from tideover.errors import StoreError
from tideover.protocol.records import FORMAT_VERSION, JobDescription, Record
from tideover.store.checkpoints import CheckpointStore
from tideover.store.commit_log import CommitLog
from tideover.store.directory import DirectoryStore
from tideover.store.keys import STAGING_DIRECTORY_NAME
from tideover.store.output_access import share_output
from tideover.store.staging import ABANDONED_AFTER_SECONDS


@pytest.fixture
def store(tmp_path):
    store = DirectoryStore(tmp_path / "job")
    store.create_root()
    return store


@pytest.fixture
def system_calls(monkeypatch):
    calls = []

    def record_calls(name, get_path):
        function = getattr(os, name)

        def call_and_record(*arguments):
            function(*arguments)
            calls.append((name, str(get_path(*arguments))))

        monkeypatch.setattr(os, name, call_and_record)

    record_calls("fsync", lambda descriptor: os.readlink(f"/proc/self/fd/{descriptor}"))
    record_calls("link", lambda source, target: target)
    record_calls("rename", lambda source, target: target)
    return calls


def list_paths(root):
    return sorted(str(path.relative_to(root)) for path in root.rglob("*"))


@pytest.mark.parametrize(("method", "operation"), [("create", "link"), ("put", "rename")])
def test_write_syncs_the_file_then_every_directory(store, system_calls, method, operation):
    getattr(store, method)("a/b/c", b"1")
    assert system_calls[0][0] == "fsync"
    assert STAGING_DIRECTORY_NAME in system_calls[0][1]
    assert system_calls[1:] == [
        (operation, f"{store.root}/a/b/c"),
        *[("fsync", f"{store.root}{suffix}") for suffix in ["/a/b", "/a", ""]],
    ]


def test_batch_syncs_each_file_at_once_and_each_directory_on_exit(store, system_calls):
    with store.batch_writes() as batch:
        batch.put("a/1", b"1")
        assert batch.create("a/2", b"2") == store.get("a/2") == b"2"
        assert [call[0] for call in system_calls] == ["fsync", "rename", "fsync", "link"]
    assert system_calls[4:] == [("fsync", f"{store.root}/a"), ("fsync", str(store.root))]


def test_common_parent_of_several_directories_is_synced_once(store, system_calls):
    keys = ["a/b/1", "a/c/2", "a/c/d/3"]
    expected = [f"{store.root}{suffix}" for suffix in ["", "/a", "/a/b", "/a/c", "/a/c/d"]]
    with store.batch_writes() as batch:
        for key in keys:
            batch.put(key, b"1")
        system_calls.clear()
    assert sorted(path for _, path in system_calls) == expected
    system_calls.clear()
    store.sync_keys([])
    store.sync_keys(keys)
    assert sorted(path for _, path in system_calls) == expected


def test_create_syncs_an_existing_object(store, system_calls):
    (store.root / "log").mkdir()
    (store.root / "log/0").write_bytes(b"first")
    assert store.create("log/0", b"second") == b"first"
    assert system_calls[1:] == [("fsync", f"{store.root}{end}") for end in ["/log/0", "/log", ""]]


def test_reader_syncs_a_record_and_an_index_before_it_relies_on_them(store, system_calls):
    """Their writer may not have synced their directories yet."""
    job = JobDescription(
        format_version=FORMAT_VERSION, job_id="id", group_count=1, group_size=1, identity={}
    )
    log, checkpoints, key = CommitLog(store), CheckpointStore(store, "id"), ("1-1-1", 0)
    log.append(log.append(Record(index=0, kind="job", job=job)).with_stop_request())
    checkpoints.write_index(key, [])
    for read, directory in (
        (CommitLog(store).read_tail, "log/id"),
        (lambda: checkpoints.list_bundles(key[0]), "checkpoints/id/1-1-1/index"),
    ):
        system_calls.clear()
        assert read()
        assert ("fsync", f"{store.root}/{directory}") in system_calls


def test_create_root_syncs_every_new_directory(tmp_path, system_calls):
    DirectoryStore(tmp_path / "a/job").create_root()
    assert system_calls == [("fsync", f"{tmp_path}/a"), ("fsync", str(tmp_path))]


def test_link_that_reports_failure_after_succeeding(store, monkeypatch):
    link = os.link

    def link_twice(source, target):
        link(source, target)
        link(source, target)

    monkeypatch.setattr(os, "link", link_twice)
    assert store.create("log/0", b"mine") == b"mine"


def test_failed_sync_is_an_error_and_changes_nothing(store, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    store.put("a", b"previous")
    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(StoreError, match="No space left"):
        store.put("a", b"next")
    assert store.get("a") == b"previous"
    assert list_paths(store.root) == [STAGING_DIRECTORY_NAME, "a"]


@pytest.mark.parametrize("backend", ["directory", "file_server"])
def test_missing_root_is_an_error(store, backend, request):
    root = store.root
    if backend == "file_server":
        file_server = request.getfixturevalue("file_server")
        store, root = file_server.open_store(), file_server.directory / "job"
    shutil.rmtree(root)
    for operation in [
        store.get,
        store.get_size,
        store.list_keys,
        store.list_directories,
        store.delete,
        store.delete_prefix,
        lambda key: list(store.get_stream(key)),
        lambda key: store.put(key, b"1"),
        lambda key: store.create(key, b"1"),
        lambda key: store.put_guarded(key, [b"1"], lambda: True),
        lambda key: store.fence_guarded_writes(),
    ]:
        with pytest.raises(StoreError, match="does not exist"):
            operation("a")
    assert not root.exists()


def test_data_is_private(store):
    store.put("a/b", b"1")
    for path in [store.root, *store.root.rglob("*")]:
        assert stat.S_IMODE(path.stat().st_mode) == (0o700 if path.is_dir() else 0o600)


def test_symbolic_links_are_not_followed(store, tmp_path):
    (tmp_path / "outside").mkdir()
    (tmp_path / "outside/file").write_bytes(b"1")
    (store.root / "link").symlink_to(tmp_path / "outside")
    for operation in [store.get, store.delete, lambda key: store.put(key, b"2")]:
        with pytest.raises(StoreError, match="symbolic link"):
            operation("link/file")
    assert store.list_keys("") == []
    store.delete_prefix("")
    assert (tmp_path / "outside/file").read_bytes() == b"1"


def test_key_cannot_be_both_a_file_and_a_directory(store):
    store.put("a/b", b"1")
    for operation in [store.put, store.create]:
        with pytest.raises(StoreError, match="is a directory"):
            operation("a", b"1")
        with pytest.raises(StoreError, match="a parent is a file"):
            operation("a/b/c", b"1")


def test_deletion_removes_empty_directories(store):
    for key in ["a/b/c/d", "a/b/e", "f/g/h"]:
        store.put(key, b"1")
    store.delete_prefix("a/b")
    store.delete("f/g/h")
    assert list_paths(store.root) == [STAGING_DIRECTORY_NAME]


def test_only_abandoned_staged_files_are_removed(store):
    abandoned_file, active_file = store.create_staged_file(), store.create_staged_file()
    abandoned_file.close()
    timestamp = abandoned_file.path.stat().st_mtime - ABANDONED_AFTER_SECONDS - 10
    os.utime(abandoned_file.path, (timestamp, timestamp))
    with active_file:
        DirectoryStore(store.root).put("a", b"1")
        assert list(store.staging_directory.path.iterdir()) == [active_file.path]


@pytest.mark.parametrize("method", ["get", "list_keys"])
@pytest.mark.parametrize("cached_name", ["job", "job/a", "job/a/b"])
def test_directory_that_nfs_has_cached_as_missing_is_found(store, monkeypatch, method, cached_name):
    store.put("a/b/c", b"1")
    missing_paths = {store.root.parent / cached_name}

    def emulate_cache(function):
        def look_up(path, *arguments):
            if any(map(Path(path).is_relative_to, missing_paths)):
                raise FileNotFoundError(errno.ENOENT, "cached as missing")
            missing_paths.difference_update(Path(path).iterdir())
            return function(path, *arguments)

        return look_up

    with monkeypatch.context() as patch:
        patch.setattr(os, "open", emulate_cache(os.open))
        patch.setattr(os, "scandir", emulate_cache(os.scandir))
        result = store.get("a/b/c") if method == "get" else store.list_keys("a/b")
    assert result == (b"1" if method == "get" else ["a/b/c"])


@pytest.mark.parametrize("is_served", [False, True])
@pytest.mark.parametrize(
    ("umask", "root_mode", "directory_mode", "file_mode"),
    [(None, 0o700, 0o700, 0o600), (0o027, 0o750, 0o750, 0o640), (0o002, 0o755, 0o775, 0o664)],
)
def test_only_output_follows_the_umask(
    file_server, is_served, umask, root_mode, directory_mode, file_mode
):
    served_store, root = file_server.open_store(), file_server.directory / "job"
    store = served_store if is_served else DirectoryStore(root)
    store.put("output/early/a", b"1")
    share_output(store, umask)
    store.put_guarded("output/late/deep/a", [b"1"], lambda: True)
    store.create("output/empty", b"")
    for key in ("job.json", "checkpoints/a", "outputs/a"):
        store.put(key, b"1")

    assert stat.S_IMODE(root.stat().st_mode) == root_mode
    for path in root.rglob("*"):
        is_output = path.is_relative_to(root / "output")
        modes = (file_mode, directory_mode) if is_output else (0o600, 0o700)
        assert stat.S_IMODE(path.stat().st_mode) == modes[path.is_dir()], path


@pytest.mark.parametrize("has_direct_io", [True, False])
def test_large_aligned_part_reaches_the_device_before_the_next(
    tmp_path, monkeypatch, has_direct_io
):
    def write_at(descriptor, data, offset, write=os.pwrite):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            if not has_direct_io:
                raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
            confirmations.append("direct")
        return write(descriptor, data, offset)

    def generate_parts():
        for index, size in enumerate(sizes):
            buffer[:] = bytes([index]) * len(buffer)
            yield memoryview(buffer)[:size]
            assert len(confirmations) > index

    buffer, sizes, confirmations = mmap.mmap(-1, 2 << 20), (2 << 20, (1 << 20) + 5), []
    monkeypatch.setattr(os, "pwrite", write_at)
    monkeypatch.setattr(os, "fdatasync", confirmations.append)
    (store := DirectoryStore(tmp_path)).put_stream("a", generate_parts())
    assert store.get("a") == bytes(sizes[0]) + b"\1" * sizes[1]
