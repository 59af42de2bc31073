"""Writes and removes the memos of one engine, with which it repeats the calls of handlers."""

import ctypes
import struct
from collections.abc import Hashable, Sequence

from tideover.mpi.calls import Cached, Input
from tideover.mpi.data_plane.constants import MEMO_BUCKET_COUNT
from tideover.mpi.data_plane.memos import MEMO_SIZE
from tideover.mpi.data_plane.state import KeyPart, Memo, ObjectState, Plane, Route
from tideover.mpi.hosting.arena import create_structure, store_bytes
from tideover.native import heap
from tideover.native.functions import clear_bytes

MAX_TOTAL_SIZE = 2 << 20
_MAX_MEMO_SIZE = MAX_TOTAL_SIZE // 16
_ENTRY_SIZE = 512  # An estimate of the supervisor's bytes for one memo.
_HEADER = struct.Struct("<6q")  # The fields of `Memo`.
assert _HEADER.size == MEMO_SIZE


def set_key_parts(route: Route, parts: Sequence[Input]) -> None:
    route.has_memos = True
    for fields in reversed(parts):
        part = create_structure(KeyPart)
        part.index, part.length_index, part.size, part.fortran_size = fields
        part.next, route.first_key_part = route.first_key_part, part


class Memos:
    """The oldest ones are removed beyond `MAX_TOTAL_SIZE`. The engine's arena is selected."""

    def __init__(self, plane: Plane) -> None:
        self._plane, self._total_size = plane, 0
        # The bucket's index, the size and the dependencies of each memo, the oldest first.
        self._entries: dict[int, tuple[int, int, set[Hashable]]] = {}
        self._dependents: dict[Hashable, set[int]] = {}

    def add_memo(
        self, outcome: Cached, outputs: list[tuple[int, bytes]], states: dict[int, ObjectState]
    ) -> None:
        """The key is the one that the engine has just missed.

        `states` has those of the pooled objects among the dependencies, by handle.
        """
        plane = self._plane
        reused_state = states.pop(outcome.reused_handle, None)
        key = ctypes.string_at(plane.key_words, 8 * plane.key_word_count)
        body = [key, struct.pack(f"<{len(states)}q", *states.values())]
        for index, data in outputs:
            body += struct.pack("<qq", index, len(data)), data, bytes(-len(data) % 8)
        if (size := _ENTRY_SIZE + sum(map(len, body))) > _MAX_MEMO_SIZE:
            return
        self._total_size += size
        while self._total_size > MAX_TOTAL_SIZE:
            self._remove_memo(next(iter(self._entries)))
        buckets, index = plane.memo_buckets, plane.key_bucket_index
        counts = len(key) // 8, len(states), len(outputs)
        reuse = (reused_state, reused_state.value) if reused_state else (0, 0)
        memo = store_bytes(b"".join((_HEADER.pack(buckets[index], *counts, *reuse), *body)))
        buckets[index] = Memo(memo)
        self._entries[memo] = index, size, outcome.dependencies
        for dependency in outcome.dependencies:
            self._dependents.setdefault(dependency, set()).add(memo)

    def invalidate(self, dependency: Hashable) -> None:
        for memo in list(self._dependents.get(dependency, ())):
            self._remove_memo(memo)

    def abandon_all(self) -> None:
        """Invalidate every memo, and leave its memory allocated."""
        clear_bytes(self._plane.memo_buckets, 8 * MEMO_BUCKET_COUNT)
        self._entries, self._dependents, self._total_size = {}, {}, 0

    def _remove_memo(self, address: int) -> None:
        memo, buckets = Memo(address), self._plane.memo_buckets
        index, size, dependencies = self._entries.pop(address)
        self._total_size -= size
        for dependency in dependencies:
            self._dependents[dependency].remove(address)
            if not self._dependents[dependency]:
                del self._dependents[dependency]
        if (previous := buckets[index]) == memo:
            buckets[index] = memo.next
        else:
            while previous.next != memo:
                previous = previous.next
            previous.next = memo.next
        heap.free(memo)
