"""Creates a job in the store, or checks that a program may resume it."""

import contextlib
import os
import re
import secrets
import shlex
import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from tideover.agent.files.software import ReadSurvey, check_software
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.cpu_features import (
    INSTRUCTION_SET_KEY,
    LEVEL_KEY,
    RECIPROCAL_KEY,
    VIRTUAL_KEY,
    remove_virtual_cpu,
)
from tideover.agent.startup.input_comparison import compare_identities, list_log_names
from tideover.agent.startup.preflight import check_address
from tideover.agent.startup.program import (
    POST_FILE_FORMAT_VERSION,
    POST_KEY,
    compute_identity,
    describe_differences,
)
from tideover.agent.startup.rank_environment import NATIVE_LEVEL
from tideover.errors import ConfigurationError, CorruptDataError, StoreError
from tideover.protocol.records import FORMAT_VERSION, SANDBOX_KEY, JobDescription, Record
from tideover.store.base import Store, refuse_rejected_requests
from tideover.store.commit_log import CommitLog
from tideover.store.heartbeats import STATUS_KEY, read_status
from tideover.store.keys import InvalidKeyError
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME
from tideover.store.rank_logs import RERUN_MARKER_PREFIX, Marker, RankLogWriter
from tideover.support.checks import Check
from tideover.support.comparison import compute_file_digest

# What an interrupted deletion leaves, or a node of the deleted job writes before it exits.
_LEFTOVER_KEY = re.compile(
    r"(checkpoints|chunks|claims|digests|events|launchers|log|options|provisioning|rank-logs"
    r"|receipts|runs|used-inputs)/([^/]+/)?[0-9a-f]{32}(/.+)?"
    r"|heartbeats/[^/]+-[0-9a-f]+|imports/[\w-]+/\w+"
    r"|reverted/(events|rank-logs)/.+"
)


def describe_job(settings: NodeSettings) -> JobDescription:
    """Return the description of a new job. This reads the program and every input file.

    Raises:
        ConfigurationError: A file is missing, or the node is unreachable at its own address.
    """
    check_address(settings)
    input_paths = [Path(path) for path in settings.input_files]
    return JobDescription(
        format_version=FORMAT_VERSION,
        initial_format_version=FORMAT_VERSION,
        job_id=secrets.token_hex(16),
        secret_seed=secrets.token_hex(32),
        group_count=settings.parameters.group_count,
        group_size=settings.parameters.group_size,
        missing_rank_count=settings.parameters.missing_rank_count,
        identity=compute_identity(settings.program, input_paths, settings.log_paths),
        log_names=list_log_names(settings),
        cpu_features=settings.cpu_features,
        has_piped_stdin=settings.program.stdin_path is None,
        stdin_digest=_hash_stdin(settings.program.stdin_path),
    )


def _hash_stdin(path: str | None) -> str | None:
    """Return None if the file has been removed since the launcher's start."""
    if path and not os.path.exists(path):
        return None
    return compute_file_digest(Path(path)) if path and os.path.isfile(path) else ""


@refuse_rejected_requests()
def register_job(
    store: Store,
    proposed: JobDescription,
    settings: NodeSettings | None = None,
    read_survey: ReadSurvey | None = None,
) -> JobDescription:
    """Create record 0 from `proposed` if it is absent, and return the job's description.

    A job from `--restart-from` that has ended before it saved a step takes the proposed program.
    Any job that has stopped or failed before all ranks had exited takes the proposed `--post`.
    With the node's `settings`, logs and the like in an `--input` directory may differ.

    Raises:
        ConfigurationError: The job has another origin, program, rank layout or CPU features,
            its prefix holds files that are not a job's, or the store cannot be used.
        StoreError: The store is unavailable for now.
    """
    log = CommitLog(store)
    job = log.read_job()
    if job is None:
        list_leftover_keys(store)
        check_output_directory(store)
        store.check_access()
        job = log.append(Record(index=0, kind="job", job=proposed)).job
    else:
        # A store that is merely full or slow must not keep a replacement from its takeover.
        with contextlib.suppress(StoreError), refuse_rejected_requests():
            store.check_access()
    if job is None:
        raise CorruptDataError("record 0 of the commit log does not describe a job")
    if proposed.origin not in (None, job.origin):
        raise ConfigurationError(
            "the job exists in the store, and was not started with this --restart-from; nothing "
            "was changed. Choose another --job, or discard its state with --fresh."
        )
    tail = log.read_tail() if job.origin or POST_KEY in job.identity else None
    identity = tail.identity if tail and tail.identity else job.identity
    is_correctable = proposed.origin is not None and tail is not None and is_unstarted(log, tail)
    is_correctable = is_correctable and _keeps_directories(identity, proposed.identity)
    job = replace(job, identity=identity)
    if tail and _has_correctable_post(job, tail) and POST_KEY in proposed.identity:
        job = replace(job, identity=identity | {POST_KEY: proposed.identity[POST_KEY]})
    if is_correctable:
        differences = []
    elif settings:
        differences = compare_identities(job, proposed.identity, settings)
    else:
        differences = describe_differences(job.identity, proposed.identity)
    check_equal_jobs(job, proposed, differences, is_extensible=lambda: _has_readable_commit(log))
    if settings and Check.SOFTWARE not in settings.ignored_checks and not settings.is_local_node:
        is_new = bool(tail and is_correctable)
        check_software(store, job.job_id, settings.hidden_paths, is_new, read_survey)
    if tail and is_correctable:  # A correction need not change the identity.
        logs = RankLogWriter(store, job.job_id)
        logs.add(Marker(time.time(), f"{RERUN_MARKER_PREFIX}{tail.index}"))
        logs.flush()
        job = replace(job, identity=proposed.identity)
    if tail and job.identity != identity:
        log.append(tail.with_identity(job.identity))
        # Another node's record may have taken the slot.
        return register_job(store, proposed, settings)
    return job


