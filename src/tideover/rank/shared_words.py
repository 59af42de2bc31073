"""The words in shared memory through which an agent and its ranks agree on a step.

A rank writes its step, fences and reads the limit. The agent writes the limit, fences and reads the
steps. So either the rank sees the limit, or the agent sees that the rank may have passed it.
"""

import mmap
import os
import time

from tideover.system_calls import create_memory_file
from tideover.transport.messages import SETUP_STEP

NO_LIMIT = 1 << 62

# Indices in one rank's words. Each rank has its own cache lines; the limit has line 0.
STEP = 0
IS_WAITING = 1
IN_FLIGHT_BALANCE = 2
STEP_NANOSECONDS = 3
WAVE_COUNT = 4  # Written by the agent: the number of wave requests that it has sent.
LEAD_STEPS = 5  # The whole steps before a cut in which the rank should have its capture request.
LOG_BYTES = 6  # The size of the receive log of the first live step, or the one after a capture.
STEP_STRIDE = 7  # The steps between the last two boundaries of a compiled model.
TIMED_STEP = 8  # `STEP` as of `STEP_END_NANOSECONDS`, a monotonic time.
STEP_END_NANOSECONDS = 9
PROCESS_ID = 10
LONGEST_STEP_NANOSECONDS = 11
LONG_STEP_END_NANOSECONDS = 12  # When the last step of at least half that duration ended.
EXIT_BALANCE = 13  # The messages that the rank has sent, minus those that it has received.
HAS_EXIT_BALANCE = 14  # Stays 0 if the rank ends with `os._exit`.
STACK_DUMP_COUNT = 15  # One more than the dumps by `stack_dumps`, or 0 for a compiled model.
PAUSE_END_NANOSECONDS = 16  # Written by the agent: when it last lifted a limit with all ranks idle.

# The longest step is forgotten if no similar one has followed for this long.
LONG_STEP_MEMORY_NANOSECONDS = 6 * 3600 * 10**9

_WORDS_PER_LINE = 32
LIMIT_OFFSET = 0


class SharedWords:
    """One group's words.

    Attributes:
        limit: One word. A rank does not start this step, or a later one, without the agent's say.
        notice_time: One word. The monotonic time of the node's last notice in nanoseconds, or 0.
        ranks: The words of each rank of the group.
    """

    def __init__(self, descriptor: int, group_size: int) -> None:
        words = memoryview(mmap.mmap(descriptor, _get_byte_count(group_size))).cast("q")
        self.limit = words[:1]
        self.notice_time = words[1:2]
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


def record_step_time(words: memoryview, start_ns: int) -> None:
    """Add a step that began at the monotonic time `start_ns` to a rank's moving average."""
    words[STEP_END_NANOSECONDS] = end_ns = time.monotonic_ns()
    words[TIMED_STEP] = words[STEP]
    if start_ns < words[PAUSE_END_NANOSECONDS]:  # The step has waited for a paused rank.
        return
    mean, duration = words[STEP_NANOSECONDS], end_ns - start_ns
    words[STEP_NANOSECONDS] = mean + (duration - mean) // 8 if mean else duration
    is_outdated = end_ns - words[LONG_STEP_END_NANOSECONDS] > LONG_STEP_MEMORY_NANOSECONDS
    longest = 0 if is_outdated else words[LONGEST_STEP_NANOSECONDS]
    if mean and 2 * duration >= longest:  # The first step may include a compilation.
        words[LONGEST_STEP_NANOSECONDS] = max(longest, duration)
        words[LONG_STEP_END_NANOSECONDS] = end_ns


def _get_byte_count(group_size: int) -> int:
    return 8 * _WORDS_PER_LINE * (group_size + 1)
