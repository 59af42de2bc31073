"""Saves the files of a failed run that `output/` does not have in that version."""

import asyncio
import functools
import math
import time
from collections.abc import Awaitable, Callable

from tideover.agent.context import NodeContext
from tideover.agent.evidence import RETRY_TIMEOUTS, EvidenceUpload
from tideover.agent.files.store_requests import PollDelay
from tideover.errors import StoreError
from tideover.filesystem.content.piece import FilePiece
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.publication.manifests import read_manifests, upload_piece
from tideover.filesystem.publication.output_tree import OutputTree
from tideover.filesystem.publication.publishers import has_version, select_share
from tideover.filesystem.publication.receipts import read_receipts
from tideover.filesystem.settings import FileServerSettings
from tideover.protocol import history
from tideover.store.evidence import EvidenceStore
from tideover.support.tasks import gather_all, run_in_thread

# For another group's upload of its piece, once that has started.
UPLOAD_TIMEOUT_SECONDS = 600.0
# For the write-back of mappings, which never ends if it needs a server that has failed.
WRITE_BACK_TIMEOUT_SECONDS = 60.0


async def write_back_all_groups(
    context: NodeContext, settings: FileServerSettings, write_back: Callable[[], Awaitable[None]]
) -> None:
    """Return when all groups have called `write_back`, which can change any group's files.

    Raises:
        StoreError: A request has failed, or a group has not taken part. The job must still end.
    """
    store, prefix = context.store, await _read_prefix(context)
    await run_in_thread(store.put, f"{prefix}/started/{settings.group}", b"")
    timeout_seconds = RETRY_TIMEOUTS * context.settings.parameters.failure_timeout_seconds
    await _wait_for_groups(context, f"{prefix}/started", timeout_seconds)
    if not await _complete_write_back(context, asyncio.ensure_future(write_back())):
        message = f"the failed run's files lack writes through mappings of group {settings.group}"
        context.record(history.Problem(message=message))
    await run_in_thread(store.put, f"{prefix}/written/{settings.group}", b"")
    timeout_seconds += WRITE_BACK_TIMEOUT_SECONDS
    await _wait_for_groups(context, f"{prefix}/written", timeout_seconds)


async def _complete_write_back(context: NodeContext, write_back: "asyncio.Future[None]") -> bool:
    """Return False after its timeout, or once a group has ended whose server it may need."""
    parameters, deadline = (
        context.settings.parameters,
        time.monotonic() + WRITE_BACK_TIMEOUT_SECONDS,
    )
    try:
        while not (await asyncio.wait([write_back], timeout=parameters.heartbeat_seconds))[0]:
            has_ended = any(map(context.has_evidence_ended, range(parameters.group_count)))
            if has_ended or time.monotonic() > deadline:
                return False
        write_back.result()
        return True
    finally:
        write_back.cancel()


async def _read_prefix(context: NodeContext) -> str:
    evidence = await run_in_thread(EvidenceStore, context.store)
    return f"{get_record_prefix(context.job_id)}/{evidence.prefix}"


async def _wait_for_groups(context: NodeContext, prefix: str, timeout_seconds: float) -> None:
    groups = range(context.settings.parameters.group_count)
    delay, deadline = PollDelay(context), time.monotonic() + timeout_seconds
    while True:
        ended_groups = set(filter(context.has_evidence_ended, groups))  # Before the listing.
        keys = set(await run_in_thread(context.store.list_keys, prefix))
        missing_groups = {group for group in groups if f"{prefix}/{group}" not in keys}
        if not missing_groups:
            return
        if (lost_groups := missing_groups & ended_groups) or time.monotonic() > deadline:
            raise StoreError(f"the files of group {min(lost_groups or missing_groups)} are missing")
        await delay.sleep()


async def upload_evidence(
    context: NodeContext, settings: FileServerSettings, piece: FilePiece
) -> None:
    """Exchange the manifests with all groups, and upload this group's share of the files.

    Raises:
        StoreError: A request has failed, or a group has not taken part. The job must still end.
    """
    store, group, group_count = context.store, settings.group, settings.group_count
    consume = context.outbound.consume

    def read_tree() -> tuple[OutputTree, dict[str, bytes]]:
        if (manifests := read_manifests(store, f"{prefix}/manifests", group_count)) is None:
            raise StoreError(f"{prefix}/manifests was deleted from the store")
        tree = OutputTree(store, settings, manifests, {}, consume)
        return tree, read_receipts(store, context.job_id)

    prefix = await _read_prefix(context)
    await run_in_thread(upload_piece, store, piece, f"{prefix}/manifests", group, consume)
    await _wait_for_groups(context, f"{prefix}/manifests", UPLOAD_TIMEOUT_SECONDS)
    tree, versions = await run_in_thread(read_tree)
    upload, paths = EvidenceUpload(context), select_share(tree.files, group, group_count)
    files = {path: tree.files[path] for path in paths}
    files = {path: file for path, file in files.items() if not has_version(versions, path, file)}
    await gather_all(
        upload.put_file(path, functools.partial(tree.read_file, file), file.size)
        for path, file in files.items()
    )
    await upload.set_attributes({path: file.attributes for path, file in files.items()})
    # Otherwise nobody would report the share of a group that is lost after its manifest.
    await run_in_thread(store.put, f"{prefix}/uploaded/{group}", b"")
    await _wait_for_groups(context, f"{prefix}/uploaded", math.inf)
