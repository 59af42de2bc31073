"""Writes to a stream from a thread, so that a slow or closed reader cannot stall its process."""

import errno
import os
import queue
import select
import tempfile
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import IO, NamedTuple

MAX_QUEUED_BYTES = 64 << 20
RETRY_SECONDS = 0.5
OUTPUT_READER = "the reader of standard output to take the last lines"
_FULL_DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT)


class _Spilled(NamedTuple):
    file: IO[bytes]
    offset: int
    byte_count: int


class LineWriter:
    """Passes data to `write` in order. After an `OSError` the rest is discarded.

    A full disk is waited for until `close`. What the reader is behind by beyond
    `MAX_QUEUED_BYTES` waits in a temporary file.

    Attributes:
        error: The cause of the discard.
    """

    def __init__(
        self, write: Callable[[bytes], None], report_error: Callable[[OSError], None] | None = None
    ) -> None:
        self.error: OSError | None = None
        self._is_closing = threading.Event()
        self._write = write
        self._report_error = report_error
        self._queue: queue.SimpleQueue[bytes | Future[bytes | _Spilled] | None]
        self._queue = queue.SimpleQueue()
        self._spiller = ThreadPoolExecutor(1)
        self._was_behind = False
        self._spill_file: IO[bytes] | None = None
        self._added_bytes = 0
        self._written_bytes = 0
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def add(self, data: bytes) -> None:
        """Queue `data`. Never waits for the reader, or for the disk."""
        is_behind = self._added_bytes - self._written_bytes > MAX_QUEUED_BYTES
        self._added_bytes += len(data)
        if self._was_behind and not is_behind:
            self._spiller.submit(self._release_file)
        self._was_behind = is_behind
        self._queue.put(self._spiller.submit(self._spill, data) if is_behind else data)

    def _release_file(self) -> None:
        """The file is closed with its last queued reference."""
        self._spill_file = None

    def _spill(self, data: bytes) -> bytes | _Spilled:
        try:
            file = self._spill_file = self._spill_file or tempfile.TemporaryFile()  # noqa: SIM115
            offset = file.tell()
            file.write(data)
            file.flush()
        except OSError:  # The disk is full, so the data stays in memory.
            self._spill_file = None
            return data
        return _Spilled(file, offset, len(data))

    def close(self) -> None:
        """Wait until everything is written."""
        self._is_closing.set()
        self._queue.put(None)
        self._thread.join()
        self._spiller.shutdown()

    def _run(self) -> None:
        while (item := self._queue.get()) is not None:
            data = b""
            try:
                data = item if isinstance(item, bytes) else _read_spilled(item.result())
                if self.error is None:
                    self._write_with_retries(data)
            except OSError as error:
                if self.error is None and self._report_error:
                    self._report_error(error)
                self.error = self.error or error
            self._written_bytes += len(data)

    def _write_with_retries(self, data: bytes) -> None:
        while True:
            is_last_try = self._is_closing.is_set()
            try:
                return self._write(data)
            except OSError as error:
                if is_last_try or error.errno not in _FULL_DISK_ERRORS:
                    raise
                data = data[getattr(error, "characters_written", 0) :]
            self._is_closing.wait(RETRY_SECONDS)


def _read_spilled(item: bytes | _Spilled) -> bytes:
    if isinstance(item, bytes):
        return item
    return os.pread(item.file.fileno(), item.byte_count, item.offset)


def write_all(descriptor: int, data: bytes) -> None:
    """Write all of `data`, also to a descriptor that another process made non-blocking.

    Raises:
        OSError: Its `characters_written` has the number of bytes that were written before.
    """
    view = memoryview(data)
    while view:
        try:
            view = view[os.write(descriptor, view) :]
        except BlockingIOError:
            select.select([], [descriptor], [])
        except OSError as error:
            error.characters_written = len(data) - len(view)  # type: ignore[attr-defined]
            raise


def describe_output_error(error: OSError) -> str:
    """Return the message for the `error` that has ended standard output."""
    return (
        f"cannot write to standard output ({error.strerror}); the job continues without it, and "
        "`tideover logs` has its lines"
    )
