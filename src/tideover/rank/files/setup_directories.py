"""Lets a repeated set-up create a directory that the rank's first set-up has left."""

import ast
import contextlib
import functools
import linecache
import os
import sys
import traceback
from collections.abc import Callable
from typing import Any

from tideover.rank.messages import RankSpecification
from tideover.rank.output_lookups import wrap_lookups

_CREATOR_ATTRIBUTE = "user.tideover.creator"
# These pass a `FileExistsError` on, or treat it like a success.
_TRANSPARENT_PACKAGES = ("importlib", "os", "pathlib", "runpy", "shutil", "tideover")


def accept_existing_directories(
    specification: RankSpecification, is_in_setup: Callable[[], bool]
) -> None:
    """If the first set-up has ended normally, a `mkdir` whose error no code handles succeeded.

    Before the first commit, only an extended attribute shows that the rank created the directory.
    """
    owner = f"{specification.job_id}/{specification.rank}/".encode()
    value = owner + specification.launch_id.encode() + b"/%d" % os.getpid()

    def is_from_lost_process(path: Any) -> bool:
        with contextlib.suppress(OSError):
            actual = os.getxattr(path, _CREATOR_ATTRIBUTE)
            return actual.startswith(owner) and actual != value
        return False

    def create_directory(path: Any, call: Callable[[], Any]) -> None:
        try:
            call()
        except FileExistsError:
            is_own = specification.is_setup_repeated or is_from_lost_process(path)
            if not (is_in_setup() and is_own and os.path.isdir(path)) or _may_be_handled():
                raise
        if is_in_setup() and not specification.is_setup_repeated:
            with contextlib.suppress(OSError):  # The file system may have no such attributes.
                os.setxattr(path, _CREATOR_ATTRIBUTE, value)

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
