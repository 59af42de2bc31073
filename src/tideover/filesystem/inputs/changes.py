"""Finds the inputs that a finished job has used, and that differ on this machine now."""

import os
import stat
from collections import defaultdict
from collections.abc import Callable, Iterator

import msgspec

from tideover.filesystem.content.chunks import compute_digest, download_chunk
from tideover.filesystem.content.extents import BLOCK_BYTES
from tideover.filesystem.content.stored_records import get_record_prefix, put_record, read_record
from tideover.filesystem.inputs.records import (
    SPAN_BLOCK_COUNT,
    SPAN_BYTES,
    InputDirectory,
    InputEntry,
    InputSpan,
    get_directory_name,
    get_span_name,
    read_block,
)
from tideover.filesystem.inputs.scanner import compute_span_digest
from tideover.filesystem.layout import BYTECODE_DIRECTORY_NAME
from tideover.filesystem.manifest import list_replaced_inputs, open_inode_table
from tideover.filesystem.publication.manifests import map_in_threads, read_manifests
from tideover.filesystem.tables import TableSet
from tideover.protocol.records import JobDescription
from tideover.store.base import Store


class _UsedInput(msgspec.Struct, frozen=True, array_like=True):
    """A file with the digest of each span that was used, if known, or a link."""

    path: bytes
    entry: InputEntry
    span_digests: dict[int, bytes]


def list_changed_inputs(store: Store, job: JobDescription, output_id: str) -> list[str]:
    """Omit removed files. A private file has changed if it equals no group's version."""
    versions = defaultdict(list)
    for item in _read_used_inputs(store, job, output_id):
        versions[item.path].append(item)
    paths = (path for path, items in versions.items() if all(map(_has_changed, items)))
    return sorted(map(os.fsdecode, paths))


def save_used_inputs(store: Store, job: JobDescription, output_id: str) -> None:
    """Keep what `list_changed_inputs` needs, before the job's records and chunks are deleted."""
    if used_inputs := _read_used_inputs(store, job, output_id):
        put_record(store, _get_summary_key(job), used_inputs)


def _get_summary_key(job: JobDescription) -> str:
    return f"used-inputs/{job.job_id}/files"


