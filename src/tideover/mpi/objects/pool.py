"""Reserves the handle of a freed group, datatype or operation for the next one of equal value.

So the engine can create, commit and free such an object without a handler. The pool's entries are
saved, and change only in calls that no memo answers. So no handle depends on cuts or on memos.
"""

from typing import Any

import msgspec
import xxhash

from tideover.mpi.calls import Call, PooledState
from tideover.mpi.data_plane.constants import COMMITTED_STATE, FREED_STATE, UNCOMMITTED_STATE
from tideover.mpi.interface.abi import HANDLES
from tideover.mpi.objects.tables import Datatype, Group, Operation, PoolEntry, Tables

Pooled = Group | Datatype | Operation

# The sizes are estimates of the supervisor's memory, in bytes.
MAX_TOTAL_SIZE = 4 << 20
MAX_EQUAL_COUNT = 32
_MAX_ENTRY_SIZE = MAX_TOTAL_SIZE // 8
_MIN_ENTRY_SIZE = 2048
_SIZE_PER_ENCODED_BYTE = {"group": 3, "type": 8, "op": 0}
_TABLE_NAMES = {"group": "groups", "type": "datatypes", "op": "operations"}
_NULL_NAMES = {"group": "GROUP_NULL", "type": "DATATYPE_NULL", "op": "OP_NULL"}


class Pool:
    """An entry is *freed* while its handle is in none of the tables of objects."""

    def __init__(self, tables: Tables) -> None:
        self._freed_objects: dict[int, Pooled] = {}  # Those that a memo may reuse.
        self.set_tables(tables)

    def set_tables(self, tables: Tables) -> None:
        self._tables = tables
        self._total_size = sum(entry.size for entry in tables.pool.values())
        self._handles_by_digest: dict[bytes, list[int]] = {}
        for handle, entry in tables.pool.items():
            self._handles_by_digest.setdefault(entry.digest, []).append(handle)

    def _get_table(self, kind: str) -> dict[int, Any]:
        table: dict[int, Any] = getattr(self._tables, _TABLE_NAMES[kind])
        return table

    def add_object(self, call: Call, kind: str, item: Pooled) -> list[int]:
        """Set the handle of `item`, which is 0, to the oldest freed one of its value or a new one.

        Return the handles that decide that choice, or none if `item` is not in the pool.
        """
        data, table = msgspec.msgpack.encode((kind, item)), self._get_table(kind)
        digest = xxhash.xxh3_128_digest(data)
        handles = self._handles_by_digest.get(digest, [])
        for index, handle in enumerate(handles):
            if handle not in table:
                self._freed_objects.pop(handle, None)
                item.handle, table[handle] = handle, item
                call.update_state(handle)
                return handles[: index + 1]
        size = _MIN_ENTRY_SIZE + _SIZE_PER_ENCODED_BYTE[kind] * len(data)
        is_pooled = size <= _MAX_ENTRY_SIZE and len(handles) < MAX_EQUAL_COUNT
        while is_pooled and self._total_size + size > MAX_TOTAL_SIZE:
            self.remove_entry(call, next(iter(self._tables.pool)))
        item.handle = self._tables.allocate_handle(kind)
        table[item.handle] = item
        if not is_pooled:
            return []
        self._tables.pool[item.handle] = PoolEntry(kind, digest, size)
        self._total_size += size
        handles = self._handles_by_digest.setdefault(digest, [])
        handles.append(item.handle)
        return handles

    def free_object(self, call: Call, kind: str, handle: int) -> None:
        """The object need not be in the pool."""
        if handle in self._tables.pool:
            self.set_state(handle, FREED_STATE)
            call.update_state(handle)
        else:
            del self._get_table(kind)[handle]
            self._tables.release_handle(kind, handle)
            call.invalidate(handle)

    def remove_entry(self, call: Call, handle: int) -> None:
        """Do nothing without one. An object that is not freed stays valid, and may then change."""
        if (entry := self._tables.pool.pop(handle, None)) is None:
            return
        self._total_size -= entry.size
        self._handles_by_digest[entry.digest].remove(handle)
        if not self._handles_by_digest[entry.digest]:
            del self._handles_by_digest[entry.digest]
        if handle not in self._get_table(entry.kind):
            self._freed_objects.pop(handle, None)
            self._tables.release_handle(entry.kind, handle)
        call.invalidate(handle)

    def describe_state(self, handle: int) -> PooledState | None:
        if (entry := self._tables.pool.get(handle)) is None:
            return None
        item, value = self._get_table(entry.kind).get(handle), COMMITTED_STATE
        if item is None:
            value = FREED_STATE
        elif isinstance(item, Datatype) and not item.is_committed:
            value = UNCOMMITTED_STATE
        return PooledState(value, HANDLES[_NULL_NAMES[entry.kind]])

    def set_state(self, handle: int, value: int) -> None:
        table = self._get_table(self._tables.pool[handle].kind)
        item = table.pop(handle, None) or self._freed_objects.pop(handle)
        (self._freed_objects if value == FREED_STATE else table)[handle] = item
        if isinstance(item, Datatype):
            item.is_committed = value == COMMITTED_STATE
