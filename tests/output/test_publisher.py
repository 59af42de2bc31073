import random
import shutil
from contextlib import nullcontext, suppress
from types import SimpleNamespace

import pytest

from tests.output.support import (
    MemoryStore,
    capture_section,
    commit_section,
    get_file_contents,
    read_tree,
)
from tideover.errors import CorruptDataError, ProgramError, StoreError
from tideover.output.claims import MIN_LISTED_CLAIM_COUNT
from tideover.output.copied_store import record_store_copy
from tideover.output.copies import MAX_UNMATCHED_COUNT
from tideover.output.directory import OutputDirectory
from tideover.output.manifest import Transfers
from tideover.output.publisher import Publisher, SupersededError
from tideover.output.receipts import SUMMARY_INTERVAL_RECORD_COUNT
from tideover.store.directory import DirectoryStore


def publish(store, section, rank=0, is_final=False, ranks=(0,)):
    """Publish with a new publisher, as a new process does. Each of `ranks` is a group."""
    if is_final:
        key = ("final", ranks.index(rank))
        Publisher(store).publish_final({rank: section}, key, len(ranks), lambda: True)
    else:
        Publisher(store).publish(rank, section, lambda: True)


def write_files(directory, files):
    """Replace the contents of the directory."""
    shutil.rmtree(directory.path)
    directory.path.mkdir()
    for name, data in files.items():
        (directory.path / name).parent.mkdir(parents=True, exist_ok=True)
        (directory.path / name).write_bytes(data)
    return capture_section(directory)


def test_empty_manifest_costs_one_request_per_rank_and_four_per_job(directory, store):
    publish(store, capture_section(directory))
    assert store.requests == []
    publish(store, capture_section(directory), is_final=True)
    assert [method for method, _ in store.requests] == ["get", "put", "list", "get", "list"]


def test_file_with_one_version_is_written_once_and_never_read(directory, store):
    (directory.path / "field").write_bytes(b"field")
    for index in range(3):
        (directory.path / "log").write_bytes(b"%d" % index)
        section = commit_section(directory, store)
        publish(store, section)
        assert store.read_output() == {"field": b"field", "log": b"%d" % index}
    publish(store, section)
    publish(store, section, is_final=True)
    assert store.count_requests("put", "output/") == {"output/field": 1, "output/log": 4}
    assert not store.count_requests("get", "output/")
    assert not store.count_requests("get", "chunks/")


