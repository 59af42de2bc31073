"""Recognises in the steps' source that a restored program creates its lost artists again."""

import ast
from collections.abc import Collection

from tideover.rank.outside.syntax import get_key, list_identifiers

_ARTIST_LISTS = frozenset(("collections", "get_legend", "get_lines", "lines", "patches", "texts"))
_RENDERING_METHODS = frozenset(("draw", "savefig"))


def is_replaced_in_each_frame(name: str, nodes: Collection[ast.AST]) -> bool:
    """Return whether `nodes` only test and remove `name`, and assign it just before they render."""
    reads, harmless_reads, is_rendered = set[ast.AST](), set[ast.AST](), False
    for node in nodes:
        if isinstance(getattr(node, "ctx", None), ast.Load) and get_key(node) == name:
            reads.add(node)
        match node:
            case (
                ast.Call(ast.Attribute(value, "remove"), [])
                | ast.Compare(value, [ast.Is() | ast.IsNot()], [ast.Constant(None)])
                | ast.If(value)
                | ast.For(_, value, [ast.Expr(ast.Call(ast.Attribute(_, "remove"), []))])
            ):
                harmless_reads.add(value)
        if isinstance(body := getattr(node, "body", None), list):
            is_rendered |= _renders_after_assignment(name, body)
    return is_rendered and bool(reads) and reads <= harmless_reads


def has_test_of_artists(nodes: Collection[ast.AST]) -> bool:
    """Return whether `nodes` inspect artists, as `if not axes.lines` or a selective removal do."""
    expressions = [node.test for node in nodes if isinstance(node, ast.If)]
    expressions += (
        node.iter
        for node in nodes
        if isinstance(node, ast.For) and "remove" in list_identifiers(node)
        if any(isinstance(statement, ast.If) for statement in node.body)
    )
    return any(
        isinstance(part, ast.Attribute) and part.attr in _ARTIST_LISTS
        for expression in expressions
        for part in ast.walk(expression)
    )


def list_refilled_images(block: list[ast.stmt], function: ast.FunctionDef) -> list[ast.Call]:
    """Return each `imshow` with fixed limits whose data every frame sets, and those calls."""
    calls: list[ast.Call] = []
    for statement in block:
        match statement:
            case ast.Assign([target], ast.Call(ast.Attribute(_, "imshow"), [data]) as call):
                refills = [
                    node
                    for node in ast.walk(function)
                    if isinstance(node, ast.Call)
                    and isinstance(node.func, ast.Attribute)
                    and node.func.attr in ("set_array", "set_data")
                    and get_key(node.func.value) == get_key(target)
                    and (
                        node.lineno > block[-1].lineno or ast.dump(data) in map(ast.dump, node.args)
                    )
                ]
                if refills and {"vmin", "vmax"} <= {item.arg for item in call.keywords}:
                    calls += call, *refills
    return calls


def _renders_after_assignment(name: str, body: list[ast.stmt]) -> bool:
    for index, statement in enumerate(body):
        if isinstance(statement, ast.Assign) and name in list_identifiers(statement.targets[0]):
            before, after = (ast.Module(part, []) for part in (body[:index], body[index + 1 :]))
            is_removed = "remove" in list_identifiers(before)
            return is_removed and not _RENDERING_METHODS.isdisjoint(list_identifiers(after))
    return False
