"""The agent's query of a file server's cache, for the repair of a chunk."""

from tideover.filesystem.agent_messages import Message


class FindChunk(Message, frozen=True):
    """Answered by `ChunkFound`."""

    digest: bytes


class ChunkFound(Message, frozen=True):
    """`data` is the server's cached copy. With `is_referenced`, the job has written the chunk."""

    data: bytes | None
    is_referenced: bool
