"""The target's side of a live takeover: starts a shadow for each rank, in waves.

A shadow lags by its own wave's transfer, and catches up because it never waits for a peer. A rank
whose steps cannot be replayed gets its wave when the job holds: stop-and-copy for that rank alone.
"""

import asyncio
import contextlib
import itertools
import math
import socket
import time
from dataclasses import dataclass

from tideover.agent.cache.buffers import Buffer, CacheError
from tideover.agent.cache.peer_transfer import BundleMissingError, PeerFetch
from tideover.agent.connections.framing import receive_exactly
from tideover.agent.connections.requests import WaveRequest
from tideover.agent.context import NodeContext
from tideover.agent.ranks.rank_process import RankProcess
from tideover.agent.ranks.waves import close_stream
from tideover.agent.tasks import gather_all
from tideover.errors import CorruptDataError
from tideover.protocol import events, history, instructions
from tideover.protocol.messages import DigestMismatch, ShadowState, Source
from tideover.protocol.takeover_policy import compute_catch_up_timeout, compute_wave_size
from tideover.rank import messages
from tideover.rank.shadow_stream import HEADER, TIMINGS, FrameKind

# A rank gets this many waves before the job holds, and this many more afterwards.
MAX_WAVES_PER_RANK = 2

ShadowMessage = (
    messages.ShadowStarted
    | messages.ShadowCaughtUp
    | messages.ShadowSynchronized
    | messages.ShadowStopped
)


@dataclass
class _Follower:
    """One rank's shadow. It has a `wave_id` from the start of its wave until it stops."""

    rank: RankProcess
    wave_id: str | None = None
    connection: socket.socket | None = None
    remaining_waves: int = MAX_WAVES_PER_RANK
    has_caught_up: bool = False
    cut: tuple[str, int] | None = None


