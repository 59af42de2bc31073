"""Resolves the expression that fills a hand-written cache to the variables that it reads."""

import ast
import contextlib
import functools
import inspect
import sys
import types
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from tideover.rank.outside.cache_constants import format_constant_name, list_cache_guards
from tideover.rank.outside.caches import MAX_CALL_DEPTH, StepCode
from tideover.rank.outside.holders import UNBOUND, WHOLE, Holder, Variable


class _Binding(NamedTuple):
    """A value, with the object and the key under which the program has read it, if any."""

    value: Any = UNBOUND
    owner: Any = None
    key: str = WHOLE


class _Scope:
    """One call of `function`. `sources` has an expression and its scope by local name."""

    def __init__(self, function: types.FunctionType, tree: ast.FunctionDef, depth: int) -> None:
        self.function, self.tree, self.depth = function, tree, depth
        self.sources: dict[str, tuple[ast.AST, _Scope] | _Binding] = {}
        self.stored_names = set(_list_stored_names([tree]))
        self.local_names = self.stored_names.union(function.__code__.co_varnames)
        self.local_names.update(x.arg for x in ast.walk(tree) if isinstance(x, ast.arg))
        for node in ast.walk(tree):
            if isinstance(node, ast.Global | ast.Nonlocal):
                self.local_names.difference_update(node.names)
        self.add_sources(tree.body)

    def add_sources(self, block: list[ast.stmt]) -> None:
        """Add the local variables that `block` assigns once."""
        counts = Counter(_list_stored_names(block))
        for node in (node for statement in block for node in ast.walk(statement)):
            for target, value in _list_assignments(node):
                if isinstance(target, ast.Name) and counts[target.id] == 1:
                    self.sources[target.id] = value, self


class CacheReads:
    """Follows names through the program's objects, and runs none of its code.

    It omits each read that it cannot resolve, and each that depends on a condition.
    """

    def __init__(self, holders: list[Holder], code: StepCode) -> None:
        self._holders, self._code = holders, code
        self._reads: list[_Binding] = []
        self._results: dict[tuple[ast.AST, _Scope], _Binding] = {}
        self._stored_values: list[tuple[ast.AST, _Scope]] = []

    def list_names(self, variable: Variable) -> set[str]:
        """Return the `format_constant_name` of each variable that flows into `variable`."""
        self._stored_values = []
        parent = self._holders_by_name.get(variable.holder.name.rpartition(".")[0])
        instance = (variable.holder if variable.key or not parent else parent).owner
        for guard in list_cache_guards(variable.identifier, self._code):
            name = guard.function.name
            method = _read_attribute(type(instance), name).value
            is_property = type(method) is functools.cached_property
            if is_property or type(method) is property:
                method = method.func if is_property else method.fget
            for function in dict.fromkeys([_get_function(method), *self._functions[name]]):
                if function is None or self._find_tree(function) is not guard.function:
                    continue
                scope = _Scope(function, guard.function, 0)
                scope.add_sources(guard.block)
                if function is method and guard.function.args.args:
                    scope.sources[guard.function.args.args[0].arg] = _Binding(instance)
                if is_property and name == variable.key:
                    self._stored_values += ((x, scope) for x in _list_results(scope.tree))
                else:
                    self._trace_stores(guard.block, scope, variable)
        # The reads so far have only identified the targets.
        self._reads, self._results = [], {}
        for value, scope in self._stored_values:
            self._evaluate(value, scope)
        return {
            format_constant_name(holder, read.key)
            for read in self._reads
            for holder in self._holders_by_id.get(id(read.owner), ())
        }

    @functools.cached_property
    def _holders_by_name(self) -> dict[str, Holder]:
        return {holder.name: holder for holder in self._holders}

    @functools.cached_property
    def _holders_by_id(self) -> dict[int, list[Holder]]:
        holders = defaultdict(list)
        for holder in self._holders:
            holders[id(holder.owner)].append(holder)
        return holders

    @functools.cached_property
    def _functions(self) -> defaultdict[str, list[types.FunctionType]]:
        functions = defaultdict(list)
        for holder in self._holders:
            if function := _get_function(holder.owner):
                functions[function.__code__.co_name].append(function)
        return functions

    def _find_tree(self, function: types.FunctionType) -> ast.FunctionDef | None:
        code = function.__code__
        module = self._code.trees.get(function.__globals__.get("__file__", ""))
        for tree in self._code.definitions if module else ():
            line = min([tree.lineno, *(node.lineno for node in tree.decorator_list)])
            is_match = (tree.name, line) == (code.co_name, code.co_firstlineno)
            if module and is_match and tree in ast.walk(module):
                return tree
        return None

    def _trace_stores(self, block: list[ast.stmt], scope: _Scope, variable: Variable) -> None:
        """Collect what the unconditional statements of `block` store in `variable`."""
        owner = variable.holder.owner
        for statement in block:
            match statement:
                case ast.With(body=body):
                    self._trace_stores(body, scope, variable)
                case ast.Expr(ast.Call() as call) if callee := self._enter_call(call, scope):
                    self._trace_stores(callee.tree.body, callee, variable)
            for target, value in _list_assignments(statement):
                if isinstance(target, ast.Subscript):
                    is_match = self._evaluate(target.value, scope).value is owner
                else:
                    binding = self._evaluate(target, scope)
                    is_match = binding.owner is owner and binding.key == variable.key
                if is_match:
                    self._stored_values.append((value, scope))

    def _enter_call(self, call: ast.Call, scope: _Scope) -> _Scope | None:
        """Return the callee's scope if it is one of the program's functions."""
        function = _get_function(self._evaluate(call.func, scope).value)
        tree = self._find_tree(function) if function and scope.depth < MAX_CALL_DEPTH else None
        if function is None or tree is None:
            return None
        arguments: list[ast.expr] = list(call.args)
        if isinstance(call.func, ast.Attribute):
            owner = self._evaluate(call.func.value, scope).value
            if _read_attribute(type(owner), call.func.attr).value is function:
                arguments.insert(0, call.func.value)
        callee = _Scope(function, tree, scope.depth + 1)
        is_unpacked = any(isinstance(argument, ast.Starred) for argument in arguments)
        names = [] if is_unpacked else [x.arg for x in tree.args.posonlyargs + tree.args.args]
        keywords = [(keyword.arg or "", keyword.value) for keyword in call.keywords]
        for name, argument in (*zip(names, arguments, strict=False), *keywords):
            callee.sources[name] = _Binding() if name in callee.stored_names else (argument, scope)
        return callee

    def _evaluate(self, node: ast.AST, scope: _Scope) -> _Binding:
        if (node, scope) not in self._results:
            self._results[node, scope] = _Binding()  # This ends a cycle of local variables.
            self._results[node, scope] = binding = self._resolve_expression(node, scope)
            self._reads += [binding] * (binding.owner is not None)
        return self._results[node, scope]

    def _resolve_expression(self, node: ast.AST, scope: _Scope) -> _Binding:
        children: Iterable[ast.AST] = ast.iter_child_nodes(node)
        match node:
            case ast.Name(name) if name in scope.local_names:
                source = scope.sources.get(name, _Binding())
                binding = source if isinstance(source, _Binding) else self._evaluate(*source)
                return _Binding(binding.value)
            case ast.Name(name):
                return _read_nonlocal(scope.function, name)
            case ast.Attribute(owner, name):
                return _read_attribute(self._evaluate(owner, scope).value, name)
            case ast.Subscript(owner, ast.Constant(str(key))) | ast.Call(
                ast.Attribute(owner, "get"), [ast.Constant(str(key)), *_]
            ) if type(items := self._evaluate(owner, scope).value) is dict:
                return _Binding(items.get(key, UNBOUND), items, key)
            case ast.Call() if callee := self._enter_call(node, scope):
                results = _list_results(callee.tree)
                return self._evaluate(results[0], callee) if results else _Binding()
            case ast.IfExp(first) | ast.BoolOp(_, [first, *_]):
                children = [first]
            case ast.Lambda():
                children = []
        for child in children:
            self._evaluate(child, scope)
        return _Binding()


