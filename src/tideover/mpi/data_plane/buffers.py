"""Converts between a program's buffers and the contiguous bytes of messages."""

from mmap import PAGESIZE

from tideover.mpi.data_plane.cache import check_pointer, find_datatype, set_error
from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import (
    BUFFER_ERROR,
    BYTE_HANDLE,
    COUNT_ERROR,
    IN_PLACE,
    IN_PLACE_ERROR,
    OPEN_MPI_BINDING,
    POSITION_ERROR,
)
from tideover.mpi.data_plane.state import Datatype, Plane, Request, Route, Staging
from tideover.native.functions import copy_bytes, native
from tideover.native.heap import allocate, free
from tideover.native.structures import Int32Array, Int64Array, get_size
from tideover.support.alignment import round_up
from tideover.transport.engine.packing import copy_runs

# The bits of a buffer's use. `COPIES` gives it a copy even if it is contiguous.
READS, WRITES, COPIES = 1, 2, 4
STAGING_SIZE = round_up(get_size(Staging), 16)
_MAX_BUFFER_SIZE = 1 << 60


@native
def load_integer(address: int, index: int, is_large: bool) -> int:
    return Int64Array(address)[index] if is_large else Int32Array(address)[index]


@native
def store_integer(address: int, value: int, is_large: bool) -> None:
    if is_large:
        Int64Array(address)[0] = value
    else:
        Int32Array(address)[0] = value


@native
def check_buffer(plane: Plane, address: int, count: int, datatype: Datatype) -> None:
    if not datatype:
        return
    if count < 0 or (count >> 20 and count > _MAX_BUFFER_SIZE // (datatype.size + 1)):
        set_error(plane, COUNT_ERROR, count)
    elif count and address == IN_PLACE:
        set_error(plane, IN_PLACE_ERROR, 0)
    elif count and datatype.size and not address and datatype.lower_bound < PAGESIZE:
        set_error(plane, BUFFER_ERROR, count)


@native
def find_buffer_datatype(plane: Plane, address: int, count: int, handle: int) -> Datatype:
    datatype = find_datatype(plane, handle)
    check_buffer(plane, address, count, datatype)
    return datatype


@native
def get_message_type(call: Call, count_index: int) -> int:
    """Return the handle after that count. MPICH ignores it in an empty message or broadcast."""
    if call.arguments[count_index] or call.binding & OPEN_MPI_BINDING:
        return call.arguments[count_index + 1]
    return BYTE_HANDLE


@native
def is_contiguous(datatype: Datatype, count: int) -> bool:
    """Return whether `count` items are the bytes that start at the datatype's lower bound."""
    return datatype.is_one_run and (count <= 1 or datatype.extent == datatype.size)


@native
def copy_items(datatype: Datatype, address: int, packed: int, size: int, is_packing: bool) -> None:
    """Copy `size` bytes between the items at `address` and `packed`."""
    end = packed + size
    if datatype.is_one_run and datatype.extent == datatype.size:
        start = address + datatype.lower_bound
        copy_bytes(packed if is_packing else start, start if is_packing else packed, size)
        return
    while packed < end:
        copy_runs(datatype.runs, address, packed, min(packed + datatype.size, end), is_packing)
        address += datatype.extent
        packed += datatype.size


@native
def stage_buffer(request: Request, address: int, count: int, datatype: Datatype, use: int) -> int:
    """Return the address of the buffer's bytes, or of a packed copy for `copy_stagings`."""
    size = count * datatype.size
    if not size or (is_contiguous(datatype, count) and not use & COPIES):
        return address + datatype.lower_bound
    staging = Staging(allocate(STAGING_SIZE + size))
    staging.next, request.stagings = request.stagings, staging
    staging.address, staging.count, staging.datatype, staging.use = address, count, datatype, use
    datatype.reference_count += 1
    return staging + STAGING_SIZE


@native
def copy_stagings(request: Request, use: int) -> None:
    """Pack the buffers that `request` reads, or unpack those that it writes."""
    staging = request.stagings
    while staging:
        if staging.use & use:
            datatype, packed = staging.datatype, staging + STAGING_SIZE
            copy_items(
                datatype, staging.address, packed, staging.count * datatype.size, use == READS
            )
        staging = staging.next


@native
def release_stagings(request: Request) -> None:
    while request.stagings:
        staging = request.stagings
        request.stagings = staging.next
        staging.datatype.reference_count -= 1
        free(staging)


@native
def run_packing(plane: Plane, call: Call, route: Route, is_packing: bool) -> None:
    """MPI_Pack or MPI_Unpack."""
    arguments = call.arguments
    items, packed = (0, 3) if is_packing else (3, 0)
    address, count, position_address = arguments[items], arguments[items + 1], arguments[packed + 2]
    datatype = find_buffer_datatype(plane, address, count, arguments[items + 2])
    check_pointer(plane, call, packed + 2)
    if plane.error:
        return
    position, size = load_integer(position_address, 0, route.is_large), count * datatype.size
    if position < 0 or position + size > arguments[packed + 1]:
        set_error(plane, POSITION_ERROR, position + size)
        return
    copy_items(datatype, address, arguments[packed] + position, size, is_packing)
    store_integer(position_address, position + size, route.is_large)
