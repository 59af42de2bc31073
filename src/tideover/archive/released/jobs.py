"""Tells the jobs and the checkpoints of formats 1 and 2 from those of the current format."""

import re

from tideover.protocol.identifiers import parse_epoch
from tideover.protocol.records import (
    EXECUTABLE_KEY,
    IMAGE_KEY,
    SANDBOX_KEY,
    JobDescription,
    Record,
    UpgradeKind,
)

# The forms in which the releases report a program's own exit, crash or exception.
_PROGRAM_EXIT = re.compile(r"called sys\.exit\(|exited with code|was killed by signal")
_TRACEBACK, _RUNTIME_EXCEPTION = "Traceback (most recent call last):", "\ntideover."


def is_released_job(job: JobDescription) -> bool:
    """Return whether an earlier release has created `job`, and no upgrade has replaced its record.

    `format_version` does not decide this, since the commit that `migrate` runs writes 3 there.
    """
    return SANDBOX_KEY not in job.identity


def is_released_checkpoint(job: JobDescription, checkpoint_id: str) -> bool:
    """Return whether the checkpoint has the pieces of format 1 or 2."""
    if job.upgrade is None:
        return is_released_job(job)
    source = job.upgrade.source
    return source is not None and parse_epoch(checkpoint_id) <= parse_epoch(source.checkpoint_id)


def get_released_identity(job: JobDescription) -> dict[str, str]:
    """Return the identity that belongs to the job's released checkpoints."""
    return job.upgrade.identity if job.upgrade else job.identity


def get_released_kind(identity: dict[str, str]) -> UpgradeKind:
    """Return how the released job with `identity` was protected."""
    if EXECUTABLE_KEY not in identity:
        return "python"
    return "images" if IMAGE_KEY in identity else "restart_files"


def uses_markers(identity: dict[str, str]) -> bool:
    """Return whether the released job with `identity` had `--restart-marker`."""
    return identity.get("--restart-marker") == "set"


def find_runtime_failure(tail: Record) -> str | None:
    """Return the last line of a released job's failure, unless it is the program's own.

    Any other may be the verdict of a check, which the record does not tell from an outage.
    """
    failure = tail.outcome if tail.outcome and tail.outcome.state == "failed" else tail.failure
    if failure is None:
        return None
    lines = failure.message.strip().splitlines() or ["no message"]
    is_exception = _TRACEBACK in failure.message and _RUNTIME_EXCEPTION not in failure.message
    return None if is_exception or _PROGRAM_EXIT.search(lines[0]) else lines[-1]
