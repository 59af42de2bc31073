"""Writes `output/`. The methods block, and can be repeated after any exception.

While the job runs, one publisher adds and replaces files. It deletes none: a store cannot fence a
delete, so a suspended node could remove a file of the final output. The final publication fences
that publisher, and then makes `output/` equal to its commit by comparing the bytes.
"""

import contextlib
import functools
import zlib
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass

from tideover.errors import StoreError
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import FileContents, OutputFile, OutputTree
from tideover.filesystem.publication.paths import get_parent_paths, select_clashes
from tideover.filesystem.publication.receipts import ANNOUNCED, append_receipt, read_receipts
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.deletions import list_nested_jobs
from tideover.store.keys import InvalidKeyError
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME

UNKNOWN_OUTPUT_DIRECTORY_NAME = "unknown-output"
# A store cannot append. So a larger file waits until it has been unchanged for twice as many
# publications as it has ever paused between two writes, or until the job is being stopped.
MAX_EAGER_BYTES = 1 << 20
# A file that keeps one of this many first parts has grown. Any other was replaced.
COMPARED_PART_COUNT = 16
BATCH_FILE_COUNT = 1024
# Of the final output. Each publisher lists all of it, and the chunks are in the store anyway.
MAX_PUBLISHER_COUNT = 64

Guard = Callable[[], bool]


class SupersededError(Exception):
    """A publication's guard has returned False."""


@dataclass
class _FileHistory:
    """A large file's last change and its longest pause, counted in publications."""

    version: bytes
    digests: set[bytes]
    change_index: int
    longest_pause: int


def get_output_key(path: str) -> str:
    return f"{OUTPUT_DIRECTORY_NAME}/{path}"


def list_output_paths(store: Store) -> set[str]:
    return {key.partition("/")[2] for key in store.list_keys(OUTPUT_DIRECTORY_NAME)}


def select_share(paths: Iterable[str], group: int, group_count: int) -> set[str]:
    """Return those of `paths` for which `group` is responsible."""
    return {
        path for path in paths if zlib.crc32(path.encode(errors="replace")) % group_count == group
    }


def has_version(versions: Mapping[str, bytes], path: str, file: OutputFile) -> bool:
    """Return whether the receipts' `versions` have the bytes of `file`, with any attributes."""
    return versions.get(path, ANNOUNCED).startswith(file.version)


class RunningPublisher:
    """Publishes the commits of a running job. Its first call reconciles the receipts."""

    def __init__(self, store: Store, job_id: str) -> None:
        self._store = store
        self._job_id = job_id
        self._versions: dict[str, bytes] | None = None
        self._histories: dict[str, _FileHistory] = {}
        self._publication_count = 0

    def publish(self, tree: OutputTree, guard: Guard) -> None:
        """Write the files that are due. Raise `SupersededError` once `guard` returns False."""
        if self._versions is None:
            self._versions = self._read_versions(tree)
        versions = self._versions
        self._publication_count += 1
        self._histories = {
            path: item for path, item in self._histories.items() if path in tree.files
        }
        is_stopping = functools.cache(self._is_job_stopping)
        due_paths = {
            path
            for path, file in tree.files.items()
            # A receipt of format 3 has no attributes, which are not worth a second write.
            if versions.get(path) not in (file.version, self._get_receipt_version(file))
            and file.size <= self._store.max_guarded_bytes
            and (self._is_due(path, file) or is_stopping())
        }
        paths = sorted(due_paths - select_clashes(due_paths, versions.keys()))

        def write_file(path: str) -> bytes:
            file = tree.files[path]
            key, parts = get_output_key(path), tree.read_file(file)
            try:
                if not self._store.put_guarded(key, parts, guard, attributes=file.attributes):
                    check_guard(guard)
                    return ANNOUNCED
            except InvalidKeyError:
                self._store.get_size(OUTPUT_DIRECTORY_NAME)  # It raises if that is a link itself.
                return ANNOUNCED  # The user's file or link is in the way, until the finish.
            return self._get_receipt_version(file)

        for start in range(0, len(paths), BATCH_FILE_COUNT):
            check_guard(guard)
            batch = paths[start : start + BATCH_FILE_COUNT]
            self._append_receipt({path: ANNOUNCED for path in batch if path not in versions})
            self._append_receipt(dict(zip(batch, map_in_threads(write_file, batch), strict=True)))

    def _get_receipt_version(self, file: OutputFile) -> bytes:
        suffix = b" %o %d" % file.attributes if self._store.has_file_attributes else b""
        return file.version + suffix

    def _is_job_stopping(self) -> bool:
        tail = CommitLog(self._store).read_tail()
        return tail is not None and (tail.stop_request_index is not None or tail.kind == "stop")

    def _read_size(self, path: str) -> int | None:
        with contextlib.suppress(InvalidKeyError):
            return self._store.get_size(get_output_key(path))
        return None

    def _append_receipt(self, versions: dict[str, bytes]) -> None:
        assert self._versions is not None
        append_receipt(self._store, self._job_id, versions)
        self._versions.update(versions)

    def _read_versions(self, tree: OutputTree) -> dict[str, bytes]:
        """A restored backup, or the user, can have changed `output/` since a receipt."""
        versions = read_receipts(self._store, self._job_id)
        paths = [path for path, file in tree.files.items() if has_version(versions, path, file)]
        sizes = map_in_threads(self._read_size, paths)
        for path, size in zip(paths, sizes, strict=True):
            if size != tree.files[path].size:
                versions[path] = ANNOUNCED
        return versions

    def _is_due(self, path: str, file: OutputFile) -> bool:
        if file.size <= MAX_EAGER_BYTES:
            return True
        index, history = self._publication_count, self._histories.get(path)
        if history is None or history.version != file.version:
            digests = {part.digest or part.input_path for part in file.parts[:COMPARED_PART_COUNT]}
            pause = 0
            if history is not None and not digests.isdisjoint(history.digests):
                pause = max(history.longest_pause, index - history.change_index)
            history = self._histories[path] = _FileHistory(file.version, digests, index, pause)
        return index - history.change_index >= max(1, 2 * history.longest_pause)


