"""Undoes an upgrade, once the earlier release has shown that it accepts the job."""

import subprocess
import tempfile
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from tideover.archive.migration.input_checks import InputCheck
from tideover.archive.migration.upgrade import find_source, get_released_job
from tideover.archive.released.checkpoint import ReleasedCheckpoint
from tideover.archive.released.jobs import is_released_checkpoint
from tideover.errors import ConfigurationError
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.protocol.records import JobDescription, Outcome, Record
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import REVERTED_PREFIX
from tideover.store.location import open_store
from tideover.store.log_checksums import has_checksum


def check_released_checkpoint(store: Store, job: JobDescription, check: InputCheck) -> None:
    """Raise `CorruptDataError` or `ChangedInputError` if a release could not load it."""
    log = CommitLog(store)
    if (tail := log.read_tail()) and (source := find_source(log, job, tail)):
        checkpoint = ReleasedCheckpoint(store, get_released_job(job, tail), source[0])
        map_in_threads(
            lambda rank: check.check_piece(checkpoint.read_without_state(rank)),
            range(checkpoint.rank_count),
        )


def check_release(
    job: JobDescription, name: str, create_commands: Callable[[str], Sequence[Sequence[str]]]
) -> None:
    """Run the earlier release on a finished job with the released description of `job`.

    It then checks its options, the format, the program and the libraries, and starts no rank.

    Args:
        create_commands: Returns the commands for a store's location.

    Raises:
        ConfigurationError: A command has failed.
    """
    with tempfile.TemporaryDirectory() as location:
        store, record = open_store(location, name, None), Record(index=0, kind="job")
        store.create_root()
        log = CommitLog(store)
        log.append(replace(record, job=get_released_job(job, record)))
        log.append(record.with_outcome(Outcome("finished")))
        for command in create_commands(location):
            try:
                result = subprocess.run(command, capture_output=True, text=True, errors="replace")
            except OSError as error:
                result = subprocess.CompletedProcess(command, 1, "", str(error))
            if result.returncode:
                raise ConfigurationError(
                    f"the earlier release cannot continue the job {name!r}; nothing was changed. "
                    f"It exited with code {result.returncode}: {result.stderr.strip()}"
                )


def revert_upgrade(store: Store) -> None:
    """Give an idle job its released description and checkpoint again. Later progress is dropped."""
    log = CommitLog(store)
    if (job := log.read_job()) is None or job.upgrade is None:
        return
    log.replace_job(replace(job, upgrade=replace(job.upgrade, index=-1)))
    _move_logs(store, job.job_id)
    while tail := log.read_tail():
        source = find_source(log, job, tail)
        commits = (source[0],) if source else ()
        if tail.commits == commits:
            log.replace_job(get_released_job(job, tail))
            return
        earlier = [item for item in tail.earlier if is_released_checkpoint(job, item.checkpoint_id)]
        earlier = [item for item in earlier if item.step < (source[0].step if source else 0)]
        record = tail.with_revocation() if tail.commits else tail.with_abandoned_flush()
        record = replace(record, commits=commits, earlier=tuple(earlier))
        log.append(replace(record, flush=None, output=None, identity=None))


def _move_logs(store: Store, job_id: str) -> None:
    """A release refuses later events and log batches. This version still reads the events."""

    def move_object(key: str) -> None:
        data = store.get(key)
        if data is not None and (key.endswith(".jsonl") or has_checksum(data)):
            store.put(REVERTED_PREFIX + key, data)
            store.delete(key)

    keys = [*store.list_keys("events"), *store.list_keys(f"rank-logs/{job_id}")]
    if (job := CommitLog(store).read_job()) and job.upgrade:  # Else they are the release's.
        map_in_threads(move_object, keys)
