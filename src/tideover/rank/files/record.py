"""What a rank's processes know about its files. Pieces and bootstrap logs carry it."""

import re

import msgspec
import xxhash

from tideover.rank.files.fingerprints import Fingerprint
from tideover.rank.files.outside_logs import LogRecord
from tideover.rank.files.step_directories import DirectoryRecord
from tideover.rank.files.temporary_files import SavedRoot

APPENDED = -1


class InputRecord(msgspec.Struct):
    """The files that a rank has read and not written, by absolute path.

    Attributes:
        working_prefix: The first process's current directory. A resume may start in another.
        setup_paths: The files that the first process read through step 0.
        generated_paths: Those of them that changed after its start: another rank wrote them.
        lookups: For each glob pattern that its set-up looked for, the hashed names of the matches.
        has_directories: `lookups` includes directories, and hashes more than the last name.
        growing_paths: The inputs to which another program may append, since steps read them.
        cache_names: `hash_name_pattern` of the files that a step has written and then read.
        setup_end_ns: When all ranks of the first launch had finished step 0.
    """

    working_prefix: bytes = b"/"
    fingerprints: dict[bytes, Fingerprint] = {}
    setup_paths: set[bytes] = set()
    generated_paths: set[bytes] = set()
    lookups: dict[bytes, set[int]] = {}
    setup_end_ns: int = 0
    growing_paths: set[bytes] = set()
    cache_names: set[int] = set()
    has_directories: bool = False


class WriteRecord(msgspec.Struct):
    """The files that a rank has written, by real path.

    Attributes:
        setup_paths: Written through step 0.
        truncated_paths: Those of them that were created or truncated, and not for appending.
        scratch_paths: Those that are also read, or whose names should be unique.
        step_files: For a hash of each path that later steps wrote, the last step, or `APPENDED`.
        has_late_effects: After its last step, a compiled model wrote one, or started a program
            that made a connection.
        temporary_locations: For each temporary file with a fixed name that set-up has created
            and kept, the identity of its machine and directory.
    """

    setup_paths: set[bytes] = set()
    truncated_paths: set[bytes] = set()
    scratch_paths: set[bytes] = set()
    step_files: dict[int, int] = {}
    has_late_effects: bool = False
    temporary_locations: dict[bytes, bytes] = {}


class PresenceRecord(msgspec.Struct):
    """The tests of a rank's steps for the existence of paths.

    Attributes:
        results: The last one for each `hash_path`, relative to the current directory.
        changes: For an absolute path, the first step with another result, and that result.
        own_patterns: `hash_series` of the paths that the rank has linked, renamed or removed.
        lost_intervals_ns: For the newest restores, the times of the piece and of the restore.
    """

    results: dict[int, bool] = {}
    changes: dict[bytes, tuple[int, bool]] = {}
    own_patterns: set[int] = set()
    lost_intervals_ns: list[tuple[int, int]] = []


class FileRecord(msgspec.Struct):
    """All parts. Only a bootstrap log has `contents`; see `original_inputs`."""

    inputs: InputRecord
    writes: WriteRecord
    contents: dict[bytes, bytes] = {}
    logs: LogRecord = msgspec.field(default_factory=LogRecord)
    temporary_files: list[SavedRoot] = []
    directories: dict[bytes, DirectoryRecord] = {}
    presence: PresenceRecord = msgspec.field(default_factory=PresenceRecord)
    removed_files: list[SavedRoot] = []


def hash_path(path: bytes) -> int:
    """Return a short name for one of very many files, which every piece lists."""
    return xxhash.xxh3_64_intdigest(path)


def hash_series(path: bytes) -> int:
    """Like `hash_name_pattern`, but never equal to the `hash_path` of a path."""
    return hash_name_pattern(b"\0" + path)


def hash_name_pattern(path: bytes) -> int:
    """Return the same value for the paths that differ only in their numbers."""
    return hash_path(re.sub(rb"[0-9]+", b"0", path))
