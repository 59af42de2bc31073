"""The files of MPI-IO: their lifetime, sizes, views and pointers."""

import os
import re

from tideover.mpi.calls import Fatal, FileDescription, FileState
from tideover.mpi.interface.abi import HANDLES, SystemOperation
from tideover.mpi.objects import errors
from tideover.mpi.objects.communicators import (
    check_intracommunicator,
    create_communicator,
    remove_communicator,
)
from tideover.mpi.objects.context import Context, check_argument, register_handler
from tideover.mpi.objects.datatypes import add_datatype
from tideover.mpi.objects.file_pointers import update_collectively, update_pointer
from tideover.mpi.objects.file_views import (
    compute_byte_offset,
    compute_end_position,
    is_ascending,
)
from tideover.mpi.objects.groups import create_group
from tideover.mpi.objects.infos import create_info
from tideover.mpi.objects.steps import (
    AGREEMENT,
    Steps,
    SystemStep,
    agree_on_error,
    call_system,
    check_result,
    create_file_error,
    register_steps,
    run_system_steps,
)
from tideover.mpi.objects.tables import Communicator, Datatype, File, FileView, Info, Tables
from tideover.mpi.objects.type_maps import get_predefined_maps
from tideover.mpi.objects.windows import remove_window

_ACCESS_FLAGS = {"RDONLY": os.O_RDONLY, "WRONLY": os.O_WRONLY, "RDWR": os.O_RDWR}
_MODES = *_ACCESS_FLAGS, "CREATE", "EXCL", "APPEND", "DELETE_ON_CLOSE", "UNIQUE_OPEN", "SEQUENTIAL"
_DRIVER_PREFIX = re.compile(rb"^(ufs|nfs|lustre|gpfs):", re.IGNORECASE)  # Those of ROMIO.


@register_steps("File_open")
def open_file(
    context: Context, parent: Communicator, name: bytes, mode: int, info: Info | None
) -> Steps[int]:
    """Rank 0 creates the file before the others open it."""
    check_intracommunicator(parent)
    path = _DRIVER_PREFIX.sub(b"", name)
    integers = context.integers
    modes = tuple(item for item in _MODES if mode & integers[f"MODE_{item}"])
    access_flags = [_ACCESS_FLAGS[item] for item in modes if item in _ACCESS_FLAGS]
    conflicts = {"RDONLY", "CREATE"}, {"RDONLY", "EXCL"}, {"RDWR", "SEQUENTIAL"}
    if len(access_flags) != 1 or any(pair <= set(modes) for pair in conflicts):
        raise create_file_error("AMODE", path, f"The access mode {mode} is invalid.")
    flags = access_flags[0] | os.O_CLOEXEC
    creation_flags = os.O_CREAT | os.O_EXCL * ("EXCL" in modes) if "CREATE" in modes else 0
    steps = [(SystemOperation.OPEN, 0, flags | creation_flags), AGREEMENT]
    if parent.rank:
        steps = [AGREEMENT, (SystemOperation.OPEN, 0, flags)]
    if context.tables.has_file_engine:  # As in ROMIO, every rank's earlier calls precede them.
        steps = [AGREEMENT, *(steps if creation_flags else [(SystemOperation.OPEN, 0, flags)])]
    steps += [(SystemOperation.GET_SIZE, 0, 0)] * ("APPEND" in modes) + [AGREEMENT]
    if not parent.rank:
        steps.append((SystemOperation.ALLOCATE, 8, 16))
        steps += [(SystemOperation.START_PROGRESS, 0, 0)] * (len(parent.members) > 1)
    error, results = yield from run_system_steps(context, parent.handle, steps, path)
    descriptor = results.get(SystemOperation.OPEN, -1)
    if error and descriptor >= 0:
        yield from call_system(context, SystemOperation.CLOSE, descriptor)
    check_result(error, path)
    size = results.get(SystemOperation.GET_SIZE, 0)
    if pointer_address := results.get(SystemOperation.ALLOCATE, 0):
        context.write_integers(pointer_address, [size], "q")
    tables, byte = context.tables, get_predefined_maps()[HANDLES["BYTE"]]
    file = File(
        handle=tables.allocate_handle("file", is_positive=True),
        path=path,
        modes=modes,
        descriptor=descriptor,
        communicator=create_communicator(context, parent, parent.members),
        error_handler=errors.retain_error_handler(tables, tables.file_error_handler),
        view=FileView(0, byte, byte),
        position=size,
        window=tables.allocate_handle("win"),
        pointer_address=pointer_address,
    )
    tables.files[file.handle] = file
    sizes = [8] * len(parent.members)
    context.call.add_window(file.window, file.communicator, pointer_address, sizes, sizes)
    return file.handle


