"""Translates the addresses of native blocks that the program's Python variables hold."""

from collections.abc import Callable

import numpy as np

from tideover.rank.libraries.allocations import MIN_ADDRESS
from tideover.rank.libraries.shared_objects import Words


class NativeHandles:
    """Connects a piece's variables with its native memory. `list_blocks` is the loader's.

    Attributes:
        saved: The addresses that the variables of the current piece have.
        restored: This process's address for each of those, after a restore of the memory.
    """

    def __init__(self, list_blocks: Callable[[], Words]) -> None:
        self.saved: set[int] = set()
        self.restored: dict[int, int] = {}
        self._list_blocks = list_blocks
        self._addresses: Words | None = None

    def start_piece(self) -> None:
        """Call before `is_block`, if a step has run since the last call."""
        self.saved, self._addresses = set(), None

    def is_block(self, address: int) -> bool:
        """Return whether a saved library has allocated a block at `address`, and not freed it."""
        if not MIN_ADDRESS <= address < 2**56:
            return False
        if self._addresses is None:
            self._addresses = np.sort(np.append(self._list_blocks()[:, 0], 2**56))
        return bool(self._addresses[self._addresses.searchsorted(address)] == address)
