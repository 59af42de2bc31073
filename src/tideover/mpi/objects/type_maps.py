"""The type map of a datatype: where its values are, and its size and bounds.

Every constructor reduces to one form, which is a list of blocks that is repeated along axes.
"""

import functools
import math
from collections.abc import Iterable, Sequence

from msgspec import Struct
from msgspec.structs import replace

from tideover.mpi.calls import DatatypeDescriptor, Element
from tideover.mpi.interface.abi import HANDLES

Pairs = tuple[tuple[int, int], ...]
_Series = tuple[tuple[int, int, int, int], ...]  # The offset and size of runs, a count, a stride.
_Layout = tuple[_Series, Pairs]  # With the axes of `DatatypeDescriptor`.

# The predefined types without gaps: the element, the size and the alignment of each list.
_BASIC_TYPES = (
    (Element.INT8, 1, 1, "CHAR SIGNED_CHAR INT8_T INTEGER1 CHARACTER"),
    (Element.INT16, 2, 2, "SHORT INT16_T INTEGER2 LOGICAL2"),
    (Element.INT32, 4, 4, "INT INT32_T INTEGER INTEGER4 WCHAR"),
    (Element.INT64, 8, 8, "LONG LONG_LONG_INT INT64_T INTEGER8 AINT OFFSET COUNT LOGICAL8"),
    (Element.UINT8, 1, 1, "UNSIGNED_CHAR UINT8_T"),
    (Element.UINT16, 2, 2, "UNSIGNED_SHORT UINT16_T"),
    (Element.UINT32, 4, 4, "UNSIGNED UINT32_T"),
    (Element.UINT64, 8, 8, "UNSIGNED_LONG UNSIGNED_LONG_LONG UINT64_T"),
    (Element.FLOAT32, 4, 4, "FLOAT REAL REAL4"),
    (Element.FLOAT64, 8, 8, "DOUBLE DOUBLE_PRECISION REAL8"),
    (Element.LONG_DOUBLE, 16, 16, "LONG_DOUBLE"),
    (Element.COMPLEX64, 8, 4, "COMPLEX COMPLEX8 C_FLOAT_COMPLEX CXX_FLOAT_COMPLEX"),
    (Element.COMPLEX128, 16, 8, "DOUBLE_COMPLEX COMPLEX16 C_DOUBLE_COMPLEX CXX_DOUBLE_COMPLEX"),
    (Element.LONG_DOUBLE_COMPLEX, 32, 16, "C_LONG_DOUBLE_COMPLEX CXX_LONG_DOUBLE_COMPLEX"),
    (Element.BYTE, 1, 1, "BYTE"),
    (Element.BOOL, 1, 1, "C_BOOL CXX_BOOL LOGICAL1"),
    (Element.LOGICAL, 4, 4, "LOGICAL LOGICAL4"),
    (Element.NONE, 0, 1, "LB UB"),
    (Element.NONE, 1, 1, "PACKED"),
    (Element.NONE, 2, 2, "REAL2 C_FLOAT16 BFLOAT16"),
    (Element.NONE, 4, 2, "COMPLEX4"),
    (Element.NONE, 16, 16, "REAL16 INTEGER16 LOGICAL16"),
    (Element.NONE, 32, 16, "COMPLEX32"),
)
# The element, and the types of the value and of the index.
PAIR_TYPES = {
    "SHORT_INT": (Element.SHORT_INT, "SHORT", "INT"),
    "2INT": (Element.INT_INT, "INT", "INT"),
    "LONG_INT": (Element.LONG_INT, "LONG", "INT"),
    "FLOAT_INT": (Element.FLOAT_INT, "FLOAT", "INT"),
    "DOUBLE_INT": (Element.DOUBLE_INT, "DOUBLE", "INT"),
    "LONG_DOUBLE_INT": (Element.LONG_DOUBLE_INT, "LONG_DOUBLE", "INT"),
    "2INTEGER": (Element.INT_INT, "INTEGER", "INTEGER"),
    "2REAL": (Element.FLOAT_FLOAT, "REAL", "REAL"),
    "2DOUBLE_PRECISION": (Element.DOUBLE_DOUBLE, "DOUBLE_PRECISION", "DOUBLE_PRECISION"),
    "2COMPLEX": (Element.NONE, "COMPLEX", "COMPLEX"),
    "2DOUBLE_COMPLEX": (Element.NONE, "DOUBLE_COMPLEX", "DOUBLE_COMPLEX"),
}


