"""The constructors of derived datatypes."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from tideover.mpi.calls import Callback
from tideover.mpi.interface.abi import HANDLES, UNDEFINED, ErrorClass
from tideover.mpi.objects import attributes
from tideover.mpi.objects.context import (
    Context,
    MpiError,
    check_argument,
    pack_integers,
    register_handler,
)
from tideover.mpi.objects.datatypes import add_datatype, remove_datatype
from tideover.mpi.objects.tables import Datatype
from tideover.mpi.objects.type_maps import (
    Block,
    Contents,
    Pairs,
    TypeMap,
    create_map,
    get_predefined_maps,
    resize_map,
)

Integers = Sequence[int]
# The largest decimal precision and exponent range of each of gfortran's kinds.
_F90_KINDS = {
    "INTEGER": ((0, 2, "INTEGER1"), (0, 4, "INTEGER2"), (0, 9, "INTEGER4"), (0, 18, "INTEGER8")),
    "REAL": ((6, 37, "REAL"), (15, 307, "DOUBLE_PRECISION")),
    "COMPLEX": ((6, 37, "COMPLEX"), (15, 307, "DOUBLE_COMPLEX")),
}


def _create_map(context: Context, blocks: Sequence[Block], axes: Pairs = ()) -> TypeMap:
    for count, _ in axes:
        check_argument(count >= 0, f"The count {count} is negative.", ErrorClass.COUNT)
    for _, length, _ in blocks:
        error_class = ErrorClass.ARG if context.is_open_mpi else ErrorClass.COUNT
        check_argument(length >= 0, f"The block length {length} is negative.", error_class)
    return create_map(blocks, axes, context.call.name, context.is_open_mpi)


def _copy_map(datatype: Datatype) -> TypeMap:
    return create_map([(0, 1, datatype.type_map)], constructor="Type_dup")


def _add_derived(
    context: Context,
    type_map: TypeMap,
    combiner: str,
    old_type: Datatype | None,
    counts: Integers,
    addresses: Integers = (),
    outer_integers: tuple[Integers, Integers] = ((), ()),
) -> int:
    """In a large-count form, `counts` and `addresses` are the large counts of the contents.

    `outer_integers` are the integers that precede and follow them.
    """
    leading, trailing = outer_integers
    if context.call.name.endswith("_c"):
        contents = Contents(combiner, (*leading, *trailing), (), (*counts, *addresses))
    else:
        contents = Contents(combiner, (*leading, *counts, *trailing), tuple(addresses))
    if old_type and not (type_map.children and type_map.children[0] is old_type.type_map):
        contents = replace(contents, old_type=old_type.type_map)
    return add_datatype(context, replace(type_map, contents=contents), is_pooled=True)


def _is_in_bytes(context: Context) -> bool:
    return "_h" in context.call.name


@register_handler("Type_contiguous", is_cached=True)
def create_contiguous(context: Context, count: int, old_type: Datatype) -> int:
    item = old_type.type_map
    type_map = _create_map(context, [(0, 1, item)], ((count, item.extent),))
    return _add_derived(context, type_map, "CONTIGUOUS", old_type, [count])


@register_handler("Type_vector", "Type_create_hvector", "Type_hvector", is_cached=True)
def create_vector(
    context: Context, count: int, length: int, stride: int, old_type: Datatype
) -> int:
    item = old_type.type_map
    byte_stride = stride if _is_in_bytes(context) else stride * item.extent
    type_map = _create_map(context, [(0, length, item)], ((count, byte_stride),))
    if _is_in_bytes(context):
        return _add_derived(context, type_map, "HVECTOR", old_type, [count, length], [stride])
    return _add_derived(context, type_map, "VECTOR", old_type, [count, length, stride])


def _add_indexed(
    context: Context,
    combiner: str,
    counts: Integers,
    lengths: Integers,
    displacements: Integers,
    old_type: Datatype,
) -> int:
    item = old_type.type_map
    unit = 1 if _is_in_bytes(context) else item.extent
    rows = zip(displacements, lengths, strict=True)
    type_map = _create_map(context, [(unit * offset, length, item) for offset, length in rows])
    if _is_in_bytes(context):
        return _add_derived(context, type_map, f"H{combiner}", old_type, counts, displacements)
    return _add_derived(context, type_map, combiner, old_type, [*counts, *displacements])


@register_handler("Type_indexed", "Type_create_hindexed", "Type_hindexed", is_cached=True)
def create_indexed(
    context: Context, count: int, lengths: Integers, displacements: Integers, old_type: Datatype
) -> int:
    return _add_indexed(context, "INDEXED", [count, *lengths], lengths, displacements, old_type)


@register_handler("Type_create_indexed_block", "Type_create_hindexed_block", is_cached=True)
def create_indexed_block(
    context: Context, count: int, length: int, displacements: Integers, old_type: Datatype
) -> int:
    lengths = [length] * count
    return _add_indexed(context, "INDEXED_BLOCK", [count, length], lengths, displacements, old_type)


@register_handler("Type_create_struct", "Type_struct", is_cached=True)
def create_struct(
    context: Context,
    count: int,
    lengths: Integers,
    displacements: Integers,
    old_types: Sequence[Datatype],
) -> int:
    blocks = list(zip(displacements, lengths, (item.type_map for item in old_types), strict=True))
    type_map = _create_map(context, blocks)
    markers = HANDLES["LB"], HANDLES["UB"]
    marked = {item.handle: offset for offset, _, item in blocks if item.handle in markers}
    if marked and not context.is_open_mpi:  # MPICH resizes the struct of the other fields.
        fields = _create_map(context, [item for item in blocks if item[2].handle not in markers])
        bounds = marked.get(markers[0], fields.bounds[0]), marked.get(markers[1], fields.bounds[1])
        type_map = replace(type_map, bounds=bounds, true_bounds=fields.true_bounds)
    return _add_derived(context, type_map, "STRUCT", None, [count, *lengths], displacements)


@register_handler("Type_create_resized", is_cached=True)
def create_resized(context: Context, old_type: Datatype, lower_bound: int, extent: int) -> int:
    type_map = resize_map(_copy_map(old_type), lower_bound, extent)
    return _add_derived(context, type_map, "RESIZED", old_type, [], [lower_bound, extent])


@register_handler("Type_dup")
def duplicate_datatype(context: Context, original: Datatype) -> int | Callback:
    handle = attributes.get_duplicate_handle(context)
    if handle is None:
        type_map = replace(_copy_map(original), contents=Contents("DUP"))
        handle = add_datatype(context, type_map, original.is_committed)
    duplicate = context.tables.datatypes[handle]
    try:
        return attributes.copy_attributes(context, original, duplicate) or handle
    except MpiError:
        remove_datatype(context, duplicate)
        context.call.write_output(1, pack_integers([HANDLES["DATATYPE_NULL"]]))
        raise


def _list_axes(context: Context, dimension_count: int, order: int) -> range:
    """Return the indices of an array's dimensions, innermost first."""
    check_argument(dimension_count > 0, "The array has no dimension.", ErrorClass.DIMS)
    orders = context.integers["ORDER_C"], context.integers["ORDER_FORTRAN"]
    check_argument(order in orders, f"{order=} is neither MPI_ORDER_C nor MPI_ORDER_FORTRAN.")
    return range(dimension_count)[:: -1 if order == orders[0] else 1]


