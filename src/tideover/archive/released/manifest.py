"""The output section of a piece: a manifest, and the chunks that may not be in the store yet.

Layout: `SECTION_HEADER`, the manifest (MessagePack), the index of the inline chunks (a MessagePack
array of `Chunk`), then the bytes of those chunks in index order.
"""

import struct
from collections.abc import Sequence
from typing import Annotated

import msgspec
import xxhash
from msgspec.structs import replace

from tideover.errors import CorruptDataError
from tideover.store.base import Bytes

SECTION_MAGIC = b"TDOUT\x00\x00\x01"  # The last byte is the format version.
SECTION_HEADER = struct.Struct("<8sQQ")  # Magic, manifest size, index size.
MAX_FOLLOWED_LINK_COUNT = 40  # As in Linux.

# A digest is used as a file name and as a store key, so decoding validates it.
Digest = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")]
ByteCount = Annotated[int, msgspec.Meta(ge=0)]
# A step, and the count of its barriers that have been passed. It orders the events of all ranks.
LogicalTime = tuple[int, int]


def compute_digest(data: Bytes) -> str:
    """Return the content address of `data`."""
    return xxhash.xxh3_128_hexdigest(data)


def is_valid_path(path: str) -> bool:
    """Return whether `path` is relative, normalized and free of `..` components."""
    return "\0" not in path and {"", ".", ".."}.isdisjoint(path.split("/"))


class Chunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A content-addressed run of bytes."""

    size: ByteCount
    digest: Digest


class ChunkReference(msgspec.Struct, frozen=True, gc=False):
    """A chunk and its position in a file. `path` is relative to the output directory."""

    path: str
    offset: ByteCount
    size: ByteCount
    digest: Digest


class FileEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A regular file, which is the concatenation of `chunks`."""

    path: str
    mode: int
    chunks: tuple[Chunk, ...]
    modified_ns: int | None = None

    @property
    def size(self) -> int:
        return sum(chunk.size for chunk in self.chunks)

    def list_chunks(self) -> list[ChunkReference]:
        """Return the file's chunks in offset order."""
        references = []
        offset = 0
        for chunk in self.chunks:
            references.append(ChunkReference(self.path, offset, chunk.size, chunk.digest))
            offset += chunk.size
        return references


class DirectoryEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A directory below the output directory, empty or not."""

    path: str
    mode: int
    modified_ns: int | None = None


class SymbolicLinkEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """With `is_rooted` the link is absolute, and `target` is relative to the output directory."""

    path: str
    target: str
    is_rooted: bool
    modified_ns: int


class Transfers(msgspec.Struct, frozen=True, array_like=True):
    """The paths that changed their rank after `job.run`. The last rank writes or deletes each.

    Attributes:
        created_paths: The files that the rank wrote after `job.run`, and no other rank had.
        written_paths: All that the rank opened for writing after `job.run`.
    """

    acquired_paths: tuple[str, ...] = ()
    ceded_paths: tuple[str, ...] = ()
    created_paths: tuple[str, ...] = ()
    written_paths: tuple[str, ...] = ()


class SetupPaths(msgspec.Struct, frozen=True, array_like=True):
    """The kind of each path that existed after step 0 of the job `job_id`; see `setup_names`."""

    job_id: str
    kinds: dict[str, str]


class Manifest(msgspec.Struct, frozen=True, array_like=True):
    """The contents of one rank's output directory, sorted by path.

    Attributes:
        hard_links: For each further path of a file, its first path. `files` has both.
        appended_paths: The files that have been opened in append mode.
        unannounced_directories: Those that were created or removed since the last barrier.
        transfers: Set only in the manifest that follows the ranks' exit.
        offsets: Where the next write goes, for each file that is open and not in append mode.
        change_times: When Python code last opened each empty file, or removed an earlier one.
    """

    files: tuple[FileEntry, ...] = ()
    directories: tuple[DirectoryEntry, ...] = ()
    symbolic_links: tuple[SymbolicLinkEntry, ...] = ()
    hard_links: dict[str, str] = {}
    appended_paths: tuple[str, ...] = ()
    unannounced_directories: tuple[str, ...] = ()
    transfers: Transfers | None = None
    offsets: dict[str, int] = {}
    setup_paths: SetupPaths | None = None
    change_times: dict[str, LogicalTime] = {}

    def list_published_files(self) -> list[FileEntry]:
        """Return `files`, and a copy for each symbolic link that leads to one of them."""
        if not self.symbolic_links:
            return list(self.files)
        files = {entry.path: entry for entry in self.files}
        links = {link.path: link for link in self.symbolic_links}
        targets = {path: files.get(_resolve_path(path, links) or "") for path in links}
        copies = (replace(entry, path=path) for path, entry in targets.items() if entry)
        return [*self.files, *copies]

    def list_chunks(self) -> list[ChunkReference]:
        """Return one reference for each distinct digest."""
        references: dict[str, ChunkReference] = {}
        for entry in self.files:
            for reference in entry.list_chunks():
                references.setdefault(reference.digest, reference)
        return list(references.values())


def _resolve_path(path: str, links: dict[str, SymbolicLinkEntry]) -> str | None:
    """Follow `links`. Return None if they form a cycle or lead out of the output directory."""
    resolved: list[str] = []
    remaining, link_count = path.split("/"), 0
    while remaining:
        name = remaining.pop(0)
        if name == "..":
            if not resolved:
                return None
            resolved.pop()
        elif link := links.get("/".join([*resolved, name])):
            link_count += 1
            if link_count > MAX_FOLLOWED_LINK_COUNT or link.target.startswith("/"):
                return None
            resolved = [] if link.is_rooted else resolved
            remaining[:0] = link.target.split("/")
        elif name not in ("", "."):
            resolved.append(name)
    return "/".join(resolved)


def encode_section_prefix(encoded_manifest: bytes, inline: Sequence[ChunkReference]) -> bytes:
    """Return the part of a section that precedes the bytes of the `inline` chunks."""
    index = msgspec.msgpack.encode([Chunk(item.size, item.digest) for item in inline])
    header = SECTION_HEADER.pack(SECTION_MAGIC, len(encoded_manifest), len(index))
    return header + encoded_manifest + index


class OutputSection:
    """A parsed section. The values of `inline_chunks` are views of `buffer`, not copies."""

    def __init__(self, buffer: memoryview) -> None:
        view = memoryview(buffer).cast("B")
        try:
            magic, manifest_size, index_size = SECTION_HEADER.unpack_from(view)
            if magic != SECTION_MAGIC:
                raise CorruptDataError(
                    f"output section starts with {magic!r}, expected {SECTION_MAGIC!r}"
                )
            index_offset = SECTION_HEADER.size + manifest_size
            offset = index_offset + index_size
            self.manifest: Manifest = msgspec.msgpack.decode(
                view[SECTION_HEADER.size : index_offset], type=Manifest
            )
            index = msgspec.msgpack.decode(view[index_offset:offset], type=list[Chunk])
        except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CorruptDataError(f"output section cannot be decoded: {error}") from error

        manifest = self.manifest
        for entries in (manifest.files, manifest.directories, manifest.symbolic_links):
            for entry in entries:
                if not is_valid_path(entry.path):
                    raise CorruptDataError(f"output section has the invalid path {entry.path!r}")
        if not all(map(is_valid_path, manifest.hard_links.values())):
            raise CorruptDataError("output section has a hard link to an invalid path")

        self.inline_chunks: dict[str, memoryview] = {}
        for chunk in index:
            self.inline_chunks[chunk.digest] = view[offset : offset + chunk.size]
            offset += chunk.size
        if offset > len(view):
            raise CorruptDataError(f"output section has {len(view)} bytes, expected {offset}")


def compute_version(entry: FileEntry) -> str:
    """Return an identifier that differs between any two contents of a file."""
    return compute_digest(msgspec.msgpack.encode(entry.chunks))
