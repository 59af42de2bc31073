"""Replaces the links that lead out of an output directory by copies, since a store has no links."""

import os
import shutil
import stat
from pathlib import Path

from tideover.console import print_message
from tideover.output.scanner import list_tree

# A larger target is usually an input that was linked to avoid a copy.
MAX_COPIED_BYTES = 64 << 20


def copy_outside_targets(root: Path) -> None:
    """Call after the rank's exit. Name each link whose target is not copied."""
    for path, status in list_tree(root).items():
        if not stat.S_ISLNK(status.st_mode):
            continue
        link, target = root / path, Path(os.path.realpath(root / path))
        if target.is_relative_to(root.resolve()):
            continue
        is_readable = os.path.isfile(target) and os.access(target, os.R_OK)
        if is_readable and target.stat().st_size <= MAX_COPIED_BYTES:
            link.unlink()
            shutil.copyfile(target, link)
        else:
            print_message(f"warning: the output omits {path!r}, which is a link to {str(target)!r}")
