"""Tells whether a call of the program's code may have changed anything but its local variables."""

import dis
import itertools
import sys
import types
from collections.abc import Callable
from pathlib import Path

from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES

_WRITE_OPERATIONS = frozenset(
    f"{action}_{target}"
    for action in ("STORE", "DELETE")
    for target in ("ATTR", "GLOBAL", "SLICE", "SUBSCR")
)
# No later call can depend on what these functions and methods do.
_OUTPUT_NAMES = frozenset(
    ("print", "write", "flush", "debug", "info", "warn", "warning", "error", "critical", "log")
)


def trace_condition(condition: Callable[[], object]) -> tuple[bool, bool]:
    """Return the truth value of `condition()`, and whether its code has side effects.

    Libraries are not examined, except the package that defines `condition`.
    """
    packages: dict[types.CodeType, str] = {}

    def note_frame(frame: types.FrameType, _event: str, _argument: object) -> None:
        packages[frame.f_code] = str(frame.f_globals.get("__name__")).partition(".")[0]

    previous_tracer = sys.gettrace()
    sys.settrace(note_frame)
    try:
        result = bool(condition())
    finally:
        sys.settrace(previous_tracer)
    own_package = next(iter(packages.values()), None)
    return result, any(
        _has_side_effects(code)
        for code, package in packages.items()
        if package not in sys.stdlib_module_names
        and (
            package == own_package
            or INSTALLATION_DIRECTORY_NAMES.isdisjoint(Path(code.co_filename).parts)
        )
    )


def _has_side_effects(code: types.CodeType) -> bool:
    """A call whose result is discarded is made for its side effect."""
    instructions = list(dis.get_instructions(code))
    return any(
        item.opname in _WRITE_OPERATIONS
        or (item.opname == "STORE_DEREF" and item.argval in code.co_freevars)
        or (
            item.opname.startswith("CALL")
            and following.opname == "POP_TOP"
            and _get_callee_name(item, instructions) not in _OUTPUT_NAMES
        )
        for item, following in itertools.pairwise(instructions)
    )


def _get_callee_name(call: dis.Instruction, instructions: list[dis.Instruction]) -> object:
    """Return the last name that is loaded by an expression with the same start as `call`."""

    def get_start(item: dis.Instruction) -> object:
        return item.positions and (item.positions.lineno, item.positions.col_offset)

    names = (
        item.argval
        for item in reversed(instructions)
        if item.opname.startswith("LOAD_") and get_start(item) == get_start(call)
    )
    return next(names, None)
