"""Extrapolates a departing node's transfer time to the memory that its ranks use now."""

import contextlib
import math
import re

from msgspec.structs import replace

from tideover.agent.process_usage import read_descendants
from tideover.protocol.messages import Measurements
from tideover.support import procfs
from tideover.support.tasks import run_in_thread

# The safety margin covers a growth of less than this share, or of less than this transfer time.
MIN_GROWTH_SHARE = 0.25
MIN_GROWTH_SECONDS = 1.0
# A smaller bundle, as a share of the ranks' memory, has arrays that are only initialized.
MIN_FILLED_SHARE = 0.25
# A smaller transfer measures mostly latency, so its link is assumed to have at least this rate.
MIN_MEASURED_BYTES = 32 << 20
PRIOR_BYTES_PER_SECOND = 125e6
SAMPLE_SECONDS = 1.0
# Finding the duplicates walks the page tables, so it follows only a change of this size.
MIN_RECOUNT_BYTES = 64 << 20


def read_rank_bytes() -> int:
    """Return the anonymous resident memory of this node's ranks."""
    return sum(item.anonymous_bytes for item in read_descendants().values() if item.role == "rank")


def read_shared_bytes() -> int:
    """Return the ranks' resident shared memory. A page counts for each rank that has used it."""
    return sum(item.shared_bytes for item in read_descendants().values() if item.role == "rank")


def read_duplicate_bytes() -> int:
    """Return a lower bound of the bytes that `read_shared_bytes` counts for a second rank.

    The kernel divides a page among all processes that map it, so the runtime's shares count too.
    """
    byte_count = 0
    for pid, item in read_descendants().items():
        divided_bytes = item.shared_bytes
        with contextlib.suppress(OSError):  # It has ended, or is not dumpable.
            text = procfs.read_file(f"/proc/{pid}/smaps_rollup") if divided_bytes else b""
            if match := re.search(rb"Pss_Shmem: +(\d+) kB", text):
                divided_bytes = int(match[1]) << 10
        byte_count += (item.shared_bytes if item.role == "rank" else 0) - divided_bytes
    return max(0, byte_count)


class GrowthMeter:
    """Compares resident sizes with each other, since a bundle omits zero and repeated pages.

    The first capture after an allocation is the exception: the steps may yet fill those pages.
    A capture during the departure is another, since only a further one shows that they have.
    """

    def __init__(self, link_bytes_per_second: float | None) -> None:
        self._max_bytes_per_second = link_bytes_per_second or math.inf
        self._captured_bytes: dict[str, int] = {}  # By checkpoint id.
        self._loaded_bytes = 0
        self._first_capture_id = ""  # The first after the ranks have last doubled.
        self._departure_ids: set[str] = set()
        self._shared_bytes = self._duplicate_bytes = self._recounted_bytes = 0

    async def sample_shared_memory(self) -> None:
        """Call this periodically during a departure."""
        byte_count = await run_in_thread(read_shared_bytes)
        if abs(byte_count - self._recounted_bytes) >= MIN_RECOUNT_BYTES:
            self._duplicate_bytes = await run_in_thread(read_duplicate_bytes)
            self._recounted_bytes = byte_count
        self._shared_bytes = max(0, byte_count - self._duplicate_bytes)

    async def note_capture(
        self, checkpoint_id: str, retained_ids: tuple[str, ...], *, is_departing: bool = False
    ) -> None:
        """Record the ranks' size, and forget it for the checkpoints that are not retained."""
        byte_count = await run_in_thread(read_rank_bytes)
        if byte_count > 2 * max(self._captured_bytes.values(), default=self._loaded_bytes):
            self._first_capture_id = checkpoint_id
        sizes = self._captured_bytes.items()
        self._captured_bytes = {key: size for key, size in sizes if key in retained_ids}
        self._captured_bytes[checkpoint_id] = byte_count
        self._departure_ids.intersection_update(retained_ids)
        if is_departing:
            self._departure_ids.add(checkpoint_id)

    async def note_load(self) -> None:
        """The size after a load stands for that of any commit that this node has not captured."""
        self._loaded_bytes = await run_in_thread(read_rank_bytes)

    def extrapolate_costs(
        self,
        costs: Measurements,
        committed_id: str,
        bundle_bytes: int,
        rank_bytes: int,
        bytes_per_second: float,
    ) -> Measurements:
        """Return `costs` for `rank_bytes`. `bundle_bytes` is that of the newest commit."""
        committed_bytes = self._captured_bytes.get(committed_id, self._loaded_bytes)
        is_unfilled = bundle_bytes < MIN_FILLED_SHARE * committed_bytes
        if is_unfilled and committed_id == self._first_capture_id:
            committed_bytes = bundle_bytes
        if costs.transfer_seconds * bytes_per_second < MIN_MEASURED_BYTES:
            bytes_per_second = max(bytes_per_second, PRIOR_BYTES_PER_SECOND)
        bytes_per_second = min(bytes_per_second, self._max_bytes_per_second)
        has_grown = _exceeds_margin(rank_bytes, committed_bytes, bytes_per_second)
        byte_count = bundle_bytes + rank_bytes - committed_bytes if has_grown else 0
        resident_bytes = rank_bytes + self._shared_bytes
        is_last_capture = committed_id in self._departure_ids
        may_grow = is_last_capture and _exceeds_margin(
            resident_bytes, bundle_bytes, bytes_per_second
        )
        if may_grow:
            byte_count = max(byte_count, resident_bytes)
        if not byte_count:
            return costs
        seconds = max(costs.transfer_seconds, byte_count / bytes_per_second)
        return replace(costs, transfer_seconds=seconds, has_grown=has_grown, may_grow=may_grow)


def _exceeds_margin(byte_count: int, known_bytes: int, bytes_per_second: float) -> bool:
    min_bytes = max(MIN_GROWTH_SHARE * known_bytes, MIN_GROWTH_SECONDS * bytes_per_second)
    return byte_count - known_bytes >= min_bytes
