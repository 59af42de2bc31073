"""Saves and restores the variables outside the state that have changed since step 0.

Every process of a rank runs set-up and step 0, so it has all other variables already. Restoring a
variable gives it the value of an uninterrupted run, which is right for a timer or a cache too,
provided that a cache's key is never restored without its value.
"""

import contextlib
import functools
import inspect
import io
import itertools
import types
import weakref
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from tideover.mpi.creations import RelaunchRequiredError
from tideover.rank.failures import DivergenceError
from tideover.rank.outside.holders import (
    UNBOUND,
    WHOLE,
    ArrayContent,
    Content,
    Holder,
    Namespace,
    WeakValue,
    is_iterator,
    resolve_value,
)
from tideover.rank.outside.library_contents import find_content_access
from tideover.rank.outside.search import (
    LOGGING_NAME,
    SCALAR_TYPES,
    Search,
    is_own_module,
    is_own_native_code,
)
from tideover.rank.outside.values import UnsavableError, ValueDecoder, ValueEncoder, is_bound_method
from tideover.rank.state.codec import EncodedState, StateOrigins, encode_state, read_state
from tideover.rank.state.encoder import (
    ArrayEntry,
    Mode,
    StateEncoder,
    has_state_dict,
    is_handle_class,
)
from tideover.rank.state.format import Array
from tideover.rank.state.memory import find_base
from tideover.rank.variables import MAX_VARIABLE_COUNT

# The smallest arrays, up to this total, are copied after step 0.
COPIED_BYTES = 8 << 20
# A smaller array is most often a message buffer, and is saved without a message.
MIN_REPORTED_BYTES = 64 << 10
# An array that is discarded at longer intervals, in steps, keeps data between them.
MAX_DISCARD_INTERVAL = 4
# Objects of these packages belong to a process, and no result is expected in them.
_RESOURCE_PACKAGES = frozenset(
    "_io _thread asyncio concurrent logging multiprocessing queue subprocess tempfile "  # noqa: SIM905
    "threading tideover".split()
)


# A call on an object of these packages produces output, and fills no cache.
_OUTPUT_PACKAGES = frozenset(
    "PIL h5py loguru matplotlib netCDF4 rich sqlite3 tqdm xarray".split()  # noqa: SIM905
)


class Variable(NamedTuple):
    """A name that can be bound, or an object whose content can change."""

    holder: Holder
    key: str

    @property
    def identifier(self) -> str:
        return self.key if self.key and not self.holder.library_name else self.holder.identifier

    @property
    def label(self) -> str:
        """Names the variable in a piece."""
        return f"{self.holder.name}\n{self.key}"

    def __str__(self) -> str:
        return format_name(".".join(filter(None, (self.holder.name, self.key))))

    def read(self) -> Any:
        return self.holder.read(self.key)


