"""Finds in the program's source the variables that decide when another is computed again."""

import ast
import functools
import gc
import inspect
import types
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

from tideover.rank.files.setup_directories import is_fatal_handler
from tideover.rank.outside.effects import (
    changes_saved_value,
    has_effect_besides_result,
    is_communication,
)
from tideover.rank.outside.lazy_forms import LazyFormRewriter
from tideover.rank.outside.syntax import get_identifier, get_key, is_report, list_identifiers

# A block's analysis follows this many levels of calls, which bounds its time in a large program.
MAX_CALL_DEPTH = 3
_DRAWING_METHODS = frozenset(
    "bar errorbar fill_between hist loglog plot scatter semilogx semilogy".split()  # noqa: SIM905
)
_MUTATING_PREFIXES = tuple(
    "add append dump extend insert integrate partial_fit pop print push put save send step to_ "  # noqa: SIM905
    "tofile update write".split()
) + tuple(_DRAWING_METHODS)
_EQUALITY_OPERATORS = (ast.Eq, ast.NotEq, ast.Is, ast.IsNot)

_Query = Callable[[list[ast.AST]], set[str]]


class Guard:
    """A conditional block such as `if month != loaded: ...`, with the functions that it calls.

    A *name* is an identifier, or the string in `cache["name"]`.
    """

    def __init__(
        self,
        code: "StepCode",
        function: ast.FunctionDef,
        statement: ast.If | ast.While,
        block: list[ast.stmt],
    ) -> None:
        self._code, self.function = code, function
        self.statement, self.block = statement, block

    @functools.cached_property
    def path(self) -> str:
        return next(
            key for key, tree in self._code.trees.items() if self.function in ast.walk(tree)
        )

    @functools.cached_property
    def lines(self) -> range:
        """From the condition to the end of the block."""
        start = getattr(self.statement.test, "lineno", self.statement.lineno)
        return range(start, (self.block[-1].end_lineno or start) + 1)

    @property
    def has_inequality(self) -> bool:
        return any(
            isinstance(x, ast.Gt | ast.GtE | ast.Lt | ast.LtE)
            for x in ast.walk(self.statement.test)
        )

    @functools.cached_property
    def nodes(self) -> list[ast.AST]:
        return list(self._code.walk(self.block, max_depth=MAX_CALL_DEPTH))

    @functools.cached_property
    def tested(self) -> set[str]:
        """The names that the condition depends on."""
        return self._code.collect(_find_tested, self._expressions, max_depth=1)

    @functools.cached_property
    def compared(self) -> set[str]:
        """The names that the condition tests for equality with another variable's value."""
        return self._code.collect(_find_compared, self._expressions, max_depth=1)

    @functools.cached_property
    def assigned(self) -> set[str]:
        return self._code.collect(self._code.find_assigned, self.block)

    @functools.cached_property
    def catching_up(self) -> set[str]:
        """The names that the block accumulates, and that repeating it brings up to date."""
        accumulated = self._code.find_accumulated(self.nodes)
        return accumulated if isinstance(self.statement, ast.While) else set()

    @functools.cached_property
    def is_repeatable(self) -> bool:
        """The block neither accumulates nor writes, and resets nothing that a restore has set."""
        code = self._code
        if self.assigned & code.accumulated - self.catching_up or self.has_saved_effect:
            return False
        refilled = _find_mutated(code.step_nodes.difference(self.nodes)) if code.mutated else set()
        return refilled.isdisjoint(self._list_emptied_names()) and all(
            isinstance(call.func, ast.Attribute)
            and get_key(call.func.value) in self.assigned | self._local_names
            and not call.func.attr.startswith(("save", "to", "write"))
            for call in _list_mutating_calls(self.nodes)
        )

    @functools.cached_property
    def has_communication(self) -> bool:
        """Other ranks would not repeat their part of the block."""
        return any(isinstance(node, ast.Call) and is_communication(node) for node in self.nodes)

    @functools.cached_property
    def assigns_only_in_libraries(self) -> bool:
        """Each assignment is to a local variable, or inside one or inside a library's object."""
        names = self._code.list_library_names() | self._local_names - self.assigned
        targets = (node for node in self.nodes if self._code.find_assigned([node]))
        return not any(names.isdisjoint(list_identifiers(target)) for target in targets)

    @functools.cached_property
    def has_saved_effect(self) -> bool:
        """A call in the block changes a file or a value that a restore has set."""
        names = self._code.list_library_names() | self.assigned | self._local_names | {"super"}
        for node in self.nodes:
            match node:
                case ast.Call() if has_effect_besides_result(node):
                    return True
                case ast.Expr(ast.Call() as call) if not is_report(call):
                    is_own = get_identifier(call.func) in self._code.functions
                    if not is_own and changes_saved_value(call, names, self._code.output_directory):
                        return True
        return False

    def _list_emptied_names(self) -> Iterator[str]:
        for node in self.nodes:
            match node:
                case ast.Assign(targets, ast.List() | ast.Dict() | ast.Call(args=[], keywords=[])):
                    yield from map(get_key, targets)

    @functools.cached_property
    def inputs(self) -> set[str]:
        """The names that the block reads, other than through a value that the condition tests."""
        return self._find_inputs([])

    @functools.cached_property
    def value_inputs(self) -> set[str]:
        """Like `inputs`, without those of assertions and of library calls with unused results."""
        excluded: list[ast.AST] = []
        for node in self.nodes:
            match node:
                case ast.Expr(ast.Call() as call):
                    excluded += [call] * (get_identifier(call.func) not in self._code.functions)
                case ast.Assert() | ast.Raise():
                    excluded += ast.iter_child_nodes(node)
        return self._find_inputs(excluded)

    def _find_inputs(self, excluded: list[ast.AST]) -> set[str]:
        keys = set(map(ast.dump, [*_list_operands(self._condition), *excluded]))
        nodes = self._code.walk(self.block, max_depth=MAX_CALL_DEPTH, excluded=keys)
        names = list(set(_list_names(list(nodes))))
        for name in names:  # The list grows.
            nodes = self._code.walk(self._sources.get(name, ()), max_depth=0, excluded=keys)
            names += set(_list_names(list(nodes))).difference(names, self.tested)
        return set(names)

    @property
    def is_periodic(self) -> bool:
        return any(isinstance(node, ast.Mod) for node in self._condition)

    @property
    def is_optional(self) -> bool:
        """A step can reach the block, and there is no `else`."""
        return not self.statement.orelse and self.statement in self._code.step_nodes

    def only_calls(self, identifier: str) -> bool:
        """Return whether the block calls through `identifier`, and has no other effect."""
        has_call = False
        for node in self.nodes:
            match node:
                case ast.Expr(ast.Call() as call) | ast.Assign([ast.Name()], ast.Call() as call):
                    if identifier in list_identifiers(call.func):
                        has_call = True
                    elif isinstance(node, ast.Expr) and not (
                        is_report(call) or get_identifier(call.func) in self._code.functions
                    ):
                        return False
        return has_call

    def list_triggers(self, name: str) -> dict[str, object]:
        """Return values of variables, each of which makes the block assign `name`.

        `...` stands for a missing attribute.
        """
        body = self.statement.body
        for outcome, branch in ((True, body), (False, self.block[len(body) :])):
            if values := dict(_iterate_triggers(self.statement.test, outcome)):
                assigned = self._code.collect(self._code.find_assigned, branch)
                if name in assigned:
                    return {key: value for key, value in values.items() if key in assigned}
        return {}

    @functools.cached_property
    def _local_names(self) -> set[str]:
        return {x.id for x in self.nodes if isinstance(x, ast.Name) and type(x.ctx) is ast.Store}

    @property
    def _sources(self) -> dict[str, list[ast.expr]]:
        return _find_local_sources(self.function)

    @functools.cached_property
    def local_identifiers(self) -> set[str]:
        """The identifiers in the condition, and in the local variables that it reads."""
        return set().union(*map(list_identifiers, self._expressions))

    @functools.cached_property
    def _condition(self) -> list[ast.AST]:
        return list(self._code.walk(self._expressions, max_depth=1))

    @functools.cached_property
    def _expressions(self) -> list[ast.expr]:
        expressions, visited = [self.statement.test], set[str]()
        for expression in expressions:  # The list grows.
            for name in set(list_identifiers(expression)) - visited:
                visited.add(name)
                expressions += self._sources.get(name, ())
        return expressions


