"""Generates the client's C headers from the protocol, the table of routines and an ABI."""

import struct
from collections.abc import Iterable, Iterator

from tideover.compiled.calls import protocol
from tideover.compiled.calls.abi import OPEN_MPI, Abi
from tideover.compiled.calls.routines import (
    LOCAL_NAMES,
    ROUTINES,
    UNSUPPORTED_NAMES,
    Parameter,
    Routine,
)

_HANDLE_KINDS = ("comm", "type", "op", "group", "handle")
# A scalar's type in C and in Fortran. Any other parameter is an address in both.
_SCALAR_TYPES = {
    **dict.fromkeys(("int", "bool", "rank"), ("int", "int")),
    **dict.fromkeys(_HANDLE_KINDS, ("handle_t", "int")),
    **dict.fromkeys(("aint", "value"), ("long", "long")),
    "oldaint": ("long", "int"),
}
_ITEM_SIZES = {"ints": "4", "aints": "8", "oldaints": "(binding == BINDING_C ? 8 : 4)"}
_BUFFER_KINDS = ("buffer", "data")
_TYPE_NAMES = {"type": "datatype"}


def generate_protocol_header(abi: Abi) -> str:
    values = {name: value for name, value in vars(protocol).items() if name.isupper()}
    values |= {"PROC_NULL": abi.integers["PROC_NULL"], "ERROR_OFFSET": abi.error_offset}
    values |= {"IS_OPEN_MPI": abi is OPEN_MPI, "STATUS_SIZE": struct.calcsize(abi.status_format)}
    return "".join(f"#define {name} {value:d}L\n" for name, value in values.items())


def generate_entry_points(abi: Abi) -> str:
    lines = [*_define_constants(abi), *_define_helper_routines(abi)]
    for opcode, routine in enumerate(ROUTINES, protocol.FIRST_ROUTINE_OPCODE):
        lines += _define_forwarder(routine, opcode)
        lines += _define_entry_points(routine, abi)
    for name in UNSUPPORTED_NAMES:
        symbols = [*_list_c_symbols(name), f"mpi_{name.lower()}_"]
        lines += _define_function("void", symbols, [], f'refuse_call("MPI_{name}");')
    return "\n".join(lines) + "\n"


def _list_c_symbols(name: str) -> list[str]:
    return [f"MPI_{name}", f"PMPI_{name}"]


def _list_fortran_symbols(name: str, suffixes: Iterable[str] = ("_", "_f08_")) -> list[str]:
    return [f"{prefix}mpi_{name.lower()}{suffix}" for suffix in suffixes for prefix in ("", "p")]


def _define_function(
    result_type: str, symbols: list[str], parameters: list[str], body: str
) -> Iterator[str]:
    parameter_list = ", ".join(parameters) or "void"
    yield f"EXPORT {result_type} {symbols[0]}({parameter_list}) {{ {body} }}"
    for alias in symbols[1:]:
        attribute = f'__attribute__((alias("{symbols[0]}")))'
        yield f"EXPORT {result_type} {alias}({parameter_list}) {attribute};"


def _define_forwarder(routine: Routine, opcode: int) -> Iterator[str]:
    """Define `call_NAME`, which takes the same arguments for every binding."""
    parameters = [parameter for parameter in routine.parameters if not parameter.is_c_only]
    declarations, words = [], []
    for index, parameter in enumerate(parameters):
        if parameter.kind in _BUFFER_KINDS:
            declarations.append(f"struct buffer a{index}")
        else:
            declarations.append(
                f"{'long ' if parameter.kind in _SCALAR_TYPES else 'void *'}a{index}"
            )
        if parameter.kind == "string":
            declarations.append(f"long length{index}")
        words += _list_words(parameters, index)
    yield f"static void call_{routine.name}({', '.join(['int binding', *declarations])}) {{"
    yield "    attach_channel();"
    if routine.has_shortcut:
        arguments = "".join(f", a{index}" for index in range(len(parameters)))
        yield f"    if (try_{routine.name}(binding{arguments})) return;"
    if {"op", "type"} <= {parameter.kind for parameter in parameters}:
        yield "    report_float_mode();"
    if routine.name not in LOCAL_NAMES:
        yield f"    long *record = begin_record({opcode}, binding, {len(words)});"
        yield from (f"    record[{index}] = {word};" for index, word in enumerate(words, 2))
        is_deferred = "record[3] > 0" if parameters and parameters[0].kind == "data" else "1"
        yield f"    end_record(record, {is_deferred if routine.is_deferred else 0});"
    yield "}"


