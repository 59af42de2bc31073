"""Which pages the node has, who refers to them, and which slots are free. It does no I/O."""

import contextlib
import itertools
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from tideover.agent.cache.cores import RankCores
from tideover.checkpoint.pages import ZERO_DIGEST
from tideover.native.structures import Int64Array
from tideover.paging.kernel import store_index
from tideover.paging.library import get_function
from tideover.paging.slots import DISK_SLOT, MISSING, ZEROS

Digests = NDArray[np.int64]
"""Two words for each page."""
PageIds = NDArray[np.int32]
Positions = NDArray[np.int32]
Locations = NDArray[np.int64]
Extents = NDArray[np.uint32]
"""A first slot and a page count for each extent."""
Flags = NDArray[np.bool_]

Result = TypeVar("Result")

ZERO_PAGE_ID = 0
# Fewer pages take less time than the wake-up of another thread.
MIN_SHARE_PAGES = 1 << 16
_MAX_BUCKET_LOAD = 6  # Of 7 cells, if every page of an addition is new.
_ID_ARRAY_TYPES: dict[str, Any] = {
    "digests": (np.int64, 2),
    "locations": np.int64,
    "reference_counts": np.int64,
    "shared_flags": np.bool_,
    "tried_flags": np.bool_,
    "free_ids": np.int32,
}


def call_native(function: Callable[..., int], *arguments: int | NDArray[Any]) -> int:
    """Call a function of the paging library, without the interpreter's lock."""
    values = (item if isinstance(item, int) else item.ctypes.data for item in arguments)
    result: int = get_function(function)(*values)
    return result


def list_slots(extents: Extents) -> Locations:
    """Return every slot of `extents`."""
    first_slots, counts = extents.astype(np.int64).T
    slots: Locations = np.repeat(first_slots - np.cumsum(counts) + counts, counts)
    return slots + np.arange(len(slots))


def count_slots(extents: Extents) -> int:
    """Return the number of slots in `extents`."""
    return int(extents[:, 1].sum())


class SlotTier:
    """The slots of one file. `flag` is part of each of them."""

    def __init__(self, state: store_index.Tier, flag: int) -> None:
        self.state, self.flag = state, flag
        self.slot_count = 0
        self.use_counts = np.zeros(0, np.uint16)

    @property
    def free_count(self) -> int:
        """The slots that hold no page and are not allocated."""
        return self.slot_count - self.state.used_count


