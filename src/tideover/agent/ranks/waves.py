"""The source's side of a live takeover: has a rank capture, and lends the piece to the shadow."""

import contextlib
import socket

from tideover.agent.cache.buffers import Buffer, CacheError
from tideover.agent.cache.bundles import Bundle
from tideover.agent.cache.peer_transfer import lower_priority
from tideover.agent.context import NodeContext
from tideover.agent.ranks.rank_process import RankProcess
from tideover.agent.tasks import run_in_thread
from tideover.protocol.identifiers import BundleKey
from tideover.rank import messages
from tideover.rank.shared_words import WAVE_COUNT


class Waves:
    """The waves of one instance. A wave's piece is a bundle of its own until it has been sent."""

    def __init__(self, context: NodeContext, instance_id: str, group: int) -> None:
        self._context = context
        self._instance_id = instance_id
        self._group = group
        self._lent: dict[str, Buffer] = {}
        self._latest: dict[int, tuple[BundleKey, socket.socket]] = {}

    async def start(self, rank: RankProcess, wave_id: str, connection: socket.socket) -> None:
        """Have the rank capture at its next step boundary, and forward on `connection`."""
        pool, user = self._context.cache.pool, (self._instance_id, rank.index)
        self._end(rank.index)
        # With the ranks' priority, a log that fills the link would starve the transfers.
        lower_priority(connection)
        self._latest[rank.index] = latest = ((wave_id, self._group), connection)
        try:
            buffer = pool.take_free(rank.piece_bytes, user) or await run_in_thread(
                pool.acquire, rank.piece_bytes, user
            )
        except CacheError:  # The group falls back to stop-and-copy.
            close_stream(connection)
            return
        if self._latest.get(rank.index) is not latest:
            pool.release(buffer)
            return
        self._lent[wave_id] = buffer
        request = messages.WaveRequest(wave_id, buffer.buffer_id, buffer.capacity)
        rank.send(request, [buffer.descriptor, connection.fileno()])
        rank.words[WAVE_COUNT] += 1

    def handle(self, rank: RankProcess, message: messages.WaveCaptured) -> None:
        """Offer the piece, or take the buffer back."""
        cache, key = self._context.cache, (message.wave_id, self._group)
        buffer = self._lent.pop(message.wave_id)
        rank.piece_bytes = message.byte_count or rank.piece_bytes
        is_current = rank.index in self._latest and self._latest[rank.index][0] == key
        if not is_current or not message.byte_count or message.byte_count > buffer.capacity:
            cache.pool.release(buffer)
            return
        bundle = Bundle(key, [buffer], [message.byte_count], is_wave=True)
        cache.add_unhashed(bundle)
        self._context.tasks.start(cache.compute_digests(bundle))

    def cancel(self) -> None:
        """End all streams."""
        for index in list(self._latest):
            self._end(index)

    def release_lent_buffers(self) -> None:
        """Take the buffers back after all ranks have exited."""
        while self._lent:
            self._context.cache.pool.release(self._lent.popitem()[1])

    def _end(self, index: int) -> None:
        if latest := self._latest.pop(index, None):
            self._context.cache.release(latest[0])
            close_stream(latest[1])


def close_stream(connection: socket.socket) -> None:
    """Close a socket for the rank that has a duplicate of it too."""
    with connection, contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
