"""The files' piece of a bundle: an index, and the chunks that it lists, one after the other."""

from collections.abc import Callable
from typing import NamedTuple

import msgspec

from tideover.checkpoint.piece import PieceLabel, PieceReader, PieceWriter, compute_piece_bound
from tideover.errors import CorruptDataError
from tideover.filesystem.content.chunk_pool import PendingChunk
from tideover.filesystem.content.chunks import compute_digest

# In an initial commit: the host is recorded at each launch, so that a user can correct an input.
NEW_INPUT_SCOPE = -1


class GroupManifest(msgspec.Struct, frozen=True, omit_defaults=True):
    """One group's files at a cut.

    Attributes:
        metadata: The digests of the segments with the names and inodes.
        contents: Those of the segments with the extents.
        input_scope: Selects the job's input records in the store.
        bundle_digest: Only in the record of a commit's publication.
    """

    metadata: list[bytes]
    contents: list[bytes]
    input_scope: int
    bundle_digest: str = ""


class _Index(msgspec.Struct):
    manifest: GroupManifest
    chunks: list[tuple[bytes, int]]  # Digests and sizes.


class Snapshot:
    """What a piece will hold. Later writes of the program do not change it."""

    def __init__(
        self,
        metadata: list[bytes],
        contents: list[bytes],
        chunks: list[PendingChunk],
        input_scope: int,
        input_records: bytes,
        get_segment_id: Callable[[bytes], bytes] = compute_digest,
    ) -> None:
        segments = [
            PendingChunk(get_segment_id(item), len(item), item, 0) for item in metadata + contents
        ]
        digests = [segment.digest for segment in segments]
        manifest = GroupManifest(digests[: len(metadata)], digests[len(metadata) :], input_scope)
        self.manifest = manifest
        self._chunks = segments + chunks
        index = _Index(manifest, [(chunk.digest, chunk.size) for chunk in self._chunks])
        self._sections = {"index": msgspec.msgpack.encode(index), "inputs": input_records}
        chunk_bytes = sum(chunk.size for chunk in self._chunks)
        self.byte_bound = compute_piece_bound(*map(len, self._sections.values()), chunk_bytes)

    def write(self, buffer: memoryview, label: PieceLabel, step: int) -> int:
        """Write the piece, and return its size. This blocks, and may run in any thread."""
        writer, offset = PieceWriter(buffer, label, step), 0
        for name, data in self._sections.items():
            writer.add_section(name, data)
        free_space = writer.get_free_space()
        for chunk in self._chunks:
            free_space[offset : offset + chunk.size] = chunk.read()
            offset += chunk.size
        writer.end_section("chunks", offset)
        return writer.finish()


class FilePiece(NamedTuple):
    """`chunks` has the manifest's segments, and each chunk that the store may lack."""

    manifest: GroupManifest
    chunks: dict[bytes, memoryview]
    input_records: memoryview


def read_piece(piece: memoryview, label: PieceLabel) -> FilePiece:
    """Return views of `piece`, or raise `CorruptDataError`. The chunks are not verified."""
    sections = PieceReader(piece, label).sections
    try:
        index = msgspec.msgpack.decode(sections["index"], type=_Index)
        data, input_records = sections["chunks"], sections["inputs"]
    except (KeyError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"the piece for {label} has no valid index: {error}") from error
    chunks, offset = {}, 0
    for digest, size in index.chunks:
        chunks[digest] = data[offset : offset + size]
        offset += size
    segment_digests = {*index.manifest.metadata, *index.manifest.contents}
    if offset != len(data) or not segment_digests <= chunks.keys():
        raise CorruptDataError(f"the chunks of the piece for {label} differ from its index")
    return FilePiece(index.manifest, chunks, input_records)
