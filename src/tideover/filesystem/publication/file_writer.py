"""Moves the bytes of a tree's files to `output/`, and compares them there. The methods block.

Small files go in batches, in the order of their chunks, so that each chunk is read once. A large
one goes in parts, which any node can continue. The file server takes the bytes from its own chunks.
"""

import contextlib
import functools
import io
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple, Self, TypeVar

from tideover.filesystem.content.chunk_ids import get_digest
from tideover.filesystem.content.chunks import get_chunk_key
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import OutputTree, Part
from tideover.filesystem.publication.progress import Progress, ProgressLog
from tideover.store.base import GuardedFile, SharedUpload, Store, StoreFullError, UploadEndedError
from tideover.store.contents import InvalidSourceError, ObjectRange
from tideover.store.keys import InvalidKeyError
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME
from tideover.store.s3_settings import (
    GUARDED_PART_SIZE,
    PART_SIZE,
    SMALL_OBJECT_SIZE,
    select_part_size,
)
from tideover.support.thread_cores import read_current_cores, set_thread_cores

MAX_SMALL_FILE_BYTES = GUARDED_PART_SIZE
BATCH_BYTES = 1 << 20  # A batch ends with the file that reaches this.
MAX_BATCH_FILE_COUNT = 256
CACHED_CHUNK_COUNT = 32
MAX_RANGE_COUNT = 1 << 18  # More would exceed the size of a request to the file server.
# With 100 ms of latency, each read of a chunk in flight adds 10 MB/s.
READS_PER_TRANSFER = 4
# Each holds a batch or a part. While the job runs, they share the node with the ranks.
RUNNING_TRANSFER_COUNT, FINAL_TRANSFER_COUNT = 8, 16
MIN_TRANSFER_COUNT = 3

Guard = Callable[[], bool]
Item = TypeVar("Item")
Result = TypeVar("Result")


class SupersededError(Exception):
    """A publication's guard has returned False."""


class FileRange(NamedTuple):
    path: str
    start: int
    end: int


def check_guard(guard: Guard) -> None:
    """Raise `SupersededError` if `guard` returns False."""
    if not guard():
        raise SupersededError


def get_output_key(path: str) -> str:
    return f"{OUTPUT_DIRECTORY_NAME}/{path}"


def split_file(path: str, byte_count: int) -> list[FileRange]:
    """Return the ranges of the parts of a final upload, which are also those of a comparison."""
    part_bytes = select_part_size(byte_count)
    starts = range(0, max(byte_count, 1), part_bytes)
    return [FileRange(path, start, min(start + part_bytes, byte_count)) for start in starts]