class StepCode:
    """The code that the step function `advance` reaches, by the names of functions.

    `trees` has the program's modules by path. `opaque_identifiers` is a view of the identifiers of
    the libraries' objects that no checkpoint holds, and `none_identifiers` of those that are None.

    Attributes:
        functions: The statements of all functions of each name.
        accumulated: The names that an assignment computes from their previous value.
        assigned: Those that steps assign.
        mutated: Those on which steps call a method such as `update`.
        memoized: Those of the dicts that get an item when it is missing.
        item_keys: The strings that steps use as in `cache["name"] = value`.
        state_names: The names of the step function's parameters for the state and the step.
        advanced: Those that are passed to `next`.
        carried: Those that every step reads, but that not every step assigns.
    """

    def __init__(
        self,
        trees: Mapping[str, ast.Module],
        advance: object,
        opaque_identifiers: Iterable[str] = (),
        none_identifiers: Iterable[str] = (),
        output_directory: Path = Path(),
    ) -> None:
        nodes = [x for tree in trees.values() for x in ast.walk(LazyFormRewriter().visit(tree))]
        self.trees = dict(trees)
        self._definitions = [node for node in nodes if isinstance(node, ast.FunctionDef)]
        self.functions: dict[str, list[ast.stmt]] = {}
        for function in self._definitions:
            self.functions.setdefault(function.name, []).extend(function.body)
        self._shared_names = {
            name
            for node in nodes
            if isinstance(node, ast.Global | ast.Nonlocal)
            for name in node.names
        }
        self._opaque_identifiers, self._none_identifiers = opaque_identifiers, none_identifiers
        self.output_directory = output_directory
        aliases = (node for node in nodes if isinstance(node, ast.alias))
        self._imported_names = {(item.asname or item.name).partition(".")[0] for item in aliases}
        self._summaries: dict[tuple[_Query, str], set[str]] = {}
        self._guards_by_name: dict[str, list[Guard]] = {}
        self.accumulated = self.find_accumulated(nodes)
        roots = list(_find_step_functions(trees, advance))
        self.state_names = {"state", "step"} | {
            argument.arg for root in roots for argument in root.args.args[-2:]
        } - {"self"}
        step_nodes = list(self.walk(roots or self._definitions))
        self.step_nodes = set(step_nodes)
        self.assigned = self.find_assigned(step_nodes)
        self.item_keys = {
            get_key(node)
            for node in step_nodes
            if isinstance(node, ast.Subscript) and _is_variable(node) and self._is_lasting(node)
        }
        self.mutated = _find_mutated(step_nodes)
        calls = [node for node in step_nodes if roots and isinstance(node, ast.Call)]
        self.advanced = {
            get_identifier(call.args[0])
            for call in calls
            if get_identifier(call.func) == "next" and call.args
        }
        unconditional = list(self.walk(roots, is_unconditional=True))
        self.carried = set(_list_names(unconditional)) - self.find_assigned(unconditional)

    @property
    def definitions(self) -> list[ast.FunctionDef]:
        """All functions and methods of the program."""
        return self._definitions

    @functools.cached_property
    def memoized(self) -> set[str]:
        names = set()
        for function in self._definitions:
            nodes, tested = list(ast.walk(function)), set()
            for node in nodes:
                match node:
                    case ast.Attribute(owner, "setdefault"):
                        names.add(get_identifier(owner))
                    case ast.Compare(_, [ast.In() | ast.NotIn()], [owner]):
                        tested.add(get_identifier(owner))
                    case ast.Call(ast.Attribute(owner, "get"), [key, *_]) if not isinstance(
                        key, ast.Constant
                    ):
                        tested.add(get_identifier(owner))
                    case ast.ExceptHandler(ast.Name("KeyError")):
                        tested.update(list_identifiers(node))
            stored = (x for x in nodes if isinstance(x, ast.Subscript) and self._is_lasting(x))
            names |= tested.intersection(map(get_identifier, stored))
        return names

    def continues_query(self, identifier: str) -> bool:
        """Return whether steps take rows from the cursor `identifier`, and execute no query."""
        methods = [node for node in self.step_nodes if isinstance(node, ast.Attribute)]
        fetched = {get_identifier(x.value) for x in methods if x.attr.startswith("fetch")}
        return identifier in fetched | self.advanced and all(x.attr != "execute" for x in methods)

    def rolls_back(self, identifier: str) -> bool:
        """Return whether steps call `identifier.rollback`, other than before they fail."""
        handlers = (node for node in self.step_nodes if isinstance(node, ast.ExceptHandler))
        fatal = (x for item in handlers if is_fatal_handler(item) for x in ast.walk(item))
        return any(
            isinstance(node, ast.Attribute)
            and (get_identifier(node.value), node.attr) == (identifier, "rollback")
            for node in self.step_nodes.difference(fatal)
        )

    def list_library_names(self) -> set[str]:
        """Return the imported names, and those of the objects that no checkpoint holds."""
        absent_names = set(self._none_identifiers) - self.assigned  # Only other ranks have them.
        return self._imported_names.union(self._opaque_identifiers, absent_names)

    def list_guards(self, name: str) -> list[Guard]:
        """Return the blocks that may assign `name` or call through it, the smallest first."""
        if name not in self._guards_by_name:
            uses = {name}
            for _ in range(MAX_CALL_DEPTH):
                uses = uses.union(*(self._calls_by_use.get(use, ()) for use in uses))
            self._guards_by_name[name] = [
                guard for guard, own_uses in self._guards if not uses.isdisjoint(own_uses)
            ]
        return self._guards_by_name[name]

    def list_function_guards(self, function_names: Container[str]) -> list[Guard]:
        return [guard for guard, _ in self._guards if guard.function.name in function_names]

    def list_property_guards(self, name: str) -> list[Guard]:
        """Return the bodies of the decorated functions called `name`, as blocks."""
        return [
            Guard(self, function, ast.If(ast.Constant(True), function.body, []), function.body)
            for function in self._definitions
            if function.name == name and function.decorator_list
        ]

    def list_comparisons(self, name: str) -> list[Guard]:
        """Return the blocks whose own condition tests `name` for equality."""
        guards = (item for item, _ in self._guards if name in item.local_identifiers)
        return [guard for guard in guards if name in guard.compared]

    def is_reset(self, names: set[str], guard: Guard) -> bool:
        """Return whether steps assign or delete one of `names` outside the block of `guard`."""
        for node in self.step_nodes.difference(guard.nodes):
            match node:
                case (
                    ast.Call(ast.Attribute(_, "pop" | "clear") | ast.Name("delattr")) | ast.Delete()
                ):
                    if not names.isdisjoint(list_identifiers(node)):
                        return True
                case _ if self._is_lasting(node) and get_key(node) in names:
                    return True
        return False

    def collect(
        self, query: _Query, roots: Iterable[ast.AST], max_depth: int = MAX_CALL_DEPTH
    ) -> set[str]:
        """Return `query(walk(roots, max_depth))`, from a cached result for each called function."""
        nodes = list(self.walk(roots, max_depth=0))
        reached = called = _find_called(nodes)
        for _ in range(max_depth - 1):
            called = set().union(*(self._summarize(_find_called, i) for i in called)) - reached
            reached = reached | called
        return query(nodes).union(*(self._summarize(query, name) for name in reached))

    def _summarize(self, query: _Query, function_name: str) -> set[str]:
        if (query, function_name) not in self._summaries:
            nodes = self.walk(self.functions.get(function_name, ()), max_depth=0)
            self._summaries[query, function_name] = query(list(nodes))
        return self._summaries[query, function_name]

    def walk(
        self,
        roots: Iterable[ast.AST],
        *,
        max_depth: float = float("inf"),
        is_unconditional: bool = False,
        excluded: Container[str] = (),
    ) -> Iterator[ast.AST]:
        """Yield the nodes of `roots` and of what they call. `excluded` has dumps of expressions."""
        pending, visited, depth = list(roots), set(), 0
        while pending and depth <= max_depth:
            called: list[ast.AST] = []
            while pending:
                node = pending.pop()
                if excluded and isinstance(node, ast.expr) and ast.dump(node) in excluded:
                    continue
                yield node
                if is_unconditional and isinstance(node, ast.If | ast.IfExp | ast.While):
                    pending.append(node.test)
                    continue
                pending += ast.iter_child_nodes(node)
                if (
                    isinstance(node, ast.Call)
                    and (name := get_identifier(node.func)) not in visited
                ):
                    visited.add(name)
                    called += self.functions.get(name, ())
            pending, depth = called, depth + 1

    def find_assigned(self, nodes: Iterable[ast.AST]) -> set[str]:
        """Return the names that `nodes` assign, without local variables."""
        return {get_key(node) for node in nodes if self._is_lasting(node)}

    def find_accumulated(self, nodes: Iterable[ast.AST]) -> set[str]:
        """Return the names that `nodes` compute from their previous values."""
        targets: list[ast.expr] = []
        for node in nodes:
            if isinstance(node, ast.AugAssign):
                targets.append(node.target)
            elif isinstance(node, ast.Assign):
                targets += (
                    target
                    for target in node.targets
                    if self._is_lasting(target)
                    and any(
                        type(part) is type(target) and ast.unparse(part) == ast.unparse(target)
                        for part in ast.walk(node.value)
                    )
                )
        return self.find_assigned(targets)

    @functools.cached_property
    def _calls_by_use(self) -> dict[str, set[str]]:
        """For each result of `_list_uses`, the calls of the functions that have it."""
        calls = defaultdict(set)
        for name, body in self.functions.items():
            for use in self._list_uses(body):
                calls[use].add(f"{name}()")
        return calls

    @functools.cached_property
    def _guards(self) -> list[tuple[Guard, set[str]]]:
        guards = []
        for function in self._definitions:
            for node in ast.walk(function):
                if isinstance(node, ast.If | ast.While):
                    block = node.body + node.orelse
                    if node in function.body and isinstance(node.body[-1], ast.Return):
                        block += function.body[function.body.index(node) + 1 :]
                    guards.append((Guard(self, function, node, block), self._list_uses(block)))
        return sorted(guards, key=lambda item: len(item[1]))

    def _list_uses(self, block: list[ast.stmt]) -> set[str]:
        """Return what `block` itself assigns or calls through, and its calls, as `name()`."""
        nodes = [node for statement in block for node in ast.walk(statement)]
        uses = self.find_assigned(nodes)
        for node in nodes:
            if isinstance(node, ast.Call):
                uses.update(list_identifiers(node.func), [f"{get_identifier(node.func)}()"])
        return uses

    def _is_lasting(self, target: ast.AST) -> bool:
        """Return whether `target` is an assignment's target other than a local variable."""
        if isinstance(target, ast.Name):
            return isinstance(target.ctx, ast.Store) and target.id in self._shared_names
        return isinstance(target, ast.Attribute | ast.Subscript) and type(target.ctx) is ast.Store


