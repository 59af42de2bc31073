"""The rows of a tile in a file, and their prediction from a thread's writes."""

import dataclasses
from typing import NamedTuple

from tideover.filesystem.records import STRIPE_BYTES

_GROWTH_FACTOR, _MIN_ROW_COUNT, _MAX_RUN_COUNT = 3, 8, 64
_Run = tuple[int, int, int]  # The size of the first write, the gap, and the bytes of all writes.


class RowPattern(NamedTuple):
    """The first `row_bytes` of each `stride`, from `start` to `end`, within one stripe."""

    start: int
    end: int
    stride: int = STRIPE_BYTES
    row_bytes: int = STRIPE_BYTES

    def count_bytes(self) -> int:
        row_count, rest = divmod(self.end - self.start, self.stride)
        return row_count * self.row_bytes + min(rest, self.row_bytes)

    def contains_range(self, offset: int, size: int) -> bool:
        is_inside = self.start <= offset <= self.end - size
        return is_inside and (offset - self.start) % self.stride + size <= self.row_bytes

    def overlaps_range(self, start: int, end: int) -> bool:
        start, end = max(start, self.start), min(end, self.end)
        column = (start - self.start) % self.stride
        return start < end and (column < self.row_bytes or column + end - start > self.stride)

    def find_disjoint_end(self, other: "RowPattern") -> int:
        """Return an end up to which this pattern has no byte of `other`."""
        column = (other.start - self.start) % self.stride
        is_beside = self.row_bytes <= column <= self.stride - other.row_bytes
        if other.end <= self.start or (other.stride == self.stride and is_beside):
            return self.end
        return min(self.end, other.start)


@dataclasses.dataclass(slots=True)
class RowPredictor:
    """A *run* is a sequence of writes with one `gap` between them. With a gap, they have one size.

    A new run is expected to be like the one that has followed such a run as the last before, as
    across the chunks of HDF5, or else like the last one. That holds also in another file.
    """

    inode: int = 0
    end: int = 0
    size: int = 0
    gap: int = -1
    run_bytes: int = 0
    last_run_bytes: int = 0
    first_size: int = 0
    last_run: _Run = (0, 0, 0)
    next_runs: dict[_Run, _Run] = dataclasses.field(default_factory=dict)

    def record_writes(self, end: int, byte_count: int) -> None:
        """Predicted writes have continued the run up to `end`."""
        self.end, self.run_bytes = end, self.run_bytes + byte_count

    def predict_rows(self, inode: int, offset: int, size: int, max_bytes: int) -> RowPattern | None:
        """Record a write, and return the next ones."""
        gap = offset - self.end if inode == self.inode else -1
        is_similar = self.gap == 0 or (self.gap > 0 and size == self.size)
        is_continued = is_similar and gap == self.gap
        if not is_continued and self.run_bytes >= 3 * self.first_size > 0:
            if len(self.next_runs) == _MAX_RUN_COUNT:
                self.next_runs.clear()
            run = self.next_runs[self.last_run] = self.first_size, self.gap, self.run_bytes
            self.last_run = run
        next_size, *next_run = self.next_runs.get(self.last_run, (0, 0, 0))
        self.inode, self.end, self.size = inode, offset + size, size
        self.first_size = self.first_size if is_continued else size
        if is_continued:
            self.run_bytes += size
        elif size == next_size and self.run_bytes > size:
            self.run_bytes, (self.gap, self.last_run_bytes) = size, next_run
        elif is_similar and self.run_bytes >= 3 * size:
            self.run_bytes, self.last_run_bytes = size, self.run_bytes
        else:
            self.gap, self.run_bytes, self.last_run_bytes = gap, 2 * size, 0
            return None
        if (byte_count := self.last_run_bytes - self.run_bytes) < 0:
            byte_count = max(_GROWTH_FACTOR * self.run_bytes, _MIN_ROW_COUNT * size)
        byte_count, start = min(byte_count, max_bytes), self.end + self.gap
        stripe_end = (offset // STRIPE_BYTES + 1) * STRIPE_BYTES
        if self.gap:
            stride = size + self.gap
            end = start + byte_count // size * stride - self.gap
            pattern = RowPattern(start, min(end, stripe_end), stride, size)
        else:
            pattern = RowPattern(start, min(start + byte_count, stripe_end))
        return pattern if pattern.start < pattern.end else None
