"""Start-up and shutdown, queries about the library, operations and buffers."""

from tideover.mpi.calls import Callback, Fatal
from tideover.mpi.interface.abi import HANDLES, STANDARD, ErrorClass
from tideover.mpi.objects.attributes import delete_attributes
from tideover.mpi.objects.context import LIBRARY_STATE, Context, check_argument, register_handler
from tideover.mpi.objects.infos import create_info
from tideover.mpi.objects.tables import Communicator, Operation

_THREAD_LEVELS = "THREAD_SINGLE", "THREAD_FUNNELED", "THREAD_SERIALIZED", "THREAD_MULTIPLE"


@register_handler("Init", needs_init=False)
def initialize(context: Context, thread: int, application_index: int) -> None:
    initialize_threads(context, context.integers["THREAD_SINGLE"], thread, application_index)


@register_handler("Init_thread", needs_init=False)
def initialize_threads(
    context: Context, required_level: int, thread: int, application_index: int
) -> int:
    tables = context.tables
    check_argument(tables.thread_level is None, "MPI is initialized already.", ErrorClass.OTHER)
    levels = [context.integers[name] for name in _THREAD_LEVELS]
    tables.thread_level = next((level for level in levels if level >= required_level), levels[-1])
    tables.allows_all_threads = tables.thread_level == levels[-1]
    tables.main_thread, tables.application_index = thread, application_index
    context.call.invalidate(LIBRARY_STATE)
    return tables.thread_level


@register_handler("Finalize")
def finalize(context: Context) -> Callback | None:
    communicators = context.tables.communicators
    owners = [communicators[HANDLES[name]] for name in ("COMM_SELF", "COMM_WORLD")]
    if callback := delete_attributes(context, *owners):
        return callback
    context.tables.is_finalized = True
    return None


@register_handler("Initialized", is_cached=True, needs_init=False)
def is_initialized(context: Context) -> bool:
    return context.tables.thread_level is not None


@register_handler("Finalized", is_cached=True, needs_init=False)
def is_finalized(context: Context) -> bool:
    return context.tables.is_finalized


@register_handler("Query_thread", is_cached=True)
def get_thread_level(context: Context) -> int | None:
    return context.tables.thread_level


@register_handler("Is_thread_main", is_cached=True)
def is_main_thread(context: Context, thread: int) -> bool:
    return thread == context.tables.main_thread


@register_handler("Abort", needs_init=False)
def abort_job(context: Context, communicator: Communicator | None, code: int) -> Fatal:
    return Fatal(f"Rank {context.call.rank} called MPI_Abort with error code {code}.")


@register_handler("Get_version", is_cached=True, needs_init=False)
def get_version(context: Context) -> tuple[int, int]:
    return context.integers["VERSION"], context.integers["SUBVERSION"]


@register_handler("Abi_get_version", is_cached=True, needs_init=False)
def get_standard_abi_version(context: Context) -> tuple[int, int]:
    return (1, 0) if context.abi is STANDARD else (-1, -1)


@register_handler("Abi_get_info", needs_init=False)
def get_integer_sizes(context: Context) -> int:
    keys = b"mpi_aint_size", b"mpi_count_size", b"mpi_offset_size"
    return create_info(context, dict.fromkeys(keys, b"8"))


@register_handler("Get_library_version", is_cached=True, needs_init=False)
def get_library_version(context: Context) -> tuple[bytes, int]:
    text = f"tideover, with the ABI of {context.abi.sonames[0]}".encode()
    return text, len(text)


@register_handler("Get_processor_name", is_cached=True)
def get_processor_name(context: Context) -> tuple[bytes, int]:
    """The name is that of the rank's group, since its host can change."""
    name = f"group-{context.call.rank // context.group_size}".encode()
    return name, len(name)


@register_handler("Op_create", is_cached=True)
def create_operation(context: Context, function: int, is_commutative: int, adapter: int) -> int:
    check_argument(function, "The function is a null pointer.")
    operation = Operation(0, context.is_true(is_commutative), function, adapter)
    return context.add_pooled_object("op", operation)


@register_handler("Replace_operation_function")
def replace_function(context: Context, operation: Operation, function: int, adapter: int) -> int:
    """Return the former function. A C++ library turns a new operation into one of its own."""
    context.pool.remove_entry(context.call, operation.handle)
    context.call.invalidate(operation.handle)
    former_function = operation.function
    operation.function, operation.adapter = function, adapter
    return former_function


@register_handler("Op_commutative", is_cached=True)
def is_commutative(context: Context, operation: Operation) -> bool:
    is_selection = operation.handle in (HANDLES["REPLACE"], HANDLES["NO_OP"])
    return context.is_open_mpi if is_selection else operation.is_commutative


@register_handler("Op_free")
def free_operation(context: Context, operation: Operation) -> int:
    check_argument(operation.function, "A predefined operation cannot be freed.", ErrorClass.OP)
    context.pool.free_object(context.call, "op", operation.handle)
    return HANDLES["OP_NULL"]


# The engine buffers a send by itself, so an attached buffer is only remembered.


@register_handler("Comm_attach_buffer")
def attach_communicator_buffer(
    context: Context, communicator: Communicator | None, address: int, size: int
) -> None:
    owner = communicator or context.tables
    check_argument(size >= 0, f"The buffer's size {size} is negative.")
    check_argument(not owner.attached_buffer, "A buffer is attached already.", ErrorClass.BUFFER)
    owner.attached_buffer = address, size


@register_handler("Comm_detach_buffer")
def detach_communicator_buffer(
    context: Context, communicator: Communicator | None
) -> tuple[int, int]:
    owner = communicator or context.tables
    buffer, owner.attached_buffer = owner.attached_buffer, None
    return buffer or (0, 0)


@register_handler("Buffer_attach")
def attach_buffer(context: Context, address: int, size: int) -> None:
    attach_communicator_buffer(context, None, address, size)


@register_handler("Buffer_detach")
def detach_buffer(context: Context) -> tuple[int, int]:
    return detach_communicator_buffer(context, None)


@register_handler("Buffer_flush", "Comm_flush_buffer")
def flush_buffer(context: Context, communicator: Communicator | None = None) -> None:
    """No message is in the attached buffer."""


@register_handler("Buffer_iflush", "Comm_iflush_buffer")
def start_buffer_flush(context: Context, communicator: Communicator | None = None) -> int:
    return context.call.start_buffer_flush(communicator.handle if communicator else 0)
