"""Finds in the program's source the filters through which the results of a search pass."""

import ast
import functools
import linecache
import sys
from collections.abc import Iterator
from types import CodeType
from typing import Any, NamedTuple

from tideover.rank.outside.syntax import get_identifier

_SEARCH_NAMES = frozenset(("glob", "iglob", "iterdir", "listdir"))
# A filter that calls nothing else has no effect and does no I/O.
_PURE_NAMES = frozenset(
    (
        *("Get_rank", "Path", "basename", "endswith", "fnmatch", "format", "fullmatch", "group"),
        *("int", "match", "partition", "removeprefix", "removesuffix", "rpartition", "rsplit"),
        *("search", "split", "splitext", "startswith", "str", "zfill"),
    )
)
_READER_NAMES = frozenset(
    (
        *("Dataset", "File", "fromfile", "genfromtxt", "load", "loadtxt", "open", "open_dataset"),
        *("read_bytes", "read_csv", "read_text"),
    )
)
_BRANCH_TYPES = (ast.BoolOp, ast.If, ast.IfExp, ast.Match)

_Filters = tuple[tuple[str, CodeType], ...]
_Parents = dict[ast.AST, ast.AST]


class Consumer(NamedTuple):
    """`filters` are variables and tests. With `is_final`, all that passes is read or counted."""

    filters: _Filters
    is_final: bool
    is_printed: bool = False


@functools.cache
def find_searches(path: str) -> dict[int, tuple[str, list[Consumer]]]:
    """Return the function and the consumers of each line's search. `glob.glob` is "iglob"."""
    try:
        tree = ast.parse("".join(linecache.getlines(path)))
    except SyntaxError:  # The file was edited after its import.
        return {}
    parents = {child: node for node in ast.walk(tree) for child in ast.iter_child_nodes(node)}
    searches: dict[int, tuple[str, list[Consumer]]] = {}
    for node in ast.walk(tree):
        if isinstance(node, ast.Call) and (function := get_identifier(node.func)) in _SEARCH_NAMES:
            function = "iglob" if ast.unparse(node.func) in ("glob", "glob.glob") else function
            consumers = [] if node.lineno in searches else [*_follow_result(node, parents, ())]
            searches[node.lineno] = function, consumers
    return searches


def _follow_result(node: ast.AST, parents: _Parents, filters: _Filters) -> Iterator[Consumer]:
    """Yield the consumers of the expression `node`, which has the results that pass `filters`."""
    match parent := parents[node]:
        case ast.Call(ast.Name("list" | "set" | "sorted" | "tuple")):
            yield from _follow_result(parent, parents, filters)
        case ast.Call(ast.Name("len")):
            yield Consumer(filters, not _is_diagnostic(parent, parents))
        case ast.Assign([ast.Name(name)]):
            for use in _list_uses(name, parent, parents):
                yield from _follow_result(use, parents, filters)
        case ast.comprehension(ast.Name(name), _, tests) if all(map(_is_pure, tests)):
            filters += _compile_filters(name, tests)
            yield from _follow_comprehension(name, parents[parent], parents, filters)
        case ast.For(ast.Name(name), _, body):
            match body:
                case [ast.If(test, [ast.Continue()], []), *rest] if _is_pure(test):
                    filters += _compile_filters(name, [ast.UnaryOp(ast.Not(), test)])
                    body = rest or body
                case [ast.If(test, rest, [])] if _is_pure(test):
                    filters, body = filters + _compile_filters(name, [test]), rest
            yield Consumer(filters, _reads_file(name, ast.Module(body, [])))
        case ast.Call(ast.Name("print")) | ast.FormattedValue():
            yield Consumer(filters, False, _is_diagnostic(node, parents))
        case _:
            yield Consumer(filters, False)


def _follow_comprehension(
    name: str, node: Any, parents: _Parents, filters: _Filters
) -> Iterator[Consumer]:
    element = node.value if isinstance(node, ast.DictComp) else node.elt
    is_sum = get_identifier(getattr(parents[node], "func", node)) == "sum"
    if len(node.generators) > 1:
        yield Consumer(filters, False)
    elif ast.unparse(element) == name and not isinstance(node, ast.DictComp):
        yield from _follow_result(node, parents, filters)
    elif is_sum and _is_pure(element):
        filters += _compile_filters(name, [element])
        yield Consumer(filters, not _is_diagnostic(node, parents))
    else:
        yield Consumer(filters, _reads_file(name, element))


def _list_uses(name: str, assignment: ast.Assign, parents: _Parents) -> list[ast.Name]:
    """Return the reads of the variable in later lines, up to its next assignment."""
    scope: ast.AST = assignment
    while not isinstance(scope, (ast.FunctionDef, ast.Module)):
        scope = parents[scope]
    nodes = [
        node
        for node in ast.walk(scope)
        if isinstance(node, ast.Name) and node.id == name
        if node.lineno > (assignment.end_lineno or 0)
    ]
    stores = (node.lineno for node in nodes if not isinstance(node.ctx, ast.Load))
    last_line = min(stores, default=sys.maxsize)
    return [node for node in nodes if isinstance(node.ctx, ast.Load) and node.lineno <= last_line]


def _is_diagnostic(node: ast.AST, parents: _Parents) -> bool:
    """Return whether the value of `node` is only printed, logged or asserted."""
    while not isinstance(node, ast.stmt):
        node = parents[node]
    if isinstance(node, ast.Assign) and isinstance(target := node.targets[0], ast.Name):
        return all(_is_diagnostic(use, parents) for use in _list_uses(target.id, node, parents))
    calls = (get_identifier(item.func) for item in ast.walk(node) if isinstance(item, ast.Call))
    return isinstance(node, ast.Assert) or not {"debug", "info", "log", "print"}.isdisjoint(calls)


def _is_pure(test: ast.expr) -> bool:
    calls = (item for item in ast.walk(test) if isinstance(item, ast.Call))
    return all(get_identifier(call.func) in _PURE_NAMES for call in calls)


def _compile_filters(name: str, tests: list[ast.expr]) -> _Filters:
    return tuple((name, compile(f"({ast.unparse(test)})", "<filter>", "eval")) for test in tests)


def _reads_file(name: str, node: ast.AST) -> bool:
    """Return whether `node` unconditionally opens a path that depends on the variable `name`."""
    nodes = list(ast.walk(node))
    return not any(isinstance(item, _BRANCH_TYPES) for item in nodes) and any(
        get_identifier(item.func) in _READER_NAMES and name in map(get_identifier, ast.walk(item))
        for item in nodes
        if isinstance(item, ast.Call)
    )