@register_handler("Type_create_subarray", is_cached=True)
def create_subarray(
    context: Context,
    dimension_count: int,
    sizes: Integers,
    subsizes: Integers,
    starts: Integers,
    order: int,
    old_type: Datatype,
) -> int:
    offset, stride = 0, old_type.type_map.extent
    axes: Pairs = ()
    for axis in _list_axes(context, dimension_count, order):
        size, subsize, start = sizes[axis], subsizes[axis], starts[axis]
        is_valid = size > 0 and subsize >= 0 and 0 <= start <= size - subsize
        check_argument(is_valid, f"Dimension {axis} has {size=}, {subsize=} and {start=}.")
        offset, axes, stride = offset + start * stride, ((subsize, stride), *axes), stride * size
    type_map = resize_map(create_map([(offset, 1, old_type.type_map)], axes), 0, stride)
    counts, outer_integers = [*sizes, *subsizes, *starts], ([dimension_count], [order])
    return _add_derived(context, type_map, "SUBARRAY", old_type, counts, (), outer_integers)


def _get_block_length(
    context: Context, size: int, distribution: int, argument: int, process_count: int
) -> int:
    """Every distribution is cyclic, with blocks of this length."""
    integers = context.integers
    default_length = -(-size // process_count)
    if distribution == integers["DISTRIBUTE_NONE"]:
        check_argument(process_count == 1, "MPI_DISTRIBUTE_NONE needs a psize of 1.")
        return size
    is_cyclic = distribution == integers["DISTRIBUTE_CYCLIC"]
    is_known = is_cyclic or distribution == integers["DISTRIBUTE_BLOCK"]
    check_argument(is_known, f"The distribution {distribution} is unknown.")
    minimum = 1 if is_cyclic else default_length
    if argument == integers["DISTRIBUTE_DFLT_DARG"]:
        return minimum
    check_argument(argument >= minimum, f"The darg {argument} is below {minimum}.")
    return argument


@register_handler("Type_create_darray", is_cached=True)
def create_distributed_array(
    context: Context,
    rank_count: int,
    rank: int,
    dimension_count: int,
    sizes: Integers,
    distributions: Integers,
    arguments: Integers,
    grid: Integers,
    order: int,
    old_type: Datatype,
) -> int:
    is_valid = min((*sizes, *grid), default=1) > 0 and 0 <= rank < rank_count == math.prod(grid)
    message = (
        f"gsizes={list(sizes)} and psizes={list(grid)} do not fit rank {rank} of {rank_count}."
    )
    check_argument(is_valid, message)
    type_map = old_type.type_map
    for axis in _list_axes(context, dimension_count, order):
        size, unit = sizes[axis], type_map.extent
        length = _get_block_length(context, size, distributions[axis], arguments[axis], grid[axis])
        start, period = (
            rank // math.prod(grid[axis + 1 :]) % grid[axis] * length,
            grid[axis] * length,
        )
        whole_count = max((size - start - length) // period + 1, 0)
        whole_blocks = create_map([(0, length, type_map)], ((whole_count, period * unit),))
        rest_start = start + whole_count * period
        rest = rest_start * unit, max(size - rest_start, 0), type_map
        is_cyclic = distributions[axis] == context.integers["DISTRIBUTE_CYCLIC"]
        is_struct = is_cyclic and rest[1] and not context.is_open_mpi  # As MPICH builds it.
        joined = create_map(
            [(start * unit, 1, whole_blocks), rest], (), "struct" if is_struct else ""
        )
        type_map = resize_map(joined, 0, size * unit)
    outer = [rank_count, rank, dimension_count], [*distributions, *arguments, *grid, order]
    return _add_derived(context, type_map, "DARRAY", old_type, sizes, (), outer)


@register_handler(
    "Type_create_f90_integer", "Type_create_f90_real", "Type_create_f90_complex", is_cached=True
)
def create_f90_type(context: Context, *limits: int) -> int:
    """`limits` are the precision, except for an integer, and the exponent range."""
    type_class = context.call.name.rpartition("_")[2].upper()
    contents = Contents(f"F90_{type_class}", limits)
    for datatype in context.tables.datatypes.values():
        if datatype.is_permanent and datatype.type_map.contents == contents:
            return datatype.handle
    precision, exponent_range = (UNDEFINED, *limits)[-2:]
    names = [
        name
        for max_precision, max_range, name in _F90_KINDS[type_class]
        if precision <= max_precision and exponent_range <= max_range
    ]
    is_valid = names and limits != (UNDEFINED,) * len(limits)
    check_argument(is_valid, f"No supported kind has {precision=} and {exponent_range=}.")
    handle = add_datatype(context, get_predefined_maps()[HANDLES[names[0]]], is_committed=True)
    datatype = context.tables.datatypes[handle]
    datatype.type_map = replace(datatype.type_map, contents=contents, handle=handle)
    datatype.is_permanent = True
    return handle


@register_handler("Create_section_type", is_cached=True)
def create_section_type(
    context: Context, length: int, axes: Integers, item_size: int, count: int, old_type: Datatype
) -> int:
    """Describe `count` items of `old_type` in a Fortran array section.

    `axes` has a length and a stride in bytes for each dimension, innermost first.
    """
    item = old_type.type_map
    count_per_element, remainder = divmod(item_size, item.extent or item_size + 1)
    message = f"The datatype's extent {item.extent} does not divide the section's item size."
    check_argument(not remainder, message, ErrorClass.TYPE)
    levels = [(count_per_element, item.extent), *zip(axes[::2], axes[1::2], strict=True)]
    capacity = math.prod(level_count for level_count, _ in levels)
    message = f"The count {count} is not in 0 to {capacity}, the size of the section."
    check_argument(0 <= count <= capacity, message, ErrorClass.COUNT)
    blocks, offset = [], 0
    for index, (_, stride) in reversed(list(enumerate(levels))):
        inner_axes = tuple(reversed(levels[:index]))
        whole_count, count = divmod(count, math.prod(size for size, _ in inner_axes))
        blocks.append((offset, 1, create_map([(0, 1, item)], ((whole_count, stride), *inner_axes))))
        offset += whole_count * stride
    return add_datatype(context, create_map(blocks), is_committed=True, is_pooled=True)
