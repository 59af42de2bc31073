"""Finds the values that set-up derives from the clock, a process id or a child process.

They differ in each process of a rank, so a checkpoint holds them although no step changes them.
The analysis ignores the order of statements, and a false positive only costs bytes.
"""

import ast
import copy
import datetime
import functools
import logging
import numbers
import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from tideover.rank.outside.holders import WHOLE, Content, Holder, Namespace, Variable
from tideover.rank.outside.setup_paths import setup_paths
from tideover.rank.outside.syntax import get_identifier, get_key, list_identifiers

_CLOCK_FUNCTIONS = frozenset(
    "Wtime monotonic monotonic_ns now perf_counter perf_counter_ns process_time strftime time "  # noqa: SIM905
    "time_ns today utcnow".split()
)
_CHILD_FUNCTIONS = frozenset(("Pool", "ProcessPoolExecutor", "check_output"))
_PROCESS_FUNCTIONS = _CHILD_FUNCTIONS | frozenset(
    "getpid getppid token_bytes token_hex uuid1 uuid4".split()  # noqa: SIM905
)
_UUID_FUNCTIONS = frozenset(("uuid1", "uuid4"))
_CREDENTIAL_NAME = re.compile("auth|credential|key|passw|secret|signature|token", re.IGNORECASE)
_INSERTING_METHODS = frozenset(("add", "append", "appendleft", "extend"))
_SEEDING_FUNCTIONS = frozenset(("Random", "RandomState", "SeedSequence", "default_rng", "seed"))

# The function that has each local variable.
_Scope = dict[str, ast.FunctionDef]
# An identifier, or `name()` for a function's result, and the function to which it is local.
_Name = tuple[str, ast.FunctionDef | None]


