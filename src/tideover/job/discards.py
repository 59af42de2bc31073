"""`job.discard`: checks that a step overwrites an array, or else clears it.

What happens to an array depends only on the step, and never on a checkpoint.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from tideover.errors import ProgramError
from tideover.state.format import Array
from tideover.state.memory import get_address_range

FULLY_CHECKED_STEP_COUNT = 2
# Later steps check this many items.
SAMPLE_COUNT = 64
_SAMPLE_SHIFT = 7919  # A prime, so that the steps cover all items in turn.
_CHUNK_WORDS = 1 << 16  # Bounds the comparison's temporary array.
# Quiet NaNs, whose payloads survive arithmetic. They therefore also reveal `array += x`.
_MARKER_32 = np.uint32(0x7FD1DE0B)
_MARKER_64 = np.uint64(0x7FFD15CA_4DED71DE)
# No integer can serve as such a marker.
_MARKABLE_DTYPES = tuple(map(np.dtype, "fdFD"))


class _Marks(NamedTuple):
    array: Array
    words: Array
    indices: range
    marker: Any


class Discards:
    """The arrays of the running step.

    Attributes:
        ranges: The addresses of every array that was ever discarded.
    """

    def __init__(self) -> None:
        self.ranges: set[tuple[int, int]] = set()
        self._marks: dict[tuple[int, int], _Marks] = {}
        self._unused_ranges: set[tuple[int, int]] = set()

    def mark_array(self, array: Array, step: int) -> None:
        """Write markers into all items in the first steps, and later into a sample."""
        _check_discardable(array)
        marker = _MARKER_32 if array.dtype.char in "fF" else _MARKER_64
        words = array.ravel("K").view(marker.dtype)
        stride = 1 if step < FULLY_CHECKED_STEP_COUNT else words.size // SAMPLE_COUNT | 1
        start = step * _SAMPLE_SHIFT % stride
        words[start::stride] = marker
        self.ranges.add(key := get_address_range(array))
        self._marks[key] = _Marks(array, words, range(start, words.size, stride), marker)

    def end_step(self, is_in_state: Callable[[Array], bool]) -> None:
        """Raise `ProgramError` for a partly written array, or an unwritten one of the state.

        Any other unwritten array becomes all NaN. An image stores its equal pages once.
        """
        while self._marks:
            key, (array, words, indices, marker) = self._marks.popitem()
            sample = words[indices.start :: indices.step]
            left_count = sum(
                np.count_nonzero(sample[start : start + _CHUNK_WORDS] == marker)
                for start in range(0, sample.size, _CHUNK_WORDS)
            )
            if not left_count:
                continue
            if left_count == sample.size and (key in self._unused_ranges or not is_in_state(array)):
                self._unused_ranges.add(key)
                words.fill(marker)
                continue
            flat_index = indices[(sample == marker).argmax()] * marker.itemsize // array.itemsize
            order: Any = "C" if array.flags.c_contiguous else "F"
            index = list(map(int, np.unravel_index(flat_index, array.shape, order)))
            raise ProgramError(
                f"item {index} of the {array.dtype} array of shape {array.shape} that was "
                "passed to job.discard was not written, or was computed from its old value. "
                "The step must write every item, halos included, before it reads it"
            )


def _check_discardable(array: Array) -> None:
    if type(array) is not np.ndarray:
        raise ProgramError(f"job.discard needs a numpy.ndarray, not a {type(array).__qualname__}")
    if not (array.flags.forc and array.flags.writeable) or array.dtype not in _MARKABLE_DTYPES:
        raise ProgramError(
            "job.discard needs a contiguous, writeable array of 32- or 64-bit floats, real or "
            f"complex, not one with dtype {array.dtype}, shape {array.shape}, "
            f"strides {array.strides} and writeable={array.flags.writeable}"
        )
