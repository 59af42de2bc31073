"""The file server's blocking operations: S3 objects, uploads and listings on a directory store."""

import hashlib
import itertools
import os
import re
import threading
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, nullcontext, suppress
from io import BufferedReader, FileIO
from pathlib import Path
from typing import TypeVar

import msgspec

from tideover.errors import ConfigurationError, CorruptDataError, StoreError
from tideover.store.base import FileAttributes, SymbolicLink, UploadEndedError
from tideover.store.commit_log import JOB_KEY, CommitLog, fence_previous_job
from tideover.store.contents import Content, ContentReader
from tideover.store.deletions import delete_job_objects
from tideover.store.directory import DirectoryStore
from tideover.store.file_server import commands
from tideover.store.file_server.link_lock import LinkLock
from tideover.store.heartbeats import HEARTBEAT_PREFIX
from tideover.store.keys import (
    STAGING_DIRECTORY_NAME,
    InvalidKeyError,
    validate_job_name,
    validate_key,
)
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME, UNKNOWN_OUTPUT_DIRECTORY_NAME
from tideover.store.s3_settings import ATTRIBUTES_SEPARATOR, PART_SIZE
from tideover.store.staging import GUARDED_PREFIX, StagedFile, list_batch_names

MAX_PART_COUNT = 500_000
_STAGING_PREFIX = f"{STAGING_DIRECTORY_NAME}/"
_LIVE_NODE_SECONDS = 20.0
_STAGED_NAME = re.compile(rf"(?:{GUARDED_PREFIX})?[0-9a-f]{{32}}")
_SOURCE_WITH_ATTRIBUTES = re.compile(
    ATTRIBUTES_SEPARATOR.join(
        (f"({re.escape(_STAGING_PREFIX)}[^/]+)", "([0-9]{1,6})", "(-?[0-9]{1,28})")
    )
)

_Arguments = TypeVar("_Arguments")
_command_decoder: msgspec.msgpack.Decoder[commands.Command] = msgspec.msgpack.Decoder(
    commands.Command
)


