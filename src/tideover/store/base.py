"""The interface that every store back end implements."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import NamedTuple

import msgspec

from tideover.errors import ConfigurationError, StoreError
from tideover.store.contents import Content, ObjectRange, join_content
from tideover.store.keys import InvalidKeyError

Bytes = bytes | bytearray | memoryview

_BATCH_THREAD_COUNT = 4


class FileAttributes(NamedTuple):
    """The `st_mode`, with the file's type, and the modification time that the program has left."""

    mode: int
    mtime_ns: int


class SymbolicLink(NamedTuple):
    target: bytes
    mtime_ns: int


class GuardedFile(msgspec.Struct, frozen=True, array_like=True):
    """An object of up to `GUARDED_PART_SIZE`. `is_new` is a hint that `key` is absent."""

    key: str
    content: list[bytes | ObjectRange]
    attributes: FileAttributes
    is_new: bool = False


class SharedUpload(msgspec.Struct, frozen=True):
    """A guarded write whose parts any nodes may send, in any order and repeatedly.

    Attributes:
        name: That of its staged data, which no later upload has.
        part_bytes: The size of each part but the last.
        upload_id: That of S3's multipart upload.
    """

    key: str
    name: str
    byte_count: int
    part_bytes: int
    attributes: FileAttributes
    upload_id: str = ""

    @property
    def part_count(self) -> int:
        return -(-self.byte_count // self.part_bytes)


class UploadEndedError(StoreError):
    """A `SharedUpload` has been completed, fenced or deleted."""


class RejectedRequestError(StoreError):
    """The store is reachable, but its location, credentials or features are wrong.

    A running job retries as in an outage, so that a mistaken policy change costs no node.
    """


class StoreFullError(StoreError):
    """The store has no room for a write, or a quota is exhausted."""


@contextmanager
def refuse_rejected_requests() -> Iterator[None]:
    """Raise `ConfigurationError` in place of `RejectedRequestError`, for a node that starts."""
    try:
        yield
    except RejectedRequestError as error:
        raise ConfigurationError(str(error)) from error


class Store(ABC):
    """Objects under `/`-separated keys. Methods block, are thread-safe and raise `StoreError`.

    A write is atomic, and durable when it returns. An unreachable store raises: it never
    looks empty.

    Attributes:
        max_guarded_bytes: The largest object that `put_guarded` can write.
        max_key_bytes: The longest key. A directory leaves the rest of PATH_MAX to its root.
        has_file_attributes: The objects are files, which have modes, times and directories.
        queues_parts: `put_stream` asks for a part before the store has the large, page-aligned one
            before it. An upload must then limit its bytes in flight.
        has_long_timeouts: Wait for a busy server, for a caller that has no retry of its own.
    """

    max_guarded_bytes: float = math.inf
    max_key_bytes = 3072
    has_file_attributes = True
    queues_parts = True
    has_long_timeouts = False

    @abstractmethod
    def get(self, key: str) -> bytes | None:
        """Return the object, or None if it does not exist."""

    @abstractmethod
    def get_stream(self, key: str, offset: int = 0) -> Iterator[Bytes]:
        """Yield the object from `offset` on. Raise `FileNotFoundError` if it does not exist."""

    @abstractmethod
    def get_size(self, key: str) -> int | None:
        """Return the size in bytes, or None if the object does not exist."""

    @abstractmethod
    def get_object_identity(self, key: str) -> str:
        """Return a value that differs between the existing object and a copy of it."""

    @abstractmethod
    def create(self, key: str, data: Bytes) -> bytes:
        """Write the object if it is absent. Return the bytes that `key` now durably holds."""

    @abstractmethod
    def put_stream(self, key: str, parts: Iterable[Bytes], *, byte_count: int = 0) -> None:
        """Write or replace the object. An exception from `parts` leaves `key` unchanged.

        `parts` may reuse its buffer. S3 needs the total `byte_count` for an object above 83 GB.
        """

    @abstractmethod
    def copy(self, source_key: str, key: str) -> None:
        """Copy an object of up to 5 GB within the store. An existing `key` may stay as it is.

        The copy outlives its source, but may share its disk blocks, and so any damage to them.
        """

    @abstractmethod
    def put_guarded(
        self,
        key: str,
        parts: Iterable[Bytes],
        guard: Callable[[], bool],
        *,
        output_id: str = "",
        byte_count: int = 0,
        attributes: FileAttributes | None = None,
    ) -> bool:
        """Like `put_stream`, for a writer that may be stale. Return whether it surely wrote.

        Nothing is written if `guard` returns False. A writer that is suspended after `guard`
        returned True cannot replace what another writes to `key` after `fence_guarded_writes`.
        A final publication passes the `output_id` of its output commit, and has no size limit.
        A file has its `attributes` from the moment at which it is visible.
        """

    @abstractmethod
    def create_upload(
        self, key: str, byte_count: int, attributes: FileAttributes, output_id: str = ""
    ) -> SharedUpload | None:
        """Start a `put_guarded` of more than `GUARDED_PART_SIZE` in parts.

        It lasts until `complete_upload`, a fence or `delete_incomplete_writes`. A file server of an
        earlier release has no such uploads, and gives None.
        """

    @abstractmethod
    def write_part(self, upload: SharedUpload, index: int, content: Content) -> str:
        """Make a part durable, and return its tag. Every call for `index` must have equal bytes.

        Raises:
            UploadEndedError, InvalidSourceError
        """

    @abstractmethod
    def complete_upload(
        self, upload: SharedUpload, tags: Sequence[str], guard: Callable[[], bool]
    ) -> bool:
        """End the write as `put_guarded` does. `tags` has that of each part."""

    @abstractmethod
    def fence_guarded_writes(self, output_id: str = "") -> None:
        """Invalidate every `put_guarded` whose guard has passed, except those of `output_id`."""

    @abstractmethod
    def list_keys(self, prefix: str) -> list[str]:
        """Return the sorted keys at any depth below the directory `prefix`."""

    @abstractmethod
    def list_directories(self, prefix: str) -> list[str]:
        """Return the sorted names of the directories immediately below `prefix`."""

    @abstractmethod
    def delete(self, key: str) -> None:
        """Delete the object if it exists."""

    @abstractmethod
    def delete_prefix(self, prefix: str) -> None:
        """Delete every object below the directory `prefix`; the empty prefix means all."""

    @abstractmethod
    def list_incomplete_writes(self) -> list[str]:
        """Return the names of the staged data of writes that are in progress or were killed."""

    @abstractmethod
    def delete_incomplete_writes(self, names: Iterable[str]) -> None:
        """Delete staged data. A write that is still in progress then fails."""

    def put_guarded_files(
        self, files: Sequence[GuardedFile], guard: Callable[[], bool], output_id: str = ""
    ) -> list[bool]:
        """Like `put_guarded` for each file. An invalid key gives False.

        The back ends call `guard` once for all files, and save other requests.
        """

        def put_file(file: GuardedFile) -> bool:
            with suppress(InvalidKeyError):
                parts, attributes = [join_content(file.content)], file.attributes
                return self.put_guarded(
                    file.key, parts, guard, output_id=output_id, attributes=attributes
                )
            return False

        with ThreadPoolExecutor(_BATCH_THREAD_COUNT) as executor:
            return list(executor.map(put_file, files))

    def has_links(self) -> bool:
        """Return whether `put_guarded_link` works."""
        return False

    def put_guarded_link(
        self, key: str, link: SymbolicLink, guard: Callable[[], bool], output_id: str
    ) -> bool:
        """Like `put_guarded`, for a link, which no method lists or follows."""
        raise NotImplementedError

    def can_read_ranges(self) -> bool:
        """Return whether a `Content` may have an `ObjectRange`, and `compare_contents` works."""
        return False

    def compare_contents(self, ranges: Sequence[tuple[str, int, Content]]) -> list[bool]:
        """Return for each key, offset and content whether the object has it there."""
        raise NotImplementedError

    @abstractmethod
    def get_range(self, key: str, offset: int, size: int) -> bytes:
        """Return a range of the object, with fewer bytes if it is shorter or absent."""

    @abstractmethod
    def list_sizes(self, prefix: str) -> dict[str, int]:
        """Return the size of each object that `list_keys` returns."""

    def delete_guarded(
        self, keys: Sequence[str], guard: Callable[[], None], job_id: str | None
    ) -> None:
        """Delete `keys` unless `guard` raises. One that ends in `/` stands for all below it.

        A caller that is suspended after `guard` returned deletes nothing after `fence_deletions`.
        `guard` checks that the store holds the job `job_id`, which a server does in its place.

        This version has no fence for the one request that follows a call of `guard`. The back ends
        use it only if the store has no room or no support for theirs.
        """
        for key in self.expand_prefixes(keys):
            guard()
            self.delete(key)

    def fence_deletions(self) -> None:  # noqa: B027
        """Invalidate every `delete_guarded` whose guard has passed, until it passes again."""

    def expand_prefixes(self, keys: Iterable[str]) -> list[str]:
        """Return `keys`, with the keys below each one that ends in `/` in its place."""
        return [item for key in keys for item in (self.list_keys(key) if key[-1] == "/" else [key])]

    def delete_old_versions(self, prefix: str) -> None:  # noqa: B027
        """Free what a versioned bucket still keeps below `prefix`, after a failure or a crash."""

    def sync_keys(self, keys: Iterable[str]) -> None:  # noqa: B027
        """Make objects that a read has found durable, before a decision relies on them.

        In a directory, an object is visible before its writer has synced its name.
        """

    def set_attributes(self, attributes: Mapping[str, FileAttributes]) -> None:  # noqa: B027
        """Apply `attributes` to the files that exist, by key, and create the directories."""

    def move_special_files(  # noqa: B027
        self, prefix: str, target_prefix: str, kept_links: Mapping[str, bytes] | None = None
    ) -> None:
        """Move what a user has put below `prefix` and no listing shows, such as symbolic links.

        A link stays if `kept_links` has its target under its key.
        """

    def create_root(self) -> None:  # noqa: B027
        """Create the job's directory, if the back end has directories."""

    def check_access(self) -> None:  # noqa: B027
        """Raise `RejectedRequestError` unless the store accepts writes and has atomic create."""

    def put(self, key: str, data: Bytes) -> None:
        """Write or replace a small object."""
        self.put_stream(key, [data])

    def put_hint(self, key: str, data: Bytes) -> None:
        """Like `put`, for an object that is rewritten often, and that a power loss may damage."""
        self.put(key, data)

    @contextmanager
    def use_short_timeouts(self) -> Iterator[None]:
        """Clear `has_long_timeouts`, for a write that a full store may reject."""
        has_long_timeouts, self.has_long_timeouts = self.has_long_timeouts, False
        try:
            yield
        finally:
            self.has_long_timeouts = has_long_timeouts

    @contextmanager
    def batch_writes(self) -> Iterator["Store"]:
        """Yield a store whose writes are atomic and visible at once, but durable only on exit."""
        yield self
