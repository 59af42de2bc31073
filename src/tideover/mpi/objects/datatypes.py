"""The lifetime of datatypes, their queries, and the element counts of a status."""

from collections.abc import Sequence

from tideover.mpi.calls import Callback
from tideover.mpi.interface.abi import HANDLES, UNDEFINED, ErrorClass
from tideover.mpi.objects import attributes
from tideover.mpi.objects.context import Context, check_argument, register_handler
from tideover.mpi.objects.tables import Communicator, Datatype
from tideover.mpi.objects.type_maps import (
    PAIR_TYPES,
    Contents,
    TypeMap,
    count_bytes,
    count_values,
)

Status = Sequence[int]  # The five integers of MPICH's MPI_Status.
_MAX_DEPTH = 100  # The saved form and the layout of a type map are recursive.
# By the name after "MPI_TYPECLASS_": the types that MPI_Type_match_size gives, by their sizes.
_MATCHING_TYPES = {
    "INTEGER": {size: f"INTEGER{size}" for size in (1, 2, 4, 8)},
    "REAL": {size: f"REAL{size}" for size in (4, 8, 16)},
    "COMPLEX": {size: f"COMPLEX{size}" for size in (8, 16, 32)},
}


def add_datatype(
    context: Context, type_map: TypeMap, is_committed: bool = False, *, is_pooled: bool = False
) -> int:
    is_valid = all(
        abs(value) < 2**63 for value in (type_map.size, type_map.extent, *type_map.bounds)
    )
    check_argument(is_valid, "The datatype's size or bounds exceed 64 bits.")
    message = f"The datatype nests over {_MAX_DEPTH} levels."
    check_argument(type_map.depth <= _MAX_DEPTH, message, ErrorClass.TYPE)
    if is_pooled:
        return context.add_pooled_object("type", Datatype(0, type_map, is_committed))
    handle, context.is_repeatable = context.tables.allocate_handle("type"), False
    context.tables.datatypes[handle] = Datatype(handle, type_map, is_committed)
    return handle


def remove_datatype(context: Context, datatype: Datatype) -> None:
    attributes.discard_attributes(context, datatype)
    context.pool.free_object(context.call, "type", datatype.handle)


@register_handler("Type_commit")
def commit_datatype(context: Context, datatype: Datatype) -> None:
    datatype.is_committed = True
    context.call.update_state(datatype.handle)


@register_handler("Type_free")
def free_datatype(context: Context, datatype: Datatype) -> int | Callback:
    check_argument(not datatype.is_permanent, "A predefined type cannot be freed.", ErrorClass.TYPE)
    if callback := attributes.delete_attributes(context, datatype):
        return callback
    remove_datatype(context, datatype)
    return HANDLES["DATATYPE_NULL"]


@register_handler("Type_size", "Type_size_x", is_cached=True)
def get_size(context: Context, datatype: Datatype) -> int:
    return datatype.type_map.size


@register_handler("Type_get_extent", "Type_get_extent_x", is_cached=True)
def get_extent(context: Context, datatype: Datatype) -> tuple[int, int]:
    return datatype.type_map.bounds[0], datatype.type_map.extent


@register_handler("Type_get_true_extent", "Type_get_true_extent_x", is_cached=True)
def get_true_extent(context: Context, datatype: Datatype) -> tuple[int, int]:
    lower_bound, upper_bound = datatype.type_map.true_bounds
    return lower_bound, upper_bound - lower_bound


@register_handler("Type_extent", "Type_lb", "Type_ub", is_cached=True)
def get_bound(context: Context, datatype: Datatype) -> int:
    lower_bound, upper_bound = datatype.type_map.bounds
    values = {"Type_lb": lower_bound, "Type_ub": upper_bound}
    return values.get(context.call.name, upper_bound - lower_bound)


@register_handler("Pack_size")
def get_packed_size(
    context: Context, count: int, datatype: Datatype, communicator: Communicator
) -> int:
    check_argument(count >= 0, f"The count {count} is negative.", ErrorClass.COUNT)
    return count * datatype.type_map.size


def _list_contents(type_map: TypeMap) -> tuple[Contents, list[TypeMap]]:
    contents = type_map.contents or Contents()
    if contents.combiner == "STRUCT" and contents.old_type is None:
        return contents, [type_map.children[index] for _, _, index in type_map.blocks]
    if contents.combiner == "NAMED" or contents.combiner.startswith("F90"):
        return contents, []
    return contents, [contents.old_type or type_map.children[0]]


