"""Tells from the source whether a call fills a cache, which a replacement would fill again."""

import ast
import enum
import functools
import linecache
import numbers
from collections.abc import Iterator, Sequence
from types import CodeType, FrameType

from tideover.live_objects import list_live_objects

# The code and the current line of each frame, innermost first.
CallStack = tuple[tuple[CodeType, int], ...]

_RUNTIME_PACKAGE = "tideover.rank."
_CacheWrapper = type(functools.cache(int))
_STORING_METHODS = ("append", "extend", "setdefault", "update")


def capture_call_stack(frame: FrameType | None) -> CallStack:
    """Return `frame` and its callers, up to the step loop."""
    entries = []
    while frame is not None and not frame.f_globals.get("__name__", "").startswith(
        _RUNTIME_PACKAGE
    ):
        entries.append((frame.f_code, frame.f_lineno))
        frame = frame.f_back
    return tuple(entries)


def describe_cache_key(frame: FrameType | None) -> str:
    """Describe the key under which `frame`, or the nearest caller with one, caches its result."""
    for code, line in capture_call_stack(frame):
        assert frame is not None
        if names := _list_key_names(code, line):
            values = (frame.f_locals.get(name) for name in names)
            return ascii([value for value in values if _is_plain(value)])
        frame = frame.f_back
    return ""


def _is_plain(value: object) -> bool:
    """Return whether the representation of `value` is equal in every process."""
    if type(value) is tuple:
        return all(map(_is_plain, value))
    return isinstance(value, str | numbers.Number | enum.Enum)


@functools.cache
def _list_key_names(code: CodeType, line: int) -> list[str]:
    """Return a memoised function's parameters, or the subscripts that get the result of `line`."""
    if code in _find_cached_codes():
        return list(code.co_varnames[: code.co_argcount + code.co_kwonlyargcount])
    scope = _parse_function(code)
    result_names = _find_result_names(scope, line)
    return [
        name
        for node in ast.walk(scope)
        if isinstance(node, ast.Subscript) and isinstance(node.ctx, ast.Store)
        if result_names.issuperset(_iterate_names(node.value))
        for name in _iterate_names(node.slice)
    ]


def _find_cached_codes() -> set[CodeType | None]:
    return {
        getattr(item.__wrapped__, "__code__", None)
        for item in list_live_objects()
        if type(item) is _CacheWrapper
    }


@functools.cache
def is_cache_fill(stack: CallStack) -> bool:
    """Return whether the innermost call is made because its result is missing.

    That holds in an import, under `functools.cache`, and after a test or a failed lookup of a name
    that gets the result.
    """
    if any(code.co_filename.startswith("<frozen importlib") for code, _ in stack):
        return True
    result_names: set[str] = set()
    for code, line in stack:
        scope = _parse_function(code)
        result_names |= _find_result_names(scope, line)
        for node in ast.walk(scope):
            if _is_guard(node, line, result_names):
                return True
    return not _find_cached_codes().isdisjoint(code for code, _ in stack)


def _parse_function(code: CodeType) -> ast.Module:
    """Return the body of `code`, which is empty unless its source has a `def` for it."""
    try:
        module = ast.parse("".join(linecache.getlines(code.co_filename)))
    except SyntaxError:  # The file was edited after its import.
        return ast.Module([], [])
    for node in ast.walk(module):
        if isinstance(node, ast.FunctionDef) and node.name == code.co_name:
            first_line = min([node.lineno, *(item.lineno for item in node.decorator_list)])
            if first_line == code.co_firstlineno:
                return ast.Module(node.body, [])
    return ast.Module([], [])


def _is_guard(node: ast.AST, line: int, result_names: set[str]) -> bool:
    """Return whether `node` looks a result name up, and can then skip `line`."""
    lookups: Sequence[ast.AST]
    match node:
        case ast.If() | ast.IfExp() | ast.While():
            lookups = [node.test]
        case ast.BoolOp():
            lookups = node.values[:1]
        case ast.Try() | ast.With() if not any(_contains_line(item, line) for item in node.body):
            lookups = node.body
        case _:
            return False
    has_early_return = node.lineno < line and ast.Return in map(type, ast.walk(node))
    return (has_early_return or _contains_line(node, line)) and any(
        not result_names.isdisjoint(_iterate_names(lookup)) for lookup in lookups
    )


def _find_result_names(scope: ast.AST, line: int) -> set[str]:
    """Return the names that the statement at `line` stores into, and those assigned from them."""
    names: set[str] = set()
    statements = (
        node
        for node in ast.walk(scope)
        if isinstance(node, (ast.Assign, ast.AnnAssign, ast.Return, ast.Expr)) and node.value
    )
    for node in sorted(statements, key=lambda node: node.lineno):
        assert node.value is not None
        if _contains_line(node, line) or not names.isdisjoint(_iterate_names(node.value)):
            names.update(_iterate_stored_names(node))
    return names


def _iterate_stored_names(statement: ast.AST) -> Iterator[str]:
    for node in ast.walk(statement):
        match node:
            case ast.Name(id=name, ctx=ast.Store()) | ast.Attribute(attr=name, ctx=ast.Store()):
                yield name
            case ast.Subscript(ctx=ast.Store()):
                yield from _iterate_names(node)
            case ast.Call(func=ast.Attribute(attr=name, value=container)) if (
                name in _STORING_METHODS
            ):
                yield from _iterate_names(container)
            case ast.Call(func=ast.Name(id="setattr"), args=[_, attribute, _]):
                yield from _iterate_names(attribute)


def _iterate_names(expression: ast.AST) -> Iterator[str]:
    """Yield variables, attributes and string keys, but no owner: `self.rows` is just `rows`."""
    match expression:
        case ast.Name(id=name) | ast.Attribute(attr=name) | ast.Constant(value=str(name)):
            yield name
        case ast.Subscript(value=container, slice=key):
            yield from _iterate_names(container)
            if isinstance(key, ast.Constant):
                yield from _iterate_names(key)
        case ast.Call(func=ast.Attribute(value=container), args=arguments):
            for item in (container, *arguments):
                yield from _iterate_names(item)
        case _:
            for child in ast.iter_child_nodes(expression):
                yield from _iterate_names(child)


def _contains_line(node: ast.stmt | ast.expr, line: int) -> bool:
    return node.lineno <= line <= (node.end_lineno or node.lineno)