def _has_correctable_post(job: JobDescription, tail: Record) -> bool:
    is_resumable = tail.kind == "stop" and not (tail.output or tail.failure)
    has_post_file = job.initial_format_version >= POST_FILE_FORMAT_VERSION
    return is_resumable and has_post_file and POST_KEY in job.identity


def _keeps_directories(identity: dict[str, str], proposed: dict[str, str]) -> bool:
    """The imported files have their paths, so a correction may only add a separate directory."""
    old, new = (shlex.split(item.get(SANDBOX_KEY, "")) for item in (identity, proposed))
    added = [Path(path) for path in new if path not in old]
    return (
        old[:1] == new[:1]
        and set(old) <= set(new)
        and not any(
            path.is_relative_to(other) or other.is_relative_to(path)
            for path in added
            for other in map(Path, old)
        )
    )


def _has_readable_commit(log: CommitLog) -> bool:
    commits = tail.commits if (tail := log.read_tail()) else ()
    return any(item.level == "store" and (item.is_boundary or item.is_final) for item in commits)


def check_equal_jobs(
    job: JobDescription,
    proposed: JobDescription,
    differences: list[str],
    *,
    is_extensible: Callable[[], bool] = lambda: True,
) -> None:
    """Raise `ConfigurationError` for `differences` of the programs, or another layout or CPU."""
    if job.group_count != proposed.group_count:
        differences.append(f"--nodes was {job.group_count} and is now {proposed.group_count}")
    if job.group_size != proposed.group_size:
        differences.append(
            f"--ranks-per-node was {job.group_size} and is now {proposed.group_size}"
        )
    if job.missing_rank_count != proposed.missing_rank_count:
        differences.append(f"-n was {job.rank_count} and is now {proposed.rank_count}")
    if len({job.stdin_digest, proposed.stdin_digest} - {None}) > 1:
        differences.append("the file of the model's standard input (< FILE) differs")
    if differences:
        advice = "A new --job can continue from its checkpoint with --restart-from."
        raise ConfigurationError(
            "the job in the store was started with a different program or rank layout:\n"
            + "".join(f"  {difference}\n" for difference in differences)
            + "Undo the change to resume it, choose another --job, or discard its state with "
            + "--fresh."
            + f" {advice}" * is_extensible()
        )
    _check_cpu_features(job.cpu_features, proposed.cpu_features)


def is_unstarted(log: CommitLog, tail: Record) -> bool:
    """Return whether the job has stopped or failed with only its imported checkpoint."""
    if tail.kind != "stop" or tail.revoked or tail.output:
        return False
    imported = log.read(1)
    return imported is not None and imported.commits == tail.commits


def _check_cpu_features(expected: dict[str, str], actual: dict[str, str]) -> None:
    for name in {RECIPROCAL_KEY, INSTRUCTION_SET_KEY} - expected.keys():  # In earlier formats.
        actual = {key: value for key, value in actual.items() if key != name}
    if VIRTUAL_KEY in expected:
        actual = actual | {INSTRUCTION_SET_KEY: expected[INSTRUCTION_SET_KEY]}
    else:
        actual = remove_virtual_cpu(actual)
    differences = describe_differences(expected, actual)
    if not differences:
        return
    job_level = expected.get(LEVEL_KEY, NATIVE_LEVEL)
    advice = "Use a machine with the job's CPU type, system libraries and environment variables."
    if job_level != actual.get(LEVEL_KEY, NATIVE_LEVEL):
        advice = f"Pass the job's --cpu-level {job_level}."
    elif expected.get(RECIPROCAL_KEY) != actual.get(RECIPROCAL_KEY):
        advice = "Use a CPU of the job's vendor. No --cpu-level makes two vendors' results equal."
    elif expected.get(VIRTUAL_KEY) != actual.get(VIRTUAL_KEY):
        advice = "Use a machine whose /proc/cpuinfo has the flag cpuid_fault."
    elif expected.get(INSTRUCTION_SET_KEY) != actual.get(INSTRUCTION_SET_KEY):
        advice = (
            "Use a machine with the job's CPU type. A saved process keeps the code that its "
            "libraries have selected. Only a job that was started with --cpu-level, on a machine "
            "with the flag cpuid_fault, can mix CPU types."
        )
    raise ConfigurationError(
        "the job in the store was started with different CPU features, so this machine's results "
        "might not be bit-identical:\n"
        + "".join(f"  {difference}\n" for difference in differences)
        + advice
    )


def check_output_directory(store: Store) -> None:
    """Raise `ConfigurationError` if it is a link, whose files no job can replace or delete."""
    try:
        store.get_size(OUTPUT_DIRECTORY_NAME)
    except InvalidKeyError as error:
        raise ConfigurationError(f"{error}; nothing was changed. Remove the link.") from error


def list_leftover_keys(store: Store) -> list[str]:
    """Return what deleted jobs have left in a prefix that has no job.

    Raises:
        ConfigurationError: The prefix holds other files, which discarding a job would delete.
    """
    log = CommitLog(store, accepts_deleted=True)
    keys = [] if log.read_job() else store.list_keys("")
    other_keys = [
        key
        for key in keys
        if not (_LEFTOVER_KEY.fullmatch(key) or (key == STATUS_KEY and read_status(store)))
    ]
    # Record 0 is a job's first object, so a concurrent start is visible on the second read.
    if not keys or log.read_job():
        return []
    if other_keys:
        raise ConfigurationError(
            f"the job's directory in the store is not a tideover job, but holds other files such "
            f"as {other_keys[0]!r}; nothing was changed. Choose another --store or --job."
        )
    return keys
