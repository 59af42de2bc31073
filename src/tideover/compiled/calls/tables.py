"""What the model's handles refer to. The tables are saved with its image."""

import itertools
from collections.abc import Sequence
from typing import Any, NamedTuple

from tideover.compiled.calls.abi import Abi, Constant
from tideover.compiled.calls.memory import Buffer, Section
from tideover.compiled.calls.protocol import BINDING_C, FIRST_OBJECT_HANDLE
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.datatypes import BYTE, DATATYPE_NULL, DATATYPES_BY_NAME, Datatype

_NULL_NAMES = {"comm": "COMM_NULL", "group": "GROUP_NULL", "type": "DATATYPE_NULL"}
_NULL_NAMES |= {"op": "OP_NULL", "request": "REQUEST_NULL", "info": "INFO_NULL"}
# MPI_LB and MPI_UB of MPI 1, which only MPICH still has. The client needs no symbol for them.
LOWER_BOUND, UPPER_BOUND = BYTE.Create_contiguous(0), BYTE.Create_contiguous(0)
_BOUND_MARKERS = {0x4C000010: LOWER_BOUND, 0x4C000011: UPPER_BOUND}


class UserOperation(NamedTuple):
    address: int
    is_commutative: bool
    binding: int


class PersistentRequest(NamedTuple):
    """`mode` is "Recv", "Send" or "Ssend"."""

    mode: str
    buffer: Buffer
    item_count: int
    datatype: Datatype
    peer: int
    tag: int
    comm: mpi.Comm


class Keyval(NamedTuple):
    copy_address: int
    delete_address: int
    extra_state: int
    binding: int


