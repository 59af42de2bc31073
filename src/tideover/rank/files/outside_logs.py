"""Keeps a repeated set-up or step from appending its lines to an outside log a second time.

A log is never truncated, since other ranks and programs may append to it. Instead, the repeated
code appends to a substitute file, and only the lines that the log lacks are forwarded.
"""

import contextlib
import glob
import os
import re
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec
import xxhash

from tideover.output.background_writers import iterate_process_trees
from tideover.rank.files.clock_text import mask_clock_text, match_line
from tideover.rank.files.file_origins import FileOrigins
from tideover.system_calls import list_descriptor_paths, read_birth_time, read_descriptor_flags

_SUBSTITUTE_DIRECTORY_NAME = b"log-substitutes"
_BLOCK_BYTES = 1 << 20
_TEXT_SAMPLE_BYTES = 4096
_CONTROL_CHARACTER = re.compile(rb"[\x00-\x06]")
_ROTATION_SUFFIX = re.compile(rb"\.([0-9]{1,5})|[.-][0-9_-]+")


class LogRecord(msgspec.Struct):
    """For each real path that the rank has appended to, its size at the time `saved_ns`.

    Attributes:
        digests: The results of `_hash_prefix`, which identify a log after its rotation.
    """

    sizes: dict[bytes, int] = {}
    saved_ns: int = 0
    digests: dict[bytes, int] = {}


def get_substitute_directory(output_directory: bytes) -> bytes:
    """Return the directory below which each substitute of a rank has its log's absolute path."""
    parent, name = os.path.split(os.path.realpath(output_directory))
    return os.path.join(parent, _SUBSTITUTE_DIRECTORY_NAME, name)


def get_log_path(path: str) -> str:
    """Return the log for which `path` is a substitute, or else `path`."""
    _, separator, rest = path.partition(f"/{os.fsdecode(_SUBSTITUTE_DIRECTORY_NAME)}/")
    return "/" + rest.partition("/")[2] if separator else path


