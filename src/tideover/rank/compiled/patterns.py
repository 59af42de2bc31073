"""File patterns and hook arguments, which may contain `{step}` and `{rank}`."""

import fnmatch
import re
from collections.abc import Collection, Sequence

_PLACEHOLDER = re.compile(r"\{(step|rank)(?::0([0-9]{1,2})d?)?\}")


def fill_placeholders(template: str, step: int, rank: int) -> str:
    """`{step:010}` pads with zeros. All other braces stay, so `awk` and `sed` scripts work."""
    values = {"step": step, "rank": rank}
    return _PLACEHOLDER.sub(lambda match: str(values[match[1]]).zfill(int(match[2] or 0)), template)


def match_paths(paths: Collection[str], templates: Sequence[str], step: int, rank: int) -> set[str]:
    """Return the matching `paths`. A pattern that matches a directory covers the files below it."""
    patterns = [fill_placeholders(template, step, rank) for template in templates]
    return {
        path
        for pattern in patterns
        for suffix in ("", "/*")
        for path in fnmatch.filter(paths, pattern + suffix)
    }
