"""Saves the values that numba has compiled into the program's functions since step 0.

numba reads globals and closure variables once, when it compiles a function. A restored process
compiles later than the original did, so it gets the original's values for that time.
"""

import contextlib
import functools
import re
import types
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from tideover.rank.outside.holders import Content
from tideover.rank.outside.search import SCALAR_TYPES, is_own_module
from tideover.state.value_digests import compute_value_digest

# numba refers to a larger array, or one that is not contiguous, by its address.
_MAX_FROZEN_BYTES = 10**6

# By name, each value that differs from step 0's in a tuple. That is empty unless numba copies it.
_Changes = dict[str, tuple[Any, ...]]


def create_frozen_contents(objects: Mapping[str, Any]) -> Iterator[Content]:
    """Yield a holder for each of the program's jitted functions, callees first."""
    pending = {id(value): (name, value) for name, value in objects.items() if _is_jitted(value)}
    copies: dict[int, Any] = {}

    def visit_dispatcher(key: int) -> Iterator[Content]:
        if key in pending:
            name, dispatcher = pending.pop(key)
            frozen = _FrozenValues(getattr(dispatcher, "_dispatcher", dispatcher), copies)
            for value in frozen.read_variables().values():
                yield from visit_dispatcher(id(value))
            label = f"the values that numba has compiled into {name}"
            yield Content(label, "", frozen, _FrozenValues.get, _FrozenValues.put, _are_equal)

    for key in list(pending):
        yield from visit_dispatcher(key)


class _FrozenValues:
    """Intercepts the compilations of `dispatcher`. `copies` has step 0's arrays, by their ids."""

    def __init__(self, dispatcher: Any, copies: dict[int, Any]) -> None:
        self._dispatcher, function = dispatcher, dispatcher.py_func
        self._cells = dict(
            zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
        )
        self._items = _locate_globals(function, {function})
        self._initial = {key: _freeze(item, copies) for key, item in self.read_variables().items()}
        self._changes: dict[str, _Changes] = {
            _format_key(item): {} for item in dispatcher.overloads
        }
        dispatcher.compile = self._compile_signature
        dispatcher.recompile = self._recompile_signatures

    def read_variables(self) -> dict[str, Any]:
        """Return what the function may read from outside, by name."""
        values = {name: owner[key] for name, (owner, key) in self._items.items() if key in owner}
        for name, cell in self._cells.items():
            with contextlib.suppress(ValueError):  # It is not bound yet.
                values[name] = cell.cell_contents
        return values

    def get(self) -> tuple[tuple[str, _Changes], ...]:
        """Return the changes for each signature."""
        return tuple(sorted(self._changes.items()))

    def put(self, content: tuple[tuple[str, _Changes], ...]) -> None:
        """Invert `get`, and compile again what this process has compiled with other values."""
        previous, self._changes, overloads = (
            self._changes,
            dict(content),
            self._dispatcher.overloads,
        )
        if not hasattr(type(self._dispatcher), "recompile"):  # That of `vectorize`.
            self._changes = previous | self._changes
            return
        keys = [key for key in map(_format_key, overloads) if key in previous]
        if all(_are_equal(previous[key], self._changes.get(key, {})) for key in keys):
            self._changes = {key: previous[key] for key in keys} | self._changes
            return
        for signature in [item for item in overloads if _format_key(item) not in self._changes]:
            del overloads[signature]
        type(self._dispatcher).recompile(self._dispatcher)

    def _list_changes(self) -> _Changes:
        values = ((name, _freeze(item, {})) for name, item in self.read_variables().items())
        return {name: x for name, x in values if not _are_equal(x, self._initial.get(name, ()))}

    def _recompile_signatures(self) -> None:
        self._changes = dict.fromkeys(self._changes, self._list_changes())
        type(self._dispatcher).recompile(self._dispatcher)

    def _compile_signature(self, signature: Any, **options: Any) -> Any:
        from numba.core import compiler_lock, sigutils

        arguments = tuple(sigutils.normalize_signature(signature)[0])
        with compiler_lock.global_compiler_lock, contextlib.ExitStack() as assignments:
            if arguments not in self._dispatcher.overloads:
                current = self._list_changes()
                changes = self._changes.setdefault(_format_key(arguments), current)
                for name, value in self.read_variables().items():
                    frozen = changes.get(name, self._initial.get(name))
                    if frozen and (name in changes or name in current):
                        self._assign_variable(name, frozen[0])
                        assignments.callback(self._assign_variable, name, value)
            try:
                return type(self._dispatcher).compile(self._dispatcher, signature, **options)
            except Exception:
                self._changes.pop(_format_key(arguments), None)
                raise

    def _assign_variable(self, name: str, value: Any) -> None:
        if name in self._cells:
            self._cells[name].cell_contents = value
        else:
            owner, key = self._items[name]
            owner[key] = value


def _format_key(signature: Any) -> str:
    """The type of a jitted function, or of a `jitclass`, has an address in its name."""
    return re.sub(r"( at 0x|#)[0-9a-f]+", "", str(signature))


def _is_jitted(value: Any) -> bool:
    if type(value).__name__ == "DUFunc":
        value = value._dispatcher
    is_dispatcher = type(value).__name__ in ("CPUDispatcher", "UFuncDispatcher")
    return is_dispatcher and is_own_module(value.py_func.__globals__.get("__name__"))


def _locate_globals(function: Any, visited: set[Any]) -> dict[str, tuple[dict[str, Any], str]]:
    """Return the namespace and the key of each name that `function` or an inlined callee has."""
    names = sorted(list_code_names(function.__code__))
    items = {name: (function.__globals__, name) for name in names}
    for name in names:
        module = function.__globals__.get(name)
        if type(module) is types.ModuleType and is_own_module(module.__name__):
            items |= {f"{name}.{key}": (vars(module), key) for key in names}
    for name, (owner, key) in list(items.items()):
        callee = owner.get(key)
        is_inlined = _is_jitted(callee) and callee.targetoptions.get("inline", "never") != "never"
        callee = callee.py_func if is_inlined else callee
        # Compiled code can call a plain function only if `numba.extending` has registered it.
        is_own = type(callee) is types.FunctionType and is_own_module(callee.__module__)
        if (is_inlined or is_own) and callee not in visited:
            visited.add(callee)
            items |= {f"{name}:{x}": y for x, y in _locate_globals(callee, visited).items()}
    return items


def list_code_names(code: types.CodeType) -> set[str]:
    children = (item for item in code.co_consts if type(item) is types.CodeType)
    return set(code.co_names).union(*map(list_code_names, children))


def _freeze(value: Any, copies: dict[int, Any]) -> tuple[Any, ...]:
    """Return a tuple of a copy of `value`, or an empty one unless numba copies it."""
    kind: Any = type(value)
    if kind is np.ndarray:
        if value.nbytes > _MAX_FROZEN_BYTES or value.dtype.hasobject or not value.flags.forc:
            return ()
        if id(value) not in copies:
            copies[id(value)] = value.copy("K")
        return (copies[id(value)],)
    if kind is tuple or (issubclass(kind, tuple) and hasattr(kind, "_make")):
        items = list(map(functools.partial(_freeze, copies=copies), value))
        return (getattr(kind, "_make", tuple)(item for (item,) in items),) if all(items) else ()
    return (value,) if kind in SCALAR_TYPES or issubclass(kind, np.number | np.bool_) else ()


def _are_equal(first: Any, second: Any) -> bool:
    return compute_value_digest(first) == compute_value_digest(second)
