"""Restores the arrays of a state: chooses the memory of each region, fills it, and makes views."""

from typing import Any, NamedTuple

import numpy as np

from tideover.errors import CorruptDataError
from tideover.state import format as form
from tideover.state.format import NO_LABEL, Array
from tideover.state.memory import (
    compute_item_spans,
    get_address,
    get_address_range,
    is_block_unchanged,
    is_writeable,
    map_memory,
    unpack_block,
)
from tideover.state.origins import StateOrigins


class _Memory(NamedTuple):
    address: int
    bases: dict[int, Array]  # by label; they keep the memory alive
    needs_copy: bool = True


class ArrayRestorer:
    """Restores `header.arrays`, into the memory of labelled base arrays where those exist."""

    def __init__(self, header: form.Header, data: Array, origins: StateOrigins) -> None:
        self.dtypes = [form.decode_dtype(description) for description in header.dtypes]
        self._header = header
        self._data = data
        self._data_address = get_address(data)
        self._origins = origins
        self._is_padded = [
            compute_item_spans(dtype) != [(0, dtype.itemsize)] for dtype in self.dtypes
        ]
        self._arrays: list[Any] = [None] * len(header.arrays)
        self._members: list[list[int]] = [[] for _ in header.regions]
        for index, record in enumerate(header.arrays):
            if record.region_index != form.NO_REGION:
                self._members[record.region_index].append(index)
        for region in header.regions:
            for block in region.blocks:
                self._check_block(block, region)

    def _check_block(self, block: form.Block, region: form.Region) -> None:
        """Blocks are copied by address, so nothing else checks their bounds."""
        reach = byte_count = block.run_byte_count
        for size, stride in zip(block.shape, block.strides, strict=True):
            reach += (size - 1) * stride
            byte_count *= size
        if not (
            min(block.offset, block.data_offset, byte_count, *block.shape, *block.strides) >= 0
            and byte_count == block.byte_count
            and block.offset + reach <= region.byte_count
            and block.data_offset + byte_count <= self._data.size
        ):
            raise CorruptDataError(f"the encoded state has a block that is out of bounds: {block}")

    def restore_arrays(self, array_dtypes: list[np.dtype[Any]]) -> list[Array]:
        """`array_dtypes` has an equal of its item of `dtypes` for each array."""
        self._array_dtypes = array_dtypes
        existing = self._find_existing_memory()
        for region_index, region in enumerate(self._header.regions):
            members = self._members[region_index]
            memory = existing.get(region_index) or self._allocate_memory(region, members)
            if memory.needs_copy:
                for block in region.blocks:
                    unpack_block(block, memory.address, self._data_address)
            for index in members:
                if self._arrays[index] is None:
                    self._arrays[index] = self._restore_view(index, region, memory)

        for index, record in enumerate(self._header.arrays):
            array = self._arrays[index]
            if array is None:
                array = self._find_existing_array(record, None)
            if array is None:
                array = np.ndarray(record.shape, array_dtypes[index])
            if not record.is_writeable:
                array.setflags(write=False)
            self._origins.values.set_label(array, record.label)
            self._arrays[index] = array
        return self._arrays

    def _find_existing_memory(self) -> dict[int, _Memory]:
        """Return disjoint memory, by region index, for the regions whose bases still exist."""
        candidates = []
        for region_index, region in enumerate(self._header.regions):
            if memory := self._match_bases(region, self._members[region_index]):
                candidates.append((memory.address, region_index, region.byte_count, memory))
        existing = {}
        previous_end = 0
        for address, region_index, byte_count, memory in sorted(candidates):
            if address >= previous_end:
                existing[region_index] = memory
                previous_end = address + byte_count
        return existing

    def _match_bases(self, region: form.Region, members: list[int]) -> _Memory | None:
        bases: dict[int, Array] = {}
        address = covered_byte_count = 0
        can_write = True
        for record in region.bases:  # in ascending order of offset
            base = self._origins.bases.objects.get(record.label)
            if base is None or base.dtype.hasobject or record.offset > covered_byte_count:
                return None
            start, end = get_address_range(base)
            if end - start != record.byte_count or (bases and start - record.offset != address):
                return None
            address = start - record.offset
            covered_byte_count = max(covered_byte_count, record.offset + record.byte_count)
            bases[record.label] = base
            # A read-only base may be a constant that merely has the same key path, unless its
            # identity was recorded. Memory that NumPy does not own may be write-protected.
            is_recorded = self._origins.record_count > 0
            can_write &= is_writeable(base) or (is_recorded and base.flags.owndata)
        if not bases or covered_byte_count != region.byte_count:
            return None
        if can_write:
            return _Memory(address, bases)
        if any(self._header.arrays[index].is_writeable for index in members) or not all(
            is_block_unchanged(block, address, self._data_address) for block in region.blocks
        ):
            return None
        return _Memory(address, bases, needs_copy=False)

    def _allocate_memory(self, region: form.Region, members: list[int]) -> _Memory:
        has_one_base = len(region.bases) == 1 and region.bases[0].byte_count == region.byte_count
        if region.misalignment == 0 and (has_one_base or not region.bases):
            storage = self._allocate_owner(region, members)
            address = get_address(storage)
            bases = {region.bases[0].label if region.bases else NO_LABEL: storage}
        else:
            storage = np.zeros(region.misalignment + region.byte_count, np.uint8)
            address = get_address(storage) + region.misalignment
            bases = {NO_LABEL: storage}
            for record in region.bases:
                memory = map_memory(address + record.offset, record.byte_count, storage)
                bases[record.label] = np.ndarray(record.byte_count, np.uint8, memory)
        for label, base in bases.items():
            self._origins.bases.set_label(base, label)
        return _Memory(address, bases)

    def _allocate_owner(self, region: form.Region, members: list[int]) -> Array:
        """Allocate the region as the member that fills it, if there is one, so that it owns it."""
        for index in members:
            record = self._header.arrays[index]
            dtype = self._array_dtypes[index]
            byte_count = dtype.itemsize
            for stride, size in sorted(zip(record.strides, record.shape, strict=True)):
                if size > 1:
                    byte_count = byte_count * size if stride == byte_count else -1
            if byte_count == region.byte_count and record.offset == 0:
                owner: Array = np.ndarray(record.shape, dtype, strides=record.strides or None)
                if self._is_padded[record.dtype_index]:
                    np.frombuffer(map_memory(get_address(owner), byte_count), np.uint8).fill(0)
                self._arrays[index] = owner
                return owner
        return np.zeros(region.byte_count, np.uint8)

    def _find_existing_array(self, record: form.ArrayRecord, address: int | None) -> Array | None:
        array = self._origins.values.objects.get(record.label)
        dtype = self.dtypes[record.dtype_index]
        if type(array) is not np.ndarray or array.shape != record.shape:
            return None
        if array.dtype is not dtype and not self._has_dtype(array, record):
            return None
        if address is not None and (array.strides, get_address(array)) != (record.strides, address):
            return None
        if record.is_writeable and not is_writeable(array):
            try:
                array.setflags(write=True)
            except ValueError:  # its base is read-only
                return None
        return array

    def _has_dtype(self, array: Array, record: form.ArrayRecord) -> bool:
        try:
            return form.encode_dtype(array.dtype) == self._header.dtypes[record.dtype_index]
        except TypeError:
            return False

    def _restore_view(self, index: int, region: form.Region, memory: _Memory) -> Array:
        record = self._header.arrays[index]
        existing = self._find_existing_array(record, memory.address + record.offset)
        if existing is not None:
            return existing
        base = memory.bases.get(record.base_label)
        buffer: Any = base
        if not (
            base is not None
            and base.flags.forc
            and is_writeable(base)
            and (get_address(base), base.nbytes) == (memory.address, region.byte_count)
        ):
            buffer = map_memory(memory.address, region.byte_count, memory.bases, base)
        dtype = self._array_dtypes[index]
        return np.ndarray(record.shape, dtype, buffer, record.offset, record.strides or None)
