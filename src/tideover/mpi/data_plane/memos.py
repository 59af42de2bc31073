"""Answers the calls of handlers without the supervisor, from the memos of equal earlier calls."""

from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import (
    FORTRAN_BINDING,
    FREED_STATE,
    MAX_KEY_WORD_COUNT,
    MEMO_BUCKET_COUNT,
    NO_ARGUMENT,
    SCALAR_PART,
    STATUS_IGNORE,
    STRING_PART,
)
from tideover.mpi.data_plane.state import KeyPart, Memo, ObjectState, Plane, Route
from tideover.native.functions import copy_bytes, native
from tideover.native.structures import Array, Int8, Int64Array, get_size

MEMO_SIZE = get_size(Memo)
_MAX_KEY_SIZE = 8 * MAX_KEY_WORD_COUNT
_HASH_FACTOR = 0x2545F4914F6CDD1D


class _Characters(Array[Int8]):
    pass


@native
def _measure_input(call: Call, part: KeyPart, address: int) -> int:
    """Return the bytes of an array or a string, or -1 if they cannot be part of a key."""
    if part.size == STRING_PART:
        size = 0
        while address and size < _MAX_KEY_SIZE and _Characters(address)[size]:
            size += 1
        return size + 1 if address else -1
    count = 1 if part.length_index == NO_ARGUMENT else call.arguments[part.length_index]
    if not 0 <= count <= _MAX_KEY_SIZE or (count and 0 <= address <= STATUS_IGNORE):
        return -1
    return count * (part.fortran_size if call.binding & FORTRAN_BINDING else part.size)


@native
def _build_key(plane: Plane, call: Call, route: Route) -> int:
    """Write the inputs of `call` to `Plane.key_words`. Return the word count, or 0."""
    words, count, part = plane.key_words, 2, route.first_key_part
    words[0], words[1] = route, call.binding
    while part:
        value = call.arguments[part.index]
        size = 8 if part.size == SCALAR_PART else _measure_input(call, part, value)
        end = count + (size + 7) // 8
        if size < 0 or end > MAX_KEY_WORD_COUNT:
            return 0
        if part.size == SCALAR_PART:
            words[count] = value
        elif size:
            words[end - 1] = 0
            copy_bytes(words + 8 * count, value, size)
        count, part = end, part.next
    return count


@native
def _is_applicable(memo: Memo, key_words: Int64Array, count: int) -> bool:
    if memo.key_word_count != count:
        return False
    words = Int64Array(memo + MEMO_SIZE)
    for index in range(count):
        if words[index] != key_words[index]:
            return False
    for index in range(count, count + memo.guard_count):
        if ObjectState(words[index]).value == FREED_STATE:
            return False
    return not memo.reused_state or memo.reused_state.value == FREED_STATE


@native
def set_state(plane: Plane, state: ObjectState, value: int) -> None:
    """The supervisor learns of the change before its next handler, and before a save."""
    state.value = value
    if not state.is_changed:
        state.is_changed, state.next = True, ObjectState(plane.changed_states)
        plane.changed_states = state


@native
def _apply_memo(plane: Plane, call: Call, memo: Memo) -> bool:
    """Return False for a null output, which the handler then reports."""
    words, index = Int64Array(memo + MEMO_SIZE), memo.key_word_count + memo.guard_count
    for _ in range(memo.output_count):
        target, size = call.arguments[words[index]], words[index + 1]
        if not target:
            return False
        copy_bytes(target, words + 8 * (index + 2), size)
        index += 2 + (size + 7) // 8
    if memo.reused_state:
        set_state(plane, memo.reused_state, memo.reused_value)
    return True


@native
def repeat_call(plane: Plane, call: Call, route: Route) -> bool:
    """Return whether a memo has answered `call`. If not, `Plane` has the key for a new one."""
    words, count, total = plane.key_words, _build_key(plane, call, route), 0
    for index in range(count):
        total = (total ^ words[index]) * _HASH_FACTOR
        total ^= total >> 32
    plane.key_word_count, plane.key_bucket_index = count, total & (MEMO_BUCKET_COUNT - 1)
    memo = plane.memo_buckets[plane.key_bucket_index]
    while memo:
        if _is_applicable(memo, words, count):
            return _apply_memo(plane, call, memo)
        memo = memo.next
    return False
