"""Saves the files of a failed run that `output/` does not have in that version."""

import functools
import time

from tideover.agent.context import NodeContext
from tideover.agent.evidence import RETRY_TIMEOUTS, EvidenceUpload
from tideover.agent.files.store_requests import PollDelay
from tideover.errors import StoreError
from tideover.filesystem.content.piece import FilePiece
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.publication.manifests import has_all_groups, read_manifests, upload_piece
from tideover.filesystem.publication.output_tree import OutputTree
from tideover.filesystem.publication.publishers import select_share
from tideover.filesystem.publication.receipts import read_receipts
from tideover.filesystem.settings import FileServerSettings
from tideover.store.evidence import EvidenceStore
from tideover.support.tasks import gather_all, run_in_thread

# For another group's upload of its piece, once that has started.
UPLOAD_TIMEOUT_SECONDS = 600.0


async def upload_evidence(
    context: NodeContext, settings: FileServerSettings, piece: FilePiece
) -> None:
    """Exchange the manifests with all groups, and upload this group's share of the files.

    Raises:
        StoreError: A request has failed, or a group has not taken part. The job must still end.
    """
    store, group, group_count = context.store, settings.group, settings.group_count
    consume = context.outbound.consume

    async def wait_for_groups(prefix: str, timeout_seconds: float) -> None:
        delay, deadline = PollDelay(context), time.monotonic() + timeout_seconds
        while not await run_in_thread(has_all_groups, store, prefix, group_count):
            if time.monotonic() > deadline:
                raise StoreError("the files of another node are missing")
            await delay.sleep()

    def read_tree() -> tuple[OutputTree, dict[str, bytes]]:
        if (manifests := read_manifests(store, f"{prefix}/manifests", group_count)) is None:
            raise StoreError(f"{prefix}/manifests was deleted from the store")
        tree = OutputTree(store, settings, manifests, {}, consume)
        return tree, read_receipts(store, context.job_id)

    evidence = await run_in_thread(EvidenceStore, store)
    prefix = f"{get_record_prefix(context.job_id)}/{evidence.prefix}"
    await run_in_thread(store.put, f"{prefix}/started/{group}", b"")
    timeout_seconds = RETRY_TIMEOUTS * context.settings.parameters.failure_timeout_seconds
    await wait_for_groups(f"{prefix}/started", timeout_seconds)
    await run_in_thread(upload_piece, store, piece, f"{prefix}/manifests", group, consume)
    await wait_for_groups(f"{prefix}/manifests", UPLOAD_TIMEOUT_SECONDS)
    tree, versions = await run_in_thread(read_tree)
    upload, paths = EvidenceUpload(context), select_share(tree.files, group, group_count)
    await gather_all(
        upload.put_file(path, functools.partial(tree.read_file, file), file.size)
        for path, file in tree.files.items()
        if path in paths and versions.get(path) != file.version
    )
