"""Notices that steps read from a pipe of set-up, in which no other process could continue."""

import ctypes
import io
import os
import select
import stat
import subprocess
import threading
import weakref
from typing import Any

from tideover.live_objects import list_live_objects
from tideover.rank.files.offsets.python_streams import find_streams, is_closed, list_layers
from tideover.system_calls import list_descriptor_paths

_OBJECT_HEADER_BYTES = object.__basicsize__


class PipeStreams:
    """The Python streams that read a pipe, except the replies of a child that gets requests."""

    def __init__(self) -> None:
        self._snapshots: list[tuple[weakref.ref[Any], bytes]] = []

    def finish_setup(self) -> None:
        """Call after step 0."""
        descriptors = {item for item in list_descriptor_paths(os.getpid()) if _is_pipe(item)}
        streams = [item for _, item in find_streams(descriptors - {0}) if _can_compare(item)]
        replies = [
            output
            for item in (list_live_objects() if streams else ())
            if type(item) is subprocess.Popen and item.stdin and not item.stdin.closed
            for output in (item.stdout, item.stderr)
        ]
        references = [weakref.ref(item) for item in streams if item not in replies]
        self._snapshots = [(item, b"") for item in references]
        self.find_read_stream()

    def find_read_stream(self) -> Any:
        """Return a stream that was read since the last call. Another thread may do so freely."""
        threads = (item.name for item in threading.enumerate())
        if sum(not name.startswith("tideover") for name in threads) > 1:
            self._snapshots = []
        snapshots, self._snapshots = self._snapshots, []
        for reference, snapshot in snapshots:
            if (stream := reference()) is not None and not is_closed(stream):
                if snapshot and _take_snapshot(stream) != snapshot:
                    return stream
                _fill_buffer(stream)
                self._snapshots.append((reference, _take_snapshot(stream)))
        return None


def _is_pipe(descriptor: int) -> bool:
    try:
        return stat.S_ISFIFO(os.fstat(descriptor).st_mode)
    except OSError:  # The listing's own descriptor.
        return False


def _can_compare(stream: Any) -> bool:
    return any(type(layer) is io.BufferedReader for layer in list_layers(stream))


def _fill_buffer(stream: Any) -> None:
    """A large read bypasses an empty buffer, and would leave no trace."""
    poller = select.poll()
    poller.register(reader := list_layers(stream)[-2], select.POLLIN)
    if poller.poll(0):
        reader.peek(1)


def _take_snapshot(stream: Any) -> bytes:
    """Only the C structures of a pipe's layers have their positions in their buffers."""
    snapshot = b""
    for layer in list_layers(stream):
        if (kind := type(layer)) in (io.BufferedReader, io.TextIOWrapper):
            # The structure ends with the list of weak references and the dictionary.
            end = min(kind.__weakrefoffset__, kind.__dictoffset__)
            snapshot += ctypes.string_at(id(layer), end)[_OBJECT_HEADER_BYTES:]
    return snapshot
