"""Compares the steps after each restore with the same steps of the original run.

The ranks' digests are kept in the store, one object per group, since the original may be lost. No
step waits for that. A mismatch is kept there too, so that no resume continues from a later commit.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import msgspec
import xxhash

from tideover.agent.context import NodeContext
from tideover.errors import CorruptDataError
from tideover.protocol import history
from tideover.protocol.messages import Failure
from tideover.rank import messages
from tideover.state.value_digests import find_different_key
from tideover.store.commit_log import CommitLog
from tideover.store.keys import get_digest_prefix
from tideover.store.verified_reads import repeat_failed_read

MIN_WRITE_INTERVAL_SECONDS = 0.5
# The digests of this many checkpoints are kept, and those of the older ones that the log names.
RECENT_CHECKPOINT_COUNT = 8
_CHECKSUM_BYTES = 16

# The rank, the checkpoint, the step and the stride.
_Key = tuple[int, str, int, int]


class _GroupDigests(msgspec.Struct):
    """`mismatch` has the first step that differed, and the diagnosis.

    `checksum` is the last field, and the digest of all bytes before it. Format version 1 has none.
    """

    digests: list[messages.StepDigest] = []
    mismatch: tuple[int, str] | None = None
    checksum: bytes = b""


def _encode_digests(stored: _GroupDigests) -> bytes:
    stored.checksum = bytes(_CHECKSUM_BYTES)
    data = msgspec.msgpack.encode(stored)[:-_CHECKSUM_BYTES]
    return data + xxhash.xxh3_128_digest(data)


def _decode_digests(data: bytes | None) -> _GroupDigests:
    if data is None:
        return _GroupDigests()
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        stored = msgspec.msgpack.decode(data, type=_GroupDigests)
        if stored.checksum in (b"", xxhash.xxh3_128_digest(data[:-_CHECKSUM_BYTES])):
            return stored
    raise CorruptDataError(
        f"the object with the digest {xxhash.xxh3_128_hexdigest(data)} is corrupt"
    )


class RestoreCheck:
    """One instance's part. `fail` stops the job with a diagnosis."""

    def __init__(
        self, context: NodeContext, instance_id: str, group: int, fail: Callable[[Failure], None]
    ) -> None:
        self._context, self._instance_id, self._group, self._fail = (
            context,
            instance_id,
            group,
            fail,
        )
        self._key = f"{get_digest_prefix(context.job_id)}/{group}"
        self._pending: list[messages.DigestComputed] = []
        self._task: asyncio.Task[None] | None = None
        self._is_stopped = False
        self._notes: set[str] = set()
        # The current restore's step, and per rank whether the step after it was compared.
        self._restore: tuple[int, dict[int, bool]] | None = None

    def handle(self, rank: int, message: messages.CheckMessage) -> None:
        """Apply a rank's message."""
        match message:
            case messages.DigestComputed():
                self._pending.append(message)
                if self._task is None:
                    self._task = self._context.tasks.start(self._synchronize())
            case messages.VariablesNoticed() if message.text not in self._notes:
                self._notes.add(message.text)
                self._record("variables", 0, 0, f"on rank {rank}, {message.text}")
            case messages.Rehearsed():
                is_new = message.obstacle and message.obstacle not in self._notes
                self._notes.add(message.obstacle)
                note = f"the rehearsal of rank {rank} is incomplete: {message.obstacle}"
                step_count = message.compared_step_count
                self._record("rehearsal", message.step, step_count, note if is_new else "", rank)

    async def finish(self) -> None:
        """Wait for the comparisons that are under way."""
        while self._task is not None and any(item.is_restored for item in self._pending):
            await asyncio.sleep(MIN_WRITE_INTERVAL_SECONDS / 10)

    def stop(self) -> None:
        """Record nothing more. The digests that have arrived are still written."""
        self._is_stopped = True

    async def _synchronize(self) -> None:
        context = self._context
        while batch := self._pending[:]:
            stored, has_originals = await context.call_store(self._merge, batch)
            del self._pending[: len(batch)]
            if not self._is_stopped:
                self._judge(stored, batch, has_originals)
            await asyncio.sleep(MIN_WRITE_INTERVAL_SECONDS)
        self._task = None

    def _merge(self, batch: list[messages.DigestComputed]) -> tuple[_GroupDigests, list[bool]]:
        store = self._context.store
        try:
            stored = repeat_failed_read(lambda: _decode_digests(store.get(self._key)))
        except CorruptDataError:  # A restore works without the digests.
            stored = _GroupDigests()
        data = _encode_digests(stored)
        digests = {_get_key(digest): digest for digest in stored.digests}
        has_originals = []
        for digest in (message.digest for message in batch):
            original = digests.setdefault(_get_key(digest), digest)
            has_originals.append(original is not digest)
            key = find_different_key(original.keys, digest.keys)
            if key and stored.mismatch is None:
                stored.mismatch = (digest.step, _describe_mismatch(digest, key))
        stored.digests = self._drop_obsolete(list(digests.values()))
        if (encoded := _encode_digests(stored)) != data:
            store.put(self._key, encoded)
        return stored, has_originals

    def _drop_obsolete(self, digests: list[messages.StepDigest]) -> list[messages.StepDigest]:
        steps = sorted({digest.checkpoint_step for digest in digests})
        if len(steps) < 2 * RECENT_CHECKPOINT_COUNT:
            return digests
        kept_steps = set(steps[-RECENT_CHECKPOINT_COUNT:])
        if tail := CommitLog(self._context.store).read_tail():
            kept_steps.update(commit.step for commit in (*tail.commits, tail.flush) if commit)
        return [digest for digest in digests if digest.checkpoint_step in kept_steps]

    def _judge(
        self, stored: _GroupDigests, batch: list[messages.DigestComputed], has_originals: list[bool]
    ) -> None:
        settings = self._context.settings
        if stored.mismatch and any(item.digest.step >= stored.mismatch[0] for item in batch):
            if stored.mismatch[1] not in self._notes:
                self._notes.add(stored.mismatch[1])
                self._record("mismatch", stored.mismatch[0], 0, stored.mismatch[1])
            if settings.is_divergence_fatal:
                advice = "If the difference is harmless, resume with --ignore-divergence"
                self._fail(Failure("inexact", f"{stored.mismatch[1]}. {advice}"))
            return
        for message, has_original in zip(batch, has_originals, strict=True):
            digest = message.digest
            if not message.is_restored or digest.step != digest.checkpoint_step + 1:
                continue
            if self._restore is None or self._restore[0] != digest.checkpoint_step:
                self._restore = (digest.checkpoint_step, {})
            results = self._restore[1]
            results[digest.rank] = has_original
            if len(results) == settings.parameters.group_size:
                self._restore = None
                self._record("restore", digest.checkpoint_step, int(all(results.values())))

    def _record(
        self,
        kind: history.CheckKind,
        step: int,
        step_count: int,
        note: str = "",
        rank: int | None = None,
    ) -> None:
        entry = history.StateChecked(
            self._instance_id, self._group, kind, step, step_count, note, rank
        )
        self._context.record(entry)


def _get_key(digest: messages.StepDigest) -> _Key:
    return digest.rank, digest.checkpoint_id, digest.step, digest.stride


def _describe_mismatch(digest: messages.StepDigest, key: str) -> str:
    subject = f"after the restore of step {digest.checkpoint_step}, rank {digest.rank}"
    return (
        f"{subject} computed a different {key} than in the original run, by step "
        f"{digest.step - 1}. Either something that changes between steps is not in the state of "
        "some rank, such as a variable of a library or of native code, or a step is not "
        "deterministic (uninitialised memory, a timer, the order of ANY_SOURCE)"
    )