class SetupValues:
    """The flow of values between the names of `trees`, which are the program's modules."""

    def __init__(self, trees: Iterable[ast.Module], step_nodes: Iterable[ast.AST]) -> None:
        nodes = [item for tree in trees for item in _walk_scopes(tree)]
        self._functions: defaultdict[str, list[ast.FunctionDef]] = defaultdict(list)
        self._targets: defaultdict[_Name, set[_Name]] = defaultdict(set)
        self._members: set[str] = set()  # The attributes and keys that the program assigns.
        self._timestamps: set[str] = set()
        self._start_times: set[str] = set()
        self._operands: set[str] = set()
        self._outside_paths: set[str] = set()  # Those in affected variables.
        self._step_texts = set(map(_get_text, step_nodes := list(step_nodes)))
        self._key_text = ""  # The keys of unrestored dicts.
        self._logger_text = "\0".join(logging.Logger.manager.loggerDict)
        for node, _, _ in nodes:
            self._note_definition(node)
        for node, scope, function in nodes:
            self._note_flow(node, scope, function)
        assigned, assigned_texts = self._find_identifiers()
        self._note_insertions(nodes)
        self._identifiers, local_texts = self._find_identifiers()
        # An inserted variable of the environment does not make a stamp each process's own.
        self._local_texts = assigned_texts | (local_texts - assigned)
        # A logger is looked up again by a step, or with the same identifier in a second section.
        sections: list[Iterable[ast.AST]] = [*_split_sections(nodes), step_nodes]
        counts = Counter(x for section in sections for x in set(_list_logger_identifiers(section)))
        self._logger_identifiers = {name for name, count in counts.items() if count > 1}
        setup_paths.stop()

    def _find_identifiers(self) -> tuple[set[str], set[str]]:
        """Return the affected identifiers, and those whose text each process keeps."""
        identifiers = self._find_reached(_CLOCK_FUNCTIONS | _PROCESS_FUNCTIONS) - self._start_times
        texts = self._find_reached(_PROCESS_FUNCTIONS - _UUID_FUNCTIONS | {"getenv"})
        return identifiers, texts | self._find_reached(["environ"], suffix="")

    def _note_insertions(self, nodes: list[tuple[ast.AST, _Scope, ast.FunctionDef | None]]) -> None:
        """A container is affected if it starts empty, and gets only affected items."""
        items: defaultdict[_Name, set[str]] = defaultdict(set)
        empty_names: set[_Name] = set()
        for index, (node, scope, _) in enumerate(nodes):
            match node:
                case ast.Call(ast.Attribute(owner, method), [item]) if method in _INSERTING_METHODS:
                    self._add_flow(item, scope, [] if method == "extend" else [(str(index), None)])
                    for name in _list_targets(owner, scope):
                        items[name].add(str(index))
                case ast.Assign([target], value):
                    pairs = zip(
                        *(getattr(x, "elts", 0) or [x] for x in (target, value)), strict=False
                    )
                    for left, right in pairs:
                        if _is_empty_container(right):
                            empty_names.update(_list_targets(left, scope))
        affected = self._find_identifiers()[0] if items else set()
        for name in empty_names:
            for key in items[name] if items[name] <= affected else ():
                self._targets[key, None].add(name)

    def _find_reached(self, sources: Iterable[str], suffix: str = "()") -> set[str]:
        return self._follow_flow([(name + suffix, None) for name in sources])

    def _is_logger_key(self, identifier: str, text: str) -> bool:
        """Return whether `text` is in the name of a logger that the program looks up again."""
        if text not in self._logger_text:
            return False
        reached = self._follow_flow([name for name in self._targets if name[0] == identifier])
        return not self._logger_identifiers.isdisjoint({identifier, *reached})

    def _is_in_rebuilt_path(self, text: str) -> bool:
        """Return whether steps build from `text` a path that an unrestored variable has too."""
        heads = (path.partition(text)[0] for path in self._outside_paths if text in path)
        prefixes = tuple(head[head.rfind("/", 0, -1) + 1 :] for head in heads if head)
        return any(item.endswith(prefixes) for item in self._step_texts)

    def _follow_flow(self, pending: list[_Name]) -> set[str]:
        reached = set(pending)
        for name in pending:  # The list grows.
            pending += self._targets[name] - reached
            reached |= self._targets[name]
        return {identifier for identifier, _ in reached}

    def list_variables(self, holders: list[Holder]) -> Iterator[Variable]:
        """Yield the affected numbers, and the affected arrays, generators and containers."""
        owners = (
            holder.owner
            for holder in holders
            if isinstance(holder, Content) and isinstance(holder.owner, dict)
            if not any(map(self._is_restored, *self._list_items(Variable(holder, WHOLE))[1:]))
        )
        keys = (key for owner in owners for key in dict.keys(owner))
        self._key_text = "\0".join(key for key in keys if type(key) is str)
        self._outside_paths = {
            str(value)
            for holder in holders
            if isinstance(holder, Namespace)
            for key, value in holder.list_items()
            if key in self._identifiers and issubclass(type(value), str | Path)
            if setup_paths.is_named_by(str(value))
        }
        for holder in holders:
            if holder.package or (isinstance(holder, Content) and not holder.is_writable):
                continue
            if isinstance(holder, Namespace):
                for key, value in holder.list_items():
                    if self._is_restored(Variable(holder, key).identifier, value):
                        yield Variable(holder, key)
            elif (variable := Variable(holder, WHOLE)).has_items:
                if any(map(self._is_restored, *self._list_items(variable)[1:])):
                    yield variable
            elif type(holder.owner) is set:
                is_restored = functools.partial(self._is_restored, holder.identifier)
                if holder.owner and all(map(is_restored, holder.owner)):
                    yield variable
            elif holder.identifier in self._identifiers or _get_key(holder) in self._identifiers:
                yield variable

    def is_result_of_child(self, variable: Variable) -> bool:
        """Return whether only a child process affects `variable`, so that a new job computes it."""
        others = self._find_reached(_CLOCK_FUNCTIONS | _PROCESS_FUNCTIONS - _CHILD_FUNCTIONS)
        item_names = self._list_items(variable)[1] if variable.has_items else []
        return others.isdisjoint([variable.identifier, _get_key(variable.holder), *item_names])

    @functools.cached_property
    def process_identifiers(self) -> set[str]:
        """Those whose values may differ in each process, start times included."""
        return self._find_reached(_CLOCK_FUNCTIONS | _PROCESS_FUNCTIONS)

    def list_local_keys(self, variable: Variable) -> list[Any]:
        """Return the keys of the items of a container that each process keeps."""
        items = zip(*self._list_items(variable), strict=True) if variable.has_items else ()
        return [key for key, name, value in items if not self._is_restored(name, value)]

    def _list_items(self, variable: Variable) -> tuple[list[Any], list[str], list[Any]]:
        """Return a container's keys, an identifier for each, and its values."""
        name, owner = variable.identifier, variable.holder.owner
        is_reached = name in self._identifiers or (
            isinstance(owner, dict) and not self._identifiers.isdisjoint(dict.keys(owner))
        )
        items = variable.split_items(variable.read()) if is_reached else {}
        names = [key if key in self._identifiers else name for key in items]
        return list(items), names, list(items.values())

    def _is_restored(self, identifier: str, value: Any) -> bool:
        """The process id may name this process's scratch files, if it is no operand."""
        if identifier not in self._identifiers:
            return False
        if type(value) is tuple:
            return bool(value) and all(self._is_restored(identifier, item) for item in value)
        if type(value) is str or isinstance(value, Path):
            is_local = identifier in self._local_texts or _CREDENTIAL_NAME.search(identifier)
            has_digits = any(map(str.isdigit, text := str(value)))
            if text in self._key_text or self._is_logger_key(identifier, text):
                return False
            if self._is_in_rebuilt_path(text):
                return False
            return has_digits and not (is_local or "://" in text or setup_paths.is_named_by(text))
        if type(value) is int and value == os.getpid():
            return identifier in self._operands
        return issubclass(type(value), numbers.Number | datetime.date | datetime.timedelta)

    def _note_definition(self, node: ast.AST) -> None:
        match node:
            case ast.Assign(targets, value) if self._is_time(value):
                self._timestamps.update(map(get_key, targets))
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                self._members.add(get_key(node))
            case ast.keyword(str(name)) | ast.Call(
                ast.Attribute(_, "setdefault"), [ast.Constant(str(name)), _]
            ):
                self._members.add(name)
            case ast.Dict(keys):
                self._members.update(filter(None, map(_get_text, keys)))
            case ast.FunctionDef(name):
                self._functions[name].append(node)
            case ast.ClassDef(name, body=body):
                methods = (item for item in body if isinstance(item, ast.FunctionDef))
                self._functions[name] += (item for item in methods if item.name == "__init__")

    def _note_flow(self, node: ast.AST, scope: _Scope, function: ast.FunctionDef | None) -> None:
        match node:
            case ast.Assign(targets, value):
                self._add_flow(value, scope, [x for i in targets for x in _list_targets(i, scope)])
            case (
                ast.AnnAssign(target, value=ast.expr() as value)
                | ast.NamedExpr(target, value)
                | ast.For(target, value)
                | ast.withitem(value, ast.expr() as target)
            ):
                self._add_flow(value, scope, _list_targets(target, scope))
            case ast.AugAssign(target, _, value):
                self._add_flow(value, scope, _list_targets(target, scope))
                self._operands.update(list_identifiers(value))
            case ast.Return(ast.expr() as value) if function:
                self._add_flow(value, scope, [(f"{function.name}()", None)])
            case ast.Dict(keys, values):
                for name, value in zip(map(_get_text, keys), values, strict=True):
                    self._add_flow(value, scope, [(name, None)] if name else [])
            case ast.Call(ast.Attribute(_, "setdefault"), [ast.Constant(str(name)), value]):
                self._add_flow(value, scope, [(name, None)])
            case ast.Call():
                self._note_call(node, scope)
            case ast.BinOp(left, ast.Sub(), right) if self._is_time(left):
                self._start_times.add(get_key(right))
            case ast.Compare(ast.Call() as left) if self._is_time(left):
                self._start_times.update(list_identifiers(node))  # Such as a deadline.
            case ast.BinOp(left, _, right):
                self._operands.update(map(get_key, (left, right)))

    def _note_call(self, call: ast.Call, scope: _Scope) -> None:
        name = get_identifier(call.func)
        for function in self._functions.get(name, ()):
            parameters = [item.arg for item in function.args.args if item.arg != "self"]
            for parameter, argument in zip(parameters, call.args, strict=False):
                self._add_flow(argument, scope, [(parameter, function)])
        for keyword in call.keywords:
            # Another callee may make it an attribute or an item, as a dataclass or `dict` does.
            functions: list[Any] = self._functions.get(name) or [None]
            self._add_flow(keyword.value, scope, [(keyword.arg or "", i) for i in functions])
        arguments = (*call.args, *(keyword.value for keyword in call.keywords))
        for argument in arguments if name in _SEEDING_FUNCTIONS else ():
            self._operands.update(list_identifiers(argument))
            if name == "seed" and isinstance(call.func, ast.Attribute):
                self._add_flow(argument, scope, _list_targets(call.func.value, scope))

    def _add_flow(self, source: ast.AST, scope: _Scope, targets: list[_Name]) -> None:
        """A duration only feeds a timer. One member of an object does not affect the others."""
        pending = [source] if targets else []
        for node in pending:  # The list grows.
            match node:
                case ast.BinOp(left, ast.Sub()) if self._is_time(left):
                    continue
                case ast.Call(function):
                    self._targets[f"{get_identifier(function)}()", None].update(targets)
                case ast.Name(name):
                    self._targets[name, scope.get(name)].update(targets)
                case ast.Attribute(_, name) | ast.Subscript(_, ast.Constant(str(name))):
                    self._targets[name, None].update(targets)
                    if name in self._members:
                        continue
            pending += ast.iter_child_nodes(node)

    def _is_time(self, node: ast.AST) -> bool:
        if isinstance(node, ast.Call):
            return get_identifier(node.func) in _CLOCK_FUNCTIONS
        return isinstance(node, ast.Name) and node.id in self._timestamps