def describe_file(tables: Tables, handle: int) -> FileDescription | None:
    file = tables.files.get(handle)
    if file is None or not tables.has_file_engine or not tables.is_active:
        return None
    view = file.view.displacement, file.view.etype, file.view.filetype
    return FileDescription(
        file.descriptor,
        file.communicator,
        tables.communicators[file.communicator].members,
        can_read="WRONLY" not in file.modes,
        can_write="RDONLY" not in file.modes,
        needs_handler=file.is_atomic or "SEQUENTIAL" in file.modes,
        pointer_address=file.pointer_address,
        state=FileState(file.position, file.skipped_size, *view),
    )


def set_state(file: File, state: FileState) -> None:
    file.position, file.skipped_size = state.position, state.skipped_size
    file.view = FileView(state.displacement, state.etype, state.filetype)


def _list_steps_of_first_rank(context: Context, file: File, step: SystemStep) -> list[SystemStep]:
    """The system call follows all earlier calls of all ranks, and precedes the later ones."""
    is_first = not context.tables.communicators[file.communicator].rank
    return [AGREEMENT, *[step] * is_first, AGREEMENT]


@register_steps("File_close")
def close_file(context: Context, file: File) -> Steps[int]:
    steps = [(SystemOperation.CLOSE, file.descriptor, 0), AGREEMENT]
    if "DELETE_ON_CLOSE" in file.modes:
        steps += _list_steps_of_first_rank(context, file, (SystemOperation.UNLINK, 0, 0))
    steps += [(SystemOperation.FREE, file.pointer_address, 0)] * bool(file.pointer_address)
    result, _ = yield from run_system_steps(context, file.communicator, steps, file.path)
    file.descriptor = -1  # Another file may get its number.
    context.call.invalidate(file.handle)
    check_result(result, file.path)
    remove_window(context, file.window)
    remove_communicator(context, context.tables.communicators[file.communicator])
    errors.release_error_handler(context.tables, file.error_handler)
    del context.tables.files[file.handle]
    context.tables.release_handle("file", file.handle)
    return HANDLES["FILE_NULL"]


@register_steps("File_delete")
def delete_file(context: Context, name: bytes, info: Info | None) -> Steps[None]:
    path = _DRIVER_PREFIX.sub(b"", name)
    check_result((yield from call_system(context, SystemOperation.UNLINK, path)), path)


@register_steps("File_sync")
def synchronize_file(context: Context, file: File) -> Steps[None]:
    check_result(
        (yield from call_system(context, SystemOperation.SYNC, file.descriptor)), file.path
    )


def _read_size(context: Context, file: File) -> Steps[int]:
    size = yield from call_system(context, SystemOperation.GET_SIZE, file.descriptor)
    return check_result(size, file.path)


register_steps("File_get_size")(_read_size)


def check_access(file: File, is_write: bool) -> None:
    if is_write and "RDONLY" in file.modes:
        raise create_file_error("READ_ONLY", file.path, "It was opened with MPI_MODE_RDONLY.")
    if not is_write and "WRONLY" in file.modes:
        raise create_file_error("ACCESS", file.path, "It was opened with MPI_MODE_WRONLY.")


def check_random_access(file: File) -> None:
    if "SEQUENTIAL" in file.modes:
        problem = "It was opened with MPI_MODE_SEQUENTIAL."
        raise create_file_error("UNSUPPORTED_OPERATION", file.path, problem)


@register_steps("File_set_size", "File_preallocate")
def set_size(context: Context, file: File, size: int) -> Steps[None]:
    check_argument(size >= 0, f"The size {size} is negative.")
    check_access(file, is_write=True)
    if context.call.name.endswith("preallocate"):
        yield from agree_on_error(file.communicator, 0)
        size = max(size, (yield from _read_size(context, file)))
    steps = _list_steps_of_first_rank(
        context, file, (SystemOperation.SET_SIZE, file.descriptor, size)
    )
    result, _ = yield from run_system_steps(context, file.communicator, steps)
    check_result(result, file.path)


