import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from tests.output.support import capture_section, commit_section
from tideover.errors import CorruptDataError
from tideover.output.chunks import read_local_chunk, stage_chunks, upload_chunks
from tideover.output.manifest import (
    Chunk,
    ChunkReference,
    FileEntry,
    Manifest,
    OutputSection,
    compute_digest,
    encode_section_prefix,
)

DIGEST = compute_digest(b"data")
REFERENCE = ChunkReference("field", 0, 4, DIGEST)


def encode_section(manifest):
    return encode_section_prefix(msgspec.msgpack.encode(manifest), [REFERENCE]) + b"data"


def test_section_is_a_view_and_rejects_every_truncation():
    buffer = bytearray(encode_section(Manifest((FileEntry("field", 0, (Chunk(4, DIGEST),)),))))
    section = OutputSection(memoryview(buffer))
    assert section.manifest.list_chunks() == [REFERENCE]
    assert section.inline_chunks[DIGEST].obj is buffer
    for size in range(len(buffer)):
        with pytest.raises(CorruptDataError):
            OutputSection(memoryview(buffer)[:size])


@pytest.mark.parametrize(
    ("path", "digest"), [("../field", DIGEST), ("/field", DIGEST), ("", DIGEST), ("field", "../a")]
)
def test_section_rejects_invalid_names(path, digest):
    manifest = Manifest((FileEntry(path, 0, (Chunk(4, digest),)),))
    with pytest.raises(CorruptDataError):
        OutputSection(memoryview(encode_section(manifest)))


def test_chunk_is_uploaded_once(directory, store):
    (directory.path / "field").write_bytes(b"data")
    section = capture_section(directory)
    assert upload_chunks(store, section) == upload_chunks(store, section) == [DIGEST]
    assert store.requests == [("put", f"chunks/{DIGEST}")]


def test_corrupt_inline_chunk_is_not_uploaded(store):
    section = OutputSection(memoryview(encode_section(Manifest())[:-1] + b"!"))
    with pytest.raises(CorruptDataError, match=DIGEST):
        upload_chunks(store, section)
    assert store.objects == {}


def test_local_chunk_is_verified_and_confined(directory, tmp_path):
    (directory.path / "field").write_bytes(b"data")
    (directory.path / "changed").write_bytes(b"else")
    (tmp_path / "outside").write_bytes(b"data")
    (directory.path / "link").symlink_to(tmp_path)
    assert read_local_chunk(directory.path, REFERENCE) == b"data"
    for path in ("changed", "absent", "../outside", str(tmp_path / "outside"), "link/outside"):
        assert read_local_chunk(directory.path, ChunkReference(path, 0, 4, DIGEST)) is None
    assert read_local_chunk(directory.path, ChunkReference("field", 0, 1 << 60, DIGEST)) is None


def test_two_ranks_stage_from_peer_without_store(store, staging_directory):
    barrier = threading.Barrier(2)

    def fetch_from_peer(reference):
        barrier.wait()
        return b"data"

    def stage(_):
        stage_chunks([REFERENCE, REFERENCE], staging_directory, store, fetch_from_peer)

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(stage, range(2)))
    stage_chunks([REFERENCE], staging_directory, store, lambda _: pytest.fail("already staged"))
    assert {path.name: path.read_bytes() for path in staging_directory.iterdir()} == {
        DIGEST: b"data"
    }
    assert store.requests == []


@pytest.mark.parametrize("peer_data", [None, b"else"])
def test_staging_uses_store_after_peer(directory, store, staging_directory, peer_data):
    for objects in ({}, {f"chunks/{DIGEST}": b"else"}):
        store.objects = objects
        with pytest.raises(CorruptDataError, match="'field'"):
            stage_chunks([REFERENCE], staging_directory, store, lambda _: peer_data)
    (directory.path / "field").write_bytes(b"data")
    commit_section(directory, store)
    stage_chunks([REFERENCE], staging_directory, store, lambda _: peer_data)
    assert (staging_directory / DIGEST).read_bytes() == b"data"