class _Substitute:
    """It has the size that the log had, so `tell` is unchanged. A child process may keep it open.

    Attributes:
        is_discarded: Set-up is being repeated, and the log has all its lines.
    """

    def __init__(self, log_path: bytes, directory: bytes) -> None:
        self.path, self.is_discarded = directory + log_path, False
        self._log_path = log_path
        self._tail, self._tail_offset = b"", 0
        self._start_offset = self._forwarded_offset = 0
        self._part_sizes = {log_path: 0}  # The files that `_tail` is from, the oldest first.
        self._has_prefix, self._start_time = False, 0.0
        os.makedirs(os.path.dirname(self.path), exist_ok=True)

    @property
    def is_active(self) -> bool:
        """Whether the log may already have the next line."""
        return self.is_discarded or self.remaining_bytes > 0

    @property
    def remaining_bytes(self) -> int:
        return len(self._tail) - self._tail_offset

    @property
    def log_position(self) -> tuple[bytes, int]:
        """The file and the offset at which the repeated lines end."""
        offset = self._start_offset + self._tail_offset
        for path, size in list(self._part_sizes.items())[:-1]:
            if offset <= size:
                return path, offset
            offset -= size
        return self._log_path, offset

    def begin(
        self, offset: int, rotated_paths: Sequence[bytes], *, is_discarded: bool = False
    ) -> None:
        """Start to repeat `rotated_paths` and the log, from `offset` in the first of these."""
        tails: list[bytes] = []
        self._part_sizes = {}
        for path in (*rotated_paths, self._log_path):
            with open(path, "rb") as log:
                log.seek(0 if tails else offset)
                tails.append(log.read())
                self._part_sizes[path] = log.tell()
        self._tail, self._tail_offset = b"".join(tails), 0
        with open(self.path, "wb") as substitute:
            substitute.truncate(offset)
        self._start_offset = self._forwarded_offset = offset
        self.is_discarded, self._has_prefix, self._start_time = is_discarded, False, time.time()

    def end(self) -> None:
        """Treat all further lines as new."""
        self.forward_lines(is_complete=True)
        self._tail, self._tail_offset, self.is_discarded = b"", 0, False

    def copy_prefix(self) -> None:
        """Give the substitute the log's earlier contents, for a descriptor that can read."""
        if self._has_prefix:
            return
        with open(self._log_path, "rb") as log, open(self.path, "r+b") as substitute:
            for offset in range(0, self._start_offset, _BLOCK_BYTES):
                substitute.write(log.read(min(_BLOCK_BYTES, self._start_offset - offset)))
        self._has_prefix = True

    def forward_lines(self, *, is_complete: bool) -> None:
        """Append the new lines to the log. Without `is_complete`, a buffer may split a line."""
        if not self.is_discarded and (size := os.path.getsize(self.path)) < self._forwarded_offset:
            # The program has truncated it. What it has not written since is a hole or a copy.
            data = Path(os.fsdecode(self.path)).read_bytes().lstrip(b"\0")
            os.truncate(self._log_path, size - len(data))
            self._tail, self._tail_offset, self._forwarded_offset = b"", 0, size - len(data)
        with open(self.path, "rb") as substitute:
            substitute.seek(self._forwarded_offset)
            data = substitute.read()
        if not is_complete and len(data) < self.remaining_bytes:
            data = data[: data.rfind(b"\n") + 1]
        self._forwarded_offset += len(data)
        if not self.is_discarded and (data := data[self._count_repeated_bytes(data) :]):
            with open(self._log_path, "ab") as log:
                log.write(data)

    def _count_repeated_bytes(self, data: bytes) -> int:
        """Other writers' lines may lie in between. The first new line ends the repetition."""
        tail, byte_count = self._tail, 0
        while byte_count < len(data) and self.remaining_bytes:
            line = data[byte_count : data.find(b"\n", byte_count) + 1 or len(data)]
            if (end := self._find_line(line)) is None:
                # A loss may have interrupted the last write.
                fragment = tail[max(self._tail_offset, tail.rfind(b"\n") + 1) :]
                is_next = len(fragment) == self.remaining_bytes
                self._tail_offset = len(tail)
                return byte_count + (len(fragment) if is_next and line.startswith(fragment) else 0)
            self._tail_offset = end
            byte_count += len(line)
        return byte_count

    def _find_line(self, line: bytes) -> int | None:
        """Return the end of the next line in the tail that equals `line`, except for clock text."""
        tail, start = self._tail, self._tail_offset
        if tail.startswith(line, start):
            return start + len(line)
        if None not in (pattern := mask_clock_text(line, self._start_time)):
            index = tail.find(b"\n" + line, start)
            return None if index < 0 else index + 1 + len(line)
        longest_part = max(filter(None, pattern), key=len, default=b"")
        while start < len(tail) and (index := tail.find(longest_part, start)) >= 0:
            end = tail.find(b"\n", index) + 1 or len(tail)
            if match_line(pattern, tail[max(start, tail.rfind(b"\n", 0, index) + 1) : end]):
                return end
            start = end
        return None