class RequestError(Exception):
    """Ends a request with an HTTP status and an S3 error code."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.code = code


class _MoveArguments(msgspec.Struct, array_like=True):
    prefix: str
    target_prefix: str
    kept_links: dict[str, bytes] = {}


class Bucket:
    """A job's directory. The client's staged objects are the directory's staged files.

    A file has its name before its directory is synced. Reads and listings wait for that sync, so
    that no client acts on an object that a power loss would remove.
    """

    def __init__(self, directory: Path, job_name: str) -> None:
        validate_job_name(job_name)
        self.store = DirectoryStore(directory / job_name)
        self._staging_store = DirectoryStore(self.store.staging_directory.path)
        self.link_lock = LinkLock()
        self._unsynced_keys: dict[threading.Event, set[str]] = {}
        self._heartbeat_times: dict[str, float] = {}

    def note_request(self, method: str, key: str) -> None:
        """Track the job's live nodes, which try to write heartbeats even without its directory."""
        if method == "PUT" and key.startswith(HEARTBEAT_PREFIX):
            self._heartbeat_times[key] = time.monotonic()
        elif method == "DELETE":
            self._heartbeat_times.pop(key, None)

    def check_root(self) -> None:
        """Raise unless the job's directory exists and is not a symbolic link."""
        if self.store.root.is_symlink():
            raise InvalidKeyError(f"the job directory {self.store.root} is a symbolic link")
        self.store.check_root()

    def create_root(self) -> None:
        """Create the job's directory, but never the server's."""
        DirectoryStore(self.store.root.parent).check_root()
        start_time = time.monotonic() - _LIVE_NODE_SECONDS
        is_running = any(item > start_time for item in self._heartbeat_times.copy().values())
        if is_running and not self.store.root.is_dir():
            raise StoreError(
                f"the directory {self.store.root} of a running job is missing; is it unmounted?"
            )
        self.store.create_root()

    def open_object(self, key: str) -> FileIO | None:
        """Open the object for reading, or return None if it does not exist."""
        if (file := self.store.open_object(key)) is not None:
            self._wait_until_synced([key])
        return file

    def check_absent(self, key: str) -> None:
        """Raise if `key` durably exists. That spares a late `create` the write of its body."""
        if (file := self.open_object(key)) is not None:
            with file:
                os.fsync(file.fileno())
            self.store.sync_keys([key])  # An earlier server may have died before its sync.
            raise RequestError(412, "PreconditionFailed", f"{key!r} exists")

    def install_file(self, staged_path: Path, key: str, *, is_exclusive: bool = False) -> str:
        """Durably store a synced file as `key`, and return its ETag."""
        store, key = self._resolve(key)
        etag = get_etag(staged_path.stat())
        with self._track_write(key):
            if is_exclusive:
                with fence_previous_job(store) if key == JOB_KEY else nullcontext():
                    if not store.link_staged_file(staged_path, key):
                        raise RequestError(412, "PreconditionFailed", f"{key!r} exists")
            elif not store.rename_staged_file(staged_path, key):
                raise StoreError(f"the staged file of {key!r} was removed")
        return etag

    def copy_object(self, source_key: str, key: str) -> None:
        """Copy an object. A client's staged one is renamed, which is atomic against a fence."""
        attributes = None
        if match := _SOURCE_WITH_ATTRIBUTES.fullmatch(source_key):
            source_key, attributes = match[1], FileAttributes(int(match[2]), int(match[3]))
        store, name = self._resolve(source_key)
        with self._track_write(key):
            if store is not self.store:
                is_copied = self.store.rename_staged_file(store.root / name, key, attributes)
            elif is_copied := store.get_size(source_key) is not None:
                store.copy(source_key, key)
        if not is_copied:
            raise RequestError(404, "NoSuchKey", f"{source_key!r} does not exist")

    def delete_object(self, key: str) -> None:
        """Delete an object or a client's staged object."""
        store, key = self._resolve(key)
        if key == JOB_KEY:
            with suppress(ConfigurationError, CorruptDataError):
                if (job := CommitLog(store, accepts_deleted=True).read_job()) and job.is_deleted:
                    store.delete_prefix(OUTPUT_DIRECTORY_NAME)  # The client cannot list its links.
        store.delete(key)

    def delete_objects(self, document: bytes) -> None:
        """Execute a write to `DELETE_OBJECTS_KEY`."""
        job_id, keys = _decode_arguments(document, tuple[str | None, list[str]])
        delete_job_objects(self.store, job_id, keys)

    def set_attributes(self, document: bytes) -> None:
        """Execute a write to `SET_ATTRIBUTES_KEY`."""
        self.store.set_attributes(_decode_arguments(document, dict[str, FileAttributes]))

    def move_special_files(self, document: bytes) -> None:
        """Execute a write to `MOVE_SPECIAL_FILES_KEY`."""
        move = _decode_arguments(document, _MoveArguments)
        if move.target_prefix != UNKNOWN_OUTPUT_DIRECTORY_NAME:  # `link_lock` covers no other.
            raise InvalidKeyError(f"cannot move links to {move.target_prefix!r}")
        self.store.move_special_files(move.prefix, move.target_prefix, move.kept_links)

    def execute_command(self, command: commands.Command) -> object:
        """Execute a write to `GUARDED_COMMAND_KEY`, and return its result."""
        store = self.store
        match command:
            case commands.StageFiles(contents, output_id):
                return store.stage_files(contents, output_id)
            case commands.InstallFiles(batch_name, files):
                _validate_staged_name(batch_name)
                with self._track_write(*(key for key, _ in files)):
                    return store.install_files(batch_name, files)
            case commands.InstallLink(batch_name, key, link):
                return self._install_link(batch_name, key, link)
            case commands.DiscardFiles(batch_name, file_count):
                _validate_staged_name(batch_name)
                store.delete_incomplete_writes(list_batch_names(batch_name, file_count))
                return None
            case commands.CreateUpload(key, byte_count, attributes, output_id):
                upload = store.create_upload(key, byte_count, attributes, output_id)
                return upload.name, upload.part_bytes
            case commands.WriteRange(upload, offset, content):
                _validate_staged_name(upload.name)
                with suppress(UploadEndedError):
                    store.write_range(upload, offset, content)
                    return True
                return False
            case commands.CompleteUpload(upload):
                _validate_staged_name(upload.name)
                with self._track_write(upload.key):
                    return store.complete_upload(upload, (), lambda: True)
            case commands.CompareContents(ranges):
                reader = ContentReader(store.get)
                return [self._has_content(reader, *item) for item in ranges]

    def _install_link(self, batch_name: str, key: str, link: SymbolicLink) -> bool:
        """After a fence that misses the consumed file, a successor waits for `link_lock`."""

        def consume_staged_file() -> bool:
            with suppress(FileNotFoundError):
                (self._staging_store.root / list_batch_names(batch_name, 1)[0]).unlink()
                return True
            return False

        _validate_staged_name(batch_name)
        if not key.startswith(f"{OUTPUT_DIRECTORY_NAME}/") or b"\0" in link.target:
            raise InvalidKeyError(f"cannot create the link {key!r} to {link.target!r}")
        return self.store.put_guarded_link(key, link, consume_staged_file, "")

    def _has_content(self, reader: ContentReader, key: str, offset: int, content: Content) -> bool:
        if (file := self.open_object(key)) is None:
            return False
        with BufferedReader(file) as stream:
            stream.seek(offset)
            return reader.has_content(stream.read, content)

    def list_page(
        self, prefix: str, start_after: str, is_recursive: bool, entry_count: int
    ) -> list[tuple[str, os.stat_result | None]]:
        """Return the next keys in order with their status. Directories end in `/` and have none."""
        if prefix == _STAGING_PREFIX:
            names = self.store.list_entries(self._staging_store.root)[1]
            keys = (prefix + name for name in sorted(names) if _STAGED_NAME.fullmatch(name))
            entries = self._add_status(key for key in keys if key > start_after)
        elif prefix.endswith("/") or not prefix:
            entries = self._add_status(self._walk(prefix, start_after, is_recursive))
        else:
            raise RequestError(501, "NotImplemented", f"prefix {prefix!r} does not end in '/'")
        page = dict(itertools.islice(entries, entry_count))
        self._wait_until_synced(page)
        return list(page.items())

    @contextmanager
    def _track_write(self, *keys: str) -> Iterator[None]:
        is_synced = threading.Event()
        # Heartbeats are hints and are rewritten all the time, so their readers do not wait.
        self._unsynced_keys[is_synced] = {
            key for key in keys if not key.startswith(HEARTBEAT_PREFIX)
        }
        try:
            yield
        finally:
            del self._unsynced_keys[is_synced]
            is_synced.set()

    def _wait_until_synced(self, keys: Collection[str]) -> None:
        for is_synced, unsynced_keys in self._unsynced_keys.copy().items():
            if not unsynced_keys.isdisjoint(keys):
                is_synced.wait()

    def _walk(self, prefix: str, start_after: str, is_recursive: bool) -> Iterator[str]:
        directory_names, file_names = self.store.list_entries(self.store.get_prefix_path(prefix))
        for name in sorted([*(f"{name}/" for name in directory_names), *file_names]):
            key = prefix + name
            if is_recursive and key.endswith("/"):
                if (key > start_after or start_after.startswith(key)) and _is_valid(name):
                    yield from self._walk(key, start_after, is_recursive)
            elif key > start_after and _is_valid(name):
                yield key

    def _add_status(self, keys: Iterator[str]) -> Iterator[tuple[str, os.stat_result | None]]:
        for key in keys:
            with suppress(FileNotFoundError, NotADirectoryError):  # Deleted since it was listed.
                yield key, None if key.endswith("/") else (self.store.root / key).stat()

    def _resolve(self, key: str) -> tuple[DirectoryStore, str]:
        name = key.removeprefix(_STAGING_PREFIX)
        if name != key and _STAGED_NAME.fullmatch(name):
            return self._staging_store, name
        validate_key(key)
        return self.store, key


