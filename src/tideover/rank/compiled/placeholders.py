"""Substitutes `{step}` and `{rank}` in restart patterns and in the hook's arguments."""

import re

_PLACEHOLDER = re.compile(r"\{(step|rank)(?::0([0-9]{1,2})d?)?\}")


def fill_placeholders(template: str, step: int, rank: int) -> str:
    """`{step:010}` pads with zeros. All other braces stay, so `awk` and `sed` scripts work."""
    values = {"step": step, "rank": rank}
    return _PLACEHOLDER.sub(lambda match: str(values[match[1]]).zfill(int(match[2] or 0)), template)