def _check_small_counts(contents: Contents) -> None:
    message = "The datatype has large counts, so it needs the routine with the suffix _c."
    check_argument(not contents.large_counts, message, ErrorClass.OTHER)


@register_handler("Type_get_envelope_c", is_cached=True)
def get_large_envelope(context: Context, datatype: Datatype) -> list[int]:
    contents, old_types = _list_contents(datatype.type_map)
    arrays = contents.integers, contents.addresses, contents.large_counts, old_types
    return [*map(len, arrays), context.integers[f"COMBINER_{contents.combiner}"]]


@register_handler("Type_get_envelope", is_cached=True)
def get_envelope(context: Context, datatype: Datatype) -> list[int]:
    _check_small_counts(datatype.type_map.contents or Contents())
    integer_count, address_count, _, *rest = get_large_envelope(context, datatype)
    return [integer_count, address_count, *rest]


@register_handler("Type_get_contents_c", is_cached=True)
def get_large_contents(context: Context, datatype: Datatype, *lengths: int) -> list[Sequence[int]]:
    contents, old_types = _list_contents(datatype.type_map)
    error_class = ErrorClass.TYPE
    check_argument(contents.combiner != "NAMED", "A predefined type has no contents.", error_class)
    expected_lengths = get_large_envelope(context, datatype)[:4]
    is_valid = all(map(int.__ge__, lengths, expected_lengths))
    check_argument(is_valid, "An array is shorter than MPI_Type_get_envelope requires.")
    handles = [item.handle or add_datatype(context, item, is_committed=True) for item in old_types]
    return [contents.integers, contents.addresses, contents.large_counts, handles]


@register_handler("Type_get_contents", is_cached=True)
def get_contents(
    context: Context, datatype: Datatype, integer_count: int, address_count: int, type_count: int
) -> list[Sequence[int]]:
    _check_small_counts(datatype.type_map.contents or Contents())
    lengths = integer_count, address_count, 0, type_count
    integers, addresses, _, handles = get_large_contents(context, datatype, *lengths)
    return [integers, addresses, handles]


@register_handler("Type_match_size", is_cached=True)
def match_size(context: Context, type_class: int, size: int) -> int:
    classes = {context.integers[f"TYPECLASS_{key}"]: item for key, item in _MATCHING_TYPES.items()}
    names = classes.get(type_class, {})
    check_argument(size in names, f"No type of class {type_class} has {size} bytes.")
    is_default_complex = context.is_open_mpi and names[size] == "COMPLEX8"
    return HANDLES["COMPLEX" if is_default_complex else names[size]]


@register_handler("Type_get_value_index", is_cached=True)
def get_pair_type(context: Context, value_type: Datatype, index_type: Datatype) -> int:
    for name, (_, value_name, index_name) in PAIR_TYPES.items():
        if (HANDLES[value_name], HANDLES[index_name]) == (value_type.handle, index_type.handle):
            return HANDLES[name]
    return HANDLES["DATATYPE_NULL"]


def _get_byte_count(status: Status) -> int:
    return status[0] % 2**32 | status[1] % 2**32 >> 1 << 32


@register_handler("Get_elements", "Get_elements_x", is_cached=True)
def get_element_count(context: Context, status: Status, datatype: Datatype) -> int:
    count = count_values(datatype.type_map, _get_byte_count(status))
    return UNDEFINED if count is None else count


@register_handler("Status_set_elements", "Status_set_elements_x", is_cached=True)
def set_element_count(context: Context, status: Status, datatype: Datatype, count: int) -> Status:
    check_argument(count >= 0, f"The count {count} is negative.", ErrorClass.COUNT)
    byte_count = count_bytes(datatype.type_map, count)
    return byte_count, byte_count >> 32 << 1 | status[1] & 1


@register_handler("Test_cancelled", is_cached=True)
def is_cancelled(context: Context, status: Status) -> int:
    return status[1] & 1


@register_handler("Status_set_cancelled", is_cached=True)
def set_cancelled(context: Context, status: Status, flag: int) -> Status:
    return status[0], status[1] & ~1 | bool(flag)