def _find_step_functions(
    trees: Mapping[str, ast.Module], advance: object
) -> Iterator[ast.FunctionDef | ast.Lambda]:
    """Yield the definitions of `advance` and of the functions that it wraps."""
    callables: list[Any] = [advance]
    for value in callables:  # The list grows.
        if isinstance(value, functools.partial):
            wrapped = [value.func]
        elif isinstance(value, types.MethodType):
            wrapped = [value.__func__]
        elif isinstance(value, types.FunctionType):
            code, cells = value.__code__, value.__closure__ or ()
            wrapped = list(filter(inspect.isroutine, gc.get_referents(*cells)))
            for node in ast.walk(trees.get(code.co_filename, ast.Pass())):
                if isinstance(node, ast.FunctionDef | ast.Lambda):
                    first_node = [*getattr(node, "decorator_list", ()), node][0]
                    if first_node.lineno == code.co_firstlineno:
                        yield node
        else:
            wrapped = [
                inspect.getattr_static(value, key, None) for key in ("__wrapped__", "__call__")
            ]
        callables += (item for item in wrapped if id(item) not in map(id, callables))


def _is_variable(node: ast.AST) -> bool:
    """Return whether `node` is a name, an attribute, or an item with a string as its key."""
    match node:
        case ast.Name() | ast.Attribute() | ast.Subscript(slice=ast.Constant(str())):
            return True
    return False


