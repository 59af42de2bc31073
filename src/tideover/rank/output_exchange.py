"""Passes new output directories, and rank 0's files in set-up, to all ranks at a barrier.

They travel in the barrier's own messages, so a replacement gets them from its bootstrap log, and a
barrier with nothing to announce costs what it did.
"""

import contextlib
import errno
import os
import stat
from typing import Any

import msgspec

from tideover.output.background_writers import daemon_workers
from tideover.output.directory import OutputDirectory
from tideover.output.manifest import LogicalTime
from tideover.output.open_files import list_writable_files
from tideover.output.scanner import list_tree
from tideover.output.sharing.client import OutputClient
from tideover.output_paths import set_output_directory
from tideover.rank.audit_hooks import add_audit_handler
from tideover.rank.mpi.barriers import join_announcements
from tideover.rank.runtime_collectives import reduce_over_job
from tideover.rank.setup_searches import SetupSearches
from tideover.transport.endpoint import Endpoint

# For each rank and barrier. Any other directory appears when a rank creates a path below it.
MAX_DIRECTORY_COUNT = 64
# Every rank's bootstrap log holds a copy.
MAX_SETUP_BYTES = 16 << 20


class Announcement(msgspec.Struct, array_like=True):
    """`directories` tells whether each path now exists. `files` has modes and contents.

    None withdraws a file that was removed, or has outgrown `MAX_SETUP_BYTES`.
    Contents are reversed: the bootstrap log refuses the directory's path, which a file may mention.
    """

    rank: int
    directories: dict[str, bool]
    files: dict[str, tuple[int, bytes] | None]


