"""The creation, queries and release of windows. The engine runs the accesses and the epochs."""

import os
import secrets

from tideover.mpi.calls import Callback, Invoke
from tideover.mpi.data_plane.window_state import UNBOUNDED
from tideover.mpi.interface.abi import HANDLES, PROC_NULL, ErrorClass, SystemOperation
from tideover.mpi.objects import attributes, errors
from tideover.mpi.objects.communicators import (
    check_intracommunicator,
    create_communicator,
    remove_communicator,
)
from tideover.mpi.objects.context import (
    Context,
    check_argument,
    encode_state,
    register_handler,
)
from tideover.mpi.objects.groups import check_ranks, create_group
from tideover.mpi.objects.infos import create_info
from tideover.mpi.objects.steps import (
    Steps,
    agree_on_error,
    call_system,
    check_result,
    gather_words,
    invoke_routine,
    is_replaying,
    register_steps,
    run_steps,
)
from tideover.mpi.objects.tables import Communicator, Group, Info, Window

_MIN_ALIGNMENT = 64
_ATTRIBUTES_SIZE = 32
_DEFAULT_HINTS = {
    **dict.fromkeys(
        (b"no_locks", b"same_size", b"same_disp_unit", b"alloc_shared_noncontig"), b"false"
    ),
    b"accumulate_ordering": b"rar,raw,war,waw",
    b"accumulate_ops": b"same_op_no_op",
    b"mpi_accumulate_granularity": b"0",
    b"mpi_memory_alloc_kinds": b"mpi,system",
}
_MEMORY_NAME = b"the window's memory"


def allocate_memory(context: Context, size: int, alignment: int = _MIN_ALIGNMENT) -> Steps[int]:
    result = yield from call_system(context, SystemOperation.ALLOCATE, size, alignment)
    return check_result(result, _MEMORY_NAME)


def start_progress(context: Context) -> Steps[None]:
    """Let a thread serve the rank's windows while the program computes."""
    result = yield from call_system(context, SystemOperation.START_PROGRESS)
    check_result(result, b"the progress thread")


def _map_shared_memory(context: Context, parent: Communicator, size: int, key: int) -> Steps[int]:
    """The file is unlinked at once. An image saves it as a mapping that the ranks share."""
    path, flags = b"/dev/shm/tideover-window-%x" % key, os.O_RDWR | os.O_CLOEXEC
    descriptor = result = 0
    if not parent.rank:
        creation_flags = flags | os.O_CREAT | os.O_EXCL
        descriptor = result = yield from call_system(
            context, SystemOperation.OPEN, path, creation_flags
        )
        if descriptor >= 0:
            result = yield from call_system(context, SystemOperation.SET_SIZE, descriptor, size)
    check_result((yield from agree_on_error(parent.handle, result)), path)
    if parent.rank:
        descriptor = yield from call_system(context, SystemOperation.OPEN, path, flags)
    address = descriptor
    if descriptor >= 0:
        address = yield from call_system(context, SystemOperation.MAP, descriptor, size)
        yield from call_system(context, SystemOperation.CLOSE, descriptor)
    result = yield from agree_on_error(parent.handle, address)
    if not parent.rank:
        yield from call_system(context, SystemOperation.UNLINK, path)
    check_result(result, path)
    return address


