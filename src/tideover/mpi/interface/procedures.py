"""Generates the client's symbols that are not in the table of routines, and names all symbols.

They are the functions that return a value, handle conversions, predefined callbacks, and what
Fortran's modules define.
"""

from collections.abc import Iterator

from tideover.mpi.interface.abi import HANDLE_KINDS, MPICH, OPEN_MPI, PREDEFINED_HANDLES, Abi

_STATUS_CONVERSIONS = ("c2f", "f2c", "c2f08", "f082c", "f082f", "f2f08")
# The size in bytes of each type of MPI_Sizeof, by its name in `use mpi` and in mpi_f08.
_MPICH_SIZES = {"ch1": 1, "l4": 4, "r4": 4, "r8": 8, "cx8": 8, "cx16": 16}
_MPICH_SIZES |= {f"i{size}": size for size in (1, 2, 4, 8)}
_MPICH_SIZES |= {"ch": 1, "l": 4, "r": 4, "d": 8, "cx": 8, "dcx": 16, "i": 4}  # Intel MPI's names.
_NUMERIC_SIZES = {
    **{f"int{bits}": bits // 8 for bits in (8, 16, 32, 64)},
    **{f"real{bits}": bits // 8 for bits in (32, 64, 128)},
    **{f"complex{bits}": bits // 4 for bits in (32, 64, 128)},
}
_F08_SIZES = {"character": 1, "logical": 4}


def list_c_symbols(name: str, prefix: str = "MPI") -> list[str]:
    return [f"{prefix}_{name}", f"P{prefix}_{name}"]


def list_fortran_symbols(name: str, prefix: str = "mpi") -> list[str]:
    prefixes = prefix, f"p{prefix}"
    return [f"{item}_{name.lower()}{suffix}" for item in prefixes for suffix in ("_", "__")]


def list_f08_symbols(name: str, suffix: str, prefix: str = "mpi") -> list[str]:
    return [f"{item}_{name.lower()}_{suffix}_" for item in (prefix, f"p{prefix}", f"p{prefix}r")]


def _list_module_symbols(module: str, name: str, flang_kind: str = "P") -> list[str]:
    """Return the symbols with gfortran, Intel's compilers and flang.

    `flang_kind` is "P" for a procedure, and "EC" for a constant.
    """
    return [f"__{module}_MOD_{name}", f"{module}_mp_{name}_", f"_QM{module}{flang_kind}{name}"]


def define_function(
    result_type: str, symbols: list[str], parameters: list[str], body: str
) -> Iterator[str]:
    yield f"EXPORT {result_type} {symbols[0]}({', '.join(parameters) or 'void'}) {{ {body} }}"
    yield " ".join(f"ALIAS({symbols[0]}, {alias})" for alias in symbols[1:])


def define_procedures(abi: Abi) -> Iterator[str]:
    yield from _define_functions(abi)
    yield from _define_status_functions()
    yield from _define_callbacks()
    yield from _define_cxx_imports(abi)
    yield from _define_sizeof(abi)
    for kind in HANDLE_KINDS:
        yield from _define_handle_functions(abi, kind)
    module = "mpi_f08_types" if abi is OPEN_MPI else "mpi_f08_compile_constants"
    for item in PREDEFINED_HANDLES:
        handle = item.open_mpi_handle if abi is OPEN_MPI else item.handle
        synonyms = {"LONG_LONG_INT": ["LONG_LONG"], "C_FLOAT_COMPLEX": ["C_COMPLEX"]}
        synonyms["CXX_FLOAT_COMPLEX"] = ["CXX_COMPLEX"]
        for name in [item.name, *synonyms.get(item.name, [])] if handle is not None else []:
            symbols = _list_module_symbols(module, f"mpi_{name.lower()}", "EC")
            yield from (f"EXPORT const int {symbol} = {handle};" for symbol in symbols)


def _list_all_fortran_symbols(name: str) -> list[str]:
    return list_fortran_symbols(name) + list_f08_symbols(name, "f08")


def _list_callback_symbols(name: str) -> list[str]:
    symbols = [*list_fortran_symbols(name), f"mpi_{name}"]  # Intel's mpi_f08 has BIND(C).
    return symbols + _list_module_symbols("mpi_f08_callbacks", f"mpi_{name}")


def _define_functions(abi: Abi) -> Iterator[str]:
    for name, value in (("Wtime", "read_clock() - start_seconds"), ("Wtick", "1e-9")):
        symbols = list_c_symbols(name) + list_f08_symbols(name, "f08")
        yield from define_function("double", symbols, [], f"return {value};")
        if abi is MPICH and name == "Wtime":
            value = f"wrapper_Wtime ? ((double (*)(void))wrapper_Wtime)() : {value}"
        yield from define_function("double", list_fortran_symbols(name), [], f"return {value};")
    for name, operator in (("Aint_add", "+"), ("Aint_diff", "-")):
        for symbols, star in ((list_c_symbols(name), ""), (_list_all_fortran_symbols(name), "*")):
            parameters = [f"uint64_t {star}a", f"uint64_t {star}b"]
            body = f"return {star}a {operator} {star}b;"
            yield from define_function("uint64_t", symbols, parameters, body)
    body = "if (wrapper_Pcontrol) ((int (*)(int, ...))wrapper_Pcontrol)(*level);" * (abi is MPICH)
    yield from define_function("void", list_fortran_symbols("Pcontrol"), ["int *level"], body)
    symbols = [*list_c_symbols("Pcontrol"), *list_f08_symbols("Pcontrol", "f08")]
    symbols += [*_list_all_fortran_symbols("F_sync_reg"), *list_f08_symbols("F_sync_reg", "f08ts")]
    symbols += _list_callback_symbols("conversion_fn_null")
    # A program that asks for support of a GPU gets the answer "no".
    for name in ("cuda", "rocm", "hip", "ze"):
        symbols += list_c_symbols(routine := f"Query_{name}_support", "MPIX")
        symbols += list_fortran_symbols(routine, "mpix") + list_f08_symbols(routine, "f08", "mpix")
    yield from define_function("int", symbols, [], "return 0;")
    body = 'return tideover_call("Set_step", C_BINDING, (int64_t[]){word, (int64_t)is_due}, 2);'
    parameters = ["int64_t word", "int *is_due"]
    yield from define_function("int", list_c_symbols("Set_step", "MPIX"), parameters, body)
    body = 'return tideover_call("Set_step_count", C_BINDING, &count, 1);'
    symbols = list_c_symbols("Set_step_count", "MPIX")
    yield from define_function("int", symbols, ["int64_t count"], body)
    body = 'return tideover_call("Wait_step", C_BINDING, NULL, 0);'
    yield from define_function("int", list_c_symbols("Wait_step", "MPIX"), [], body)
    body = 'return tideover_call("Omit_barriers", C_BINDING, NULL, 0);'
    yield from define_function("int", ["MPIX_Omit_barriers"], [], body)


def _define_cxx_imports(abi: Abi) -> Iterator[str]:
    """Define the private symbols that the real C++ library needs to load."""
    if abi is MPICH:  # The prefix differs between its versions.
        names = "Keyval_set_proxy", "Errhandler_set_cxx"
        symbols = [f"{prefix}_{name}" for prefix in ("MPII", "MPIR") for name in names]
    elif abi is OPEN_MPI:
        names = "attr_create_keyval", "errhandler_create"
        symbols = [f"ompi_{name}" for name in (*names, "errhandler_invoke")]
        # MPI::Init writes to the first object, which has 1,024 bytes in Open MPI 4.
        yield """EXPORT int64_t ompi_mpi_errors_throw_exceptions[128], ompi_errcodes_intern[128],
            ompi_registered_datareps[128], ompi_errcode_intern_lastused;"""
    else:
        return
    body = 'CALL("Refuse_call", C_BINDING, (int64_t)"a C++ routine that registers a callback");'
    yield from define_function("void", symbols, [], body)


def _define_status_functions() -> Iterator[str]:
    """A status has the same bytes in every language."""
    symbols = [item for name in _STATUS_CONVERSIONS for item in list_c_symbols(f"Status_{name}")]
    yield from define_function("int", symbols, ["Status *a", "Status *b"], "*b = *a; return 0;")
    functions = {
        f"Status_{name}": (["Status *a", "Status *b"], "*b = *a;") for name in ("f082f", "f2f08")
    }
    for field in ("source", "tag", "error"):
        getter = ["Status *status", "int *value"], f"*value = status->{field};"
        setter = ["Status *status", "int *value"], f"status->{field} = *value;"
        functions |= {f"Status_get_{field}": getter, f"Status_set_{field}": setter}
        symbols = list_c_symbols(f"Status_get_{field}")
        yield from define_function("int", symbols, getter[0], f"{getter[1]} return 0;")
        symbols, body = list_c_symbols(f"Status_set_{field}"), f"status->{field} = value; return 0;"
        yield from define_function("int", symbols, ["Status *status", "int value"], body)
    for name, (parameters, body) in functions.items():
        symbols = _list_all_fortran_symbols(name)
        for prefix in ("mpi", "pmpi"):
            symbols += _list_module_symbols("mpi_f08_types", f"{prefix}_{name.lower()}")
        body += " if (error) *error = 0;"
        yield from define_function("void", symbols, [*parameters, "int *error"], body)


def _define_callbacks() -> Iterator[str]:
    leading = ["void *handle", "void *keyval", "void *extra_state"]
    for prefix in ("", "comm_", "type_", "win_"):
        value_type = "int64_t" if prefix else "int"
        copy_parameters = [*leading, "void *value", "void *copy", "int *flag"]
        # The name, the parameters, and the statements in C and in Fortran.
        for name, parameters, c_body, fortran_body in (
            ("null_delete_fn", [*leading, "void *value"], "", ""),
            ("null_copy_fn", copy_parameters, "*flag = 0;", "*flag = 0;"),
            (
                "dup_fn",
                copy_parameters,
                "*(void **)copy = value, *flag = 1;",
                f"*({value_type} *)copy = *({value_type} *)value, *flag = 1;",
            ),
        ):
            symbols = [f"OMPI_C_MPI_{(prefix + name).upper()}"]
            symbols += ["MPIR_Dup_fn"] * (prefix + name == "dup_fn")
            yield from define_function("int", symbols, parameters, f"{c_body} return 0;")
            symbols = _list_callback_symbols(prefix + name)
            body = f"{fortran_body} *error = 0;"
            yield from define_function("void", symbols, [*parameters, "int *error"], body)


def _define_sizeof(abi: Abi) -> Iterator[str]:
    symbols_by_size: dict[int, list[str]] = {}
    if abi is MPICH:
        for name, size in _MPICH_SIZES.items():
            for suffix in ("", "v"):
                symbols = _list_module_symbols("mpi_sizeofs", f"mpi_sizeof_{name}{suffix}")
                symbols_by_size.setdefault(size, []).extend(symbols)
    for name, size in (_NUMERIC_SIZES | _F08_SIZES).items():
        if abi is MPICH:
            prefix = "mpi_sizeof_x" if name in _NUMERIC_SIZES else "mpi_sizeof_"
            symbols = _list_module_symbols("mpi_f08_types", prefix + name)
        else:
            shapes = ["scalar", *(f"r{rank}" for rank in range(1, 16))]
            prefixes = "mpi", "pmpi"
            symbols = [f"{item}_sizeof_{name}_{shape}_" for item in prefixes for shape in shapes]
        symbols_by_size.setdefault(size, []).extend(symbols)
    for size, symbols in symbols_by_size.items():
        body = f"*size = {size}; if (error) *error = 0;"
        yield from define_function("void", symbols, ["void *x", "int *size", "int *error"], body)


def _define_handle_functions(abi: Abi, kind: str) -> Iterator[str]:
    """Define the conversions between the languages, and Fortran's comparison operators."""
    name, index = kind.capitalize(), f"KIND_{kind.upper()}"
    symbols = list_c_symbols(f"{name}_f2c") + list_c_symbols(f"{name}_fromint")
    body = f"return export_handle(0, {index}, import_handle(1, {index}, handle));"
    yield from define_function("int64_t", symbols, ["int handle"], body)
    symbols = list_c_symbols(f"{name}_c2f") + list_c_symbols(f"{name}_toint")
    body = f"return export_handle(1, {index}, import_handle(0, {index}, handle));"
    yield from define_function("int", symbols, ["Handle handle"], body)
    name = "datatype" if kind == "type" else kind
    for operator, mpich_name, open_mpi_name in (("==", "eq", "eq"), ("!=", "neq", "ne")):
        if abi is OPEN_MPI:
            modules = ("mpi_types", "mpi_f08_types")
            procedures = [(module, f"ompi_{name}_op_{open_mpi_name}") for module in modules]
        else:
            suffixes = [mpich_name] + [
                pattern.format(word)
                for word in sorted({mpich_name, open_mpi_name})  # Intel MPI also has "ne".
                for pattern in ("f08_{}_f", "f_{}_f08")
            ]
            procedures = [("mpi_f08_types", f"mpi_{name}_{suffix}") for suffix in suffixes]
            procedures.append(("mpi_constants", name + mpich_name))
        symbols = [symbol for item in procedures for symbol in _list_module_symbols(*item)]
        yield from define_function(
            "int", symbols, ["int *a", "int *b"], f"return *a {operator} *b;"
        )
