"""Copies the output chunks of an imported piece to the new job."""

import contextlib
from collections.abc import Callable

from tideover.archive.reader import CheckpointReader
from tideover.archive.released.chunks import get_chunk_key, run_in_threads
from tideover.archive.released.manifest import (
    ChunkReference,
    FileEntry,
    OutputSection,
    compute_digest,
)
from tideover.errors import CorruptDataError
from tideover.filesystem.publication.publishers import get_output_key
from tideover.store.base import Store
from tideover.store.verified_reads import CONFIRMING_READ_COUNT


def copy_chunks(
    source: CheckpointReader,
    store: Store,
    section: OutputSection,
    check_cancellation: Callable[[], None],
) -> None:
    """Raise `CorruptDataError` if `source` has no valid copy of a chunk of `section`."""
    source_store = source.job.store
    missing: dict[str, ChunkReference] = {}

    def copy_chunk(reference: ChunkReference) -> None:
        check_cancellation()
        data = source_store.get(get_chunk_key(reference.digest))
        if data is not None and compute_digest(data) == reference.digest:
            batch.put(get_chunk_key(reference.digest), data)
            missing.pop(reference.digest, None)
        else:
            missing[reference.digest] = reference

    def copy_from_published_file(entry: FileEntry) -> None:
        """`tideover clean` deletes the chunks that a published file holds."""
        references = entry.list_chunks()
        if not any(reference.digest in missing for reference in references):
            return
        unread = bytearray()
        with contextlib.suppress(FileNotFoundError):
            for part in source_store.get_stream(get_output_key(entry.path)):
                check_cancellation()
                unread += part
                while references and len(unread) >= references[0].size:
                    reference = references.pop(0)
                    data = bytes(unread[: reference.size])
                    del unread[: reference.size]
                    if reference.digest in missing and compute_digest(data) == reference.digest:
                        batch.put(get_chunk_key(reference.digest), data)
                        missing.pop(reference.digest, None)
                if not references:
                    break

    references = section.manifest.list_chunks()
    with store.batch_writes() as batch:
        run_in_threads(
            copy_chunk,
            (item for item in references if item.digest not in section.inline_chunks),
        )
        for _ in range(CONFIRMING_READ_COUNT):  # One failed read proves nothing.
            if missing:
                run_in_threads(copy_from_published_file, section.manifest.files)
                run_in_threads(copy_chunk, list(missing.values()))
    if reference := next(iter(missing.values()), None):
        raise CorruptDataError(
            f"the job {source.job.name!r} has no valid copy of its output file "
            f"{reference.path!r} as it was at step {source.commit.step} (chunk "
            f"{reference.digest} at offset {reference.offset})"
        )
