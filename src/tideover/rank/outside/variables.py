"""Saves and restores the variables outside the state that have changed since step 0.

Every process of a rank runs set-up and step 0, so it has all other variables already. Restoring a
variable gives it the value of an uninterrupted run, which is right for a timer or a cache too,
provided that a cache's key is never restored without its value: see `unsavable`.
"""

import contextlib
import functools
import inspect
import itertools
import logging
import queue
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.rank import discards
from tideover.rank.exit_handlers import STEP_HANDLERS
from tideover.rank.failures import UnsavedVariableError
from tideover.rank.libraries.handles import NativeHandles
from tideover.rank.libraries.loader import LibraryLoader
from tideover.rank.libraries.native_memory import NativeMemory
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside.cache_changes import CacheChanges
from tideover.rank.outside.cache_constants import (
    compute_constant_digests,
    has_numeric_data,
    list_cache_guards,
)
from tideover.rank.outside.cache_entries import resolve_cache_entries, select_cache_entries
from tideover.rank.outside.cache_reads import CacheReads
from tideover.rank.outside.collecting_workers import describe_collection
from tideover.rank.outside.constants import describe_constants, merge_constants
from tideover.rank.outside.dependencies import compute_dependency_digest
from tideover.rank.outside.extension_objects import create_extension_contents
from tideover.rank.outside.factorizations import record_factorizations
from tideover.rank.outside.frozen_values import create_frozen_contents
from tideover.rank.outside.graph_origins import GraphOrigins
from tideover.rank.outside.graph_parts import is_graph_object
from tideover.rank.outside.holders import (
    UNBOUND,
    WHOLE,
    ArrayContent,
    CacheContent,
    Content,
    Holder,
    Namespace,
    Variable,
    WeakValue,
    create_view_content,
    format_name,
    format_names,
    resolve_value,
)
from tideover.rank.outside.late_variables import LateVariables, encode_context
from tideover.rank.outside.library_contents import select_imported_xarray
from tideover.rank.outside.native_references import create_reference_holders, list_targets
from tideover.rank.outside.own_instances import compute_attribute_digest
from tideover.rank.outside.package_search import add_package_variables, get_package
from tideover.rank.outside.pandas_views import is_view_of
from tideover.rank.outside.placeholders import (
    LostProperty,
    LostValue,
    TrueLostValue,
    UnsavableError,
    enable_recomputation,
)
from tideover.rank.outside.process_channels import ProcessChannels
from tideover.rank.outside.process_values import is_waiting_thread
from tideover.rank.outside.queue_threads import QueueThreads
from tideover.rank.outside.repeated_blocks import RepeatedBlocks
from tideover.rank.outside.search import (
    LOGGING_NAME,
    OUTPUT_PACKAGES,
    SCALAR_TYPES,
    Search,
    is_own_native_code,
    weaken_file_owner,
)
from tideover.rank.outside.setup_values import copy_constant, keep_current_text
from tideover.rank.outside.shared_contents import create_shared_contents
from tideover.rank.outside.unsavable import (
    CurrentItem,
    Invalidation,
    Location,
    Recomputation,
    Substitution,
    apply_items,
    assign_values,
    compute_number_digest,
    create_stale_key,
    get_source_name,
    is_saved_elsewhere,
)
from tideover.rank.outside.values import ValueDecoder, ValueEncoder, is_bound_method
from tideover.rank.outside.worker_processes import WorkerProcesses
from tideover.rank.variables import walk_own_variables
from tideover.state.codec import EncodedState, StateOrigins, encode_state, read_state
from tideover.state.constants import Identities
from tideover.state.encoder import (
    ArrayEntry,
    Mode,
    StateEncoder,
    has_state_dict,
    is_handle_class,
)
from tideover.state.format import Array
from tideover.state.memory import find_base
from tideover.state.value_digests import compute_value_digest

# The smallest arrays, up to this total, are copied after step 0.
COPIED_BYTES = 8 << 20
# A smaller array is most often a message buffer, and is saved without a message.
MIN_REPORTED_BYTES = 64 << 10
# An array that is discarded at longer intervals, in steps, keeps data between them.
MAX_DISCARD_INTERVAL = 4


