"""Decodes a call's inputs and writes its outputs, as the table of routines describes them."""

import contextlib
import functools
from collections.abc import Sequence
from typing import Any

from tideover.mpi.calls import Input
from tideover.mpi.data_plane.constants import NO_ARGUMENT, SCALAR_PART, STRING_PART
from tideover.mpi.interface.abi import (
    HANDLES,
    MPICH,
    PREDEFINED_HANDLES,
    Binding,
    ErrorClass,
    limit_count,
)
from tideover.mpi.interface.routines import ROUTINES, Parameter, Routine
from tideover.mpi.objects.context import Context, MpiError, check_argument, pack_integers
from tideover.mpi.objects.tables import Datatype, Tables
from tideover.mpi.objects.type_maps import get_predefined_maps

# By the kind of a handle: its table, its name in messages, and the class of its errors.
_OBJECT_KINDS = {
    "comm": ("communicators", "communicator", ErrorClass.COMM),
    "group": ("groups", "group", ErrorClass.GROUP),
    "type": ("datatypes", "datatype", ErrorClass.TYPE),
    "op": ("operations", "operation", ErrorClass.OP),
    "info": ("infos", "info object", ErrorClass.INFO),
    "file": ("files", "file", ErrorClass.FILE),
    "win": ("windows", "window", ErrorClass.WIN),
    "errhandler": ("error_handlers", "error handler", ErrorClass.ERRHANDLER),
}
_NULL_HANDLES = {item.kind: item.handle for item in PREDEFINED_HANDLES if "_NULL" in item.name}
_TYPE_NAMES = {item.handle: item.name for item in PREDEFINED_HANDLES if item.kind == "type"}
_TYPE_NAMES[HANDLES["C_FLOAT_COMPLEX"]] = "C_COMPLEX"
_SPECIAL_RANKS = ("PROC_NULL", "ANY_SOURCE", "ROOT")
_STATUS_IGNORE, _STATUS_WORD_COUNT = 1, 5


def find_datatype(tables: Tables, handle: int) -> Datatype | None:
    if handle not in tables.datatypes and (type_map := get_predefined_maps().get(handle)):
        prefix = "MPIX" if _TYPE_NAMES[handle].endswith("FLOAT16") else "MPI"
        name = f"{prefix}_{_TYPE_NAMES[handle]}".encode()
        tables.datatypes[handle] = Datatype(handle, type_map, True, True, name)
    return tables.datatypes.get(handle)


def get_object(context: Context, kind: str, handle: int) -> Any:
    table_name, noun, error_class = _OBJECT_KINDS[kind]
    table = getattr(context.tables, table_name)
    item = find_datatype(context.tables, handle) if kind == "type" else table.get(handle)
    if item is None:
        problem = "is null" if handle == _NULL_HANDLES[kind] else "is unknown or has been freed"
        if kind == "info" and not context.is_open_mpi:
            error_class = ErrorClass.ARG
        raise MpiError(error_class, f"The {noun} {problem}.")
    context.dependencies.add(handle)
    return item


def _get_format(context: Context, routine: Routine, kind: str) -> str:
    """Return the `struct` code of one item."""
    return "q" if _get_item_size(routine.is_large, kind, context.call.binding) == 8 else "i"


@functools.cache
def _get_item_size(is_large: bool, kind: str, binding: int) -> int:
    is_wide = kind in ("aint", "address", "pointer") or (kind == "count" and is_large)
    is_wide = is_wide or (kind == "file" and not binding)  # It is a pointer there.
    return 8 if is_wide or (kind == "oldaint" and not binding & Binding.FORTRAN) else 4


def list_inputs(routine: Routine) -> list[Input]:
    """Return what `decode_inputs` reads. Of a status, that is the count and the cancellation."""
    inputs = []
    for index, parameter in enumerate(routine.parameters):
        kind, length = parameter.kind, parameter.length
        if parameter.direction == ">" or parameter.is_c_only:
            continue
        if kind in ("string", "status"):
            sizes = [STRING_PART if kind == "string" else 8] * 2
        elif length is None and not parameter.direction:
            sizes = [SCALAR_PART] * 2
        else:
            sizes = [_get_item_size(routine.is_large, kind, item) for item in (0, Binding.FORTRAN)]
        inputs.append(Input(index, NO_ARGUMENT if length is None else int(length), *sizes))
    return inputs