def test_large_file_is_published_again_after_enough_change_or_time(directory, store, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr("tideover.output.publisher.time", clock)
    publisher, path, now = Publisher(store), directory.path / "log", 0.0

    def append_and_publish(byte_count, is_final=False):
        with path.open("ab") as file:
            file.write(random.Random(byte_count).randbytes(byte_count))
        section = commit_section(directory, store)
        if is_final:
            publisher.publish_final({0: section}, ("final", 0), 1, lambda: True)
        else:
            publisher.publish(0, section, lambda: True)
        return store.read_output() == {"log": path.read_bytes()}

    assert append_and_publish(3 << 20)
    assert not append_and_publish(600_000)
    assert append_and_publish(600_001)
    now = 4.0
    assert not append_and_publish(1)
    now = 4.2
    assert append_and_publish(2)
    assert append_and_publish(3, is_final=True)


def test_file_beyond_the_limit_of_a_guarded_write_waits_for_the_final_publication(directory, store):
    store.max_guarded_bytes = 4
    section = write_files(directory, {"small": b"1234", "large": b"12345"})
    publish(store, section)
    assert store.read_output() == {"small": b"1234"}
    publish(store, section, is_final=True)
    assert store.read_output() == {"small": b"1234", "large": b"12345"}


def test_false_guard_writes_no_file(directory, store):
    Publisher(store).publish(0, write_files(directory, {"a": b"1"}), lambda: False)
    assert store.read_output() == {}


def test_only_final_publication_deletes(directory, store):
    publish(store, write_files(directory, {"a": b"1"}))
    section = write_files(directory, {"b": b"2"})
    publish(store, section)
    assert not store.count_requests("delete", "")
    publish(store, section, is_final=True)
    assert store.read_output() == {"b": b"2"}


def test_final_publication_repairs_late_stale_write(directory, store):
    store.suspends_guarded_writes = True
    with pytest.raises(StoreError):
        publish(store, write_files(directory, {"a": b"old"}))
    store.suspends_guarded_writes = False
    section = write_files(directory, {"a": b"new"})
    publish(store, section)
    store.resume_writes()
    assert store.read_output() == {"a": b"old"}
    publish(store, section, is_final=True)
    assert store.read_output() == {"a": b"new"}


@pytest.mark.parametrize("is_final", [False, True])
def test_publication_continues_after_failure_at_every_request(directory, is_final):
    first = write_files(directory, {"changed": b"1", "removed": b"2"})
    expected = {"changed": b"3", "data/a": b"4", "data/b": b"5"}
    second = write_files(directory, expected)
    for request_count in range(36):
        store = MemoryStore()
        publish(store, first)
        store.remaining_request_count = request_count
        with suppress(StoreError):
            publish(store, second, is_final=is_final)
        was_interrupted = store.remaining_request_count < 0
        store.remaining_request_count = None
        publish(store, second, is_final=True)
        assert store.read_output() == expected
        assert set(store.count_requests("put", "output/data/").values()) == {1}
    assert not was_interrupted


@pytest.mark.parametrize(
    ("first", "second", "message"),
    [
        ("d", "d/e/a", "'d' is a file on rank 3 and a directory on rank 5"),
        ("d/e/a", "d", "'d' is a file on rank 5 and a directory on rank 3"),
    ],
)
def test_file_and_directory_of_one_name_are_an_error(directory, store, first, second, message):
    publish(store, write_files(directory, {first: b"1"}), rank=3)
    for is_final in (False, True):
        with pytest.raises(ProgramError, match=message):
            publish(
                store, write_files(directory, {second: b"2"}), rank=5, is_final=is_final, ranks=(5,)
            )
    assert store.read_output() == {first: b"1"}


def test_different_contents_of_two_ranks_are_an_error_within_a_few_publications(directory, store):
    sections = {3: write_files(directory, {"d/a": b"1"}), 5: write_files(directory, {"d/a": b"2"})}
    publishers = {rank: Publisher(store) for rank in sections}

    def publish_checkpoint(index):
        for rank, section in sections.items():
            publishers[rank].publish(rank, section, lambda: True, str(index))

    for index in range(MAX_UNMATCHED_COUNT):
        publish_checkpoint(index)
    with pytest.raises(ProgramError, match="'d/a' is written by rank 3 and rank 5"):
        publish_checkpoint(MAX_UNMATCHED_COUNT)
    assert store.read_output() == {"d/a": b"1"}


@pytest.mark.parametrize("order", [(3, 5), (5, 3)])
@pytest.mark.parametrize("is_published_early", [False, True])
@pytest.mark.parametrize("last_contents", [b"2", b"3"])
def test_final_contents_of_two_ranks_must_be_equal(
    directory, store, order, is_published_early, last_contents
):
    for rank in (3, 5) if is_published_early else ():
        publish(store, write_files(directory, {"a": b"1"}), rank=rank)
    sections = {
        3: write_files(directory, {"a": b"2"}),
        5: write_files(directory, {"a": last_contents}),
    }
    error = pytest.raises(ProgramError, match="'a' is written by rank 3 and rank 5")
    with nullcontext() if last_contents == b"2" else error:
        for rank in order:
            publish(store, sections[rank], rank=rank, is_final=True, ranks=order)
        assert store.read_output() == {"a": b"2"}


def test_equal_files_are_accepted_if_a_rank_skips_a_publication(directory, store):
    publisher = Publisher(store)
    publisher.publish(3, write_files(directory, {"a": b"first"}), lambda: True)
    for index in range(2 * MAX_UNMATCHED_COUNT):
        for rank in (5, 3):
            section = write_files(directory, {"a": b"%d" % index})
            publisher.publish(rank, section, lambda: True, str(index))
        assert store.read_output() == {"a": b"%d" % index}


def test_equal_lines_that_two_ranks_append_are_an_error(directory, store):
    write_files(directory, {"log": b"1"})
    directory.appended_paths.add("log")
    publish(store, capture_section(directory), rank=3)
    with pytest.raises(ProgramError, match="'log' is written by rank 3 and rank 5"):
        publish(store, capture_section(directory), rank=5)


@pytest.mark.parametrize("first_order", [(), (0, 1), (1, 0)])
@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_empty_file_yields_to_the_rank_that_fills_it(directory, store, first_order, order):
    empty = write_files(directory, {"log": b""})
    for rank in first_order:
        publish(store, empty, rank=rank)
    sections = [write_files(directory, {"log": b"line"}), empty]
    for rank in order:
        publish(store, sections[rank], rank=rank, is_final=True, ranks=order)
    assert store.read_output() == {"log": b"line"}


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_rank_that_acquired_a_path_writes_or_deletes_it(directory, store, order):
    publish(store, write_files(directory, {"changed": b"1", "removed": b"2"}), rank=1)
    directory.transfers = Transfers(acquired_paths=("changed", "removed"))
    sections = [write_files(directory, {"changed": b"3"})]
    directory.transfers = Transfers(ceded_paths=("changed", "removed"))
    sections.append(write_files(directory, {}))
    for rank in order:
        publish(store, sections[rank], rank=rank, is_final=True, ranks=order)
    assert store.read_output() == {"changed": b"3"}


def test_clash_with_a_directory_is_found_among_many_files(directory, store):
    publish(store, write_files(directory, {"7/a": b"1"}), rank=3)
    files = {str(index): b"2" for index in range(MIN_LISTED_CLAIM_COUNT)}
    with pytest.raises(ProgramError, match="'7' is a file on rank 5 and a directory on rank 3"):
        publish(store, write_files(directory, files), rank=5)
    assert store.read_output() == {"7/a": b"1"}


def test_consume_receives_moved_bytes(directory, store):
    byte_counts = []
    section = write_files(directory, {"a": bytes(1000)})
    Publisher(store, byte_counts.append).publish(0, section, lambda: True)
    assert sum(byte_counts) == 2000  # The chunk and the published file.


def test_directory_store_ends_with_exactly_the_final_files(tmp_path, directory):
    store = DirectoryStore(tmp_path / "store")
    store.create_root()
    other = write_files(OutputDirectory(tmp_path / "other"), {"shared/1": b""})
    publish(store, other, rank=1)
    publish(store, write_files(directory, {"a": b"1", "b/c/d": b"2", "e/f": b"3"}))
    expected = {"a/x": b"4", "b": b"5", "shared/température 0": b"6"}
    section = write_files(directory, expected)
    publish(store, section)
    for _ in range(2):
        publish(store, section, is_final=True, ranks=(0, 1))
        publish(store, other, rank=1, is_final=True, ranks=(0, 1))
        tree = read_tree(tmp_path / "store/output")
        assert get_file_contents(tree) == {**expected, "shared/1": b""}
        assert {path for path, (_, data) in tree.items() if data is None} == {"a", "shared"}


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
@pytest.mark.parametrize("contents", [b"", b"1"])
def test_removed_placeholder_does_not_delete_later_file_of_other_rank(
    directory, store, order, contents
):
    publish(store, write_files(directory, {"a": b""}))
    sections = [write_files(directory, {})]
    directory.transfers = Transfers(created_paths=("a",))
    sections.append(write_files(directory, {"a": contents}))
    for rank in order:
        publish(store, sections[rank], rank=rank, is_final=True, ranks=order)
    assert not store.count_requests("delete", "")
    assert store.read_output() == {"a": contents}


def test_last_group_finds_a_missing_file_of_another_group(directory, store):
    publish(store, write_files(directory, {"a": b"1"}), is_final=True, ranks=(0, 1))
    del store.objects["output/a"]
    with pytest.raises(CorruptDataError, match="output/a was published, but is missing"):
        publish(store, write_files(directory, {}), rank=1, is_final=True, ranks=(0, 1))


def test_superseded_final_publication_changes_no_file(directory, store):
    publish(store, write_files(directory, {"a": b"1", "b": b"1"}))
    section, results = write_files(directory, {"a": b"2"}), iter([True])
    with pytest.raises(SupersededError):
        Publisher(store).publish_final({0: section}, ("final", 0), 1, lambda: next(results, False))
    assert store.read_output() == {"a": b"1", "b": b"1"}


def test_equal_files_are_accepted_if_their_owner_lags_by_many_checkpoints(directory, store):
    publisher = Publisher(store)
    sections = [write_files(directory, {"a": b"%d" % index}) for index in range(20)]
    for rank, index in [(3, 0), *((5, index) for index in range(1, 19)), (3, 18), (5, 19)]:
        publisher.publish(rank, sections[index], lambda: True, str(index))
    assert store.read_output() == {"a": b"18"}


@pytest.mark.parametrize("is_summary_corrupt", [False, True])
def test_finish_after_takeover_does_not_wait_for_reads_of_all_earlier_receipts(
    directory, store, is_summary_corrupt
):
    publisher = Publisher(store)
    for index in range(50):
        files = {"a": b"%02d" % index} | ({} if index != 5 else {"removed": b"1"})
        publisher.publish(0, write_files(directory, files), lambda: True)
    if is_summary_corrupt:
        store.objects["receipts/0.summary"] = store.objects["receipts/0.summary"].replace(
            b"rem", b"ram"
        )
    store.requests.clear()
    publish(store, write_files(directory, {"a": b"00"}), is_final=True)
    assert store.read_output() == {"a": b"00"}
    read_count = store.count_requests("get", "receipts/").total()
    assert is_summary_corrupt or read_count <= SUMMARY_INTERVAL_RECORD_COUNT + 3


@pytest.mark.parametrize("is_directory_store", [False, True])
@pytest.mark.parametrize(("old_path", "path"), [("a", "a/b"), ("a/b", "a")])
def test_acquired_file_replaces_what_its_earlier_holder_published(
    directory, store, tmp_path, old_path, path, is_directory_store
):
    store = DirectoryStore(tmp_path / "store") if is_directory_store else store
    (tmp_path / "store").mkdir()
    publish(store, write_files(directory, {old_path: b"old"}), rank=1)
    directory.transfers = Transfers(acquired_paths=(path,))
    publish(store, write_files(directory, {path: b"new"}), is_final=True, ranks=(0, 1))
    directory.transfers = Transfers(ceded_paths=(path,))
    publish(store, write_files(directory, {}), rank=1, is_final=True, ranks=(0, 1))
    assert store.list_keys("output") == [f"output/{path}"]
    assert store.get(f"output/{path}") == b"new"


@pytest.mark.parametrize(("step", "expected"), [(6, {"a": b""}), (4, {})])
def test_empty_file_of_a_step_outlives_only_an_earlier_removal_by_another_rank(
    directory, store, step, expected
):
    publish(store, write_files(directory, {"a": b""}))
    directory.change_times["a"] = (5, 0)
    publish(store, write_files(directory, {}))
    publish(store, write_files(directory, {}), is_final=True, ranks=(0, 1))
    directory.change_times["a"] = (step, 0)
    publish(store, write_files(directory, {"a": b""}), rank=1, is_final=True, ranks=(0, 1))
    assert store.read_output() == expected


def test_output_is_exact_in_a_copy_with_older_receipts(directory, store):
    job, copy = (
        SimpleNamespace(initial_format_version=1, group_count=1, group_size=1),
        MemoryStore(),
    )
    record_store_copy(store, job)
    publish(store, write_files(directory, {"status": b"0"}))
    copy.objects = dict(store.objects)
    publish(store, write_files(directory, {"status": b"1", "kept": b"2", "removed": b"3"}))
    copy.objects |= {key: store.objects[key] for key in store.list_keys("output")}
    record_store_copy(copy, job)
    copy.put("output/plot", b"4")
    record_store_copy(copy, job)
    publish(copy, write_files(directory, {"status": b"0", "kept": b"2"}), is_final=True)
    assert copy.read_output() == {"status": b"0", "kept": b"2", "plot": b"4"}
    assert copy.list_keys("unknown-output") == ["unknown-output/removed"]


def test_removed_file_that_a_late_write_restores_is_deleted_again(directory, store):
    def ignore_first_delete(key):
        del store.delete

    publish(store, write_files(directory, {"a": b"1"}))
    store.delete = ignore_first_delete
    publish(store, write_files(directory, {}), is_final=True)
    assert store.read_output() == {}
