"""Lists an output directory and hashes its files, rereading only those that may have changed."""

import mmap
import os
import stat
import time
from pathlib import Path
from typing import Literal, NamedTuple

from tideover.output.manifest import Chunk, FileEntry, SymbolicLinkEntry, compute_digest
from tideover.system_calls import scan_directory

# No chunk crosses a multiple of BLOCK_SIZE.
BLOCK_SIZE = 4 << 20
# Each append adds a chunk. A block that reaches this count is merged, which bounds the manifest.
MAX_CHUNKS_PER_BLOCK = 64

# The clock that Linux takes file timestamps from. The time module has no name for it.
CLOCK_REALTIME_COARSE = 5


class CachedFile(NamedTuple):
    signature: tuple[int, ...] | None  # None: a later write may leave the signature unchanged.
    entry: FileEntry


def list_tree(root: Path) -> dict[str, os.stat_result]:
    """Return the `lstat` result of everything below `root`, by relative path."""
    tree = {}
    prefixes = [""]
    while prefixes:
        prefix = prefixes.pop()
        with scan_directory(f"{root}/{prefix}") as entries:
            for entry in entries:
                path = prefix + entry.name
                tree[path] = entry.stat(follow_symlinks=False)
                if entry.is_dir(follow_symlinks=False):
                    prefixes.append(path + "/")
    return tree


def read_symbolic_link(root: Path, path: str) -> SymbolicLinkEntry:
    """Describe a link so that it stays valid when the directory `root` has another path."""
    target, modified_ns = os.readlink(root / path), (root / path).lstat().st_mtime_ns
    for prefix in (f"{root}/", f"{root.resolve()}/"):
        if f"{target}/".startswith(prefix):
            return SymbolicLinkEntry(path, target[len(prefix) :], True, modified_ns)
    return SymbolicLinkEntry(path, target, False, modified_ns)


def create_symbolic_link(root: Path, link: SymbolicLinkEntry) -> None:
    """Create what `read_symbolic_link` describes."""
    os.symlink(root / link.target if link.is_rooted else link.target, root / link.path)
    os.utime(root / link.path, ns=(link.modified_ns, link.modified_ns), follow_symlinks=False)


def open_for_reading(root: Path, path: str) -> int:
    """Open an output file without changing its access time, which can be part of its signature."""
    return os.open(f"{root}/{path}", os.O_RDONLY | os.O_NOATIME | os.O_NOFOLLOW)


def read_into(descriptor: int, buffer: memoryview, offset: int) -> int:
    """Read until `buffer` is full or the file ends, and return the byte count."""
    size = 0
    while size < len(buffer) and (count := os.preadv(descriptor, [buffer[size:]], offset + size)):
        size += count
    return size


def probe_mapped_write(directory: Path) -> Literal["mtime", "atime"] | None:
    """Return a timestamp that changes when a file in `directory` is written through a mapping."""
    path = directory / f".tideover-probe-{os.getpid()}"
    try:
        with open(path, "x+b", buffering=0) as file:
            path.unlink()
            file.write(b"0")
            os.utime(file.fileno(), ns=(0, 0))
            with mmap.mmap(file.fileno(), 1) as mapping:
                mapping[0] += 1  # On tmpfs a page that was read takes no write fault.
            status = os.fstat(file.fileno())
    except OSError:
        return None
    return "mtime" if status.st_mtime_ns else "atime" if status.st_atime_ns else None


def has_current_timestamp(status: os.stat_result) -> bool:
    """Return whether a write at this moment could leave `st_ctime_ns` unchanged."""
    is_coarse = status.st_ctime_ns % 10_000_000 == 0
    granularity_ns = 2_000_000_000 if is_coarse else 1_000_000
    return status.st_ctime_ns + granularity_ns >= time.clock_gettime_ns(CLOCK_REALTIME_COARSE)


def wait_for_clock_tick() -> None:
    """Wait until a changed file gets a later timestamp than all files have now."""
    deadline_ns = time.time_ns()
    while time.clock_gettime_ns(CLOCK_REALTIME_COARSE) <= deadline_ns <= time.time_ns():
        time.sleep(0.0005)


