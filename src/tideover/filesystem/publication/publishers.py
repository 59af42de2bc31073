"""Writes `output/`. The methods block, and can be repeated after any exception.

While the job runs, one publisher adds and replaces files. It deletes none: a store cannot fence a
delete, so a suspended node could remove a file of the final output. The final publication fences
that publisher, and then makes `output/` equal to its commit by comparing the bytes.
"""

import contextlib
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from tideover.errors import StoreError
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import FileContents, OutputFile, OutputTree
from tideover.filesystem.publication.paths import select_clashes
from tideover.filesystem.publication.receipts import ANNOUNCED, append_receipt, read_receipts
from tideover.store.base import Store
from tideover.store.keys import InvalidKeyError
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME

UNKNOWN_OUTPUT_DIRECTORY_NAME = "unknown-output"
# A store cannot append. So a larger file waits until it has been unchanged for as many
# publications as it had been growing.
MAX_EAGER_BYTES = 1 << 20
BATCH_FILE_COUNT = 1024
# Of the final output. Each publisher lists all of it, and the chunks are in the store anyway.
MAX_PUBLISHER_COUNT = 64

Guard = Callable[[], bool]


class SupersededError(Exception):
    """A publication's guard has returned False."""


@dataclass
class _FileHistory:
    """The indices of the publications at which a large file was first seen, and last changed."""

    version: bytes
    digests: set[bytes]
    first_index: int
    change_index: int


def get_output_key(path: str) -> str:
    return f"{OUTPUT_DIRECTORY_NAME}/{path}"


def list_output_paths(store: Store) -> set[str]:
    return {key.partition("/")[2] for key in store.list_keys(OUTPUT_DIRECTORY_NAME)}


def select_share(paths: Iterable[str], group: int, group_count: int) -> set[str]:
    """Return those of `paths` for which `group` is responsible."""
    return {
        path for path in paths if zlib.crc32(path.encode(errors="replace")) % group_count == group
    }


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
        changed = {path for path, file in tree.files.items() if versions.get(path) != file.version}
        self._histories = {path: item for path, item in self._histories.items() if path in changed}
        due_paths = {path for path in changed if self._is_due(path, tree.files[path])}
        paths = sorted(due_paths - select_clashes(due_paths, versions.keys()))

        def write_file(path: str) -> bytes:
            file = tree.files[path]
            try:
                if not self._store.put_guarded(get_output_key(path), tree.read_file(file), guard):
                    check_guard(guard)
                    return ANNOUNCED
            except InvalidKeyError:
                if select_clashes([path], list_output_paths(self._store)):
                    return ANNOUNCED  # The user's file is in the way, until the finish.
                raise
            return file.version

        for start in range(0, len(paths), BATCH_FILE_COUNT):
            check_guard(guard)
            batch = paths[start : start + BATCH_FILE_COUNT]
            self._append_receipt({path: ANNOUNCED for path in batch if path not in versions})
            self._append_receipt(dict(zip(batch, map_in_threads(write_file, batch), strict=True)))

    def _append_receipt(self, versions: dict[str, bytes]) -> None:
        assert self._versions is not None
        append_receipt(self._store, self._job_id, versions)
        self._versions.update(versions)

    def _read_versions(self, tree: OutputTree) -> dict[str, bytes]:
        """A restored backup, or the user, can have changed `output/` since a receipt."""
        versions = read_receipts(self._store, self._job_id)
        paths = [path for path, file in tree.files.items() if versions.get(path) == file.version]
        sizes = map_in_threads(self._store.get_size, map(get_output_key, paths))
        for path, size in zip(paths, sizes, strict=True):
            if size != tree.files[path].size:
                versions[path] = ANNOUNCED
        return versions

    def _is_due(self, path: str, file: OutputFile) -> bool:
        if file.size <= MAX_EAGER_BYTES:
            return True
        index, history = self._publication_count, self._histories.get(path)
        if history is None or history.version != file.version:
            digests = {part.digest or part.input_path for part in file.parts}
            has_grown = history is not None and not digests.isdisjoint(history.digests)
            first_index = history.first_index if history and has_grown else index
            history = self._histories[path] = _FileHistory(
                file.version, digests, first_index, index
            )
        is_settled = index - history.change_index > history.change_index - history.first_index
        return is_settled and file.size <= self._store.max_guarded_bytes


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

    def publish(self, group: int, group_count: int) -> None:
        """Raise `SupersededError` once the guard returns False."""
        store, group_count = self._store, min(group_count, MAX_PUBLISHER_COUNT)
        check_guard(self._guard)
        store.fence_guarded_writes(self._output_id)
        if group >= group_count:
            return
        paths = select_share(self._tree.files, group, group_count)
        stored_paths = self._remove_surplus_files(paths, group, group_count)
        append_receipt(store, self._job_id, dict.fromkeys(paths - self._completed_paths, ANNOUNCED))
        map_in_threads(
            lambda path: self._write_file(path, may_exist=path in stored_paths),
            sorted(paths - self._completed_paths),
        )
        store.sync_keys(map(get_output_key, paths))  # A file's earlier writer may not have.
        # S3 may have applied a stale completion after the first delete.
        self._remove_surplus_files(paths, group, group_count)

    def _write_file(self, path: str, *, may_exist: bool) -> None:
        key, file = get_output_key(path), self._tree.files[path]
        if not (may_exist and self._tree.is_stored(key, file)):
            write_final_file(self._store, self._tree, key, file, self._output_id, self._guard)
        self._completed_paths.add(path)

    def _remove_surplus_files(self, own_paths: set[str], group: int, group_count: int) -> set[str]:
        """Return those of `own_paths` that exist.

        A file without a receipt may be the user's, so it is moved and not deleted.
        """
        stored_paths = list_output_paths(self._store)
        surplus = stored_paths.difference(self._tree.files)
        surplus = select_share(surplus, group, group_count) | select_clashes(surplus, own_paths)
        receipts = read_receipts(self._store, self._job_id) if surplus else {}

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

        map_in_threads(remove_file, surplus)
        return stored_paths & own_paths


def write_final_file(
    store: Store, contents: FileContents, key: str, file: OutputFile, output_id: str, guard: Guard
) -> None:
    """Write `file` of the output commit `output_id` to `key`."""
    parts = contents.read_file(file)
    if not store.put_guarded(key, parts, guard, output_id=output_id, byte_count=file.size):
        check_guard(guard)
        raise StoreError(f"cannot write {key!r}: another node's request conflicts with it")
    if (size := store.get_size(key)) != file.size:
        raise StoreError(f"{key!r} has the size {size} after a write of {file.size} bytes")


def check_guard(guard: Guard) -> None:
    """Raise `SupersededError` if `guard` returns False."""
    if not guard():
        raise SupersededError