class OutsideVariables:
    """Create this after step 0. `report` shows a message to the user.

    Attributes:
        rehearsal_count: The rehearsals that this rank has had, in any process.
        has_native_code: The program has compiled code of its own, or may load some.
        are_unchanged: No step has started since step 0, and nothing was restored.
        is_unverified: The job has resumed from a piece without variables and input positions, and
            no rehearsal has shown yet that the program needs none.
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
        self.is_unverified = False
        self._errors: list[str] = []  # From the uses of a `LostValue`.
        self._recomputations: list[Recomputation] = []
        self._blocks = RepeatedBlocks(weakref.proxy(self))
        self._aliases: list[tuple[Variable, Any]] = []
        self._arrays: dict[int, ArrayContent] = {}
        self._copied_bytes = 0
        self._cache_changes = CacheChanges()
        self._constant_digests: dict[tuple[str, int], dict[str, int]] = {}
        self._queue_threads = QueueThreads()
        self._undefined_labels: set[str] = set()  # Of the discarded arrays, after a restore.
        self._native_memory: NativeMemory | None = None
        if loader := LibraryLoader.current:
            loader.finish_setup()
            variables = walk_own_variables(advance, state)
            self._native_memory = NativeMemory(
                loader, variables, output_directory, report, is_strict=is_strict
            )
        # This waits for the workers, which may still be changing shared memory.
        self._workers = WorkerProcesses(output_directory, report, is_strict=is_strict)
        self._search = search = Search(advance, output_directory)
        self._holders, self._objects = search.holders, search.objects
        roots = search.add_new_modules(sys.modules.copy())
        roots += ("advance", "", advance), ("state", "", state)
        roots.append((LOGGING_NAME, "logging", logging.Logger.manager))
        roots.append(("atexit handlers", "atexit", STEP_HANDLERS))
        self._packages: set[str] = set()
        self._graph_origins = GraphOrigins()
        self._add_objects(roots, self._walk_state())
        encoder = self._create_encoder()
        encoder.graph.record_origins(self._list_graph_roots())
        self._setup_values = search.analyze_setup()
        self._setup_variables = list(self._setup_values.list_variables(self._holders))
        record_factorizations()
        objects = ((name, resolve_value(value)) for name, value in self._objects.items())
        self._threads = weakref.WeakSet(threading.enumerate())
        self._threads.discard(threading.current_thread())
        self._channels = ProcessChannels(objects if is_strict else ())
        self.late_variables = LateVariables(search, output_directory)

    def _add_objects(
        self, roots: list[tuple[str, str, Any]], encoder: StateEncoder, known: Iterable[Any] = ()
    ) -> None:
        """Record the present content of what `roots` reach, other than through `known`.

        `encoder` has walked the state.
        """
        search, objects = self._search, self._objects
        holder_count, object_count = len(self._holders), len(objects)
        state_ids = {id(item) for item in encoder.mutables if not has_state_dict(item)}
        search.walk(roots, state_ids, [*map(resolve_value, objects.values()), *known])
        if not object_count:
            references = self._native_memory.references if self._native_memory else []
            self._holders += create_reference_holders(references)
            search.walk(list_targets(references), state_ids, list(objects.values()))
            self._packages = add_package_variables(search, state_ids)
            self._queue_threads.wait([holder.owner for holder in self._list_queue_holders()])
            roots = [*search.add_worker_locals(), *search.add_logger_filters()]
            search.walk(roots, state_ids, list(objects.values()))
            self._holders += [*create_frozen_contents(objects), *create_extension_contents(search)]
            shared = list(create_shared_contents(search, (item.base for item in encoder.arrays)))
            self._holders += shared
            self._shared_names = {holder.name for holder in shared}
        holders, names = self._holders[holder_count:], list(objects)[object_count:]
        self._aliases += _list_references(holders, state_ids - {id(self._state)})
        values = (x for x in map(resolve_value, objects.values()) if type(x) not in (tuple, list))
        self.has_native_code = any(map(is_own_native_code, values))
        covered_ids = _find_covered_ids(encoder.arrays)
        arrays = [item for item in holders if isinstance(item, ArrayContent)]
        for array in sorted(arrays, key=lambda item: (not item.was_writeable, item.owner.nbytes)):
            self._arrays[id(array.owner)] = array
            if id(array.owner) not in covered_ids:
                self._copied_bytes += array.owner.nbytes
                array.record(is_copied=self._copied_bytes <= COPIED_BYTES)
        base_ids = {*self._arrays, *(id(entry.base) for entry in encoder.arrays)}
        self._holders[holder_count:] = holders = [
            create_view_content(item, base_ids, self._arrays)
            if is_view_of(item.owner, base_ids)
            else item
            for item in holders
        ]
        weaken = functools.partial(self._weaken, covered_ids, set(map(id, encoder.mutables)))
        for name in names:
            # A tuple or a method of the state's objects is saved by value, as they may leave it.
            referents = (
                _iterate_referents(value) if _may_refer(value := objects[name], state_ids) else ()
            )
            if state_ids.isdisjoint(map(id, referents)):
                objects[name] = weaken(objects[name])
            else:
                del objects[name]
        for holder in holders:
            holder.weaken_references(weaken)
        self._cache_changes.add_holders(holders)

    def _list_graph_roots(self) -> dict[str, Any]:
        """A package such as cmocean has hundreds of constant colour maps."""
        values = {name: resolve_value(value) for name, value in self._objects.items()}
        return {
            name: value
            for name, value in values.items()
            if is_graph_object(value)
            if not (name.startswith("package ") and type(value).__name__.endswith("Colormap"))
        }

    def list_step_objects(self) -> list[Any]:
        """Return the objects that steps have created. A step may be running."""
        encoder = self._walk_state_in_step()
        state_objects = _list_objects(encoder)
        known = [*map(resolve_value, self._objects.values()), *state_objects]
        values = [item.read() for item in self._list_changed_in_step()]
        return self._search.list_reachable(values, known) + state_objects

    def has_state_object(self, values: list[Any]) -> bool:
        """Return whether one of `values` is the state, or an array or a mutable value in it."""
        ids = set(map(id, (self._state, *_list_objects(self._walk_state_in_step()))))
        return not ids.isdisjoint(map(id, values))

    def add_late_modules(self, names: list[str], step_objects: list[Any]) -> list[str]:
        """Track the program's modules among `names`, and return their names.

        `step_objects` is the result of `list_step_objects` before their import.
        """
        holder_count, object_count = len(self._holders), len(self._objects)
        if modules := self._search.add_new_modules(names):
            self._add_objects(modules, self._walk_state_in_step(), step_objects)
            self.late_variables.add_objects(
                self._holders[holder_count:],
                list(self._objects)[object_count:],
                self._create_encoder(is_in_step=True),
            )
        return [name for name, _, _ in modules]

    def save_import_context(self) -> bytes:
        """Describe the variables that an import in the running step may read."""
        variables = self._list_changed_in_step() + self.late_variables.list_variables()
        return encode_context(variables, self._create_encoder(is_in_step=True))

    def restore_import_context(self, context: bytes, data: memoryview) -> None:
        """Invert `save_import_context`. Values that it omits come from the section `data`."""
        self.are_unchanged = False
        fields = read_state(memoryview(context))
        self._restore_available_values(fields["values"], {})
        if fields["labels"]:
            record = read_state(data, has_program=True)
            nodes = {x: record["values"][x] for x in fields["labels"] if x in record["values"]}
            self._restore_available_values(nodes, record)

    def _restore_available_values(self, nodes: dict[str, Any], record: dict[str, Any]) -> None:
        """Skip each value that refers to an object of a module that is not imported yet."""
        decoder, holders = self._create_decoder(), self._index_holders()
        errors = LookupError, ReferenceError, ImportError, ProgramError
        with contextlib.suppress(*errors):
            decoder.restore_graph(record["graph"], self._graph_origins)
        for label, node in nodes.items():
            with contextlib.suppress(*errors):
                variable = _find_variable(holders, label)
                _check_layout(variable, node, is_resized=label in record.get("resized", ()))
                value = self._keep_current_items(variable, decoder.decode(node))
                variable.holder.write(variable.key, value)

    def _list_changed_in_step(self) -> list[Variable]:
        return self._list_changed_contents(self._walk_state_in_step().arrays)

    def _walk_state_in_step(self) -> StateEncoder:
        return StateEncoder(self._state, StateOrigins(), Mode.ASSIGN_LABELS_AND_SKIP_ERRORS)

    def exclude_array(self, array: Array) -> None:
        """Note that the running step has declared the content of `array` to be undefined."""
        if (holder := self._arrays.get(id(array))) and holder.owner is array:
            label = Variable(holder, WHOLE).label
            self._discard_steps[label] = self._discard_steps.get(label, (0, 0))[1], self._step
            if label in self._undefined_labels:
                self._undefined_labels.remove(label)
                discards.unrestored_array_ids.add(id(array))

    def wait_for_threads(self) -> None:
        """Call before a capture or a restore, since a thread may have taken an item of a queue."""
        if self._native_memory:
            self._native_memory.wait_for_threads()
        self._channels.wait_for_readers()
        if self._shared_names:
            self._workers.wait_until_idle()
        holders = self._list_queue_holders()
        for thread, source in self._queue_threads.wait([holder.owner for holder in holders]):
            for holder in holders:
                if holder.owner is source and holder.list_changed_keys():
                    self._refuse(
                        f"the thread {thread.name!r} keeps filling {format_name(holder.name)}, "
                        "and no checkpoint can hold its position. Have each step request the "
                        "next item, for example from a ThreadPoolExecutor"
                    )

    def _list_queue_holders(self) -> list[Holder]:
        return [item for item in self._holders if issubclass(type(item.owner), queue.Queue)]

    def end_step(self, step: int) -> None:
        """Call after each step. Raise `UnsavedVariableError` if it has missed an unsaved value."""
        self._step = step + 1
        self._cache_changes.record_new_results()
        self._blocks.stop_if_finished()
        if self._errors:
            raise UnsavedVariableError(self._errors[0])
        if self._recomputations:
            self._verify_recomputations()

    def compute_array_digests(self) -> list[int]:
        """Hash the arrays of the state. A step may be running."""
        return [compute_value_digest(entry.array) for entry in self._walk_state_in_step().arrays]

    def note_repetition(self, location: Location, has_changed_state: bool) -> None:
        """A key that the repeated block itself has changed is no reason for another value."""
        if has_changed_state and self._is_strict:
            self._errors.append(
                f"no checkpoint can hold {location}, which is outside the state. When a step "
                "computed it again, the same block changed an array of the state. Give the cache "
                "a block of its own"
            )
        encoder = self._create_encoder(is_in_step=True)
        for check in self._recomputations:
            for key in check.keys if check.location == location else ():
                check.keys[key] = compute_number_digest(key.read(), encoder)

    def release_program(self) -> None:
        """Call after the last step."""
        self._blocks.start([])
        self._blocks.stop_if_finished()

    def _verify_recomputations(self) -> None:
        encoder = self._create_encoder()
        for check in list(self._recomputations):
            value = check.location.read()
            if (
                value is UNBOUND
                or type(value) in (type(None), bool)
                or isinstance(value, LostValue)
            ):
                continue
            self._recomputations.remove(check)
            keys, values = (
                [
                    key
                    for key in digests
                    if compute_number_digest(key.read(), encoder) != digests[key]
                ]
                for digests in (check.keys, check.values)
            )
            values += (
                key
                for key, digest in check.attributes.items()
                if compute_attribute_digest(key.read(), encoder) != digest
            )
            if values and not keys:
                self._refuse(
                    f"no checkpoint can hold {check.location}, which is outside the state. When a "
                    f"step computed it again, {values[0]} got another value than it had at the "
                    "checkpoint. Keep the input of that computation in the state"
                )

    def list_arrays(self) -> list[Variable]:
        """Return the writable arrays from step 0, whether or not they have changed."""
        holders = self._list_holders(ArrayContent)
        return [Variable(holder, WHOLE) for holder in holders if holder.was_writeable]

    def list_state_arrays(self) -> list[Array]:
        """Return the arrays that own the state's memory."""
        return [entry.base for entry in self._walk_state().arrays]

    def list_opaque_objects(self) -> Iterator[tuple[str, Any]]:
        """Yield the name and the value of each object of a library."""
        return (
            (name, resolve_value(self._objects[name])) for name in self._search.opaque_identifiers
        )

    def list_changed(self, state_arrays: Iterable[ArrayEntry] | None = None) -> list[Variable]:
        """Return the changed variables, without scratch and without the arrays in the state."""
        arrays = self._walk_state().arrays if state_arrays is None else state_arrays
        changed = self._list_changed_contents(arrays)
        scratch_labels = self._list_discarded_labels()
        return [
            variable
            for variable in dict.fromkeys(changed + self._list_aliases())
            if variable.label not in scratch_labels
        ]

    def _list_changed_contents(self, state_arrays: Iterable[ArrayEntry]) -> list[Variable]:
        covered_ids = _find_covered_ids(state_arrays)
        return [
            Variable(holder, key)
            for holder in self._list_holders(Holder)
            if id(holder.owner) not in covered_ids
            if id(holder.owner) not in self._graph_origins.instance_ids
            for key in holder.list_changed_keys()
        ]

    def _list_unchanged_late_variables(self, changed: list[Variable]) -> list[Variable]:
        if not (variables := self.late_variables.list_variables()):
            return []
        labels = self._list_discarded_labels().union(item.label for item in changed)
        covered_ids = _find_covered_ids(self._walk_state().arrays)
        return [
            variable
            for variable in variables
            if variable.label not in labels and id(variable.holder.owner) not in covered_ids
        ]

    def save(self, state_arrays: Iterable[ArrayEntry] | None = None) -> EncodedState:
        """Return a piece's section. Raise `UnsavedVariableError` if a result would be lost."""
        encoder = self._create_encoder()
        if handles := self._get_handles():
            handles.start_piece()
        if self.are_unchanged:
            self._check_future_changes(encoder)
        workers = self._workers.save()  # This waits for their replies.
        self._check_channels()
        changed = self.list_changed(state_arrays)
        self._check_transactions(changed)
        self._check_ended_workers(changed)
        nodes: dict[Variable, Any] = {}
        obstacles: dict[Location, Any] = {}
        imported = dict.fromkeys(self._list_unchanged_late_variables(changed))
        for variable in (*changed, *imported):
            try:
                value = variable.read()
                if isinstance(variable.holder, CacheContent):
                    value = select_cache_entries(variable, encoder, self._search.code)
                nodes[variable] = _encode_content(variable, value, encoder)
            except UnsavableError as error:
                obstacles |= _find_obstacles(variable, encoder) or {Location(variable): error.value}
        if encoder.has_waited:
            return self.save(state_arrays)
        # Each process keeps its own timers and workers, which it must be able to end.
        threads = [item for item in obstacles if is_waiting_thread(item.read())]
        obstacles = {key: item for key, item in obstacles.items() if key not in threads}
        omitted_packages = self._omit_packages(obstacles)
        own_changes = [variable for variable in changed if not variable.holder.package]
        substitution = self._create_substitution(own_changes, encoder, omitted_packages)
        for location, obstacle in obstacles.items():
            substitution.replace_value(location, obstacle)
        omitted = substitution.omitted
        omitted += (item.variable for item in threads if not item.path)
        substitution.values |= {item: CurrentItem() for item in threads if item.path}
        omitted += (item for item in changed if item.holder.package in omitted_packages)
        for variable, value in apply_items(substitution.values).items():
            try:
                nodes[variable] = _encode_content(variable, value, encoder)
            except UnsavableError as error:
                if variable not in omitted:
                    self._refuse_loss(variable, "steps change", f"has a value of the type {error}")
                    omitted.append(variable)
        for variable in omitted:
            nodes.pop(variable, None)
        if self.rehearsal_count:
            notable = [
                item
                for item in nodes
                if not _is_small_array(item) and not encoder.is_in_state(item.read())
                if Location(item) not in obstacles and item not in imported
            ]
            self._report_variables(notable, [x for x in obstacles if x in substitution.values])
        nodes |= (setup_nodes := self._encode_setup_values(encoder, nodes.keys() | omitted))
        late_labels = {item.label for item in self.late_variables.list_variables()}
        fields = {
            "values": {variable.label: node for variable, node in nodes.items()},
            "setup": [variable.label for variable in setup_nodes],
            "dependencies": {
                x.label: compute_dependency_digest(
                    x.holder.owner, self._state, self._output_directory
                )
                for x in nodes
                if isinstance(x.holder, CacheContent)
            },
            "changed_caches": self._list_changed_caches(),
            "cache_constants": {
                x.label: digests
                for x in own_changes
                if x in nodes and (digests := self._compute_constant_digests(x))
            },
            "omitted": [variable.label for variable in omitted],
            "constants": {item.label: describe_constants(item) for item in nodes if not item.key},
            "initial": [
                x.label for x in nodes if x.key and x.holder.get_initial(x.key) is not UNBOUND
            ],
            "resized": [x.label for x in nodes if _is_resized(x) or x.label in late_labels],
            "recomputations": [
                _encode_recomputation(item, encoder)
                for item in self._recomputations + substitution.recomputations
            ],
            "invalidations": list(
                _encode_invalidations(
                    self._blocks.list_pending() + substitution.invalidations, encoder
                )
            ),
            "imported": [x.label for x in imported if Location(x) not in obstacles],
            "scratch": sorted(self._list_discarded_labels()),
            "discards": self._discard_steps,
            "step": self._step,
            "reported": sorted(self._reported_labels),
            "rehearsal_count": self.rehearsal_count,
            "is_unverified": self.is_unverified,
            "graph": encoder.graph.finish(),
            "native_memory": self._save_native_memory(),
            "workers": workers,
        }
        return encode_state(fields)

    def _encode_setup_values(
        self, encoder: ValueEncoder, excluded: set[Variable]
    ) -> dict[Variable, Any]:
        """Return the nodes of the unchanged variables that another run of set-up would change."""
        nodes: dict[Variable, Any] = {}
        covered_ids = _find_covered_ids(self._walk_state().arrays) if self._setup_variables else ()
        scratch_labels = self._list_discarded_labels()
        for variable in self._setup_variables:
            owner = variable.holder.owner
            if variable in excluded or variable.label in scratch_labels:
                continue
            if type(owner) is WeakValue or id(owner) in covered_ids:
                continue
            keys = self._setup_values.list_local_keys(variable)
            contents = apply_items({Location(variable, (key,)): CurrentItem() for key in keys})
            with contextlib.suppress(UnsavableError):
                content = contents.get(variable, variable.read())
                if variable.key:
                    content = copy_constant(content)
                elif variable.has_items:
                    content = list(map(copy_constant, content))
                nodes[variable] = _encode_content(variable, content, encoder)
        return nodes

    def _omit_packages(self, obstacles: dict[Location, Any]) -> set[str]:
        """Remove the installed packages' entries from `obstacles`, and return those packages."""
        packages = set()
        for location in list(obstacles):
            if not (package := location.variable.holder.package):
                continue
            del obstacles[location]
            packages.add(package)
            if package not in self._reported_labels:
                self._reported_labels.add(package)
                self._report(
                    f"checkpoints omit the variables of the package {package}, since they cannot "
                    f"hold {location}. Keep in the state whatever it carries between steps"
                )
        return packages

    def _save_native_memory(self) -> Array | None:
        arrays = (entry.array for entry in self._iterate_state_entries())
        if not (section := self._native_memory and self._native_memory.save(arrays)):
            return None
        section.write_to((data := np.zeros(section.byte_count, np.uint8)).data)
        return data

    def _iterate_state_entries(self) -> Iterator[ArrayEntry]:
        yield from self._walk_state().arrays

    def _get_handles(self) -> NativeHandles | None:
        """Return None unless checkpoints hold the memory of a library."""
        loader, memory = LibraryLoader.current, self._native_memory
        return memory.handles if memory and loader and loader.libraries else None

    def _create_encoder(self, *, is_in_step: bool = False) -> ValueEncoder:
        walk_state = self._walk_state_in_step if is_in_step else self._walk_state
        return ValueEncoder(
            self._objects,
            lambda: _list_objects(walk_state()),
            self._output_directory,
            self._search.packages,
            self._get_handles(),
            self._graph_origins,
        )

    def _create_substitution(
        self, changed: list[Variable], encoder: ValueEncoder, omitted_packages: Iterable[str] = ()
    ) -> Substitution:
        search = self._search
        ignored_packages = OUTPUT_PACKAGES | self._packages.difference(omitted_packages)
        substitution = Substitution(search, changed, self._list_state_names, encoder, self._refuse)
        substitution.invalidate_library_caches(
            {
                search.opaque_identifiers[name]
                for name, value in self.list_opaque_objects()
                if get_package(value) not in ignored_packages
                and not (self._get_handles() and is_own_native_code(value))
            }
        )
        return substitution

    def restore(
        self,
        data: memoryview,
        reload_state: Callable[[], None],
        *,
        is_import: bool = False,
        identities: Identities | None = None,
    ) -> None:
        """Invert `save`, after the state is restored. An empty record changes nothing.

        `reload_state` restores the state again.
        `is_import`: the record is from another job, whose program may use its variables otherwise.
        """
        self._errors.clear()
        if not self.are_unchanged:
            self._workers.wait_until_idle()
            if name := self._channels.find_unsaved_channel():
                raise RelaunchRequiredError(f"steps have left unread items in {format_name(name)}")
        if not data:
            self.is_unverified = not is_import
            return
        record = read_state(
            data, has_program=True, constants=self._origins.constants, identities=identities
        )
        self.is_unverified = record.get("is_unverified", False)
        for label in self.late_variables.list_outdated_labels(record.get("imported", [])):
            record["values"].pop(label, None)
        if self._native_memory:
            section = record.get("native_memory")
            self._native_memory.restore(
                memoryview(b"" if section is None else section), is_import=is_import
            )
            if section is not None:  # The state may have arrays in that memory.
                reload_state()
        if not is_import:
            self._reported_labels.update(record["reported"])
            self.rehearsal_count = max(self.rehearsal_count, record["rehearsal_count"])
        saved_labels = {*record["values"], *record["omitted"], *record["scratch"]}
        changed = [] if self.are_unchanged else self.list_changed()
        saved_labels -= {
            item.label
            for item in (changed if is_import else ())
            if item.label in record.get("setup", ()) and self._setup_values.is_result_of_child(item)
        }
        unsaved = [item for item in changed if item.label not in saved_labels]
        caches = [item for item in changed if item.label in record.get("caches", ())]
        # A reset may release an object that a saved value refers to.
        retained_values = [item.read() for item in unsaved + caches]
        self._reset(unsaved)
        # Format version 1 omits a cache's key. It starts again, as in a replacement, if it can.
        with contextlib.suppress(RelaunchRequiredError):
            self._reset(caches)
        if unsaved + caches and self._has_loaded_objects():
            # A reset also undoes what `load_state_dict` has assigned, such as a new list.
            reload_state()
        self.are_unchanged = False
        imported_labels = set(record.get("imported", ()))
        setup_labels = set(record.get("setup", ()))
        weaken = functools.partial(self._weaken, set(), set())
        for variable, value in self._decode_values(record, is_import=is_import):
            variable.holder.write(variable.key, value)
            is_array = isinstance(variable.holder, ArrayContent)
            if variable.label in imported_labels or (
                variable.label in setup_labels and not is_array
            ):
                variable.holder.record_initial(variable.key, weaken)
            if type(value) is LostProperty:
                enable_recomputation(variable.holder.owner, variable.key)
        changed_caches = record.get("changed_caches", ())
        if is_import:
            self._reset_outdated_caches(record.get("dependencies", {}), changed_caches)
            self._check_cache_constants(record.get("cache_constants", {}))
        self._cache_changes.restore(changed_caches)
        del retained_values
        self._blocks.start([] if is_import else list(self._decode_invalidations(record)))
        self._workers.restore(record.get("workers", {}))
        self._undefined_labels = set(record["scratch"])
        self._step, self._discard_steps = record.get("step", 1), record.get("discards", {})

    def _reset_outdated_caches(self, digests: dict[str, int], changed_names: list[str]) -> None:
        """Keep only step 0's entries of a function whose code or constants are not the source's."""
        for holder in self._holders:
            digest = isinstance(holder, CacheContent) and digests.get(Variable(holder, WHOLE).label)
            if digest and digest != compute_dependency_digest(
                holder.owner, self._state, self._output_directory
            ):
                if holder.name in changed_names:
                    self._refuse_import(
                        f"steps have changed an array that {format_name(holder.name)} has cached, "
                        "and that function's code or a value that it names is not the source's. "
                        "Give it the source's code and values"
                    )
                    continue
                entries = holder.get_initial(WHOLE)
                holder.write(WHOLE, [] if WeakValue in map(type, entries) else entries)

    def _list_changed_caches(self) -> list[str]:
        """An array from step 0 and a view of the state keep their changes in a new entry."""
        get_state_ids = functools.cache(lambda: set(map(id, self.list_state_arrays())))

        def is_shared(array: Array) -> bool:
            holder = self._arrays.get(id(base := find_base(array)[0]))
            is_known = holder is not None and holder.owner is base
            return is_known or (base is not array and id(base) in get_state_ids())

        return self._cache_changes.list_changed_names(is_shared)

    def _compute_constant_digests(self, variable: Variable) -> dict[str, int]:
        """Hash the constants from which steps fill `variable`, if it is a hand-written cache."""
        if not (variable.key or variable.has_items) or variable.holder.library_name:
            return {}
        if not has_numeric_data(variable.read() if variable.key else variable.holder.owner):
            return {}
        identifier, code = variable.identifier, self._search.code
        if (key := (identifier, len(self._holders))) not in self._constant_digests:
            digests = self._constant_digests.setdefault(key, {})
            excluded_names = code.assigned | self._setup_values.process_identifiers
            is_result = self._search.usage.may_affect_results(identifier)
            for guard in list_cache_guards(identifier, code) if is_result else ():
                if guard.value_inputs.isdisjoint(self._list_state_names()):
                    digests |= compute_constant_digests(
                        guard.value_inputs,
                        excluded_names | guard.tested,
                        self._list_holders(Holder),
                        self._output_directory,
                    )
        return self._constant_digests[key]

    def _check_cache_constants(self, saved_digests: dict[str, dict[str, int]]) -> None:
        """Refuse a restored cache that this program would fill from another constant."""
        holders = self._index_holders()
        reads = CacheReads(self._list_holders(Holder), self._search.code)
        for label, saved in saved_digests.items():
            with contextlib.suppress(KeyError, ReferenceError):
                variable = _find_variable(holders, label)
                for name, digest in self._compute_constant_digests(variable).items():
                    if saved.get(name, digest) != digest and name in reads.list_names(variable):
                        self._refuse_import(
                            f"the source's steps have computed {variable} from {name}, which now "
                            f"has another value. Make {name} a part of the cache's key or condition"
                        )

    def _refuse_import(self, message: str) -> None:
        if self._is_strict:
            raise ProgramError(
                f"--restart-from: {message}, or pass {Check.VARIABLES.option} to continue with "
                "the source's value"
            )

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

    def _list_aliases(self) -> list[Variable]:
        """Return the variables that a restore must bind to a new object.

        That object has left the state, where no holder sees its changes, or has entered it
        without a label.
        """
        walk, origins = self._walk_state(), self._origins
        state_ids = set(map(id, walk.mutables))
        references = [item for item in self._aliases if id(item[1]) not in state_ids]
        unlabelled = [item for item in walk.mutables if not origins.values.get_label(item)]
        for entry in walk.arrays:
            holder = self._arrays.get(id(entry.base))
            if holder and holder.owner is entry.base and not origins.bases.get_label(entry.base):
                unlabelled.append(entry.base)
                if entry.array is not entry.base and not self._has_loaded_objects():
                    variable = Variable(holder, WHOLE)
                    self._refuse_loss(variable, "the state has a view of", "one of too many arrays")
        if unlabelled and not self._has_loaded_objects():
            ids = set(map(id, unlabelled)).intersection(map(id, self._objects.values()))
            references += _list_references(self._list_holders(Holder), ids) if ids else []
        return [item for item, _ in references if type(item.holder.owner) is not WeakValue]

    def _create_decoder(self) -> ValueDecoder:
        return ValueDecoder(
            self._objects,
            self._list_state_objects,
            self._output_directory,
            self._search.packages,
            self._get_handles(),
            self._errors,
        )

    def _index_holders(self) -> dict[tuple[str, bool], Holder]:
        """An object can be both a container and a namespace."""
        return {(item.name, isinstance(item, Namespace)): item for item in self._holders}

    def _decode_values(
        self, record: dict[str, Any], *, is_import: bool
    ) -> list[tuple[Variable, Any]]:
        decoder = self._create_decoder()
        find_variable = functools.partial(_find_variable, self._index_holders())

        def decode_digests(items: list[Any]) -> dict[Location, int | None]:
            return {
                Location(find_variable(label), decoder.decode(path)): digest
                for label, path, digest in items
            }

        values, self._recomputations = [], []
        if "graph" in record:
            with self._report_missing_objects():
                decoder.restore_graph(record["graph"], self._graph_origins)
        for label, node in record["values"].items():
            with self._report_missing_objects():
                holder = (variable := find_variable(label)).holder
                is_setup = is_import and label in record.get("setup", ())
                is_replaced = is_setup and self._setup_values.is_result_of_child(variable)
                if not is_replaced:
                    _check_layout(variable, node, is_resized=label in record.get("resized", ()))
                is_missing = bool(variable.key) and holder.get_initial(variable.key) is UNBOUND
                is_unknown = (
                    not holder.library_name and variable.key not in self._search.code.assigned
                )
                if is_import and is_missing and is_unknown and label in record.get("initial", ()):
                    raise KeyError(f"{holder.name}.{variable.key}")
                value = decoder.decode(node)
                if is_replaced:
                    continue
                constants = record.get("constants", {}).get(label) if is_import else None
                if (
                    constants is not None
                    and label not in self.late_variables.state_dependent_labels
                ):
                    value = merge_constants(variable, value, constants)
                if is_setup:
                    value = keep_current_text(variable, value)
                if is_import and not variable.key:
                    value = select_imported_xarray(
                        holder.get_initial(WHOLE), value, str(variable), self._refuse_import
                    )
                values.append((variable, self._keep_current_items(variable, value)))
        for parts in () if is_import else record.get("recomputations", ()):
            with self._report_missing_objects():
                (location,), *digests = map(decode_digests, parts)
                self._recomputations.append(Recomputation(location, *digests))
        return values

    def _decode_invalidations(self, record: dict[str, Any]) -> Iterator[Invalidation]:
        decoder, code, holders = self._create_decoder(), self._search.code, self._index_holders()
        for line_number, locations, nodes in record.get("invalidations", ()):
            with contextlib.suppress(KeyError, ReferenceError):
                location, *keys = (
                    Location(_find_variable(holders, label), decoder.decode(path))
                    for label, path in locations
                )
                values = dict(zip(keys, map(decoder.decode, nodes), strict=True))
                for guard in code.list_guards(get_source_name(location, code)):
                    if guard.lines[0] == line_number:
                        yield Invalidation(location, guard, values)

    def _keep_current_items(self, variable: Variable, value: Any) -> Any:
        """Resolve each `CurrentItem`, and each `LostValue` if the user accepts outdated values."""
        if isinstance(variable.holder, CacheContent):
            return resolve_cache_entries(variable, value)
        kinds = {CurrentItem} if self._is_strict else {CurrentItem, LostValue, TrueLostValue}
        if type(value) in kinds:
            return variable.read()
        if not variable.has_items or kinds.isdisjoint(map(type, value)):
            return value
        current = variable.split_items(variable.read())
        message = f"no checkpoint can hold an item of {variable}. Keep its data in the state"
        missing = LostValue(message, self._errors)
        return variable.join_items(
            {
                key: current.get(key, missing) if type(item) in kinds else item
                for key, item in variable.split_items(value).items()
            }
        )

    @contextlib.contextmanager
    def _report_missing_objects(self) -> Iterator[None]:
        try:
            yield
        except ReferenceError as error:
            message = f"a step has released {format_name(str(error))} since the checkpoint"
            raise RelaunchRequiredError(message) from None
        except KeyError as error:
            self._refuse(
                f"the checkpoint has {format_name(str(error.args[0]))}, which is outside the "
                "state, but set-up has created no such object. Put it in the state"
            )

    def _reset(self, variables: list[Variable]) -> None:
        """Give the variables that first changed after the checkpoint their values from step 0."""
        initial_values, substitution = (
            {},
            self._create_substitution(variables, self._create_encoder()),
        )
        for variable in variables:
            holder, initial = variable.holder, variable.holder.get_initial(variable.key)
            items = initial if isinstance(holder, Content) and type(initial) is list else [initial]
            if isinstance(holder, Content) and not holder.is_writable:
                substitution.replace_value(Location(variable), holder.owner)
            elif isinstance(holder, ArrayContent) and not holder.is_recorded:
                continue  # At the checkpoint it was in the state, or released.
            elif WeakValue not in map(type, items) and not (
                isinstance(holder, ArrayContent) and initial is UNBOUND
            ):
                initial_values[variable] = initial
            elif not is_saved_elsewhere(variable.read()):
                raise RelaunchRequiredError(
                    f"{variable} is outside the state, and first changed after the checkpoint"
                )
        for variable, initial in initial_values.items():
            variable.holder.write(variable.key, initial)
        assign_values({key: create_stale_key(key, key.read()) for key in substitution.values})

    def _is_assigned_without_key(self, identifier: str) -> bool:
        """Return whether steps assign `identifier` repeatedly, and a replacement would not."""
        guards = self._search.code.list_guards(identifier)
        if any(guard.tested & self._key_identifiers for guard in guards):
            return False
        return any(
            guard.is_optional
            and identifier in guard.assigned
            and (guard.is_periodic or guard.tested & guard.assigned & self._state_keys)
            for guard in guards
        )

    def _list_state_names(self) -> set[str]:
        """Return the names through which the source may reach the state."""
        objects = self._list_state_objects()
        ids = set(map(id, [*objects, *self.list_state_arrays()]))
        names = {
            self._search.identifiers[name]
            for name, value in self._objects.items()
            if id(resolve_value(value)) in ids
        }
        names.update(variable.identifier for variable, _ in self._aliases)
        return names.union(self._search.code.state_names, *self._list_state_keys().values())

    @functools.cached_property
    def _key_identifiers(self) -> set[str]:
        """The identifiers that can be the key of a cache. One in the state is always restored."""
        code, state_keys = self._search.code, self._list_state_keys()
        outside_keys = {
            key
            for holder in self._list_holders(Namespace)
            for key, _ in holder.list_items()
            if key not in state_keys.get(id(holder.owner), ())
        }
        return code.assigned - (self._state_keys - outside_keys) - code.state_names

    def _list_state_keys(self) -> dict[int, set[str]]:
        keys = {}
        items: list[Any] = [self._state, *self._walk_state().mutables]
        for item in items:
            values = item.state_dict() if has_state_dict(item) else getattr(item, "__dict__", item)
            if isinstance(values, dict):
                keys[id(item)] = {key for key in values if isinstance(key, str)}
        return keys

    @functools.cached_property
    def _state_keys(self) -> set[str]:
        return set().union(*self._list_state_keys().values())

    def _check_future_changes(self, encoder: ValueEncoder) -> None:
        """Refuse after step 0 what the source shows that a later checkpoint would refuse."""
        code = self._search.code
        for name, value in self.list_opaque_objects():
            is_cursor = get_package(value) == "sqlite3" and hasattr(value, "fetchone")
            if is_cursor and code.continues_query(self._search.identifiers[name]):
                self._refuse(
                    f"steps fetch rows from {format_name(name)}, and no checkpoint can hold a "
                    "cursor's position. Fetch all rows in set-up, or execute a query in each step"
                )
        for holder in self._list_holders(Content):
            is_endless = type(holder.owner) in (itertools.count, itertools.cycle)
            if is_endless and not holder.is_writable and holder.identifier in code.advanced:
                location = Location(Variable(holder, WHOLE))
                self._create_substitution([], encoder).replace_value(location, holder.owner)
        variables = [
            Variable(holder, key)
            for holder in self._list_holders(Namespace)
            for key, value in holder.list_items()
            if key in code.carried and key in code.assigned and not holder.library_name
            if not (inspect.isroutine(value) or inspect.isclass(value))
            if type(value) not in SCALAR_TYPES and type(value) is not np.ndarray
        ]
        for variable in variables:
            if not encoder.can_encode_copy(variable.read()) and self._is_assigned_without_key(
                variable.identifier
            ):
                self._refuse_loss(variable, "some steps assign", "a value that cannot be saved")

    def _check_channels(self) -> None:
        if name := self._channels.find_unsaved_channel():
            self._refuse(
                f"steps leave unread items in {format_name(name)}, and no checkpoint can hold the "
                "items of a queue or a pipe of multiprocessing. Read each reply in the step that "
                "requests it, or keep the results of Pool.apply_async in a list"
            )
        for thread in self._threads.intersection(threading.enumerate()):
            if message := describe_collection(self._search.trees, thread):
                self._refuse(f"in the thread {thread.name!r}, {message}")
        for name in self._channels.child_names:
            if name not in self._reported_labels:
                self._reported_labels.add(name)
                self._report(
                    f"checkpoints omit what the child process {format_name(name)} has received. "
                    "Keep in the state whatever it carries between steps"
                )

    def _check_ended_workers(self, changed: list[Variable]) -> None:
        """A replacement has such a worker again, and a restore of shared objects may wake it."""
        shared = [item for item in changed if item.holder.name in self._shared_names]
        if shared and (name := self._workers.find_ended_worker()):
            self._refuse(
                f"the worker process {name} has ended, and {shared[0]} has changed, so a restore "
                "could repeat its last action. Keep it running until job.run has returned"
            )

    def _check_transactions(self, changed: list[Variable]) -> None:
        """A restore commits the open transaction of a database in memory."""
        for variable in changed:
            owner, code = variable.holder.owner, self._search.code
            is_open = (
                type(owner).__module__ == "sqlite3" and variable.read() and owner.in_transaction
            )
            if is_open and code.rolls_back(variable.identifier):
                self._refuse(
                    f"a step may roll back a transaction of {variable} that an earlier step has "
                    "begun, and no checkpoint can hold that. End it within its step"
                )

    def _refuse_loss(self, variable: Variable, action: str, reason: str) -> None:
        if self._search.usage.may_affect_results(variable.identifier):
            self._refuse(
                f"{action} {variable}, which is outside the state and {reason}. Compute it from "
                "the state, and keep in the state what that needs"
            )

    def _refuse(self, message: str) -> None:
        if self._is_strict:
            raise UnsavedVariableError(message)

    def _report_variables(self, saved: list[Variable], omitted: list[Location]) -> None:
        for locations, text in (
            (
                omitted,
                "checkpoints cannot hold {}; the job stops if a restored rank needs the value",
            ),
            (
                map(Location, saved),
                "checkpoints also hold {}, which steps change outside the state",
            ),
        ):
            if new := [x for x in locations if x.variable.label not in self._reported_labels]:
                self._reported_labels.update(item.variable.label for item in new)
                self._report(text.format(format_names(map(str, new))))

    def _weaken(self, covered_ids: set[int], state_ids: set[int], value: Any) -> Any:
        """Let the program release the state's arrays, and objects that may own a file."""
        if type(value) is np.ndarray:
            for labels in (self._origins.values, self._origins.bases):
                if (label := labels.get_label(value)) and id(find_base(value)[0]) in covered_ids:
                    return WeakValue(functools.partial(labels.objects.get, label))
        elif id(value) not in state_ids:
            return weaken_file_owner(value)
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
        return _list_objects(self._walk_state())


