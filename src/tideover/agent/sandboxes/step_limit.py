"""The step at which the ranks of a sandbox wait for a cut."""

import threading

from tideover.agent.sandboxes.shared_words import NO_LIMIT, STEP, SharedWords


class StepLimit:
    """A waiting rank sees a higher limit only after the supervisor's next `Proceed`."""

    def __init__(self, words: SharedWords) -> None:
        self._words = words

    @property
    def step(self) -> int:
        """The present limit."""
        return self._words.limit[0]

    def get_highest_step(self) -> int:
        """Return the step of the rank that is furthest."""
        return max(words[STEP] for words in self._words.ranks)

    def place_ahead(self) -> int:
        """Set a limit that no running rank has reached, and return it."""
        while True:
            self.move_to(self.get_highest_step() + 1)
            if self.get_highest_step() < self.step:
                return self.step

    def move_to(self, step: int) -> None:
        """Set the limit to `step`."""
        self._words.limit[0] = step
        _fence_memory()

    def lift(self) -> None:
        """Let the ranks run without a limit."""
        self.move_to(NO_LIMIT)


def _fence_memory() -> None:
    """The release of a lock and a later acquisition order earlier stores before later loads."""
    lock = threading.Lock()
    for _ in range(2):
        with lock:
            pass
