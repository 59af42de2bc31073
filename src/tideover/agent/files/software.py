"""Compares the software in a node's read-only directories with that of the job's first node.

The file server does not see those directories, and a rank may load a file from them at any time.
The installers' databases describe most files. The others were edited or added by hand.
"""

import contextlib
import itertools
import json
import os
import resource
import subprocess
import sys
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from tideover.agent.files.installers import RUNTIME_PACKAGE_NAME, Installation, read_installation
from tideover.errors import ConfigurationError
from tideover.filesystem.content.stored_records import (
    get_record_prefix,
    put_record,
    read_or_create_record,
    read_record,
)
from tideover.sandbox.settings import SPECIAL_DIRECTORIES, is_below_any, list_read_only_directories
from tideover.store.base import Store
from tideover.support.checks import Check

MAX_LISTED_COUNT = 10
# The first node hashes the newest files without an installer, up to these bytes and this count.
# Any other file needs its mtime.
HASHED_LIMITS = (4 << 30, 50_000)
# Every node hashes the newest of those, and the rest only if their mtimes differ.
REHASHED_LIMITS = (128 << 20, 3000)
# A new machine's disk is cold, so the check mostly waits for single reads.
THREAD_COUNT, BATCH_ITEM_COUNT = 8, 256
_MIN_THREADED_BYTES = 1 << 20
_MIN_COLD_SECTOR_COUNT = 4  # For each directory or file, whose first block has 8.
# A node that hashes for the record looks this often whether a faster one has created it.
RECORD_POLL_SECONDS = 1.5
# These describe the machine, or are generated anew for each one.
_SKIPPED_PATHS = {
    *SPECIAL_DIRECTORIES,
    *("/etc", "/sys", "/usr/src", "/usr/lib/firmware", "/usr/lib/modules", "/usr/lib/udev"),
    *(f"/usr/share/{name}" for name in ("doc", "icons", "info", "man", "mime")),
    str(Path(__file__).parents[2]),  # A later release resumes the job.
}
_SKIPPED_NAMES = {"__pycache__", "conda-meta", ".uuid", ".lock"}

Item = TypeVar("Item")
Result = TypeVar("Result")


class LocalFile(msgspec.Struct, array_like=True, gc=False):
    """A file that no installer has written in this version."""

    size: int
    mtime_seconds: int
    digest: bytes = b""


class Software(msgspec.Struct):
    """The versions of the `packages` by their descriptions, and the other `files` by path."""

    packages: dict[str, str]
    files: dict[bytes, LocalFile]


# Returns the software without digests, or None after a failure. It can be called once.
ReadSurvey = Callable[[], Software | None]


@contextlib.contextmanager
def start_survey(hidden_paths: Iterable[str]) -> Iterator[ReadSurvey]:
    """List this machine's software in a subprocess, while the caller prepares its job."""
    arguments = json.dumps([sys.path, list(hidden_paths)])
    with subprocess.Popen(
        [sys.executable, "-P", "-m", __name__, arguments],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    ) as process:

        def read_survey() -> Software | None:
            with contextlib.suppress(msgspec.DecodeError):  # The caller repeats a failed survey.
                return msgspec.msgpack.decode(process.communicate()[0], type=Software)
            return None

        try:
            yield read_survey
        finally:
            process.kill()


