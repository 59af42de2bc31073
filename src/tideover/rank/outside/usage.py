"""Derives from the program's source how it uses each identifier.

The analysis ignores scopes and the order of statements. A variable or attribute counts as affecting
the results unless every read of its identifier is known not to.
"""

import ast
from collections import defaultdict
from collections.abc import Iterable

from tideover.rank.outside.syntax import get_identifier, is_report, list_identifiers

_PURE_FUNCTIONS = frozenset(
    "abs all any bool float format getpid int join len list max mean median min monotonic next "  # noqa: SIM905
    "perf_counter range repr round sorted str sum time tuple".split()
)
_MUTATING_METHODS = frozenset(("add", "append", "appendleft", "clear", "extend", "update"))
_REFLECTING_FUNCTIONS = frozenset(("eval", "exec", "globals", "locals"))
_SIGNALLING_FUNCTIONS = frozenset(("_exit", "kill", "sleep"))
_NEW_VALUE_NODES = (ast.BinOp, ast.Constant, ast.Dict, ast.List, ast.Set, ast.UnaryOp)


class Usage:
    """The uses of identifiers in `trees`, which are all of the program's modules.

    Attributes:
        assigned_attributes: The attributes that statements assign, by their owner's identifier.
    """

    def __init__(self, trees: Iterable[ast.Module]) -> None:
        self.assigned_attributes: defaultdict[str, set[str]] = defaultdict(set)
        self.receivers: set[str] = set()  # Those on which a statement calls `append` or the like.
        self._affecting: set[str] = set()
        self._printed: set[str] = set()
        self._has_reflection = False
        self._sources: defaultdict[str, set[str]] = defaultdict(set)  # Of each assigned name.
        self._signal_conditions: set[str] = set()
        self._imported: set[str] = set()
        self._reflected: set[str] = set()
        self._declared: set[str] = set()  # As global or nonlocal.
        self._mutated: set[str] = set()
        self._possible_aliases: set[str] = set()
        for tree in trees:
            self._visit(tree)
            for node in ast.walk(tree):
                self._classify(node)
        self._affecting = self._add_sources(self._affecting)
        self._has_reflection |= not self._imported.isdisjoint(self._reflected)
        # Such a name is never read, but selects the object that a statement changes in place.
        selectors = self._declared & self._mutated & self._possible_aliases
        self._printed = self._add_sources(self._printed | selectors)
        self._signal_conditions = self._add_sources(self._signal_conditions)

    def is_process_marker(self, identifier: str) -> bool:
        """Return whether the value only decides when this process sleeps, exits or is signalled."""
        return identifier in self._signal_conditions and not self.may_be_shown(identifier)

    def may_be_shown(self, identifier: str) -> bool:
        """Return whether the value may affect the results, or be printed."""
        return identifier in self._printed or self.may_affect_results(identifier)

    def may_affect_results(self, identifier: str) -> bool:
        """Return False if the value can only reach a standard stream or a signal."""
        return identifier in self._affecting or self._has_reflection

    def _add_sources(self, identifiers: set[str]) -> set[str]:
        pending, found = list(identifiers), set(identifiers)
        while pending:
            pending += self._sources[identifier := pending.pop()] - found
            found |= self._sources[identifier]
        return found

    def _classify(self, node: ast.AST) -> None:
        match node:
            case ast.Call() if is_report(node) and get_identifier(node.func) in (
                "print",
                "write",
            ):
                self._printed.update(list_identifiers(node))
            case ast.If(test) if any(
                isinstance(item, ast.Call) and get_identifier(item.func) in _SIGNALLING_FUNCTIONS
                for item in ast.walk(node)
            ):
                self._signal_conditions.update(list_identifiers(test))
            case ast.alias(name, alias):
                self._imported.update((alias or name).split("."), ["modules"])
            case ast.Call(ast.Name("getattr"), [_, ast.Constant(), *_]):
                pass
            case ast.Call(ast.Name("getattr" | "vars"), [owner, *_]) | ast.Attribute(
                owner, "__dict__"
            ):
                self._reflected.add(get_identifier(owner))
            case ast.Attribute(owner, attr, ast.Store()):
                self.assigned_attributes[get_identifier(owner)].add(attr)
            case ast.Global(names) | ast.Nonlocal(names):
                self._declared.update(names)
            case ast.AugAssign(ast.Name(name)):
                self._mutated.add(name)
            case ast.Attribute(ast.Name(name), attr) if attr in _MUTATING_METHODS:
                self._mutated.add(name)
            case ast.Assign(targets, value) if not isinstance(value, _NEW_VALUE_NODES):
                self._possible_aliases.update(*map(list_identifiers, targets))
            case ast.For(target) | ast.NamedExpr(target):
                self._possible_aliases.update(list_identifiers(target))

    def _visit(self, node: ast.AST) -> None:
        """Mark what `node` reads as affecting the results, but for the harmless statements."""
        if isinstance(node, ast.stmt) and (targets := _list_harmless_targets(node)) is not None:
            for target in targets:
                self._sources[target].update(list_identifiers(node))
            return
        match node:
            case ast.Expr(ast.Call(ast.Attribute(ast.Name(name), attr), arguments, keywords)) if (
                attr in _MUTATING_METHODS
            ):
                self.receivers.add(name)
                for argument in (*arguments, *keywords):
                    self._visit(argument)
                return
            case ast.Name(id=name) if name in _REFLECTING_FUNCTIONS:
                self._has_reflection = True
            case (
                ast.Name(id=name, ctx=ast.Load())
                | ast.Attribute(attr=name, ctx=ast.Load())
                | ast.Constant(value=str(name))
                | ast.alias(name=name)
            ):
                self._affecting.add(name)
        for child in ast.iter_child_nodes(node):
            self._visit(child)


def _list_harmless_targets(statement: ast.stmt) -> set[str] | None:
    """Return the names that `statement` assigns, or None if it may have another lasting effect."""
    match statement:
        case ast.Pass() | ast.Global() | ast.Nonlocal():
            return set()
        case ast.Expr(ast.Call() as call) if is_report(call):
            return set() if all(map(_is_pure, [*call.args, *call.keywords])) else None
        case ast.Assign(targets, value) if all(type(target) is ast.Name for target in targets):
            return set(map(get_identifier, targets)) if _is_pure(value) else None
        case ast.If(test, body, orelse) if _is_pure(test):
            parts = [_list_harmless_targets(part) for part in body + orelse]
            return None if None in parts else set().union(*filter(None, parts))
    return None


def _is_pure(expression: ast.AST) -> bool:
    return not any(
        isinstance(node, ast.NamedExpr | ast.Yield | ast.YieldFrom | ast.Await)
        or (isinstance(node, ast.Call) and get_identifier(node.func) not in _PURE_FUNCTIONS)
        or (isinstance(node, ast.keyword) and node.arg == "out")
        for node in ast.walk(expression)
    )