class OutsideVariables:
    """Create this after step 0. `report` shows a message to the user.

    Attributes:
        rehearsal_count: The rehearsals that this rank has had, in any process.
        has_native_code: The program has compiled code of its own, or may load some.
        are_unchanged: No step has started since step 0, and nothing was restored.
    """

    def __init__(
        self,
        advance: object,
        state: object,
        origins: StateOrigins,
        output_directory: Path,
        report: Callable[[str], None],
        *,
        is_strict: bool,
    ) -> None:
        self._step = 1
        self._discard_steps: dict[str, tuple[int, int]] = {}  # The last two, by label.
        self.rehearsal_count = 0
        self.are_unchanged = True
        self._state, self._origins, self._output_directory = state, origins, output_directory
        self._report, self._is_strict = report, is_strict
        self._reported_labels: set[str] = set()
        encoder = self._walk_state()
        state_ids = {id(item) for item in encoder.mutables if not has_state_dict(item)}
        search = Search(advance, state, state_ids)
        self._holders, self._usage, self._code = search.holders, search.usage, search.code
        self._opaque_identifiers = search.opaque_identifiers
        packages = {name: _get_package(search.objects[name]) for name in self._opaque_identifiers}
        self._cache_identifiers = {
            identifier
            for name, identifier in self._opaque_identifiers.items()
            if packages[name] not in _OUTPUT_PACKAGES
        }
        self._plot_identifiers = {
            search.identifiers[name]
            for name, value in search.objects.items()
            if _get_package(value) == "matplotlib"
        }
        self._aliases = self._list_aliases(state_ids - {id(state)})
        self.has_native_code = any(map(is_own_native_code, search.objects.values()))
        self._arrays = {id(item.owner): item for item in self._list_holders(ArrayContent)}
        covered_ids = _find_covered_ids(encoder.arrays)
        self._record_arrays(covered_ids)
        weaken = functools.partial(self._weaken, covered_ids, set(map(id, encoder.mutables)))
        self._objects = {
            name: weaken(value)
            for name, value in search.objects.items()
            # A tuple or a method of the state's objects is saved by value, as they may leave it.
            if state_ids.isdisjoint(map(id, _iterate_referents(value)))
        }
        for holder in self._holders:
            holder.weaken_references(weaken)
        if not search.is_complete:
            report(f"only {MAX_VARIABLE_COUNT} objects outside the state are checked for changes")

    def exclude_array(self, array: Array) -> None:
        """Note that the running step has declared the content of `array` to be undefined."""
        if (holder := self._arrays.get(id(array))) and holder.owner is array:
            label = Variable(holder, WHOLE).label
            self._discard_steps[label] = self._discard_steps.get(label, (0, 0))[1], self._step

    def end_step(self, step: int) -> None:
        """Call after each step, live or replayed."""
        self._step = step + 1

    def list_arrays(self) -> list[Variable]:
        """Return the arrays from step 0, whether or not they have changed."""
        return [Variable(holder, WHOLE) for holder in self._list_holders(ArrayContent)]

    def list_state_arrays(self) -> list[Array]:
        """Return the arrays that own the state's memory."""
        return [entry.base for entry in self._walk_state().arrays]

    def list_opaque_objects(self) -> Iterator[tuple[str, Any]]:
        """Yield the name and the value of each object of a library."""
        return ((name, resolve_value(self._objects[name])) for name in self._opaque_identifiers)

    def list_changed(self, state_arrays: Iterable[ArrayEntry] | None = None) -> list[Variable]:
        """Return the changed variables, without scratch and without the arrays in the state."""
        arrays = self._walk_state().arrays if state_arrays is None else state_arrays
        covered_ids = _find_covered_ids(arrays)
        changed = [
            Variable(holder, key)
            for holder in self._list_holders(Holder)
            if id(holder.owner) not in covered_ids
            for key in holder.list_changed_keys()
        ]
        scratch_labels = self._list_discarded_labels()
        return [
            variable
            for variable in dict.fromkeys(changed + self._list_former_aliases())
            if variable.label not in scratch_labels
        ]

    def save(self, state_arrays: Iterable[ArrayEntry] | None = None) -> EncodedState:
        """Return a piece's section. Raise `DivergenceError` if a result would be lost."""
        encoder = ValueEncoder(self._objects, self._list_state_objects, self._output_directory)
        nodes: dict[Variable, Any] = {}
        omitted: list[Variable] = []
        obstacles: list[Variable] = []
        if self.are_unchanged:
            self._check_future_changes(encoder)
        for variable in self.list_changed(state_arrays):
            try:
                nodes[variable] = _encode_variable(variable, encoder)
            except UnsavableError as error:
                self._check_unsavable(variable, type(error.value))
                (omitted if _is_saved_elsewhere(error.value) else obstacles).append(variable)
        cache_members = self._list_cache_members(nodes, obstacles)
        for variable in cache_members:
            del nodes[variable]
        for variable, value in self._list_invalidations(obstacles):
            nodes[variable] = encoder.encode(value)
        if self.rehearsal_count:
            notable = [
                item
                for item in nodes
                if not _is_small_array(item) and not encoder.is_in_state(item.read())
            ]
            self._report_variables(notable, cache_members)
        fields = {
            "values": {variable.label: node for variable, node in nodes.items()},
            "omitted": [variable.label for variable in omitted + obstacles + cache_members],
            "caches": [variable.label for variable in cache_members and cache_members + obstacles],
            "scratch": sorted(self._list_discarded_labels()),
            "discards": self._discard_steps,
            "step": self._step,
            "reported": sorted(self._reported_labels),
            "rehearsal_count": self.rehearsal_count,
        }
        return encode_state(fields)

    def restore(
        self, data: memoryview, reload_state: Callable[[], None], *, is_import: bool = False
    ) -> None:
        """Invert `save`, after the state is restored. An empty record changes nothing.

        `reload_state` restores the state again.
        `is_import`: the record is from another job, whose program may use its variables otherwise.
        """
        if not data:
            return
        record = read_state(data, has_program=True)
        if not is_import:
            self._reported_labels.update(record["reported"])
            self.rehearsal_count = max(self.rehearsal_count, record["rehearsal_count"])
        saved_labels = {*record["values"], *record["omitted"], *record["scratch"]}
        changed = [] if self.are_unchanged else self.list_changed()
        unsaved = [item for item in changed if item.label not in saved_labels]
        caches = [item for item in changed if item.label in record["caches"]]
        # A reset may release an object that a saved value refers to.
        retained_values = [item.read() for item in unsaved + caches]
        self._reset(unsaved)
        # A cache that is ahead of the checkpoint starts again, as in a replacement, if it can.
        with contextlib.suppress(RelaunchRequiredError):
            self._reset(caches)
        if unsaved + caches and self._has_loaded_objects():
            # A reset also undoes what `load_state_dict` has assigned, such as a new list.
            reload_state()
        self.are_unchanged = False
        for variable, value in self._decode_values(record["values"]):
            variable.holder.write(variable.key, value)
        del retained_values
        self._step, self._discard_steps = record.get("step", 1), record.get("discards", {})

    def _list_discarded_labels(self) -> set[str]:
        """Return the labels of the arrays that steps pass to `job.discard` in turns."""
        return {
            label
            for label, (previous, last) in self._discard_steps.items()
            if max(last - previous, self._step - last) <= MAX_DISCARD_INTERVAL
        }

    def _has_loaded_objects(self) -> bool:
        """Return whether a restore of the state calls the program's `load_state_dict`."""
        return not all(is_handle_class(type(item)) for item in self._origins.permanent_objects)

    def _list_aliases(self, state_ids: set[int]) -> list[tuple[Variable, Any]]:
        """Return each variable that refers to one of the state's containers, and the container."""
        references = [
            (Variable(holder, key), value)
            for holder in self._list_holders(Namespace)
            for key, value in holder.list_items()
        ]
        for holder in self._list_holders(Content):
            if holder.is_writable and type(items := holder.get_initial(WHOLE)) is list:
                variable = Variable(holder, WHOLE)
                references += ((variable, item) for item in items if type(item) not in SCALAR_TYPES)
        return [
            (variable, item)
            for variable, value in references
            for item in _iterate_referents(value)
            if id(item) in state_ids
        ]

    def _list_former_aliases(self) -> list[Variable]:
        """Return the variables whose container has left the state. No holder sees its changes."""
        state_ids = set(map(id, self._walk_state().mutables)) if self._aliases else set()
        return [
            variable
            for variable, value in self._aliases
            if id(value) not in state_ids and type(variable.holder.owner) is not WeakValue
        ]

    def _decode_values(self, nodes: dict[str, Any]) -> list[tuple[Variable, Any]]:
        decoder = ValueDecoder(self._objects, self._list_state_objects, self._output_directory)
        # An object can be both a container and a namespace.
        holders = {(item.name, isinstance(item, Namespace)): item for item in self._holders}
        values = []
        for label in nodes:
            name, _, key = label.rpartition("\n")
            try:
                holder, node = holders[name, key != WHOLE], nodes[label]
                if type(holder.owner) is WeakValue:
                    raise ReferenceError(name)
                if isinstance(holder, ArrayContent) and not _has_layout(node, holder.owner):
                    raise KeyError(name)
                values.append((Variable(holder, key), decoder.decode(node)))
            except ReferenceError as error:
                message = f"a step has released {format_name(str(error))} since the checkpoint"
                raise RelaunchRequiredError(message) from None
            except KeyError as error:
                self._refuse(
                    f"the checkpoint has {format_name(str(error.args[0]))}, which is outside the "
                    "state, but set-up has created no such object. Put it in the state"
                )
        return values

    def _reset(self, variables: list[Variable]) -> None:
        """Give the variables that first changed after the checkpoint their values from step 0."""
        initial_values = {}
        for variable in variables:
            holder, initial = variable.holder, variable.holder.get_initial(variable.key)
            items = initial if isinstance(holder, Content) and type(initial) is list else [initial]
            if isinstance(holder, Content) and not holder.is_writable:
                self._check_unsavable(variable, type(holder.owner))
            elif isinstance(holder, ArrayContent) and not holder.is_recorded:
                continue  # At the checkpoint it was in the state, or released.
            elif WeakValue not in map(type, items) and not (
                isinstance(holder, ArrayContent) and initial is UNBOUND
            ):
                initial_values[variable] = initial
            elif not _is_saved_elsewhere(variable.read()):
                raise RelaunchRequiredError(
                    f"{variable} is outside the state, and first changed after the checkpoint"
                )
        for variable in self._list_cache_members(initial_values, ()):
            del initial_values[variable]
        for variable, initial in initial_values.items():
            variable.holder.write(variable.key, initial)

    def _list_cache_members(
        self, variables: Collection[Variable], unsavable: Collection[Variable]
    ) -> list[Variable]:
        """Return those of `variables` that form a cache together with something unsavable.

        Raise `DivergenceError` if a process that lacks them could not compute them again.
        """
        # A library's instance has its own caches, so it is saved as a whole or not at all.
        lost_names = {item.holder.library_name for item in unsavable} - {None}
        library_members = [item for item in variables if item.holder.library_name in lost_names]
        code, opaque = self._code, set(self._cache_identifiers)
        opaque |= {item.identifier for item in unsavable if item.holder.library_name}
        variables = [item for item in variables if not item.holder.library_name]
        unsavable = [item for item in unsavable if not item.holder.library_name]
        lost = {variable.identifier for variable in unsavable}
        keys = lost | {variable.identifier for variable in variables if self._may_be_key(variable)}
        members: set[str] = set()
        catching_up: set[str] = set()
        for guard in code.list_guards(lost | opaque if keys else ()):
            if guard.assigned & lost and guard.tested & keys:
                members |= guard.assigned | (guard.tested & keys)
                catching_up |= guard.catching_up
            elif (
                guard.receivers & opaque - guard.assigned
                and (guard.tested & keys) - code.accumulated
                # To repeat a block that resets a sum would lose that sum.
                and not (guard.assigned - guard.incremented - code.state_names) & code.accumulated
            ):
                members |= (guard.assigned | (guard.tested & keys)) - code.accumulated
        for variable in unsavable:
            if self._is_assigned_without_key(variable, is_early=False):
                self._refuse_loss(variable, "some steps assign", "a value that cannot be saved")
        found = [variable for variable in variables if variable.identifier in members]
        for variable in found:
            if variable.identifier in code.accumulated - catching_up:
                self._refuse_loss(
                    variable, "steps change", "a part of a cache that cannot be saved"
                )
        return found + library_members

    def _is_assigned_without_key(self, variable: Variable, *, is_early: bool) -> bool:
        """Return whether every step reads `variable`, and a replacement would not assign it.

        `is_early`: no step has assigned it yet, so the block must be one that runs repeatedly.
        """
        identifier = variable.identifier
        if identifier not in self._code.carried or _is_resource(type(variable.read())):
            return False
        guards = self._code.list_guards([identifier])
        guards = [guard for guard in guards if identifier in guard.assigned]
        if any(guard.tested & self._key_identifiers for guard in guards):
            return False
        if not is_early:
            return any(guard.is_optional or guard.is_periodic for guard in guards)
        return any(
            guard.is_optional and (guard.is_periodic or guard.changing_keys & self._state_keys)
            for guard in guards
        )

    @functools.cached_property
    def _key_identifiers(self) -> set[str]:
        """The identifiers that can be the key of a cache. One in the state is always restored."""
        candidates = self._code.assigned | {
            item.identifier for item in self._holders if self._usage.is_looked_up(item.identifier)
        }
        outside_keys = {
            key
            for holder in self._list_holders(Namespace)
            for key, _ in holder.list_items()
            if key not in self._state_keys_by_id.get(id(holder.owner), ())
        }
        return candidates - (self._state_keys - outside_keys) - self._code.state_names

    @functools.cached_property
    def _state_keys_by_id(self) -> dict[int, set[str]]:
        keys = {}
        items: list[Any] = [self._state, *self._walk_state().mutables]
        for item in items:
            values = item.state_dict() if has_state_dict(item) else getattr(item, "__dict__", item)
            if isinstance(values, dict):
                keys[id(item)] = {key for key in values if isinstance(key, str)}
        return keys

    @functools.cached_property
    def _state_keys(self) -> set[str]:
        return set().union(*self._state_keys_by_id.values())

    def _check_future_changes(self, encoder: ValueEncoder) -> None:
        """Refuse after step 0 what the source shows that a later checkpoint would refuse."""
        code = self._code
        for identifier in sorted(code.drawn & self._plot_identifiers):
            self._refuse(
                f"steps add to the plot of `{identifier}`, which no checkpoint can hold. Keep the "
                "data in the state, and plot it after job.run or into a cleared figure"
            )
        for holder in self._list_holders(Content):
            is_endless = type(holder.owner) in (itertools.count, itertools.cycle)
            if is_endless and not holder.is_writable and holder.identifier in code.advanced:
                self._check_unsavable(Variable(holder, WHOLE), type(holder.owner))
        variables = [
            Variable(holder, key)
            for holder in self._list_holders(Namespace)
            for key, value in holder.list_items()
            if key in code.carried and key in code.assigned and not holder.library_name
            if not (inspect.isroutine(value) or inspect.isclass(value))
            if type(value) not in SCALAR_TYPES and type(value) is not np.ndarray
        ]
        for variable in variables:
            if self._is_assigned_without_key(variable, is_early=True) and not (
                encoder.can_encode_copy(variable.read())
            ):
                self._refuse_loss(variable, "some steps assign", "a value that cannot be saved")

    def _list_invalidations(self, unsavable: Iterable[Variable]) -> Iterator[tuple[Variable, Any]]:
        """Yield values that make the program compute a cache again, in place of that of step 0.

        They are for caches without a key: `cached_property`, `if tree is None` and `if is_stale`.
        """
        for variable in unsavable:
            holder = variable.holder
            if not isinstance(holder, Namespace) or _is_resource(type(variable.read())):
                continue
            triggers: dict[str, object] = {}
            descriptor = inspect.getattr_static(type(holder.owner), variable.key, None)
            if isinstance(descriptor, functools.cached_property):
                triggers[variable.key] = ...
            for guard in self._code.list_guards([variable.identifier]):
                triggers |= guard.triggers.get(variable.identifier, {})
            for key, trigger in triggers.items():
                value, initial = UNBOUND if trigger is ... else trigger, holder.get_initial(key)
                is_flag = type(initial) is bool or key == variable.key
                if (
                    initial is not value
                    and is_flag
                    and holder.get_initial(variable.key) is not None
                ):
                    yield Variable(holder, key), value

    def _may_be_key(self, variable: Variable) -> bool:
        """A list or an array in a condition is data, as in `if len(rows) == 100`."""
        owner = variable.holder.owner
        is_data = variable.key == WHOLE and isinstance(owner, list | deque | np.ndarray)
        is_written = variable.identifier in self._code.indexed
        return not is_data or is_written or self._usage.is_looked_up(variable.identifier)

    def _refuse_loss(self, variable: Variable, action: str, reason: str) -> None:
        if self._usage.may_affect_results(variable.identifier):
            self._refuse(
                f"{action} {variable}, which is outside the state and {reason}. Compute it from "
                "the state, and keep in the state what that needs"
            )

    def _check_unsavable(self, variable: Variable, kind: type) -> None:
        """Refuse a variable that accumulates. Any other is a cache, or scratch."""
        holder, usage, identifier = variable.holder, self._usage, variable.identifier
        if holder.name == LOGGING_NAME:
            self._refuse(
                f"a step has added a file handler to a logger, and no checkpoint can hold a value "
                f"of the type {kind.__qualname__}. Add the handler before job.run"
            )
        if _is_resource(kind) or holder.library_name:
            return
        if isinstance(holder, Content) and not holder.is_writable:
            is_lost = True
        elif isinstance(holder.owner, list | deque | dict) and variable.key == WHOLE:
            has_grown = len(variable.read()) > len(holder.get_initial(WHOLE))
            is_lost = has_grown and not usage.is_looked_up(identifier)
        else:
            is_lost = identifier in self._code.accumulated
        if is_lost and usage.may_affect_results(identifier):
            remedy = (
                "its position" if is_iterator(holder.owner) else "the data, in supported types,"
            )
            self._refuse(
                f"steps change {variable}, which is outside the state, and no checkpoint can hold "
                f"a value of the type {kind.__qualname__}. Keep {remedy} in the state"
            )

    def _refuse(self, message: str) -> None:
        if self._is_strict:
            raise DivergenceError(message)

    def _report_variables(self, saved: Iterable[Variable], omitted: Iterable[Variable]) -> None:
        for variables, text in (
            (saved, "checkpoints also hold {}, which steps change outside the state"),
            (omitted, "checkpoints omit {}, taken for a cache of an object that they cannot hold"),
        ):
            if new := [item for item in variables if item.label not in self._reported_labels]:
                self._reported_labels.update(item.label for item in new)
                self._report(text.format(format_names(map(str, new))))

    def _record_arrays(self, covered_ids: set[int]) -> None:
        total_bytes = 0
        for holder in sorted(self._arrays.values(), key=lambda item: item.owner.nbytes):
            if id(holder.owner) not in covered_ids:
                total_bytes += holder.owner.nbytes
                holder.record(is_copied=total_bytes <= COPIED_BYTES)

    def _weaken(self, covered_ids: set[int], state_ids: set[int], value: Any) -> Any:
        """Let the program release the state's arrays, and objects that may own a file."""
        kind = type(value)
        if kind is np.ndarray:
            for labels in (self._origins.values, self._origins.bases):
                if (label := labels.get_label(value)) and id(find_base(value)[0]) in covered_ids:
                    return WeakValue(functools.partial(labels.objects.get, label))
        elif kind.__module__ != "builtins" and id(value) not in state_ids:
            if find_content_access(value):  # Such as a dataset in memory, which owns no file.
                return value
            attributes = (
                vars(value) if is_own_module(kind.__module__) and kind.__dictoffset__ else {}
            )
            if hasattr(kind, "close") or any(
                hasattr(type(item), "close") for item in attributes.values()
            ):
                with contextlib.suppress(TypeError):
                    return WeakValue(weakref.ref(value))
        return value

    def _list_holders(self, kind: type[Any]) -> list[Any]:
        return [
            holder
            for holder in self._holders
            if isinstance(holder, kind) and type(holder.owner) is not WeakValue
        ]

    def _walk_state(self) -> StateEncoder:
        return StateEncoder(self._state, self._origins, Mode.LOOK_UP_LABELS)

    def _list_state_objects(self) -> list[Any]:
        encoder = self._walk_state()
        return [*encoder.mutables, *(entry.array for entry in encoder.arrays)]


