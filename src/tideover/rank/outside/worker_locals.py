"""Saves the local variables that a thread carries from one item of work to the next."""

import ast
import contextlib
import functools
import itertools
import threading
import time
import types
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tideover.output.polling_threads import wait_for_polling_threads
from tideover.output.worker_activity import (
    Activity,
    get_activity,
    polls_for_items,
)
from tideover.rank.outside.frame_locals import get_locals, put_locals, walk_frames
from tideover.rank.outside.holders import Content, is_same_value
from tideover.rank.outside.pending_operands import create_operand_contents
from tideover.rank.outside.process_values import COMPLETION_TIMEOUT_SECONDS
from tideover.rank.outside.syntax import get_identifier
from tideover.rank.rehearsal.threads import list_queue_workers

WORKING_STATES = frozenset((Activity.AWAITING_TASK, Activity.BUSY))
_COUNTING_FUNCTIONS = ("count", "enumerate", "range")
_POLL_SECONDS = 0.002


def create_worker_contents(trees: Mapping[str, ast.Module]) -> Iterator[tuple[Content, list[str]]]:
    """Yield holders for the threads that wait or poll for work, each with the names of its items.

    `trees` has the program's modules by path. The counter of a `for` loop can only be compared.
    """
    others = _wait_for_workers(trees)
    threads = dict.fromkeys([*(thread for thread, _ in list_queue_workers()), *others])
    for index, thread in enumerate(threads):
        functions = list_running_loops(trees, thread)
        # The inner frames and the counters of a thread that polls depend on the time.
        is_polling = thread not in dict(list_queue_workers()) and polls_for_items(thread)
        for code, loops in functions[-1:] if is_polling else functions:
            name = f"the locals of {code.co_qualname} in thread #{index}"
            if names := list_carried_locals(code, loops):
                get = functools.partial(get_locals, code, names)
                put = functools.partial(put_locals, code, names)
                yield Content(name, "", thread, get, put, _are_same_locals), names
            if not is_polling:
                yield from ((holder, []) for holder in create_operand_contents(code, thread))
            for counter in () if is_polling else itertools.chain(*map(list_counters, loops)):
                get = functools.partial(get_locals, code, [counter])
                yield (
                    Content(
                        f"{counter} among {name}", counter, thread, get, None, _are_same_locals
                    ),
                    [],
                )


def list_pool_dictionaries(objects: Mapping[str, Any]) -> Iterator[tuple[str, str, Any]]:
    """Yield the name of a `threading.local`, that of a pool, and its thread's nonempty attributes.

    In a pool of several threads, the timing decides which one runs a task.
    """
    objects = {name: item for name, item in objects.items() if not name.startswith("package ")}
    names = [name for name, item in objects.items() if type(item) is threading.local]
    for pool_name, pool in objects.items() if names else ():
        if type(pool) is ThreadPoolExecutor and pool._max_workers == len(pool._threads) == 1:
            with contextlib.suppress(RuntimeError, TimeoutError):  # It is shut down, or occupied.
                for name in names:
                    future = pool.submit(vars, objects[name])
                    if attributes := future.result(COMPLETION_TIMEOUT_SECONDS):
                        yield name, pool_name, attributes


def list_running_loops(
    trees: Mapping[str, ast.Module], thread: threading.Thread
) -> list[tuple[types.CodeType, list[ast.For | ast.While]]]:
    """Return the program's functions in whose loops `thread` is, the innermost first."""
    return [
        (frame.f_code, loops)
        for frame, line in walk_frames(thread)
        if (loops := _list_loops(trees.get(frame.f_code.co_filename), frame.f_code, line or 0))
    ]


def _wait_for_workers(trees: Mapping[str, ast.Module]) -> list[threading.Thread]:
    """Return the threads whose loops take items, once they have finished those of step 0."""
    threads = [
        thread
        for thread in threading.enumerate()
        if thread not in (threading.current_thread(), threading.main_thread())
        if any(
            waits_for_input(loops[0]) or polls_for_items(thread)
            for _, loops in list_running_loops(trees, thread)
        )
    ]
    if threads:
        wait_for_polling_threads()
    wait_until(lambda: WORKING_STATES.isdisjoint(map(get_activity, threads)))
    return threads


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + COMPLETION_TIMEOUT_SECONDS
    while not predicate() and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)


def waits_for_input(loop: ast.AST) -> bool:
    for node in ast.walk(loop):
        match node:
            case (
                ast.Call(ast.Attribute(_, "acquire" | "get" | "recv" | "recv_bytes"), [])
                | ast.Call(ast.Attribute(_, "wait"), [], [])
                | ast.Call(ast.Attribute(_, "wait_for"))
                | ast.Call(ast.Name("iter"), [ast.Attribute(_, "get" | "recv"), _])
            ):
                return True
    return False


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


def list_carried_locals(code: types.CodeType, loops: list[ast.For | ast.While]) -> list[str]:
    """Return the local variables of `code` that one of `loops` may read before it assigns them."""
    local_names = {*code.co_varnames, *code.co_cellvars}
    return sorted(set().union(*map(find_carried_names, loops)) & local_names)


def find_carried_names(loop: ast.For | ast.While) -> set[str]:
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


def list_counters(loop: ast.For | ast.While) -> list[str]:
    match loop:
        case ast.For(ast.Name(name) | ast.Tuple([ast.Name(name), *_]), ast.Call(function)):
            is_read = any(
                isinstance(node, ast.Name) and node.id == name
                for statement in loop.body
                for node in ast.walk(statement)
            )
            return [name] if is_read and get_identifier(function) in _COUNTING_FUNCTIONS else []
    return []


def _are_same_locals(current: list[Any], initial: list[Any]) -> bool:
    return all(map(is_same_value, current, initial))