def _list_names(nodes: list[ast.AST]) -> Iterator[str]:
    """Yield the names in `nodes`. Of `cache["name"]` that is only the string."""
    variables = list(filter(_is_variable, nodes))
    owners = {node.value for node in variables if isinstance(node, ast.Subscript)}
    return (get_key(node) for node in variables if node not in owners)


def _find_called(nodes: list[ast.AST]) -> set[str]:
    return {get_identifier(node.func) for node in nodes if isinstance(node, ast.Call)}


def _find_tested(nodes: list[ast.AST]) -> set[str]:
    names = set(_list_names(nodes))
    for node in nodes:
        match node:
            case ast.Call(ast.Name("hasattr" | "getattr"), [_, ast.Constant(str(name)), *_]):
                names.add(name)
    return names


def _find_compared(nodes: list[ast.AST]) -> set[str]:
    return {get_key(operand) for operand in _list_operands(nodes) if _is_variable(operand)}


def _list_operands(nodes: list[ast.AST]) -> Iterator[ast.expr]:
    for node in nodes:
        match node:
            case ast.Compare(left, [ast.In() | ast.NotIn()]):
                yield left
            case ast.Compare(left, [operator], [right]) if isinstance(
                operator, _EQUALITY_OPERATORS
            ) and ast.Constant not in (type(left), type(right)):
                yield from (x for y in (left, right) for x in getattr(y, "elts", [y]))