def copy_constant(value: Any) -> Any:
    """Return an equal new object, since a checkpoint holds set-up's own objects only by name."""
    if type(value) is tuple:
        return tuple(map(copy_constant, value))
    is_constant = isinstance(value, Path | datetime.date | datetime.timedelta)
    return copy.copy(value) if is_constant else value


def keep_current_text(variable: Variable, value: Any) -> Any:
    """Return the saved `value` with this process's own text, which is right for a new job."""
    if not variable.has_items:
        is_text = any(
            isinstance(x, str | Path) for x in (value if type(value) is tuple else [value])
        )
        return variable.read() if is_text and variable.key else value
    current = variable.split_items(variable.read()).items()
    texts = {key: item for key, item in current if isinstance(item, str | Path)}
    return variable.join_items(variable.split_items(value) | texts)


def _is_empty_container(node: ast.AST) -> bool:
    match node:
        case ast.List([]) | ast.Call(ast.Name("deque" | "list" | "set"), []):
            return True
    return False


def _split_sections(
    nodes: list[tuple[ast.AST, _Scope, ast.FunctionDef | None]],
) -> list[list[ast.Call]]:
    """Group the calls by their function, and by the number of its `run` calls before them."""
    calls = [(node, function) for node, _, function in nodes if isinstance(node, ast.Call)]
    runs = [(node.lineno, owner) for node, owner in calls if get_identifier(node.func) == "run"]
    sections = defaultdict(list)
    for node, function in calls:
        run_count = sum(owner is function and line < node.lineno for line, owner in runs)
        sections[function, run_count].append(node)
    return list(sections.values())


