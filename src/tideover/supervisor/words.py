"""The supervisor's view of the words through which the agent and the ranks agree on a step."""

import mmap
from collections.abc import Sequence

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
        """Return the number of steps that each rank has completed."""
        return tuple(self._words[index] for index in self._step_indices)

    def set_steps(self, steps: Sequence[int]) -> None:
        """Invert `get_steps`, before any rank runs."""
        for index, step in zip(self._step_indices, steps, strict=True):
            self._words[index] = step
