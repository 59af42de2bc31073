"""The supervisor's view of the words through which the agent and the ranks agree on a step."""

import mmap
from collections.abc import Sequence

from tideover.protocol.steps import STEP_COUNT_INDEX
from tideover.supervisor.messages import GroupSettings

_WORD_BYTES = 8


class StepWords:
    """The agent writes the limit, and each rank its own step."""

    def __init__(self, settings: GroupSettings, descriptor: int) -> None:
        self._words = memoryview(mmap.mmap(descriptor, 0)).cast("q")
        self._limit_index = settings.limit_offset // _WORD_BYTES
        self._step_indices = [offset // _WORD_BYTES for offset in settings.step_offsets]

    @property
    def limit(self) -> int:
        """A rank waits while its step is not below this."""
        return self._words[self._limit_index]

    def get_steps(self) -> tuple[int, ...]:
        """Return the step word of each rank."""
        return tuple(self._words[index] for index in self._step_indices)

    def get_step_count(self) -> int:
        """Return the number of steps that the first rank has announced, or 0."""
        return self._words[self._step_indices[0] + STEP_COUNT_INDEX]

    def set_steps(self, steps: Sequence[int], step_count: int) -> None:
        """Invert `get_steps` and `get_step_count`, before any rank runs."""
        self._words[self._step_indices[0] + STEP_COUNT_INDEX] = step_count
        for index, step in zip(self._step_indices, steps, strict=True):
            self._words[index] = step
