"""Fills and invalidates the cache of one engine. Its arena is selected during every method."""

from array import array
from collections import defaultdict
from collections.abc import Hashable

from msgspec.structs import replace

from tideover.mpi.calls import Cached, CommunicatorDescriptor, ControlPlane, DatatypeDescriptor
from tideover.mpi.data_plane import constants
from tideover.mpi.data_plane.cache import compute_bucket
from tideover.mpi.data_plane.state import (
    CacheEntry,
    Communicator,
    Datatype,
    Group,
    ObjectState,
    Plane,
    Reduction,
    Route,
)
from tideover.mpi.data_plane.window_state import Window
from tideover.mpi.hosting.arena import create_structure, store_bytes
from tideover.mpi.hosting.communicators import CommunicatorTemplate, HostedCommunicator
from tideover.mpi.hosting.datatypes import PREDEFINED_OPERATIONS, create_datatype, free_datatype
from tideover.mpi.hosting.files import HostedFiles
from tideover.mpi.hosting.memos import Memos, set_key_parts
from tideover.mpi.hosting.routes import fill_route
from tideover.mpi.hosting.windows import load_window
from tideover.mpi.settings import MpiSettings
from tideover.native import heap
from tideover.native.structures import Int32Array, get_size

Key = tuple[int, int, int, int, int]

# Its collectives have context 1, and no communicator of the program has a context below 2.
_FINAL_CONTEXT = 0
_FINAL_HANDLE = 0
MAX_UNUSED_TEMPLATE_COUNT = 16


def _list_window_keys(window: Window) -> list[Key]:
    return [
        (constants.WINDOW_KEY, window.state.handle, 0, 0, 0),
        (constants.WINDOW_CONTEXT_KEY, window.communicator.transport.context, 0, 0, 0),
    ]


