"""The words in shared memory through which an agent and its ranks agree on a step.

A rank writes its step, fences and reads the limit. The agent writes the limit, fences and reads the
steps. So either the rank sees the limit, or the agent sees that the rank may have passed it.
"""

import mmap
import os

from tideover.system_calls import create_memory_file
from tideover.transport.messages import SETUP_STEP

NO_LIMIT = 1 << 62

# Indices in one rank's words. Each rank has its own cache lines; the limit has line 0.
STEP = 0

# The longest step is forgotten if no similar one has followed for this long.
LONG_STEP_MEMORY_NANOSECONDS = 6 * 3600 * 10**9

_WORDS_PER_LINE = 32
LIMIT_OFFSET = 0


class SharedWords:
    """One group's words.

    Attributes:
        limit: One word. A rank does not start this step, or a later one, without the agent's say.
        ranks: The words of each rank of the group.
    """

    def __init__(self, descriptor: int, group_size: int) -> None:
        words = memoryview(mmap.mmap(descriptor, _get_byte_count(group_size))).cast("q")
        self.limit = words[:1]
        self.ranks = [
            words[line * _WORDS_PER_LINE : (line + 1) * _WORDS_PER_LINE]
            for line in range(1, group_size + 1)
        ]


def create_shared_words(group_size: int) -> tuple[SharedWords, int]:
    """Return new words and the descriptor that maps them, which the caller closes."""
    descriptor = create_memory_file("tideover-words")
    os.ftruncate(descriptor, _get_byte_count(group_size))
    words = SharedWords(descriptor, group_size)
    words.limit[0] = NO_LIMIT
    for rank_words in words.ranks:
        rank_words[STEP] = SETUP_STEP
    return words, descriptor


def get_step_offset(index: int) -> int:
    """Return the position in bytes of the step of the group's rank `index`."""
    return 8 * (_WORDS_PER_LINE * (index + 1) + STEP)


def _get_byte_count(group_size: int) -> int:
    return 8 * _WORDS_PER_LINE * (group_size + 1)