def _get_function(value: Any) -> types.FunctionType | None:
    return value if type(value) is types.FunctionType else None


def _read_nonlocal(function: types.FunctionType, name: str) -> _Binding:
    cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
    if name in cells:
        with contextlib.suppress(ValueError):  # The cell is empty.
            return _Binding(cells[name].cell_contents, cells[name])
        return _Binding()
    module = sys.modules.get(function.__globals__.get("__name__", ""))
    return _Binding(function.__globals__.get(name, UNBOUND), module, name)


def _read_attribute(owner: Any, name: str) -> _Binding:
    """The binding's owner is a class if the attribute is inherited."""
    if owner is UNBOUND:
        return _Binding()
    value = inspect.getattr_static(owner, name, UNBOUND)
    if type(value) is types.MemberDescriptorType:
        with contextlib.suppress(AttributeError, TypeError):  # The slot is empty.
            return _Binding(value.__get__(owner), owner, name)
    with contextlib.suppress(AttributeError, TypeError):
        if name in object.__getattribute__(owner, "__dict__"):
            return _Binding(value, owner, name)
    classes = (owner if issubclass(type(owner), type) else type(owner)).__mro__
    return _Binding(value, next((kind for kind in classes if name in vars(kind)), owner), name)


def _list_results(tree: ast.FunctionDef) -> list[ast.expr]:
    """Return the function's result if it has only one `return` statement."""
    returns = [node for node in ast.walk(tree) if isinstance(node, ast.Return)]
    return [node.value for node in returns if node.value and len(returns) == 1]


def _list_assignments(node: ast.AST) -> list[tuple[ast.expr, ast.expr]]:
    match node:
        case ast.Assign(targets, value):
            return [(target, value) for target in targets]
        case ast.AnnAssign(target, _, ast.expr() as value) | ast.withitem(
            value, ast.expr() as target
        ):
            return [(target, value)]
    return []


def _list_stored_names(roots: Iterable[ast.AST]) -> Iterator[str]:
    """Omit the targets of augmented assignments, which keep their first source."""
    nodes = [node for root in roots for node in ast.walk(root)]
    updated = {node.target for node in nodes if isinstance(node, ast.AugAssign)}
    for node in nodes:
        if isinstance(node, ast.Name) and type(node.ctx) is ast.Store and node not in updated:
            yield node.id
