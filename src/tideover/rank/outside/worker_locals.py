"""Saves the local variables that a thread carries from one item of work to the next.

Those of a worker process cannot be saved, so one that accumulates in them stops the job.
"""

import ast
import contextlib
import ctypes
import functools
import itertools
import sys
import threading
import time
import traceback
import types
import weakref
from collections.abc import Callable, Iterator, Mapping
from multiprocessing.process import BaseProcess
from typing import Any

import psutil

from tideover.output.polling_threads import wait_for_polling_threads
from tideover.output.worker_activity import (
    Activity,
    get_activity,
    get_process_activity,
    polls_for_items,
)
from tideover.rank.outside.holders import UNBOUND, Content, is_same_value
from tideover.rank.outside.process_values import COMPLETION_TIMEOUT_SECONDS
from tideover.rank.outside.syntax import get_identifier, list_identifiers
from tideover.rank.outside.usage import Usage
from tideover.rank.rehearsal.threads import list_queue_workers

_COUNTING_FUNCTIONS = ("count", "enumerate", "range")
_CREATING_FUNCTIONS = frozenset(
    "Counter array copy defaultdict deque dict empty float full int list ones zeros".split()  # noqa: SIM905
)
_POLL_SECONDS = 0.002

# In the order of their starts.
_process_targets: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()


def record_process_targets() -> None:
    """Call before set-up, since `Process.start` deletes the target."""
    start = BaseProcess.start

    @functools.wraps(start)
    def start_process(process: Any) -> None:
        target = vars(process).get("_target") or type(process).run
        start(process)
        _process_targets[process] = getattr(getattr(target, "func", target), "__code__", None)

    BaseProcess.start = start_process  # type: ignore[method-assign, assignment]


def create_worker_contents(trees: Mapping[str, ast.Module]) -> Iterator[tuple[Content, list[str]]]:
    """Yield holders for the threads that wait or poll for work, each with the names of its items.

    `trees` has the program's modules by path. The counter of a `for` loop can only be compared.
    """
    yield from ((holder, []) for holder in _create_process_contents(trees))
    others = _wait_for_workers(trees)
    threads = dict.fromkeys([*(thread for thread, _ in list_queue_workers()), *others])
    for index, thread in enumerate(threads):
        functions = _list_running_loops(trees, thread)
        # The inner frames and the counters of a thread that polls depend on the time.
        is_polling = thread not in dict(list_queue_workers()) and polls_for_items(thread)
        for code, loops in functions[-1:] if is_polling else functions:
            name = f"the locals of {code.co_qualname} in thread #{index}"
            local_names = {*code.co_varnames, *code.co_cellvars}
            if names := sorted(set().union(*map(_find_carried_names, loops)) & local_names):
                get = functools.partial(_get_locals, code, names)
                put = functools.partial(_put_locals, code, names)
                yield Content(name, "", thread, get, put, _are_same_locals), names
            for counter in () if is_polling else itertools.chain(*map(_list_counters, loops)):
                get = functools.partial(_get_locals, code, [counter])
                yield (
                    Content(
                        f"{counter} among {name}", counter, thread, get, None, _are_same_locals
                    ),
                    [],
                )


def _list_running_loops(
    trees: Mapping[str, ast.Module], thread: threading.Thread
) -> list[tuple[types.CodeType, list[ast.For | ast.While]]]:
    """Return the program's functions in whose loops `thread` is, the innermost first."""
    innermost_frame = sys._current_frames().get(thread.ident or 0)
    return [
        (frame.f_code, loops)
        for frame, line in (traceback.walk_stack(innermost_frame) if innermost_frame else ())
        if (loops := _list_loops(trees.get(frame.f_code.co_filename), frame.f_code, line or 0))
    ]


def _wait_for_workers(trees: Mapping[str, ast.Module]) -> list[threading.Thread]:
    """Return the threads whose loops take items, once they have finished those of step 0."""
    threads = [
        thread
        for thread in threading.enumerate()
        if thread not in (threading.current_thread(), threading.main_thread())
        if any(
            _waits_for_input(loops[0]) or polls_for_items(thread)
            for _, loops in _list_running_loops(trees, thread)
        )
    ]
    if threads:
        wait_for_polling_threads()
    _wait_until(lambda: Activity.BUSY not in map(get_activity, threads))
    return threads


def _wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + COMPLETION_TIMEOUT_SECONDS
    while not predicate() and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)


def _waits_for_input(loop: ast.AST) -> bool:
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


def _create_process_contents(trees: Mapping[str, ast.Module]) -> Iterator[Content]:
    """Such a variable counts as changed once its process has read further input."""
    for process, code in list(_process_targets.items()):
        if not (_count_reads(process) and (names := list(_list_accumulators(trees, code)))):
            continue
        _wait_until(functools.partial(_is_idle_process, process.pid))
        for name in names:
            label = f"{name} in the worker process {process.name}"
            yield Content(label, name, process, _count_reads, None, _are_same_locals)


