"""Finds in the program's source the filters through which the results of a search pass."""

import ast
import functools
from collections.abc import Iterator
from types import CodeType
from typing import Any, NamedTuple

from tideover.rank.outside.syntax import get_identifier
from tideover.rank.value_uses import Parents, is_diagnostic, list_uses, parse_source

SEARCH_NAMES = frozenset(("glob", "iglob", "iterdir", "listdir", "scandir"))
# A filter that calls nothing else has no effect and does no I/O.
_PURE_NAMES = frozenset(
    (
        *("Get_rank", "Path", "basename", "endswith", "fnmatch", "format", "fullmatch", "group"),
        *("int", "join", "match", "partition", "removeprefix", "removesuffix", "rpartition"),
        *("rsplit", "search", "split", "splitext", "startswith", "str", "zfill"),
    )
)
_READER_NAMES = frozenset(
    (
        *("Dataset", "File", "fromfile", "genfromtxt", "load", "loadtxt", "open", "open_dataset"),
        *("read_bytes", "read_csv", "read_text"),
    )
)
_BRANCH_TYPES = (ast.BoolOp, ast.If, ast.IfExp, ast.Match)
_MAX_CALL_DEPTH = 3


class Stage(NamedTuple):
    """An expression of each result `variable`: a test, or else the value that replaces it."""

    variable: str
    code: CodeType
    is_test: bool = True


_Stages = tuple[Stage, ...]


class Consumer(NamedTuple):
    """With `is_final`, all that passes the `stages` is read or counted."""

    stages: _Stages
    is_final: bool = False
    is_printed: bool = False
    is_returned: bool = False


@functools.cache
def find_consumers(path: str, names: frozenset[str]) -> dict[int, tuple[str, list[Consumer]]]:
    """Return the function and the consumers of each line's call of one of `names`.

    `glob.glob` is "iglob".
    """
    parents = parse_source(path)
    calls: dict[int, tuple[str, list[Consumer]]] = {}
    for node in parents:
        if isinstance(node, ast.Call) and (function := get_identifier(node.func)) in names:
            function = "iglob" if ast.unparse(node.func) in ("glob", "glob.glob") else function
            consumers = [] if node.lineno in calls else [*_Flow(parents).follow_result(node, ())]
            calls[node.lineno] = function, consumers
    return calls


