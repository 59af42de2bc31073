"""Plans the calls by which the bridge recreates the MPI objects of a released image.

Their arguments have the form of the client's records, which routines.h describes.
"""

import enum
import itertools
import os
import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from tideover.forwarding.format import CHANNEL_ADDRESS, MpiState
from tideover.forwarding.script import Script, pack_words
from tideover.mpi.interface.abi import HANDLES, MPICH, PREDEFINED_HANDLES
from tideover.mpi.interface.build import DIRECTORY_VARIABLE

# The order of `MpiState.c_handles`.
_CONSTANT_NAMES = """COMM_NULL COMM_WORLD COMM_SELF GROUP_NULL GROUP_EMPTY REQUEST_NULL INFO_NULL
    INFO_ENV ERRHANDLER_NULL ERRORS_ARE_FATAL ERRORS_RETURN ERRORS_ABORT FILE_NULL WIN_NULL
    MESSAGE_NULL OP_NULL MAX MIN SUM PROD LAND BAND LOR BOR LXOR BXOR MINLOC MAXLOC REPLACE NO_OP
    DATATYPE_NULL BYTE PACKED CHARACTER LOGICAL INTEGER INTEGER1 INTEGER2 INTEGER4 INTEGER8 REAL
    REAL4 REAL8 REAL16 DOUBLE_PRECISION COMPLEX COMPLEX8 COMPLEX16 COMPLEX32 DOUBLE_COMPLEX 2REAL
    2DOUBLE_PRECISION 2INTEGER WCHAR CHAR UNSIGNED_CHAR SIGNED_CHAR SHORT UNSIGNED_SHORT INT
    UNSIGNED LONG UNSIGNED_LONG LONG_LONG_INT UNSIGNED_LONG_LONG FLOAT DOUBLE LONG_DOUBLE FLOAT_INT
    DOUBLE_INT LONG_DOUBLE_INT LONG_INT 2INT SHORT_INT CXX_BOOL CXX_FLOAT_COMPLEX CXX_DOUBLE_COMPLEX
    CXX_LONG_DOUBLE_COMPLEX INT8_T UINT8_T INT16_T UINT16_T INT32_T UINT32_T INT64_T UINT64_T AINT
    OFFSET C_BOOL C_FLOAT_COMPLEX C_DOUBLE_COMPLEX C_LONG_DOUBLE_COMPLEX COUNT"""
# By NumPy's type codes: the predefined type of a datatype's elements, and its size.
_ELEMENT_TYPES = {
    "?": ("C_BOOL", 1),
    "b": ("INT8_T", 1),
    "h": ("SHORT", 2),
    "i": ("INT", 4),
    "B": ("UINT8_T", 1),
    "H": ("UINT16_T", 2),
    "I": ("UINT32_T", 4),
    **dict.fromkeys("lq", ("INT64_T", 8)),
    **dict.fromkeys("LQ", ("UINT64_T", 8)),
    "f": ("FLOAT", 4),
    "d": ("DOUBLE", 8),
    "g": ("LONG_DOUBLE", 16),
    "F": ("COMPLEX", 8),
    "D": ("DOUBLE_COMPLEX", 16),
    "G": ("C_LONG_DOUBLE_COMPLEX", 32),
}
_RAW_KIND, _PAIR_KIND, _MIXED_KIND = "V", "P", "M"
_ADDRESS_UNWEIGHTED, _FIRST_TEMPORARY_HANDLE = -2, 0x100000
_C_BINDING, _BOTH_BINDINGS = 0, 0b11
_HANDLE = struct.Struct("<qqii")  # As in handles.h.
_HANDLE_OFFSET = 16
# gfortran's array descriptor up to its axes: address, item size, rank and span.
_DESCRIPTOR = struct.Struct("<Q8xq4xb3xq")


class Kind(enum.IntEnum):
    """As in handles.h."""

    COMM, GROUP, REQUEST, INFO, OP, TYPE, KEYVAL = 1, 2, 3, 4, 5, 6, 7


class _Output(NamedTuple):
    """Stands for the address at which the bridge keeps the library's handle for `handle`."""

    kind: Kind
    handle: int


def plan_objects(script: Script, state: MpiState) -> int:
    """Return the address of the bridge's `Setup` in `script`."""
    planner = _Planner(script, state)
    planner.add_objects()
    return planner.add_setup()


def _pack_integers(values: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(values)}i", *values)


def _decode_members(members: bytes | list[int]) -> Sequence[int]:
    """A list has the first rank, the step and the count."""
    if isinstance(members, bytes):
        return memoryview(members).cast("i").tolist()
    first, step, count = members
    return range(first, first + step * count, step)


def _decode_value(encoded: Sequence[Any]) -> Any:
    """Decode tuples of plain values. An MPI object stays a type name and a state."""
    name, value = encoded
    if name in ("tuple", "Section", "UserOperation", "Keyval", "PersistentRequest"):
        return [_decode_value(item) for item in value]
    return value if name == "plain" else encoded


