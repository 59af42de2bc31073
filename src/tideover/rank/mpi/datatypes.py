"""Basic, pair and derived datatypes."""

import operator
from collections.abc import Sequence
from typing import Any, Self

import numpy as np

from tideover.alignment import round_up
from tideover.errors import ProgramError
from tideover.rank.mpi.handles import LocalHandle
from tideover.rank.mpi.setup_objects import record_setup_object
from tideover.rank.mpi.unsupported import DATATYPE_ALTERNATIVES, add_unsupported_methods
from tideover.transport.layouts import (
    EMPTY_LAYOUT,
    ByteOffsets,
    Layout,
    Packing,
    concatenate_layouts,
    create_run,
    unpack_view,
)
from tideover.transport.messages import ELEMENT_TYPE_NAMES

# The values of MPICH.
ORDER_C, ORDER_FORTRAN = 56, 57

# Besides NumPy's kinds of dtype, these say which predefined operations apply.
RAW_KIND, PAIR_KIND, MIXED_KIND = "V", "P", "M"
_UINT8 = np.dtype(np.uint8)

# The size of every element, or the packed size and the pattern of each field of a repeated struct.
ElementPattern = int | tuple[tuple[int, "ElementPattern"], ...]


class Datatype(LocalHandle):
    """The positions and the element type of the bytes of one item of a buffer.

    Attributes:
        dtype: The elements of the packed bytes, which reductions combine.
        element_type: Equal for types whose elements have the same representation.
        is_dense: Consecutive items are consecutive bytes, so a buffer needs no packing.
    """

    is_dense = False

    def _initialize_null(self) -> None:
        self._identity = object()  # Shared by all references to one datatype.
        self.name = ""
        self._is_null = True
        self._set_elements(_UINT8, MIXED_KIND, 1)
        self._set_layout(EMPTY_LAYOUT, 0, 0)

    def _set_elements(self, dtype: np.dtype[Any], kind: str, alignment: int) -> None:
        self.dtype, self.kind, self._alignment = dtype, kind, alignment
        sizes = [dtype[name].itemsize for name in dtype.names or ()]
        self._pattern: ElementPattern = tuple(zip(sizes, sizes, strict=True)) or dtype.itemsize
        type_name = {"g": "longdouble", "G": "clongdouble"}.get(dtype.char, dtype.name)
        is_opaque = kind in (RAW_KIND, PAIR_KIND, MIXED_KIND)
        self.element_type = ELEMENT_TYPE_NAMES.index("byte" if is_opaque else type_name)
        self._set_native_code()

    def _set_layout(self, layout: Layout, lb: int, ub: int) -> Self:
        self.layout, self.size = layout, layout.byte_count
        self._packing: tuple[int, Packing] | None = None
        self.lb, self.ub, self.extent = lb, ub, ub - lb
        self.is_dense = layout.is_one_run and not layout.offsets[0] and self.size == self.extent
        self._set_native_code()
        return self

    def _set_native_code(self) -> None:
        """The fast paths read the size and the element type from it, and decline 0."""
        self._native = self.size << 8 | self.element_type if self.is_dense else 0

    def get_packing(self, count: int) -> Packing:
        """Return the packing of `count` > 0 items. Most programs use one count per datatype."""
        if self._packing is None or self._packing[0] != count:
            self._packing = count, Packing(self.layout.repeat(count, self.extent))
        return self._packing[1]

    def count_elements(self, byte_count: int) -> int | None:
        """Return the number of elements in `byte_count` packed bytes, or None if one is partial."""
        return _count_elements(self._pattern, byte_count)

    def __repr__(self) -> str:
        return self.name or f"a derived datatype with size={self.size} and extent={self.extent}"

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Datatype):
            return False
        return self._identity is other._identity if self and other else not (self or other)

    def __hash__(self) -> int:
        return hash(self._identity)

    def Get_name(self) -> str:
        return self.name

    def Set_name(self, name: str) -> None:
        self.name = name

    def Get_size(self) -> int:
        return self.size

    def Get_extent(self) -> tuple[int, int]:
        return self.lb, self.extent

    def Get_true_extent(self) -> tuple[int, int]:
        start, stop = self.layout.compute_bounds()
        return start, stop - start

    def Pack(self, inbuf: Any, outbuf: Any, position: int, comm: object) -> int:
        from tideover.rank.mpi.buffers import parse_buffer  # That module imports this one.

        items = parse_buffer([inbuf, self._count_items(inbuf), self])[0]
        _select_packed(parse_buffer([outbuf, BYTE], True)[0], position, len(items))[:] = items
        return position + len(items)

    def Unpack(self, inbuf: Any, position: int, outbuf: Any, comm: object) -> int:
        from tideover.rank.mpi.buffers import parse_buffer

        items = parse_buffer([outbuf, self._count_items(outbuf), self], True, False)[0]
        items[:] = _select_packed(parse_buffer([inbuf, BYTE])[0], position, len(items))
        unpack_view(items)
        return position + len(items)

    def _count_items(self, buffer: Any) -> int:
        from tideover.rank.mpi.buffers import parse_buffer

        return len(parse_buffer([buffer, BYTE])[0]) // self.extent if self.extent else 0

    def Pack_size(self, count: int, comm: object) -> int:
        return count * self.size

    true_lb = property(lambda self: self.layout.compute_bounds()[0])
    true_ub = property(lambda self: self.layout.compute_bounds()[1])
    true_extent = property(lambda self: self.Get_true_extent()[1])
    is_predefined = is_named = property(lambda self: self._predefined_name is not None)

    @property
    def typechar(self) -> str:
        is_basic = self.is_predefined and self.kind not in (PAIR_KIND, MIXED_KIND)
        return self.dtype.char if is_basic else "V"

    @property
    def typestr(self) -> str:
        return f"V{self.extent}" if self.typechar == "V" else self.dtype.str[1:]

    def tocode(self) -> str:
        if self.typechar == "V":
            raise ProgramError(f"Only a basic datatype has a type code, not {self!r}.")
        return self.typechar

    @classmethod
    def fromcode(cls, code: str) -> "Datatype":
        if code in ("c", "S1"):
            return DATATYPES_BY_NAME["CHAR"]
        dtype = np.dtype(code)
        if dtype.char not in DATATYPES_BY_TYPECHAR or not dtype.isnative:
            raise ProgramError(f"No basic datatype has code={code!r}.")
        return DATATYPES_BY_TYPECHAR[dtype.char]

    def Commit(self) -> Self:
        return self

    def Free(self) -> None:
        if self.is_predefined:
            raise ProgramError(f"The predefined datatype {self!r} cannot be freed.")
        self._is_null = True

    def free(self) -> None:
        if not self.is_predefined:
            self.Free()

    def Dup(self) -> "Datatype":
        return self._derive(self.layout, self.lb, self.ub)

    def Create_resized(self, lb: int, extent: int) -> "Datatype":
        return self._derive(self.layout, operator.index(lb), operator.index(lb + extent))

    Create_dup = Dup
    Resized = Create_resized

    def Create_contiguous(self, count: int) -> "Datatype":
        return self._repeat(count, self.extent)

    def Create_vector(self, count: int, blocklength: int, stride: int) -> "Datatype":
        return self.Create_hvector(count, blocklength, operator.index(stride) * self.extent)

    def Create_hvector(self, count: int, blocklength: int, stride: int) -> "Datatype":
        return self.Create_contiguous(blocklength)._repeat(count, stride)

    def Create_indexed(
        self, blocklengths: Sequence[int], displacements: Sequence[int]
    ) -> "Datatype":
        return self.Create_hindexed(blocklengths, np.array(displacements, np.int64) * self.extent)

    def Create_indexed_block(self, blocklength: int, displacements: Sequence[int]) -> "Datatype":
        return self.Create_indexed([blocklength] * len(displacements), displacements)

    def Create_hindexed_block(self, blocklength: int, displacements: Sequence[int]) -> "Datatype":
        return self.Create_hindexed([blocklength] * len(displacements), displacements)

    def Create_hindexed(
        self, blocklengths: Sequence[int], displacements: Sequence[int] | ByteOffsets
    ) -> "Datatype":
        lengths, starts = np.array(blocklengths, np.int64), np.array(displacements, np.int64)
        if lengths.shape != starts.shape or (lengths < 0).any():
            raise ProgramError(
                f"Expected one block length >= 0 per displacement, but got blocklengths={lengths} "
                f"and {len(starts)} displacements."
            )
        first_items = np.cumsum(lengths) - lengths
        origins = np.repeat(starts - first_items * self.extent, lengths)
        return self._translate(origins + np.arange(lengths.sum()) * self.extent)

    def Create_subarray(
        self,
        sizes: Sequence[int],
        subsizes: Sequence[int],
        starts: Sequence[int],
        order: int = ORDER_C,
    ) -> "Datatype":
        axes = list(zip(sizes, subsizes, starts, strict=False))
        if (
            not len(sizes) == len(subsizes) == len(starts) > 0
            or order not in (ORDER_C, ORDER_FORTRAN)
            or not all(0 <= start <= start + subsize <= size for size, subsize, start in axes)
        ):
            raise ProgramError(
                f"Create_subarray got sizes={sizes}, subsizes={subsizes}, starts={starts} and "
                f"order={order}, which is not a part of an array in ORDER_C or ORDER_FORTRAN."
            )
        layout, stride, offset = self.layout, self.extent, 0
        for size, subsize, start in reversed(axes) if order == ORDER_C else axes:
            layout = layout.repeat(operator.index(subsize), stride)
            offset += operator.index(start) * stride
            stride *= operator.index(size)
        return self._derive(layout.translate(np.array([offset])), 0, stride)

    @classmethod
    def Create_struct(
        cls,
        blocklengths: Sequence[int],
        displacements: Sequence[int],
        datatypes: Sequence["Datatype"],
    ) -> "Datatype":
        if not len(blocklengths) == len(displacements) == len(datatypes):
            raise ProgramError(
                f"Create_struct got {len(blocklengths)} blocklengths, {len(displacements)} "
                f"displacements and {len(datatypes)} datatypes, but needs equal numbers."
            )
        if datatypes and all(datatype == datatypes[0] for datatype in datatypes):
            # MPICH pads only a struct of different datatypes.
            return datatypes[0].Create_hindexed(blocklengths, displacements)
        fields = [
            datatype.Create_contiguous(count)._translate(np.array([displacement], np.int64))
            for count, displacement, datatype in zip(
                blocklengths, displacements, datatypes, strict=True
            )
            if count
        ] or [BYTE.Create_contiguous(0)]
        lb, ub = min(field.lb for field in fields), max(field.ub for field in fields)
        alignment = max(field._alignment for field in fields)
        layout = concatenate_layouts([field.layout for field in fields])
        struct = fields[0]._derive(layout, lb, lb + round_up(ub - lb, alignment))
        if len({(field.dtype, field.kind) for field in fields}) > 1:
            struct._set_elements(_UINT8, MIXED_KIND, alignment)
            struct._pattern = tuple((item.size, item._pattern) for item in fields if item.size) or 1
        return struct

    def _repeat(self, count: int, stride: int) -> "Datatype":
        count, stride = operator.index(count), operator.index(stride)
        if count < 0:
            raise ProgramError(f"A datatype needs counts >= 0, but got count={count}.")
        if not count or not (self.size or self.extent):
            return self._derive(EMPTY_LAYOUT, 0, 0)
        span = (count - 1) * stride
        layout = self.layout.repeat(count, stride)
        return self._derive(layout, self.lb + min(span, 0), self.ub + max(span, 0))

    def _translate(self, displacements: ByteOffsets) -> "Datatype":
        if not len(displacements):
            return self._derive(EMPTY_LAYOUT, 0, 0)
        lb, ub = self.lb + int(displacements.min()), self.ub + int(displacements.max())
        return self._derive(self.layout.translate(displacements), lb, ub)

    def _derive(self, layout: Layout, lb: int, ub: int) -> "Datatype":
        datatype = object.__new__(Datatype)
        vars(datatype).update(vars(self), name="", _predefined_name=None, _is_null=False)
        datatype._identity = object()
        record_setup_object(datatype)
        return datatype._set_layout(layout, lb, ub)

    def _save_value(self) -> dict[str, Any]:
        run_bytes, offsets, axes = self.layout
        type_codes = ",".join(self.dtype[field].char for field in self.dtype.names or ())
        return {
            "name": self.name,
            "is_null": self._is_null,
            "elements": (type_codes or self.dtype.char, self.kind, self._alignment),
            "layout": (run_bytes, offsets.astype("<i8").tobytes(), axes),
            "bounds": (self.lb, self.ub),
            **({"pattern": self._pattern} if self.kind == MIXED_KIND and self.size else {}),
        }

    def _load_value(self, state: dict[str, Any]) -> None:
        self.name, self._is_null = state["name"], state["is_null"]
        type_codes, kind, alignment = state["elements"]
        self._set_elements(np.dtype(type_codes), kind, alignment)
        self._pattern = state.get("pattern", self._pattern)
        run_bytes, offsets, axes = state["layout"]
        self._set_layout(Layout(run_bytes, np.frombuffer(offsets, "<i8"), axes), *state["bounds"])


