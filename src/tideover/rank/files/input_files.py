"""Notices that a file which a rank reads has changed, appeared or vanished during the job."""

import contextlib
import functools
import glob
import os
import re
import time
from collections.abc import Collection, Container, Iterable
from datetime import datetime
from pathlib import Path

from tideover.rank.failures import DivergenceError
from tideover.rank.files.fingerprints import Fingerprint, Fingerprints
from tideover.rank.files.record import InputRecord, hash_name_pattern, hash_path
from tideover.rank.files.scope import FileScope
from tideover.system_calls import read_birth_time

_ADVICE = (
    "Undo the change to resume the job, discard the job with --fresh, or continue in a new --job "
    "with --restart-from"
)


class InputFiles:
    """The inputs of the process `pid` and its children. Checks raise `DivergenceError`.

    A file is checked only when it is used, so one that the job has finished with may change.
    """

    def __init__(self, scope: FileScope, fingerprints: Fingerprints, rank: int, pid: int) -> None:
        self.record = InputRecord(scope.working_prefix, has_directories=True)
        self._scope, self._fingerprints, self._rank, self._pid = scope, fingerprints, rank, pid
        self._start_ns = time.time_ns()
        self._change_times: dict[bytes, int] = {}  # Of the files in use, when that use began.
        self._is_restored = self._has_started_steps = False
        self._patterns: list[bytes] = []
        self._exempt_paths: set[bytes] = set()
        self._launch: tuple[int, set[bytes]] = (0, set())
        self._opened_paths: set[bytes] = set()
        self._held_paths: set[bytes] = set()
        self._reader_ids: set[int] = set()

    def __contains__(self, path: bytes) -> bool:
        return path in self.record.fingerprints

    @property
    def is_idle(self) -> bool:
        """Whether no input is in use or waits for its digest."""
        is_hashed = all(item.digest for item in self.record.fingerprints.values())
        return is_hashed and not (self._opened_paths or self._held_paths)

    def add(self, path: bytes, thread_id: int, *, is_setup: bool) -> None:
        """Record the current version of `path`, if it is a regular file."""
        if fingerprint := self._fingerprints.get(path):
            self.record.fingerprints[path] = fingerprint
            self._mark_opened(path, thread_id)
            if is_setup:
                self.record.setup_paths.add(path)
                if self._is_generated(path):
                    self.record.generated_paths.add(path)

    def add_version(self, path: bytes, fingerprint: Fingerprint) -> None:
        """Record that set-up has read this version of `path`, and not the file."""
        self.record.fingerprints[path] = fingerprint
        self.record.setup_paths.add(path)

    def allow_growth(self, real_paths: Container[bytes]) -> None:
        """Accept appends to the inputs that set-up has left open before their end."""
        paths = self.record.fingerprints
        self.record.growing_paths |= {
            path for path in paths if os.path.realpath(path) in real_paths
        }

    def remove(self, path: bytes) -> None:
        """Undo `add`."""
        self.record.fingerprints.pop(path, None)
        self._opened_paths.discard(path)
        record = self.record
        for paths in (record.setup_paths, record.generated_paths, record.growing_paths):
            paths.discard(path)

    def is_unchanged(self, path: bytes) -> bool:
        """Return whether the input `path` has its recorded content."""
        return self._fingerprints.is_unchanged(path, self.record.fingerprints[path])

    def check_open(self, path: bytes, thread_id: int) -> None:
        """Check an input that is opened again."""
        self._mark_opened(path, thread_id)
        if not (self.is_unchanged(path) or self._accept_growth(path)):
            raise self._create_change_error(path, self.record.fingerprints[path])

    def add_lookups(self, patterns: list[bytes]) -> None:
        """Note the glob patterns that set-up has looked for."""
        scope = self._scope
        self._patterns = [
            item for item in patterns if scope.includes(item) and not scope.is_optional(item)
        ]

    def exempt_paths(self, paths: Iterable[bytes]) -> None:
        """Note the files that set-up has read without any effect on the steps."""
        for path in paths:
            self._exempt_paths.add(path)
            self.remove(path)

    def finish_setup(self, written_paths: Collection[bytes]) -> None:
        """An input that set-up has overwritten is compared only with other processes' set-up."""
        for path in list(self.record.generated_paths):  # Its writer may not have been done.
            self.remove(path)
            self.add(path, self._pid, is_setup=True)
        if written_paths:
            self._opened_paths = {
                path for path in self._opened_paths if os.path.realpath(path) not in written_paths
            }
        self._record_lookups()

    def start_steps(self) -> None:
        """Note that all ranks have finished step 0, so that no set-up creates a further file."""
        self._has_started_steps = True
        self._change_times = {path: _get_change_time(path) for path in self._change_times}
        if not self._is_restored:
            self._record_lookups()

    def begin_launch(self) -> None:
        """Note the start of a compiled model, whose set-up lasts until `end_launch`."""
        self._launch = time.time_ns(), set(self.record.fingerprints)
        self._is_restored = True  # `end_launch` compares the set-up, and `restore` does not.

    def end_launch(self, written_paths: Container[bytes]) -> None:
        """Record which files the job's first launch has read, or compare a later one with it."""
        (start_ns, known_paths), record = self._launch, self.record
        new_paths = {
            path
            for path in record.fingerprints.keys() - known_paths
            if _get_change_time(path) < start_ns and os.path.realpath(path) not in written_paths
        }
        record.growing_paths -= new_paths
        if not record.setup_end_ns:
            record.setup_paths, record.setup_end_ns = new_paths, self._get_setup_end_time()
            return
        for path in sorted(new_paths):
            # A step that was rolled back has filled a cache, as earlier steps did.
            if hash_name_pattern(path) not in record.cache_names:
                self._check_new_file(path, record.setup_end_ns)
        self._check_removed_files(record.setup_paths, record.working_prefix)

    def check_used_files(self) -> None:
        """Check the files that were open at any time since the last call."""
        paths = self._opened_paths | self._held_paths
        if self._opened_paths:
            self._held_paths = self._select_open_files(paths)
        self._opened_paths = set()
        previous_times = self._change_times
        self._change_times = {path: _get_change_time(path) for path in self._held_paths}
        for path in filter(self.__contains__, paths):
            # A file that was only removed is read to its end, or fails to open.
            if not (self.is_unchanged(path) or self._accept_growth(path)) and os.path.exists(path):
                raise self._create_change_error(path, self.record.fingerprints[path])
            is_shared = self._has_started_steps and path in self.record.generated_paths
            if is_shared and _get_change_time(path) not in (previous_times.get(path), 0):
                raise DivergenceError(
                    f"a spare's set-up overwrote {self._scope.describe(path)} while rank "
                    f"{self._rank} was using it. Create it before the job, or only if it is missing"
                    + self._scope.describe_exemption(path)
                )

    def restore(
        self, original: InputRecord, setup_paths: Collection[bytes], written_paths: Container[bytes]
    ) -> None:
        """Compare this process's set-up with the `original`.

        Args:
            setup_paths: What the original's set-up wrote.
            written_paths: What this set-up and all steps wrote.
        """
        own, prefix = self.record, original.working_prefix
        translate = functools.partial(self._translate_path, prefix)
        recorded = {translate(path): item for path, item in original.fingerprints.items()}
        recorded |= original.fingerprints
        original.growing_paths |= set(map(translate, original.growing_paths))
        original.cache_names |= own.cache_names
        if not self._is_restored:
            generated_paths = {*original.generated_paths, *map(translate, original.generated_paths)}
            known_paths = {*setup_paths, *map(translate, setup_paths)}
            for path in sorted(own.setup_paths):
                is_own_cache = path in generated_paths or self._scope.is_hidden(path)
                if is_own_cache and path in own.generated_paths:
                    recorded.pop(path, None)
                elif path in recorded:
                    may_grow = path in original.growing_paths
                    if not (may_grow and self._fingerprints.find_extension(path, recorded[path])):
                        self._compare_versions(path, recorded[path])
                elif os.path.realpath(path) not in known_paths:
                    self._check_new_file(path, original.setup_end_ns)
            unread_paths = original.setup_paths - original.generated_paths - own.setup_paths
            self._check_removed_files(unread_paths, prefix)
            self._compare_lookups(original, written_paths)
        self._is_restored = True
        # A repeated step may write again what a later step has read.
        for path in own.fingerprints.keys() - recorded.keys():
            if os.path.realpath(path) not in written_paths:
                recorded[path] = own.fingerprints[path]
                original.growing_paths |= own.growing_paths & {path}
        original.fingerprints = recorded
        if not original.setup_end_ns:  # The piece precedes a compiled model's first launch.
            original.setup_paths, original.setup_end_ns = own.setup_paths, own.setup_end_ns
        self.record = original

    def list_new_versions(self, written_paths: Container[bytes]) -> dict[int, Fingerprint]:
        """Return, by `hash_path`, the inputs that were modified between set-up and their read."""
        return {
            hash_path(path): item
            for path, item in self.record.fingerprints.items()
            if item.modified_ns > self.record.setup_end_ns
            and self._is_user_input(path, written_paths)
        }

    def check_versions(
        self, versions: dict[int, Fingerprint], written_paths: Container[bytes]
    ) -> None:
        """Check that this rank has read no older content of other ranks' `list_new_versions`."""
        for path, own in self.record.fingerprints.items():
            other = versions.get(hash_path(path))
            if other is None or own.modified_ns > self.record.setup_end_ns:
                continue
            is_equal = (own.size, own.sample_digest or own.digest) == (
                other.size,
                other.sample_digest or other.digest,
            )
            is_checked = (
                not is_equal and self._is_user_input(path, written_paths) and os.path.exists(path)
            )
            if is_checked and not self._fingerprints.find_extension(path, own):
                raise DivergenceError(
                    f"{self._scope.describe(path)} has changed between its reads by rank "
                    f"{self._rank} and by another rank. Discard the job with --fresh"
                    + self._scope.describe_exemption(path)
                )

    def _is_user_input(self, path: bytes, written_paths: Container[bytes]) -> bool:
        """Return whether the input is the user's, and no cache or file of the job."""
        is_cache = path in self.record.generated_paths or self._scope.is_optional(path)
        return self._scope.includes(path) and not (
            is_cache or os.path.realpath(path) in written_paths
        )

    def _accept_growth(self, path: bytes) -> bool:
        record = self.record
        if path in record.growing_paths and (
            current := self._fingerprints.find_extension(path, record.fingerprints[path])
        ):
            record.fingerprints[path] = current
            return True
        return False

    def _translate_path(self, original_prefix: bytes, path: bytes) -> bytes:
        """A resume may start in another directory than the first process."""
        if not path.startswith(original_prefix):
            return path
        return self._scope.working_prefix + path.removeprefix(original_prefix)

    def _check_removed_files(self, paths: set[bytes], original_prefix: bytes) -> None:
        for path in sorted(paths):
            candidates = (path, self._translate_path(original_prefix, path))
            is_required = all(map(self._scope.includes, candidates))
            is_required &= not self._scope.is_optional(path)
            if is_required and not any(map(os.path.exists, candidates)):
                raise self._create_error(path, "has been removed")

    def _is_generated(self, path: bytes) -> bool:
        """A time in the future is from another clock, and says nothing about the file's age."""
        return self._start_ns < _get_change_time(path) <= time.time_ns()

    def _get_setup_end_time(self) -> int:
        """The file system's clock may be ahead of this node's."""
        return max([time.time_ns(), *map(_get_change_time, self.record.fingerprints)])

    def _record_lookups(self) -> None:
        """Omit the patterns that match a file of any rank's set-up."""
        self.record.setup_end_ns, self.record.lookups = self._get_setup_end_time(), {}
        for pattern in self._patterns:
            matches = self._list_matches(pattern, has_directories=True)
            paths = matches.values()
            if not any(self._is_generated(path) for path in paths if not os.path.isdir(path)):
                # A directory's change time follows its entries.
                self.record.lookups[pattern] = {
                    key
                    for key, path in matches.items()
                    if not os.path.isdir(path) or 0 < read_birth_time(path) < self._start_ns
                }

    def _compare_lookups(self, original: InputRecord, written_paths: Container[bytes]) -> None:
        own_prefix, prefix = map(glob.escape, (self._scope.working_prefix, original.working_prefix))
        for pattern in self._patterns:
            translated = os.path.join(prefix, pattern.removeprefix(own_prefix))
            expected = original.lookups.get(pattern, original.lookups.get(translated))
            if expected is None:
                continue
            has_directories = original.has_directories
            matches = self._list_matches(pattern, has_directories=has_directories)
            # A match of the original may be exempt now.
            paths = glob.iglob(pattern, recursive=True)
            keys = (_hash_match(pattern, path, is_nested=has_directories) for path in paths)
            if expected - matches.keys() and expected - set(keys):
                event = "has lost a match" if glob.has_magic(pattern) else "has been removed"
                raise self._create_error(pattern, event)
            earlier_paths = [path for key, path in matches.items() if key in expected]
            if matches and not glob.has_magic(pattern) and os.path.isdir(pattern):
                earlier_paths = [
                    path
                    for path in _list_series(pattern)
                    if any(item.startswith(path + b"/") for item in original.fingerprints)
                ]
            for key, path in matches.items():
                is_new = not os.path.isdir(path) or (
                    original.setup_end_ns < read_birth_time(path) < self._start_ns
                    and any(self._is_sibling_input(path, item, original) for item in earlier_paths)
                )
                if key not in expected and is_new and os.path.realpath(path) not in written_paths:
                    raise self._create_error(path, "has appeared")

    def _is_sibling_input(self, path: bytes, sibling: bytes, original: InputRecord) -> bool:
        """Another rank may have created the directory `path`, unless it extends a set of inputs."""
        parent = os.path.dirname(path) + b"/"
        if os.path.dirname(sibling) + b"/" != parent or not os.path.isdir(sibling):
            return False
        has_input = any(item.startswith(sibling + b"/") for item in original.fingerprints)
        is_series = hash_name_pattern(path) == hash_name_pattern(sibling)
        return is_series or (has_input and parent != self._scope.working_prefix)

    def _list_matches(self, pattern: bytes, *, has_directories: bool) -> dict[int, bytes]:
        return {
            _hash_match(pattern, path, is_nested=has_directories): path
            for path in glob.iglob(pattern, recursive=True)
            if path not in self._exempt_paths
            and (
                (os.path.isfile(path) and self._scope.includes(path))
                or (
                    has_directories
                    and os.path.isdir(path)
                    and self._scope.includes(path + b"/_")
                    and (glob.has_magic(pattern) or _list_series(path))
                )
            )
        }

    def _compare_versions(self, path: bytes, recorded: Fingerprint) -> None:
        own = self.record.fingerprints[path]
        if own.matches(recorded):
            own.share_digest(recorded)
        elif not (self.is_unchanged(path) and self._fingerprints.is_unchanged(path, recorded)):
            raise self._create_change_error(path, recorded)

    def _check_new_file(self, path: bytes, setup_end_ns: int) -> None:
        """An older file is a cache that another rank's set-up wrote."""
        is_generated = path in self.record.generated_paths or self._scope.is_optional(path)
        if not is_generated and _get_change_time(path) > setup_end_ns:
            raise self._create_error(path, "has appeared")

    def _mark_opened(self, path: bytes, thread_id: int) -> None:
        self._opened_paths.add(path)
        if path not in self._change_times:
            self._change_times[path] = _get_change_time(path)
        self._reader_ids.add(thread_id)

    def _select_open_files(self, paths: set[bytes]) -> set[bytes]:
        listing, reader_ids, self._reader_ids = b"", self._reader_ids | {self._pid}, set()
        for reader_id in reader_ids:
            with contextlib.suppress(OSError):
                listing += Path(f"/proc/{reader_id}/maps").read_bytes()
                for entry in os.scandir(b"/proc/%d/fd" % reader_id):
                    with contextlib.suppress(OSError):
                        listing += os.readlink(entry.path) + b"\n"
                self._reader_ids.add(reader_id)
        open_paths = {line[line.find(b"/") :] for line in listing.split(b"\n")}
        return {path for path in paths if os.path.realpath(path) in open_paths}

    def _create_change_error(self, path: bytes, recorded: Fingerprint) -> DivergenceError:
        modified = datetime.fromtimestamp(recorded.modified_ns // 10**9).astimezone().isoformat()
        note = f" (it had {recorded.size} bytes and the modification time {modified})"
        return self._create_error(path, "has changed", note)

    def _create_error(self, path: bytes, event: str, note: str = "") -> DivergenceError:
        is_setup = path in self.record.setup_paths or path not in self
        reader = f"{'the set-up' if is_setup else 'a step'} of rank {self._rank}"
        return DivergenceError(
            f"{self._scope.describe(path)}, which {reader} reads, {event} since the job "
            f"started{note}. {_ADVICE}{self._scope.describe_exemption(path)}"
        )


def _list_series(path: bytes) -> list[bytes]:
    """Return the other paths in its directory that differ from `path` only in their numbers."""
    parent, name = os.path.split(path)
    pattern = os.path.join(glob.escape(parent), re.sub(rb"[0-9]+", b"[0-9]*", glob.escape(name)))
    return [item for item in glob.iglob(pattern) if item != path]


def _hash_match(pattern: bytes, path: bytes, *, is_nested: bool) -> int:
    """Hash the last name, or with `is_nested` all from the pattern's first wildcard on."""
    names = pattern.split(b"/")
    index = next((index for index, name in enumerate(names) if glob.has_magic(name)), -1)
    return hash_path(b"/".join(path.split(b"/")[index if is_nested else -1 :]))


def _get_change_time(path: bytes) -> int:
    """Return when `path` or its target was last modified or renamed, or 0 if it is missing."""
    try:
        return max(os.stat(path).st_ctime_ns, os.lstat(path).st_ctime_ns)
    except OSError:
        return 0
