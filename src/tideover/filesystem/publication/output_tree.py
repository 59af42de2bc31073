"""The output files of one checkpoint, put together from all groups' manifests."""

import contextlib
import functools
import os
import stat
import threading
from collections.abc import Callable, Iterator, Mapping, Set
from typing import NamedTuple

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem.content.chunk_ids import get_digest
from tideover.filesystem.content.chunks import compute_digest, download_chunk
from tideover.filesystem.content.extents import (
    BLOCK_BYTES,
    Block,
    BlockKey,
    InputBase,
    count_base_bytes,
    cover_range,
    open_base_table,
    open_block_table,
    split_range,
)
from tideover.filesystem.content.piece import GroupManifest
from tideover.filesystem.inputs.code_files import is_bytecode_path
from tideover.filesystem.inputs.records import SPAN_BLOCK_COUNT, InputEntry
from tideover.filesystem.inputs.registry import InputRegistry
from tideover.filesystem.manifest import (
    STRIPE_BYTES,
    PublishedFile,
    add_moved_inputs,
    list_changed_private_inputs,
    list_published_files,
    list_replaced_inputs,
)
from tideover.filesystem.publication.chunk_collector import References, create_references
from tideover.filesystem.publication.links import resolve_links
from tideover.filesystem.publication.manifests import RECORD_THREAD_COUNT, map_ahead, map_in_threads
from tideover.filesystem.publication.paths import (
    assign_directory_paths,
    assign_output_paths,
    get_parent_paths,
)
from tideover.filesystem.settings import FileServerSettings
from tideover.filesystem.tables import Table, TableSet
from tideover.store.base import Bytes, FileAttributes, Store, SymbolicLink
from tideover.store.keys import InvalidKeyError
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME

CACHED_CHUNK_COUNT = 16
KEY_PREFIX_BYTES = len("unknown-output/")  # The longest directory that an output file can be in.