def format_name(name: str) -> str:
    """Return the expression for a holder's name, as the program's author would write it."""
    return "`" + name.replace("\0", "").removeprefix("__main__.").rstrip("'") + "`"


def format_names(names: Iterable[str], max_count: int = 8) -> str:
    """Join the first distinct names."""
    distinct = list(dict.fromkeys(names))
    rest = f" and {len(distinct) - max_count} more" if len(distinct) > max_count else ""
    return ", ".join(distinct[:max_count]) + rest


def _encode_variable(variable: Variable, encoder: ValueEncoder) -> Any:
    holder = variable.holder
    if isinstance(holder, Content) and not holder.is_writable:
        raise UnsavableError(holder.owner)
    return variable.read() if isinstance(holder, ArrayContent) else encoder.encode(variable.read())


def _iterate_referents(value: Any) -> Iterator[Any]:
    """Yield `value`, or the objects that it holds if it is a tuple or a bound method."""
    if type(value) is tuple:
        for item in value:
            yield from _iterate_referents(item)
    elif is_bound_method(value):
        yield value.__self__
    else:
        yield value


def _get_package(value: Any) -> str:
    name = value.__name__ if type(value) is types.ModuleType else type(value).__module__
    return str(name).partition(".")[0]


def _is_resource(kind: type) -> bool:
    return kind.__module__.partition(".")[0] in _RESOURCE_PACKAGES


def _is_small_array(variable: Variable) -> bool:
    holder = variable.holder
    return isinstance(holder, ArrayContent) and holder.owner.nbytes < MIN_REPORTED_BYTES


def _is_saved_elsewhere(value: Any) -> bool:
    """An input's position is saved with the files, and a closed file has none."""
    if isinstance(value, io.IOBase):
        return value.closed or not value.writable()
    return type(value).__module__ in ("csv", "_csv") and hasattr(value, "__next__")


def _has_layout(node: Any, array: Array) -> bool:
    return type(node) is np.ndarray and (node.dtype, node.shape) == (array.dtype, array.shape)


def _find_covered_ids(entries: Iterable[ArrayEntry]) -> set[int]:
    """Return the ids of the base arrays of which the state has every byte."""
    return {id(entry.base) for entry in entries if entry.array.nbytes >= entry.base.nbytes}
