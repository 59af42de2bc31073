"""The keyvals, attributes and names of communicators, datatypes and windows."""

import itertools
from collections.abc import Iterable

from tideover.mpi.calls import Callback
from tideover.mpi.interface.abi import ATTRIBUTE_SLOT_COUNT, Binding, ErrorClass
from tideover.mpi.interface.keyvals import (
    PREDEFINED_KEYVALS,
    find_predefined_keyval,
    get_predefined_value,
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
from tideover.mpi.objects.errors import get_last_used_code
from tideover.mpi.objects.tables import Attribute, Communicator, Datatype, Keyval, Tables, Window

Owner = Communicator | Datatype | Window


def _get_kind(owner: Owner) -> str:
    return {Communicator: "comm", Datatype: "type", Window: "win"}[type(owner)]


def _get_routine_kind(context: Context) -> str:
    return {"Type": "type", "Win": "win"}.get(context.call.name.partition("_")[0], "comm")


def _get_keyval(context: Context, handle: int) -> Keyval:
    keyval = context.tables.keyvals.get(handle)
    if keyval is None or keyval.kind != _get_routine_kind(context):
        raise MpiError(ErrorClass.KEYVAL, f"The keyval {handle} is predefined or invalid.")
    return keyval


@register_handler("Comm_create_keyval", "Type_create_keyval", "Win_create_keyval", "Keyval_create")
def create_keyval(
    context: Context, copy_function: int, delete_function: int, extra_state: int, adapter: int
) -> int:
    handle = context.tables.allocate_handle("keyval", is_positive=context.is_open_mpi)
    kind = _get_routine_kind(context)
    context.tables.keyvals[handle] = Keyval(
        handle, kind, copy_function, delete_function, extra_state, adapter, context.call.binding
    )
    return handle


def _release_keyval(context: Context, handle: int) -> None:
    tables = context.tables
    tables.keyvals[handle].reference_count -= 1
    if not tables.keyvals[handle].reference_count:
        del tables.keyvals[handle]
        tables.release_handle("keyval", handle)
        context.call.invalidate(handle)


def _list_owners(tables: Tables) -> Iterable[Owner]:
    return itertools.chain(
        tables.communicators.values(), tables.datatypes.values(), tables.windows.values()
    )


@register_handler("Comm_free_keyval", "Type_free_keyval", "Win_free_keyval", "Keyval_free")
def free_keyval(context: Context, handle: int) -> int:
    attribute_count = sum(handle in owner.attributes for owner in _list_owners(context.tables))
    is_owned = _get_keyval(context, handle).reference_count > attribute_count
    is_valid = is_owned or not context.is_open_mpi  # MPICH ignores a repeated call.
    check_argument(is_valid, f"The keyval {handle} has been freed.", ErrorClass.KEYVAL)
    if is_owned:
        _release_keyval(context, handle)
    return context.integers["KEYVAL_INVALID"]


def _store_attribute(context: Context, owner: Owner, keyval: int, attribute: Attribute) -> None:
    context.tables.keyvals[keyval].reference_count += keyval not in owner.attributes
    owner.attributes[keyval] = attribute
    context.pool.remove_entry(context.call, owner.handle)
    context.call.invalidate((owner.handle, keyval))


def _remove_attribute(context: Context, owner: Owner, keyval: int) -> None:
    if owner.attributes.pop(keyval, None) is not None:
        _release_keyval(context, keyval)
        context.call.invalidate((owner.handle, keyval))


def discard_attributes(context: Context, owner: Owner) -> None:
    """Remove all attributes without their callbacks."""
    for keyval in list(owner.attributes):
        _remove_attribute(context, owner, keyval)


def _call_function(
    keyval: Keyval, function: int, owner: Owner, arguments: list[tuple[int, bool]], *state: object
) -> Callback:
    """Fortran's further argument is the error code."""
    is_fortran = bool(keyval.binding & Binding.FORTRAN)
    arguments = [(keyval.handle, False), *arguments, *[(0, True)] * is_fortran]
    owner_handle = _get_kind(owner), owner.handle
    encoded_state = encode_state(is_fortran, *state)
    return create_callback(
        keyval.adapter, function, keyval.binding, owner_handle, arguments, encoded_state
    )


def _check_callback_result(context: Context) -> None:
    is_fortran = context.state[0]
    code = unpack_integers(context.call.scratch)[-2] if is_fortran else context.call.result
    if code:
        raise MpiError(ErrorClass.OTHER, f"An attribute's callback returned {code}.", code)


def _start_deletion(context: Context, owner: Owner, handle: int) -> Callback | None:
    keyval = context.tables.keyvals[handle]
    if handle not in owner.attributes or not keyval.delete_function:
        return None
    arguments = [(owner.attributes[handle].value, False), (keyval.extra_state, False)]
    return _call_function(keyval, keyval.delete_function, owner, arguments, owner.handle, handle)


def delete_attributes(context: Context, *owners: Owner) -> Callback | None:
    """Delete the attributes, newest first. Call this in each stage, until it returns None."""
    if context.state:
        _check_callback_result(context)
        _, owner_handle, keyval = context.state
        deleted_owner = next(owner for owner in owners if owner.handle == owner_handle)
        _remove_attribute(context, deleted_owner, keyval)
    for owner in owners:
        for keyval in reversed(list(owner.attributes)):
            if callback := _start_deletion(context, owner, keyval):
                return callback
            _remove_attribute(context, owner, keyval)
    return None


def get_duplicate_handle(context: Context) -> int | None:
    """Return the handle that an earlier stage gave to `copy_attributes`."""
    return int(context.state[1]) if context.state else None


def copy_attributes(context: Context, original: Owner, duplicate: Owner) -> Callback | None:
    """Run the copy callbacks. Call this in each stage, until it returns None."""
    pending = list(original.attributes)
    if context.state:
        _check_callback_result(context)
        _, _, (handle, *pending) = context.state
        value, flag = unpack_integers(context.call.scratch, "q")[3:5]
        if flag and handle in original.attributes:
            attribute = Attribute(value, original.attributes[handle].is_fortran)
            _store_attribute(context, duplicate, handle, attribute)
    for index, handle in enumerate(pending):
        if handle in original.attributes and context.tables.keyvals[handle].copy_function:
            keyval, value = context.tables.keyvals[handle], original.attributes[handle].value
            arguments = [(keyval.extra_state, False), (value, False), (0, True), (0, True)]
            state = duplicate.handle, pending[index:]
            return _call_function(keyval, keyval.copy_function, original, arguments, *state)
    return None


def _delete_value(context: Context, owner: Owner, keyval: int) -> Callback | None:
    if context.state:
        _check_callback_result(context)
        return None
    return _start_deletion(context, owner, _get_keyval(context, keyval).handle)


@register_handler("Comm_set_attr", "Type_set_attr", "Win_set_attr", "Attr_put")
def set_attribute(context: Context, owner: Owner, keyval: int, value: int) -> Callback | None:
    if callback := _delete_value(context, owner, keyval):
        return callback
    handle = _get_keyval(context, keyval).handle
    _store_attribute(context, owner, handle, Attribute(value, context.is_fortran))
    return None


@register_handler("Comm_delete_attr", "Type_delete_attr", "Win_delete_attr", "Attr_delete")
def delete_attribute(context: Context, owner: Owner, keyval: int) -> Callback | None:
    if callback := _delete_value(context, owner, keyval):
        return callback
    _remove_attribute(context, owner, keyval)
    return None


@register_handler("Comm_get_attr", "Type_get_attr", "Win_get_attr", "Attr_get", is_cached=True)
def get_attribute(
    context: Context, owner: Owner, keyval: int, slots_address: int
) -> tuple[int | None, bool]:
    name = find_predefined_keyval(context.abi, _get_kind(owner), keyval)
    context.dependencies |= {LIBRARY_STATE} if name else {keyval, (owner.handle, keyval)}
    if name is not None and isinstance(owner, Window):
        return _get_window_attribute(context, owner, name), True
    if name is None:
        attribute = owner.attributes.get(_get_keyval(context, keyval).handle)
        if attribute is None:
            return None, False
    else:
        value = get_predefined_value(
            context.abi, name, context.rank_count, context.tables.application_index
        )
        if value is None:
            return None, False
        value = get_last_used_code(context) if name == "LASTUSEDCODE" else value
        attribute = Attribute(value, True, PREDEFINED_KEYVALS["comm"].index(name))
    if context.is_fortran or not attribute.is_fortran:
        return attribute.value, True
    if attribute.slot is None:
        attribute.slot = _find_free_slot(context.tables)
    address = slots_address + 8 * attribute.slot
    context.write_integers(address, [attribute.value], "q")
    return address, True


def _get_window_attribute(context: Context, window: Window, name: str) -> int:
    """C gets a pointer to each value but the base."""
    rank = context.tables.communicators[window.communicator].rank
    values = {
        "WIN_SIZE": window.sizes[rank],
        "WIN_DISP_UNIT": window.units[rank],
        "WIN_CREATE_FLAVOR": context.integers[f"WIN_FLAVOR_{window.flavor}"],
        "WIN_MODEL": context.integers["WIN_UNIFIED"],
    }
    if context.is_fortran or name not in values:
        return values.get(name, window.base)
    context.write_integers(window.attributes_address, list(values.values()), "q")
    return window.attributes_address + 8 * list(values).index(name)


def _find_free_slot(tables: Tables) -> int:
    used = {item.slot for owner in _list_owners(tables) for item in owner.attributes.values()}
    for slot in range(len(PREDEFINED_KEYVALS["comm"]), ATTRIBUTE_SLOT_COUNT):
        if slot not in used:
            return slot
    raise MpiError(ErrorClass.NO_MEM, f"C reads over {len(used)} attributes that Fortran has set.")


@register_handler("Comm_set_name", "Type_set_name", "Win_set_name")
def set_name(context: Context, owner: Owner, name: bytes) -> None:
    owner.name = name[: context.integers["MAX_OBJECT_NAME"] - 1]
    context.pool.remove_entry(context.call, owner.handle)
    context.call.invalidate((owner.handle, "name"))


@register_handler("Comm_get_name", "Type_get_name", "Win_get_name", is_cached=True)
def get_name(context: Context, owner: Owner | None) -> tuple[bytes, int]:
    kind = _get_routine_kind(context).replace("type", "datatype")
    name = f"MPI_{kind.upper()}_NULL".encode() if owner is None else owner.name
    context.dependencies.add((context.call.arguments[0], "name"))
    return name, len(name)