class Contents(Struct, frozen=True, omit_defaults=True):
    """The arguments of a constructor, as MPI_Type_get_contents returns them.

    Attributes:
        combiner: The name after "MPI_COMBINER_".
        old_type: That of a constructor which does not have it in the type map's `children`.
    """

    combiner: str = "NAMED"
    integers: tuple[int, ...] = ()
    addresses: tuple[int, ...] = ()
    large_counts: tuple[int, ...] = ()
    old_type: "TypeMap | None" = None


class TypeMap(Struct, frozen=True, omit_defaults=True):
    """Attributes:
    bounds: The lower and the upper bound, in bytes. `true_bounds` are those of the data.
    explicit_bounds: Whether the program has set each. Open MPI then keeps it in derived types.
    blocks: A displacement in bytes, a length and an index in `children` for each.
    axes: A count and a stride in bytes for each, outermost first.
    value_count: The number of basic values, of which a pair type has two.
    handle: That of a predefined type, or 0.
    depth: The number of levels of `children`.
    """

    size: int
    bounds: tuple[int, int]
    true_bounds: tuple[int, int]
    alignment: int
    element: Element
    value_count: int
    explicit_bounds: tuple[bool, bool] = (False, False)
    children: tuple["TypeMap", ...] = ()
    blocks: tuple[tuple[int, int, int], ...] = ()
    axes: Pairs = ()
    contents: Contents | None = None
    handle: int = 0
    depth: int = 0

    @property
    def extent(self) -> int:
        return self.bounds[1] - self.bounds[0]


Block = tuple[int, int, TypeMap]  # A displacement in bytes, a length and the type of the items.


@functools.cache
def get_predefined_maps() -> dict[int, TypeMap]:
    """Return the type map of each predefined datatype by its handle."""
    maps = {
        name: TypeMap(size, (0, size), (0, size), alignment, element, int(size > 0))
        for element, size, alignment, names in _BASIC_TYPES
        for name in names.split()
    }
    maps["LB"] = replace(maps["LB"], explicit_bounds=(True, False))
    maps["UB"] = replace(maps["UB"], explicit_bounds=(False, True))
    for name, (element, value_name, index_name) in PAIR_TYPES.items():
        value, index = maps[value_name], maps[index_name]
        blocks = [(0, 1, value), (max(value.size, index.alignment), 1, index)]
        maps[name] = replace(create_map(blocks, constructor="struct"), element=element)
    return {HANDLES[name]: replace(item, handle=HANDLES[name]) for name, item in maps.items()}


def _repeat_bounds(
    bounds: tuple[int, int], offset: int, count: int, stride: int
) -> tuple[int, int]:
    span = (count - 1) * stride
    return bounds[0] + offset + min(span, 0), bounds[1] + offset + max(span, 0)


def _join_bounds(all_bounds: Sequence[tuple[int, int]]) -> tuple[int, int]:
    lower_bounds, upper_bounds = zip(*all_bounds or [(0, 0)], strict=True)
    return min(lower_bounds), max(upper_bounds)


def _pad_bounds(bounds: tuple[int, int], alignment: int) -> tuple[int, int]:
    return bounds[0], bounds[1] + (bounds[0] - bounds[1]) % alignment


