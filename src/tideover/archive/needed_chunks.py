"""Finds the output chunks without which `--restart-from` could not extend a finished job.

The import takes a missing chunk from the published file. That fails for a file that the program
changed or removed after `job.run`.
"""

import numpy as np

from tideover.archive.released.chunks import run_in_threads
from tideover.archive.released.manifest import OutputSection, compute_version
from tideover.archive.released.piece import PieceLabel, PieceReader
from tideover.archive.released.receipts import ReceiptLog, get_key_scope
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.records import JobDescription
from tideover.store.base import Store
from tideover.store.checkpoints import CheckpointStore

# A piece ends with its header, a magic of this size, and the size of the header.
_SIZE_BYTES = 8


def find_needed_chunks(store: Store, job: JobDescription, checkpoint_id: str) -> set[str]:
    """Return the chunks of the checkpoint's files that differ from the published ones.

    The job's receipts must be intact. The pieces' states are not downloaded.
    """
    checkpoints, digests = CheckpointStore(store, job.job_id), set[str]()

    def add_group(key: tuple[str, int]) -> None:
        for index, entry in enumerate(checkpoints.read_index(key)):
            rank = key[1] * job.group_size + index
            buffer = np.empty(entry.byte_count, np.uint8).data  # Unwritten pages take no memory.
            _read_end(checkpoints, key, index, buffer, _SIZE_BYTES)
            header_bytes = int.from_bytes(buffer[-_SIZE_BYTES:], "little")
            _read_end(checkpoints, key, index, buffer, header_bytes + 2 * _SIZE_BYTES)
            piece = PieceReader(buffer, PieceLabel(job.job_id, checkpoint_id, rank))
            _read_end(checkpoints, key, index, buffer, len(buffer) - piece.header.state_bytes)
            receipts = ReceiptLog(store, rank, get_key_scope(job))
            receipts.refresh()
            for file in OutputSection(piece.output).manifest.files:
                if receipts.completed_versions.get(file.path) != compute_version(file):
                    digests.update([chunk.digest for chunk in file.chunks])

    run_in_threads(add_group, checkpoints.list_bundles(checkpoint_id))
    return digests


def _read_end(
    checkpoints: CheckpointStore, key: BundleKey, index: int, buffer: memoryview, byte_count: int
) -> None:
    start = max(0, len(buffer) - byte_count)
    buffer[start:] = checkpoints.read_range(key, index, start, len(buffer))
