"""The fields `files` and `environment` of a released piece's header: what a rank has read."""

import hashlib
import os
import re
from collections.abc import Mapping

import msgspec
import xxhash

_SAMPLE_COUNT, _SAMPLE_BYTES = 16, 16 << 10
_URL_CREDENTIALS = re.compile(r"(?<=://)[^/@]*@")


class Fingerprint(msgspec.Struct, frozen=True, array_like=True):
    """One version of an input. A large file has a `sample_digest`, and may lack a `digest`."""

    size: int
    modified_ns: int
    recorded_ns: int
    sample_digest: bytes = b""
    digest: bytes | None = None

    def matches(self, path: bytes, *, may_grow: bool) -> bool:
        """Return whether the file `path` has this version, or with `may_grow` starts with it."""
        with open(path, "rb") as file:
            status = os.fstat(file.fileno())
            if status.st_size < self.size or (status.st_size > self.size and not may_grow):
                return False
            if self.digest is not None:
                hasher = xxhash.xxh3_128()
                for offset in range(0, self.size, 1 << 20):
                    hasher.update(file.read(min(1 << 20, self.size - offset)))
                return hasher.digest() == self.digest
            stride = (self.size - _SAMPLE_BYTES) // (_SAMPLE_COUNT - 1)
            offsets = range(0, stride * _SAMPLE_COUNT, stride)
            sample = b"".join(os.pread(file.fileno(), _SAMPLE_BYTES, start) for start in offsets)
        has_same_time = status.st_mtime_ns // 10**9 == self.modified_ns // 10**9
        is_earlier_copy = status.st_ctime_ns < self.recorded_ns
        return xxhash.xxh3_128_digest(sample) == self.sample_digest and (
            has_same_time or is_earlier_copy or status.st_size > self.size
        )


class InputRecord(msgspec.Struct):
    """The files that a rank has read and not written, by absolute path.

    Attributes:
        working_prefix: The first launch's current directory. A resume may start in another.
        setup_paths: The files that it read through step 0.
        generated_paths: Those of them that another rank wrote.
        growing_paths: The inputs to which another program may append.
        lookups: For each glob pattern that set-up looked for, the hashed names of the matches.
        has_directories: `lookups` includes some directories, and hashes more than the last name.
        setup_end_ns: When all ranks of the first launch had finished step 0.
    """

    working_prefix: bytes = b"/"
    fingerprints: dict[bytes, Fingerprint] = {}
    setup_paths: set[bytes] = set()
    generated_paths: set[bytes] = set()
    growing_paths: set[bytes] = set()
    lookups: dict[bytes, set[int]] = {}
    has_directories: bool = False
    setup_end_ns: int = 0


class PresenceRecord(msgspec.Struct):
    """`results` has the steps' last test for each hashed path, without its `working_prefix`."""

    results: dict[int, bool] = {}


class WriteRecord(msgspec.Struct):
    """`step_files` has a hash of each path outside the output directory that steps have written."""

    step_files: dict[int, int] = {}


class LogRecord(msgspec.Struct):
    """`sizes` has each file outside the output directory to which the rank has appended."""

    sizes: dict[bytes, int] = {}


class FileRecord(msgspec.Struct):
    """The parts that an upgrade needs."""

    inputs: InputRecord = msgspec.field(default_factory=InputRecord)
    writes: WriteRecord = msgspec.field(default_factory=WriteRecord)
    logs: LogRecord = msgspec.field(default_factory=LogRecord)
    presence: PresenceRecord = msgspec.field(default_factory=PresenceRecord)
    temporary_files: list[msgspec.Raw] = []
    removed_files: list[msgspec.Raw] = []


def decode_file_record(data: bytes) -> FileRecord:
    """`data` is the header's `files`."""
    return msgspec.msgpack.decode(data, type=FileRecord) if data else FileRecord()


def decode_variable_digests(data: bytes) -> dict[str, bytes]:
    """`data` is the header's `environment`."""
    return msgspec.msgpack.decode(data, type=dict[str, bytes]) if data else {}


def list_changed_variables(
    digests: Mapping[str, bytes], seed: str, environment: Mapping[str, str]
) -> list[str]:
    """Return the names in `digests` whose variable has another value in `environment`."""
    key = hashlib.sha256(f"{seed} environment".encode()).digest()

    def compute_digest(name: str) -> bytes:
        if name not in environment:
            return b""
        text = os.fsencode(f"{name}={_URL_CREDENTIALS.sub('', environment[name])}")
        return hashlib.blake2b(text, digest_size=8, key=key).digest()

    return [name for name, digest in digests.items() if compute_digest(name) != digest]