def _list_objects(encoder: StateEncoder) -> list[Any]:
    return [*encoder.mutables, *(entry.array for entry in encoder.arrays), *encoder.records]


def _find_variable(holders: dict[tuple[str, bool], Holder], label: str) -> Variable:
    name, _, key = label.rpartition("\n")
    if (holder := holders.get((name, key != WHOLE))) is None:
        raise KeyError(name)
    if type(holder.owner) is WeakValue:
        raise ReferenceError(name)
    return Variable(holder, key)


def _check_layout(variable: Variable, node: Any, *, is_resized: bool) -> None:
    holder = variable.holder
    if isinstance(holder, ArrayContent) and not (is_resized or _has_layout(node, holder)):
        raise KeyError(holder.name)


def _encode_content(variable: Variable, value: Any, encoder: ValueEncoder) -> Any:
    holder = variable.holder
    if isinstance(holder, Content) and not holder.is_writable:
        raise UnsavableError(holder.owner)
    return value if isinstance(holder, ArrayContent) else encoder.encode(value)


def _find_obstacles(variable: Variable, encoder: ValueEncoder) -> dict[Location, Any]:
    """Return a container's unsavable items, each with the value that makes it so."""
    obstacles = {}
    for key, item in variable.split_items(variable.read()).items() if variable.has_items else ():
        try:
            encoder.encode([item])
        except UnsavableError as error:
            obstacles[Location(variable, (key,))] = error.value
    return obstacles