class OutsideLogs:
    """The files outside the output directory that the process `pid` opens with `O_APPEND`.

    Args:
        directory: The result of `get_substitute_directory`.
        is_repeated: The job has run set-up and step 0 before.
    """

    def __init__(
        self, directory: bytes, pid: int, *, is_repeated: bool, origins: FileOrigins | None = None
    ) -> None:
        self._origins = origins or FileOrigins()
        self.record = LogRecord()
        self._directory, self._pid, self._is_repeated = directory, pid, is_repeated
        # A loss before the first commit repeats all lines of such a process.
        self._is_initial_launch = not is_repeated
        self._substitutes: dict[bytes, _Substitute] = {}
        self._initial_sizes: dict[bytes, int] = {}
        self._used_paths: set[bytes] = set()  # Open at any time since the last `save`.
        self._restore_interval_ns = (0, 0)
        # Until the next checkpoint, only the log itself has the time and offset of a first append.
        self._attribute_name = b"user.tideover." + os.path.basename(directory)

    @property
    def is_idle(self) -> bool:
        """Whether only a further open can change a log."""
        return not self._used_paths

    def observe_append(self, path: bytes, size: int, *, may_repeat: bool) -> None:
        """Observe the opening of the log `path`. `may_repeat`: it has the lines of lost steps."""
        if path not in self.record.sizes:
            offset = self._find_lost_lines(path, size) if may_repeat else size
            self._initial_sizes[path] = self.record.sizes[path] = offset
            if offset < size:
                self._begin_repetition(path, offset)
            elif self._is_repeated and may_repeat and size:
                self._begin_repetition(path, size, is_discarded=True)
            elif size and self.record.saved_ns:
                with contextlib.suppress(OSError):  # The file system has no such attributes.
                    os.setxattr(path, self._attribute_name, b"%d %d" % (time.time_ns(), size))
            if offset == size and self._is_initial_launch:
                self._origins.add_value(path, "offset", size)
        self._used_paths.add(path)

    def select_file(self, path: bytes, *, is_readable: bool) -> bytes:
        """Return the file to which the next lines of the log `path` must go."""
        if (substitute := self._substitutes.get(path)) is None:
            return path
        substitute.forward_lines(is_complete=False)
        if not substitute.is_active:
            return path
        if is_readable:
            if not _ends_with_line(path):  # "a+b" also serves to create a file for a mapping.
                substitute.end()
                return path
            substitute.copy_prefix()
        return substitute.path

    def end_log(self, path: bytes) -> None:
        """Observe that `path` is about to be truncated, renamed or removed."""
        if substitute := self._substitutes.get(path):
            substitute.end()
        self.record.sizes.pop(path, None)
        self.record.digests.pop(path, None)
        self._initial_sizes.pop(path, None)
        if self._is_initial_launch:
            self._origins.remove_value(path, "offset")

    def list_open_logs(self) -> dict[int, bytes]:
        """Return for each descriptor of the process on a log the file that it should refer to."""
        return {
            descriptor: self.select_file(path, is_readable=bool(flags & os.O_RDWR))
            for descriptor, path, flags in self._iterate_open_logs(self._pid)
        }

    def forward_lines(self) -> None:
        """Call when the process's buffers are flushed, or when it has ended."""
        for substitute in self._substitutes.values():
            substitute.forward_lines(is_complete=True)

    def save(self) -> None:
        """Update `record`. Call when the process's buffers are flushed."""
        self.forward_lines()
        self.record.saved_ns = time.time_ns()
        for path in self._used_paths & self.record.sizes.keys():
            substitute = self._substitutes.get(path)
            is_repeated = substitute is not None and substitute.is_active
            part, size = (
                substitute.log_position if substitute and is_repeated else (path, _get_size(path))
            )
            self.record.sizes[path], self.record.digests[path] = size, _hash_prefix(part, size)
        self._used_paths = {
            path
            for process in iterate_process_trees([self._pid] if self._used_paths else [])
            for _, path, _ in self._iterate_open_logs(process.pid)
        }

    def restore(self, original: LogRecord, may_repeat: Callable[[bytes], bool]) -> None:
        """Continue from a piece. Call when the process's buffers are flushed."""
        self.end_repetitions()
        self._is_initial_launch = False
        # A piece of an earlier release has no sizes.
        sizes = self._initial_sizes if original.saved_ns else {}
        sizes = {path: size for path, size in sizes.items() if path not in original.sizes}
        self.record = LogRecord(
            {path: _get_size(path) for path in self.record.sizes} | sizes | original.sizes,
            original.saved_ns,
            dict(original.digests),
        )
        self._restore_interval_ns = (original.saved_ns, original.saved_ns and time.time_ns())
        for path, size in self.record.sizes.items():
            rotated_paths = _list_rotated_paths(path, size, original.digests.get(path, 0))
            if may_repeat(path) and (rotated_paths or _get_size(path) > size):
                self._begin_repetition(path, size, rotated_paths)

    def end_repetitions(self, *, is_setup_only: bool = False) -> None:
        """Treat all further lines as new. With `is_setup_only`, lost steps may still follow."""
        if is_setup_only and self._is_initial_launch:
            return
        self._is_repeated, self._restore_interval_ns = False, (0, 0)
        for substitute in self._substitutes.values():
            substitute.end()

    def remove_attributes(self) -> None:
        """Call when no step can be repeated."""
        self._is_initial_launch = False
        for path in self.record.sizes:
            self._origins.remove_value(path, "offset")
            with contextlib.suppress(OSError):
                os.removexattr(path, self._attribute_name)

    def _begin_repetition(
        self,
        path: bytes,
        offset: int,
        rotated_paths: Sequence[bytes] = (),
        *,
        is_discarded: bool = False,
    ) -> None:
        substitute = self._substitutes.get(path) or _Substitute(path, self._directory)
        # The program may be allowed only to write, and a loss may have interrupted a rotation.
        with contextlib.suppress(PermissionError, FileNotFoundError):
            substitute.begin(offset, rotated_paths, is_discarded=is_discarded)
            self._substitutes[path] = substitute

    def _find_lost_lines(self, path: bytes, size: int) -> int:
        """Return the offset of the rank's first append, if that was in a lost step, or `size`."""
        if self._is_initial_launch:
            first_offset = self._origins.read_value(path, "offset")
            return size if first_offset is None else min(first_offset, size)
        saved_ns, restored_ns = self._restore_interval_ns
        if size and saved_ns < restored_ns:
            if saved_ns < read_birth_time(path) < restored_ns:
                return 0
            with contextlib.suppress(OSError, ValueError):
                append_ns, offset = map(int, os.getxattr(path, self._attribute_name).split())
                if saved_ns < append_ns < restored_ns:
                    return min(offset, size)
        return size

    def _iterate_open_logs(self, pid: int) -> Iterator[tuple[int, bytes, int]]:
        for descriptor, name in list_descriptor_paths(pid).items():
            path = name.removeprefix(self._directory)
            flags = read_descriptor_flags(pid, descriptor) if path in self.record.sizes else 0
            if flags & os.O_APPEND:
                yield descriptor, path, flags