add_unsupported_methods(Datatype, DATATYPE_ALTERNATIVES)


def _count_elements(pattern: ElementPattern, byte_count: int) -> int | None:
    if isinstance(pattern, int):
        return None if byte_count % pattern else byte_count // pattern
    item_count, remainder = divmod(byte_count, sum(size for size, _ in pattern))
    total = 0
    for size, field_pattern in pattern:
        count = _count_elements(field_pattern, item_count * size + min(size, remainder))
        if count is None:
            return None
        total, remainder = total + count, max(remainder - size, 0)
    return total


def _select_packed(view: memoryview, position: int, size: int) -> memoryview:
    if not 0 <= position <= len(view) - size:
        raise ProgramError(f"{size} bytes at {position=} exceed the {len(view)} packed bytes.")
    return view[position : position + size]


def _create_basic_datatype(name: str, typechar: str, kind: str | None = None) -> Datatype:
    datatype, dtype = Datatype(), np.dtype(typechar)
    datatype.name, datatype._is_null = f"MPI_{name}", False
    datatype._set_elements(dtype, kind or dtype.kind, dtype.alignment)
    return datatype._set_layout(create_run(dtype.itemsize), 0, dtype.itemsize).predefine(name)


def _create_pair_datatype(name: str, typechar: str) -> Datatype:
    """Return the C struct of a value and an int, for MAXLOC and MINLOC."""
    types = [DATATYPES_BY_TYPECHAR[typechar], DATATYPES_BY_TYPECHAR["i"]]
    datatype = Datatype.Create_struct([1, 1], [0, round_up(types[0].size, types[1].size)], types)
    datatype.name = f"MPI_{name}"
    datatype._set_elements(np.dtype(f"{typechar},i"), PAIR_KIND, datatype._alignment)
    return datatype.predefine(name)


