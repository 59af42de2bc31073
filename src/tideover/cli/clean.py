"""`tideover clean`."""

import math
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli.job_lookup import create_missing_job_error, find_only_job, open_job
from tideover.cli.options import (
    DEFAULT_STORE,
    StoredJobOption,
    StoreOption,
    TokenFileOption,
    create_option,
)
from tideover.errors import ConfigurationError
from tideover.support import units

if TYPE_CHECKING:
    from tideover.admin.client import JobClient


def clean_job(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    deletes_final_state: Annotated[
        bool, typer.Option("--final-state", help="Also delete all checkpoints of a finished job.")
    ] = False,
    logs_older_than: Annotated[
        float | None,
        create_option(
            "DURATION", units.parse_duration, "Also delete the ranks' logs of at least this age."
        ),
    ] = None,
    deletes_job: Annotated[
        bool,
        typer.Option("--delete-job", help="Delete the whole job, with its output and its state."),
    ] = False,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="List what would be deleted.")
    ] = False,
    token_file: TokenFileOption = None,
) -> None:
    """Delete what a finished job no longer needs. Its output, final state and logs stay."""
    from tideover.protocol.records import SANDBOX_KEY
    from tideover.store.rank_logs import list_expired_directories
    from tideover.store.retention import list_final_checkpoints, list_obsolete_directories

    verb = "would delete" if is_dry_run else "deleted"
    if deletes_job:
        job_name = find_only_job(store) if job is None else job
        _delete_job(store, job_name, token_file, is_dry_run=is_dry_run)
        print(f"{verb} the job {job_name!r}, with its output")
        return
    job_name, client = open_job(store, job, token_file)
    # A write that is listed before the log shows an outcome belongs to a run that has ended.
    incomplete_writes = client.store.list_incomplete_writes()
    tail, job_id = client.read_tail(), client.job.job_id
    if deletes_final_state and tail.kind != "finish":
        raise ConfigurationError(
            f"--final-state needs a finished job, but {job_name!r} is running or can be resumed; "
            "nothing was changed. --delete-job deletes a job that is not running."
        )
    directories = list_obsolete_directories(
        client.store, job_id, tail, keeps_final_state=not deletes_final_state
    )
    if logs_older_than is not None:
        end_time = time.time() - logs_older_than if logs_older_than else math.inf
        directories += list_expired_directories(client.store, job_id, end_time)
    if SANDBOX_KEY in client.job.identity and not deletes_final_state:
        # The final checkpoint's files refer to these.
        directories = [name for name in directories if name not in ("chunks", "claims")]
    elif "chunks" in directories and tail.newest_commit and not deletes_final_state:
        kept_ids = list_final_checkpoints(tail)
        # Receipts are deleted after the claims, and both after the chunks of an earlier clean-up.
        if "claims" not in directories:
            directories.remove("chunks")
        elif count := _delete_unneeded_chunks(client, kept_ids, is_dry_run=is_dry_run):
            directories.remove("chunks")
            print(f"{verb} {job_name}/chunks/, except {count} that --restart-from needs")
    for directory in directories:
        if not is_dry_run:
            client.store.delete_prefix(directory)
        print(f"{verb} {job_name}/{directory}/")
    if tail.outcome and incomplete_writes:
        if not is_dry_run:
            client.store.delete_incomplete_writes(incomplete_writes)
        print(f"{verb} {len(incomplete_writes)} incomplete uploads")
    if not is_dry_run:
        client.store.delete_old_versions("")
    if tail.kind != "finish":
        print(f"the job {job_name!r} is running or can be resumed, so its state is kept")
    elif not directories and not incomplete_writes:
        print("nothing to delete")


def _delete_unneeded_chunks(client: "JobClient", kept_ids: list[str], *, is_dry_run: bool) -> int:
    """Return the number of chunks that stay. If none does, the caller deletes them all at once."""
    from tideover.archive.released.needed_chunks import find_needed_chunks
    from tideover.filesystem.publication.manifests import map_in_threads

    keys = set(client.store.list_keys("chunks"))
    digests = set().union(
        *(find_needed_chunks(client.store, client.job, item) for item in kept_ids)
    )
    needed_keys = {f"chunks/{digest}" for digest in digests}
    if needed_keys and not is_dry_run:
        map_in_threads(client.store.delete, keys - needed_keys)
    return len(needed_keys)


def _delete_job(location: str, job_name: str, token_file: Path | None, *, is_dry_run: bool) -> None:
    from tideover.admin.liveness import is_job_running
    from tideover.launcher.deletion import discard_job, get_deletion_silence
    from tideover.launcher.job_lock import lock_job
    from tideover.store.commit_log import CommitLog
    from tideover.store.location import open_store
    from tideover.support.job_token import load_token

    token = load_token(token_file)
    store = open_store(location, job_name, token, has_long_timeouts=True)
    log = CommitLog(store, accepts_deleted=True)
    if (job := log.read_job()) is None:
        raise create_missing_job_error(location, job_name)
    with lock_job(location, job_name) as lock:
        if not job.is_deleted and is_job_running(store, token, get_deletion_silence(store, lock)):
            raise ConfigurationError(
                f"the job {job_name!r} is running; nothing was changed. Run `tideover stop` first."
            )
        if not is_dry_run:
            discard_job(store, log, lock)
