"""The parts of a load that do not depend on the kind of state."""

from pathlib import Path

from tideover.errors import CorruptDataError
from tideover.output.manifest import OutputSection
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink
from tideover.rank.piece import PieceLabel, PieceReader
from tideover.store.digests import compute_piece_digest


def open_piece(
    specification: messages.RankSpecification, request: messages.LoadRequest, buffer: memoryview
) -> PieceReader:
    """Verify a piece's digest and label."""
    buffer = buffer[: request.byte_count]
    if compute_piece_digest(buffer) != request.digest:
        raise CorruptDataError(
            f"the cached piece of rank {specification.rank} for checkpoint "
            f"{request.checkpoint_id} does not match its digest"
        )
    label = PieceLabel(specification.job_id, request.checkpoint_id, specification.rank)
    return PieceReader(buffer, label)


def restore_output(
    specification: messages.RankSpecification, link: AgentLink, section: OutputSection
) -> None:
    """Restore the output directory. Raise `CorruptDataError` if a chunk has no valid copy."""
    link.output.flush_open_files()
    if references := link.output.find_missing_chunks(section):
        link.send(messages.ChunksMissing(references))
        link.wait_until(lambda: link.staging_result is not None)
        result, link.staging_result = link.staging_result, None
        if result is not None and result.error is not None:
            raise CorruptDataError(result.error)
    link.output.restore(section, Path(specification.staging_directory))
