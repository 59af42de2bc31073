"""The file that `--summary` names."""

import os
from pathlib import Path

import msgspec

from tideover.analysis.summary import Summary
from tideover.errors import ConfigurationError


def check_summary_file(path: Path | None) -> None:
    """Fail now, not after the job, if `path` cannot be written. The file is not touched."""
    if path is None:
        return
    if path.is_dir():
        raise ConfigurationError(f"--summary {path} is a directory; expected a file")
    if not path.parent.is_dir():
        raise ConfigurationError(f"--summary {path}: the directory {path.parent} does not exist")
    if not os.access(path if path.exists() else path.parent, os.W_OK):
        raise ConfigurationError(f"--summary {path} is not writable")


def write_summary_file(path: Path, summary: Summary) -> None:
    """Write `summary` as indented JSON."""
    try:
        path.write_bytes(msgspec.json.format(msgspec.json.encode(summary)) + b"\n")
    except OSError as error:
        raise ConfigurationError(f"cannot write --summary {path}: {error.strerror}") from error
