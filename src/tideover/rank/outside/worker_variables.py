"""Saves and restores, inside a worker process, the variables that have changed since step 0.

Either all are saved or none, since a cache's key must not be restored without its value.
"""

import ast
import contextlib
import ctypes
import io
import mmap
import numbers
import os
import random
import re
import sys
import threading
import time
import types
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from tideover.output.worker_activity import Activity, get_activity, get_own_process_activity
from tideover.rank.failures import UnsavedVariableError
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside.caches import Guard
from tideover.rank.outside.collecting_workers import describe_collection
from tideover.rank.outside.frame_locals import get_locals, put_locals, walk_frames
from tideover.rank.outside.frozen_values import list_code_names
from tideover.rank.outside.graph_origins import GraphOrigins
from tideover.rank.outside.holders import (
    UNBOUND,
    WHOLE,
    ArrayContent,
    Content,
    Holder,
    Namespace,
    Variable,
    WeakValue,
    format_name,
    resolve_value,
)
from tideover.rank.outside.package_search import get_package
from tideover.rank.outside.pending_operands import create_operand_contents
from tideover.rank.outside.placeholders import UnsavableError
from tideover.rank.outside.search import (
    OUTPUT_PACKAGES,
    Search,
    is_attribute,
    weaken_file_owner,
)
from tideover.rank.outside.syntax import get_identifier, get_key, is_report
from tideover.rank.outside.usage import Usage
from tideover.rank.outside.values import ValueDecoder, ValueEncoder
from tideover.rank.outside.worker_locals import (
    list_carried_locals,
    list_counters,
    list_running_loops,
    waits_for_input,
)
from tideover.rank.outside.worker_sums import find_accumulators
from tideover.state.codec import encode_state, read_state
from tideover.state.memory import find_base

# A rollback to before the first change of a larger array relaunches the ranks.
MAX_COPIED_BYTES = 1 << 20
# A block with such a call is no cache, since a second run of it would repeat its output.
_OUTPUT_FUNCTIONS = re.compile(r"dump|put|save\w*|send|to_(csv|netcdf)|tofile|write\w*")
_CLOCKS = (time.monotonic, time.time)
# A call on an object of these packages changes nothing that a variable could be the key of.
_CACHELESS_PACKAGES = OUTPUT_PACKAGES | {"_thread", "multiprocessing", "threading"}


class _Globals:
    """The main module of a spawned process has only a copy of its functions' globals."""

    def __init__(self, namespace: dict[str, Any]) -> None:
        self.__dict__ = namespace


class _Locals(Namespace):
    """The variables `names` of `code`. A `for` loop's iterator overwrites the `counters`."""

    def __init__(self, code: types.CodeType, names: set[str], counters: set[str]) -> None:
        self._code, self._names, self.counters = code, sorted(names), counters
        super().__init__(f"{code.co_qualname}.<locals>", "", threading.main_thread(), is_attribute)

    def write(self, key: str, value: Any) -> None:
        put_locals(self._code, [key], self.owner, [value])

    def _read_dictionary(self) -> dict[str, Any]:
        values = get_locals(self._code, self._names, self.owner)
        return dict(zip(self._names, values, strict=False))


