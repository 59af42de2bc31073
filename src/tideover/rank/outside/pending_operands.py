"""Notices changes of the operands that a waiting statement has already loaded.

In `total += pipe.recv()` the old `total` is on the frame's stack, which no restore can write.
"""

import dis
import functools
import inspect
import itertools
import threading
import types
from collections.abc import Iterator
from typing import Any

import numpy as np

from tideover.rank.outside.frame_locals import find_frame, get_locals
from tideover.rank.outside.holders import UNBOUND, Content
from tideover.state.value_digests import compute_value_digest

_VARIABLE_LOADS = ("LOAD_DEREF", "LOAD_FAST", "LOAD_GLOBAL")
_OPERAND_INSTRUCTIONS = ("BINARY_", "BUILD_", "COPY", "EXTENDED_", "FORMAT_", "LOAD_", "PUSH_NULL")


def create_operand_contents(code: types.CodeType, thread: threading.Thread) -> Iterator[Content]:
    """Yield a holder without a setter for each such number or array of `code` in `thread`."""
    if not (frame := find_frame(code, thread)):
        return
    instructions, paths = _list_operand_instructions(code, frame.f_lasti), list[list[str]]()
    for item in instructions:
        if item.opname.startswith(_VARIABLE_LOADS):
            paths += ([x] for x in (item.argval if type(item.argval) is tuple else [item.argval]))
        elif item.opname == "LOAD_ATTR" and paths:
            paths[-1].append(item.argval)
    is_computed = any(item.opname == "BINARY_OP" for item in instructions)
    for path in paths:
        get = functools.partial(_describe_operand, code, path)
        if get(thread):
            name = f"the operand {'.'.join(path)} of the statement in which {code.co_name} waits"
            yield Content(
                name, path[-1], thread, get, None, functools.partial(_is_same, is_computed)
            )


def _list_operand_instructions(code: types.CodeType, offset: int) -> list[dis.Instruction]:
    """Return those between the start of the expression and the start of the call at `offset`."""
    call, *earlier = reversed([x for x in dis.get_instructions(code) if x.offset <= offset])
    if "CALL" not in call.opname:
        return []
    outside = itertools.dropwhile(lambda item: _get_start(item) >= _get_start(call), earlier)
    operands = itertools.takewhile(lambda x: x.opname.startswith(_OPERAND_INSTRUCTIONS), outside)
    return list(operands)[::-1]


def _get_start(instruction: dis.Instruction) -> tuple[int, int]:
    positions = instruction.positions or dis.Positions()
    return positions.lineno or 0, positions.col_offset or 0


def _describe_operand(
    code: types.CodeType, path: list[str], thread: threading.Thread
) -> tuple[Any, ...]:
    """Return the value and its digest, or an empty tuple if it is no number and no array."""
    if not (frame := find_frame(code, thread)):
        return ()
    value = next(iter(get_locals(code, path[:1], thread)), UNBOUND)
    value = frame.f_globals.get(path[0]) if value is UNBOUND else value
    for name in path[1:]:
        value = inspect.getattr_static(value, name, None)
    is_array = type(value) is np.ndarray and value.flags.owndata and not value.dtype.hasobject
    is_numeric = is_array or isinstance(value, int | float | complex | np.number)
    return (value, compute_value_digest(value)) if is_numeric else ()


def _is_same(is_computed: bool, current: tuple[Any, ...], initial: tuple[Any, ...]) -> bool:
    """A restore writes an array in place, but not a result that `is_computed` from it."""
    return not current or current[1] == initial[1] or (current[0] is initial[0] and not is_computed)