class FileWriter:
    """A context with the threads of one attempt. Methods may raise `SupersededError`.

    `get_upload_label` returns the name of a path's upload in `log`. Equal names imply equal files.
    """

    def __init__(
        self,
        store: Store,
        tree: OutputTree,
        log: ProgressLog,
        guard: Guard,
        output_id: str = "",
        get_upload_label: Callable[[str], str] = str,
    ) -> None:
        self._store, self._tree, self._log = store, tree, log
        self._guard, self._output_id, self._get_upload_label = guard, output_id, get_upload_label
        self._transfer_count = FINAL_TRANSFER_COUNT if output_id else RUNNING_TRANSFER_COUNT
        self._all_cores = os.sched_getaffinity(0)
        # While the job runs, one rank would have to share its core with all of them.
        is_bound = output_id and store.has_file_attributes
        self._batch_cores = read_current_cores() if is_bound else self._all_cores
        self._transfers = ThreadPoolExecutor(self._transfer_count, "tideover-output")
        self._reads = ThreadPoolExecutor(
            READS_PER_TRANSFER * self._transfer_count,
            "tideover-read",
            set_thread_cores,
            (self._all_cores,),
        )
        self._start_read = functools.lru_cache(CACHED_CHUNK_COUNT)(
            lambda digest: self._reads.submit(tree.fetch_chunk, digest)
        )
        self._read_lock, self._buffer_condition = threading.Lock(), threading.Condition()
        self._buffer_sizes: list[int] = []
        self._error: BaseException | None = None
        self._upload_names: set[str] = set()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        """Partial uploads must not keep the store full: no commit or stop could be recorded."""
        self._transfers.shutdown(cancel_futures=True)
        self._reads.shutdown(cancel_futures=True)
        if isinstance(error, StoreFullError):
            names = {upload.name for upload in self._log.state.uploads.values()}
            self._store.delete_incomplete_writes(names | self._upload_names)

    def write_files(self, paths: Iterable[str], new_paths: Set[str] = frozenset()) -> set[str]:
        """Return the paths that are not surely written. `new_paths` are probably absent."""
        tree, remaining = self._tree, set(paths) - self._log.state.written_paths
        large_paths = {path for path in remaining if tree.get_size(path) > MAX_SMALL_FILE_BYTES}
        ranges = [FileRange(path, 0, tree.get_size(path)) for path in remaining - large_paths]
        batches = self._group_ranges(ranges)
        self._map_transfers(lambda batch: self._write_batch(batch, new_paths), batches)
        map_in_threads(self._write_large_file, sorted(large_paths))
        return remaining - self._log.state.written_paths

    def compare_ranges(self, ranges: Iterable[FileRange]) -> set[str]:
        """Return the paths that have other bytes in one of the ranges."""
        state, different_paths = self._log.state, set[str]()

        def compare_batch(batch: list[FileRange]) -> None:
            batch = [item for item in batch if item.path not in different_paths]
            results = dict(zip(batch, self._compare_batch(batch), strict=True))
            different_paths.update(item.path for item in batch if not results[item])
            self._add_progress(Progress(equal_ranges={item[:2] for item in batch if results[item]}))

        remaining = (item for item in ranges if item[:2] not in state.equal_ranges)
        self._map_transfers(compare_batch, self._group_ranges(remaining))
        return different_paths

    def create_upload(self, path: str) -> SharedUpload | None:
        size, attributes = self._tree.get_size(path), self._tree.get_attributes(path)
        return self._store.create_upload(get_output_key(path), size, attributes, self._output_id)

    def write_parts(self, path: str, upload: SharedUpload, indices: Iterable[int]) -> None:
        """Write the parts that the log lacks, until the upload has ended."""
        has_ended = threading.Event()
        self._upload_names.add(upload.name)

        def write_part(index: int) -> None:
            if has_ended.is_set():
                return
            start = index * upload.part_bytes
            item = FileRange(path, start, min(start + upload.part_bytes, upload.byte_count))
            try:
                tag = self._transfer([item], lambda c: self._store.write_part(upload, index, c[0]))
                self._add_progress(Progress(part_tags={(upload.name, index): tag}))
            except UploadEndedError:
                has_ended.set()

        tags = self._log.state.part_tags
        self._map_transfers(write_part, [i for i in indices if (upload.name, i) not in tags])

    def complete_upload(self, path: str, upload: SharedUpload) -> None:
        """Add `path` to the log's written paths, or else delete the upload."""
        known_tags, part_count = self._log.state.part_tags, upload.part_count
        keys = ((upload.name, index) for index in range(part_count))
        tags = [known_tags[key] for key in keys if key in known_tags]
        with contextlib.suppress(InvalidKeyError):
            if len(tags) == part_count and self._store.complete_upload(upload, tags, self._guard):
                self._add_progress(Progress(written_paths={path}))
                return
        check_guard(self._guard)
        self._store.delete_incomplete_writes([upload.name])

    def _write_batch(self, batch: list[FileRange], new_paths: Set[str]) -> None:
        def put_files(contents: list[list[bytes | ObjectRange]]) -> list[bool]:
            files = [
                GuardedFile(
                    get_output_key(path),
                    content,
                    self._tree.get_attributes(path),
                    path in new_paths,
                )
                for (path, _, _), content in zip(batch, contents, strict=True)
            ]
            return self._store.put_guarded_files(files, self._guard, self._output_id)

        if sum(item.end for item in batch) <= SMALL_OBJECT_SIZE * len(batch):
            set_thread_cores(self._batch_cores)
        try:
            results = dict(zip(batch, self._transfer(batch, put_files), strict=True))
        finally:
            set_thread_cores(self._all_cores)
        self._add_progress(Progress(written_paths={item.path for item in batch if results[item]}))
        if failed := [item for item in batch if not results[item]]:
            check_guard(self._guard)
            if repeated := [item for item in failed if item.path in new_paths]:
                self._write_batch(repeated, frozenset())

    def _write_large_file(self, path: str) -> None:
        label, state = self._get_upload_label(path), self._log.state
        if upload := state.uploads.get(label):
            self._finish_upload(path, upload)
        if path in state.written_paths or self._error:
            return
        with contextlib.suppress(InvalidKeyError):
            if upload := self.create_upload(path):
                self._add_progress(Progress(uploads={label: upload}))
                self._log.save_progress()  # Only a recorded upload is deleted after a node's loss.
                self._finish_upload(path, upload)
                return
            key, file = get_output_key(path), self._tree.files[path]
            parts, guard = self._tree.read_file(file), self._guard
            if self._store.put_guarded(
                key, parts, guard, output_id=self._output_id, attributes=file.attributes
            ):
                self._add_progress(Progress(written_paths={path}))

    def _finish_upload(self, path: str, upload: SharedUpload) -> None:
        self.write_parts(path, upload, range(upload.part_count))
        self.complete_upload(path, upload)

    def _compare_batch(self, batch: list[FileRange]) -> list[bool]:
        store, tree = self._store, self._tree

        def compare_in_store(contents: list[list[bytes | ObjectRange]]) -> list[bool]:
            pairs = zip(batch, contents, strict=True)
            return store.compare_contents([(get_output_key(p), s, c) for (p, s, _), c in pairs])

        byte_count = sum(item.end - item.start for item in batch)
        if store.can_read_ranges() and byte_count <= 2 * PART_SIZE:
            return self._transfer(batch, compare_in_store, is_paced=False)
        if store.can_read_ranges():  # A request's size is limited, and holes are sent as bytes.
            pieces = [
                FileRange(path, offset, min(offset + PART_SIZE, end))
                for path, start, end in batch
                for offset in range(start, end, PART_SIZE)
            ]
            different_paths = {item.path for item in pieces if not self._compare_batch([item])[0]}
            return [item.path not in different_paths for item in batch]

        def read_range(item: FileRange) -> bytes:
            return store.get_range(get_output_key(item.path), item.start, item.end - item.start)

        with self._reserve_buffer(byte_count):
            results, unmatched = [True] * len(batch), list[tuple[int, Part, bytes]]()
            for index, stored in enumerate(self._reads.map(read_range, batch)):
                stream = io.BytesIO(stored)
                for part in tree.list_range_parts(*batch[index]):
                    if not part.is_whole_chunk(data := stream.read(part.size)):
                        unmatched.append((index, part, data))
            expected = self._read_parts([part for _, part, _ in unmatched])
            for (index, _, data), expected_data in zip(unmatched, expected, strict=True):
                results[index] &= data == expected_data
            return results

    def _transfer(
        self,
        ranges: list[FileRange],
        send: Callable[[list[list[bytes | ObjectRange]]], Result],
        *,
        is_paced: bool = True,
    ) -> Result:
        """Call `send` with the content of each range. A damaged chunk raises on this node."""
        part_lists = [self._tree.list_range_parts(*item) for item in ranges]
        with self._reserve_buffer(sum(item.end - item.start for item in ranges)):
            if is_paced:
                for item in ranges:
                    self._tree.pace_transfer(item.end - item.start)
            if self._store.can_read_ranges() and sum(map(len, part_lists)) <= MAX_RANGE_COUNT:
                with contextlib.suppress(InvalidSourceError):
                    return send([list(map(self._refer_to_part, parts)) for parts in part_lists])
            data = iter(self._read_parts([part for parts in part_lists for part in parts]))
            return send([[next(data) for _ in parts] for parts in part_lists])

    def _refer_to_part(self, part: Part) -> bytes | ObjectRange:
        if part.digest:
            key = get_chunk_key(part.digest)
            return ObjectRange(key, get_digest(part.digest), part.offset, part.size)
        return self._tree.read_part(part)

    def _read_parts(self, parts: list[Part]) -> list[bytes]:
        """Read each chunk once. A part may be a few bytes, so only some chunks are held at once."""
        indices_by_source: dict[bytes | int, list[int]] = {}
        for index, part in enumerate(parts):
            indices_by_source.setdefault(part.digest or index, []).append(index)
        results, sources = [b""] * len(parts), list(indices_by_source)
        # The transfers of large parts are few, so each has more reads in flight.
        byte_count = sum(part.size for part in parts)
        window_size = min(max(8, byte_count >> 21), READS_PER_TRANSFER * self._transfer_count)
        futures: dict[bytes | int, Future[bytes]] = {}
        for position in range(-window_size, len(sources)):
            if position >= 0:
                data = futures.pop(source := sources[position]).result()
                for index in indices_by_source[source]:
                    offset = parts[index].offset if isinstance(source, bytes) else 0
                    results[index] = data[offset : offset + parts[index].size]
            for source in sources[position + window_size : position + window_size + 1]:
                with self._read_lock:
                    futures[source] = (
                        self._start_read(source)
                        if isinstance(source, bytes)
                        else self._reads.submit(self._tree.read_part, parts[source])
                    )
        return results

    @contextlib.contextmanager
    def _reserve_buffer(self, byte_count: int) -> Iterator[None]:
        """The parts of a file above 84 GB exceed `PART_SIZE`, so fewer of them are in flight."""
        sizes, max_bytes = self._buffer_sizes, self._transfer_count * PART_SIZE
        with self._buffer_condition:
            self._buffer_condition.wait_for(
                lambda: len(sizes) < MIN_TRANSFER_COUNT or sum(sizes) + byte_count <= max_bytes
            )
            sizes.append(byte_count)
        try:
            yield
        finally:
            with self._buffer_condition:
                sizes.remove(byte_count)
                self._buffer_condition.notify_all()

    def _group_ranges(self, ranges: Iterable[FileRange]) -> list[list[FileRange]]:
        batches, byte_count = list[list[FileRange]](), BATCH_BYTES
        for item in sorted(ranges, key=lambda item: (self._tree.locate_file(item.path), item)):
            if byte_count >= BATCH_BYTES or len(batches[-1]) == MAX_BATCH_FILE_COUNT:
                batches.append([])
                byte_count = 0
            batches[-1].append(item)
            byte_count += item.end - item.start
        return batches

    def _add_progress(self, progress: Progress) -> None:
        if self._log.add_progress(progress):
            check_guard(self._guard)

    def _map_transfers(self, function: Callable[[Item], None], items: Sequence[Item]) -> None:
        """After an exception no call starts, for any file."""

        def call_function(item: Item) -> None:
            try:
                if self._error is None:
                    function(item)
            except BaseException as error:
                self._error = self._error or error

        list(self._transfers.map(call_function, items))
        if self._error:
            raise self._error