def _hash_prefix(path: bytes, size: int) -> int:
    """Hash both ends of the first `size` bytes. Return 0 if there are none, or fewer."""
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        byte_count = min(size, _TEXT_SAMPLE_BYTES)
        data = file.read(byte_count) + os.pread(file.fileno(), byte_count, size - byte_count)
        return xxhash.xxh3_64_intdigest(data) if size and len(data) == 2 * byte_count else 0
    return 0


def _list_rotated_paths(path: bytes, size: int, digest: int) -> list[bytes]:
    """Return the parts that were rotated since the log had `digest`, the oldest first."""
    if not digest or _hash_prefix(path, size) == digest:
        return []
    parts = sorted(
        (-int(match[1] or 0), part)
        for part in glob.glob(glob.escape(path) + b"?*")
        if (match := _ROTATION_SUFFIX.fullmatch(part, len(path)))
    )
    paths = [part for _, part in parts]
    indices = [index for index, part in enumerate(paths) if _hash_prefix(part, size) == digest]
    return paths[indices[-1] :] if indices else []


def _ends_with_line(path: bytes) -> bool:
    with contextlib.suppress(OSError), open(path, "rb") as file:
        file.seek(max(0, _get_size(path) - _TEXT_SAMPLE_BYTES))
        sample = file.read()
        return sample.endswith(b"\n") and _CONTROL_CHARACTER.search(sample) is None
    return False


def _get_size(path: bytes) -> int:
    try:
        return os.path.getsize(path)
    except OSError:
        return 0