def _list_words(parameters: list[Parameter], index: int) -> list[str]:
    """Return the C expressions of a parameter's words in the record."""
    (kind, length, _), name = parameters[index], f"a{index}"
    if length is not None:
        size = _ITEM_SIZES.get(kind.lstrip("&"), "get_handle_size(binding)")
        size += f" * a{length}" if length >= 0 else ""
        return [f"(long){name}", f"append_data(record, {name}, {size})"]
    if kind == "buffer":
        return [f"(long){name}.address", f"append_section(record, {name})"]
    if kind == "data":
        kinds = [parameter.kind for parameter in parameters]
        count_index, type_index = kinds.index("int", index), kinds.index("type", index)
        items = name
        if kinds[index + 1] == "buffer":  # With MPI_IN_PLACE, a reduction reads its output.
            items = f"(long){name}.address == ADDRESS_IN_PLACE ? a{index + 1} : {name}"
        count = f"a{count_index}"
        if "rank" in kinds:  # A buffer for MPI_PROC_NULL need not exist.
            count = f"a{kinds.index('rank')} == PROC_NULL ? 0 : {count}"
        offset = f"append_items(record, {items}, {count}, a{type_index})"
        return [f"(long){name}.address", offset]
    if kind == "string":
        return [f"length{index}", f"append_data(record, {name}, length{index})"]
    if kind.startswith("~"):
        return [f"(long){name}", f"load_handle(binding, {name}, 0)"]
    if kind == ">request":
        return [f"create_request(binding, {name})"]
    if kind == ">done":
        return [f"(store_handle(binding, {name}, 0, COMPLETED_REQUEST), 0)"]
    if kind in ("pointer", ">ints"):
        return [f"IS_UNWEIGHTED({name}) ? ADDRESS_UNWEIGHTED : (long){name}"]
    return [f"(long){name}"]


def _define_entry_points(routine: Routine, abi: Abi) -> Iterator[str]:
    name = routine.name
    yield from _define_entry_point(routine, _list_c_symbols(name), "BINDING_C", "convert_address")
    symbols = _list_fortran_symbols(name)
    if name == "Alloc_mem":
        symbols.append("mpi_alloc_mem_cptr_")
    elif name == "Buffer_detach":  # mpi_f08 returns the address, as C does.
        parameters = ["void *address", "void *size", "int *error"]
        body = "call_Buffer_detach(BINDING_C, address, size); if (error) *error = 0;"
        yield from _define_function(
            "void", _list_fortran_symbols(name, ["_f08_"]), parameters, body
        )
        symbols = _list_fortran_symbols(name, ["_"])
    yield from _define_entry_point(routine, symbols, "BINDING_FORTRAN", "convert_address")
    if abi is not OPEN_MPI and any(item.kind in _BUFFER_KINDS for item in routine.parameters):
        symbols = _list_fortran_symbols(name, ["_f08ts_"])
        yield from _define_entry_point(routine, symbols, "BINDING_FORTRAN", "convert_descriptor")


def _define_entry_point(
    routine: Routine, symbols: list[str], binding: str, buffer_converter: str
) -> Iterator[str]:
    is_c = binding == "BINDING_C"
    declarations, lengths, arguments, prologue = [], [], [binding], ""
    for index, (kind, _, is_c_only) in enumerate(routine.parameters):
        name = f"a{index}"
        if is_c_only:
            declarations += [f"void *{name}"] * is_c
        elif kind in _SCALAR_TYPES:
            c_type, fortran_type = _SCALAR_TYPES[kind]
            declarations.append(f"{c_type} {name}" if is_c else f"{fortran_type} *{name}")
            arguments.append(name if is_c else f"*{name}")
        else:
            declarations.append(f"void *{name}")
            if kind in _BUFFER_KINDS:
                name = f"{buffer_converter}({name})"
            arguments.append(f"IS_IGNORED({name}) ? 0 : {name}" if kind == "status" else name)
        # Fortran passes each string's length after the other arguments.
        if kind == "string":
            lengths.append(f"int length{index}")
            arguments.append(f"strlen({name})" if is_c else f"length{index}")
        elif kind == ">string" and not is_c:
            lengths.append(f"int length{index}")
            prologue = f"memset({name}, ' ', length{index}); "
    body = f"{prologue}call_{routine.name}({', '.join(arguments)});"
    if is_c:
        return _define_function("int", symbols, declarations, f"{body} return 0;")
    declarations += ["int *error", *lengths]
    return _define_function("void", symbols, declarations, f"{body} if (error) *error = 0;")