class FinalPublisher:
    """Publishes one group's share of the output commit `output_id`.

    When `publish` has returned for all groups, `output/` has exactly the files of `tree`.
    """

    def __init__(
        self, store: Store, job_id: str, tree: OutputTree, output_id: str, guard: Guard
    ) -> None:
        self._store = store
        self._job_id = job_id
        self._tree = tree
        self._output_id = output_id
        self._guard = guard
        self._completed_paths: set[str] = set()
        self._removed_paths: set[str] = set()

    def publish(self, group: int, group_count: int) -> None:
        """Raise `SupersededError` once the guard returns False."""
        store, group_count = self._store, min(group_count, MAX_PUBLISHER_COUNT)
        check_guard(self._guard)
        store.fence_guarded_writes(self._output_id)
        if group >= group_count:
            return
        paths = select_share(self._tree.files, group, group_count)
        store.move_special_files(OUTPUT_DIRECTORY_NAME, UNKNOWN_OUTPUT_DIRECTORY_NAME)
        directories = select_share(self._tree.directories, group, group_count)
        needed_paths = paths | {f"{path}/" for path in directories}
        stored_paths = self._remove_surplus_files(needed_paths, group, group_count)
        append_receipt(store, self._job_id, dict.fromkeys(paths - self._completed_paths, ANNOUNCED))
        errors = map_in_threads(
            lambda path: self._write_file(path, may_exist=path in stored_paths),
            sorted(paths - self._completed_paths),
        )
        store.sync_keys(map(get_output_key, paths))  # A file's earlier writer may not have.
        # S3 may have applied a stale completion after the first delete.
        self._remove_surplus_files(needed_paths, group, group_count)
        if error := next(filter(None, errors), None):
            raise error
        self._set_attributes(paths & stored_paths, needed_paths | self._removed_paths)

    def _write_file(self, path: str, *, may_exist: bool) -> InvalidKeyError | None:
        """Return the error of a key that the store rejects, so that the others are written."""
        key, file = get_output_key(path), self._tree.files[path]
        try:
            if not (may_exist and self._tree.is_stored(key, file)):
                write_final_file(self._store, self._tree, key, file, self._output_id, self._guard)
        except InvalidKeyError as error:
            return error
        self._completed_paths.add(path)
        return None

    def _set_attributes(self, kept_paths: set[str], changed_paths: set[str]) -> None:
        """Each publisher that has changed a directory sets its time, so the last one does too."""
        tree = self._tree
        if self._store.has_file_attributes:
            directories = get_parent_paths(changed_paths) & tree.directories.keys()
            attributes = {path: tree.files[path].attributes for path in kept_paths}
            attributes |= {path: tree.directories[path] for path in directories}
            check_guard(self._guard)
            self._store.set_attributes(
                {get_output_key(path): item for path, item in attributes.items()}
            )

    def _remove_surplus_files(self, own_paths: set[str], group: int, group_count: int) -> set[str]:
        """Return those of `own_paths` that exist.

        A file without a receipt may be the user's, so it is moved and not deleted.
        """
        stored_paths = list_output_paths(self._store)
        other_paths = stored_paths.difference(self._tree.files)
        clashes = select_clashes(other_paths, own_paths)
        surplus = select_share(other_paths, group, group_count) | clashes
        receipts = read_receipts(self._store, self._job_id) if surplus else {}
        # A job that was started in output/ has its store there, and may be running.
        unknown_keys = map(get_output_key, other_paths.difference(receipts) if surplus else ())
        job_keys = tuple(list_nested_jobs(self._store, unknown_keys))
        surplus = clashes | {
            item for item in surplus if not get_output_key(item).startswith(job_keys)
        }

        def remove_file(path: str) -> None:
            key = get_output_key(path)
            # Another group may have moved the file, and a name that is no key cannot be read.
            with contextlib.suppress(FileNotFoundError, InvalidKeyError):
                if path not in receipts:
                    self._store.put_stream(
                        f"{UNKNOWN_OUTPUT_DIRECTORY_NAME}/{path}",
                        self._store.get_stream(key),
                        byte_count=self._store.get_size(key) or 0,
                    )
                check_guard(self._guard)
                self._store.delete(key)

        self._removed_paths |= surplus
        map_in_threads(remove_file, surplus)
        return stored_paths & own_paths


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
    if (size := store.get_size(key)) != file.size:
        raise StoreError(f"{key!r} has the size {size} after a write of {file.size} bytes")


def check_guard(guard: Guard) -> None:
    """Raise `SupersededError` if `guard` returns False."""
    if not guard():
        raise SupersededError
