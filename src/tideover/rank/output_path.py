"""Keeps the path of an output directory out of everything that outlives the rank's process.

The path differs in every process of a rank. One that came back from a checkpoint or a bootstrap log
would send files to a directory that nobody publishes.
"""

import re

from tideover.errors import ProgramError


def get_directory_name(job_id: str, rank: int) -> str:
    """Return the last component of a rank's output directory."""
    return f"{_get_marker(job_id)}{rank}"


def reject_output_path(data: bytes | bytearray | memoryview, job_id: str, holder: str) -> None:
    """Raise `ProgramError` if `data` names the output directory of any rank."""
    if re.search(re.escape(_get_marker(job_id).encode()), data):  # Does not copy a view.
        raise ProgramError(
            f"{holder} holds a path below job.output_directory, which differs between ranks and "
            "changes when a rank moves; use a pathlib.Path, or a string that is relative to "
            "job.output_directory"
        )


def _get_marker(job_id: str) -> str:
    return f"output-{job_id[:12]}-"