class WorkerVariables:
    """What the loops of the main thread carry between requests, and the globals that they reach."""

    def __init__(self) -> None:
        self._start_times = [clock() for clock in _CLOCKS]
        self._holders: dict[tuple[str, bool], Holder] = {}
        self._operands: list[Content] = []
        self._accumulated: set[str] = set()
        self._sums: set[str] = set()  # Those that no statement resets with each update.
        self._keys: set[str] = set()  # Those that may decide on an effect that is not saved.
        self._lazy_names: set[str] = set()  # Those that do so only while they are None.
        self._function_names: set[str] = set()  # Has those that the process may call.

    def get_activity(self, _: None) -> Activity:
        """Return what the main thread does now."""
        return get_own_process_activity()

    def track(self, output_directory: Path) -> str | None:
        """Record the present values. Return a name for the source of the requests, if any."""
        self._output_directory = output_directory
        self._search = search = Search(None, output_directory)
        modules = [module for _, _, module in search.add_new_modules(sys.modules.copy())]
        thread = threading.main_thread()
        if message := describe_collection(search.trees, thread):
            raise UnsavedVariableError(message)
        functions = list_running_loops(search.trees, thread)
        if get_activity(thread) is not Activity.AWAITING_ITEM:
            # The inner frames of a process that polls depend on the time.
            while functions and not waits_for_input(functions[0][1][0]):
                del functions[0]
        if not functions:
            return None
        for code, loops in functions:
            self._add_locals(code, loops)
        self._accumulated |= search.code.accumulated | search.usage.receivers
        self._add_objects(modules)
        self._note_keys()
        return _describe_source()

    def _add_locals(self, code: types.CodeType, loops: list[ast.For | ast.While]) -> None:
        counters = {name for loop in loops for name in list_counters(loop)}
        names = counters.union(list_carried_locals(code, loops))
        functions = [
            node
            for node in ast.walk(self._search.trees[code.co_filename])
            if isinstance(node, ast.FunctionDef) and node.name == code.co_name
        ]
        usage = Usage(ast.Module([node], []) for node in functions)
        harmless_names = {name for name in names if not usage.may_affect_results(name)}
        for function in functions:
            self._sums |= find_accumulators(function, loops[0]) - harmless_names
        self._search.holders.append(_Locals(code, names - (counters & harmless_names), counters))
        operands = create_operand_contents(code, threading.main_thread())
        self._operands += (item for item in operands if item.identifier not in harmless_names)
        for node in ast.walk(loops[0]):
            match node:
                case ast.AugAssign(ast.Name(name)) if name not in harmless_names:
                    self._accumulated.add(name)

    def _add_objects(self, modules: list[Any]) -> None:
        """A forked process has all globals of the rank, so only those that its code names count."""
        search, names = self._search, self._function_names
        roots = [
            (f"{holder.name}.{key}", key, value)
            for holder in search.holders
            if isinstance(holder, _Locals)
            for key, value in holder.list_items()
        ]
        for frame, _ in walk_frames(threading.main_thread()):
            if (code := frame.f_code).co_filename in search.trees:
                names.update(list_code_names(code), [code.co_name])
                if all(frame.f_globals is not vars(module) for module in modules):
                    modules.append(_Globals(frame.f_globals))
                keys = [*code.co_varnames[: code.co_argcount], *code.co_freevars]
                items = zip(keys, get_locals(code, keys, threading.main_thread()), strict=False)
                roots += (
                    (f"{code.co_qualname}.<locals>.{key}", key, value) for key, value in items
                )
        roots.append(("random", "random", vars(random)["_inst"]))
        roots.append(("numpy.random", "random", vars(np.random.mtrand)["_rand"]))
        namespaces = [Namespace(item.__name__, "", item, is_attribute) for item in modules]
        pending = {
            (f"{item.name}.{key}", key): value
            for item in namespaces
            for key, value in item.list_items()
        }
        while roots:
            search.walk(roots, set(), [*modules, *search.objects.values()])
            for value in search.objects.values():
                if type(value) is types.FunctionType and value.__code__.co_filename in search.trees:
                    names.update(list_code_names(value.__code__))
            roots = [(*item, pending.pop(item)) for item in list(pending) if item[1] in names]
        for holder in (*search.holders, *namespaces):
            if not _is_shared(holder.owner):
                if isinstance(holder, ArrayContent):
                    holder.record(is_copied=holder.owner.nbytes <= MAX_COPIED_BYTES)
                holder.weaken_references(_weaken)
                self._holders[holder.name, isinstance(holder, Namespace)] = holder
        search.holders.clear()
        search.objects.update({name: _weaken(value) for name, value in search.objects.items()})

    def _note_keys(self) -> None:
        search, code = self._search, self._search.code
        for name, identifier in search.identifiers.items():
            value = resolve_value(search.objects[name])
            is_input = isinstance(value, io.IOBase) and not value.closed and value.readable()
            if is_input or (
                name in search.opaque_identifiers and get_package(value) not in _CACHELESS_PACKAGES
            ):
                self._keys.update(*(guard.tested for guard in code.list_guards(identifier)))
        for guard in code.list_function_guards(self._function_names):
            if isinstance(guard.statement, ast.If) and _may_change_setting(guard):
                self._note_condition(guard)

    def _note_condition(self, guard: Guard) -> None:
        keys = guard.tested - self._accumulated
        for node in ast.walk(guard.statement.test):
            match node:
                case ast.Compare(_, [ast.In() | ast.NotIn()], [container]):
                    keys.add(get_key(container))
        match guard.statement.test:
            case ast.Compare(_, [ast.Is() | ast.IsNot()], [ast.Constant(None)]):
                self._lazy_names |= keys
            case _:
                self._keys |= keys

    def save(self, has_shared_source: bool) -> bytes:
        """Raise `UnsavedVariableError` if a sum would be lost, and else `RuntimeError`."""
        for holder in self._operands:
            if holder.list_changed_keys():
                raise UnsavedVariableError(f"steps change {format_name(holder.name)}")
        changed = list(self._list_changed())
        try:
            return self._encode(changed, has_shared_source)
        except RuntimeError as error:
            for variable in filter(self._is_sum, changed):
                raise UnsavedVariableError(f"steps change {variable}, and {error}") from None
            raise

    def _is_sum(self, variable: Variable) -> bool:
        holder, name = variable.holder, variable.identifier
        if name in self._sums or (isinstance(holder, _Locals) and name in holder.counters):
            return True
        has_grown = type(holder.owner) is list and len(holder.owner) > len(
            holder.get_initial(WHOLE)
        )
        return (
            (has_grown or isinstance(variable.read(), numbers.Number))
            and name in self._accumulated
            and self._search.usage.may_affect_results(name)
        )

    def _encode(self, changed: list[Variable], has_shared_source: bool) -> bytes:
        if has_shared_source and changed:
            raise RuntimeError("the requests come from a queue that other workers read too")
        search, nodes = self._search, {}
        encoder = ValueEncoder(
            search.objects, list, self._output_directory, search.packages, None, GraphOrigins()
        )
        for variable in changed:
            value, identifier = variable.read(), variable.identifier
            is_lazy = (
                identifier in self._lazy_names and variable.holder.get_initial(variable.key) is None
            )
            if is_lazy or identifier in self._keys:
                raise RuntimeError(f"{variable} decides on a call whose effect is not saved")
            with contextlib.suppress(UnsavableError):
                is_array = isinstance(variable.holder, ArrayContent)
                nodes[variable.label] = value if is_array else encoder.encode(value)
            if not (variable.label in nodes and _is_writable(variable) and encoder.graph.is_empty):
                raise RuntimeError(f"no checkpoint can hold {variable}")
        section = encode_state(nodes)
        section.write_to(memoryview(data := bytearray(section.byte_count)))
        return bytes(data)

    def restore(self, data: bytes) -> None:
        """Invert `save`."""
        search, nodes = self._search, read_state(memoryview(data), has_program=True)
        values = [(*x, _get_initial(x)) for x in self._list_changed() if x.label not in nodes]
        decoder = ValueDecoder(
            search.objects, list, self._output_directory, search.packages, None, []
        )
        try:
            for label, node in nodes.items():
                name, _, key = label.rpartition("\n")
                values.append((self._holders[name, key != WHOLE], key, decoder.decode(node)))
        except ReferenceError as error:
            raise RelaunchRequiredError(f"{format_name(str(error))} has been released") from None
        except KeyError as error:
            raise RuntimeError(f"step 0 has not created {error} of the checkpoint") from None
        for holder, key, value in values:
            holder.write(key, value)

    def _list_changed(self) -> Iterator[Variable]:
        for holder in self._holders.values():
            for key in () if type(holder.owner) is WeakValue else holder.list_changed_keys():
                if not (self._is_time(holder.get_initial(key)) and self._is_time(holder.read(key))):
                    yield Variable(holder, key)

    def _is_time(self, value: Any) -> bool:
        """Each process keeps its own, since a watchdog would expire with an earlier one."""
        intervals = zip(self._start_times, _CLOCKS, strict=True)
        return type(value) is float and any(start <= value <= clock() for start, clock in intervals)