class Tables:
    """Attributes:
    objects: By kind and handle. A predefined object has a handle per binding.
    companions: By a communicator's hash, its duplicate for the messages of reductions.
    attributes: By a communicator's Fortran handle and a keyval.
    attached_buffer: The address and the size from MPI_Buffer_attach.
    thread_level: None before MPI_Init.
    dependent_caches: Cleared when a handle is freed, since it will be reused.
    """

    def __init__(self, abi: Abi, world: mpi.Comm, c_handles: Sequence[int]) -> None:
        """`c_handles` has the C value of each of the ABI's constants."""
        self._constants = abi.constants
        self._c_handles = list(c_handles)
        self._predefined = [_create_predefined(item, world) for item in abi.constants]
        self.objects: dict[str, dict[int, Any]] = {kind: {} for kind in (*_NULL_NAMES, "keyval")}
        self.companions: dict[int, mpi.Comm] = {}
        self.attributes: dict[tuple[int, int], int] = {}
        self.attached_buffer = (0, 0)
        self.thread_level: int | None = None
        self.dependent_caches: list[dict[Any, Any]] = []
        self._add_predefined()

    def _add_predefined(self) -> None:
        self._handles_by_name: dict[str, tuple[int, int]] = {}
        self._fortran_handles: dict[int, int] = {}
        self.objects["type"].update(_BOUND_MARKERS)
        self._fortran_handles.update({handle: handle for handle in _BOUND_MARKERS})
        rows = zip(self._constants, self._c_handles, self._predefined, strict=True)
        for constant, c_handle, item in rows:
            self._handles_by_name[constant.name] = (c_handle, constant.handle)
            self._fortran_handles[c_handle] = constant.handle
            if item is not None:
                self.objects[constant.kind].update({c_handle: item, constant.handle: item})

    def get_constant(self, name: str, binding: int) -> int:
        return self._handles_by_name[name][binding]

    def get_null(self, kind: str, binding: int) -> int:
        return self._handles_by_name[_NULL_NAMES[kind]][binding]

    def convert_to_fortran(self, handle: int) -> int:
        return self._fortran_handles.get(handle, handle)

    def find_handle(self, kind: str, item: object, binding: int) -> int:
        handle = next(handle for handle, other in self.objects[kind].items() if other is item)
        handle = self.convert_to_fortran(handle)
        for constant, c_handle in zip(self._constants, self._c_handles, strict=True):
            if binding == BINDING_C and (constant.kind, constant.handle) == (kind, handle):
                return c_handle
        return handle

    def get_object(self, kind: str, handle: int) -> Any:
        try:
            return self.objects[kind][handle]
        except KeyError:
            raise ProgramError(
                f"The {kind} handle {handle & 0xFFFFFFFF:#x} is null, has been freed or is unknown."
            ) from None

    def add_object(self, kind: str, item: Any, binding: int) -> int:
        """Return a free handle, or a predefined one for a null or an empty object."""
        if kind == "comm":
            if not item:
                return self.get_null(kind, binding)
            mark_as_saved(item)
        elif kind == "group" and not item.size:
            return self.get_constant("GROUP_EMPTY", binding)
        table = self.objects[kind]
        # From this start the search is short, even if the model never frees an object.
        candidates = itertools.count(FIRST_OBJECT_HANDLE + len(table))
        handle = next(itertools.filterfalse(table.__contains__, candidates))
        table[handle] = item
        return handle

    def remove_object(self, kind: str, handle: int) -> None:
        """Pending and persistent requests keep their own references to the object."""
        if not self._is_predefined(handle):
            item = self.get_object(kind, handle)
            del self.objects[kind][handle]
            for cache in self.dependent_caches:
                cache.clear()
            if kind == "comm":
                self.companions.pop(hash(item), None)

    def _is_predefined(self, handle: int) -> bool:
        return handle < FIRST_OBJECT_HANDLE or handle in self._fortran_handles

    def state_dict(self) -> dict[str, Any]:
        return {
            "c_handles": self._c_handles,
            "objects": {
                kind: [
                    (handle, self._encode(item))
                    for handle, item in table.items()
                    if not self._is_predefined(handle)
                ]
                for kind, table in self.objects.items()
            },
            "companions": [(key, self._encode(comm)) for key, comm in self.companions.items()],
            "attributes": list(self.attributes.items()),
            "attached_buffer": self.attached_buffer,
            "thread_level": self.thread_level,
        }

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """The tables keep their identity, since decoders refer to them."""
        self._c_handles = list(state["c_handles"])
        # The client in an earlier release's image has no C objects for the later constants.
        self._c_handles += [item.handle for item in self._constants[len(self._c_handles) :]]
        for kind, table in self.objects.items():
            table.clear()
            table.update((handle, self._decode(item)) for handle, item in state["objects"][kind])
        self._add_predefined()
        self.companions = {key: self._decode(comm) for key, comm in state["companions"]}
        self.attributes = {tuple(key): value for key, value in state["attributes"]}
        self.attached_buffer = tuple(state["attached_buffer"])
        self.thread_level = state["thread_level"]

    def _encode(self, item: Any) -> tuple[str, Any]:
        """Return a type name and plain values."""
        if isinstance(item, tuple):
            return type(item).__name__, [self._encode(field) for field in item]
        if not isinstance(item, (mpi.Comm, mpi.Group, Datatype)):
            return "plain", item
        for constant, predefined in zip(self._constants, self._predefined, strict=True):
            if item is predefined:
                return "constant", constant.name
        return type(item).__name__, item.state_dict()

    def _decode(self, encoded: tuple[str, Any]) -> Any:
        type_name, value = encoded
        if type_name == "plain":
            return value
        if type_name == "constant":
            return self._predefined[[item.name for item in self._constants].index(value)]
        if type_name == "tuple":
            return tuple(map(self._decode, value))
        for record_type in (UserOperation, PersistentRequest, Keyval, Section):
            if type_name == record_type.__name__:
                return record_type._make(map(self._decode, value))
        return getattr(mpi, type_name).from_state_dict(value)


def mark_as_saved(comm: mpi.Comm) -> mpi.Comm:
    """Tell the rank that checkpoints hold `comm`, so that it does not look for a cache of it."""
    comm.state_dict()
    return comm


def _create_predefined(constant: Constant, world: mpi.Comm) -> Any:
    """Return None for a handle that no call may use as an object."""
    kind, name = constant.kind, constant.name
    if kind == "comm":
        return {"COMM_WORLD": world, "COMM_SELF": mpi.COMM_SELF}.get(name)
    if kind in ("group", "op"):
        return None if name.endswith("_NULL") else vars(mpi).get(name)
    if kind != "type" or name == "DATATYPE_NULL":
        return None
    if name in DATATYPES_BY_NAME:
        return DATATYPES_BY_NAME[name]
    # Fortran's pairs, and the types that no predefined operation supports.
    datatype = DATATYPES_BY_NAME.get(name[1:], DATATYPE_NULL) if name[0] == "2" else BYTE
    if name.startswith("LOGICAL"):
        datatype = DATATYPES_BY_NAME.get(f"INT{8 * constant.size}_T", BYTE)
    datatype = datatype.Create_contiguous(constant.size // datatype.size)
    datatype.Set_name(f"MPI_{name}")
    return datatype
