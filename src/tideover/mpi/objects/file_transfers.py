"""The reads and writes of MPI-IO. Exactly the bytes of the views are transferred, within the call.

So the request of a nonblocking routine is complete, or a barrier if the routine is collective. A
split routine ends in its first call. `data_plane/file_calls.py` runs most calls without a handler.
"""

import functools
import re
from typing import Any

from tideover.mpi.calls import Callback, Fatal, Scratch
from tideover.mpi.data_plane.constants import STATUS_IGNORE
from tideover.mpi.interface.abi import ErrorClass, SystemOperation
from tideover.mpi.interface.routines import FILE_TRANSFERS
from tideover.mpi.objects import errors, file_pointers
from tideover.mpi.objects.collective_writes import Items, write_aggregated
from tideover.mpi.objects.context import Context, check_argument, pack_integers, register_handler
from tideover.mpi.objects.file_views import compute_byte_offset, is_within_one_run, list_ranges
from tideover.mpi.objects.files import check_access, check_random_access
from tideover.mpi.objects.steps import (
    DATA,
    Steps,
    agree_on_error,
    check_result,
    create_file_error,
    create_system_call,
    gather_words,
    invoke_routine,
    record_value,
    register_steps,
)
from tideover.mpi.objects.tables import Datatype, File
from tideover.mpi.objects.type_maps import TypeMap, describe_map

_NAME = re.compile(r"File_(i?)(read|write)(_at|_shared|_ordered|)(_all|)(_begin|)(?:_c)?")


def _describe_items(address: int, count: int, datatype: Datatype) -> Items:
    layout, byte_count = describe_map(datatype.type_map), count * datatype.type_map.size
    is_one_run = len(layout.runs) == 1 and not layout.axes and not layout.repeats
    if is_one_run and byte_count in (layout.runs[0][1], count * layout.extent):
        return Items(address + layout.runs[0][0], 0, 0)
    return Items(address, count, datatype.handle)


def _create_transfer(
    context: Context, file: File, position: int, byte_count: int, items: Items
) -> Callback:
    ranges = list_ranges(file.view, position, byte_count)
    operation = SystemOperation.WRITE if "write" in context.call.name else SystemOperation.READ
    arguments = file.descriptor, *items, DATA, len(ranges) // 2
    return create_system_call(context, operation, *arguments, data=pack_integers(ranges, "q"))


def _write_status(context: Context, address: int, byte_count: int) -> None:
    if address != STATUS_IGNORE:
        context.write_integers(address, [byte_count % 2**32, byte_count >> 32 << 1], "I")


def _advance_pointer(file: File, byte_count: int) -> int:
    """Advance the individual pointer by `byte_count`, and return its earlier position."""
    position = file.position
    count, file.skipped_size = divmod(file.skipped_size + byte_count, file.view.etype.size)
    file.position = max(position + count, 0)
    return position


def _is_contiguous(type_map: TypeMap) -> bool:
    """As ROMIO decides."""
    layout = describe_map(type_map)
    is_one_run = len(layout.runs) == 1 and not layout.axes and not layout.repeats
    return is_one_run and type_map.size == type_map.extent and layout.runs[0][0] <= 0


def _is_sieved(file: File, position: int, byte_count: int, datatype: Datatype) -> bool:
    """Return whether ROMIO reads through a buffer, which it copies even beyond the file's end."""
    if not _is_contiguous(datatype.type_map):
        return True
    view = file.view
    return not _is_contiguous(view.filetype) and not is_within_one_run(view, position, byte_count)


def _is_aggregated_by_open_mpi(context: Context, file: File) -> bool:
    """Return whether a read copies from the aggregators' buffers, even beyond the file's end."""
    if len(context.tables.communicators[file.communicator].members) <= 2:
        return False
    names = "File_read_all", "File_read_at_all", "File_read_ordered"
    return context.call.name.removesuffix("_c") in names


