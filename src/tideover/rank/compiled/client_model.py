"""A model that calls the client. Each request and each reply is one packet.

| Request | Reply |
| `restart` | The directory of the restart files, or `-` at the beginning of the job |
| `step N IS_LAST` | The directory in which to write, or `-` |
| `end` | An open file to flush, or `-` |
| `flushed`, or `end` if the client has no stream for that file | The next open file, or `-` |
| `search PATTERN`, from the Python client | None |
"""

import contextlib
import os
import selectors
import socket
import time
from collections.abc import Callable
from pathlib import Path

from tideover.client import DESCRIPTOR_VARIABLE, MAX_MESSAGE_BYTES, SEARCH_PREFIX
from tideover.errors import ProgramError
from tideover.rank.compiled.model_process import Boundary, Launch, ModelFailure, ModelProcess
from tideover.rank.compiled.stdio_buffers import find_unflushed_file
from tideover.rank.files.scope import FileScope

_FILTER_TIMEOUT_SECONDS = 5.0  # A filter that flushes each line may be in the middle of one.


class ClientModel(ModelProcess):
    """`restart_directory` is None if the model starts from the beginning."""

    def __init__(
        self, launch: Launch, restart_directory: Path | None, handle_search: Callable[[Path], None]
    ) -> None:
        super().__init__(launch)
        link = launch.link
        self._restart_directory = restart_directory
        self._handle_search = handle_search
        self._has_asked_for_restart = self._is_writing = False
        self._write_request: bytes | None = None
        self._flushed_paths: set[Path] = set()
        self._connection, model_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._cleanup.enter_context(self._connection)
        self._cleanup.enter_context(model_end)
        link.selector.register(self._connection, selectors.EVENT_READ, self._read_request)
        self._cleanup.callback(link.selector.unregister, self._connection)
        environment = {**launch.environment, DESCRIPTOR_VARIABLE: str(model_end.fileno())}
        # With both ends, the client reports no closed connection just before its process is killed.
        descriptors = [model_end.fileno(), self._connection.fileno()]
        self._start(launch.command, environment, descriptors)

    def write_restart(self, directory: Path) -> None:
        self._is_writing = True
        self._reply_and_wait(directory)
        open_paths = self.list_writable_files((self.directory, directory))
        self._flushed_paths = {
            path for path in open_paths if self._reply_and_wait(path) == b"flushed"
        }
        self._is_writing = False
        for root in (self.directory, directory) if open_paths else ():
            if name := find_unflushed_file(self.pid, root):
                raise ProgramError(
                    f"data for {name!r} was still in a stream's buffer, so a restart would lose "
                    "it; flush or close C++ streams before tideover_end_checkpoint"
                )
        deadline = time.monotonic() + _FILTER_TIMEOUT_SECONDS
        while not self._is_trial and (name := self._find_unflushed_filter_output()):
            if time.monotonic() > deadline:
                raise ProgramError(
                    f"data for {name!r} stays in the buffer of a filter such as grep, so a restart "
                    "would lose it; start the filter with `stdbuf -oL`, or pass --ignore-file"
                )
            time.sleep(0.01)

    def _find_unflushed_filter_output(self) -> str | None:
        scope = FileScope([], []).exclude([], [], self._specification.ignored_files)
        for pid in self._children.list_pids() - {self.pid}:
            with contextlib.suppress(OSError):  # The process may have ended.
                is_filter = Path(f"/proc/{pid}/fd/0").is_fifo()
                name = find_unflushed_file(pid, self.directory) if is_filter else None
                if name and not scope.is_exempt(os.fsencode(os.path.abspath(name))):
                    return name
        return None

    def has_flushed(self, path: Path) -> bool:
        return path in self._flushed_paths

    def release(self) -> None:
        self.boundary = None
        self._reply(None)

    def wait_for_boundary(self) -> Boundary | None:
        if (boundary := super().wait_for_boundary()) is None:
            with contextlib.suppress(BlockingIOError):  # The exit can overtake the last searches.
                while packet := self._connection.recv(MAX_MESSAGE_BYTES, socket.MSG_DONTWAIT):
                    self._accept_search(packet)
        return boundary

    def _accept_search(self, packet: bytes) -> bool:
        if is_search := packet.startswith(SEARCH_PREFIX):
            self._handle_search(Path(os.fsdecode(packet.removeprefix(SEARCH_PREFIX))))
        return is_search

    def _reply_and_wait(self, path: Path) -> bytes:
        self._write_request = None
        self._reply(path)
        self._link.wait_until(lambda: self._write_request is not None or self.has_ended)
        if self._write_request is None:
            raise ModelFailure(f"{self.describe_end()} before it called tideover_end_checkpoint")
        return self._write_request

    def _read_request(self) -> None:
        if self._accept_search(packet := self._connection.recv(MAX_MESSAGE_BYTES)):
            return
        match packet.split():
            case [b"step", step, is_last] if self.boundary is None:
                if not self._has_asked_for_restart:
                    raise ProgramError(
                        "the model must call tideover_get_restart_directory before "
                        "tideover_begin_checkpoint"
                    )
                self.boundary = Boundary(int(step), is_last == b"1")
            case [b"end" | b"flushed" as name] if self._is_writing:
                self._write_request = name
            case [b"restart"] if not self.has_reached_boundary:
                self._has_asked_for_restart = True
                self._reply(self._restart_directory)
            case [b"end"] if self.boundary is None:
                self._reply(None)
            case request:
                expected = "end" if self._is_writing else "begin"
                raise ProgramError(
                    f"the model's client sent {b' '.join(request).decode(errors='replace')!r}, "
                    f"but the next call must be tideover_{expected}_checkpoint"
                )

    def _reply(self, path: Path | None) -> None:
        self._connection.send(os.fsencode(path or "-"))
