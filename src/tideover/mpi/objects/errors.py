"""Error handlers, classes and codes, and the refusal of a routine."""

from tideover.mpi.calls import Callback, Fatal, Outcome
from tideover.mpi.interface.abi import (
    HANDLES,
    ErrorClass,
    convert_error_class,
    list_error_classes,
)
from tideover.mpi.objects.context import (
    LIBRARY_STATE,
    Context,
    MpiError,
    check_argument,
    create_callback,
    encode_state,
    register_handler,
    unpack_integers,
)
from tideover.mpi.objects.tables import Communicator, ErrorHandler, File, Tables, UserError, Window

Owner = Communicator | Window | File | None  # Of an error handler. None is MPI_FILE_NULL.
_OWNER_KINDS: dict[type, str] = {Communicator: "comm", Window: "win"}
_HANDLED = "error handled"  # The state while the program's error handler runs.
# As in MPICH, a code has its class in the low bits. The others select one of the latest messages.
_CLASS_BIT_COUNT, _MESSAGE_COUNT = 7, 64


def apply_error_handler(context: Context, error: MpiError, handle: int) -> Outcome:
    """`handle` is the call's communicator, window or file. An invalid one selects the default."""
    tables, code = context.tables, error.code
    if code is None:
        code = convert_error_class(error.error_class, context.abi)
        if not context.is_open_mpi and error.error_class != ErrorClass.IN_STATUS:
            tables.error_count += 1
            code |= (1 + tables.error_count % _MESSAGE_COUNT) << _CLASS_BIT_COUNT
            tables.error_messages[code >> _CLASS_BIT_COUNT] = f"MPI_{context.call.name}: {error}"
    owner: Owner = tables.communicators.get(handle) or tables.windows.get(handle)
    is_unset = isinstance(owner, Communicator | Window) and owner.is_handler_unset
    if is_unset and not context.is_open_mpi:
        owner = None  # MPICH applies the default communicator's present handler.
    owner = owner or _get_default_communicator(tables)
    if context.call.name.startswith("File_"):
        owner = tables.files.get(handle)
    return _call_error_handler(context, owner, code, str(error), code)


def _get_handler_handle(tables: Tables, owner: Owner) -> int:
    return owner.error_handler if owner else tables.file_error_handler


def _get_default_communicator(tables: Tables) -> Communicator:
    """MPI 4 names MPI_COMM_SELF, and older programs rely on MPI_COMM_WORLD."""
    own, world = (tables.communicators[HANDLES[name]] for name in ("COMM_SELF", "COMM_WORLD"))
    return world if own.error_handler == HANDLES["ERRORS_ARE_FATAL"] else own


def _call_error_handler(
    context: Context, owner: Owner, code: int, message: str, result: int
) -> int | Callback | Fatal:
    handler = context.tables.error_handlers[_get_handler_handle(context.tables, owner)]
    if handler.handle == HANDLES["ERRORS_RETURN"]:
        return result
    if not handler.function:
        name = list_error_classes(context.abi).get(_find_class(context, code) or -1)
        description = f"MPI_{name}" if name else f"error code {code}"
        call = context.call
        return Fatal(f"MPI_{call.name} failed on rank {call.rank} with {description}. {message}")
    return create_callback(
        handler.adapter,
        handler.function,
        handler.binding,
        (_OWNER_KINDS.get(type(owner), "file"), owner.handle if owner else 0),
        [(code, True), (0, False)],
        encode_state(_HANDLED, result),
        is_owner_reference=True,
    )


def find_handled_code(context: Context) -> int | None:
    """Return the call's result if its previous stage was the program's error handler.

    MPICH returns the code as that handler has left it, and Open MPI the original one.
    """
    state = context.state
    if state[:1] != [_HANDLED]:
        return None
    if state[1] and not context.is_open_mpi:
        return unpack_integers(context.call.scratch)[0]
    return int(state[1])


@register_handler("Refuse_call", needs_init=False)
def refuse_call(context: Context, description: bytes) -> Fatal:
    return Fatal(
        f"Rank {context.call.rank} called {description.decode()}, which tideover does not "
        f"support. docs/mpi.md lists the supported routines."
    )


@register_handler("Raise_error", needs_init=False)
def raise_error(context: Context, error_class: int, message: bytes) -> None:
    raise MpiError(error_class, message.decode())


@register_handler("Raise_code")
def raise_code(context: Context, code: int) -> None:
    raise MpiError(ErrorClass.OTHER, f"A generalized request's callback returned {code}.", code)


@register_handler("Comm_call_errhandler", "Win_call_errhandler", "File_call_errhandler")
def call_error_handler(context: Context, owner: Owner, code: int) -> object:
    message = _describe_code(context, code).decode(errors="replace")
    return _call_error_handler(context, owner, code, message, 0) or None


@register_handler(
    "Comm_create_errhandler", "File_create_errhandler", "Win_create_errhandler", "Errhandler_create"
)
def create_error_handler(context: Context, function: int, adapter: int) -> int:
    check_argument(function, "The function is a null pointer.")
    handle = context.tables.allocate_handle("errhandler")
    handler = ErrorHandler(handle, function, adapter, context.call.binding)
    context.tables.error_handlers[handle] = handler
    return handle


def retain_error_handler(tables: Tables, handle: int) -> int:
    tables.error_handlers[handle].reference_count += 1
    return handle