class BodyWriter:
    """Writes a request's body to a staged file, and checks it against its signed digest."""

    def __init__(self, file: StagedFile) -> None:
        self.file = file
        self._hash = hashlib.sha256()

    def write(self, chunks: list[bytes]) -> None:
        """Append `chunks`."""
        data = b"".join(chunks)
        self._hash.update(data)
        self._write_file(data)

    def finish(self, expected_digest: str) -> None:
        """Verify the body and make it durable."""
        verify_digest(self._hash.hexdigest(), expected_digest)
        self.file.sync_and_close()

    def _write_file(self, data: bytes) -> None:
        self.file.write(data)


class MultipartUpload:
    """One staged file in which part n starts at (n - 1) x PART_SIZE, so completion copies nothing.

    A client that retries a part can have two requests for it in progress. Only the newest one
    may write, and none may after the upload is closed.
    """

    def __init__(self, bucket: Bucket, key: str) -> None:
        self.bucket = bucket
        self.key = key
        self.last_use_time = time.monotonic()
        self.lock = threading.Lock()
        self.part_writers: dict[int, PartWriter] = {}
        self._is_closed = False
        self._file = bucket.store.create_staged_file()
        self._file.close()

    def open_part(self, part_number: int, size: int) -> "PartWriter":
        """Return the writer of a part, which supersedes any earlier one."""
        if not 1 <= part_number <= MAX_PART_COUNT or size > PART_SIZE:
            raise RequestError(
                400,
                "InvalidPart",
                f"part {part_number} has {size} bytes, and the limits are {MAX_PART_COUNT} parts "
                f"of {PART_SIZE} bytes",
            )
        with self.lock:
            self._check_open()
            file = StagedFile(self._file.path, (part_number - 1) * PART_SIZE)
            writer = self.part_writers[part_number] = PartWriter(file, self, part_number, size)
        return writer

    def complete(self, part_count: int) -> str:
        """Store parts 1 to `part_count` as the object, and return its ETag."""
        with self.lock:
            self._check_open()
            writers = [self.part_writers.get(index + 1) for index in range(part_count)]
            sizes = [writer.size for writer in writers if writer and writer.is_durable]
            if (
                not len(sizes) == len(self.part_writers) == part_count
                or any(size != PART_SIZE for size in sizes[:-1])
                or self._file.path.stat().st_size != sum(sizes)
            ):
                raise RequestError(
                    400,
                    "InvalidPart",
                    f"expected parts 1 to {part_count}, all but the last of {PART_SIZE} bytes",
                )
            self._close()
        with self._file:
            return self.bucket.install_file(self._file.path, self.key)

    def abort(self) -> None:
        """Discard the parts, unless the upload is complete."""
        with self.lock:
            if not self._is_closed:
                self._close()
                self._file.discard()

    def _close(self) -> None:
        self._is_closed = True
        self.part_writers.clear()

    def _check_open(self) -> None:
        if self._is_closed:
            raise RequestError(404, "NoSuchUpload", f"the upload of {self.key!r} has ended")