class _Flow(NamedTuple):
    """`unset_names` are the local variables of a function that is `depth` calls ahead."""

    parents: Parents
    depth: int = 0
    unset_names: frozenset[str] = frozenset()

    def follow_result(self, node: ast.AST, stages: _Stages) -> Iterator[Consumer]:
        """Yield the consumers of the expression `node`, whose items have passed `stages`."""
        parents = self.parents
        match parent := parents[node]:
            case ast.Call(ast.Name("list" | "reversed" | "set" | "sorted" | "tuple")):
                yield from self.follow_result(parent, stages)
            case ast.Call(ast.Name("len")):
                is_bound = get_identifier(getattr(parents[parent], "func", parent)) == "range"
                yield Consumer(stages, not (is_bound or is_diagnostic(parent, parents)))
            case ast.Assign([ast.Name(name)]):
                for use in list_uses(name, parent, parents):
                    yield from self.follow_result(use, stages)
            case ast.withitem(_, ast.Name(name) as target):
                for use in list_uses(name, target, parents):
                    yield from self.follow_result(use, stages)
            case ast.comprehension(ast.Name(name)) | ast.For(ast.Name(name)):
                yield from self._follow_loop(name, parent, stages)
            case ast.Call(ast.Name("enumerate")):
                match getattr(parents[parent], "target", None):
                    case ast.Tuple([_, ast.Name(name)]):
                        yield from self._follow_loop(name, parents[parent], stages)
                    case _:
                        yield Consumer(stages)
            case ast.Call(ast.Name("print")) | ast.FormattedValue():
                yield Consumer(stages, is_printed=is_diagnostic(node, parents))
            case ast.Call(ast.Name("map"), [function, _]):
                yield Consumer(stages, get_identifier(function) in _READER_NAMES)
            case ast.Call(function) if get_identifier(function) in ("MFDataset", "open_mfdataset"):
                yield Consumer(stages, is_final=True)
            case ast.Return():
                yield Consumer(stages, is_returned=True)
            case _:
                yield from [*self._follow_argument(node, stages)] or [Consumer(stages)]

    def _follow_loop(self, name: str, loop: ast.AST, stages: _Stages) -> Iterator[Consumer]:
        match loop:
            case ast.comprehension(ifs=tests) if all(self._is_pure(name, item) for item in tests):
                stages += tuple(_compile_stage(name, test) for test in tests)
                yield from self._follow_comprehension(name, self.parents[loop], stages)
            case ast.For(body=body):
                match body:
                    case [ast.If(test, [ast.Continue()], []), *rest] if self._is_pure(name, test):
                        stages += (_compile_stage(name, ast.UnaryOp(ast.Not(), test)),)
                        body = rest or body
                    case [ast.If(test, rest, [])] if self._is_pure(name, test):
                        stages, body = (*stages, _compile_stage(name, test)), rest
                yield Consumer(stages, self._reads_file(name, ast.Module(body, [])))
            case _:
                yield Consumer(stages)

    def _follow_comprehension(self, name: str, node: Any, stages: _Stages) -> Iterator[Consumer]:
        is_dict = isinstance(node, ast.DictComp)
        element = node.value if is_dict else node.elt
        is_sum = get_identifier(getattr(self.parents[node], "func", node)) == "sum"
        if len(node.generators) > 1:
            yield Consumer(stages)
        elif is_dict or not self._is_pure(name, element):
            yield Consumer(stages, self._reads_file(name, element))
        elif is_sum:
            stages += (_compile_stage(name, element),)
            yield Consumer(stages, not is_diagnostic(node, self.parents))
        elif not _keeps_name(element):
            yield Consumer(stages)
        else:
            mapping = _compile_stage(name, element)._replace(is_test=False)
            yield from [*self.follow_result(node, (*stages, mapping))] or [Consumer(stages)]

    def _follow_argument(self, node: ast.AST, stages: _Stages) -> Iterator[Consumer]:
        if (callee := self._enter_call(node)) is None:
            return
        call, _, parameter, flow = callee
        for use in list_uses(parameter.arg, parameter, self.parents):
            for consumer in flow.follow_result(use, stages):
                if consumer.is_returned:
                    yield from self.follow_result(call, consumer.stages)
                else:
                    is_final = consumer.is_final and not is_diagnostic(call, self.parents)
                    yield consumer._replace(is_final=is_final)

    def _enter_call(
        self, argument: ast.AST
    ) -> "tuple[ast.Call, ast.FunctionDef, ast.arg, _Flow] | None":
        """Return the call, the function of this module and the parameter that gets `argument`."""
        parent = self.parents.get(argument)
        call = self.parents[parent] if isinstance(parent, ast.keyword) else parent
        if not isinstance(call, ast.Call) or self.depth == _MAX_CALL_DEPTH:
            return None
        name = ast.unparse(call.func)
        functions = [
            node
            for node in self.parents
            if isinstance(node, ast.FunctionDef) and name in (node.name, f"self.{node.name}")
        ]
        if len(functions) != 1 or functions[0].decorator_list:
            return None
        function = functions[0]
        parameters = [*function.args.posonlyargs, *function.args.args][name != function.name :]
        names = {item.arg: item for item in (*parameters, *function.args.kwonlyargs)}
        bindings: dict[ast.AST, ast.arg] = dict(zip(call.args, parameters, strict=False))
        bindings |= {item.value: names[item.arg] for item in call.keywords if item.arg in names}
        if argument not in bindings:
            return None
        variables = (node for node in ast.walk(function) if isinstance(node, ast.Name))
        stores = (node.id for node in variables if not isinstance(node.ctx, ast.Load))
        flow = _Flow(self.parents, self.depth + 1, frozenset((*names, *stores)))
        return call, function, bindings[argument], flow

    def _is_pure(self, variable: str, test: ast.expr) -> bool:
        nodes = list(ast.walk(test))
        calls = (item for item in nodes if isinstance(item, ast.Call))
        names = {item.id for item in nodes if isinstance(item, ast.Name)} - {variable}
        is_set = self.unset_names.isdisjoint(names)
        return is_set and all(get_identifier(call.func) in _PURE_NAMES for call in calls)

    def _reads_file(self, name: str, node: ast.AST) -> bool:
        """Return whether `node` unconditionally opens a path that depends on `name`."""
        nodes = list(ast.walk(node))
        if any(isinstance(item, _BRANCH_TYPES) for item in nodes):
            return False
        for item in nodes:
            if name not in map(get_identifier, ast.walk(item)):
                continue
            if isinstance(item, ast.Call) and get_identifier(item.func) in _READER_NAMES:
                return True
            if callee := self._enter_call(item):
                _, function, parameter, flow = callee
                if flow._reads_file(parameter.arg, function):
                    return True
        return False


def _keeps_name(element: ast.expr) -> bool:
    """Return whether `element` only joins or converts paths, so that distinct names stay so."""
    nodes = list(ast.walk(element))
    calls = {get_identifier(item.func) for item in nodes if isinstance(item, ast.Call)}
    has_part = any(isinstance(item, (ast.Compare, ast.Subscript)) for item in nodes)
    has_part |= not {"parent", "suffix"}.isdisjoint(map(get_identifier, nodes))
    return not has_part and calls <= {"Path", "basename", "join", "str"}


def _compile_stage(name: str, expression: ast.expr) -> Stage:
    return Stage(name, compile(f"({ast.unparse(expression)})", "<filter>", "eval"))