def _is_idle_process(pid: int) -> bool:
    return get_process_activity(pid) is not Activity.BUSY


def _count_reads(process: Any) -> tuple[int, ...]:
    """Return an empty tuple if `process` has ended."""
    with contextlib.suppress(psutil.Error, ValueError):
        if (child := psutil.Process(process.pid)).status() != psutil.STATUS_ZOMBIE:
            return (child.io_counters().read_count,)
    return ()


def _list_accumulators(
    trees: Mapping[str, ast.Module], code: types.CodeType | None
) -> Iterator[str]:
    if code is None or code.co_filename not in trees:
        return
    for function in ast.walk(trees[code.co_filename]):
        if isinstance(function, ast.FunctionDef) and function.lineno == code.co_firstlineno:
            loops = (item for item in ast.walk(function) if isinstance(item, ast.For | ast.While))
            loop = next(filter(_waits_for_input, loops), None)  # The outermost one.
            names = _find_accumulators(function, loop) if loop else set()
            usage = Usage([ast.Module([function], [])])
            yield from sorted(
                name
                for name in names
                if name not in code.co_varnames or usage.may_affect_results(name)
            )


def _find_accumulators(function: ast.FunctionDef, loop: ast.For | ast.While) -> set[str]:
    """Return the identifiers that `loop` updates from their values in an earlier iteration."""
    carried, private = _find_carried_names(loop), _list_private_identifiers(function)
    return set(_list_counters(loop)) | {
        get_identifier(target)
        for target in _list_updates(loop, set())
        if get_identifier(target) in private and not carried.isdisjoint(list_identifiers(target))
    }


def _list_updates(node: ast.AST, resets: set[str]) -> Iterator[ast.expr]:
    """Yield each updated target that neither `resets` nor a block around the update overwrites."""
    match node:
        case ast.AugAssign(target) | ast.Call(ast.Attribute(target, "append" | "extend")):
            yield from [target] * resets.isdisjoint((get_identifier(target), ast.unparse(target)))
        case ast.Assign([target], value) | ast.NamedExpr(target, value):
            yield from [target] * (get_identifier(target) in set(list_identifiers(value)) - resets)
    for _, field in ast.iter_fields(node):
        block = [x for x in (field if type(field) is list else [field]) if isinstance(x, ast.AST)]
        block_resets = resets.union(*map(_list_overwritten, block))
        for child in block:
            yield from _list_updates(child, block_resets)
            match child:  # A call before the update may fill its arguments.
                case ast.Expr(ast.Call(callee, arguments, keywords)):
                    if get_identifier(callee) not in ("print", "put", "send"):
                        values = (*arguments, *(item.value for item in keywords))
                        block_resets = block_resets.union(map(get_identifier, values))


def _list_overwritten(statement: ast.AST) -> set[str]:
    match statement:
        case ast.Assign([target], value):
            targets = target.elts if isinstance(target, ast.Tuple) else [target]
            names = {get_identifier(item) for item in targets if not _has_constant_index(item)}
            names.update(
                ast.unparse(x) for x in targets if ast.unparse(x) not in ast.unparse(value)
            )
            return names.difference(list_identifiers(value))
        case ast.For(body=body) | ast.Try(body=body) | ast.With(body=body) | ast.Module(body):
            return set().union(*map(_list_overwritten, body))
        case ast.If(_, body, other):
            first, second = (_list_overwritten(ast.Module(item, [])) for item in (body, other))
            return first & second
        case ast.Expr(ast.Call(ast.Attribute(target, "clear" | "fill"))):
            return {get_identifier(target)}
    return set()


def _has_constant_index(target: ast.expr) -> bool:
    """Return whether `target` is a boundary such as `field[0]` or `field[:, -1]`."""
    if not isinstance(target, ast.Subscript):
        return False
    indices = target.slice.elts if isinstance(target.slice, ast.Tuple) else [target.slice]
    return any(ast.unparse(index).lstrip("-").isdigit() for index in indices)


def _list_private_identifiers(function: ast.FunctionDef) -> set[str]:
    """Return those to which `function` gives a new value. Any other may be shared memory."""
    names = (item.arg for item in reversed(function.args.args))
    pairs = list(zip(names, reversed(function.args.defaults), strict=False))
    for node in ast.walk(function):
        match node:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                pairs += zip(map(get_identifier, targets), values, strict=False)
            case ast.Assign(targets, value):
                pairs += ((get_identifier(target), value) for target in targets)
    return {
        name
        for name, value in pairs
        if (
            get_identifier(value.func).removesuffix("_like") in _CREATING_FUNCTIONS
            if isinstance(value, ast.Call)
            else not isinstance(value, ast.Attribute | ast.Name | ast.Subscript)
        )
    }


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