def _list_logger_identifiers(nodes: Iterable[ast.AST]) -> Iterator[str]:
    """Yield the identifiers in the arguments of each `getLogger` call, once per call."""
    for node in nodes:
        if isinstance(node, ast.Call) and get_identifier(node.func) in ("getChild", "getLogger"):
            yield from {x for item in (*node.args, *node.keywords) for x in list_identifiers(item)}


def _walk_scopes(tree: ast.Module) -> Iterator[tuple[ast.AST, _Scope, ast.FunctionDef | None]]:
    """Yield each node, the local variables that it sees, and its function."""
    pending: list[tuple[ast.AST, _Scope, ast.FunctionDef | None]] = [(tree, {}, None)]
    while pending:
        yield (entry := pending.pop())
        node, scope, function = entry
        if isinstance(node, ast.FunctionDef):
            scope, function = scope | dict.fromkeys(_list_local_names(node), node), node
        pending += ((child, scope, function) for child in ast.iter_child_nodes(node))


def _list_local_names(function: ast.FunctionDef) -> set[str]:
    names, shared_names = set(), set()
    for node in ast.walk(function):
        match node:
            case ast.Name(name, ast.Store()) | ast.arg(name):
                names.add(name)
            case ast.Global(declared):
                shared_names.update(declared)
    return names - shared_names


def _list_targets(target: ast.expr, scope: _Scope) -> list[_Name]:
    match target:
        case ast.Tuple(items) | ast.List(items):
            return [name for item in items for name in _list_targets(item, scope)]
        case ast.Name(name):
            return [(name, scope.get(name))]
        case ast.Subscript(owner, index) if not _get_text(index):
            return _list_targets(owner, scope)
    return [(get_key(target), None)] if get_key(target) else []


def _get_text(node: ast.AST | None) -> str:
    return node.value if isinstance(node, ast.Constant) and isinstance(node.value, str) else ""


def _get_key(holder: Holder) -> str:
    """Return the string in a name such as `fields['noise']`, or ""."""
    name = holder.name.rstrip("\0")
    return name[:-2].rpartition("['")[2] if name.endswith("']") else ""
