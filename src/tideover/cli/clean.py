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
from tideover.errors import ConfigurationError, CorruptDataError
from tideover.support import units

if TYPE_CHECKING:
    from tideover.admin.client import JobClient
    from tideover.protocol.records import Record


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
    from tideover.store.deletions import delete_job_objects
    from tideover.store.rank_logs import list_expired_directories
    from tideover.store.retention import list_obsolete_directories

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
    is_sandboxed = SANDBOX_KEY in client.job.identity
    needed_digests: set[str] | None = set()
    if "chunks" in directories and tail.newest_commit and not deletes_final_state:
        if is_sandboxed:
            needed_digests = _find_needed_chunks(store, job_name, token_file, tail)
        else:
            # An earlier clean-up has deleted the chunks, then the claims, and then the receipts.
            has_receipts = "claims" in directories
            needed_digests = _find_released_chunks(client, tail) if has_receipts else None
        if needed_digests is None or needed_digests:
            directories.remove("chunks")
    if is_sandboxed and not deletes_final_state:  # The kept checkpoints refer to the input records.
        directories = [name for name in directories if name != "claims"]
    if is_sandboxed and "claims" in directories and not is_dry_run:
        _save_input_digests(client, tail)
    chunk_count = _delete_chunks(client, needed_digests, is_dry_run) if needed_digests else 0
    if chunk_count:
        print(f"{verb} {chunk_count} of {job_name}/chunks/, which no kept checkpoint needs")
    for directory in directories:
        if not is_dry_run:
            delete_job_objects(client.store, job_id, [f"{directory}/"])
        print(f"{verb} {job_name}/{directory}/")
    if tail.outcome and incomplete_writes:
        if not is_dry_run:
            client.store.delete_incomplete_writes(incomplete_writes)
        print(f"{verb} {len(incomplete_writes)} incomplete uploads")
    if not is_dry_run:
        client.store.delete_old_versions("")
    if tail.kind != "finish":
        print(f"the job {job_name!r} is running or can be resumed, so its state is kept")
    elif not (directories or chunk_count or incomplete_writes):
        print("nothing to delete")


def _save_input_digests(client: "JobClient", tail: "Record") -> None:
    """A later start of the finished job compares its inputs with these."""
    from tideover.agent.stdin import save_stdin_digest
    from tideover.filesystem.inputs.changes import save_used_inputs
    from tideover.store.base import StoreFullError

    try:
        save_stdin_digest(client.store, client.job)
        if tail.output:
            save_used_inputs(client.store, client.job, tail.output.checkpoint_id)
    except (CorruptDataError, StoreFullError) as error:
        print(f"a later start cannot compare the job's inputs: {error}")


def _find_needed_chunks(
    location: str, job_name: str, token_file: Path | None, tail: "Record"
) -> set[str] | None:
    """Return the digests of the chunks that must stay, or None if they are unknown."""
    from tideover.archive.needed_chunks import find_needed_chunks
    from tideover.archive.reader import StoredJob
    from tideover.store.retention import list_final_checkpoints
    from tideover.support.job_token import load_token

    job = StoredJob(location, job_name, load_token(token_file))
    output_id = tail.output.checkpoint_id if tail.output else "none"
    try:
        return find_needed_chunks(job, list_final_checkpoints(tail), output_id)
    except (ConfigurationError, CorruptDataError) as error:
        print(f"kept all of {job_name}/chunks/: {error}")
        return None


def _find_released_chunks(client: "JobClient", tail: "Record") -> set[str]:
    from tideover.archive.released.needed_chunks import find_needed_chunks
    from tideover.store.retention import list_final_checkpoints

    kept_ids = list_final_checkpoints(tail)
    return set().union(*(find_needed_chunks(client.store, client.job, item) for item in kept_ids))


def _delete_chunks(client: "JobClient", needed_digests: set[str], is_dry_run: bool) -> int:
    """Return the number of chunks that do not stay."""
    from tideover.store.deletions import delete_job_objects

    keys = set(client.store.list_keys("chunks")) - {f"chunks/{item}" for item in needed_digests}
    if not is_dry_run:
        delete_job_objects(client.store, client.job.job_id, sorted(keys))
    return len(keys)


def _delete_job(location: str, job_name: str, token_file: Path | None, *, is_dry_run: bool) -> None:
    from tideover.admin.liveness import is_job_running
    from tideover.launcher.deletion import check_no_nested_job, discard_job, get_deletion_silence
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
        if is_dry_run:
            check_no_nested_job(store)
        else:
            discard_job(store, log, lock)