def _has_full_count(context: Context, file: File, datatype: Datatype, is_interleaved: bool) -> bool:
    """Return whether a short read reports the requested count, as in Open MPI 5 or MPICH 5.0.2."""
    if not context.tables.has_file_engine or is_interleaved:
        return False
    name = context.call.name.removesuffix("_c")
    if context.is_open_mpi:
        return name == "File_read_all" or _is_aggregated_by_open_mpi(context, file)
    if "_iread" in name and ("_all" in name or file.is_atomic):
        return True
    return not all(map(_is_contiguous, (file.view.filetype, datatype.type_map)))


def _stops_at_end(context: Context, file: File, datatype: Datatype) -> bool:
    """Return whether a short read that is not interleaved advances the pointer only by its bytes.

    That follows MPICH. Otherwise the pointer advances by the requested count.
    """
    if context.is_open_mpi or not all(map(_is_contiguous, (file.view.filetype, datatype.type_map))):
        return False
    is_alone = len(context.tables.communicators[file.communicator].members) == 1
    if "_iread" not in context.call.name:
        return True
    return is_alone if "_all" in context.call.name else file.is_atomic


def _compare_reads(context: Context, file: File, position: int, byte_count: int) -> Steps[bool]:
    """Wait for all ranks. Return whether their ranges interleave, as ROMIO decides."""
    start = compute_byte_offset(file.view, position)
    last_position = position + (byte_count - 1) // file.view.etype.size
    end = start - 1
    if byte_count:
        end = compute_byte_offset(file.view, last_position) + file.view.etype.size - 1
    communicator = context.tables.communicators[file.communicator]
    words = yield from gather_words(communicator, (min(start, 2**63 - 1), min(end, 2**63 - 1)))
    rows = zip(words[1::2], words[2::2], words[3::2], strict=False)
    return any(previous > first and first <= last for previous, first, last in rows)


def _start_barrier(file: File, is_abandoned: bool) -> Steps[int]:
    """Return a request that is complete once all ranks have made their transfers."""
    (word,) = yield from invoke_routine("Ibarrier", file.communicator, Scratch(0), words=[-1])
    if is_abandoned:
        yield from invoke_routine("Request_free", Scratch(0), words=[word])
    return word  # A request's handle is negative, so the upper half of -1 extends its sign.


