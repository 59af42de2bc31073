"""Saves the local variables that a thread carries from one item of its queue to the next."""

import ast
import ctypes
import functools
import itertools
import sys
import threading
import traceback
import types
from collections.abc import Iterator, Mapping
from typing import Any

from tideover.rank.outside.holders import UNBOUND, Content, is_same_value
from tideover.rank.outside.syntax import get_identifier
from tideover.rank.rehearsal.threads import list_queue_workers

_COUNTING_FUNCTIONS = ("count", "enumerate", "range")


def create_worker_contents(trees: Mapping[str, ast.Module]) -> Iterator[tuple[Content, list[str]]]:
    """Yield holders for the threads that wait in `Queue.get`, each with the names of its items.

    `trees` has the program's modules by path. The counter of a `for` loop can only be compared.
    """
    frames = sys._current_frames()
    for index, (thread, _) in enumerate(list_queue_workers()):
        for frame, line_number in traceback.walk_stack(frames.get(thread.ident or 0)):
            code = frame.f_code
            if not (loops := _list_loops(trees.get(code.co_filename), code, line_number)):
                continue
            name = f"the locals of {code.co_qualname} in thread #{index}"
            local_names = {*code.co_varnames, *code.co_cellvars}
            if names := sorted(set().union(*map(_find_carried_names, loops)) & local_names):
                get = functools.partial(_get_locals, code, names)
                put = functools.partial(_put_locals, code, names)
                yield Content(name, "", thread, get, put, _are_same_locals), names
            for counter in itertools.chain.from_iterable(map(_list_counters, loops)):
                get = functools.partial(_get_locals, code, [counter])
                yield (
                    Content(
                        f"{counter} among {name}", counter, thread, get, None, _are_same_locals
                    ),
                    [],
                )


def _list_loops(
    tree: ast.Module | None, code: types.CodeType, line_number: int
) -> list[ast.For | ast.While]:
    """Return the loops of `code` around `line_number`, the outermost first."""
    return [
        node
        for node in (ast.walk(tree) if tree else ())
        if isinstance(node, ast.For | ast.While)
        and code.co_firstlineno < node.lineno <= line_number <= (node.end_lineno or 0)
    ]


def _find_carried_names(loop: ast.For | ast.While) -> set[str]:
    """Return the names that `loop` may read before it assigns them."""
    carried, assigned = set[str](), set[str]()
    header = loop.target if isinstance(loop, ast.For) else loop.test
    for statement in (header, *loop.body):
        _note_uses(statement, assigned, carried)
    return carried


def _note_uses(node: ast.AST, assigned: set[str], carried: set[str]) -> None:
    match node:
        case ast.Name(name, ast.Store()):
            assigned.add(name)
        case ast.Name(name) | ast.AugAssign(ast.Name(name)) if name not in assigned:
            carried.add(name)
    if isinstance(node, ast.If):
        _note_uses(node.test, assigned, carried)
        branches = [set(assigned), set(assigned)]
        for names, body in zip(branches, (node.body, node.orelse), strict=True):
            _note_uses(ast.Module(body, []), names, carried)
        assigned |= branches[0] & branches[1]
        return
    if isinstance(node, ast.match_case | ast.ExceptHandler | ast.For | ast.While):
        assigned = set(assigned)  # The block may not run.
    children = list(ast.iter_child_nodes(node))
    for child in reversed(children) if isinstance(node, ast.Assign | ast.NamedExpr) else children:
        _note_uses(child, assigned, carried)


def _list_counters(loop: ast.For | ast.While) -> list[str]:
    match loop:
        case ast.For(ast.Name(name) | ast.Tuple([ast.Name(name), *_]), ast.Call(function)):
            is_read = any(
                isinstance(node, ast.Name) and node.id == name
                for statement in loop.body
                for node in ast.walk(statement)
            )
            return [name] if is_read and get_identifier(function) in _COUNTING_FUNCTIONS else []
    return []


def _find_frame(code: types.CodeType, thread: threading.Thread) -> types.FrameType | None:
    """No frame is retained, since a fork frees those of the other threads."""
    frame = sys._current_frames().get(thread.ident or 0) if thread.is_alive() else None
    while frame and frame.f_code is not code:
        frame = frame.f_back
    return frame


def _get_locals(code: types.CodeType, names: list[str], thread: threading.Thread) -> list[Any]:
    """Return an empty list if `thread` has left `code`."""
    frame = _find_frame(code, thread)
    return [frame.f_locals.get(name, UNBOUND) for name in names] if frame else []


def _put_locals(
    code: types.CodeType, names: list[str], thread: threading.Thread, values: list[Any]
) -> None:
    if values and (frame := _find_frame(code, thread)):
        items = zip(names, values, strict=True)
        frame.f_locals.update({name: value for name, value in items if value is not UNBOUND})
        if sys.version_info < (3, 13):
            ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)


def _are_same_locals(current: list[Any], initial: list[Any]) -> bool:
    return all(map(is_same_value, current, initial))
