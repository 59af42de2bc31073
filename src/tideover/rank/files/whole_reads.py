"""Finds in the program's source the reads whose result changes if a record is appended.

Their system calls equal those of a step that reads all records and uses one, whose file may grow.
"""

import ast
import functools

from tideover.rank.outside.syntax import get_identifier
from tideover.rank.value_uses import Parents, is_diagnostic, list_uses, parse_source

_READER_NAMES = frozenset(
    ("fromfile", "genfromtxt", "loadtxt", "open", "read_bytes", "read_csv", "read_text")
)
_LIMIT_KEYWORDS = frozenset(("chunksize", "count", "max_rows", "nrows", "unpack", None))
# Their results have the same records.
_CONVERSION_NAMES = frozenset(
    (
        *("abs", "array", "asarray", "iloc", "list", "loadtxt", "read", "readlines", "split"),
        *("splitlines", "strip", "to_numpy", "values"),
    )
)
_REDUCTION_NAMES = frozenset(
    ("average", "max", "mean", "median", "min", "nanmean", "nansum", "prod", "std", "sum", "var")
)


@functools.cache
def find_whole_reads(path: str) -> frozenset[int]:
    """Return the lines that read a file, and then reduce its records or use its last one."""
    parents = parse_source(path)
    lines: dict[int, bool] = {}
    for node in parents:
        if isinstance(node, ast.Call) and get_identifier(node.func) in _READER_NAMES:
            keywords = {item.arg for item in node.keywords}
            is_complete = len(node.args) < 3 and keywords.isdisjoint(_LIMIT_KEYWORDS)
            is_whole = is_complete and _depends_on_end(node, parents)
            lines[node.lineno] = lines.get(node.lineno, True) and is_whole
    return frozenset(filter(lines.get, lines))


def _depends_on_end(node: ast.AST, parents: Parents) -> bool:
    """`node` is an expression with all records."""
    match parent := parents[node]:
        case ast.Assign([ast.Name(name)]):
            return any(_depends_on_end(use, parents) for use in list_uses(name, parent, parents))
        case ast.withitem(_, ast.Name(name) as target):
            return any(_depends_on_end(use, parents) for use in list_uses(name, target, parents))
        case ast.BinOp():
            return _depends_on_end(parent, parents)
        case ast.comprehension(ifs=[]):
            return _depends_on_end(parents[parent], parents)
        case ast.Subscript(value, ast.Tuple([index, *_]) | index) if value is node:
            match index:
                case ast.Slice(_, None) | ast.Constant(str()):
                    return _depends_on_end(parent, parents)
                case ast.UnaryOp(ast.USub(), ast.Constant()):
                    return _is_result(parent, parents)
            return False
        case ast.Attribute(_, name):
            call = parents[parent]
            if isinstance(call, ast.Call) and call.func is parent:
                return not call.args and _follow_call(call, parents)
            return name in _CONVERSION_NAMES and _depends_on_end(parent, parents)
    return isinstance(parent, ast.Call) and parent.args == [node] and _follow_call(parent, parents)


def _follow_call(call: ast.Call, parents: Parents) -> bool:
    name = get_identifier(call.func)
    if any(ast.unparse(item) != "axis=0" for item in call.keywords):
        return False
    if name in _CONVERSION_NAMES:
        return _depends_on_end(call, parents)
    return name in _REDUCTION_NAMES and _is_result(call, parents)


def _is_result(node: ast.AST, parents: Parents) -> bool:
    """With a comparison a step may test whether its record has arrived."""
    statement = node
    while not isinstance(statement, (ast.stmt, ast.Compare)):
        statement = parents[statement]
    match statement:
        case ast.Assign([ast.Name(name)]):
            return any(_is_result(use, parents) for use in list_uses(name, statement, parents))
    return not (isinstance(statement, (ast.Compare, ast.Raise)) or is_diagnostic(node, parents))
