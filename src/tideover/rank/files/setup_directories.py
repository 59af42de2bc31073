"""Lets a repeated set-up create a directory that the rank's first set-up has left."""

import ast
import functools
import linecache
import os
import sys
import traceback
from collections.abc import Callable
from typing import Any

from tideover.rank.output_lookups import wrap_lookups

# These pass a `FileExistsError` on, or treat it like a success.
_TRANSPARENT_PACKAGES = ("importlib", "os", "pathlib", "runpy", "shutil", "tideover")


def accept_existing_directories(is_in_setup: Callable[[], bool]) -> None:
    """The first set-up has ended normally, so a `mkdir` whose error no code handles succeeded."""

    def create_directory(path: Any, call: Callable[[], Any]) -> None:
        try:
            call()
        except FileExistsError:
            if not (is_in_setup() and os.path.isdir(path)) or _may_be_handled():
                raise

    wrap_lookups(["mkdir"], create_directory)


def _may_be_handled() -> bool:
    for frame, line_number in traceback.walk_stack(sys._getframe()):
        module_name = str(frame.f_globals.get("__name__"))
        if module_name == "tideover.rank.main":
            break
        is_transparent = module_name.partition(".")[0] in _TRANSPARENT_PACKAGES
        if not is_transparent and _is_guarded(frame.f_code.co_filename, line_number):
            return True
    return False


@functools.cache
def _is_guarded(path: str, line_number: int) -> bool:
    """Return whether the line is in a block with an exception handler, or its source is unknown."""
    try:
        tree = ast.parse("".join(linecache.getlines(path)))
    except SyntaxError:  # The file was edited after its import.
        return True
    blocks = (
        node.body
        for node in ast.walk(tree)
        if (isinstance(node, ast.Try) and not all(map(is_fatal_handler, node.handlers)))
        or (isinstance(node, ast.With) and "suppress" in "".join(map(ast.unparse, node.items)))
    )
    return not tree.body or any(
        block[0].lineno <= line_number <= (block[-1].end_lineno or 0) for block in blocks
    )


def is_fatal_handler(handler: ast.ExceptHandler) -> bool:
    """Return whether `handler` always raises or exits."""
    match handler.body:
        case [*_, ast.Expr(ast.Call(ast.Attribute(_, "Abort" | "exit"))) | ast.Raise()]:
            return not any(isinstance(node, ast.If) for node in handler.body)
    return False
