"""Finds the numbers that set-up derives from the clock, a process id or a child process.

They differ in each process of a rank, so a checkpoint holds them although no step changes them.
The analysis ignores scopes and the order of statements, and a false positive only costs bytes.
"""

import ast
import datetime
import numbers
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from tideover.rank.outside.holders import WHOLE, Content, Holder, Namespace, Variable
from tideover.rank.outside.syntax import get_identifier, list_identifiers

_CLOCK_FUNCTIONS = frozenset(
    "Wtime monotonic monotonic_ns now perf_counter perf_counter_ns process_time strftime time "  # noqa: SIM905
    "time_ns today utcnow".split()
)
_PROCESS_FUNCTIONS = frozenset(
    "check_output getpid getppid token_bytes token_hex uuid1 uuid4".split()  # noqa: SIM905
)
_POOL_CLASSES = frozenset(("Pool", "ProcessPoolExecutor"))
_SEEDING_FUNCTIONS = frozenset(("Random", "RandomState", "SeedSequence", "default_rng", "seed"))
_SOURCE_CALLS = frozenset(
    f"{name}()" for name in _CLOCK_FUNCTIONS | _PROCESS_FUNCTIONS | _POOL_CLASSES
)


class SetupValues:
    """The flow of values between the identifiers of `trees`, which are the program's modules."""

    def __init__(self, trees: Iterable[ast.Module]) -> None:
        nodes = [node for tree in trees for node in ast.walk(tree)]
        self._parameters: defaultdict[str, list[list[str]]] = defaultdict(list)
        self._targets: defaultdict[str, set[str]] = defaultdict(set)
        self._timestamps: set[str] = set()
        self._start_times: set[str] = set()
        self._operands: set[str] = set()
        for visit in (self._note_definition, self._note_flow):
            for node in nodes:
                visit(node)
        self._identifiers = set(pending := list(_SOURCE_CALLS))
        for name in pending:  # The list grows.
            pending += self._targets[name] - self._identifiers
            self._identifiers |= self._targets[name]
        self._identifiers -= self._start_times

    def list_variables(self, holders: Iterable[Holder]) -> Iterator[Variable]:
        """Yield the affected numbers, and the affected arrays, generators and containers."""
        for holder in holders:
            if isinstance(holder, Namespace):
                for key, value in holder.list_items():
                    name = Variable(holder, key).identifier
                    if name in self._identifiers and self._is_restored(name, value):
                        yield Variable(holder, key)
            elif holder.identifier in self._identifiers and not (
                holder.package or (isinstance(holder, Content) and not holder.is_writable)
            ):
                yield Variable(holder, WHOLE)

    def list_local_keys(self, variable: Variable) -> list[Any]:
        """Return the keys of the items of a container that each process keeps."""
        items = variable.split_items(variable.read()) if variable.has_items else {}
        return [k for k, item in items.items() if not self._is_restored(variable.identifier, item)]

    def _is_restored(self, identifier: str, value: Any) -> bool:
        """Text may name this process's scratch files, and so may its id if it is no operand."""
        if type(value) is tuple:
            return bool(value) and all(self._is_restored(identifier, item) for item in value)
        if type(value) is int and value == os.getpid():
            return identifier in self._operands
        return issubclass(type(value), numbers.Number | datetime.date | datetime.timedelta)

    def _note_definition(self, node: ast.AST) -> None:
        match node:
            case ast.Assign(targets, value) if self._is_time(value):
                self._timestamps.update(map(get_identifier, targets))
            case ast.FunctionDef(name, arguments):
                self._parameters[name].append([i.arg for i in arguments.args if i.arg != "self"])
            case ast.ClassDef(name, body=body):
                for item in body:
                    if isinstance(item, ast.FunctionDef) and item.name == "__init__":
                        self._parameters[name].append([i.arg for i in item.args.args[1:]])

    def _note_flow(self, node: ast.AST) -> None:
        match node:
            case ast.Assign(targets, value):
                self._add_flow(value, *(name for i in targets for name in _list_targets(i)))
            case (
                ast.AnnAssign(target, value=ast.expr() as value)
                | ast.NamedExpr(target, value)
                | ast.For(target, value)
                | ast.withitem(value, ast.expr() as target)
            ):
                self._add_flow(value, *_list_targets(target))
            case ast.AugAssign(target, _, value):
                self._add_flow(value, *_list_targets(target))
                self._operands.update(list_identifiers(value))
            case ast.FunctionDef(name):
                for item in ast.walk(node):
                    if isinstance(item, ast.Return) and item.value:
                        self._add_flow(item.value, f"{name}()")
            case ast.Call():
                self._note_call(node)
            case ast.BinOp(left, ast.Sub(), right) if self._is_time(left):
                self._start_times.update(list_identifiers(right))
            case ast.Compare(ast.Call() as left) if self._is_time(left):
                self._start_times.update(list_identifiers(node))  # Such as a deadline.
            case ast.BinOp(left, _, right):
                self._operands.update(map(get_identifier, (left, right)))

    def _note_call(self, call: ast.Call) -> None:
        name = get_identifier(call.func)
        for parameters in self._parameters.get(name, ()):
            for argument, parameter in zip(call.args, parameters, strict=False):
                self._add_flow(argument, parameter)
        for keyword in call.keywords:
            self._add_flow(keyword.value, keyword.arg or "")
        for argument in (
            (*call.args, *(i.value for i in call.keywords)) if name in _SEEDING_FUNCTIONS else ()
        ):
            self._operands.update(list_identifiers(argument))
            if name == "seed" and isinstance(call.func, ast.Attribute):
                self._add_flow(argument, get_identifier(call.func.value))
        if name in ("append", "extend", "fill", "update") and isinstance(call.func, ast.Attribute):
            for argument in call.args:
                self._add_flow(argument, get_identifier(call.func.value))

    def _add_flow(self, source: ast.AST, *targets: str) -> None:
        """A duration is left out, since it only feeds a timer."""
        pending = [source]
        for node in pending:  # The list grows.
            match node:
                case ast.BinOp(left, ast.Sub()) if self._is_time(left):
                    continue
                case ast.Call(function):
                    self._targets[f"{get_identifier(function)}()"].update(filter(None, targets))
                case ast.Name(name) | ast.Attribute(_, name) | ast.Constant(str(name)):
                    self._targets[name].update(filter(None, targets))
            pending += ast.iter_child_nodes(node)

    def _is_time(self, node: ast.AST) -> bool:
        if isinstance(node, ast.Call):
            return get_identifier(node.func) in _CLOCK_FUNCTIONS
        return isinstance(node, ast.Name) and node.id in self._timestamps


def _list_targets(target: ast.expr) -> list[str]:
    if isinstance(target, ast.Tuple | ast.List):
        return [name for item in target.elts for name in _list_targets(item)]
    return [get_identifier(target)]
