"""Makes `output/` equal to an output commit. Methods block, and can be repeated by any node.

The first group's publisher fences earlier writers, lists `output/` and stores a plan. Each group
executes one share of it. The first then completes the large files, and corrects what is left.
Every method raises `SupersededError` once the guard returns False.
"""

import contextlib
import os
from collections.abc import Iterable

import msgspec

from tideover.errors import StoreError
from tideover.filesystem.content.stored_records import (
    get_record_prefix,
    read_or_create_record,
    read_record,
)
from tideover.filesystem.publication.file_writer import (
    FileWriter,
    Guard,
    check_guard,
    get_output_key,
    split_file,
)
from tideover.filesystem.publication.final_plan import FinalPlan, compute_share_bytes, divide_work
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import FileContents, OutputFile, OutputTree
from tideover.filesystem.publication.paths import get_parent_paths, select_clashes
from tideover.filesystem.publication.progress import Progress, ProgressLog
from tideover.filesystem.publication.publishers import has_version, list_output_sizes
from tideover.filesystem.publication.receipts import ANNOUNCED, append_receipt, read_receipts
from tideover.store.base import SharedUpload, Store
from tideover.store.deletions import list_nested_jobs
from tideover.store.keys import InvalidKeyError
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME, UNKNOWN_OUTPUT_DIRECTORY_NAME

REMOVAL_THREAD_COUNT = 32


def read_plan(store: Store, job_id: str, output_id: str) -> FinalPlan | None:
    data = read_record(store, f"{_get_prefix(job_id, output_id)}/plan")
    return None if data is None else msgspec.msgpack.decode(data, type=FinalPlan)


def _get_prefix(job_id: str, output_id: str) -> str:
    return f"{get_record_prefix(job_id)}/publications/{output_id}"