# The first name of each NumPy type character is the one inferred from a buffer.
_NAMES_BY_TYPECHAR = {
    "?": "C_BOOL BOOL CXX_BOOL",
    "b": "SIGNED_CHAR CHAR INT8_T SINT8_T INTEGER1 CHARACTER",
    "h": "SHORT SIGNED_SHORT INT16_T SINT16_T INTEGER2",
    "i": "INT SIGNED_INT INT32_T SINT32_T INTEGER INTEGER4 F_INT LOGICAL",
    "l": "LONG SIGNED_LONG INT64_T SINT64_T INTEGER8 AINT OFFSET COUNT",
    "q": "LONG_LONG SIGNED_LONG_LONG",
    "B": "UNSIGNED_CHAR UINT8_T",
    "H": "UNSIGNED_SHORT UINT16_T",
    "I": "UNSIGNED UNSIGNED_INT UINT32_T",
    "L": "UNSIGNED_LONG UINT64_T",
    "Q": "UNSIGNED_LONG_LONG",
    "e": "FLOAT16_T REAL2",
    "f": "FLOAT FLOAT32_T REAL REAL4 F_FLOAT",
    "d": "DOUBLE FLOAT64_T DOUBLE_PRECISION REAL8 F_DOUBLE",
    "g": "LONG_DOUBLE",
    "F": "C_FLOAT_COMPLEX C_COMPLEX COMPLEX F_COMPLEX F_FLOAT_COMPLEX COMPLEX8 CXX_FLOAT_COMPLEX",
    "D": "C_DOUBLE_COMPLEX DOUBLE_COMPLEX F_DOUBLE_COMPLEX COMPLEX16 CXX_DOUBLE_COMPLEX",
    "G": "C_LONG_DOUBLE_COMPLEX CXX_LONG_DOUBLE_COMPLEX",
}
_PAIR_NAMES_BY_TYPECHAR = {
    "h": "SHORT_INT",
    "i": "INT_INT",
    "l": "LONG_INT",
    "f": "FLOAT_INT",
    "d": "DOUBLE_INT",
    "g": "LONG_DOUBLE_INT",
}
BYTE = _create_basic_datatype("BYTE", "B", RAW_KIND)
DATATYPE_NULL = Datatype().predefine("DATATYPE_NULL")
DATATYPE_NULL.name = "MPI_DATATYPE_NULL"
DATATYPES_BY_NAME = {"BYTE": BYTE, "DATATYPE_NULL": DATATYPE_NULL}
DATATYPES_BY_NAME["PACKED"] = _create_basic_datatype("PACKED", "B", RAW_KIND)
DATATYPES_BY_NAME |= {
    name: _create_basic_datatype(name, typechar)
    for typechar, names in _NAMES_BY_TYPECHAR.items()
    for name in names.split()
}
DATATYPES_BY_TYPECHAR = {
    typechar: DATATYPES_BY_NAME[names.split()[0]] for typechar, names in _NAMES_BY_TYPECHAR.items()
}
DATATYPES_BY_NAME |= {
    name: _create_pair_datatype(name, typechar)
    for typechar, name in _PAIR_NAMES_BY_TYPECHAR.items()
}
DATATYPES_BY_NAME["TWOINT"] = DATATYPES_BY_NAME["INT_INT"]