def _compute_block_bounds(blocks: Sequence[Block], axes: Pairs, field: str) -> tuple[int, int]:
    """Return the "bounds" or the "true_bounds". A block of length 0 ends one item early."""
    all_bounds = []
    for offset, length, item in blocks:
        (lower, upper), span = getattr(item, field), (length - 1) * item.extent
        spans = (0, span) if item.extent > 0 else (span, 0)
        all_bounds.append((lower + offset + spans[0], upper + offset + spans[1]))
    bounds = _join_bounds(all_bounds)
    for count, stride in axes if blocks else ():
        bounds = _repeat_bounds(bounds, 0, count, stride)
    return bounds


def _compute_open_mpi_bounds(blocks: Sequence[Block], axes: Pairs) -> tuple[int, int]:
    """An explicit bound hides the others. Without one, every block is followed by padding."""
    bounds: tuple[int, int] | None = None
    has_lower = has_upper = False
    alignment = 1
    for offset, length, item in blocks:
        lower, upper = _repeat_bounds(item.bounds, offset, length, item.extent)
        is_lower, is_upper = item.explicit_bounds
        if bounds is not None:
            lower = min((not has_lower, bounds[0]), (not is_lower, lower))[1]
            upper = max((has_upper, bounds[1]), (is_upper, upper))[1]
        has_lower, has_upper = has_lower or is_lower, has_upper or is_upper
        alignment = 1 if has_upper else max(alignment, item.alignment)
        bounds = _pad_bounds((lower, upper), alignment)
    bounds = bounds or (0, 0)
    for count, stride in axes:
        bounds = _pad_bounds(_repeat_bounds(bounds, 0, count, stride), alignment)
    return bounds


def create_map(
    blocks: Sequence[Block], axes: Pairs = (), constructor: str = "", is_open_mpi: bool = False
) -> TypeMap:
    """The bounds are those that MPICH computes, or Open MPI if `is_open_mpi`.

    Which empty blocks extend them depends on `constructor`, the name of the routine.
    """
    children = {id(item): item for _, _, item in blocks}
    indices = {key: index for index, key in enumerate(children)}
    repeat_count = math.prod(count for count, _ in axes)
    used = [block for block in blocks if block[1] and repeat_count]
    data = [block for block in used if block[2].size]
    alignment = max((item.alignment for _, _, item in used), default=1)
    has_one_length = "vector" in constructor or "_block" in constructor
    # MPICH treats a struct of one type as hindexed.
    is_struct = "struct" in constructor and (is_open_mpi or len(children) > 1)
    if is_open_mpi:
        bounded = used if is_struct or has_one_length else data
        bounds = _compute_open_mpi_bounds(bounded, axes) if bounded else (0, 0)
        true_bounds = _compute_block_bounds(data, axes, "true_bounds")
    else:
        bounded = used if is_struct or constructor == "Type_dup" else data
        if has_one_length and repeat_count:
            bounded = [block for block in blocks if block[2].size]
        bounds = _compute_block_bounds(bounded, axes, "bounds")
        bounds = _pad_bounds(bounds, alignment if is_struct else 1)
        true_bounds = _compute_block_bounds(bounded, axes, "true_bounds")
    elements = {item.element for _, _, item in data or blocks}
    return TypeMap(
        size=repeat_count * sum(length * item.size for _, length, item in data),
        bounds=bounds,
        true_bounds=true_bounds,
        alignment=alignment,
        element=elements.pop() if len(elements) == 1 else Element.NONE,
        value_count=repeat_count * sum(length * item.value_count for _, length, item in data),
        explicit_bounds=(
            any(item.explicit_bounds[0] for _, _, item in used),
            any(item.explicit_bounds[1] for _, _, item in used),
        ),
        children=tuple(children.values()),
        blocks=tuple((offset, length, indices[id(item)]) for offset, length, item in blocks),
        axes=axes,
        depth=1 + max((item.depth for item in children.values()), default=0),
    )


def resize_map(type_map: TypeMap, lower_bound: int, extent: int) -> TypeMap:
    bounds = lower_bound, lower_bound + extent
    return replace(type_map, bounds=bounds, explicit_bounds=(True, True))