class FinalPublisher:
    """When `complete_output` has returned, `output/` has exactly the files of `tree`."""

    def __init__(
        self, store: Store, job_id: str, tree: OutputTree, output_id: str, guard: Guard
    ) -> None:
        self._store, self._job_id, self._tree = store, job_id, tree
        self._output_id, self._guard = output_id, guard
        self._prefix = _get_prefix(job_id, output_id)
        self._combined_log = ProgressLog(store, f"{self._prefix}/progress")
        self._correction_log = ProgressLog(store, f"{self._prefix}/corrections")
        self._share_logs: dict[int, ProgressLog] = {}

    def create_plan(self, group_count: int) -> FinalPlan:
        """Return the plan that the first of all callers has stored."""
        data = read_or_create_record(
            self._store, f"{self._prefix}/plan", lambda: self._prepare_output(group_count)
        )
        return msgspec.msgpack.decode(data, type=FinalPlan)

    def fence_writers(self) -> None:
        check_guard(self._guard)
        self._store.fence_guarded_writes(self._output_id)

    def publish_share(self, plan: FinalPlan, index: int) -> None:
        """Continue where the share's earlier publishers have stopped."""
        share, prefix = plan.shares[index], f"{self._prefix}/progress/{index}"
        log = self._share_logs.setdefault(index, ProgressLog(self._store, prefix))
        log.load_records()
        if index not in log.state.finished_shares:
            compared_paths = {item.path for item in share.compared_ranges}
            with self._open_writer(log) as writer:
                for path, indices in share.parts.items():
                    writer.write_parts(path, plan.uploads[path], indices)
                different_paths = writer.compare_ranges(share.compared_ranges)
                # Several shares may find that a large file differs, so none of them writes it.
                whole_paths = {
                    path
                    for path, start, end in share.compared_ranges
                    if path in different_paths and end - start == self._tree.get_size(path)
                }
                paths = {*share.new_paths, *share.replaced_paths, *whole_paths}
                failed_paths = writer.write_files(paths, set(share.new_paths))
            self._keep_files(compared_paths - different_paths)
            # `complete_output` may have returned, if another node has executed this share too.
            self._set_directory_attributes(get_parent_paths(paths))
            failed_paths |= different_paths - whole_paths
            log.add_progress(Progress(failed_paths=failed_paths, finished_shares={index}))
        log.save_progress()
        self._combined_log.state.merge(log.state)  # The store may have damaged the records.

    def poll_shares(self, plan: FinalPlan) -> tuple[list[int], bool]:
        """Return the unfinished shares, and whether any has progressed since the last call."""
        has_progressed = self._combined_log.load_records()
        finished_shares = self._combined_log.state.finished_shares
        return [i for i in range(len(plan.shares)) if i not in finished_shares], has_progressed

    def complete_output(self, plan: FinalPlan) -> list[str]:
        """Call it once `poll_shares` has returned no share. Return the links that it omits."""
        tree, log = self._tree, self._combined_log
        assert len(log.state.finished_shares) == len(plan.shares)
        with self._open_writer(log) as writer:
            paths = plan.uploads.keys() - log.state.written_paths
            map_in_threads(lambda path: writer.complete_upload(path, plan.uploads[path]), paths)
        log.save_progress()
        # S3 may have applied a stale completion after the first delete.
        sizes = self._remove_surplus_files(list_output_sizes(self._store))
        wrong_paths = {path for path in tree.files if sizes.get(path) != tree.get_size(path)}
        unsure_paths = (log.state.failed_paths | plan.uploads.keys()) - log.state.written_paths
        if wrong_paths or unsure_paths:
            self._correct_files(wrong_paths, unsure_paths - wrong_paths)
        omitted_links = self._write_links()
        self._set_directory_attributes(tree.directories)
        return omitted_links

    def _write_links(self) -> list[str]:
        links, omitted_paths = self._tree.assign_links()

        def write_link(path: str) -> bool:
            key = get_output_key(path)
            try:
                if self._store.put_guarded_link(key, links[path], self._guard, self._output_id):
                    return True
            except InvalidKeyError:
                return False
            check_guard(self._guard)
            raise StoreError(f"cannot write {key!r}: another node's request conflicts with it")

        results = zip(links, map_in_threads(write_link, links), strict=True)
        return [*map(os.fsdecode, omitted_paths), *(path for path, result in results if not result)]

    def _open_writer(self, log: ProgressLog) -> FileWriter:
        return FileWriter(self._store, self._tree, log, self._guard, self._output_id)

    def _prepare_output(self, group_count: int) -> FinalPlan:
        store, tree = self._store, self._tree
        self.fence_writers()
        # This node may be suspended here until another has published the links.
        links = {get_output_key(path): link.target for path, link in tree.assign_links()[0].items()}
        store.move_special_files(OUTPUT_DIRECTORY_NAME, UNKNOWN_OUTPUT_DIRECTORY_NAME, links)
        sizes = list_output_sizes(store)
        receipts = read_receipts(store, self._job_id) if sizes else {}
        sizes = self._remove_surplus_files(sizes, receipts)
        new_paths = (path for path in tree.files if path not in receipts)
        append_receipt(store, self._job_id, dict.fromkeys(new_paths, ANNOUNCED))
        # A receipt may be wrong, so it decides only that a comparison is not worth its time.
        compared_paths = {
            path
            for path, size in sizes.items()
            if size == tree.get_size(path)
            and (not receipts.get(path) or has_version(receipts, path, tree.files[path]))
        }
        share_bytes = compute_share_bytes(tree, group_count)
        uploads: dict[str, SharedUpload] = {}
        with self._open_writer(self._combined_log) as writer:

            def create_upload(path: str) -> None:
                with contextlib.suppress(InvalidKeyError):
                    if upload := writer.create_upload(path):
                        assert upload.part_count == len(split_file(path, upload.byte_count))
                        uploads[path] = upload

            paths = (path for path in tree.files if tree.get_size(path) > share_bytes // 2)
            map_in_threads(create_upload, (path for path in paths if path not in compared_paths))
        shares = divide_work(tree, share_bytes, sizes.keys(), compared_paths, uploads)
        assert len(shares) <= group_count, (len(shares), group_count)
        return FinalPlan(shares, uploads)

    def _correct_files(self, wrong_paths: set[str], unsure_paths: set[str]) -> None:
        """Write alone what a fault has left. Raise for the first key that the store rejects."""
        store, tree, log = self._store, self._tree, self._correction_log
        # A repetition continues the uploads, and trusts nothing else.
        log.state = Progress(uploads=log.state.uploads, part_tags=log.state.part_tags)
        with self._open_writer(log) as writer:
            ranges = (
                item for path in unsure_paths for item in split_file(path, tree.get_size(path))
            )
            different_paths = writer.compare_ranges(ranges)
            failed_paths = writer.write_files(wrong_paths | different_paths)
        self._keep_files(unsure_paths - different_paths)
        for path in sorted(failed_paths):
            key, file = get_output_key(path), tree.files[path]
            write_final_file(store, tree, key, file, self._output_id, self._guard)
        sizes = list_output_sizes(store)
        for path in wrong_paths | different_paths:
            _check_written_size(get_output_key(path), sizes.get(path), tree.get_size(path))

    def _keep_files(self, paths: set[str]) -> None:
        """Complete files that have the right bytes. Their writer may not have synced them."""
        self._store.sync_keys(map(get_output_key, paths))
        if paths and self._store.has_file_attributes:
            check_guard(self._guard)
            self._store.set_attributes(
                {get_output_key(path): self._tree.get_attributes(path) for path in paths}
            )

    def _set_directory_attributes(self, paths: Iterable[str]) -> None:
        if self._store.has_file_attributes and (paths := set(paths)):
            directories = self._tree.directories
            if items := {
                get_output_key(path): directories[path] for path in paths & {*directories}
            }:
                check_guard(self._guard)
                self._store.set_attributes(items)

    def _remove_surplus_files(
        self, sizes: dict[str, int], receipts: dict[str, bytes] | None = None
    ) -> dict[str, int]:
        """Return those of the listed `sizes` that belong to files of the tree.

        A file without a receipt may be the user's, so it is moved and not deleted.
        """
        store, files = self._store, self._tree.files
        if not (other_paths := {path for path in sizes if path not in files}):
            return sizes
        known_paths = (read_receipts(store, self._job_id) if receipts is None else receipts).keys()
        # A job that was started in output/ has its store there, and may be running.
        job_keys = tuple(list_nested_jobs(store, map(get_output_key, other_paths - known_paths)))
        needed_paths = {*files, *(f"{path}/" for path in self._tree.directories)}
        surplus = select_clashes(other_paths, needed_paths) | {
            path for path in other_paths if not get_output_key(path).startswith(job_keys)
        }

        def remove_file(path: str) -> None:
            key = get_output_key(path)
            # Another node may have moved the file, and a name that is no key cannot be read.
            with contextlib.suppress(FileNotFoundError, InvalidKeyError):
                if path not in known_paths:
                    target_key = f"{UNKNOWN_OUTPUT_DIRECTORY_NAME}/{path}"
                    store.put_stream(target_key, store.get_stream(key), byte_count=sizes[path])
                check_guard(self._guard)
                store.delete(key)

        map_in_threads(remove_file, surplus, REMOVAL_THREAD_COUNT)
        return {path: size for path, size in sizes.items() if path in files}


def write_final_file(
    store: Store, contents: FileContents, key: str, file: OutputFile, output_id: str, guard: Guard
) -> None:
    """Write `file` of the output commit `output_id` to `key`."""
    parts = contents.read_file(file)
    if not store.put_guarded(
        key, parts, guard, output_id=output_id, byte_count=file.size, attributes=file.attributes
    ):
        check_guard(guard)
        raise StoreError(f"cannot write {key!r}: another node's request conflicts with it")
    _check_written_size(key, store.get_size(key), file.size)


def _check_written_size(key: str, size: int | None, expected_size: int) -> None:
    if size != expected_size:
        raise StoreError(f"{key!r} has the size {size} after a write of {expected_size} bytes")
