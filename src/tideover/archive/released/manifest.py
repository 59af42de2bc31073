"""The output section of a piece: a manifest, and the chunks that may not be in the store yet.

Layout: `SECTION_HEADER`, the manifest (MessagePack), the index of the inline chunks (a MessagePack
array of `Chunk`), then the bytes of those chunks in index order.
"""

import struct
from typing import Annotated, Any

import msgspec
import xxhash

from tideover.errors import CorruptDataError
from tideover.store.base import Bytes

SECTION_MAGIC = b"TDOUT\x00\x00\x01"  # The last byte is the format version.
SECTION_HEADER = struct.Struct("<8sQQ")  # Magic, manifest size, index size.

# A digest is used as a file name and as a store key, so decoding validates it.
Digest = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")]
ByteCount = Annotated[int, msgspec.Meta(ge=0)]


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


class Manifest(msgspec.Struct, frozen=True, array_like=True):
    """The contents of one rank's output directory, sorted by path.

    Attributes:
        hard_links: For each further path of a file, its first path. `files` has both.
        offsets: Where the next write goes, for each file that is open and not in append mode.
    """

    files: tuple[FileEntry, ...] = ()
    directories: tuple[DirectoryEntry, ...] = ()
    symbolic_links: tuple[SymbolicLinkEntry, ...] = ()
    hard_links: dict[str, str] = {}
    appended_paths: tuple[str, ...] = ()
    unannounced_directories: tuple[str, ...] = ()
    transfers: Any = None
    offsets: dict[str, int] = {}

    def list_chunks(self) -> list[ChunkReference]:
        """Return one reference for each distinct digest."""
        references: dict[str, ChunkReference] = {}
        for entry in self.files:
            for reference in entry.list_chunks():
                references.setdefault(reference.digest, reference)
        return list(references.values())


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
