"""Blocking MPI-IO. Each rank reads and writes exactly its own bytes, and takes no lock."""

import os
import re

from tideover.mpi.calls import Callback, Fatal
from tideover.mpi.interface.abi import HANDLES, ErrorClass, FileOperation
from tideover.mpi.objects import errors
from tideover.mpi.objects.communicators import create_communicator, remove_communicator
from tideover.mpi.objects.context import Context, check_argument, pack_integers, register_handler
from tideover.mpi.objects.datatypes import add_datatype
from tideover.mpi.objects.file_steps import (
    DATA,
    Steps,
    agree_on_error,
    call_system,
    check_result,
    create_file_error,
    create_system_call,
    register_steps,
)
from tideover.mpi.objects.file_views import (
    compute_byte_offset,
    compute_end_position,
    list_ranges,
)
from tideover.mpi.objects.groups import create_group
from tideover.mpi.objects.infos import create_info
from tideover.mpi.objects.tables import Communicator, Datatype, File, FileView, Info
from tideover.mpi.objects.type_maps import describe_map, get_predefined_maps

# These have the same values in both ABIs.
_CREATE, _RDONLY, _WRONLY, _RDWR, _DELETE_ON_CLOSE = 1, 2, 4, 8, 16
_EXCL, _APPEND, _SEQUENTIAL = 64, 128, 256
_SEEK_SET, _SEEK_CUR, _SEEK_END = 600, 602, 604
_ACCESS_FLAGS = {_RDONLY: os.O_RDONLY, _WRONLY: os.O_WRONLY, _RDWR: os.O_RDWR}
_DRIVER_PREFIX = re.compile(rb"^(ufs|nfs|lustre|gpfs):", re.IGNORECASE)  # Those of ROMIO.
_STATUS_IGNORE = 1


@register_steps("File_open")
def open_file(
    context: Context, parent: Communicator, name: bytes, mode: int, info: Info | None
) -> Steps[int | Fatal]:
    """Rank 0 creates the file before the others open it."""
    path, flags = (
        _DRIVER_PREFIX.sub(b"", name),
        _ACCESS_FLAGS.get(mode & (_RDONLY | _WRONLY | _RDWR)),
    )
    if flags is None or (mode & _RDONLY and mode & (_CREATE | _EXCL)):
        raise create_file_error("AMODE", path, f"The access mode {mode} is invalid.")
    if mode & _SEQUENTIAL:
        return errors.refuse_call(context, b"MPI_File_open with MPI_MODE_SEQUENTIAL")
    flags |= os.O_CLOEXEC
    descriptor = size = 0
    if not parent.rank:
        creation_flags = os.O_CREAT | os.O_EXCL * bool(mode & _EXCL) if mode & _CREATE else 0
        descriptor = yield from call_system(
            context, FileOperation.OPEN, path, flags | creation_flags
        )
    check_result((yield from agree_on_error(parent.handle, descriptor)), path)
    if parent.rank:
        descriptor = yield from call_system(context, FileOperation.OPEN, path, flags)
    if mode & _APPEND and descriptor >= 0:
        size = yield from call_system(context, FileOperation.GET_SIZE, descriptor)
    error = yield from agree_on_error(parent.handle, min(descriptor, size))
    if error and descriptor >= 0:
        yield from call_system(context, FileOperation.CLOSE, descriptor)
    check_result(error, path)
    tables, byte = context.tables, get_predefined_maps()[HANDLES["BYTE"]]
    file = File(
        handle=tables.allocate_handle("file"),
        path=path,
        mode=mode,
        descriptor=descriptor,
        communicator=create_communicator(context, parent, parent.members),
        error_handler=errors.retain_error_handler(tables, tables.file_error_handler),
        view=FileView(0, byte, byte),
        position=size,
    )
    tables.files[file.handle] = file
    return file.handle


def _call_on_first_rank(
    context: Context, file: File, operation: FileOperation, target: int | bytes, value: int = 0
) -> Steps[int]:
    """The system call follows all earlier calls of all ranks, and precedes the later ones."""
    result = yield from agree_on_error(file.communicator, 0)
    if not context.tables.communicators[file.communicator].rank:
        result = yield from call_system(context, operation, target, value)
    return (yield from agree_on_error(file.communicator, result))


@register_steps("File_close")
def close_file(context: Context, file: File) -> Steps[int]:
    result = yield from call_system(context, FileOperation.CLOSE, file.descriptor)
    result = yield from agree_on_error(file.communicator, result)
    if file.mode & _DELETE_ON_CLOSE:
        result = (
            yield from _call_on_first_rank(context, file, FileOperation.UNLINK, file.path)
        ) or result
    file.descriptor = -1  # Another file may get its number.
    check_result(result, file.path)
    remove_communicator(context, context.tables.communicators[file.communicator])
    errors.release_error_handler(context.tables, file.error_handler)
    del context.tables.files[file.handle]
    context.tables.release_handle("file", file.handle)
    return HANDLES["FILE_NULL"]


@register_steps("File_delete")
def delete_file(context: Context, name: bytes, info: Info | None) -> Steps[None]:
    path = _DRIVER_PREFIX.sub(b"", name)
    check_result((yield from call_system(context, FileOperation.UNLINK, path)), path)


@register_steps("File_sync")
def synchronize_file(context: Context, file: File) -> Steps[None]:
    check_result((yield from call_system(context, FileOperation.SYNC, file.descriptor)), file.path)


def _read_size(context: Context, file: File) -> Steps[int]:
    size = yield from call_system(context, FileOperation.GET_SIZE, file.descriptor)
    return check_result(size, file.path)


register_steps("File_get_size")(_read_size)


