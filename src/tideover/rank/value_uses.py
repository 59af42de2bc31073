"""Follows a value through the variables of a function in the program's source."""

import ast
import linecache
import sys

from tideover.rank.outside.syntax import get_identifier, is_report

Parents = dict[ast.AST, ast.AST]

_DIAGNOSTIC_NAMES = frozenset(("debug", "info", "log", "print", "warning"))


def parse_source(path: str) -> Parents:
    """Return the parent of each node of the module `path`."""
    try:
        tree = ast.parse("".join(linecache.getlines(path)))
    except SyntaxError:  # The file was edited after its import.
        return {}
    return {child: node for node in ast.walk(tree) for child in ast.iter_child_nodes(node)}


def find_scope(node: ast.AST, parents: Parents) -> ast.FunctionDef | ast.Module:
    """Return the innermost function around `node`, or else its module."""
    while not isinstance(node, (ast.FunctionDef, ast.Module)):
        node = parents[node]
    return node


def list_uses(
    name: str, binding: ast.stmt | ast.expr | ast.arg, parents: Parents
) -> list[ast.Name]:
    """Return the reads of the variable after `binding`, up to its next assignment."""
    nodes = [
        node
        for node in ast.walk(find_scope(binding, parents))
        if isinstance(node, ast.Name) and node.id == name
        if (node.lineno, node.col_offset) >= (binding.end_lineno, binding.end_col_offset)
    ]
    stores = (node.lineno for node in nodes if not isinstance(node.ctx, ast.Load))
    last_line = min(stores, default=sys.maxsize)
    return [node for node in nodes if isinstance(node.ctx, ast.Load) and node.lineno <= last_line]


def is_diagnostic(node: ast.AST, parents: Parents) -> bool:
    """Return whether the value of `node` is only printed, logged or asserted."""
    while not isinstance(node, ast.stmt):
        node = parents[node]
    if isinstance(node, ast.Assign) and isinstance(target := node.targets[0], ast.Name):
        return all(is_diagnostic(use, parents) for use in list_uses(target.id, node, parents))
    return isinstance(node, ast.Assert) or any(
        get_identifier(item.func) in _DIAGNOSTIC_NAMES or is_report(item)
        for item in ast.walk(node)
        if isinstance(item, ast.Call)
    )
