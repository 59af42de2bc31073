"""Finds the output chunks without which `--restart-from` could not extend a finished job.

The import takes a missing chunk from the published file. That fails for a file that the program
changed or removed after `job.run`.
"""

from tideover.archive.released.checkpoint import read_piece_end
from tideover.archive.released.manifest import OutputSection, compute_version
from tideover.archive.released.receipts import ReceiptLog, get_key_scope
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.protocol.records import JobDescription
from tideover.store.base import Store
from tideover.store.checkpoints import CheckpointStore


def find_needed_chunks(store: Store, job: JobDescription, checkpoint_id: str) -> set[str]:
    """Return the chunks of the checkpoint's files that differ from the published ones.

    The job's receipts must be intact. The pieces' states are not downloaded.
    """
    checkpoints, digests = CheckpointStore(store, job.job_id), set[str]()

    def add_group(key: tuple[str, int]) -> None:
        for index, entry in enumerate(checkpoints.read_index(key)):
            rank = key[1] * job.group_size + index
            piece = read_piece_end(checkpoints, job, checkpoint_id, rank, entry.byte_count)
            receipts = ReceiptLog(store, rank, get_key_scope(job))
            for file in OutputSection(piece.output).manifest.files:
                if receipts.completed_versions.get(file.path) != compute_version(file):
                    digests.update([chunk.digest for chunk in file.chunks])

    map_in_threads(add_group, checkpoints.list_bundles(checkpoint_id))
    return digests