def _check_access(file: File, is_write: bool) -> None:
    if is_write and file.mode & _RDONLY:
        raise create_file_error("READ_ONLY", file.path, "It was opened with MPI_MODE_RDONLY.")
    if not is_write and file.mode & _WRONLY:
        raise create_file_error("ACCESS", file.path, "It was opened with MPI_MODE_WRONLY.")


@register_steps("File_set_size")
def set_size(context: Context, file: File, size: int) -> Steps[None]:
    check_argument(size >= 0, f"The size {size} is negative.")
    _check_access(file, is_write=True)
    result = yield from _call_on_first_rank(
        context, file, FileOperation.SET_SIZE, file.descriptor, size
    )
    check_result(result, file.path)


@register_handler("File_set_view")
def set_view(
    context: Context,
    file: File,
    displacement: int,
    etype: Datatype,
    filetype: Datatype,
    representation: bytes,
    info: Info | None,
) -> Fatal | None:
    if representation.lower() not in (b"native", b"internal"):
        return errors.refuse_call(context, b"MPI_File_set_view with datarep=%a" % representation)
    check_argument(displacement >= 0, f"The displacement {displacement} is negative.")
    view = FileView(displacement, etype.type_map, filetype.type_map)
    is_valid = view.etype.size and not view.filetype.size % view.etype.size
    is_valid = is_valid and (view.filetype.extent > 0 or not view.filetype.size)
    check_argument(is_valid, "The filetype is not a sequence of etypes with a positive extent.")
    file.view, file.position = view, 0
    return None


@register_handler("File_get_view")
def get_view(context: Context, file: File) -> tuple[int, int, int, bytes]:
    etype, filetype = (
        item.handle or add_datatype(context, item, is_committed=True)
        for item in (file.view.etype, file.view.filetype)
    )
    return file.view.displacement, etype, filetype, b"native"


def _transfer_data(
    context: Context, file: File, position: int, address: int, count: int, datatype: Datatype
) -> Steps[int]:
    """Return the number of bytes, which the status also gets."""
    is_write, byte_count = "write" in context.call.name, count * datatype.type_map.size
    _check_access(file, is_write)
    check_argument(position >= 0, f"The offset {position} is negative.")
    check_argument(count >= 0, f"The count {count} is negative.", ErrorClass.COUNT)
    check_argument(datatype.is_committed, "The datatype is not committed.", ErrorClass.TYPE)

    def create_transfer() -> Callback:
        layout, items = describe_map(datatype.type_map), (address, count, datatype.handle)
        if (
            len(layout.runs) == 1
            and not layout.axes
            and byte_count in (layout.runs[0][1], count * layout.extent)
        ):
            items = address + layout.runs[0][0], 0, 0  # It needs no packing.
        ranges = list_ranges(file.view, position, byte_count)
        operation = FileOperation.WRITE if is_write else FileOperation.READ
        arguments = file.descriptor, *items, DATA, len(ranges) // 2
        return create_system_call(context, operation, *arguments, data=pack_integers(ranges, "q"))

    result = 0
    if byte_count and file.view.filetype.size:
        result = yield create_transfer
    if "_all" in context.call.name:  # Programs expect it to be ordered like ROMIO's exchange.
        result = (yield from agree_on_error(file.communicator, result)) or result
    check_result(result, file.path)
    if (status_address := context.call.arguments[-2]) != _STATUS_IGNORE:
        context.write_integers(status_address, [result % 2**32, result >> 32 << 1], "I")
    return result


@register_steps("File_read_at", "File_read_at_all", "File_write_at", "File_write_at_all")
def transfer_at_offset(
    context: Context, file: File, position: int, address: int, count: int, datatype: Datatype
) -> Steps[None]:
    yield from _transfer_data(context, file, position, address, count, datatype)


@register_steps("File_read", "File_read_all", "File_write", "File_write_all")
def transfer_at_pointer(
    context: Context, file: File, address: int, count: int, datatype: Datatype
) -> Steps[None]:
    byte_count = yield from _transfer_data(context, file, file.position, address, count, datatype)
    file.position += byte_count // file.view.etype.size


@register_steps("File_seek")
def move_pointer(context: Context, file: File, offset: int, whence: int) -> Steps[None]:
    check_argument(whence in (_SEEK_SET, _SEEK_CUR, _SEEK_END), f"{whence=} is unknown.")
    if whence == _SEEK_CUR:
        offset += file.position
    elif whence == _SEEK_END:
        offset += compute_end_position(file.view, (yield from _read_size(context, file)))
    check_argument(offset >= 0, f"The position {offset} is negative.")
    file.position = offset


@register_handler("File_get_position")
def get_position(context: Context, file: File) -> int:
    return file.position


@register_handler("File_get_byte_offset")
def get_byte_offset(context: Context, file: File, position: int) -> int:
    check_argument(position >= 0, f"The offset {position} is negative.")
    return compute_byte_offset(file.view, position)


@register_handler("File_get_type_extent")
def get_type_extent(context: Context, file: File, datatype: Datatype) -> int:
    return datatype.type_map.extent


@register_handler("File_get_amode")
def get_mode(context: Context, file: File) -> int:
    return file.mode


@register_handler("File_get_group")
def get_group(context: Context, file: File) -> int:
    return create_group(context, context.tables.communicators[file.communicator].members)


@register_handler("File_set_info")
def set_hints(context: Context, file: File, info: Info | None) -> None:
    """No hint has an effect."""


@register_handler("File_get_info")
def get_hints(context: Context, file: File) -> int:
    return create_info(context)


@register_handler("File_set_atomicity")
def set_atomicity(context: Context, file: File, is_atomic: int) -> Fatal | None:
    return errors.refuse_call(context, b"MPI_File_set_atomicity with true") if is_atomic else None


@register_handler("File_get_atomicity")
def get_atomicity(context: Context, file: File) -> bool:
    return False
