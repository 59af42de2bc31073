"""Arrays that a step overwrites completely: their memory, and the check that the step does."""

import contextlib
import math
import mmap
from typing import Any

import numpy as np

from tideover.errors import ProgramError
from tideover.rank.mappings import AlignedMemory
from tideover.state.format import DATA_START, Array

# A smaller array is copied faster than its pages are exchanged.
MIN_PINNED_BYTES = 4 << 20
FULLY_CHECKED_STEP_COUNT = 2
SAMPLE_COUNT = 64
_SAMPLE_SHIFT = 7919  # A prime, so that the steps cover all items in turn.
_CHUNK_WORDS = 1 << 16  # Bounds the comparison's temporary array.
# Quiet NaNs, whose payloads survive arithmetic. They therefore also reveal `array += x`.
_MARKER_32 = np.uint32(0x7FD1DE0B)
_MARKER_64 = np.uint64(0x7FFD15CA_4DED71DE)
# No integer can serve as such a marker.
_MARKABLE_DTYPES = tuple(map(np.dtype, "fdFD"))

# The addresses of the memory that has got other pages since its last check.
remapped_addresses: set[int] = set()
# The ids of the arrays whose contents a restore has left out.
unrestored_array_ids: set[int] = set()


def create_array(shape: Any, dtype: Any) -> Array:
    """Return zeros whose position in a huge page is that of the first array in a piece."""
    try:
        template = np.broadcast_to(np.zeros((), dtype), shape)
    except (TypeError, ValueError) as error:
        raise ProgramError(f"job.create_array({shape!r}, {dtype!r}): {error}") from None
    byte_count = math.prod(template.shape) * template.itemsize
    if byte_count < MIN_PINNED_BYTES or template.dtype.hasobject:
        return np.zeros(template.shape, template.dtype)
    memory = AlignedMemory(DATA_START + byte_count)
    with contextlib.suppress(OSError):  # As in NumPy, the kernel may lack huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return np.ndarray(template.shape, template.dtype, memory, memory.start + DATA_START)


def check_discardable(array: Array) -> None:
    """Raise `ProgramError` unless `array` is one writeable range of plain bytes."""
    if type(array) is not np.ndarray:
        raise ProgramError(f"job.discard needs a numpy.ndarray, not a {type(array).__qualname__}")
    if not (array.flags.forc and array.flags.writeable) or array.dtype not in _MARKABLE_DTYPES:
        raise ProgramError(
            "job.discard needs a contiguous, writeable array of 32- or 64-bit floats, real or "
            f"complex, not one with dtype {array.dtype}, shape {array.shape}, "
            f"strides {array.strides} and writeable={array.flags.writeable}"
        )


class OverwriteCheck:
    """Marks the items of discarded arrays: all where old contents are lost, otherwise a sample."""

    def __init__(self) -> None:
        self._marked: list[tuple[Array, Array, range, Any]] = []

    def mark(self, array: Array, step: int) -> None:
        """Write markers that `step` must overwrite."""
        is_full = step < FULLY_CHECKED_STEP_COUNT or id(array) in unrestored_array_ids
        unrestored_array_ids.discard(id(array))
        if isinstance(memory := array.base, AlignedMemory) and memory.address in remapped_addresses:
            remapped_addresses.remove(memory.address)
            is_full = True
        if not is_full and array.nbytes < MIN_PINNED_BYTES:
            return  # Such an array keeps its contents.
        marker = _MARKER_32 if array.dtype.char in "fF" else _MARKER_64
        content = array.ravel("K").view(np.uint8)
        words = content[: content.size - content.size % marker.itemsize].view(marker.dtype)
        stride = 1 if is_full else words.size // SAMPLE_COUNT | 1
        all_indices = range(step * _SAMPLE_SHIFT % stride, words.size, stride)
        for start in range(0, len(all_indices), _CHUNK_WORDS):
            indices = all_indices[start : start + _CHUNK_WORDS]
            sample = words[indices.start : indices.stop : stride]
            sample.fill(marker)
            self._marked.append((array, sample, indices, marker))

    def verify(self) -> None:
        """Raise `ProgramError` if a marker is left."""
        while self._marked:
            array, sample, indices, marker = self._marked.pop()
            if (is_left := sample == marker).any():
                flat_index = indices[int(is_left.argmax())] * marker.itemsize // array.itemsize
                order: Any = "C" if array.flags.c_contiguous else "F"
                index = list(map(int, np.unravel_index(flat_index, array.shape, order)))
                raise ProgramError(
                    f"item {index} of the {array.dtype} array of shape {array.shape} that was "
                    "passed to job.discard was not written, or was computed from its old value. "
                    "The step must write every item, halos included, before it reads it"
                )

    def clear(self) -> None:
        """Forget the arrays of an interrupted step."""
        self._marked.clear()
