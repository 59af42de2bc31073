"""Notices a worker that waits within an expression such as `list(iter(requests.get, None))`.

The items that it has received are on the frame's stack, which no restore can write.
"""

import ast
import threading
from collections.abc import Mapping

from tideover.rank.outside.frame_locals import walk_frames
from tideover.rank.outside.syntax import get_identifier
from tideover.rank.outside.worker_locals import list_running_loops

_COLLECTING_FUNCTIONS = frozenset("dict fromiter join list max min set sorted sum tuple".split())  # noqa: SIM905


def describe_collection(trees: Mapping[str, ast.Module], thread: threading.Thread) -> str | None:
    """Return an error message if `thread` is in such an expression.

    One within a loop may get all its items in one step, and is accepted.
    """
    for frame, line in walk_frames(thread):
        tree = trees.get(frame.f_code.co_filename)
        for statement in ast.walk(tree) if tree and frame.f_code.co_name.isidentifier() else ():
            match statement:
                case ast.Expr(ast.ListComp()):  # Its result is discarded.
                    continue
                case ast.Assign() | ast.AnnAssign() | ast.AugAssign() | ast.Expr() | ast.Return():
                    if (
                        statement.lineno <= (line or 0) <= (statement.end_lineno or 0)
                        and any(map(_is_collection, ast.walk(statement)))
                        and not list_running_loops(trees, thread)
                    ):
                        return (
                            f"{frame.f_code.co_name} collects items within an expression in line "
                            f"{line}, which no checkpoint can hold. Append them in a `for` loop"
                        )
    return None


def _is_collection(node: ast.AST) -> bool:
    match node:
        case ast.ListComp() | ast.SetComp() | ast.DictComp():
            return _iterates_requests(node.generators[0].iter)
        case ast.Call(function, [ast.GeneratorExp(_, [ast.comprehension(_, source), *_]), *_]):
            return get_identifier(function) in _COLLECTING_FUNCTIONS and _iterates_requests(source)
        case ast.Call(function, [source, *_]):
            return get_identifier(function) in _COLLECTING_FUNCTIONS and _iterates_requests(source)
    return False


def _iterates_requests(node: ast.AST) -> bool:
    match node:
        case ast.Call(ast.Name("iter"), [ast.Attribute(_, "get" | "recv" | "recv_bytes"), _]):
            return True
    return False
