"""Info objects, which are valid also before MPI_Init."""

from tideover.mpi.interface.abi import HANDLES, ErrorClass
from tideover.mpi.objects.context import Context, check_argument, register_handler
from tideover.mpi.objects.tables import Info


@register_handler("Info_create", needs_init=False)
def create_info(context: Context, entries: dict[bytes, bytes] | None = None) -> int:
    handle = context.tables.allocate_handle("info")
    context.tables.infos[handle] = Info(handle, dict(entries or {}))
    return handle


@register_handler("Info_dup", needs_init=False)
def duplicate_info(context: Context, info: Info) -> int:
    return create_info(context, info.entries)


@register_handler("Info_create_env", needs_init=False)
def create_environment_info(context: Context) -> int:
    return duplicate_info(context, context.tables.infos[HANDLES["INFO_ENV"]])


@register_handler("Info_free", needs_init=False)
def free_info(context: Context, info: Info) -> int:
    is_predefined = info.handle == HANDLES["INFO_ENV"]
    check_argument(not is_predefined, "MPI_INFO_ENV cannot be freed.", ErrorClass.INFO)
    del context.tables.infos[info.handle]
    context.tables.release_handle("info", info.handle)
    context.call.invalidate(info.handle)
    return HANDLES["INFO_NULL"]


def _check_length(context: Context, text: bytes, limit_name: str, error_class: int) -> None:
    """Open MPI's limits include the terminating null, and it refuses an empty value."""
    limit = context.integers[limit_name] - context.is_open_mpi
    minimum = int(context.is_open_mpi or error_class == ErrorClass.INFO_KEY)
    message = f"The string has {len(text)} characters, and must have {minimum} to {limit}."
    check_argument(minimum <= len(text) <= limit, message, error_class)


def _find_value(context: Context, info: Info, key: bytes) -> bytes | None:
    _check_length(context, key, "MAX_INFO_KEY", ErrorClass.INFO_KEY)
    return info.entries.get(_trim_string(context, key))


def _trim_string(context: Context, text: bytes) -> bytes:
    return text.strip(b" ") if context.is_fortran else text


@register_handler("Info_set", needs_init=False)
def set_entry(context: Context, info: Info, key: bytes, value: bytes) -> None:
    _check_length(context, key, "MAX_INFO_KEY", ErrorClass.INFO_KEY)
    _check_length(context, value, "MAX_INFO_VAL", ErrorClass.INFO_VALUE)
    info.entries[_trim_string(context, key)] = _trim_string(context, value)
    context.call.invalidate(info.handle)


@register_handler("Info_delete", needs_init=False)
def delete_entry(context: Context, info: Info, key: bytes) -> None:
    is_present = _find_value(context, info, key) is not None
    check_argument(is_present, f"The info object has no key {key!r}.", ErrorClass.INFO_NOKEY)
    del info.entries[_trim_string(context, key)]
    context.call.invalidate(info.handle)


@register_handler("Info_get", is_cached=True, needs_init=False)
def get_value(context: Context, info: Info, key: bytes, length: int) -> tuple[bytes | None, bool]:
    check_argument(length >= 0, f"The length {length} is negative.")
    value = _find_value(context, info, key)
    return (None, False) if value is None else (value[:length], True)


@register_handler("Info_get_string", is_cached=True, needs_init=False)
def get_string(
    context: Context, info: Info, key: bytes, size: int
) -> tuple[int | None, bytes | None, bool]:
    """In C, both sizes include the terminating null."""
    check_argument(size >= 0, f"The buffer's size {size} is negative.")
    value, null_size = _find_value(context, info, key), int(not context.is_fortran)
    if value is None:
        return None, None, False
    return len(value) + null_size, value[: size - null_size] if size else None, True


@register_handler("Info_get_valuelen", is_cached=True, needs_init=False)
def get_value_length(context: Context, info: Info, key: bytes) -> tuple[int | None, bool]:
    value = _find_value(context, info, key)
    return (None, False) if value is None else (len(value), True)


@register_handler("Info_get_nkeys", is_cached=True, needs_init=False)
def count_keys(context: Context, info: Info) -> int:
    return len(info.entries)


@register_handler("Info_get_nthkey", is_cached=True, needs_init=False)
def get_key(context: Context, info: Info, index: int) -> bytes:
    is_valid = 0 <= index < len(info.entries)
    check_argument(is_valid, f"The info object has no key number {index}.")
    return list(info.entries)[index]
