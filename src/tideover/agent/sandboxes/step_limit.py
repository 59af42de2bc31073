"""The words in shared memory through which an agent stops its ranks at a step boundary.

A rank writes its step word, fences and reads the limit. The agent writes the limit, fences and
reads the steps. So either the rank sees the limit, or the agent sees that it may have passed it.
"""

import mmap
import os

from tideover.protocol.steps import (
    CALL_COUNT_INDEX,
    NO_LIMIT,
    STEP_COUNT_INDEX,
    Stage,
    encode_step,
    get_stage,
)
from tideover.support.libc import create_memory_file
from tideover.support.memory_order import fence_memory

LIMIT_OFFSET = 0
# Each rank has its own cache lines, after those of the limit.
_WORDS_PER_RANK = 32


def get_step_offset(index: int) -> int:
    """Return the position in bytes of the step word of the group's rank `index`."""
    return 8 * _WORDS_PER_RANK * (index + 1)


class StepLimit:
    """The lowest of three limits. A waiting rank sees a higher one only after the next `Proceed`.

    Attributes:
        descriptor: The memory file of the words.
        cut_limit: The step word of the running cut.
        gate_step: The step that the launcher lets no rank pass.
        may_return: Ranks do not wait at the end of `job.run`.
    """

    def __init__(self, rank_count: int) -> None:
        self.cut_limit, self.may_return = NO_LIMIT, False
        self.gate_step: int | None = None
        self.descriptor = create_memory_file("tideover-words")
        os.ftruncate(self.descriptor, get_step_offset(rank_count))
        self._words = memoryview(mmap.mmap(self.descriptor, 0)).cast("q")
        self.update()

    @property
    def word(self) -> int:
        """The limit that the ranks see."""
        return self._words[0]

    def get_steps(self) -> list[int]:
        """Return the step word of each rank."""
        return self._words[_WORDS_PER_RANK::_WORDS_PER_RANK].tolist()

    def get_step_count(self) -> int | None:
        """Return the number of steps that the first rank has announced."""
        return self._words[_WORDS_PER_RANK + STEP_COUNT_INDEX] or None

    def count_calls(self) -> int:
        """Return how many communication calls the ranks have started since `clear_steps`."""
        return sum(self._words[_WORDS_PER_RANK + CALL_COUNT_INDEX :: _WORDS_PER_RANK])

    def clear_steps(self) -> None:
        """Forget the words of an incarnation that has ended."""
        for index in range(_WORDS_PER_RANK, len(self._words)):
            self._words[index] = 0

    def is_reached(self, word: int) -> bool:
        """Return whether a rank with this word waits, or is about to. Set-up has no boundary."""
        return word >= self.word and get_stage(word) != Stage.SETUP

    def is_delaying(self, word: int) -> bool:
        """Return whether only a cut or the gate makes a rank with this word wait."""
        return self.is_reached(word) and (self.may_return or get_stage(word) != Stage.RETURNED)

    def place_ahead(self) -> None:
        """Set a `cut_limit` that no running rank has reached."""
        while True:
            self.cut_limit = max(self.get_steps()) + 1
            self.update()
            if max(self.get_steps()) < self.cut_limit:
                return

    def update(self) -> bool:
        """Write the limit, and return whether it has changed. The gate follows the ranks' stage."""
        limits = [self.cut_limit, NO_LIMIT if self.may_return else encode_step(Stage.RETURNED, 0)]
        stage = get_stage(max(self.get_steps()))
        if self.gate_step is not None and stage != Stage.RETURNED:
            limits.append(encode_step(Stage.STEPS if stage else stage, max(1, self.gate_step)))
        previous, self._words[0] = self.word, min(limits)
        fence_memory()
        return self.word != previous