class PartWriter(BodyWriter):
    """Writes one part of a multipart upload."""

    def __init__(
        self, file: StagedFile, upload: MultipartUpload, part_number: int, size: int
    ) -> None:
        super().__init__(file)
        self.size = size
        self.is_durable = False
        self._upload = upload
        self._part_number = part_number

    def finish(self, expected_digest: str) -> None:
        super().finish(expected_digest)
        self.is_durable = True

    def _write_file(self, data: bytes) -> None:
        with self._upload.lock:
            if self._upload.part_writers.get(self._part_number) is not self:
                raise RequestError(400, "InvalidPart", f"part {self._part_number} was superseded")
            self._upload.last_use_time = time.monotonic()
            self.file.write(data)


def get_etag(status: os.stat_result) -> str:
    """Return a tag that changes whenever a file is replaced."""
    return f'"{status.st_ino:x}-{status.st_mtime_ns:x}-{status.st_size:x}"'


def verify_digest(digest: str, expected_digest: str) -> None:
    """Raise unless a body's SHA-256 digest is the one that the client signed."""
    if digest != expected_digest:
        raise RequestError(
            400, "XAmzContentSHA256Mismatch", f"the body has digest {digest}, not {expected_digest}"
        )


def decode_command(document: bytes) -> commands.Command:
    try:
        return _command_decoder.decode(document)
    except msgspec.DecodeError as error:
        raise RequestError(400, "InvalidRequest", f"invalid command: {error}") from error


def _decode_arguments(document: bytes, argument_type: type[_Arguments]) -> _Arguments:
    try:
        return msgspec.json.decode(document, type=argument_type)
    except msgspec.DecodeError as error:
        raise RequestError(400, "InvalidRequest", f"invalid list of keys: {error}") from error


def _validate_staged_name(name: str) -> None:
    if not (name.startswith(GUARDED_PREFIX) and _STAGED_NAME.fullmatch(name)):
        raise RequestError(400, "InvalidRequest", f"{name!r} is not the name of a staged file")


def _is_valid(name: str) -> bool:
    try:
        validate_key(name.removesuffix("/"))
    except InvalidKeyError:
        return False
    return True