class OutputExchange:
    """A `BarrierExchange`. It also notes which files the program appends to or removes."""

    def __init__(self, endpoint: Endpoint, output: OutputDirectory) -> None:
        self._endpoint, self._rank, self._output = endpoint, endpoint.rank, output
        self._client = OutputClient(endpoint.rank, output.path)
        self._barrier_time = (endpoint.step, 0)
        self._is_setup = True
        self._is_stopped = self._surveys = self._is_observed = False
        self._announced_versions: dict[str, tuple[int, int] | None] = {}
        self._received_versions: dict[str, tuple[int, int] | None] = {}
        self._remaining_bytes = MAX_SETUP_BYTES
        self._setup_searches = SetupSearches(endpoint, output.path)
        set_output_directory(*(prefix[:-1] for prefix in self._client.prefixes))
        daemon_workers.start_setup()
        add_audit_handler(self._handle_event)

    def finish_setup(self, *, checks_searches: bool) -> None:
        """Exchange the last directories, and remove rank 0's files, which its steps may change."""
        if (error := self._setup_searches.find_miss()) and checks_searches:
            raise error
        daemon_workers.finish_setup()
        self._remaining_bytes = -1
        own = self.create_announcement()
        self.apply_announcements(
            reduce_over_job(self._endpoint, "job.run", [own] if own else [], join_announcements)
        )
        self._is_setup = False
        open_paths = {file.path for file in list_writable_files(self._client.prefixes[1])}
        for path in filter(self._is_received, self._received_versions):
            if path in open_paths:  # An empty file yields to rank 0's.
                os.truncate(self._output.path / path, 0)
            else:
                (self._output.path / path).unlink()

    def stop(self, *, surveys: bool, is_observed: bool) -> None:
        """Call when `job.run` returns. With `surveys`, each barrier shows all ranks' files."""
        self._is_stopped, self._surveys, self._is_observed = True, surveys, is_observed
        self._output.unannounced_directories.clear()

    def explain_error(self, error: BaseException) -> str:
        """Return a hint if `error` may come from a file of another rank."""
        if not (isinstance(error, OSError) and error.errno == errno.ENOENT):
            return ""
        if not self._client.locate(error.filename):
            return ""
        return (
            "\nUntil job.run returns, a rank sees only its own output files, and in set-up the "
            f"first {MAX_SETUP_BYTES >> 20} MiB that rank 0 wrote before a barrier. Send the data "
            "in a message, or read the file after job.run"
        )

    def create_announcement(self) -> bytes:
        """Return what has changed since the last barrier, or nothing."""
        output = self._output
        if not (output.unannounced_directories or self._is_setup):
            return b""
        with self._setup_searches.pause():
            files = self._scan_setup() if self._is_setup else {}
        paths, output.unannounced_directories = output.unannounced_directories, []
        self._announced_versions.update(dict.fromkeys(paths if self._is_setup else ()))
        directories = {path: _is_directory(output.path / path) for path in paths}
        if not (directories or files):
            return b""
        return msgspec.msgpack.encode(Announcement(self._rank, directories, files))

    def apply_announcements(self, announcements: list[bytes]) -> None:
        """Call after each barrier."""
        self._barrier_time = (self._endpoint.step, self._get_time()[1] + 1)
        if self._is_stopped:
            self._client.prepare_access("barrier", "", is_observed=self._is_observed)
        if self._surveys:
            self._client.prepare_access("survey", "", is_observed=self._is_observed)
        if not announcements:
            return
        root, pending_paths = self._output.path, self._output.unannounced_directories[:]
        decoded = [msgspec.msgpack.decode(data, type=Announcement) for data in announcements]
        existing = {path for item in decoded for path in _select(item, exists=True)}
        removed = {path for item in decoded for path in _select(item, exists=False)}
        for path in sorted(removed - existing, reverse=True):
            with contextlib.suppress(OSError):
                (root / path).rmdir()
        # In a replay, the rank's own announcement has the names of the original process.
        created = {
            path: item.rank
            for item in decoded
            if item.rank != self._rank
            for path in _select(item, exists=True)
        }
        for path in sorted(created):
            if not os.path.lexists(root / path):
                with contextlib.suppress(OSError):
                    (root / path).mkdir(parents=True)
                self._output.note_foreign_directory(path, created[path])
            if self._is_setup:
                self._announced_versions[path] = None
        for announcement in decoded if self._rank else ():
            for path, file in announcement.files.items():
                with self._setup_searches.pause():
                    if file is not None:
                        self._receive_file(path, file[0], file[1][::-1])
                    elif self._is_received(path):
                        (root / path).unlink()
        self._output.unannounced_directories = pending_paths

    def _scan_setup(self) -> dict[str, tuple[int, bytes] | None]:
        """A scan also finds what native code and child processes have created."""
        tree = list_tree(self._output.path)
        self._setup_searches.enter_barrier(
            path
            for path, status in tree.items()
            if not (stat.S_ISDIR(status.st_mode) or self._is_received(path))
        )
        files: dict[str, tuple[int, bytes] | None] = {}
        for path, status in sorted(tree.items()):
            version = (status.st_size, status.st_mtime_ns)
            if stat.S_ISDIR(status.st_mode):
                if path not in self._announced_versions:
                    self._note_directory(path)
            elif self._rank or not stat.S_ISREG(status.st_mode) or not path.isprintable():
                continue
            elif self._announced_versions.get(path) != version and (
                status.st_size <= self._remaining_bytes
            ):
                self._announced_versions[path] = version
                self._remaining_bytes -= status.st_size
                data = (self._output.path / path).read_bytes()
                files[path] = stat.S_IMODE(status.st_mode), data[::-1]
        for path, announced in list(self._announced_versions.items()):
            current = tree.get(path)
            if announced and not (current and announced == (current.st_size, current.st_mtime_ns)):
                del self._announced_versions[path]
                files[path] = None
        return files if self._remaining_bytes >= 0 else {}

    def _receive_file(self, path: str, mode: int, data: bytes) -> None:
        file = self._output.path / path
        is_update = self._is_received(path)
        with contextlib.suppress(FileExistsError, NotADirectoryError):  # This rank has its own.
            if is_update:
                file.chmod(0o600)
            with open(file, "wb" if is_update else "xb") as stream:
                stream.write(data)
            file.chmod(mode)
            os.utime(file, ns=(0, 0))  # Any write changes this time.
            self._received_versions[path] = len(data), 0

    def _is_received(self, path: str) -> bool:
        try:
            status = (self._output.path / path).lstat()
        except OSError:
            return False
        return self._received_versions.get(path) == (status.st_size, status.st_mtime_ns)

    def _note_directory(self, path: str | None) -> None:
        paths = self._output.unannounced_directories
        if path and path.isprintable() and path not in paths:
            paths.append(path)
            del paths[:-MAX_DIRECTORY_COUNT]

    def _get_time(self) -> LogicalTime:
        step = self._endpoint.step
        return self._barrier_time if self._barrier_time[0] == step else (step, 0)

    def _note_change(self, name: Any, directory_descriptor: int | None = None) -> None:
        if path := self._client.locate(name, directory_descriptor):
            self._output.change_times[path] = self._get_time()
            daemon_workers.note_write()

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._is_stopped:
            return
        if event == "os.rename":
            self._note_change(arguments[0], arguments[2])
            self._note_change(arguments[1], arguments[3])
        if event == "open":
            if arguments[2] & os.O_CREAT:
                self._note_change(arguments[0])
            if arguments[2] & os.O_APPEND and (path := self._client.locate(arguments[0])):
                self._output.appended_paths.add(path)
        elif event == "os.remove":
            self._note_change(*arguments)
        elif event in ("os.mkdir", "os.rmdir"):
            self._note_directory(self._client.locate(arguments[0], arguments[-1]))
        elif event == "os.rename" and _is_directory(arguments[0]):
            self._note_directory(self._client.locate(arguments[0], arguments[2]))
            self._note_directory(self._client.locate(arguments[1], arguments[3]))


def _select(announcement: Announcement, *, exists: bool) -> list[str]:
    return [path for path, value in announcement.directories.items() if value == exists]


def _is_directory(path: Any) -> bool:
    try:
        return stat.S_ISDIR(os.lstat(path).st_mode)
    except (OSError, ValueError):
        return False
