"""Compares a log's lines without what comes from the wall clock. A model's times do count."""

import re
import time

# A time of day with its date, a Unix time, a measured duration, a rate of steps.
_CLOCK_TEXT = re.compile(
    rb"((?:\d+[-/.]\w+[-/.]\d+[ T_,]+|(?:[A-Z][a-z]{2} +){1,2}\d+ )?\d+:\d\d:\d\d(?:[.,]\d+)?"
    rb"|\b[12]\d{9}\.\d+"
    rb"|\b(?i:took|wall(?:[ _-]?time)?|cpu(?:[ _]time)?)[ :=]+\d+\.\d+(?= ?(?:m?s|secs?|seconds)\b)"
    rb"|\b\d+\.\d+(?= ?(?:it|steps)/s\b))"
)
_SLACK_SECONDS = 2
_DAY_SECONDS = 86400

LinePattern = list[bytes | None]
"""The parts of a line. None stands for any clock text."""


def mask_clock_text(line: bytes, start_time: float) -> LinePattern:
    """Return the pattern of a `line` that was written since the Unix time `start_time`."""
    parts = enumerate(_CLOCK_TEXT.split(line))
    return [None if index % 2 and _is_current(part, start_time) else part for index, part in parts]


def match_line(pattern: LinePattern, line: bytes) -> bool:
    """Return whether `line` differs from `pattern` only in its masked parts."""
    parts = _CLOCK_TEXT.split(line)
    pairs = zip(pattern, parts, strict=True)
    return len(parts) == len(pattern) and all(expected in (None, part) for expected, part in pairs)


def _is_current(text: bytes, start_time: float) -> bool:
    start, end = start_time - _SLACK_SECONDS, time.time() + _SLACK_SECONDS
    if re.fullmatch(rb"\d{10}\.\d+", text):
        return start <= float(text) <= end
    if not (match := re.search(rb"(\d+):(\d\d):(\d\d)", text)):
        return True
    year = re.search(rb"\d{4}", text[: match.start()])
    if year and abs(int(year[0]) - time.gmtime(end).tm_year) > 1:
        return False
    seconds = 3600 * int(match[1]) + 60 * int(match[2]) + int(match[3])
    offsets = (0, time.localtime().tm_gmtoff)
    return any((seconds - offset - start) % _DAY_SECONDS <= end - start for offset in offsets)
