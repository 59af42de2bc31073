"""The rank's side of `filesystem/writer_records.py`, which finds shared scratch files."""

import enum
import os
import sys
from typing import Any

from tideover.filesystem.call_control import PHASE_ATTRIBUTE, WRITTEN_PATH_ATTRIBUTE
from tideover.filesystem.settings import OUTPUT_DIRECTORY
from tideover.job.handle import Job


class WriterPhase(enum.IntEnum):
    UNCHECKED = 0
    SET_UP = 1
    FIRST_STEPS = 2  # Those before the load of a released checkpoint, or all without one.
    LATER_STEPS = 3


class OutputWriters:
    """Create it before the program's first line."""

    def __init__(self, rank: int) -> None:
        self._rank, self._session_id, run_steps = rank, os.getsid(0), Job.run

        def run(*arguments: Any, **keywords: Any) -> None:
            self.set_phase(WriterPhase.FIRST_STEPS)
            try:
                run_steps(*arguments, **keywords)
            finally:
                self.set_phase(WriterPhase.UNCHECKED)

        Job.run = run  # type: ignore[method-assign]
        self.set_phase(WriterPhase.SET_UP)
        sys.addaudithook(_report_exclusive_open)

    def set_phase(self, phase: WriterPhase) -> None:
        value = b"%d %d %d" % (self._session_id, self._rank, phase)
        os.setxattr(OUTPUT_DIRECTORY, PHASE_ATTRIBUTE, value)


def _report_exclusive_open(event: str, arguments: tuple[Any, ...]) -> None:
    """If another rank has created the file, the kernel fails such an open after a mere lookup."""
    if event == "open" and arguments[2] & os.O_EXCL and not isinstance(arguments[0], int):
        path = os.path.abspath(os.fsdecode(arguments[0]))
        if path.startswith(f"{OUTPUT_DIRECTORY}/"):
            os.setxattr(OUTPUT_DIRECTORY, WRITTEN_PATH_ATTRIBUTE, os.fsencode(path))
