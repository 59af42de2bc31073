"""Recognises a text file that a restart changes only in its start-up messages and its timers.

Two trials show a timer only if it is fine enough to differ between them.
"""

import re
import time
from pathlib import Path

MAX_LOG_BYTES = 2 << 20
_LOG_NAME = re.compile(r"(?<![a-z])(log|std(out|err))|log(?![a-z])", re.IGNORECASE)
_START_WORD = re.compile(rb"start|resum|continu|launch|initiali|checkpoint", re.IGNORECASE)
_START_STEP = re.compile(rb"(start|resum)(ed|ing) (at|from) step [0-9]+$", re.IGNORECASE)
_NUMBER = re.compile(rb" ?[-+]?(0x[0-9a-f.]+|\.?[0-9][0-9.]*)([edp][-+]?[0-9]+)?", re.IGNORECASE)
_PRECISE_NUMBER = re.compile(rb"[0-9]*\.[0-9]{4,}[1-9][0-9]*")
_TIMER = re.compile(
    rb"\b(elapsed|wall.?(clock|time)|cpu|took|timer|timing|run.?time)"
    rb"([][ _:=()]|time|seconds|secs?|m?s|so far|used|was|is)*+"
    rb"[0-9.][0-9.:]*+( ?(h|min|m) ?[0-9.]+)*+"
    rb"(?! ?(years?|months?|days?|hours?|steps|iterations)\b)"
    rb"|\b(wall.?(clock.?)?|cpu.?)time[ :=]*[0-9.]+|\belapsed time of [a-z ]{1,30}: ?[0-9.]+ ?s\b"
    rb"|\bwall[ :=]*[0-9.]+ ?s\b"
    rb"|(?<![0-9.])[0-9.]++ ?(m?s|sec[a-z]*|min[a-z]*) elapsed(?![a-z :=]*[0-9])",
    re.IGNORECASE,
)
# Models also give their simulated time these labels.
_AMBIGUOUS_TIMER = re.compile(
    rb"(?!.*(?:wall|cpu))[^0-9]*(?<!\.)([0-9]+)(?:\.[0-9]*)?[^0-9]*", re.IGNORECASE
)
# A model may round a timer, and read it late.
_TIMER_TOLERANCE_SECONDS = 10


def has_equal_records(
    job_path: Path, trial_path: Path, start_time: float, launch_time: float | None = None
) -> bool:
    """Return whether all results in the two files are equal.

    `start_time` is the `time.time()` at which the compared interval began, and `launch_time` that
    of the job's process, if it is earlier.
    """
    try:
        texts = _read_differing_ends(job_path, trial_path)
    except OSError:
        return False
    if any(b"\0" in text or len(text) > MAX_LOG_BYTES for text in texts):
        return False
    if _has_impossible_timer(*texts, time.time() - (launch_time or start_time)):
        return False
    job_lines, trial_lines = (_list_records(text, start_time) for text in texts)
    added_count = len(trial_lines) - len(job_lines)
    if added_count <= 0:
        return job_lines == trial_lines
    indices = (index for index, line in enumerate(job_lines) if line != trial_lines[index])
    index = next(indices, len(job_lines))
    later_lines, added_lines = job_lines[index:], trial_lines[index : index + added_count]
    job_count, trial_count = (len(_START_WORD.findall(text)) for text in texts)
    return (
        later_lines == trial_lines[index + added_count :]
        and (trial_count > job_count or _LOG_NAME.search(job_path.name) is not None)
        # A line in the format of the later ones is a repeated record.
        and _list_formats(added_lines).isdisjoint(_list_formats(later_lines))
    )


def has_changed_result(job_path: Path, trial_path: Path) -> bool:
    """Return whether the trial's text lacks a number of the job's with five or more decimals."""
    try:
        texts = _read_differing_ends(job_path, trial_path)
    except OSError:
        return False
    job_numbers, trial_numbers = (
        set(_PRECISE_NUMBER.findall(_remove_timers(text))) for text in texts
    )
    return all(len(text) <= MAX_LOG_BYTES for text in texts) and not job_numbers <= trial_numbers


def _read_differing_ends(first_path: Path, second_path: Path) -> tuple[bytes, bytes]:
    """Skip the equal lines at the start, since a log can be large after days."""
    with first_path.open("rb") as first, second_path.open("rb") as second:
        while True:
            lines = first.readline(MAX_LOG_BYTES), second.readline(MAX_LOG_BYTES)
            if lines[0] != lines[1] or not lines[0] or b"\0" in lines[0]:
                return lines[0] + first.read(MAX_LOG_BYTES), lines[1] + second.read(MAX_LOG_BYTES)


def _has_impossible_timer(job_text: bytes, trial_text: bytes, age_seconds: float) -> bool:
    """A timer differs by at most the process's age. An integer without a unit may count ms."""
    timers = (reversed(list(_TIMER.finditer(text))) for text in (job_text, trial_text))
    for job_timer, trial_timer in zip(*timers, strict=False):
        first, second = (_AMBIGUOUS_TIMER.fullmatch(item[0]) for item in (job_timer, trial_timer))
        context = job_text[job_timer.start() : job_timer.end() + len(" seconds")].partition(b"\n")[
            0
        ]
        if first and second:
            units_per_second = (
                1 if re.search(rb"(?<![a-z])s(ec|\b)|[0-9]\.[0-9]++(?! ?ms)", context) else 1000
            )
            limit = (age_seconds + _TIMER_TOLERANCE_SECONDS) * units_per_second
            if abs(int(first[1]) - int(second[1])) > limit:
                return True
    return False


def _remove_timers(text: bytes) -> bytes:
    """A number's padding depends on its value."""
    return _TIMER.sub(b"", re.sub(rb"[ \t]+", b" ", text))


def _list_records(text: bytes, start_time: float) -> list[bytes]:
    minutes = range(int(start_time) // 60, int(time.time()) // 60 + 1)
    times = {
        time.strftime("%H:%M", convert(60 * minute)).encode()
        for minute in minutes
        for convert in (time.localtime, time.gmtime)
    }
    text = re.sub(rb"(%b)(:[0-9][0-9])?" % b"|".join(times), b"", _remove_timers(text))
    return [_START_STEP.sub(b"", line) for line in text.splitlines()]


def _list_formats(lines: list[bytes]) -> set[bytes]:
    return {_NUMBER.sub(b"0", line) for line in lines if _NUMBER.search(line)}
