"""Reads the host's directories and files, to create their records. The functions block."""

import contextlib
import functools
import itertools
import os
import stat
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import xxhash
from msgspec.structs import replace

from tideover.errors import ProgramError
from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.extents import BLOCK_BYTES
from tideover.filesystem.inputs.records import (
    SPAN_BLOCK_COUNT,
    SPAN_BYTES,
    InputDirectory,
    InputEntry,
    create_input_error,
    is_below,
    open_input,
    read_block,
)
from tideover.filesystem.records import USER_NAME_PREFIX, ExtendedAttributes

# For one record, the smallest files are hashed up to these totals.
MAX_HASHED_BYTES = 512 << 20
MAX_HASHED_FILE_COUNT = 20_000
HASHING_THREAD_COUNT = 4
# A link may lead to a whole file system. Directories beyond this are recorded at their first use.
MAX_LINKED_ENTRY_COUNT = 100_000

_SECOND_NS = 10**9


def scan_directory(path: bytes, name: bytes, hidden_paths: Collection[bytes]) -> InputDirectory:
    """Return the record of `path`, or with a `name` that of this entry alone.

    Raises:
        ProgramError: The directory is absent, or cannot be read for another reason than its mode.
    """
    entries = {}
    try:
        for item in [name] if name else sorted(os.listdir(path)):
            if (item_path := os.path.join(path, item)) not in hidden_paths:
                with contextlib.suppress(FileNotFoundError):
                    entries[item] = _read_entry(item_path)
    except PermissionError:
        return InputDirectory({}, is_listable=False)
    except OSError as error:
        raise create_input_error(
            path, f"cannot be listed on this node ({error.strerror})"
        ) from error
    return InputDirectory(entries, is_listable=not name)


def scan_trees(
    roots: Iterable[bytes],
    linked_paths: Iterable[bytes],
    hidden_paths: Collection[bytes],
    skipped_directories: Collection[bytes],
) -> dict[bytes, InputDirectory]:
    """Return the directories below `roots`, and those at `linked_paths` and behind their links."""
    directories: dict[bytes, InputDirectory] = {}
    targets = deque(linked_paths)

    def add_directory(path: bytes, queue: deque[bytes]) -> int:
        if path in directories or not os.path.isdir(path):
            return 0
        directories[path] = scan_directory(path, b"", hidden_paths)
        for name, entry in directories[path].entries.items():
            item_path = os.path.join(path, name)
            if stat.S_ISLNK(entry.mode):
                targets.append(item_path)
            elif stat.S_ISDIR(entry.mode) and item_path not in skipped_directories:
                queue.append(item_path)
        return len(directories[path].entries)

    pending = deque(roots)
    while pending:
        add_directory(pending.popleft(), pending)
    _record_hard_links(directories)
    entry_count = 0
    while targets and entry_count < MAX_LINKED_ENTRY_COUNT:
        path = os.path.realpath(targets.popleft())
        if is_below(path, hidden_paths) or is_below(path, skipped_directories):
            continue
        if os.path.isdir(path):
            entry_count += add_directory(path, targets)
        elif os.path.exists(path):
            entry_count += add_directory(os.path.dirname(path), deque())
    hash_smallest_files(directories)
    return directories