def count_values(type_map: TypeMap, byte_count: int) -> int | None:
    """Return the basic values in a message of `byte_count` bytes, or None if it splits one."""
    return _convert_prefix(type_map, byte_count, "size", "value_count")


def count_bytes(type_map: TypeMap, value_count: int) -> int:
    """Return the size of a message of `value_count` basic values."""
    return _convert_prefix(type_map, value_count, "value_count", "size") or 0


def _convert_prefix(type_map: TypeMap, length: int, unit: str, result_unit: str) -> int | None:
    """The units are the names of attributes of a type map."""
    if not type_map.size:
        return None if length else 0
    repeat_count = math.prod(count for count, _ in type_map.axes)
    whole_count, length = divmod(length, getattr(type_map, unit) // repeat_count)
    result: int = whole_count * getattr(type_map, result_unit) // repeat_count
    for _, block_length, index in type_map.blocks if length else ():
        child = type_map.children[index]
        if length < block_length * getattr(child, unit):
            rest = _convert_prefix(child, length, unit, result_unit)
            return None if rest is None else result + rest
        length -= block_length * getattr(child, unit)
        result += block_length * getattr(child, result_unit)
    return None if length else result


def describe_map(type_map: TypeMap) -> DatatypeDescriptor:
    series, axes = _compute_layout(type_map)
    runs = tuple([item[:2] for item in series])
    repeats = tuple([(index, *item[2:]) for index, item in enumerate(series) if item[2] > 1])
    return DatatypeDescriptor(type_map.extent, runs, axes, type_map.element, repeats)


def list_runs(type_map: TypeMap) -> Pairs:
    """Return the offset and the size of each contiguous part, in the order of a message."""
    runs = (
        (0, (((offset + index * stride, size, 1, 0),), ()))
        for offset, size, count, stride in _concatenate_layouts([(0, _compute_layout(type_map))])
        for index in range(count)
    )
    return tuple([item[:2] for item in _concatenate_layouts(runs)])


def _compute_layout(type_map: TypeMap) -> _Layout:
    if not type_map.size:
        return (), ()
    if not type_map.blocks:
        return ((0, type_map.size, 1, 0),), ()
    child_layouts = [_compute_layout(child) for child in type_map.children]
    extents = [child.extent for child in type_map.children]
    parts = [
        (offset, _repeat_layout(child_layouts[index], length, extents[index]))
        for offset, length, index in type_map.blocks
        if length and child_layouts[index][0]
    ]
    layout: _Layout
    if len(parts) == 1:
        offset, (series, axes) = parts[0]
        layout = tuple([(offset + item[0], *item[1:]) for item in series]), axes
    else:
        layout = _concatenate_layouts(parts), ()
    for count, stride in reversed(type_map.axes):
        layout = _repeat_layout(layout, count, stride)
    return layout


def _repeat_layout(layout: _Layout, count: int, stride: int) -> _Layout:
    series, axes = layout
    if count == 1:
        return layout
    if not axes and len(series) == 1 and series[0][1:3] == (stride, 1):
        return ((series[0][0], count * stride, 1, 0),), ()
    return series, ((count, stride), *axes)


def _concatenate_layouts(parts: Iterable[tuple[int, _Layout]]) -> _Series:
    """The last axis of a single run is not expanded, so a tile costs a step for each level."""
    joined: list[tuple[int, int, int, int]] = []
    end = None  # That of the last run, unless it is repeated.
    for offset, (series, axes) in parts:
        if axes and axes[-1][1] and len(series) == 1 and series[0][2] == 1:
            series, axes = ((*series[0][:2], *axes[-1]),), axes[:-1]
        origins = [offset]
        for count, stride in axes:
            origins = [origin + index * stride for origin in origins for index in range(count)]
        for origin in origins:
            for start, size, count, stride in series:
                if origin + start == end and count == 1:
                    joined[-1] = joined[-1][0], joined[-1][1] + size, 1, 0
                else:
                    joined.append((origin + start, size, count, stride))
                end = origin + start + size if count == 1 else None
    return tuple(joined)