def _encode_invalidations(items: list[Invalidation], encoder: ValueEncoder) -> Iterator[Any]:
    for location, guard, keys in items:
        with contextlib.suppress(UnsavableError):
            locations = [(x.variable.label, encoder.encode(x.path)) for x in (location, *keys)]
            yield guard.lines[0], locations, list(map(encoder.encode, keys.values()))


def _encode_recomputation(check: Recomputation, encoder: ValueEncoder) -> list[Any]:
    return [
        [(key.variable.label, encoder.encode(key.path), digest) for key, digest in digests.items()]
        for digests in ({check.location: None}, check.keys, check.values, check.attributes)
    ]


def _list_references(holders: list[Holder], ids: set[int]) -> list[tuple[Variable, Any]]:
    """Return each variable whose initial value refers to an object of `ids`, and that object."""
    references: list[tuple[Variable, Any]] = []
    for holder in holders:
        if isinstance(holder, Namespace):
            references += (
                (Variable(holder, key), value)
                for key, value in holder.list_items()
                if _may_refer(value, ids)
            )
        elif (variable := Variable(holder, WHOLE)).has_items:
            items = holder.get_initial(WHOLE)
            references += ((variable, item) for item in items if _may_refer(item, ids))
    return [
        (variable, item)
        for variable, value in references
        for item in _iterate_referents(value)
        if id(item) in ids
    ]


