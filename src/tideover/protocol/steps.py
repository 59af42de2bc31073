"""A rank's step word: its stage in the high bits, and its step in the others. It never falls.

A program's steps are its blocking collectives of all ranks, until it sets the word itself.
"""

from enum import IntEnum

STEP_BIT_COUNT = 48
# The word after a rank's step word has the job's number of steps, or 0 if that is unknown.
STEP_COUNT_INDEX = 1
# The next one counts the rank's communication calls. It is only shown, and is not saved.
CALL_COUNT_INDEX = 2
NO_LIMIT = 1 << 62


class Stage(IntEnum):
    """The numbers are stored. `tideover.init` enters `SETUP`, and `job.run` the later stages."""

    COLLECTIVES = 0
    SETUP = 1
    STEPS = 2
    RETURNED = 3


def encode_step(stage: Stage, step: int) -> int:
    """Return the word of a rank that has completed `step` steps."""
    return stage << STEP_BIT_COUNT | step


def get_step(word: int) -> int:
    """Return the number of completed steps."""
    return word & ((1 << STEP_BIT_COUNT) - 1)


def get_stage(word: int) -> Stage:
    """Return the stage of a rank's word."""
    return Stage(word >> STEP_BIT_COUNT)