class PageIndex:
    """Thread-safe. Methods can block for the lock, unless they say that they defer their work.

    Attributes:
        loss_count: Rises whenever a page that has references loses its location.
        holders: The `BundlePages` that have references. Only the event loop uses it.
    """

    def __init__(self, cores: RankCores) -> None:
        self._cores = cores
        self.loss_count = 0
        self.holders: set[Any] = set()
        self._state = store_index.Index.create()
        self.memory = SlotTier(self._state.memory, 0)
        self.disk = SlotTier(self._state.disk, DISK_SLOT)
        self._arrays = {name: np.zeros(0, dtype) for name, dtype in _ID_ARRAY_TYPES.items()}
        self._buckets = np.zeros(0, np.int64)
        self._lock = threading.Lock()
        self._released: deque[PageIds] = deque()
        self._deferred_extents: deque[Extents] = deque()
        self._sequence = itertools.count()
        self._readers: set[int] = set()  # By their numbers from `_sequence`.
        self._retired: deque[tuple[int, Locations]] = deque()
        self.add_references([np.frombuffer(ZERO_DIGEST, np.int64).reshape(1, 2)])
        self._arrays["locations"][ZERO_PAGE_ID] = ZEROS

    @property
    def id_count(self) -> int:
        """The most pages that the index has had at once."""
        return self._state.id_count

    @property
    def has_garbage(self) -> bool:
        """Whether `collect_garbage` may free slots."""
        return bool(self._released or self._retired or self._deferred_extents)

    def map_arrays(
        self,
        function: Callable[..., Result],
        arrays: Sequence[NDArray[Any]],
        *others: Sequence[Any],
    ) -> list[Result]:
        """Like `map`, on as many cores as the lengths of `arrays` justify."""
        arguments = list(zip(arrays, *others, strict=True))
        share_count = sum(map(len, arrays)) // MIN_SHARE_PAGES
        return self._cores.map_items(lambda item: function(*item), arguments, share_count)

    def add_references(self, digest_arrays: Sequence[Digests]) -> list[PageIds]:
        """Return the id of each digest. `release` inverts this."""
        state, id_arrays = self._state, [np.empty(len(item), np.int32) for item in digest_arrays]
        digest_batches, id_batches = _split_arrays(digest_arrays), _split_arrays(id_arrays)

        def add_batch(digests: Digests, ids: PageIds) -> PageIds:
            spare_ids = np.empty(store_index.CLAIMED_ID_COUNT, np.int32)
            arguments = (digests, len(ids), ids, spare_ids)
            return spare_ids[: call_native(store_index.add_references, state, *arguments)]

        with self._lock:
            self._reserve_ids(sum(len(ids) + store_index.CLAIMED_ID_COUNT for ids in id_batches))
            spare_arrays = self.map_arrays(add_batch, digest_batches, id_batches)
            reused_count = min(state.claim_count, state.free_id_count)
            state.id_count += state.claim_count - reused_count
            state.free_id_count, state.claim_count = state.free_id_count - reused_count, 0
            self._free_pages(spare_arrays)
        return id_arrays

    def release(self, ids: PageIds) -> None:
        """Defer to `collect_garbage` the removal of one reference for each of `ids`."""
        self._released.append(ids)

    def collect_garbage(self) -> None:
        """Free the slots of released pages, and those that pages have left."""

        def remove_batch(ids: PageIds) -> PageIds:
            unused_ids = np.empty_like(ids)
            arguments = (ids, len(ids), unused_ids)
            return unused_ids[: call_native(store_index.remove_references, self._state, *arguments)]

        with self._lock:
            released = [self._released.popleft() for _ in range(len(self._released))]
            self._free_pages(self.map_arrays(remove_batch, _split_arrays(released)))
            while self._deferred_extents:
                extents = self._deferred_extents.pop()
                call_native(store_index.release_extents, self._state, extents, len(extents))
            while self._retired and all(self._retired[0][0] < item for item in {*self._readers}):
                locations = self._retired.popleft()[1]
                call_native(store_index.release_locations, self._state, locations, len(locations))

    def count_retired_slots(self) -> int:
        """Return how many slots only wait for the end of a `hold_locations`. Does not block."""
        return sum(len(locations) for _, locations in list(self._retired))

    @contextlib.contextmanager
    def hold_locations(self) -> Iterator[None]:
        """Keep a referenced page readable at each location that it has within the block."""
        self._readers.add(number := next(self._sequence))
        try:
            yield
        finally:
            self._readers.remove(number)

    def get_locations(self, ids: PageIds) -> Locations:
        """Return where the pages are now."""
        return self._arrays["locations"].take(ids)  # An outgrown array has the earlier ones.

    def get_digests(self, ids: PageIds) -> Digests:
        """Return the digests of referenced pages."""
        return self._arrays["digests"].take(ids, axis=0)

    def get_shared_flags(self, ids: PageIds) -> Flags:
        """Return which pages have had more than one reference."""
        with self._lock:
            return self._arrays["shared_flags"].take(ids)

    def select_untried(self, ids: PageIds) -> PageIds:
        """Return those of `ids` that `mark_tried` has not had."""
        with self._lock:
            return ids[~self._arrays["tried_flags"].take(ids)]

    def mark_tried(self, ids: PageIds) -> None:
        """Note that another compression of the pages would gain nothing."""
        with self._lock:
            self._arrays["tried_flags"][ids] = True

    def select_distinct(self, id_arrays: Iterable[PageIds]) -> list[Positions]:
        """Return for each array where a page that is not zero occurs first among all of them."""
        return list(map(self._create_selector(), id_arrays))

    def select_by_presence(
        self, id_arrays: Sequence[PageIds], *, is_present: bool
    ) -> list[Positions]:
        """Like `select_distinct`, for the pages that the node has, or for those that it lacks.

        It returns any position of a page, and rarely two.
        """
        select_first_uses = self._create_selector()

        def select(ids: PageIds) -> Positions:  # Any other page gets `ZERO_PAGE_ID`.
            return select_first_uses(ids * ((self.get_locations(ids) != MISSING) == is_present))

        return self.map_arrays(select, id_arrays)

    def has_pages(self, ids: PageIds) -> bool:
        """Return whether no page is missing."""
        return not (self.get_locations(ids) == MISSING).any()

    def add_locations(self, ids: PageIds, slots: Locations) -> None:
        """Let the pages that are still missing use `slots`, which the caller has allocated."""
        old = np.full(len(ids), MISSING)
        with self._lock:
            call_native(store_index.replace_locations, self._state, ids, old, slots, len(ids))

    def move_pages(self, ids: PageIds, old: Locations, new: Locations) -> None:
        """Replace `old`, which was read within the running `hold_locations`, by `new`."""
        retired = old.copy()
        with self._lock:
            call_native(store_index.replace_locations, self._state, ids, retired, new, len(ids))
            self._retired.append((next(self._sequence), retired))
            self.loss_count += bool(((new == MISSING) & (retired != MISSING)).any())

    def take_extents(self, tier: SlotTier, page_count: int, min_run_pages: int = 1) -> Extents:
        """Allocate up to `page_count` slots. `release_extents` frees those that no page uses."""
        extents = np.empty((page_count, 2), np.uint32)
        with self._lock:
            arguments = (tier.flag, page_count, min_run_pages, extents)
            return extents[: call_native(store_index.take_extents, tier.state, *arguments)].copy()

    def release_extents(self, extents: Extents) -> None:
        """End an allocation."""
        with self._lock:
            call_native(store_index.release_extents, self._state, extents, len(extents))

    def defer_extents(self, extents: Extents) -> None:
        """Defer `release_extents` to `collect_garbage`."""
        self._deferred_extents.append(extents)

    def append_slots(self, tier: SlotTier, page_count: int) -> Extents:
        """Return new slots at the end of `tier`, as an allocation."""
        with self._lock:
            start, end = tier.slot_count, tier.slot_count + page_count
            if end > len(tier.use_counts):
                tier.use_counts = _extend_array(tier.use_counts, 2 * end)
                tier.state.use_counts = store_index.CountArray(tier.use_counts.ctypes.data)
            tier.use_counts[start:end] = 1
            tier.state.used_count += page_count
            tier.slot_count = tier.state.slot_limit = end
        return np.array([[tier.flag | start, page_count]], np.uint32)

    def limit_slots(self, tier: SlotTier, slot_limit: int) -> None:
        """Allocate no slot from `slot_limit` on, until `tier` grows or is trimmed."""
        with self._lock:
            tier.state.slot_limit = min(slot_limit, tier.slot_count)

    def trim_slots(self, tier: SlotTier, min_slot_count: int) -> None:
        """Remove the free slots at the end of `tier`, down to `min_slot_count`."""
        with self._lock:
            if min_slot_count < tier.slot_count:
                is_used = tier.use_counts[min_slot_count : tier.slot_count][::-1] != 0
                tier.slot_count -= int(is_used.argmax()) if is_used.any() else len(is_used)
            tier.state.slot_limit = tier.slot_count
            tier.state.first_free = min(tier.state.first_free, tier.slot_count)

    def _create_selector(self) -> Callable[[PageIds], Positions]:
        """Return a function that selects the pages that none of its earlier calls has had."""
        seen_bits = np.zeros(self._state.id_count // 8 + 1, np.uint8)

        def select_first_uses(ids: PageIds) -> Positions:
            positions = np.empty(len(ids), np.int32)
            arguments = (ids, len(ids), seen_bits, positions)
            return positions[: call_native(store_index.select_first_uses, *arguments)]

        return select_first_uses

    def _free_pages(self, id_arrays: list[PageIds]) -> None:
        for ids in reversed(id_arrays):
            call_native(store_index.free_pages, self._state, ids, len(ids))

    def _reserve_ids(self, count: int) -> None:
        state = self._state
        live_count = state.id_count - state.free_id_count + count
        if (capacity := max(state.id_count, live_count)) > len(self._arrays["locations"]):
            for name, array in self._arrays.items():
                self._arrays[name] = _extend_array(array[: state.id_count], 2 * capacity)
                setattr(state, name, self._arrays[name].ctypes.data)
        bucket_count = 1 << (live_count // _MAX_BUCKET_LOAD).bit_length()
        if (word_count := bucket_count * store_index.BUCKET_WORDS) > len(self._buckets):
            old, words = self._buckets, np.zeros(word_count + store_index.BUCKET_WORDS, np.int64)
            self._buckets = words[-words.ctypes.data // 8 % store_index.BUCKET_WORDS :][:word_count]
            state.buckets = Int64Array(self._buckets.ctypes.data)
            state.bucket_mask = bucket_count - 1
            call_native(store_index.insert_cells, state, old, len(old))


def _split_arrays(arrays: Sequence[NDArray[Any]]) -> list[NDArray[Any]]:
    size = MIN_SHARE_PAGES
    return [item[start : start + size] for item in arrays for start in range(0, len(item), size)]


def _extend_array(array: NDArray[Any], length: int) -> NDArray[Any]:
    extended = np.zeros((length, *array.shape[1:]), array.dtype)
    extended[: len(array)] = array
    return extended