def _may_refer(value: Any, ids: set[int]) -> bool:
    """Return False if `_iterate_referents` certainly yields no object of `ids`."""
    if (kind := type(value)) is tuple:
        return not SCALAR_TYPES.issuperset(map(type, value))
    return kind not in SCALAR_TYPES and (id(value) in ids or callable(value))


def _iterate_referents(value: Any) -> Iterator[Any]:
    """Yield `value`, or the objects that it holds if it is a tuple or a bound method."""
    if type(value) is tuple:
        for item in value:
            yield from _iterate_referents(item)
    elif is_bound_method(value):
        yield value.__self__
    else:
        yield value


def _is_resized(variable: Variable) -> bool:
    holder = variable.holder
    return isinstance(holder, ArrayContent) and holder.owner.shape != holder.initial_shape


def _is_small_array(variable: Variable) -> bool:
    holder = variable.holder
    return isinstance(holder, ArrayContent) and holder.owner.nbytes < MIN_REPORTED_BYTES


def _has_layout(node: Any, holder: ArrayContent) -> bool:
    layout = holder.owner.dtype, holder.initial_shape
    return type(node) is np.ndarray and (node.dtype, node.shape) == layout


def _find_covered_ids(entries: Iterable[ArrayEntry]) -> set[int]:
    """Return the ids of the base arrays of which the state has every byte."""
    return {id(entry.base) for entry in entries if entry.array.nbytes >= entry.base.nbytes}