def _find_mutated(nodes: Iterable[ast.AST]) -> set[str]:
    methods = (call.func for call in _list_mutating_calls(nodes))
    return {get_key(item.value) for item in methods if isinstance(item, ast.Attribute)}


def _list_mutating_calls(nodes: Iterable[ast.AST]) -> Iterator[ast.Call]:
    for node in nodes:
        match node:
            case ast.Expr(ast.Call() as call) if get_identifier(call.func).startswith(
                _MUTATING_PREFIXES
            ) and not is_report(call):
                yield call


def _iterate_triggers(test: ast.expr, outcome: bool) -> Iterator[tuple[str, object]]:
    """Yield identifiers, each with a value that suffices to give `test` the truth of `outcome`."""
    match test:
        case ast.UnaryOp(ast.Not(), operand):
            yield from _iterate_triggers(operand, not outcome)
        case ast.BoolOp(operator, operands) if isinstance(operator, ast.Or) == outcome:
            for operand in operands:
                yield from _iterate_triggers(operand, outcome)
        case ast.Compare(left, [ast.Is() | ast.IsNot() as operator], [ast.Constant(None)]):
            if isinstance(operator, ast.Is) == outcome and _is_variable(left):
                yield get_key(left), None
            match left:
                case ast.Call(
                    ast.Name("getattr"), [_, ast.Constant(str(name)), ast.Constant(None)]
                ):
                    yield from [(name, None)] if isinstance(operator, ast.Is) == outcome else ()
        case ast.Call(ast.Name("hasattr"), [_, ast.Constant(str(name))]) if not outcome:
            yield name, ...
        case _ if _is_variable(test):
            yield get_key(test), outcome


@functools.lru_cache(maxsize=1024)
def _find_local_sources(function: ast.FunctionDef) -> dict[str, list[ast.expr]]:
    """Return the expressions that `function` assigns to each of its local variables."""
    nodes = list(ast.walk(function))
    shared_names = {
        name for node in nodes if isinstance(node, ast.Global | ast.Nonlocal) for name in node.names
    }
    sources = defaultdict(list)
    for node in nodes:
        for target in node.targets if isinstance(node, ast.Assign) else ():
            for item in getattr(target, "elts", [target]):
                if isinstance(item, ast.Name) and item.id not in shared_names:
                    sources[item.id].append(node.value)  # type: ignore[attr-defined]
    return sources
