"""Finds in the program's source the tests for a file that can change a result.

Any other only makes a step sleep, print or exit.
"""

import ast
import functools

from tideover.rank.outside.syntax import get_identifier, is_report
from tideover.rank.value_uses import Parents, find_scope, is_diagnostic, list_uses, parse_source


@functools.cache
def is_decisive(path: str, line_number: int) -> bool:
    """Return whether the innermost statement at that line of the module `path` has an effect."""
    parents = parse_source(path)
    statements = [
        node
        for node in parents  # In breadth-first order.
        if isinstance(node, ast.stmt) and node.lineno <= line_number <= (node.end_lineno or 0)
    ]
    if not statements:
        return False
    # The body of a one-line `if` is not the test.
    statement = next(node for node in statements if node.lineno == statements[-1].lineno)
    return _has_effect(statement, parents)


def _has_effect(node: ast.AST, parents: Parents) -> bool:
    while not isinstance(node, ast.stmt):
        node = parents[node]
    match node:
        case ast.If() | ast.While():
            return any(_has_effect(item, parents) for item in (*node.body, *node.orelse))
        case ast.Break():
            while not isinstance(node, ast.AsyncFor | ast.For | ast.While):
                node = parents[node]
            calls = (item for item in ast.walk(node) if isinstance(item, ast.Call))
            return all(get_identifier(call.func) != "sleep" for call in calls)
        case ast.With():
            return any(_has_effect(item, parents) for item in node.body)
        case ast.Expr(ast.Call(function) as call):
            is_wait = get_identifier(function) in ("Abort", "Barrier", "barrier", "exit", "sleep")
            return not (is_wait or is_report(call) or is_diagnostic(call, parents))
        case ast.Assign([ast.Name(name)]) if not _is_shared(name, find_scope(node, parents)):
            return any(_has_effect(use, parents) for use in list_uses(name, node, parents))
    return not isinstance(node, (ast.Assert, ast.Pass, ast.Raise))


def _is_shared(name: str, scope: ast.AST) -> bool:
    declarations = (node for node in ast.walk(scope) if isinstance(node, ast.Global | ast.Nonlocal))
    return any(name in node.names for node in declarations)
