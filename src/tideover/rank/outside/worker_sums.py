"""Tells from the source a sum from a work array, in a worker process that cannot be saved."""

import ast
from collections.abc import Iterator

from tideover.rank.outside.syntax import get_identifier, list_identifiers
from tideover.rank.outside.worker_locals import find_carried_names

_CREATING_FUNCTIONS = frozenset(
    "Counter array copy defaultdict deque dict empty float full int list ones zeros".split()  # noqa: SIM905
)


def find_accumulators(function: ast.FunctionDef, loop: ast.For | ast.While) -> set[str]:
    """Return the identifiers that `loop` updates from their values in an earlier iteration."""
    carried, private = find_carried_names(loop), _list_private_identifiers(function)
    return {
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
