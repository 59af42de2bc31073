"""Describes a generator's position by the values that its next items can depend on.

A filter such as `(line for line in file if line.strip())` then has only its source's position.
"""

import dis
import functools
import gc
import types
from typing import Any

from tideover.rank.mpi.creations import RelaunchRequiredError

_JUMPS = ("JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT", "JUMP_FORWARD")
_EXITS = ("RAISE_VARARGS", "RERAISE", "RETURN_CONST", "RETURN_VALUE")
# Between a generator's start or a `yield` and its loop, these change nothing that lasts.
_PASSIVE_OPERATIONS = (*_JUMPS, "EXTENDED_ARG", "GET_ITER", "LOAD_FAST", "NOP", "POP_TOP", "RESUME")


def get_generator_position(generator: Any) -> list[Any]:
    """Return the next instruction, the live variables and the stack, or nothing at the end."""
    if (frame := generator.gi_frame) is None:
        return []
    code, variables = frame.f_code, frame.f_locals
    index, live_names, loaded_names = _analyze_continuation(code, frame.f_lasti)
    others = [x for x in gc.get_referents(generator) if x is not frame and x is not variables]
    for name in set(code.co_varnames).difference(code.co_cellvars).intersection(variables):
        ids = list(map(id, others))
        if id(variables[name]) in ids:
            del others[ids.index(id(variables[name]))]
    return [index, *map(variables.get, live_names), *others, *map(variables.get, loaded_names)]


def can_end_generator(generator: Any) -> bool:
    """Return whether `generator` has ended, and closing a like one would run no `try` block."""
    names = [item.opname for item in dis.get_instructions(generator.gi_code)]
    has_handler = names.count("PUSH_EXC_INFO") > names.count("WITH_EXCEPT_START")
    return generator.gi_frame is None and not has_handler


def put_generator_position(generator: Any, position: list[Any]) -> None:
    """Invert `get_generator_position`, for a generator that has ended."""
    if position:
        raise RelaunchRequiredError("a generator has ended since the checkpoint")
    generator.close()


@functools.lru_cache(maxsize=1024)
def _analyze_continuation(code: types.CodeType, offset: int) -> tuple[int, list[str], list[str]]:
    """Return the index of the next instruction with an effect, and its live variables.

    The last result has the variables that are pushed on the way, such as the source of a loop.
    """
    bytecode: Any = dis.Bytecode(code)
    instructions = list(bytecode)
    indexes = {item.offset: index for index, item in enumerate(instructions)}
    index = start = next(index for index, item in enumerate(instructions) if item.offset > offset)
    loaded_names = []
    for _ in instructions:
        if (item := instructions[index]).opname not in _PASSIVE_OPERATIONS:
            break
        loaded_names += [item.argval] if item.opname == "LOAD_FAST" else []
        index = indexes[item.argval] if item.opname in _JUMPS else index + 1
    if instructions[index].opname != "FOR_ITER":
        index, loaded_names = start, []
    roots = [index, *(indexes[entry.target] for entry in bytecode.exception_entries)]
    has_reflection = not {"eval", "locals", "vars"}.isdisjoint(code.co_names)
    names = (name for name in code.co_varnames if name not in code.co_cellvars)
    live_names = [x for x in names if has_reflection or _is_live(x, instructions, indexes, roots)]
    return index, live_names, loaded_names


def _is_live(name: str, instructions: list[Any], indexes: dict[int, int], roots: list[int]) -> bool:
    """Return whether a path from one of `roots` reads the variable before it assigns it."""
    pending, visited = list(roots), set[int]()
    while pending:
        if (index := pending.pop()) in visited or index == len(instructions):
            continue
        visited.add(index)
        item = instructions[index]
        names = item.argval if type(item.argval) is tuple else (item.argval,)
        if "FAST" in item.opname and name in names:
            if item.opname.startswith("STORE_FAST") and name == names[0]:
                continue
            return True
        pending += [indexes[item.argval]] if item.opcode in dis.hasjrel else []
        pending += [] if item.opname in _JUMPS + _EXITS else [index + 1]
    return False
