"""Repairs a chunk that is damaged in the store, or gives up the commits that need it.

See journal/damaged-chunks.md.
"""

import asyncio
import contextlib
from collections.abc import Iterable

import msgspec

from tideover.agent.context import NodeContext
from tideover.archive.earlier_commits import read_restorable_commit
from tideover.checkpoint.piece import PieceLabel
from tideover.connections.requests import ChunkRequest
from tideover.errors import CorruptDataError
from tideover.filesystem.content.chunks import DamagedChunkError, get_chunk_key
from tideover.filesystem.content.piece import read_piece
from tideover.filesystem.publication import chunk_copies
from tideover.filesystem.publication.output_tree import OutputTree
from tideover.protocol import events, history
from tideover.store.commit_log import CommitLog
from tideover.support.tasks import run_in_thread

CONCURRENT_PEER_COUNT = 32

_decoder: msgspec.msgpack.Decoder[bytes | None] = msgspec.msgpack.Decoder(bytes | None)


async def find_local_copy(context: NodeContext, digest: bytes) -> bytes | None:
    """Return the chunk from the cache of one of this node's file servers, or from a held piece."""
    for server in list(context.file_servers):
        if data := chunk_copies.select_valid_copy(digest, (await server.find_chunk(digest)).data):
            return data
    for key in list(context.cache.bundles):
        if key not in context.cache.bundles:
            continue
        with context.cache.unpinning(bundle := context.cache.pin(key)):
            label = PieceLabel(context.job_id, *key, len(bundle.buffers) - 1)
            with contextlib.suppress(CorruptDataError):
                piece = await run_in_thread(read_piece, bundle.get_view(label.index), label)
                if data := chunk_copies.select_valid_copy(digest, piece.chunks.get(digest)):
                    return data
    return None


async def repair_chunk(
    context: NodeContext, error: DamagedChunkError, tree: OutputTree | None = None
) -> bytes | None:
    """Store and return another copy of the chunk. Without one, quarantine it and return None.

    `tree` may say where `output/` has the chunk's bytes.
    """
    store, digest, call_store = context.store, error.digest, context.call_store
    data = await find_local_copy(context, digest) or await _find_remote_copy(context, digest)
    arguments = (store, context.server_settings, tree, digest)
    if not (data := data or await call_store(chunk_copies.find_copy_or_quarantine, *arguments)):
        return None
    await call_store(store.put, get_chunk_key(digest), data)
    context.record(history.Problem(message=f"{error}; it was repaired from another copy"))
    return data


async def list_unusable_commits(context: NodeContext, error: DamagedChunkError) -> tuple[str, ...]:
    """Return the ids of the commits that may need the lost chunk.

    The tables of a memory commit are on other nodes, so each one counts as needing it. The
    checkpoints of `--keep` are examined up to the newest one that does not.

    Raises:
        DamagedChunkError: All do, and the job has imported its start. It keeps them, so that it can
            resume once the user has restored the chunk.
    """
    store, log = context.store, CommitLog(context.store)
    is_unusable: dict[tuple[str, str], bool] = {}
    while tail := await context.call_store(log.read_tail):
        commits = (*tail.commits, *filter(None, [tail.flush]))
        commit = next(
            (item for item in commits if (item.checkpoint_id, item.level) not in is_unusable), None
        )
        if commit is None:
            break
        arguments = (store, context.job_id, commit, error.digest)
        is_unusable[commit.checkpoint_id, commit.level] = (
            commit.level == "memory"
            or await context.call_store(chunk_copies.needs_chunk, *arguments)
        )
    for earlier in tail.earlier if tail else ():
        if commit := await context.call_store(read_restorable_commit, log, earlier):
            arguments = (store, context.job_id, commit, error.digest)
            is_needed = await context.call_store(chunk_copies.needs_chunk, *arguments)
            is_unusable[commit.checkpoint_id, commit.level] = is_needed
            if not is_needed:
                break
    results = {checkpoint_id: value for (checkpoint_id, _), value in is_unusable.items()}
    if context.settings.parameters.has_origin and all(results.values()):
        raise error
    return tuple(key for key, value in results.items() if value)


def abandon_chunk(
    context: NodeContext,
    error: DamagedChunkError,
    checkpoint_ids: tuple[str, ...],
    *,
    ends_ranks: bool = True,
) -> None:
    """Have `checkpoint_ids` revoked, and with `ends_ranks` this node's ranks rolled back."""
    message = f"{error}, and no other copy is left; the job computes it again"
    context.record(history.Problem(message=message))
    for checkpoint_id in checkpoint_ids:  # For `tideover check`, which accepts any group's entry.
        context.record(history.BundleUnusable(checkpoint_id, 0, cause="output"))
    context.submit(events.CommitsUnusable(checkpoint_ids))
    for server in list(context.file_servers) if ends_ranks else ():
        server.report_crash(message)


async def _find_remote_copy(context: NodeContext, digest: bytes) -> bytes | None:
    """Ask the node of each group. One that does not answer counts as having no copy."""
    addresses = {
        route.node_id: route.address
        for server in context.file_servers
        for route in server.list_routes()
        if route.node_id != context.settings.node_id
    }

    async def ask_node(node_id: str) -> bytes | None:
        with contextlib.suppress(OSError):
            request = ChunkRequest(digest)
            data = await context.network.call(node_id, addresses[node_id], request, _decoder)
            return chunk_copies.select_valid_copy(digest, data)
        return None

    node_ids = list(addresses)
    for start in range(0, len(node_ids), CONCURRENT_PEER_COUNT):
        batch = node_ids[start : start + CONCURRENT_PEER_COUNT]
        copies: Iterable[bytes | None] = await asyncio.gather(*map(ask_node, batch))
        if data := next(filter(None, copies), None):
            return data
    return None