def _define_constants(abi: Abi) -> Iterator[str]:
    """Define the predefined handles, and the functions that client.c declares for them."""
    null_request = next(item for item in abi.constants if item.name == "REQUEST_NULL")
    module = "mpi_f08_types" if abi is OPEN_MPI else "mpi_f08_compile_constants"
    for item in abi.constants:
        yield f"EXPORT const int __{module}_MOD_mpi_{item.name.lower()} = {item.handle};"
        if item.symbol:
            yield f"EXPORT struct predefined {item.symbol} = {{{item.handle}, {item.size}}};"
    yield "static void publish_constants(void) {"
    for index, item in enumerate(abi.constants):
        value = f"(long)&{item.symbol}" if item.symbol else item.handle
        yield f"    HEADER[CONSTANTS_OFFSET / 8 + {index}] = {value};"
    yield "}"
    c_value = f"(long)&{null_request.symbol}" if null_request.symbol else null_request.handle
    yield "static long get_null_request(int binding) {"
    yield f"    return binding == BINDING_C ? {c_value} : {null_request.handle};\n}}"
    yield "static long get_dense_size(long type) {"
    if abi is OPEN_MPI:
        is_object = "type >= FIRST_CLIENT_REQUEST + CLIENT_REQUEST_COUNT"
        yield f"    if ({is_object}) return ((struct predefined *)type)->size;"
    yield "    switch (type) {"
    yield from (
        f"    case {item.handle}: return {item.size};" for item in abi.constants if item.size
    )
    yield "    default: return 0;\n    }\n}"


def _define_helper_routines(abi: Abi) -> Iterator[str]:
    """Define the functions and the module procedures that need no server."""
    for name, body in (("Wtime", "return get_time();"), ("Wtick", "return 1e-9;")):
        yield from _define_function(
            "double", _list_c_symbols(name) + _list_fortran_symbols(name), [], body
        )
    for name, operator in (("Aint_add", "+"), ("Aint_diff", "-")):
        body = f"return a {operator} b;"
        yield from _define_function("long", _list_c_symbols(name), ["long a", "long b"], body)
        body = f"return *a {operator} *b;"
        yield from _define_function(
            "long", _list_fortran_symbols(name), ["long *a", "long *b"], body
        )
    symbols = _list_fortran_symbols("F_sync_reg", ["_", "_f08_", "_f08ts_"])
    symbols += [*_list_c_symbols("Pcontrol"), *_list_fortran_symbols("Pcontrol")]
    for name in ("comm_null_copy_fn", "comm_null_delete_fn"):
        symbols += [f"OMPI_C_MPI_{name.upper()}", f"mpi_{name}_"]
        symbols.append(f"__mpi_f08_callbacks_MOD_mpi_{name}")
    yield from _define_function("int", symbols, [], "return 0;")
    parameters = ["long comm", "int key", "void *extra", "void *old", "void **new", "int *flag"]
    body = "*new = old, *flag = 1; return 0;"
    yield from _define_function("int", ["MPIR_Dup_fn", "OMPI_C_MPI_COMM_DUP_FN"], parameters, body)
    for kind in dict.fromkeys(item.kind for item in abi.constants):
        yield from _define_handle_functions(abi, kind)


def _define_handle_functions(abi: Abi, kind: str) -> Iterator[str]:
    """Define the conversions between the bindings, and Fortran's comparison operators."""
    objects = [item for item in abi.constants if item.kind == kind and item.symbol]
    to_c = "".join(f"if (h == {item.handle}) return (long)&{item.symbol}; " for item in objects)
    to_fortran = "".join(
        f"if (h == (long)&{item.symbol}) return {item.handle}; " for item in objects
    )
    name = kind.capitalize()
    yield from _define_function(
        "long", _list_c_symbols(f"{name}_f2c"), ["int h"], f"{to_c}return h;"
    )
    yield from _define_function(
        "int", _list_c_symbols(f"{name}_c2f"), ["long h"], f"{to_fortran}return h;"
    )
    name = _TYPE_NAMES.get(kind, kind)
    for operator, mpich_name, open_mpi_name in (("==", "eq", "eq"), ("!=", "neq", "ne")):
        if abi is OPEN_MPI:
            modules = ("mpi_types", "mpi_f08_types")
            symbols = [f"__{module}_MOD_ompi_{name}_op_{open_mpi_name}" for module in modules]
        else:
            suffixes = (mpich_name, f"f08_{mpich_name}_f", f"f_{mpich_name}_f08")
            symbols = [f"__mpi_f08_types_MOD_mpi_{name}_{suffix}" for suffix in suffixes]
            symbols.append(f"__mpi_constants_MOD_{name}{mpich_name}")
        yield from _define_function(
            "int", symbols, ["int *a", "int *b"], f"return *a {operator} *b;"
        )
