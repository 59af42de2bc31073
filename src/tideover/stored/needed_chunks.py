"""Finds the output chunks without which `--restart-from` could not extend a finished job.

The import takes a missing chunk from the published file. That fails for a file that the program
changed or removed after `job.run`.
"""

import numpy as np

from tideover.output.chunks import run_in_threads
from tideover.output.manifest import OutputSection
from tideover.output.publisher import compute_version
from tideover.output.receipts import ReceiptLog
from tideover.protocol.records import JobDescription
from tideover.rank.compiled.settings import EXECUTABLE_KEY
from tideover.rank.piece import PieceLabel, PieceReader
from tideover.rank.state.format import DATA_START, compute_encoded_size
from tideover.store.base import Store
from tideover.store.checkpoints import CheckpointStore


def find_needed_chunks(store: Store, job: JobDescription, checkpoint_id: str) -> set[str]:
    """Return the chunks of the checkpoint's files that differ from the published ones.

    The job's receipts must be intact. The pieces' states are not downloaded.
    """
    if EXECUTABLE_KEY in job.identity:  # It cannot be extended, and its pieces have no state.
        return set()
    checkpoints, digests = CheckpointStore(store, job.job_id), set[str]()

    def add_group(key: tuple[str, int]) -> None:
        for index, entry in enumerate(checkpoints.read_index(key)):
            rank = key[1] * job.group_size + index
            state_bytes = compute_encoded_size(checkpoints.read_range(key, index, 0, DATA_START))
            buffer = np.empty(entry.byte_count, np.uint8).data  # Unwritten pages take no memory.
            buffer[state_bytes:] = checkpoints.read_range(key, index, state_bytes, len(buffer))
            piece = PieceReader(buffer, PieceLabel(job.job_id, checkpoint_id, rank))
            receipts = ReceiptLog(store, rank)
            receipts.refresh()
            for file in OutputSection(piece.output).manifest.files:
                if receipts.completed_versions.get(file.path) != compute_version(file):
                    digests.update([chunk.digest for chunk in file.chunks])

    run_in_threads(add_group, checkpoints.list_bundles(checkpoint_id))
    return digests