def split_file(descriptor: int, size: int, previous: FileEntry | None) -> tuple[Chunk, ...]:
    """Hash a file. Unchanged chunks of `previous` at the start of a block keep their boundaries."""
    previous_chunks = {item.offset: item for item in previous.list_chunks()} if previous else {}
    buffer = memoryview(bytearray(min(size, BLOCK_SIZE)))
    chunks: list[Chunk] = []
    for block_offset in range(0, size, BLOCK_SIZE):
        block = buffer[: read_into(descriptor, buffer, block_offset)]
        block_chunks = []
        start = 0
        while start < len(block):
            old = previous_chunks.get(block_offset + start)
            data = block[start : start + old.size] if old else block[start:]
            digest = compute_digest(data)
            if old and digest != old.digest and start + len(data) < len(block):
                data = block[start:]
                digest = compute_digest(data)
            block_chunks.append(Chunk(len(data), digest))
            start += len(data)
        if len(block_chunks) >= MAX_CHUNKS_PER_BLOCK:
            block_chunks = [Chunk(len(block), compute_digest(block))]
        chunks += block_chunks
    return tuple(chunks)


class FileScanner:
    """Caches each file's entry under a signature that any later write changes.

    The signature includes the change time, which a program cannot set. As in git's racy-clean
    rule, it counts only if the clock had passed that time before the file was read.

    On some file systems, such as tmpfs, a write through a mapping updates no timestamp, but `mmap`
    updates the access time. There the signature includes it, and with `noatime` nothing is cached.
    """

    def __init__(self, root: Path) -> None:
        self._root = root
        timestamp_name = probe_mapped_write(root)
        self._needs_access_time = timestamp_name == "atime"
        self._can_cache = timestamp_name is not None
        self._files: dict[str, CachedFile] = {}

    def get_cached_entry(self, path: str, status: os.stat_result) -> FileEntry | None:
        """Return the file's entry if the file has certainly not changed since it was hashed."""
        cached = self._files.get(path)
        if cached is not None and cached.signature == self._get_signature(status):
            return cached.entry
        return None

    def hash_file(self, path: str) -> FileEntry:
        """Read the file and cache its entry."""
        descriptor = open_for_reading(self._root, path)
        try:
            status = os.fstat(descriptor)
            if self._needs_access_time and status.st_atime_ns > status.st_ctime_ns:
                # With relatime, only an access time up to the change time is certain to be updated.
                os.utime(descriptor, ns=(0, status.st_mtime_ns))
                status = os.fstat(descriptor)
            is_reliable = self._can_cache and not has_current_timestamp(status)
            cached = self._files.get(path)
            chunks = split_file(descriptor, status.st_size, cached.entry if cached else None)
        finally:
            os.close(descriptor)
        entry = FileEntry(path, stat.S_IMODE(status.st_mode), chunks, status.st_mtime_ns)
        self._files[path] = CachedFile(self._get_signature(status) if is_reliable else None, entry)
        return entry

    def cache_restored_entry(self, entry: FileEntry) -> None:
        """Cache the entry of a file that has just been made equal to it."""
        status = os.lstat(f"{self._root}/{entry.path}")
        if self._can_cache and not has_current_timestamp(status):
            self._files[entry.path] = CachedFile(self._get_signature(status), entry)

    def retain_entries(self, entries: tuple[FileEntry, ...]) -> None:
        """Forget all other files. An entry that is not cached supplies only chunk boundaries."""
        previous_files = self._files
        self._files = {}
        for entry in entries:
            cached = previous_files.get(entry.path)
            is_cached = cached is not None and cached.entry == entry
            self._files[entry.path] = cached if cached and is_cached else CachedFile(None, entry)

    def _get_signature(self, status: os.stat_result) -> tuple[int, ...]:
        return (
            status.st_ino,
            status.st_size,
            status.st_mode,
            status.st_mtime_ns,
            status.st_ctime_ns,
            status.st_atime_ns if self._needs_access_time else 0,
        )
