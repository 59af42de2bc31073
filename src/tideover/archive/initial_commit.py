"""Writes a store checkpoint whose ranks are not launched yet, and whose run directory has files.

An import and an upgrade start from one. What the ranks are to load is in files below
`IMPORT_DIRECTORY`, so any later cut carries it until they have removed those.
"""

import functools
from collections.abc import Callable, Iterable, Mapping

import msgspec

from tideover.checkpoint.piece import PieceLabel, PieceWriter, compute_piece_bound
from tideover.filesystem.content.chunks import compute_digest, upload_chunk
from tideover.filesystem.content.piece import NEW_INPUT_SCOPE
from tideover.filesystem.initial_tables import ChunkRange, InitialFile, InitialTables
from tideover.filesystem.inputs.registry import InputRegistry
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.settings import FileServerSettings
from tideover.protocol.records import Commit, JobDescription
from tideover.store.base import Bytes, Store
from tideover.store.checkpoints import CheckpointStore, PieceEntry, compute_bundle_digest
from tideover.store.digests import compute_piece_digest
from tideover.supervisor.pieces import GroupState
from tideover.supervisor.streams import LinePosition

CHUNK_BYTES = 4 << 20


def _ignore_bytes(byte_count: int) -> None:
    pass


def upload_bytes(
    store: Store, data: Bytes, consume: Callable[[int], None] = _ignore_bytes
) -> tuple[ChunkRange, ...]:
    """Make `data` durable as chunks. `consume` is called with a byte count before each upload."""

    def upload_range(start: int) -> ChunkRange:
        chunk = memoryview(data)[start : start + CHUNK_BYTES]
        upload_chunk(store, digest := compute_digest(chunk), chunk, consume)
        return ChunkRange(len(chunk), digest)

    return tuple(map_in_threads(upload_range, range(0, len(data), CHUNK_BYTES)))


def write_initial_commit(
    store: Store,
    job: JobDescription,
    settings: FileServerSettings,
    checkpoint_id: str,
    step: int,
    files: Iterable[InitialFile],
    *,
    input_scope: int = 0,
    input_paths: Iterable[str] = (),
    partial_lines: Mapping[int, bytes] | None = None,
) -> Commit:
    """Upload every bundle, and return the commit for the caller to append.

    The chunks of `files` must be durable. Concurrent calls with equal arguments write equal bytes.

    Args:
        input_scope: The `run_index` under which the launch directory is recorded, if it is not yet.
        input_paths: Those of `--input`.
        partial_lines: By rank, standard output that has no line end yet.
    """
    if input_scope != NEW_INPUT_SCOPE:
        InputRegistry(store, settings, input_scope, _ignore_bytes).create_index(input_paths)
    tables, checkpoints = InitialTables(settings, files), CheckpointStore(store, job.job_id)

    def write_bundle(group: int) -> list[PieceEntry]:
        ranks = job.list_ranks(group)
        positions = [LinePosition(0, (partial_lines or {}).get(rank, b"")) for rank in ranks]
        state = GroupState(
            is_launched=False,
            first_runtime_descriptor=0,
            steps=(step,) * len(ranks),
            line_positions=tuple(positions),
        )
        sections = {"group": msgspec.msgpack.encode(state), "mpi": b""}
        create_label = functools.partial(PieceLabel, job.job_id, checkpoint_id, group)
        pieces = [
            _encode_piece(create_label(index), step, {} if index else sections)
            for index in range(job.group_size)
        ]
        snapshot = tables.create_snapshot(group, input_scope)
        buffer = memoryview(bytearray(snapshot.byte_bound))
        pieces.append(buffer[: snapshot.write(buffer, create_label(job.group_size), step)])
        entries = [PieceEntry(len(piece), compute_piece_digest(piece)) for piece in pieces]
        for index, (piece, entry) in enumerate(zip(pieces, entries, strict=True)):
            key = (checkpoint_id, group)
            checkpoints.upload_piece(key, index, piece, entry.digest, _ignore_bytes)
        checkpoints.write_index((checkpoint_id, group), entries)
        return entries

    indexes = map_in_threads(write_bundle, range(job.group_count))
    group_bytes = tuple(sum(entry.byte_count for entry in entries) for entries in indexes)
    return Commit(
        checkpoint_id=checkpoint_id,
        step=step,
        level="store",
        is_final=False,
        is_boundary=False,
        stage="collectives",
        digests=tuple(
            compute_bundle_digest((checkpoint_id, group), entries)
            for group, entries in enumerate(indexes)
        ),
        holders=((),) * len(indexes),
        largest_group_bytes=max(group_bytes),
        group_bytes=group_bytes,
    )


def _encode_piece(label: PieceLabel, step: int, sections: dict[str, bytes]) -> memoryview:
    buffer = memoryview(bytearray(compute_piece_bound(*map(len, sections.values()))))
    writer = PieceWriter(buffer, label, step)
    for name, data in sections.items():
        writer.add_section(name, data)
    return buffer[: writer.finish()]
