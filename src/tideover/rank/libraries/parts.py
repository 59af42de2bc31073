"""Splits native memory into parts, converts those to a form without addresses, and writes them."""

import contextlib
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import xxhash

from tideover.alignment import round_up
from tideover.rank.libraries.allocations import MIN_ADDRESS
from tideover.rank.libraries.open_logs import OpenLogs
from tideover.rank.libraries.pointers import (
    NO_POINTERS,
    NO_TARGET,
    POINTER_BYTES,
    Mask,
    PointerTargets,
    load_pointers,
    store_pointers,
)
from tideover.rank.libraries.regions import MemoryRegion
from tideover.rank.libraries.shared_objects import Bytes, Words, view_memory
from tideover.rank.libraries.threads import LibraryThreads
from tideover.rank.mpi.creations import RelaunchRequiredError

PART_BYTES = 1 << 20
# Memory up to this size is likely to be a structure, and more an array of numbers.
MAX_STRUCTURE_BYTES = 16 << 10
# In place of a target: the pointer has the value that it had after step 0.
_UNCHANGED = -2


class Part:
    """A range of one item of a region, or several small items, which are its *rows*.

    Attributes:
        items: The rows' indices among the targets of an `PointerTargets`. None for static data.
        is_used: Whether each row is read and written. The others read as zeros.
        pointers: Those at the last `scan`.
    """

    def __init__(
        self, region: MemoryRegion, key: str, addresses: Words, row_bytes: int, items: slice | None
    ) -> None:
        self.region, self.key, self.addresses, self.items = region, key, addresses, items
        self.is_packed = len(addresses) > 1
        # An allocator rounds the size of a block up at least as far.
        self.row_bytes = round_up(row_bytes, POINTER_BYTES) if self.is_packed else row_bytes
        self.is_used: Mask = np.ones(len(addresses), bool)
        self.pointers = NO_POINTERS

    def read(self) -> Bytes:
        """Return a view of the memory, or a copy of several rows."""
        if not self.is_packed:
            return view_memory(int(self.addresses[0]), self.row_bytes * bool(self.is_used[0]))
        rows = np.zeros((len(self.addresses), self.row_bytes // POINTER_BYTES), np.int64)
        memory, indices = self._index_rows()
        rows[self.is_used] = memory[indices]
        return rows.reshape(-1).view(np.uint8)

    @contextlib.contextmanager
    def edit(self) -> Iterator[Bytes]:
        """Yield the result of `read`, and write it back."""
        yield (data := self.read())
        if self.is_packed:
            memory, indices = self._index_rows()
            memory[indices] = data.view(np.int64).reshape(len(self.addresses), -1)[self.is_used]

    def scan(self, space: PointerTargets) -> Bytes:
        """Find the pointers, and return the content."""
        data = self.read()
        self.pointers = space.find_pointers(data, int(self.addresses[0]))
        return data

    def restrict(self, is_used: Mask) -> None:
        """Use only these rows, and only their pointers."""
        self.is_used = is_used
        if len(self.pointers.offsets):
            self.pointers = self.pointers.select(is_used[self.pointers.offsets // self.row_bytes])

    def _index_rows(self) -> tuple[Words, Words]:
        """Return a view that spans the used rows and the gaps between them, and the rows in it."""
        addresses = self.addresses[self.is_used]
        start, end = int(addresses.min(initial=2**62)), int(addresses.max(initial=0))
        memory = view_memory(start, max(0, end + self.row_bytes - start)).view(np.int64)
        columns = np.arange(self.row_bytes // POINTER_BYTES)
        return memory, (addresses[:, None] - start) // POINTER_BYTES + columns


class InitialContent:
    """What a scanned part holds after step 0. `copy` is its content, if that was kept.

    A part with unordered rows or targets (see `block_order`) is in every piece.
    """

    def __init__(self, part: Part) -> None:
        self.part, self.pointers, self.is_used = part, part.pointers, part.is_used
        self.copy: Bytes | None = None
        self.has_unordered_rows = self.has_unordered_targets = False
        self._digest = xxhash.xxh3_128_intdigest(part.read().data)

    def has_changed(self) -> bool:
        if self.part.is_used is not self.is_used and (self.part.is_used != self.is_used).any():
            return True
        return xxhash.xxh3_128_intdigest(self.part.read().data) != self._digest

    def has_lost_target(self, is_live: Mask) -> bool:
        """A pointer with its old value may then lead to a new block at the same address."""
        targets = self.pointers.targets
        return bool(len(targets)) and not is_live[targets[targets != NO_TARGET]].all()

    def has_stream(self, logs: OpenLogs) -> bool:
        """A `FILE` may have the address of an earlier one, or be closed before a rollback."""
        values = self.pointers.values
        return len(values) > 0 and any(address in values for address in logs.stream_keys)

    def has_thread(self, threads: LibraryThreads) -> bool:
        """A new thread often has the handle of an earlier one."""
        values = self.pointers.values[self.pointers.targets == NO_TARGET]
        return len(values) > 0 and bool(threads.find_handles(values))

    def list_foreign_pointers(self) -> Iterator[tuple[str, int]]:
        """Yield a key and the value for each pointer without a target, as to an array of NumPy."""
        if 0 < len(self.pointers.offsets) <= MAX_STRUCTURE_BYTES // POINTER_BYTES:
            offsets, values, _ = self.pointers.select(self.pointers.targets == NO_TARGET)
            keys = (f"{self.part.key} {offset}" for offset in offsets.tolist())
            yield from zip(keys, values.tolist(), strict=True)

    def get_unchanged_pointers(self, data: Bytes) -> Words:
        """Return the values for `pointers.offsets`. Counted references keep those in `data`."""
        offsets, values, targets = self.pointers
        is_reference = (targets == NO_TARGET) & self.part.region.holds_objects
        return np.where(is_reference, load_pointers(data, offsets), values)

    def reset(self) -> None:
        """Write the content back."""
        if self.copy is None:
            name = self.part.region.name
            raise RelaunchRequiredError(f"{name} first changed after the checkpoint")
        with self.part.edit() as data:
            values = self.get_unchanged_pointers(data)
            data[:] = self.copy
            store_pointers(data, self.pointers.offsets, values)


class SavedPart(NamedTuple):
    """A part in a piece.

    Attributes:
        is_used: One byte per row.
        pointer_table: Rows of a pointer's offset, its target's index and the offset in that.
        initial_content: That after step 0, for a structure.
    """

    name: str
    is_used: bytes
    content: Any
    pointer_table: bytes
    initial_content: bytes


class PartEncoder:
    """Collects the scanned parts of one piece.

    Args:
        initial_count: The number of targets that exist since step 0.
        foreign_keys: A key for the value of each of the initial parts' foreign pointers.
        references: The addresses of the pointers that are saved as variables.

    Attributes:
        foreign_values: The values of the used keys. They follow the targets of `space`.
        lost_names: Those of the regions with a changed pointer that has no known target.
    """

    def __init__(
        self,
        space: PointerTargets,
        initial_count: int,
        foreign_keys: Mapping[int, str],
        logs: OpenLogs,
        references: list[int],
        threads: LibraryThreads,
    ) -> None:
        self.parts: dict[str, tuple[Any, ...]] = {}
        self.foreign_values: dict[str, int] = {}
        self.lost_names: list[str] = []
        self._space, self._initial_count, self._foreign_keys = space, initial_count, foreign_keys
        self._logs, self._references, self._threads = logs, references, threads

    def add_part(self, part: Part, initial: InitialContent | None) -> None:
        data, initial_content = part.read(), b""
        is_small = len(data) <= MAX_STRUCTURE_BYTES
        if is_small and len(data) and initial is not None and initial.copy is not None:
            initial_content = b"" if initial.has_unordered_rows else initial.copy.tobytes()
        table = self._encode_pointers(part, initial, is_small) if part.pointers[0].size else b""
        # The codec copies an array only once, but has a fixed cost for it.
        content = data.tobytes() if is_small else data
        saved = SavedPart(part.region.name, part.is_used.tobytes(), content, table, initial_content)
        self.parts[part.key] = tuple(saved)

    def _add_foreign_target(self, key: str, value: int) -> int:
        self.foreign_values[key] = value
        return len(self._space.addresses) + list(self.foreign_values).index(key)

    def _encode_pointers(self, part: Part, initial: InitialContent | None, is_small: bool) -> bytes:
        offsets, values, targets = part.pointers
        holds_objects = part.region.holds_objects
        displacements = np.where(targets == NO_TARGET, 0, values - self._space.addresses[targets])
        had_pointer = np.zeros(len(offsets), bool)
        if initial is not None and len(initial.pointers.offsets):
            rows, had_pointer = initial.pointers.find_rows(offsets)
            is_unchanged = had_pointer & (initial.pointers.values[rows] == values)
            if initial.has_unordered_rows or initial.has_unordered_targets:
                is_unchanged &= targets == NO_TARGET
            targets = np.where(is_unchanged & (targets < self._initial_count), _UNCHANGED, targets)
            # Pointers to the program's arrays may have been swapped.
            for row in np.flatnonzero(had_pointer & (targets == NO_TARGET) & (not holds_objects)):
                if key := self._foreign_keys.get(value := int(values[row])):
                    targets[row] = self._add_foreign_target(key, value)
        handles = self._threads.find_handles(values[part.pointers.targets == NO_TARGET])
        for address, key in (self._logs.stream_keys | handles).items():
            if (is_stream := values == address).any():
                targets = np.where(is_stream, self._add_foreign_target(key, 0), targets)
        # Without a known target, more evidence is needed to take a word for a pointer.
        is_plausible = (values >= MIN_ADDRESS) & (had_pointer | is_small)
        is_plausible |= had_pointer & holds_objects
        is_lost = (targets == NO_TARGET) & is_plausible & (values % 4 == 0)
        lost_addresses = part.addresses[0] + offsets[is_lost]
        # A new block has old bytes where it is unused.
        if initial is not None and not np.isin(lost_addresses, self._references).all():
            self.lost_names.append(part.region.name)
        table: Words = np.stack([offsets, targets, displacements], 1)
        return bytes(table[is_lost | (targets != NO_TARGET)].data)


def write_part(
    part: Part, saved: SavedPart, target_addresses: Words, initial: InitialContent | None
) -> None:
    """Write the used rows. `initial` is None for a new block, and an unknown address is 0."""
    data = np.frombuffer(saved.content, np.uint8)
    if not len(data):
        return
    offsets, targets, displacements = np.frombuffer(saved.pointer_table, np.int64).reshape(-1, 3).T
    addresses = target_addresses[np.maximum(targets, 0)]
    with part.edit() as memory:
        # A word that this process has not taken for a pointer after step 0 is a number.
        values = np.where(
            targets != _UNCHANGED, *(load_pointers(i, offsets) for i in (memory, data))
        )
        is_known = (targets >= 0) & (addresses != 0)
        values[is_known] = (addresses + displacements)[is_known]
        if initial is not None and len(initial.pointers.offsets):
            rows, is_unchanged = initial.pointers.find_rows(offsets)
            is_unchanged &= targets == _UNCHANGED
            values[is_unchanged] = initial.get_unchanged_pointers(memory)[rows[is_unchanged]]
        memory[:] = data
        if saved.initial_content and initial is not None and initial.copy is not None:
            # A file descriptor, or a parameter of an importing job, keeps this process's value.
            words, own_words, saved_words = (
                np.frombuffer(item, np.uint32, len(data) // 4)
                for item in (memory, initial.copy.data, saved.initial_content)
            )
            np.copyto(words, own_words, where=words == saved_words)
        store_pointers(memory, offsets, values)


def split_regions(regions: Iterable[MemoryRegion], first_index: int | None) -> Iterator[Part]:
    """Yield the parts. `first_index` is that of the first item among the targets, if it is one."""
    for region in regions:
        addresses, size = region.addresses, region.byte_count
        row_count = PART_BYTES // size if 0 < size <= MAX_STRUCTURE_BYTES else 1
        for row in range(0, len(addresses), row_count):
            rows, items = addresses[row : row + row_count], None
            if first_index is not None:
                items = slice(first_index + row, first_index + row + len(rows))
            for offset in range(0, size, PART_BYTES):
                key = f"{region.key} {row} {len(rows)} {offset} {size}"
                yield Part(region, key, rows + offset, min(PART_BYTES, size - offset), items)
        if first_index is not None:
            first_index += len(addresses)
