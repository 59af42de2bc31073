"""Writes `output/` while the job runs. The methods block, and can be repeated after any exception.

One publisher adds and replaces files. It deletes none: a store cannot fence a delete, so a
suspended node could remove a file of the final output. The final publication fences this publisher.
"""

import contextlib
import functools
import zlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.publication.file_writer import FileWriter, Guard, check_guard
from tideover.filesystem.publication.output_tree import OutputFile, OutputTree
from tideover.filesystem.publication.paths import select_clashes
from tideover.filesystem.publication.progress import ProgressLog
from tideover.filesystem.publication.receipts import (
    ANNOUNCED,
    append_receipt,
    compute_summary_interval,
    read_receipts,
)
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.keys import InvalidKeyError
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME

# A store cannot append. So a larger file waits until it has been unchanged for twice as many
# publications as it has ever paused between two writes, or until the job is being stopped.
MAX_EAGER_BYTES = 1 << 20
# A file that keeps one of this many first parts has grown. Any other was replaced.
COMPARED_PART_COUNT = 16
RECEIPT_FILE_COUNT = 4096


@dataclass
class _FileHistory:
    """A large file's last change and its longest pause, counted in publications."""

    version: bytes
    digests: set[bytes]
    change_index: int
    longest_pause: int


def list_output_sizes(store: Store) -> dict[str, int]:
    """Return the size of each file of `output/`, by its path."""
    sizes = store.list_sizes(OUTPUT_DIRECTORY_NAME)
    return {key.partition("/")[2]: size for key, size in sizes.items()}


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
        self._publication_count = self._receipt_count = 0

    def publish(self, tree: OutputTree, guard: Guard, *, is_repeated: bool = False) -> None:
        """Write the files that are due. Raise `SupersededError` once `guard` returns False.

        With `is_repeated`, `output/` may have files of a later commit, so none is replaced.
        """
        if self._versions is None:
            self._versions = self._read_versions(tree)
        versions = self._versions
        self._publication_count += 1
        self._histories = {
            path: item for path, item in self._histories.items() if path in tree.files
        }
        is_stopping = functools.cache(self.is_job_stopping)
        due_paths = {
            path
            for path, file in tree.files.items()
            # A receipt of format 3 has no attributes, which are not worth a second write.
            if versions.get(path) not in (file.version, self._get_receipt_version(file))
            and not (is_repeated and versions.get(path))
            and file.size <= self._store.max_guarded_bytes
            and (self._is_due(path, file) or is_stopping())
        }
        paths = sorted(due_paths - select_clashes(due_paths, versions.keys()), key=tree.locate_file)
        for start in range(0, len(paths), RECEIPT_FILE_COUNT):
            self._write_files(tree, paths[start : start + RECEIPT_FILE_COUNT], guard)
        self._delete_unused_uploads(tree)

    def _write_files(self, tree: OutputTree, paths: list[str], guard: Guard) -> None:
        assert self._versions is not None
        check_guard(guard)
        new_paths = {path for path in paths if path not in self._versions}
        self._append_receipt(dict.fromkeys(new_paths, ANNOUNCED))
        get_label = functools.partial(self._get_upload_label, tree)
        # It may have a path with another version.
        self._upload_log.state.written_paths.clear()
        with FileWriter(self._store, tree, self._upload_log, guard, "", get_label) as writer:
            failed_paths = writer.write_files(paths, new_paths)
        if failed_paths:  # The user's file or link may be in the way, until the finish.
            self._store.get_size(OUTPUT_DIRECTORY_NAME)  # It raises if that is a link itself.
        self._append_receipt(
            {
                path: ANNOUNCED
                if path in failed_paths
                else self._get_receipt_version(tree.files[path])
                for path in paths
            }
        )

    @functools.cached_property
    def _upload_log(self) -> ProgressLog:
        """A resume continues no upload, since a backup may have records of parts that it lacks."""
        store, prefix = self._store, f"{get_record_prefix(self._job_id)}/uploads"
        run_index = tail.run_index if (tail := CommitLog(store).read_tail()) else 0
        for name in store.list_directories(prefix):
            if int(name) < run_index:
                (log := ProgressLog(store, f"{prefix}/{name}")).load_records()
                store.delete_incomplete_writes(item.name for item in log.state.uploads.values())
                log.clear_records()
        (log := ProgressLog(store, f"{prefix}/{run_index}")).load_records()
        return log

    def _get_upload_label(self, tree: OutputTree, path: str) -> str:
        return f"{self._get_receipt_version(tree.files[path]).hex()}/{path}"

    def _delete_unused_uploads(self, tree: OutputTree) -> None:
        """Keep an earlier publisher's upload while its file is unchanged, since it becomes due."""
        assert self._versions is not None
        uploads = self._upload_log.state.uploads
        for label, upload in list(uploads.items()):
            version, _, path = label.partition("/")
            if self._versions.get(path, ANNOUNCED).hex() != version:
                if path in tree.files and label == self._get_upload_label(tree, path):
                    continue
                self._store.delete_incomplete_writes([upload.name])
            del uploads[label]
        if not uploads:
            self._upload_log.clear_records()

    def _get_receipt_version(self, file: OutputFile) -> bytes:
        suffix = b" %o %d" % file.attributes if self._store.has_file_attributes else b""
        return file.version + suffix

    def is_job_stopping(self) -> bool:
        tail = CommitLog(self._store).read_tail()
        return tail is not None and (tail.stop_request_index is not None or tail.kind == "stop")

    def _append_receipt(self, versions: dict[str, bytes]) -> None:
        assert self._versions is not None
        append_receipt(self._store, self._job_id, versions)
        self._versions.update(versions)
        self._receipt_count += bool(versions)
        if self._receipt_count >= compute_summary_interval(len(self._versions)):
            read_receipts(self._store, self._job_id, may_summarize=True)
            self._receipt_count = 0

    def _read_versions(self, tree: OutputTree) -> dict[str, bytes]:
        """A restored backup, or the user, can have changed `output/` since a receipt."""
        versions = read_receipts(self._store, self._job_id, may_summarize=True)
        sizes = {}
        with contextlib.suppress(InvalidKeyError):
            sizes = list_output_sizes(self._store) if versions else {}
        for path, file in tree.files.items():
            if has_version(versions, path, file) and sizes.get(path) != file.size:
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