def decode_inputs(context: Context, routine: Routine) -> list[Any]:
    return [
        _decode_input(context, routine, parameter, argument)
        for parameter, argument in zip(routine.parameters, context.call.arguments, strict=True)
        if (parameter.direction != ">" or parameter.kind == "buffer") and not parameter.is_c_only
    ]


def _decode_input(context: Context, routine: Routine, parameter: Parameter, argument: int) -> Any:
    kind = parameter.kind
    if kind == "string":
        return context.call.memory.read_string(argument)
    if kind == "status":
        check_argument(argument != _STATUS_IGNORE, "The status is MPI_STATUS_IGNORE.")
        return context.read_integers(argument, _STATUS_WORD_COUNT)
    if kind == "buffer" or (parameter.length is None and not parameter.direction):
        values: Sequence[Any] = (argument,)
    else:
        length = 1 if parameter.length is None else context.call.arguments[int(parameter.length)]
        is_count = routine.name.startswith("Type_") and "array" not in routine.name
        error_class = ErrorClass.COUNT if is_count else ErrorClass.ARG
        check_argument(length >= 0, f"The array length {length} is negative.", error_class)
        values = context.read_integers(argument, length, _get_format(context, routine, kind))
        if kind == "rank":
            ranks = {context.integers[name]: MPICH.integers[name] for name in _SPECIAL_RANKS}
            values = tuple(ranks.get(rank, rank) for rank in values)
    if kind in _OBJECT_KINDS and not parameter.is_unchecked:
        if parameter.is_nullable and argument == _NULL_HANDLES[kind]:
            return None
        values = [get_object(context, kind, handle) for handle in values]
    return values[0] if parameter.length is None else values


@functools.cache
def _list_output_indices(name: str) -> list[int]:
    """A handler gets a buffer's address as an input."""
    parameters = enumerate(ROUTINES[name].parameters)
    return [index for index, item in parameters if item.direction and item.kind != "buffer"]


def check_output_addresses(context: Context, routine: Routine) -> None:
    """Fail before the handler has any effect. An array may be null, since it may be empty."""
    for index in _list_output_indices(routine.name):
        is_valid = context.call.arguments[index] or routine.parameters[index].length is not None
        check_argument(is_valid, f"Argument {index + 1} is a null pointer.")


def clear_communicator_outputs(context: Context, routine: Routine) -> None:
    """A constructor that has failed returns MPI_COMM_NULL, if the address is valid."""
    for index, parameter in enumerate(routine.parameters):
        if parameter.kind == "comm" and parameter.direction == ">":
            with contextlib.suppress(OSError):
                context.call.write_output(index, pack_integers([HANDLES["COMM_NULL"]]))


def write_outputs(context: Context, routine: Routine, result: Any) -> None:
    indices = _list_output_indices(routine.name)
    outputs = (result,) if len(indices) == 1 else result or ()
    for index, output in zip(indices, outputs, strict=True):
        if output is not None:
            data = _encode_output(context, routine, routine.parameters[index], output)
            if data:
                context.call.write_output(index, data)


def _encode_output(context: Context, routine: Routine, parameter: Parameter, output: Any) -> bytes:
    kind = parameter.kind
    if kind == "string":
        return bytes(output) + b"\0"
    values = [output] if parameter.length is None and kind != "status" else output
    if kind == "rank":
        ranks = {MPICH.integers[name]: context.integers[name] for name in _SPECIAL_RANKS}
        values = [ranks.get(rank, rank) for rank in values]
    code = _get_format(context, routine, kind)
    if code == "i" and kind == "count":
        values = [limit_count(value) for value in values]
    elif code == "i":
        values = [(value + 2**31) % 2**32 - 2**31 for value in values]
    return pack_integers(values, code)