def _has_changed(item: _UsedInput) -> bool:
    path, entry = item.path, item.entry
    try:
        if stat.S_ISLNK(entry.mode):
            return (
                not stat.S_ISLNK(os.lstat(path).st_mode) or os.readlink(path) != entry.link_target
            )
        status = os.stat(path)  # A link may have replaced the file.
        if not stat.S_ISREG(status.st_mode) or status.st_size != entry.size:
            return True
        if (status.st_ctime_ns, status.st_mtime_ns) == (entry.ctime_ns, entry.mtime_ns):
            return False
        if entry.size and not item.span_digests:
            return status.st_mtime_ns != entry.mtime_ns
        with open(path, "rb", buffering=0) as file:
            blocks = range(-(-entry.size // BLOCK_BYTES))
            for index, digest in item.span_digests.items():
                indices = blocks[index * SPAN_BLOCK_COUNT :][:SPAN_BLOCK_COUNT]
                data = [read_block(file.fileno(), entry, block_index) for block_index in indices]
                if compute_span_digest(data) != digest:
                    return True
    except OSError:
        return False
    return False


def _read_used_inputs(store: Store, job: JobDescription, output_id: str) -> list[_UsedInput]:
    if data := read_record(store, _get_summary_key(job)):
        return msgspec.msgpack.decode(data, type=list[_UsedInput])
    root = f"{get_record_prefix(job.job_id)}/inputs"
    if not (scopes := store.list_directories(root)):
        return []
    prefix = f"{root}/{max(scopes, key=int)}"
    keys = set(store.list_keys(prefix))
    found_paths, replaced_paths = _list_found_paths(store, job, output_id)
    last_spans: dict[str, InputSpan] = {}
    last_keys = [key for key in keys if key.startswith(f"{prefix}/last-spans/")]
    for record in map_in_threads(lambda key: read_record(store, key), last_keys):
        last_spans |= msgspec.msgpack.decode(record or b"", type=dict[str, InputSpan])

    def find_use(item: tuple[bytes, InputEntry]) -> _UsedInput | None:
        path, entry = item
        if stat.S_ISLNK(entry.mode) or not entry.size:
            is_used = path in found_paths or (entry.link_target and path in replaced_paths)
            return _UsedInput(path, entry, {}) if is_used else None
        digests = {}
        for index in range(-(-entry.size // SPAN_BYTES)):
            span = last_spans.get(name := get_span_name(path, entry, index))
            if not span and (key := f"{prefix}/spans/{name}") in keys:
                span = msgspec.msgpack.decode(read_record(store, key) or b"", type=InputSpan)
            if span:
                digests[index] = compute_digest(b"".join(span.digests))
        if not digests and path.endswith(b".py") and path in found_paths:
            # With valid bytecode in any cache, Python only calls `stat` on the source.
            return _UsedInput(path, entry, dict(enumerate(entry.span_digests)))
        return _UsedInput(path, entry, digests) if digests else None

    def read_directory(owner: str, path: bytes, name: bytes) -> InputDirectory | None:
        key = f"{prefix}/directories/{owner}/{get_directory_name(path, name)}"
        data = read_record(store, key) if key in keys else None
        return msgspec.msgpack.decode(data, type=InputDirectory) if data else None

    data = read_record(store, f"{prefix}/index")
    index = msgspec.msgpack.decode(data, type=dict[bytes, InputDirectory]) if data else {}
    owners = defaultdict(list)
    for key in keys:
        if key.startswith(f"{prefix}/directories/"):
            owners[key.split("/")[-1]].append(key.split("/")[-2])

    def read_directories(path: bytes, name: bytes) -> list[InputDirectory]:
        if not name and path in index:
            return [index[path]]
        names = owners.get(get_directory_name(path, name), [])
        items = map_in_threads(lambda owner: read_directory(owner, path, name), names)
        return list(filter(None, items))

    entries = set(_iterate_entries({b"/", *index}, found_paths, read_directories))
    return list(filter(None, map(find_use, entries)))


def _list_found_paths(
    store: Store, job: JobDescription, output_id: str
) -> tuple[set[bytes], set[bytes]]:
    """Return the host's paths that a rank has looked up, and those that it has replaced."""
    prefix = f"{get_record_prefix(job.job_id)}/final/{output_id}"
    segments_by_group = map_in_threads(
        lambda manifest: [download_chunk(store, digest) for digest in manifest.metadata],
        read_manifests(store, prefix, job.group_count) or [],
    )
    tables = list(map(TableSet, segments_by_group))
    found_paths = {
        record.host_path
        for item in tables
        for record in open_inode_table(item).values()
        if record.host_path and not record.has_content
    }
    return found_paths, list_replaced_inputs(map(TableSet, segments_by_group))


def _iterate_entries(
    roots: set[bytes],
    found_paths: set[bytes],
    read_directories: Callable[[bytes, bytes], list[InputDirectory]],
) -> Iterator[tuple[bytes, InputEntry]]:
    """Yield each group's records of the regular files and the links, outside the caches."""
    found_names = defaultdict(list)
    for parent, name in map(os.path.split, found_paths):
        found_names[parent].append(name)
    pending, known_paths = list(roots), set(roots)
    nested: defaultdict[bytes, list[InputDirectory]] = defaultdict(list)
    while pending:
        path = pending.pop()
        directories = read_directories(path, b"") + nested.pop(path, [])
        for directory in directories:
            for name, subdirectory in directory.subdirectories.items():
                nested[os.path.join(path, name)].append(subdirectory)
        if not all(item.is_listable for item in directories):
            for name in filter(None, found_names[path]):
                directories += read_directories(path, name)
        for name, entry in (
            item for directory in directories for item in directory.entries.items()
        ):
            child = os.path.join(path, name)
            if stat.S_ISREG(entry.mode) or stat.S_ISLNK(entry.mode):
                if BYTECODE_DIRECTORY_NAME not in child.split(b"/"):
                    yield child, entry
            elif stat.S_ISDIR(entry.mode) and child not in known_paths and name != b".cache":
                known_paths.add(child)
                pending.append(child)