def _may_change_setting(guard: Guard) -> bool:
    """Any call may change a library, and any assignment to an item may change shared memory."""
    calls = [node for node in guard.nodes if isinstance(node, ast.Call) and not is_report(node)]
    if any(_OUTPUT_FUNCTIONS.fullmatch(get_identifier(call.func)) for call in calls):
        return False
    targets = (node for node in guard.nodes if isinstance(node, ast.Attribute | ast.Subscript))
    return bool(calls) or any(isinstance(node.ctx, ast.Store) for node in targets)


def _is_writable(variable: Variable) -> bool:
    if isinstance(holder := variable.holder, _Locals):
        return variable.key not in holder.counters
    return not isinstance(holder, Content) or holder.is_writable


def _get_initial(variable: Variable) -> Any:
    """Raise `RelaunchRequiredError` if the value from step 0 cannot be written."""
    initial = variable.holder.get_initial(variable.key)
    if (
        WeakValue in map(type, initial if type(initial) is list else [initial])
        or (initial is UNBOUND and type(variable.holder) is not Namespace)
        or not _is_writable(variable)
    ):
        raise RelaunchRequiredError(f"{variable} first changed after the checkpoint")
    return initial


def _is_shared(value: Any) -> bool:
    """Return whether other processes may write the memory of `value`."""
    if isinstance(value, np.ndarray):
        return not isinstance(find_base(value)[1], np.ndarray | bytes | bytearray)
    return isinstance(value, (mmap.mmap, *ctypes.Array.__bases__))


def _weaken(value: Any) -> Any:
    """Shared memory cannot be closed while an array refers to it."""
    if type(value) is memoryview or (isinstance(value, np.ndarray) and _is_shared(value)):
        return WeakValue(weakref.ref(value))
    return weaken_file_owner(value)


def _describe_source() -> str:
    """The result is the same for all processes that wait on one queue."""
    for frame, _ in walk_frames(threading.main_thread()):
        match frame.f_globals.get("__name__"), frame.f_code.co_name:
            case "multiprocessing.queues", "get":
                return f"pipe {os.fstat(frame.f_locals['self']._reader.fileno()).st_ino}"
            case "multiprocessing.managers", "_callmethod":
                return str(frame.f_locals["self"]._token)
    return f"process {os.getpid()}"
