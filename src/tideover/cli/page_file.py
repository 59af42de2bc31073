"""The `--output` file of the commands that write an HTML page."""

import contextlib
import os
from pathlib import Path

from tideover.errors import ConfigurationError


def check_page_file(path: Path, kind: str) -> None:
    """Raise unless `path` is new, empty or a page of this `kind`."""
    from tideover.analysis.pages import format_signature

    signature = format_signature(kind)
    if not os.path.isdir(path.parent):
        raise ConfigurationError(f"--output {path}: the directory {path.parent} does not exist")
    if not os.path.exists(path):
        return
    if path.is_file():
        with contextlib.suppress(OSError), path.open("rb") as file:
            if file.read(len(signature)) in (b"", signature.encode()):
                return
    raise ConfigurationError(
        f"--output {path} exists and is not a tideover {kind}; delete it or name another file"
    )


def write_page_file(path: Path, page: str) -> None:
    """Replace the file's contents."""
    try:
        path.write_text(page, encoding="utf-8", errors="backslashreplace")
    except OSError as error:
        raise ConfigurationError(f"cannot write --output {path}: {error.strerror}") from error
