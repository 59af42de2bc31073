"""Finds the chunks that a finished job in format 3 still refers to."""

from collections.abc import Callable, Collection, Iterable

import msgspec

from tideover.archive.files import CheckpointFiles
from tideover.archive.reader import StoredJob
from tideover.errors import ConfigurationError, CorruptDataError
from tideover.filesystem.content.chunks import download_chunk, get_chunk_key
from tideover.filesystem.content.extents import open_block_table
from tideover.filesystem.content.piece import GroupManifest
from tideover.filesystem.content.stored_records import get_record_prefix, read_record
from tideover.filesystem.inputs.records import InputEntry, InputSpan
from tideover.filesystem.publication.manifests import map_in_threads, read_manifests
from tideover.filesystem.tables import TableSet
from tideover.store.base import Store


def find_needed_chunks(job: StoredJob, checkpoint_ids: Collection[str], output_id: str) -> set[str]:
    """Return the chunks of the checkpoints, of the output commit `output_id`, and of the inputs.

    Each is named by its key below `chunks/`.

    Raises:
        ConfigurationError: A checkpoint is deleted or has an earlier format.
        CorruptDataError: One of their tables cannot be read.
    """
    store, prefix = job.store, get_record_prefix(job.description.job_id)
    manifests = read_manifests(store, f"{prefix}/final/{output_id}", job.description.group_count)
    if manifests is None:
        raise CorruptDataError(f"{prefix}/final/{output_id} lacks the tables of a group")
    digests = _list_table_chunks(manifests, lambda digest: download_chunk(store, digest))
    for checkpoint in map(job.open_retained_checkpoint, checkpoint_ids):
        if checkpoint.is_released:
            raise ConfigurationError(
                f"the checkpoint of step {checkpoint.commit.step} has an earlier format"
            )
        files = CheckpointFiles(checkpoint)
        digests |= _list_table_chunks(files.manifests, files.read_chunk)
    digests |= _list_input_chunks(store, f"{prefix}/inputs")
    return {get_chunk_key(digest).removeprefix("chunks/") for digest in digests}


def _list_table_chunks(
    manifests: Iterable[GroupManifest], read_chunk: Callable[[bytes], bytes]
) -> set[bytes]:
    def list_group_chunks(manifest: GroupManifest) -> set[bytes]:
        blocks = open_block_table(TableSet(map(read_chunk, manifest.contents))).values()
        sources = {extent.source for block in blocks for extent in block if extent.source}
        return {*manifest.metadata, *manifest.contents, *sources}

    return set[bytes]().union(*map_in_threads(list_group_chunks, manifests))


def _list_input_chunks(store: Store, prefix: str) -> set[bytes]:
    """A file that the job has renamed or partly changed reads the rest from these."""

    def list_record_chunks(key: str) -> tuple[bytes, ...]:
        kind = key.removeprefix(f"{prefix}/").split("/")[1]
        if kind not in ("spans", "inbox"):
            return ()
        if (data := read_record(store, key)) is None:
            raise CorruptDataError(f"{key} is missing from the store")
        if kind == "inbox":
            return msgspec.msgpack.decode(data, type=InputEntry).inbox_digests
        return msgspec.msgpack.decode(data, type=InputSpan).digests

    return set[bytes]().union(*map_in_threads(list_record_chunks, store.list_keys(prefix)))