def check_software(
    store: Store,
    job_id: str,
    hidden_paths: Iterable[str],
    is_new: bool,
    read_survey: ReadSurvey | None = None,
) -> None:
    """Raise `ConfigurationError` unless this machine has the software of the first caller.

    If the job `is_new`, it has saved nothing, and this machine's software replaces the record.
    """
    key, skipped_paths = f"{get_record_prefix(job_id)}/software", _SKIPPED_PATHS.union(hidden_paths)
    if survey := read_survey and read_survey():
        packages, local_files = survey.packages, _omit_files(survey.files, skipped_paths)
    else:
        installation = read_installation()
        packages, local_files = (
            installation.packages,
            _list_local_files(installation, skipped_paths),
        )
    files: dict[bytes, LocalFile] = {}
    executor = ThreadPoolExecutor(THREAD_COUNT)
    digests: dict[bytes, Future[bytes]] = {}

    def encode_software() -> bytes:
        paths = _select_newest_files(files, *HASHED_LIMITS)
        for path in digests.keys() - paths:
            digests.pop(path).cancel()
        for path in paths:
            if files[path].size >= _MIN_THREADED_BYTES and path not in digests:
                digests[path] = executor.submit(_compute_digest, path)
        results = itertools.chain(
            _map_reads(_compute_digest, [path for path in paths if path not in digests]),
            ((path, future.result()) for path, future in digests.items()),
        )
        poll_time = time.monotonic() + RECORD_POLL_SECONDS
        for path, digest in results:
            files[path].digest = digest
            if not is_new and time.monotonic() >= poll_time:
                if record := read_record(store, key):
                    return msgspec.msgpack.decode(record, type=bytes)
                poll_time = time.monotonic() + RECORD_POLL_SECONDS
        return zlib.compress(msgspec.msgpack.encode(Software(packages, files)), 1)

    # A node that may create the record hashes the large files during the walk.
    remaining_bytes = HASHED_LIMITS[0] if is_new or store.get_size(key) is None else 0
    try:
        for path, file in local_files:
            files[path] = file
            if _MIN_THREADED_BYTES <= file.size <= remaining_bytes:
                remaining_bytes -= file.size
                digests[path] = executor.submit(_compute_digest, path)
        if is_new:
            put_record(store, key, encode_software())
        data = msgspec.msgpack.decode(read_or_create_record(store, key, encode_software))
    finally:
        executor.shutdown(cancel_futures=True)
    first = msgspec.msgpack.decode(zlib.decompress(data), type=Software)
    differences = _compare_packages(first.packages, packages) or _compare_files(first.files, files)
    if differences:
        raise ConfigurationError(
            f"this machine differs from the job's first one in {len(differences)} packages or "
            "files:\n"
            + "".join(f"  {item}\n" for item in differences[:MAX_LISTED_COUNT])
            + f"Make them equal, or, if the program uses none, pass {Check.SOFTWARE.option}."
        )


def _compare_packages(first: Mapping[str, str], present: Mapping[str, str]) -> list[str]:
    """A further Python package counts, since libraries use optional ones that they find."""
    return [
        f"{name} was {first.get(name, 'missing')} and is now {present.get(name, 'missing')}"
        for name in sorted({*first, *(name for name in present if name.startswith("the Python"))})
        if first.get(name) != present.get(name) and name != RUNTIME_PACKAGE_NAME
    ]


def _compare_files(
    first: Mapping[bytes, LocalFile], present: Mapping[bytes, LocalFile]
) -> list[str]:
    rehashed_paths = set(_select_newest_files(first, *REHASHED_LIMITS))

    def is_equal(path: bytes) -> bool:
        if (expected := first.get(path)) is None:
            return False
        file = present.get(path)
        is_untouched = file and (file.size, file.mtime_seconds) == (
            expected.size,
            expected.mtime_seconds,
        )
        if not expected.digest or (is_untouched and path not in rehashed_paths):
            return bool(is_untouched)
        return expected.digest == ((file and file.digest) or _compute_digest(path))

    def describe_difference(path: bytes) -> str:
        expected, file = first.get(path), present.get(path)
        if expected and file and not expected.digest and expected.size == file.size:
            return "has another modification time, and its content is not compared"
        return "was edited, added or removed on one of them"

    paths = {*first, *present}
    large_paths = [path for path, file in present.items() if file.size >= _MIN_THREADED_BYTES]
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        large_results = zip(large_paths, executor.map(is_equal, large_paths), strict=True)
        results = [*_map_reads(is_equal, sorted(paths.difference(large_paths))), *large_results]
    changed_paths = sorted(path for path, is_unchanged in results if not is_unchanged)
    return [f"the file {os.fsdecode(path)!a} {describe_difference(path)}" for path in changed_paths]


