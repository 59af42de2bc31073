"""Reads and writes the hash table of a CPython set (cpython/setobject.h).

The order of a set's items, now and after later changes, depends on its history of insertions and
removals. A set that is merely built from the same items would change the bits of a sum over it.
"""

import ctypes
from collections.abc import Set
from typing import Any, NamedTuple

import numpy as np

from tideover.errors import CorruptDataError
from tideover.state.format import Array
from tideover.state.memory import map_memory

_ENTRY = np.dtype([("key", np.uintp), ("hash", np.intp)])
_SMALL_SLOT_COUNT = 8
_LINEAR_PROBE_COUNT, _PERTURB_SHIFT = 9, 5
_REMOVED_HASH = -1
_REMOVED_KEY = ctypes.c_void_p.in_dll(ctypes.pythonapi, "_PySet_Dummy").value
_allocate = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_size_t)(("PyMem_Malloc", ctypes.pythonapi))
_free = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyMem_Free", ctypes.pythonapi))


class _SetFields(ctypes.Structure):
    _fields_ = (
        ("fill", ctypes.c_ssize_t),
        ("used", ctypes.c_ssize_t),
        ("mask", ctypes.c_ssize_t),
        ("table", ctypes.c_void_p),
        ("hash", ctypes.c_ssize_t),
        ("finger", ctypes.c_ssize_t),
        ("small_table", ctypes.c_byte * (_SMALL_SLOT_COUNT * _ENTRY.itemsize)),
    )


class SetLayout(NamedTuple):
    """`slots` has a byte for each: 0 if it is free, 1 for an item, 2 for a removed item."""

    slots: bytes
    pop_position: int


def read_layout(value: Set[Any]) -> SetLayout:
    """Describe the table. Iteration visits its items in ascending order of slot."""
    fields = _get_fields(value)
    table = _map_table(fields.table, fields.mask + 1)
    slots = (table["key"] != 0).astype(np.uint8) + (table["hash"] == _REMOVED_HASH)
    return SetLayout(slots.tobytes(), fields.finger)


def list_stable_slots(address_hash: int, slot_count: int) -> list[int]:
    """Return the first slots that an insertion tries, as far as the low 8 bits determine them."""
    first = address_hash % slot_count
    if slot_count == _SMALL_SLOT_COUNT:
        return [first, (5 * first + 1 + (address_hash >> _PERTURB_SHIFT)) % slot_count]
    probe_count = _LINEAR_PROBE_COUNT if first + _LINEAR_PROBE_COUNT < slot_count else 0
    return list(range(first, first + probe_count + 1)) if slot_count <= 256 else []


def apply_layout(value: Set[Any], items: tuple[Any, ...], layout: SetLayout) -> None:
    """Move `items`, which are the very objects in `value`, to the slots of `layout`.

    Nothing changes if their hashes do not lead to these slots, as with another PYTHONHASHSEED.
    """
    slots = np.frombuffer(layout.slots, np.uint8)
    is_power_of_two = slots.size >= _SMALL_SLOT_COUNT and slots.size.bit_count() == 1
    if not is_power_of_two or slots.all() or np.count_nonzero(slots == 1) != len(items):
        raise CorruptDataError("the encoded state has a set with an invalid layout")
    if len(value) != len(items):
        return
    table = np.zeros(slots.size, _ENTRY)
    table[slots == 1] = np.array([(id(item), hash(item)) for item in items], _ENTRY)
    table[slots > 1] = (_REMOVED_KEY, _REMOVED_HASH)
    fields = _get_fields(value)
    previous_table = _map_table(fields.table, fields.mask + 1).copy()
    _replace_table(fields, table)
    fields.finger = layout.pop_position
    if not all(item in value for item in items):
        _replace_table(fields, previous_table)


def _get_fields(value: Set[Any]) -> _SetFields:
    return _SetFields.from_address(id(value) + object.__basicsize__)


def _map_table(address: int, slot_count: int) -> Array:
    return np.frombuffer(map_memory(address, slot_count * _ENTRY.itemsize), _ENTRY)


def _replace_table(fields: _SetFields, table: Array) -> None:
    """Both tables have the same items, so no reference count changes."""
    small_address, previous_address = ctypes.addressof(fields.small_table), fields.table
    address = small_address if table.size == _SMALL_SLOT_COUNT else _allocate(table.nbytes)
    if not address:
        raise MemoryError
    _map_table(address, table.size)[:] = table
    fill, mask = int(np.count_nonzero(table["key"])), table.size - 1
    fields.table, fields.mask, fields.fill = address, mask, fill
    if previous_address != small_address:
        _free(previous_address)