def _create_window(
    context: Context,
    parent: Communicator,
    flavor: str,
    base: int,
    size: int,
    unit: int,
    info: Info | None,
) -> Steps[Window]:
    """`flavor` is the name after "MPI_WIN_FLAVOR_"."""
    check_intracommunicator(parent)
    check_argument(size >= 0, f"The size {size} is negative.", ErrorClass.SIZE)
    check_argument(unit > 0, f"The displacement unit {unit} is not positive.", ErrorClass.DISP)
    if flavor == "SHARED":
        groups = {rank // context.group_size for rank in parent.members}
        message = "The ranks are in several groups. MPI_COMM_TYPE_SHARED selects those of one."
        check_argument(len(groups) == 1, message, ErrorClass.RMA_SHARED)
    hints = dict(info.entries) if info else {}
    words = yield from gather_words(parent, (size, unit, secrets.randbits(62)))
    sizes, units = words[0::3], words[1::3]
    if flavor == "ALLOCATE":
        text = hints.get(b"mpi_minimum_memory_alignment", b"")
        alignment = max(int(text) if text.isdigit() else 0, _MIN_ALIGNMENT)
        base = yield from allocate_memory(context, size, alignment)
    elif flavor == "SHARED" and any(sizes):
        base = yield from _map_shared_memory(context, parent, sum(sizes), words[2])
        base += sum(sizes[: parent.rank])
    address = yield from allocate_memory(context, _ATTRIBUTES_SIZE)
    yield from start_progress(context)
    window = Window(
        handle=context.tables.allocate_handle("win"),
        communicator=create_communicator(context, parent, parent.members),
        flavor=flavor,
        base=base,
        sizes=sizes,
        units=units,
        attributes_address=address,
        hints=hints,
        is_handler_unset=True,
    )
    context.tables.windows[window.handle] = window
    limits = [UNBOUNDED] * len(sizes) if flavor == "DYNAMIC" else sizes
    context.call.add_window(window.handle, window.communicator, base, limits, units)
    return window


@register_steps("Win_create")
def create_window(
    context: Context, base: int, size: int, unit: int, info: Info | None, parent: Communicator
) -> Steps[int]:
    return (yield from _create_window(context, parent, "CREATE", base, size, unit, info)).handle


@register_steps("Win_create_dynamic")
def create_dynamic_window(context: Context, info: Info | None, parent: Communicator) -> Steps[int]:
    return (yield from _create_window(context, parent, "DYNAMIC", 0, 0, 1, info)).handle


@register_steps("Win_allocate", "Win_allocate_shared")
def allocate_window(
    context: Context, size: int, unit: int, info: Info | None, parent: Communicator
) -> Steps[tuple[int, int]]:
    """The parts of a shared window are always contiguous."""
    flavor = "SHARED" if "shared" in context.call.name else "ALLOCATE"
    window = yield from _create_window(context, parent, flavor, 0, size, unit, info)
    return window.base, window.handle


def _get_communicator(context: Context, window: Window) -> Communicator:
    return context.tables.communicators[window.communicator]


def _get_part_address(context: Context, window: Window, rank: int) -> int:
    """`window` is shared."""
    return (
        window.base
        + sum(window.sizes[:rank])
        - sum(window.sizes[: _get_communicator(context, window).rank])
    )


def _release_window(context: Context, window: Window) -> Steps[int]:
    yield from invoke_routine("Win_fence", 0, window.handle)
    yield from call_system(context, SystemOperation.FREE, window.attributes_address)
    if window.flavor == "ALLOCATE":
        yield from call_system(context, SystemOperation.FREE, window.base)
    elif window.flavor == "SHARED" and any(window.sizes):
        address = _get_part_address(context, window, 0)
        yield from call_system(context, SystemOperation.UNMAP, address, sum(window.sizes))
    remove_window(context, window.handle)
    remove_communicator(context, _get_communicator(context, window))
    errors.release_error_handler(context.tables, window.error_handler)
    del context.tables.windows[window.handle]
    return HANDLES["WIN_NULL"]


def remove_window(context: Context, handle: int) -> None:
    context.call.remove_window(handle)
    context.call.invalidate(handle)
    context.tables.release_handle("win", handle)


@register_handler("Win_free")
def free_window(context: Context, window: Window, adapter: int) -> int | Invoke | Callback:
    """An attribute's callback may free the memory, so it runs after a fence of its own."""
    if window.attributes and not context.call.stage:
        return Invoke("Win_fence", (0, window.handle), state=encode_state())
    if window.attributes and context.call.stage == 1:
        context.check_invoked_routine()
    if not is_replaying(context) and (callback := attributes.delete_attributes(context, window)):
        return callback
    return run_steps(context, _release_window(context, window))


@register_handler("Win_shared_query", is_cached=True)
def query_part(context: Context, window: Window, rank: int) -> tuple[int, int, int]:
    """A rank can load from another rank's part only in a window of MPI_Win_allocate_shared."""
    check_argument(window.flavor != "DYNAMIC", "The window is dynamic.", ErrorClass.RMA_FLAVOR)
    own_rank, is_shared = _get_communicator(context, window).rank, window.flavor == "SHARED"
    if rank == PROC_NULL:
        rank = next((rank for rank, size in enumerate(window.sizes) if size), 0)
    check_ranks([rank], len(window.sizes))
    is_absent = not window.sizes[rank] and window.hints.get(b"alloc_shared_noncontig") == b"true"
    if is_absent or (not is_shared and rank != own_rank):
        return 0, window.units[rank], 0
    return window.sizes[rank], window.units[rank], _get_part_address(context, window, rank)


@register_handler("Win_attach", "Win_detach")
def attach_memory(context: Context, window: Window, address: int, size: int = 0) -> None:
    """A dynamic window reaches every address of its ranks."""
    check_argument(window.flavor == "DYNAMIC", "The window is not dynamic.", ErrorClass.RMA_FLAVOR)
    check_argument(size >= 0, f"The size {size} is negative.", ErrorClass.SIZE)


@register_handler("Win_post", "Win_start")
def end_invoked_epoch_call(context: Context, group: Group, assertion: int, window: Window) -> None:
    """The engine runs these, except for the last stage of a call in an image of format 3."""
    assert context.call.stage
    context.check_invoked_routine()


@register_handler("Win_get_group", is_cached=True)
def get_group(context: Context, window: Window) -> int:
    return create_group(context, _get_communicator(context, window).members)


@register_handler("Win_set_info")
def set_hints(context: Context, window: Window, info: Info | None) -> None:
    window.hints |= info.entries if info else {}
    context.call.invalidate(window.handle)


@register_handler("Win_get_info")
def get_hints(context: Context, window: Window) -> int:
    """Only the standard's hints are reported. None but the alignment has an effect."""
    return create_info(
        context, {key: window.hints.get(key, value) for key, value in _DEFAULT_HINTS.items()}
    )