@register_steps(*FILE_TRANSFERS)
def transfer_data(context: Context, file: File, *inputs: Any) -> Steps[int | Fatal | None]:
    """`inputs` are the offset, if the routine has one, the address, the count and the datatype."""
    match = _NAME.fullmatch(context.call.name)
    assert match is not None
    is_nonblocking, direction, pointer, is_collective, is_split = match.groups()
    position = inputs[0] if pointer == "_at" else 0
    address, count, datatype = inputs[-3:]
    byte_count, etype_size = count * datatype.type_map.size, file.view.etype.size
    check_access(file, is_write=direction == "write")
    check_argument(position >= 0, f"The offset {position} is negative.")
    check_argument(count >= 0, f"The count {count} is negative.", ErrorClass.COUNT)
    check_argument(datatype.is_committed, "The datatype is not committed.", ErrorClass.TYPE)
    if is_split and file.split_byte_count is not None:
        raise create_file_error("IO", file.path, "Another split collective call has not ended.")
    if byte_count % etype_size and context.tables.has_file_engine:
        if not context.is_open_mpi:
            problem = f"{byte_count} bytes are no multiple of the etype's {etype_size}."
            raise create_file_error("IO", file.path, problem)
        if pointer in ("_shared", "_ordered"):
            description = f"MPI_{context.call.name} with a part of an etype"
            return errors.refuse_call(context, description.encode())
    if pointer == "_shared":
        position = yield from file_pointers.update_pointer(file, "SUM", byte_count // etype_size)
    elif pointer == "_ordered":
        position = yield from file_pointers.reserve_in_order(
            context, file, byte_count // etype_size
        )
    else:
        check_random_access(file)
    has_engine, can_aggregate, skipped_size = context.tables.has_file_engine, not file.is_atomic, 0
    if not pointer:  # Another thread may use the pointer before this call's next stage.
        skipped_size = record_value(context, "skipped_size", lambda: file.skipped_size)
        reserved_size = byte_count if has_engine else byte_count - byte_count % etype_size
        reserve = functools.partial(_advance_pointer, file, reserved_size)
        position = record_value(context, "position", reserve)
    byte_count, result = byte_count if file.view.filetype.size else 0, None
    get_items = functools.partial(_describe_items, address, count, datatype)
    is_blocking_collective = bool(is_collective and not is_nonblocking)
    is_interleaved = fills_zeros = False
    if direction == "read" and has_engine and context.is_open_mpi:
        fills_zeros = _is_aggregated_by_open_mpi(context, file)
    elif direction == "read" and has_engine:
        if is_blocking_collective:
            is_interleaved = yield from _compare_reads(context, file, position, byte_count)
        if byte_count and not is_interleaved:
            is_sieved = functools.partial(_is_sieved, file, position, byte_count, datatype)
            fills_zeros = bool(record_value(context, "is_sieved", is_sieved))
    words = 0, skipped_size, fills_zeros  # See `data_plane/file_calls.py`.
    name = f"File_{direction}_at"
    adapter = context.call.arguments[-1]
    arguments = file.handle, position, address, count, datatype.handle, Scratch(0), adapter
    if is_blocking_collective and can_aggregate and has_engine:
        result, *_ = yield from invoke_routine(f"{name}_all", *arguments, words=words)
    elif is_blocking_collective and can_aggregate and direction == "write":
        result = yield from write_aggregated(context, file, position, byte_count, get_items)
    elif is_blocking_collective and context.tables.has_barriers:
        yield from invoke_routine("Barrier", file.communicator)  # Like ROMIO's first exchange.
    has_agreed = has_engine and result is not None
    if result is None and byte_count:
        yield from file_pointers.lock_file(file)
        if has_engine:
            result, *_ = yield from invoke_routine(name, *arguments, words=words)
        else:
            (result,) = yield (
                lambda: _create_transfer(context, file, position, byte_count, get_items()),
                1,
            )
        yield from file_pointers.unlock_file(file)
    result = result or 0
    if (is_collective or pointer == "_ordered") and not is_nonblocking and not has_agreed:
        # Programs expect it to be ordered like ROMIO's exchange.
        result = (yield from agree_on_error(file.communicator, result)) or result
    request = None
    if is_collective and is_nonblocking and context.tables.has_barriers:
        request = yield from _start_barrier(file, is_abandoned=result < 0)
    is_short = result < byte_count and not pointer
    if is_short and (result < 0 or (not is_interleaved and _stops_at_end(context, file, datatype))):
        unused_size = etype_size * (byte_count // etype_size - max(result, 0) // etype_size)
        _advance_pointer(file, -reserved_size if result < 0 else -unused_size)
    check_result(result, file.path)
    if result < byte_count and _has_full_count(context, file, datatype, is_interleaved):
        result = byte_count
    if request is not None:
        context.call.set_byte_count(request, result)
        return request
    if is_nonblocking:
        return context.call.create_request(result)
    if is_split:
        file.split_byte_count = result
    else:
        _write_status(context, context.call.arguments[-2], result)
    return None


@register_handler(*(name.replace("_begin", "_end") for name in FILE_TRANSFERS if "_begin" in name))
def end_split_transfer(context: Context, file: File, address: int) -> None:
    if file.split_byte_count is None:
        raise create_file_error("IO", file.path, "No split collective call has begun.")
    _write_status(context, context.call.arguments[-1], file.split_byte_count)
    file.split_byte_count = None