def read_span(path: bytes, entry: InputEntry, index: int, digest: bytes = b"") -> list[bytes]:
    """Return the blocks of a span. Raise `ProgramError` if the file is not that of `entry`.

    `digest` is a result of `compute_span_digest`, for an `entry` that has none.
    """
    end_index = min((index + 1) * SPAN_BLOCK_COUNT, -(-entry.size // BLOCK_BYTES))
    try:
        with open(open_input(path), "rb", buffering=0) as file:
            indices = range(index * SPAN_BLOCK_COUNT, end_index)
            blocks = [read_block(file.fileno(), entry, item) for item in indices]
            status = os.fstat(file.fileno())
    except OSError as error:
        raise create_input_error(path, f"cannot be read on this node ({error.strerror})") from error
    if digest := entry.span_digests[index] if entry.span_digests else digest:
        is_equal = compute_span_digest(blocks) == digest
        reason = None if is_equal else "has other bytes on this node"
    else:
        reason = _describe_change(entry, status)
    if reason:
        raise create_input_error(path, reason)
    return blocks


def read_extended_attributes(path: bytes) -> ExtendedAttributes:
    """Return those of the user's namespace, or none if the file or its file system denies them."""
    try:
        names = map(os.fsencode, sorted(os.listxattr(path, follow_symlinks=False)))
        return tuple(
            (name, os.getxattr(path, name)) for name in names if name.startswith(USER_NAME_PREFIX)
        )
    except OSError:
        return ()


def _read_entry(path: bytes) -> InputEntry:
    status = os.lstat(path)
    return InputEntry(
        status.st_mode,
        status.st_size,
        status.st_mtime_ns,
        os.readlink(path) if stat.S_ISLNK(status.st_mode) else b"",
        stat.S_ISREG(status.st_mode) and os.access(path, os.R_OK),
        status.st_ctime_ns,
        _compute_identity(status),
        extended_attributes=read_extended_attributes(path),
        link_count=status.st_nlink,
    )


@functools.cache
def _read_boot_id() -> bytes:
    return Path("/proc/sys/kernel/random/boot_id").read_bytes()


def _compute_identity(status: os.stat_result) -> int:
    return xxhash.xxh3_64_intdigest(b"%s %d %d" % (_read_boot_id(), status.st_dev, status.st_ino))


def compute_span_digest(blocks: list[bytes]) -> bytes:
    return compute_digest(b"".join(map(compute_digest, blocks)))


def _describe_change(entry: InputEntry, status: os.stat_result) -> str | None:
    """Compare a file that has no digest. A copy from an archive has only whole seconds."""
    if status.st_size != entry.size:
        return f"has {status.st_size} bytes on this node, expected {entry.size}"
    earlier, later = sorted((entry.mtime_ns, status.st_mtime_ns))
    if earlier not in (later, later - later % _SECOND_NS):
        seconds, nanoseconds = divmod(entry.mtime_ns, _SECOND_NS)
        return (
            "has another modification time on this node (if its bytes are unchanged, set it with "
            f"`touch -d @{seconds}.{nanoseconds:09d}` on a copy that replaces it)"
        )
    if max(entry.link_count, status.st_nlink) > 1:
        return None  # uv and conda change the ctime whenever they link a file into an environment.
    if _compute_identity(status) == entry.identity and status.st_ctime_ns != entry.ctime_ns:
        return (
            "has another change time (if its bytes are unchanged, replace it with a copy from "
            "`cp -p`)"
        )
    return None


def _record_hard_links(directories: dict[bytes, InputDirectory]) -> None:
    paths_by_identity = defaultdict(list)
    for path, directory in directories.items():
        for name, entry in directory.entries.items():
            if stat.S_ISREG(entry.mode):
                paths_by_identity[entry.identity].append(os.path.join(path, name))
    for paths in paths_by_identity.values():
        link_paths = tuple(sorted(paths))
        for path, name in map(os.path.split, paths if len(paths) > 1 else ()):
            entries = directories[path].entries
            entries[name] = replace(entries[name], link_paths=link_paths)


def hash_smallest_files(
    directories: dict[bytes, InputDirectory],
    is_selected: Callable[[bytes], bool] = bool,
    *,
    keeps_block_digests: bool = False,
) -> None:
    """With its digests, a file may be replaced by any copy. `is_selected` gets its name."""
    files = sorted(
        (entry.size, path, name)
        for path, directory in directories.items()
        for name, entry in directory.entries.items()
        if entry.is_readable and entry.size and is_selected(name)
    )[:MAX_HASHED_FILE_COUNT]
    totals = itertools.accumulate(size for size, _, _ in files)
    files = files[: sum(total <= MAX_HASHED_BYTES for total in totals)]

    def hash_file(size: int, path: bytes, name: bytes) -> None:
        entries, file_path = directories[path].entries, os.path.join(path, name)
        # A file that is being written, such as a log, stops the job only if the program reads it.
        with contextlib.suppress(ProgramError):
            spans = (
                read_span(file_path, entries[name], item) for item in range(-(-size // SPAN_BYTES))
            )
            digests = [tuple(map(compute_digest, blocks)) for blocks in spans]
            entries[name] = replace(
                entries[name],
                span_digests=tuple(compute_digest(b"".join(item)) for item in digests),
                block_digests=sum(digests, ()) if keeps_block_digests else (),
            )

    # Threads would mostly pass the GIL for the files of less than a block.
    with ThreadPoolExecutor(HASHING_THREAD_COUNT, "tideover-hashing") as executor:
        futures = [executor.submit(hash_file, *item) for item in files if item[0] >= BLOCK_BYTES]
        for item in files[: len(files) - len(futures)]:
            hash_file(*item)
    for future in futures:
        future.result()