def _list_local_files(
    installation: Installation, skipped_paths: set[str]
) -> Iterator[tuple[bytes, LocalFile]]:
    directories = [path for path in list_read_only_directories() if path not in skipped_paths]
    import_paths = set(map(os.path.realpath, sys.path))

    def scan_directory(directory: str) -> tuple[list[str], list[tuple[bytes, LocalFile]]]:
        subdirectories, files = [], []
        with contextlib.suppress(OSError), os.scandir(directory) as entries:
            for entry in entries:
                if entry.path in skipped_paths or entry.name in _SKIPPED_NAMES:
                    continue
                if entry.is_dir(follow_symlinks=False):
                    # A virtual environment does not see the packages of its base.
                    is_unused = entry.name == "site-packages" and entry.path not in import_paths
                    if not is_unused and not entry.name.endswith(".dist-info"):
                        subdirectories.append(entry.path)
                elif entry.is_file(follow_symlinks=False):
                    status = entry.stat(follow_symlinks=False)
                    if not installation.has_file(entry.path, status):
                        file = LocalFile(status.st_size, int(status.st_mtime))
                        files.append((os.fsencode(entry.path), file))
        return subdirectories, files

    for _, (subdirectories, files) in _map_reads(scan_directory, directories):
        directories += subdirectories
        yield from files
    for path in installation.list_removed_files():
        yield os.fsencode(path), LocalFile(-1, 0)


def _omit_files(
    files: Mapping[bytes, LocalFile], skipped_paths: set[str]
) -> Iterator[tuple[bytes, LocalFile]]:
    """Yield what `_list_local_files` yields with further `skipped_paths`."""
    directories = list_read_only_directories()
    prefixes = tuple(
        os.fsencode(f"{path}/") for path in skipped_paths if is_below_any(path, directories)
    )
    for path, file in files.items():
        if file.size < 0 or not (path + b"/").startswith(prefixes):
            yield path, file


def _map_reads(
    function: Callable[[Item], Result], pending: list[Item]
) -> Iterator[tuple[Item, Result]]:
    """Yield each item with its result until `pending`, which the caller may extend, is empty.

    Threads run `function` only while it reads the disk. Otherwise they would mostly pass the GIL.
    """
    is_cold = False
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        while batch := pending[-BATCH_ITEM_COUNT:]:
            del pending[-len(batch) :]
            sector_count = _count_read_sectors()
            yield from zip(batch, (executor.map if is_cold else map)(function, batch), strict=True)
            is_cold = _count_read_sectors() - sector_count >= _MIN_COLD_SECTOR_COUNT * len(batch)


def _count_read_sectors() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_inblock


def _select_newest_files(
    files: Mapping[bytes, LocalFile], max_bytes: int, max_count: int
) -> list[bytes]:
    byte_count, paths = 0, []
    for path in sorted(files, key=lambda path: -files[path].mtime_seconds)[:max_count]:
        if byte_count + files[path].size <= max_bytes:
            byte_count += files[path].size
            paths.append(path)
    return paths


def _compute_digest(path: bytes) -> bytes:
    """Return no bytes if `path` cannot be read."""
    digest = xxhash.xxh3_128()
    try:
        with open(path, "rb", buffering=0) as stream:
            while block := stream.read(1 << 20):
                digest.update(block)
    except OSError:
        return b""
    return digest.digest()


def _write_survey(import_paths: list[str], hidden_paths: list[str]) -> None:
    sys.path[:] = import_paths
    installation = read_installation()
    files = dict(_list_local_files(installation, _SKIPPED_PATHS.union(hidden_paths)))
    sys.stdout.buffer.write(msgspec.msgpack.encode(Software(installation.packages, files)))


if __name__ == "__main__":
    _write_survey(*json.loads(sys.argv[1]))