def release_error_handler(tables: Tables, handle: int) -> None:
    handler = tables.error_handlers[handle]
    handler.reference_count -= 1
    if handler.function and not handler.reference_count:
        del tables.error_handlers[handle]
        tables.release_handle("errhandler", handle)


@register_handler(
    "Comm_set_errhandler", "File_set_errhandler", "Win_set_errhandler", "Errhandler_set"
)
def set_error_handler(context: Context, owner: Owner, handler: ErrorHandler) -> None:
    previous_handle = _get_handler_handle(context.tables, owner)
    if owner:
        owner.error_handler = handler.handle
    else:
        context.tables.file_error_handler = handler.handle
    if isinstance(owner, Communicator | Window):
        owner.is_handler_unset = False
        context.call.invalidate((owner.handle, "error handler"))
    retain_error_handler(context.tables, handler.handle)
    release_error_handler(context.tables, previous_handle)


@register_handler(
    *("Comm_get_errhandler", "File_get_errhandler", "Win_get_errhandler", "Errhandler_get"),
    is_cached=True,
)
def get_error_handler(context: Context, owner: Owner) -> int:
    """The reference count of a predefined handler has no effect."""
    handle = _get_handler_handle(context.tables, owner)
    is_predefined = not context.tables.error_handlers[handle].function
    context.is_repeatable = is_predefined and isinstance(owner, Communicator | Window)
    context.dependencies.add((context.call.arguments[0], "error handler"))
    return retain_error_handler(context.tables, handle)


@register_handler("Errhandler_free", is_cached=True, needs_init=False)
def free_error_handler(context: Context, handler: ErrorHandler) -> int:
    tables, context.is_repeatable = context.tables, not handler.function
    owners: list[Owner] = [None, *tables.communicators.values(), *tables.files.values()]
    owners += tables.windows.values()
    user_count = sum(_get_handler_handle(tables, item) == handler.handle for item in owners)
    is_owned = not handler.function or handler.reference_count > user_count
    check_argument(is_owned, "The error handler has been freed.", ErrorClass.ERRHANDLER)
    release_error_handler(context.tables, handler.handle)
    return HANDLES["ERRHANDLER_NULL"]


def _find_class(context: Context, code: int) -> int | None:
    if code in context.tables.user_errors:
        return context.tables.user_errors[code].error_class
    if context.is_open_mpi:
        return code if 0 <= code <= context.integers["ERR_LASTCODE"] else None
    return code % (1 << _CLASS_BIT_COUNT)


def _describe_code(context: Context, code: int) -> bytes:
    if code in context.tables.user_errors:
        return context.tables.user_errors[code].text
    error_class = _find_class(context, code)
    name = None if error_class is None else list_error_classes(context.abi).get(error_class)
    if name is None:
        return f"Unknown error code {code}".encode()
    message = context.tables.error_messages.get(code >> _CLASS_BIT_COUNT)
    return f"MPI_{name}{f' in {message}' if message else ''}".encode()


@register_handler("Error_class", is_cached=True, needs_init=False)
def get_error_class(context: Context, code: int) -> int | None:
    error_class = _find_class(context, code)
    check_argument(error_class is not None, f"The error code {code} is unknown.")
    return error_class


@register_handler("Error_string", needs_init=False)
def get_error_string(context: Context, code: int) -> tuple[bytes, int]:
    get_error_class(context, code)
    text = _describe_code(context, code)[: context.integers["MAX_ERROR_STRING"] - 1]
    return text, len(text)


def get_last_used_code(context: Context) -> int:
    return max(context.tables.user_errors, default=context.integers["ERR_LASTCODE"])


def _get_user_error(context: Context, code: int) -> UserError:
    is_known = code in context.tables.user_errors
    check_argument(is_known, f"The program has not added the error code {code}.")
    return context.tables.user_errors[code]


def _add_user_error(context: Context, error_class: int | None) -> int:
    code = get_last_used_code(context) + 1
    context.tables.user_errors[code] = UserError(code if error_class is None else error_class)
    context.call.invalidate(LIBRARY_STATE)
    return code


@register_handler("Add_error_class", needs_init=False)
def add_error_class(context: Context) -> int:
    return _add_user_error(context, None)


@register_handler("Add_error_code", needs_init=False)
def add_error_code(context: Context, error_class: int) -> int:
    is_class = _find_class(context, error_class) == error_class
    check_argument(is_class, f"{error_class} is not an error class.")
    return _add_user_error(context, error_class)


@register_handler("Add_error_string", needs_init=False)
def add_error_string(context: Context, code: int, text: bytes) -> None:
    _get_user_error(context, code).text = text


@register_handler("Remove_error_string", needs_init=False)
def remove_error_string(context: Context, code: int) -> None:
    _get_user_error(context, code).text = b""


@register_handler("Remove_error_class", "Remove_error_code", needs_init=False)
def remove_user_error(context: Context, code: int) -> None:
    user_errors = context.tables.user_errors
    is_class = _get_user_error(context, code).error_class == code
    is_expected = is_class == context.call.name.endswith("class")
    check_argument(is_expected, f"{code} is an error {'class' if is_class else 'code'}.")
    code_count = sum(item.error_class == code for item in user_errors.values())
    check_argument(code_count <= 1, f"The error class {code} still has codes.", ErrorClass.OTHER)
    check_argument(not user_errors[code].text, f"{code} still has a string.", ErrorClass.OTHER)
    del user_errors[code]
    context.call.invalidate(LIBRARY_STATE)
