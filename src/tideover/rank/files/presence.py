"""Notices that a path for which steps test has appeared or vanished between two steps."""

import os
import re
import time
from collections.abc import Container

import msgspec

from tideover.rank.files.record import PresenceRecord, hash_path, hash_series
from tideover.rank.files.renamed_files import resolve_parent
from tideover.rank.files.scope import FileScope
from tideover.system_calls import read_birth_time

_MAX_INTERVAL_COUNT = 256
# With such a file the user ends or pauses the run.
_CONTROL_FILE = re.compile(rb"stop|halt|abort|quit|exit|kill|pause|(?<![bc])lock", re.IGNORECASE)


class PresenceChange(msgspec.Struct, array_like=True):
    """A test had a new result. It is the job's change if a rank has one of `hashes`."""

    hashes: set[int]
    message: str


class TestedPaths:
    """The results of one rank's tests. Only a step's last test of a path counts, as it may wait."""

    def __init__(self, scope: FileScope) -> None:
        self.record = PresenceRecord()
        self._scope = scope

    def add_results(
        self, results: dict[bytes, bool], step: int, written_paths: Container[bytes]
    ) -> None:
        """Note whether each absolute path existed in `step`."""
        scope, record = self._scope, self.record
        for path, exists in results.items():
            if not scope.includes(path) or scope.is_optional(path):
                continue
            key = hash_path(path.removeprefix(scope.working_prefix))
            real_path = resolve_parent(path)
            if real_path in written_paths or hash_series(real_path) in record.own_patterns:
                record.results.pop(key, None)
                continue
            if record.results.get(key, exists) != exists and not self._may_be_from_lost_step(path):
                record.changes.setdefault(path, (step, exists))
            record.results[key] = exists

    def restore(self, original: PresenceRecord, saved_ns: int) -> None:
        """Continue from a piece that is no older than `saved_ns`."""
        self.record = original
        if original.results:
            original.lost_intervals_ns.append((saved_ns, time.time_ns()))
            del original.lost_intervals_ns[:-_MAX_INTERVAL_COUNT]

    def _may_be_from_lost_step(self, path: bytes) -> bool:
        """The repeated step finds such a file, so no rank records that it has written it."""
        birth_ns = read_birth_time(path)
        return any(start < birth_ns < end for start, end in self.record.lost_intervals_ns)

    def observe_change(self, real_path: bytes, *, is_new_directory: bool) -> None:
        """Observe that the rank creates, renames or removes a path without opening it."""
        self.record.own_patterns.add(hash_series(real_path))
        if not is_new_directory:  # The paths below it appear or vanish too.
            self.record.own_patterns.add(hash_series(real_path + b"/"))

    def list_changes(self) -> list[PresenceChange]:
        """Return the changes that are errors unless a rank has made them."""
        scope, changes = self._scope, []
        for path, (step, exists) in self.record.changes.items():
            is_checked = scope.includes(path) and not scope.is_excluded(os.path.realpath(path))
            if is_checked and not _CONTROL_FILE.search(os.path.basename(path)):
                message = (
                    f"{scope.describe(path)}, for which steps test, has "
                    f"{'appeared' if exists else 'vanished'} during the job, so the results from "
                    f"step {step} on depend on the time of that change. Discard the job with "
                    "--fresh" + scope.describe_exemption(path)
                )
                paths = resolve_parent(path), os.path.realpath(path)
                prefixes = (
                    item[: match.end()]
                    for item in (path, *paths)
                    for match in re.finditer(b"/", item)
                )
                hashes = {*map(hash_path, paths), *map(hash_series, (*paths, *prefixes))}
                changes.append(PresenceChange(hashes, message))
        return changes
