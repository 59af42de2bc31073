"""The interface that every store back end implements."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import NamedTuple

from tideover.errors import ConfigurationError, StoreError

Bytes = bytes | bytearray | memoryview


class FileAttributes(NamedTuple):
    """The `st_mode`, with the file's type, and the modification time that the program has left."""

    mode: int
    mtime_ns: int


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

    def move_special_files(self, prefix: str, target_prefix: str) -> None:  # noqa: B027
        """Move what a user has put below `prefix` and no listing shows, such as symbolic links."""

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
