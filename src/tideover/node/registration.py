"""Creates a job in the store, or checks that a program may resume it."""

import secrets
from collections.abc import Sequence
from pathlib import Path

from tideover.errors import ConfigurationError, CorruptDataError
from tideover.node.program import Program, compute_identity, describe_differences
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import FORMAT_VERSION, JobDescription, Record
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog


def register_job(
    store: Store, program: Program, input_files: Sequence[str], parameters: Parameters
) -> JobDescription:
    """Create record 0 if it is absent, and return the job's description.

    Raises:
        ConfigurationError: The job has another program or rank layout, or its prefix holds files
            that are not a job's.
    """
    proposed = JobDescription(
        format_version=FORMAT_VERSION,
        job_id=secrets.token_hex(16),
        group_count=parameters.group_count,
        group_size=parameters.group_size,
        identity=compute_identity(program, [Path(path) for path in input_files]),
    )
    log = CommitLog(store)
    job = log.read_job()
    if job is None:
        check_prefix(store)
        job = log.append(Record(index=0, kind="job", job=proposed)).job
    if job is None:
        raise CorruptDataError("record 0 of the commit log does not describe a job")
    differences = describe_differences(job.identity, proposed.identity)
    if job.group_count != proposed.group_count:
        differences.append(f"--nodes was {job.group_count} and is now {proposed.group_count}")
    if job.group_size != proposed.group_size:
        differences.append(
            f"--ranks-per-node was {job.group_size} and is now {proposed.group_size}"
        )
    if differences:
        raise ConfigurationError(
            "the job in the store was started with a different program or rank layout:\n"
            + "".join(f"  {difference}\n" for difference in differences)
            + "Undo the change to resume it, choose another --job, or discard its state with "
            "--fresh."
        )
    return job


def check_prefix(store: Store) -> None:
    """Refuse a prefix that holds other files, since discarding the job would delete them."""
    log = CommitLog(store)
    if log.read_job():
        return
    keys = store.list_keys("")
    # Record 0 is a job's first object, so a concurrent start is visible on the second read.
    if keys and not log.read_job():
        raise ConfigurationError(
            f"the job's directory in the store is not a tideover job, but holds other files such "
            f"as {keys[0]!r}; nothing was changed. Choose another --store or --job."
        )