class Shadows:
    """Executes one `StartShadow`. `lent` holds the buffers that ranks are restoring from."""

    def __init__(
        self,
        context: NodeContext,
        start: instructions.StartShadow,
        group: int,
        ranks: list[RankProcess],
        lent: dict[str, Buffer],
    ) -> None:
        self._context = context
        self._start = start
        self._group = group
        self._lent = lent
        self._followers = [_Follower(rank) for rank in ranks]
        self._wave_numbers = itertools.count()
        self._wave_size, self._lag_seconds = 1, 0.0
        self._fetches: set[PeerFetch] = set()
        self._changed = asyncio.Event()
        self._state: ShadowState = "starting"
        self._is_finishing = self._is_cancelled = False
        context.tasks.start(self._run())

    def finish(self) -> None:
        """The job holds, so every rank that has no shadow gets one now."""
        self._is_finishing = True
        for follower in self._followers:
            follower.remaining_waves = MAX_WAVES_PER_RANK
        self._changed.set()

    def cancel(self) -> None:
        """End all streams, with no further event."""
        self._is_cancelled = True
        self._changed.set()
        for fetch in self._fetches:
            fetch.cancel()
        for follower in self._followers:
            self._disconnect(follower)

    def handle(self, rank: RankProcess, message: ShadowMessage) -> None:
        """Apply a shadow's message."""
        follower = self._followers[rank.index]
        if message.wave_id != follower.wave_id:
            return
        match message:
            case messages.ShadowCaughtUp():
                follower.has_caught_up = True
            case messages.ShadowSynchronized():
                follower.cut, follower.has_caught_up = (message.checkpoint_id, message.step), True
                if all(other.cut == follower.cut for other in self._followers):
                    self._submit("ready", message.checkpoint_id, message.step)
            case messages.ShadowStopped(cause="ended"):
                self._disconnect(follower)
            case messages.ShadowStopped(cause="diverged"):
                self._report_mismatch(message)
                self._submit("diverged")
                self.cancel()
            case messages.ShadowStopped():
                self._fail(f"rank {rank.rank}: {message.reason}")
        self._changed.set()

    def _report_mismatch(self, message: messages.ShadowStopped) -> None:
        if self._context.settings.is_divergence_fatal:
            text = (
                f"{message.reason}. If the difference is harmless, resume with --ignore-divergence"
            )
            mismatch = DigestMismatch(self._start.instance_id, message.checkpoint_id, text)
            self._context.submit(events.DigestDiffered(mismatch))

    async def _run(self) -> None:
        start_time, ready_time = time.monotonic(), math.inf
        while not self._is_cancelled:
            self._changed.clear()
            waiting = [item for item in self._followers if not item.wave_id]
            if wave := [item for item in waiting if item.remaining_waves]:
                try:
                    await self._run_wave(wave if self._is_finishing else wave[: self._wave_size])
                except (OSError, BundleMissingError, CacheError, CorruptDataError) as error:
                    self._fail(str(error) or "the source does not answer")
                continue
            if waiting and self._is_finishing:
                self._fail(f"rank {waiting[0].rank.rank} could not be captured")
            now = time.monotonic()
            if self._state == "starting":
                ready_time = now + compute_catch_up_timeout(now - start_time, self._lag_seconds)
                self._submit("running")
            has_caught_up = all(item.has_caught_up for item in self._followers if item.wave_id)
            if self._state == "running" and (has_caught_up or now >= ready_time):
                self._submit("ready")
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(ready_time - now if self._state == "running" else None):
                    await self._changed.wait()

    async def _run_wave(self, followers: list[_Follower]) -> None:
        timings = [item for item in await gather_all(map(self._follow, followers)) if item]
        if timings:
            step_seconds, capture_seconds, transfer_seconds = map(max, zip(*timings, strict=True))
            self._lag_seconds = max(self._lag_seconds, step_seconds, transfer_seconds)
            self._wave_size = compute_wave_size(
                len(self._followers), step_seconds, capture_seconds, transfer_seconds / len(timings)
            )

    async def _follow(self, follower: _Follower) -> tuple[float, float, float] | None:
        """Start one shadow. Return the seconds of a step, of its capture and of its transfer."""
        context, source, rank = self._context, self._start.source, follower.rank
        follower.remaining_waves -= 1
        follower.wave_id = wave_id = f"{self._start.shadow_id}/{next(self._wave_numbers)}"
        request = WaveRequest(source.instance_id, self._start.generation, wave_id, rank.rank)
        connection = await context.network.connect(source.node_id, source.address, request)
        follower.connection = connection
        kind, byte_count = HEADER.unpack(await self._receive(follower, HEADER.size))
        payload = await self._receive(follower, byte_count)
        if kind != FrameKind.CAPTURED:
            self._disconnect(follower)
            return None
        captured_time = time.monotonic()
        fetch = PeerFetch(context, (wave_id, self._group), Source(source.node_id, source.address))
        self._fetches.add(fetch)
        try:
            (entry,) = await fetch.run(lambda entries: None)  # No record names a wave.
            if not self._is_cancelled:
                buffer = self._lent[wave_id] = fetch.buffers.pop(0)
                rank.piece_bytes = entry.byte_count
                message = messages.ShadowRequest(
                    wave_id, buffer.buffer_id, buffer.capacity, entry.byte_count, entry.digest
                )
                rank.send(message, [buffer.descriptor, connection.fileno()])
        finally:
            self._fetches.remove(fetch)
            for unused_buffer in fetch.buffers.values():
                context.cache.pool.release(unused_buffer)
        step_seconds, capture_seconds = TIMINGS.unpack(payload)
        return step_seconds, capture_seconds, time.monotonic() - captured_time

    async def _receive(self, follower: _Follower, byte_count: int) -> bytes:
        """Read through a duplicate, so that `cancel` can close the socket meanwhile."""
        if self._is_cancelled or follower.connection is None:
            self._disconnect(follower)
            raise ConnectionAbortedError("the live takeover was cancelled")
        with follower.connection.dup() as connection:
            return await receive_exactly(connection, byte_count)

    def _disconnect(self, follower: _Follower) -> None:
        if follower.connection is not None:
            close_stream(follower.connection)
        follower.wave_id = follower.connection = follower.cut = None
        follower.has_caught_up = False

    def _fail(self, reason: str) -> None:
        if not self._is_cancelled:
            message = f"ranks are moved by stop-and-copy, since a shadow failed: {reason}"
            self._context.record(history.Problem(message=message))
            self._submit("failed")
            self.cancel()

    def _submit(self, state: ShadowState, checkpoint_id: str | None = None, step: int = 0) -> None:
        self._state, start = state, self._start
        if not self._is_cancelled:
            self._context.submit(
                events.ShadowChanged(start.instance_id, start.shadow_id, state, checkpoint_id, step)
            )