@register_steps("File_set_view")
def set_view(
    context: Context,
    file: File,
    displacement: int,
    etype: Datatype,
    filetype: Datatype,
    representation: bytes,
    info: Info | None,
) -> Steps[Fatal | None]:
    if representation.lower() not in (b"native", b"internal"):
        return errors.refuse_call(context, b"MPI_File_set_view with datarep=%a" % representation)
    if "SEQUENTIAL" in file.modes and displacement == context.integers["DISPLACEMENT_CURRENT"]:
        position = yield from update_collectively(context, file, "NO_OP", 0)
        displacement = compute_byte_offset(file.view, position)
    check_argument(displacement >= 0, f"The displacement {displacement} is negative.")
    view = FileView(displacement, etype.type_map, filetype.type_map)
    is_valid = view.etype.size and not view.filetype.size % view.etype.size
    is_valid = is_valid and (view.filetype.extent > 0 or not view.filetype.size)
    check_argument(is_valid, "The filetype is not a sequence of etypes with a positive extent.")
    is_checked = not context.call.stage and not context.is_open_mpi
    for type_map in (view.etype, view.filetype) if is_checked else ():
        if not is_ascending(type_map, may_overlap="RDONLY" in file.modes):
            problem = "The view's displacements are negative, decrease or overlap."
            raise create_file_error("IO", file.path, problem)
    if not context.tables.has_file_engine:  # Otherwise the engine does it after this handler.
        yield from update_collectively(context, file, "REPLACE", 0)
    file.view, file.position, file.skipped_size = view, 0, 0
    return None


@register_handler("File_get_view")
def get_view(context: Context, file: File) -> tuple[int, int, int, bytes]:
    etype, filetype = (
        item.handle or add_datatype(context, item, is_committed=True)
        for item in (file.view.etype, file.view.filetype)
    )
    return file.view.displacement, etype, filetype, b"native"


@register_steps("File_seek", "File_seek_shared")
def move_pointer(context: Context, file: File, offset: int, whence: int) -> Steps[None]:
    origins = {context.integers[f"SEEK_{name}"]: name for name in ("SET", "CUR", "END")}
    check_argument(whence in origins, f"{whence=} is unknown.")
    check_random_access(file)
    is_shared = context.call.name.endswith("shared")
    if origins[whence] == "CUR" and is_shared:
        offset += yield from update_collectively(context, file, "NO_OP", 0)
    elif origins[whence] == "CUR":
        offset += file.position
    elif origins[whence] == "END":
        if is_shared:
            yield from agree_on_error(file.communicator, 0)
        offset += compute_end_position(file.view, (yield from _read_size(context, file)))
    check_argument(offset >= 0, f"The position {offset} is negative.")
    if is_shared:
        yield from update_collectively(context, file, "REPLACE", offset)
    else:
        file.position, file.skipped_size = offset, 0


@register_steps("File_get_position_shared")
def get_shared_position(context: Context, file: File) -> Steps[int]:
    return update_pointer(file)


@register_handler("File_get_position")
def get_position(context: Context, file: File) -> int:
    return file.position


@register_handler("File_get_byte_offset")
def get_byte_offset(context: Context, file: File, position: int) -> int:
    check_argument(position >= 0, f"The offset {position} is negative.")
    return compute_byte_offset(file.view, position)


@register_handler("File_get_type_extent", is_cached=True)
def get_type_extent(context: Context, file: File, datatype: Datatype) -> int:
    return datatype.type_map.extent


@register_handler("File_get_amode", is_cached=True)
def get_mode(context: Context, file: File) -> int:
    return sum(context.integers[f"MODE_{name}"] for name in file.modes)


@register_handler("File_get_group", is_cached=True)
def get_group(context: Context, file: File) -> int:
    return create_group(context, context.tables.communicators[file.communicator].members)


@register_handler("File_set_info")
def set_hints(context: Context, file: File, info: Info | None) -> None:
    """No hint has an effect."""


@register_handler("File_get_info")
def get_hints(context: Context, file: File) -> int:
    return create_info(context)


@register_steps("File_set_atomicity")
def set_atomicity(context: Context, file: File, is_atomic: int) -> Steps[None]:
    yield from agree_on_error(file.communicator, 0)
    file.is_atomic = bool(is_atomic)


@register_handler("File_get_atomicity")
def get_atomicity(context: Context, file: File) -> bool:
    return file.is_atomic
