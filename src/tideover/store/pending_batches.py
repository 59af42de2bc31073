"""The log batches that the store lacks. Beyond a limit they wait in a temporary file."""

import os
import tempfile
from typing import IO


class PendingBatches:
    """Batches by name, in the order of their addition. It is not thread-safe."""

    def __init__(self, max_memory_bytes: int) -> None:
        self._max_memory_bytes = max_memory_bytes
        self._memory_bytes = 0
        self._batches: dict[str, bytes | range] = {}  # A range has offsets of `_file`.
        self._file: IO[bytes] | None = None

    def __bool__(self) -> bool:
        return bool(self._batches)

    def list_names(self) -> list[str]:
        return list(self._batches)

    def add(self, name: str, data: bytes) -> None:
        """Raise `OSError` if neither the memory nor the file has room for `data`."""
        if name in self._batches:
            return
        if self._memory_bytes < self._max_memory_bytes:
            self._batches[name] = data
            self._memory_bytes += len(data)
            return
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        offset = self._file.seek(0, os.SEEK_END)
        if (byte_count := self._file.write(data)) != len(data):
            self._file.truncate(offset)
            raise OSError(f"only {byte_count} of {len(data)} bytes fit into the temporary file")
        self._batches[name] = range(offset, offset + len(data))

    def read(self, name: str) -> bytes | None:
        """Return None if the batch was removed."""
        if not isinstance(item := self._batches.get(name), range):
            return item
        assert self._file is not None
        return os.pread(self._file.fileno(), len(item), item.start)

    def remove(self, name: str) -> None:
        if isinstance(item := self._batches.pop(name), bytes):
            self._memory_bytes -= len(item)
        if self._file and not any(isinstance(item, range) for item in self._batches.values()):
            self._file.close()
            self._file = None