class Cache:
    """A communicator or a datatype is *retired* while only requests refer to it.

    Attributes:
        communicators: Every one, by address.
        datatypes: The descriptor of every one, by address.
        windows: Every one, by handle.
    """

    def __init__(self, plane: Plane, control_plane: ControlPlane, settings: MpiSettings) -> None:
        self._plane, self._control_plane, self._settings = plane, control_plane, settings
        plane.has_fused_products = control_plane.has_fused_products()
        self.communicators: dict[Communicator, HostedCommunicator] = {}
        self.datatypes: dict[Datatype, DatatypeDescriptor] = {}
        self.windows: dict[int, Window] = {}
        self._routes: dict[str, Route] = {}
        self._names: dict[int, str] = {}  # By `Call.key`.
        self._entries: dict[Key, CacheEntry] = {}
        self._keys_by_handle: defaultdict[int, list[Key]] = defaultdict(list)
        self._plan_keys: defaultdict[int, list[Key]] = defaultdict(list)
        self._templates: dict[CommunicatorDescriptor, CommunicatorTemplate] = {}
        self._templates_by_address: dict[int, CommunicatorTemplate] = {}
        self._unused_templates: dict[CommunicatorTemplate, None] = {}  # The oldest is the first.
        self._live_communicators: dict[int, Communicator] = {}
        self._invalidated_handles: set[int] = set()
        self._retired: list[Communicator | Datatype] = []
        self._states: dict[int, ObjectState] = {}
        self._memos = Memos(plane)
        self.files = HostedFiles(
            control_plane,
            settings,
            plane.engine.rank,
            lambda type_map: self.add_retired_datatype(control_plane.describe_type_map(type_map)),
        )

    def get_name(self, call_key: int) -> str:
        return self._names[call_key]

    def add_route(self, call_key: int, name: str) -> Route:
        if name not in self._routes:
            self._routes[name] = create_structure(Route)
            fill_route(self._routes[name], name)
            if (inputs := self._control_plane.list_inputs(name)) is not None:
                set_key_parts(self._routes[name], inputs)
        self._names[call_key] = name
        self._insert((constants.ROUTE_KEY, call_key, 0, 0, 0), self._routes[name])
        return self._routes[name]

    def fill_miss(self) -> int:
        """Return the value of `Plane.missing_key`, or 0 for an invalid handle."""
        missing = self._plane.missing_key
        kind, handle = missing.kind, missing.first
        if kind == constants.PLAN_KEY:
            key = (kind, handle, missing.second, missing.third, missing.fourth)
            plan = self._templates_by_address[handle].create_plan(
                *divmod(missing.second, 4), *key[3:]
            )
            self._plan_keys[handle].append(key)
            self._insert(key, plan)
            return plan
        describe = {
            constants.COMMUNICATOR_KEY: self.find_communicator,
            constants.DATATYPE_KEY: self._create_datatype,
            constants.OPERATION_KEY: self._create_reduction,
            constants.GROUP_KEY: self._create_group,
            constants.FILE_KEY: self.files.create_file,
        }[kind]
        return self._add_descriptor(kind, handle, describe(handle))

    def _add_descriptor(self, kind: int, handle: int, value: int) -> int:
        if value:
            self._keys_by_handle[handle].append((kind, handle, 0, 0, 0))
            self._insert((kind, handle, 0, 0, 0), value)
        return value

    def add_communicator(self, handle: int) -> None:
        """Spare the engine the miss of a new communicator."""
        self._add_descriptor(constants.COMMUNICATOR_KEY, handle, self.find_communicator(handle))

    def find_communicator(self, handle: int) -> int:
        """A communicator keeps its structure, which numbers its collectives, until it is freed."""
        if handle not in self._live_communicators:
            if (descriptor := self._control_plane.describe_communicator(handle)) is None:
                return 0
            self._live_communicators[handle] = self._add_communicator(handle, descriptor)
        return self._live_communicators[handle]

    def is_live(self, communicator: Communicator) -> bool:
        handle = communicator.handle
        descriptor = self._control_plane.describe_communicator(handle)
        is_same = descriptor is not None and descriptor.context == communicator.transport.context
        return is_same and self._live_communicators.get(handle) == communicator

    def _add_communicator(self, handle: int, descriptor: CommunicatorDescriptor) -> Communicator:
        if (template := self._templates.get(key := replace(descriptor, context=0))) is None:
            template = CommunicatorTemplate(self._plane.engine, key, self._settings.group_size)
            self._templates[key] = self._templates_by_address[template.structure] = template
        self._unused_templates.pop(template, None)
        hosted = HostedCommunicator(template, handle, descriptor)
        self.communicators[hosted.structure] = hosted
        return hosted.structure

    def add_retired_communicator(
        self, handle: int, descriptor: CommunicatorDescriptor
    ) -> Communicator:
        communicator = self._add_communicator(handle, descriptor)
        if descriptor.context == _FINAL_CONTEXT:
            self._plane.final_communicator = communicator
        else:
            self._retired.append(communicator)
        return communicator

    def add_final_communicator(self) -> None:
        members = tuple(range(self._settings.rank_count))
        self.add_retired_communicator(
            _FINAL_HANDLE, CommunicatorDescriptor(_FINAL_CONTEXT, members)
        )

    def add_retired_datatype(self, descriptor: DatatypeDescriptor) -> Datatype:
        datatype = create_datatype(descriptor)
        self.datatypes[datatype] = descriptor
        self._retired.append(datatype)
        return datatype

    def add_window(self, data: bytes) -> None:
        """`data` is the stored form. Its communicator exists, and is retired in MPI_Finalize."""
        window = load_window(data)
        context = window.state.context
        window.communicator = next(
            item for item in reversed(self.communicators) if item.transport.context == context
        )
        window.byte_type = self.add_retired_datatype(DatatypeDescriptor(1, ((0, 1),)))
        window.byte_type.reference_count += 1
        window.communicator.reference_count += 1
        self.windows[window.state.handle], self._plane.window_count = window, len(self.windows) + 1
        for key in _list_window_keys(window):
            self._insert(key, window)

    def remove_window(self, handle: int) -> None:
        window = self.windows.pop(handle)
        for key in _list_window_keys(window):
            self._remove(key)
        window.byte_type.reference_count -= 1
        window.communicator.reference_count -= 1
        self._plane.window_count -= 1
        heap.free(window)

    def _create_datatype(self, handle: int) -> int:
        if (descriptor := self._control_plane.describe_datatype(handle)) is None:
            return 0
        datatype = create_datatype(descriptor)
        self.datatypes[datatype], datatype.state = descriptor, self._find_state(handle)
        self.files.type_maps[datatype] = self._control_plane.get_type_map(handle)
        return datatype

    def _create_reduction(self, handle: int) -> int:
        if handle in PREDEFINED_OPERATIONS:
            reduction = create_structure(Reduction)
            reduction.code, reduction.is_commutative = PREDEFINED_OPERATIONS[handle], True
            return reduction
        if (descriptor := self._control_plane.describe_operation(handle)) is None:
            return 0
        reduction = create_structure(Reduction)
        reduction.adapter, reduction.function = descriptor.adapter, descriptor.function
        reduction.is_commutative = descriptor.is_commutative
        reduction.state = self._find_state(handle)
        return reduction

    def _create_group(self, handle: int) -> int:
        if (members := self._control_plane.describe_group(handle)) is None:
            return 0
        words = array("i", (*members, *sorted(range(len(members)), key=members.__getitem__)))
        group = Group(store_bytes(bytes(get_size(Group)) + words.tobytes()))
        group.state, group.size = self._find_state(handle), len(members)
        group.members = Int32Array(group + get_size(Group))
        group.sorted_ranks = Int32Array(group.members + 4 * len(members))
        return group

    def _find_state(self, handle: int) -> ObjectState:
        """Return 0 unless the object is in the pool."""
        if handle not in self._states:
            if (pooled := self._control_plane.describe_state(handle)) is None:
                return ObjectState(0)
            self._states[handle] = state = create_structure(ObjectState)
            state.handle, state.value, state.null_handle = handle, pooled.value, pooled.null_handle
            self._add_descriptor(constants.STATE_KEY, handle, state)
        return self._states[handle]

    def update_state(self, handle: int) -> None:
        if pooled := self._control_plane.describe_state(handle):
            self._find_state(handle).value = pooled.value

    def report_states(self, *, is_engine_stopped: bool) -> None:
        """Give the control plane the states that the engine has changed.

        A running engine only prepends to their list, which then stays as it is.
        """
        if not (state := ObjectState(self._plane.changed_states)):
            return
        while state:
            self._control_plane.set_state(state.handle, state.value)
            if is_engine_stopped:
                state.is_changed = False
            state = state.next
        if is_engine_stopped:
            self._plane.changed_states = 0

    def add_memo(self, outcome: Cached, outputs: list[tuple[int, bytes]]) -> None:
        """`outputs` has the index of an argument and the bytes to write there."""
        handles = (item for item in outcome.dependencies if isinstance(item, int))
        states = {handle: state for handle in handles if (state := self._find_state(handle))}
        if self._plane.key_word_count:
            self._memos.add_memo(outcome, outputs, states)

    def invalidate(self, dependency: Hashable) -> None:
        """The caller ends with `free_unused`."""
        self._memos.invalidate(dependency)
        if isinstance(dependency, int):
            self._remove_descriptors(dependency)

    def _remove_descriptors(self, handle: int) -> None:
        self._invalidated_handles.add(handle)
        self._states.pop(handle, None)
        for key in self._keys_by_handle.pop(handle, ()):
            value = self._remove(key)
            if key[0] == constants.DATATYPE_KEY:
                self._retired.append(Datatype(value))
            elif key[0] == constants.FILE_KEY:
                self.files.remove_file(handle)
            elif key[0] != constants.COMMUNICATOR_KEY:
                heap.free(value)

    def invalidate_all(self) -> None:
        """For MPI_Finalize. Freeing a full pool's memos and datatypes would take 0.1 s."""
        self._memos.abandon_all()
        for handle in {*self._keys_by_handle, *self._live_communicators}:
            self.invalidate(handle)
        self._retired = [item for item in self._retired if not isinstance(item, Datatype)]

    def free_unused(self) -> None:
        if not self._invalidated_handles and not self._retired:
            return
        for handle in self._invalidated_handles & self._live_communicators.keys():
            if not self.is_live(self._live_communicators[handle]):
                self._retired.append(self._live_communicators.pop(handle))
        self._invalidated_handles.clear()
        retired, self._retired = self._retired, []
        for item in retired:
            if item.reference_count:
                self._retired.append(item)
            elif isinstance(item, Datatype):
                del self.datatypes[item]
                self.files.type_maps.pop(item, None)
                free_datatype(item)
            else:
                self._free_communicator(self.communicators.pop(item))

    def _free_communicator(self, hosted: HostedCommunicator) -> None:
        hosted.free()
        if not hosted.template.user_count:
            self._unused_templates[hosted.template] = None
        if len(self._unused_templates) > MAX_UNUSED_TEMPLATE_COUNT:
            del self._unused_templates[template := next(iter(self._unused_templates))]
            del self._templates[template.descriptor], self._templates_by_address[template.structure]
            for key in self._plan_keys.pop(template.structure, ()):
                self._remove(key)
            template.free()

    def _insert(self, key: Key, value: int) -> None:
        self._entries[key] = entry = create_structure(CacheEntry)
        stored, buckets, index = entry.key, self._plane.buckets, compute_bucket(*key)
        stored.kind, stored.first, stored.second, stored.third, stored.fourth = key
        entry.value, entry.next, buckets[index] = value, buckets[index], entry

    def _remove(self, key: Key) -> int:
        """Return the value."""
        entry, buckets, index = self._entries.pop(key), self._plane.buckets, compute_bucket(*key)
        if (previous := buckets[index]) == entry:
            buckets[index] = entry.next
        else:
            while previous.next != entry:
                previous = previous.next
            previous.next = entry.next
        value = entry.value
        heap.free(entry)
        return value