class Part(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """At most one block of a chunk or of the host's file `input_path`, or else of zeros."""

    size: int
    offset: int = 0
    digest: bytes = b""
    input_path: bytes = b""

    def is_whole_chunk(self, data: Bytes) -> bool:
        """Return whether its digest shows that `data` is this part, without a read of the chunk."""
        is_whole = (self.offset, self.size) == (0, len(data))
        return is_whole and get_digest(self.digest) == compute_digest(data)


class OutputFile(NamedTuple):
    """Files with the same `version` have the same bytes."""

    size: int
    parts: list[Part]
    version: bytes
    attributes: FileAttributes


class TreeShare(msgspec.Struct, frozen=True):
    """Some files of an `OutputTree` and their directories, by their paths below `output/`."""

    sources: dict[str, PublishedFile] = {}
    directories: dict[str, FileAttributes] = {}


class _GroupTables(NamedTuple):
    blocks: Table[BlockKey, Block]
    bases: Table[int, InputBase]


class FileContents:
    """The bytes of a checkpoint's files. Methods block and are thread-safe.

    Attributes:
        manifests: That of each group.
        fetch_chunk: Returns a verified chunk, without a cache.
        segments: The tables' segments by digest. A later tree takes them as `known_segments`, which
            may also have chunks that the store lacks.
    """

    def __init__(
        self,
        store: Store,
        settings: FileServerSettings,
        manifests: list[GroupManifest],
        known_segments: Mapping[bytes, bytes],
        consume: Callable[[int], None],
        fetch_chunk: Callable[[bytes], bytes] | None = None,
    ) -> None:
        self._store = store
        self._settings = settings
        self.manifests = manifests
        self._consume = consume
        self._inputs = InputRegistry(store, settings, manifests[0].input_scope, consume)
        fetch = fetch_chunk or functools.partial(download_chunk, store)
        self.fetch_chunk = lambda digest: known_segments.get(digest) or fetch(digest)
        self._read_chunk = functools.lru_cache(CACHED_CHUNK_COUNT)(self.fetch_chunk)
        digests = {digest for item in manifests for digest in (*item.metadata, *item.contents)}
        self.segments = {item: known_segments[item] for item in digests if item in known_segments}
        missing_digests = digests - self.segments.keys()
        segments = map_in_threads(fetch, missing_digests, RECORD_THREAD_COUNT)
        self.segments.update(zip(missing_digests, segments, strict=True))
        self._tables: dict[int, _GroupTables] = {}
        self._table_lock = threading.Lock()
        self._metadata = [[self.segments[digest] for digest in item.metadata] for item in manifests]

    def _open_tables(self, group: int) -> _GroupTables:
        with self._table_lock:
            if group not in self._tables:
                tables = TableSet(self.segments[item] for item in self.manifests[group].contents)
                self._tables[group] = _GroupTables(
                    open_block_table(tables), open_base_table(tables)
                )
            return self._tables[group]

    def list_files(self) -> list[PublishedFile]:
        """Return what the job has created, changed or moved in its shared directories."""
        files = list_published_files(self._metadata)
        return add_moved_inputs(files, self._metadata, self._inputs.list_entries)

    def list_references(self) -> References:
        blocks = (self._open_tables(group).blocks.values() for group in range(len(self.manifests)))
        return create_references(zip(self.manifests, blocks, strict=True))

    def list_private_files(self, group: int) -> list[PublishedFile]:
        """Return what `group` has created or changed in the directories that only it sees."""
        metadata = [item if index == group else [] for index, item in enumerate(self._metadata)]
        return list(list_published_files(metadata, is_private_tree=True))

    def open_group_contents(self, group: int) -> "FileContents":
        """Return contents that use the records of `group` for the host's private files."""
        settings = msgspec.structs.replace(self._settings, group=group)
        return FileContents(self._store, settings, self.manifests, self.segments, self._consume)

    def read_file(self, file: OutputFile) -> Iterator[Bytes]:
        """Yield the verified bytes of `file`."""
        for part, data in zip(file.parts, map_ahead(self.read_part, file.parts), strict=True):
            self._consume(part.size)
            yield data

    def is_stored(self, key: str, file: OutputFile) -> bool:
        """Return whether the object `key` has the bytes of `file`. This reads all of them."""
        if self._store.get_size(key) != file.size:
            return False
        stream, buffer = self._store.get_stream(key), bytearray()
        try:
            for part in file.parts:
                while len(buffer) < part.size and (received := next(stream, None)) is not None:
                    buffer += received
                data = buffer[: part.size]
                del buffer[: part.size]
                if not (part.is_whole_chunk(data) or data == self.read_part(part)):
                    return False
        except FileNotFoundError:
            return False
        return True

    def pace_transfer(self, byte_count: int) -> None:
        """Wait until `byte_count` more bytes may be written."""
        for offset in range(0, byte_count, BLOCK_BYTES):
            self._consume(min(BLOCK_BYTES, byte_count - offset))

    def read_part(self, part: Part) -> bytes:
        if part.digest:
            return self._read_chunk(part.digest)[part.offset : part.offset + part.size]
        if part.input_path:
            return self._inputs.read(part.input_path, part.offset, part.size)
        return bytes(part.size)

    def describe_file(self, file: PublishedFile) -> OutputFile:
        parts = self._list_parts(file, 0, file.size)
        sources = [
            (item.size, item.offset, get_digest(item.digest), item.input_path) for item in parts
        ]
        version = compute_digest(msgspec.msgpack.encode(sources))
        return OutputFile(file.size, parts, version, FileAttributes(file.mode, file.mtime_ns))

    def _list_parts(self, file: PublishedFile, offset: int, byte_count: int) -> list[Part]:
        parts = []
        for index, start, end in split_range(offset, byte_count):
            group = file.stripe_groups.get(index * BLOCK_BYTES // STRIPE_BYTES, file.home_group)
            blocks, bases = self._open_tables(group)
            base = bases.get(file.inode)
            if file.host_path is not None:
                base = InputBase(file.host_path, file.size)
            for extent in cover_range(blocks.get((file.inode, index), ()), start, end):
                if extent.source:
                    parts.append(Part(extent.size, extent.offset, extent.source))
                    continue
                if (size := count_base_bytes(base, index, extent)) and base:
                    parts.append(Part(size, index * BLOCK_BYTES + extent.start, b"", base.path))
                if size < extent.size:
                    parts.append(Part(extent.size - size))
        return parts


class _OutputFiles(Mapping[str, OutputFile]):
    """Describes a file at each access, since a group publishes only its share of them."""

    def __init__(self, contents: FileContents, sources: dict[str, PublishedFile]) -> None:
        self._contents, self._sources = contents, sources

    def __getitem__(self, path: str) -> OutputFile:
        return self._contents.describe_file(self._sources[path])

    def __contains__(self, path: object) -> bool:
        return path in self._sources

    def __iter__(self) -> Iterator[str]:
        return iter(self._sources)

    def __len__(self) -> int:
        return len(self._sources)


class OutputTree(FileContents):
    """The files as `output/` has them. With `share`, it has only those, and decodes no names."""

    def __init__(
        self,
        store: Store,
        settings: FileServerSettings,
        manifests: list[GroupManifest],
        known_segments: Mapping[bytes, bytes],
        consume: Callable[[int], None],
        fetch_chunk: Callable[[bytes], bytes] | None = None,
        share: TreeShare | None = None,
    ) -> None:
        super().__init__(store, settings, manifests, known_segments, consume, fetch_chunk)
        if share is not None:
            self._sources, self.directories = share.sources, share.directories
            return
        files = self.list_files()
        self._directories = {file.path: file for file in files if stat.S_ISDIR(file.mode)}
        self._max_path_bytes = store.max_key_bytes - KEY_PREFIX_BYTES
        sources, links = resolve_links(files, self._find_unchanged_input, settings)
        prefixes = tuple(os.fsencode(f"{path}/") for path in settings.unpublished_directories)
        self._links = {path: item for path, item in links.items() if not path.startswith(prefixes)}
        self._link_times = {file.path: file.mtime_ns for file in files if file.path in links}
        paths = assign_output_paths(sources, settings, self._max_path_bytes)
        self._sources = {name: sources[path] for name, path in paths.items()}

    @functools.cached_property
    def _overridden_paths(self) -> set[bytes]:
        replaced_paths = list_replaced_inputs(map(TableSet, self._metadata))
        return replaced_paths | list_changed_private_inputs(map(TableSet, self._metadata))

    @functools.cached_property
    def _changed_directories(self) -> set[bytes]:
        """The absolute paths of those that have a change other than bytecode, at any depth."""
        paths = self._overridden_paths | {file.path for file in self._sources.values()}
        changed_paths = (os.fsdecode(path) for path in paths if not is_bytecode_path(path))
        return {b"/", *map(os.fsencode, get_parent_paths(changed_paths))}

    def _find_unchanged_input(self, path: bytes) -> InputEntry | None:
        """Return the record of `path`, unless the job has removed, replaced or written it."""
        ancestor, entry = path, self._inputs.find_status(path)
        while entry and ancestor != b"/":
            if ancestor in self._overridden_paths:
                return None
            ancestor = os.path.dirname(ancestor)
        return entry

    @property
    def files(self) -> Mapping[str, OutputFile]:
        """The files by their path below `output/`."""
        return _OutputFiles(self, self._sources)

    def assign_links(self) -> tuple[dict[str, SymbolicLink], list[bytes]]:
        """Return the links that `files` lacks, by path, and the absolute paths of omitted ones.

        A link leads to a directory of `output/`, or else to an unchanged input on the host. A
        directory in which the job has changed anything is no such input.
        """
        if not (self._links and self._store.has_links()):
            return {}, list(self._links)
        names, arguments = self._sources.keys(), (self._settings, self._max_path_bytes)
        directories = get_parent_paths(names) | self.directories.keys()
        roots = (self._settings.output_directory, self._settings.shared_directories[0])
        links, omitted_paths = dict[str, SymbolicLink](), set(self._links)
        for name, path in assign_directory_paths(self._links, names, *arguments).items():
            target = self._links[path]
            if target is None or name in directories or get_parent_paths([name]) & links.keys():
                continue
            found = directories & assign_directory_paths([target], names, *arguments).keys()
            if found := {""} if os.fsdecode(target) in roots else found:
                target = os.fsencode(os.path.relpath(f"/{min(found)}", os.path.dirname(f"/{name}")))
            elif target in self._changed_directories or not self._find_unchanged_input(target):
                continue
            links[name] = SymbolicLink(target, self._link_times[path])
            omitted_paths.remove(path)
        return links, sorted(omitted_paths)

    def read_part(self, part: Part) -> bytes:
        """The user may have removed an input that the job has renamed or partly changed."""
        try:
            return super().read_part(part)
        except ProgramError:
            if (data := self.read_published_input(part)) is None:
                raise
            return data

    def read_published_input(self, part: Part) -> bytes | None:
        """Return a part of an input from `output/`, if a block there has the input's digest."""
        inputs, (index, start) = self._inputs, divmod(part.offset, BLOCK_BYTES)
        if (entry := inputs.find_status(part.input_path)) is None:
            return None
        if (span := inputs.find_span(part.input_path, entry, index // SPAN_BLOCK_COUNT)) is None:
            return None
        size = min(BLOCK_BYTES, entry.size - index * BLOCK_BYTES)
        for name in self._names_by_input.get(part.input_path, ()):
            with contextlib.suppress(InvalidKeyError):
                key = f"{OUTPUT_DIRECTORY_NAME}/{name}"
                block = self._store.get_range(key, index * BLOCK_BYTES, size)
                if compute_digest(block) == span.digests[index % SPAN_BLOCK_COUNT]:
                    return block[start : start + part.size]
        return None

    @functools.cached_property
    def _names_by_input(self) -> dict[bytes, list[str]]:
        names: dict[bytes, list[str]] = {}
        for name, file in self._sources.items():
            base = self._open_tables(file.home_group).bases.get(file.inode)
            if path := file.host_path or (base and base.path):
                names.setdefault(path, []).append(name)
        return names

    def get_size(self, path: str) -> int:
        return self._sources[path].size

    def get_attributes(self, path: str) -> FileAttributes:
        return FileAttributes(self._sources[path].mode, self._sources[path].mtime_ns)

    def list_range_parts(self, path: str, start: int, end: int) -> list[Part]:
        return self._list_parts(self._sources[path], start, end - start)

    def select_share(self, paths: Set[str]) -> TreeShare:
        parent_paths = (item for item in get_parent_paths(paths) if item in self.directories)
        directories = {path: self.directories[path] for path in parent_paths}
        return TreeShare({path: self._sources[path] for path in paths}, directories)

    def locate_file(self, path: str) -> tuple[int, bytes]:
        """Return the file's group, and a key that is equal for first bytes in one chunk."""
        file = self._sources[path]
        block = self._open_tables(file.home_group).blocks.get((file.inode, 0))
        return file.home_group, block[0].source if block else b""

    @functools.cached_property
    def directories(self) -> dict[str, FileAttributes]:
        """The directories that the job has created or moved, and the changed ones with files."""
        paths = (path for path in self._directories if b"/__pycache__/" not in path + b"/")
        names = self._sources.keys()
        assigned = assign_directory_paths(paths, names, self._settings, self._max_path_bytes)
        directories = {name: self._directories[path] for name, path in assigned.items()}
        created = {name for name, item in directories.items() if item.host_path != item.path}
        selected = created | get_parent_paths(created | names)
        return {
            name: FileAttributes(item.mode, item.mtime_ns)
            for name, item in directories.items()
            if name in selected
        }