def _list_element_sizes(pattern: Any, byte_count: int) -> Iterator[int]:
    """`pattern` is one size, or the packed size and the pattern of each field of a struct."""
    if isinstance(pattern, int):
        yield from itertools.repeat(pattern, byte_count // pattern)
        return
    for _ in range(byte_count // sum(size for size, _ in pattern)):
        for size, field_pattern in pattern:
            yield from _list_element_sizes(field_pattern, size)


class _Planner:
    def __init__(self, script: Script, state: MpiState) -> None:
        self._script, self._state = script, state
        self._is_open_mpi = state.c_handles[1] != HANDLES["COMM_WORLD"]
        # By kind and the model's handle: the library's, and the bindings in which the model has it.
        self._handles: dict[tuple[Kind, int], tuple[int, int]] = {}
        self._calls: list[tuple[str, int, Sequence[int | bytes | _Output]]] = []
        self._temporary_handles = itertools.count(_FIRST_TEMPORARY_HANDLE)
        self._communicators: dict[int, int] = {}  # By context.
        predefined = {item.name: item for item in PREDEFINED_HANDLES}
        rows = zip(_CONSTANT_NAMES.split(), state.c_handles, strict=True)
        for name, c_handle in rows if self._is_open_mpi else ():
            item = predefined[name]
            if kind := Kind.__members__.get(item.kind.upper()):
                self._handles[kind, c_handle] = item.handle, 0b01
                self._handles[kind, item.open_mpi_handle or 0] = item.handle, 0b10

    def add_objects(self) -> None:
        state, objects = self._state, self._state.objects
        self._add_call("Init_thread", state.thread_level, bytes(4))
        self._add_call("Buffer_attach", state.attached_buffer[0], 0, state.attached_buffer[1])
        self._world_group = self._create(Kind.GROUP, None, "Comm_group", HANDLES["COMM_WORLD"])
        for handle, (_, group) in objects["group"]:
            self._add_group(handle, group)
        # All members create a communicator in the same order.
        for handle, encoded in sorted(objects["comm"], key=lambda row: row[1][1]["context"]):
            self._add_communicator(handle, encoded)
        for handle, encoded in objects["type"]:
            self._add_datatype(handle, encoded)
        for handle, encoded in objects["op"]:
            *arguments, binding = _decode_value(encoded)
            self._create(Kind.OP, handle, "Op_create", *arguments, binding=binding)
        for handle, encoded in objects["keyval"]:
            copy, delete, extra_state, binding = _decode_value(encoded)
            output = self._add_handle(Kind.KEYVAL, handle)
            self._add_call("Comm_create_keyval", copy, delete, output, extra_state, binding=binding)
        for (communicator, keyval), value in state.attributes:
            self._add_call("Comm_set_attr", communicator, keyval, value)
        for handle, encoded in objects["request"]:
            self._add_request(handle, *_decode_value(encoded))

    def add_setup(self) -> int:
        add_data, keys = self._script.add_data, sorted(self._handles)
        table = add_data(b"".join(_HANDLE.pack(*key, *self._handles[key]) for key in keys))
        addresses = {key: table + index * _HANDLE.size for index, key in enumerate(keys)}

        def encode_word(word: int | bytes | _Output) -> int:
            if isinstance(word, _Output):
                return addresses[word] + _HANDLE_OFFSET
            return add_data(word) if isinstance(word, bytes) else word

        calls: list[int] = []
        for name, binding, words in self._calls:
            record = add_data(pack_words(map(encode_word, words)))
            calls += (add_data(name.encode()), binding, record)
        variables = (add_data(b"%s=%s" % item) for item in os.environb.items())
        library = os.path.join(os.environ[DIRECTORY_VARIABLE], f"{MPICH.name}.so")
        setup = [add_data(os.fsencode(library)), add_data(pack_words(variables))]
        setup += (self._is_open_mpi, len(keys), table, add_data(pack_words(calls)))
        return add_data(pack_words(setup))

    def _add_call(
        self, name: str, *words: int | bytes | _Output, binding: int = _C_BINDING
    ) -> None:
        self._calls.append((name, binding, words))

    def _add_handle(self, kind: Kind, handle: int | None) -> _Output:
        """Without a `handle`, only the set-up uses the object."""
        output = _Output(kind, handle or next(self._temporary_handles))
        self._handles[output] = 0, _BOTH_BINDINGS if handle else 0
        return output

    def _create(
        self,
        kind: Kind,
        handle: int | None,
        name: str,
        *words: int | bytes,
        binding: int = _C_BINDING,
    ) -> int:
        output = self._add_handle(kind, handle)
        self._add_call(name, *words, output, binding=binding)
        return output.handle

    def _add_group(self, handle: int | None, state: dict[str, Any]) -> int:
        members = _decode_members(state["members"])
        arguments = self._world_group, len(members), _pack_integers(members), 0
        return self._create(Kind.GROUP, handle, "Group_incl", *arguments)

    def _add_communicator(self, handle: int | None, encoded: Sequence[Any]) -> int:
        """A persistent request's communicator may have been freed on any of its ranks."""
        class_name, state = encoded
        if class_name == "constant":
            return HANDLES[state]
        if (context := state["context"]) in self._communicators:
            return self._communicators[context]
        arguments: tuple[int | bytes, ...]
        name = "Comm_create_group"
        arguments = HANDLES["COMM_WORLD"], self._add_group(None, state), context // 2 % 2**31
        if class_name == "Cartcomm":
            parent = self._create(Kind.COMM, None, name, *arguments)
            dimensions, periods = map(_pack_integers, (state["dims"], state["periods"]))
            name, arguments = (
                "Cart_create",
                (parent, len(state["dims"]), dimensions, 0, periods, 0, 0),
            )
        elif graph := state.get("graph"):
            name, arguments = (
                "Dist_graph_create_adjacent",
                (self._create(Kind.COMM, None, name, *arguments),),
            )
            weights: list[int | bytes] = [*map(_pack_integers, graph[2:])]
            weights = weights or [_ADDRESS_UNWEIGHTED] * 2
            for ranks, rank_weights in zip(graph[:2], weights, strict=True):
                arguments += len(ranks), _pack_integers(ranks), 0, rank_weights
            arguments += 0, 0
        handle = self._communicators[context] = self._create(Kind.COMM, handle, name, *arguments)
        text = state["name"].encode("latin-1")
        self._add_call("Comm_set_name", handle, len(text), self._add_channel_data(text))
        return handle

    def _add_channel_data(self, data: bytes) -> int:
        return self._script.add_data(data) - CHANNEL_ADDRESS

    def _add_datatype(self, handle: int | None, encoded: Sequence[Any]) -> int:
        """The release kept a type's bounds, its elements, and its runs of bytes along axes."""
        class_name, state = encoded
        if class_name == "constant" or "predefined" in state:
            name = state if class_name == "constant" else state["predefined"]
            return HANDLES[{"LONG_LONG": "LONG_LONG_INT"}.get(name, name)]
        run_bytes, offsets, axes = state["layout"]
        codes, kind, _ = state["elements"]
        if kind in (_PAIR_KIND, _MIXED_KIND):
            datatype = self._add_struct(state)
        else:
            name, size = ("BYTE", 1) if kind == _RAW_KIND else _ELEMENT_TYPES[codes]
            arguments = len(offsets) // 8, run_bytes // size, offsets, 0, HANDLES[name]
            datatype = self._create(Kind.TYPE, None, "Type_create_hindexed_block", *arguments)
            for count, stride in reversed(axes):
                datatype = self._create(
                    Kind.TYPE, None, "Type_create_hvector", count, 1, stride, datatype
                )
        lower, upper = state["bounds"]
        return self._create(
            Kind.TYPE, handle, "Type_create_resized", datatype, lower, upper - lower
        )

    def _add_struct(self, state: dict[str, Any]) -> int:
        """Give each element a type of its size."""
        (run_bytes, offsets, axes), (codes, kind, alignment) = state["layout"], state["elements"]
        origins: Iterable[int] = memoryview(offsets).cast("q").tolist()
        for count, stride in reversed(axes):
            origins = [index * stride + origin for index in range(count) for origin in origins]
        addresses = [origin + index for origin in origins for index in range(run_bytes)]
        pair_pattern = [
            (size, size) for _, size in map(_ELEMENT_TYPES.__getitem__, codes.split(","))
        ]
        pattern = pair_pattern if kind == _PAIR_KIND else state.get("pattern", 1)
        sizes = list(_list_element_sizes(pattern, len(addresses)))
        starts = [addresses[index] for index in [0, *itertools.accumulate(sizes)][:-1]]
        types = [_select_element_type(size, alignment) for size in sizes]
        arrays = (
            _pack_integers([1] * len(sizes)),
            0,
            pack_words(starts),
            0,
            _pack_integers(types),
            0,
        )
        return self._create(Kind.TYPE, None, "Type_create_struct", len(sizes), *arrays)

    def _add_request(
        self, handle: int, mode: str, buffer: list[Any], count: int, *rest: Any
    ) -> None:
        (address, _, section), (datatype, peer, tag, communicator), offset = buffer, rest, 0
        if section:
            item_size, axes = section
            descriptor = _DESCRIPTOR.pack(address, item_size, len(axes), 1)
            descriptor += pack_words(
                word for length, stride in axes for word in (stride, 1, length)
            )
            offset = -self._add_channel_data(descriptor)
        items = address, offset, count, self._add_datatype(None, datatype)
        envelope = peer, tag, self._add_communicator(None, communicator)
        self._create(Kind.REQUEST, handle, f"{mode}_init", *items, *envelope)


def _select_element_type(size: int, max_alignment: int) -> int:
    """Only a complex number is larger than its alignment."""
    codes = (
        {1: "B", 2: "H", 4: "I", 8: "L", 16: "g"} if size <= max_alignment else {8: "F", 16: "D"}
    )
    return HANDLES[_ELEMENT_TYPES[codes.get(size, "G")][0]]
