"""Generates the client's entry points from the table of routines and an ABI."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import Enum

from tideover.mpi.interface import abi as constants
from tideover.mpi.interface.abi import HANDLE_KINDS, MPICH, OPEN_MPI, STANDARD, Abi, Binding
from tideover.mpi.interface.procedures import (
    define_function,
    define_procedures,
    list_c_symbols,
    list_f08_symbols,
    list_fortran_symbols,
)
from tideover.mpi.interface.routines import (
    LOCAL_NAMES,
    REFUSED_EXTENSION_NAMES,
    REFUSED_NAMES,
    ROUTINES,
    Parameter,
    Routine,
)

_CONVERTED_KINDS = "rank", "tag", "lock", "assertion"  # conversions.h has `import_KIND`.
# The constants that the client converts.
_CONVERTED_NAMES = (
    *("PROC_NULL", "ANY_SOURCE", "ROOT", "ANY_TAG"),
    *("LOCK_SHARED", "LOCK_EXCLUSIVE", "MODE_NOCHECK", "MODE_NOSUCCEED"),
)
# A scalar's type in C and in Fortran. Any other parameter is an address in both.
_SCALAR_TYPES = {
    **dict.fromkeys(("int", "count", *_CONVERTED_KINDS), ("int", "int")),
    **dict.fromkeys(HANDLE_KINDS, ("Handle", "int")),
    **dict.fromkeys(("aint", "value"), ("int64_t", "int64_t")),
    **dict.fromkeys(("oldaint", "oldvalue"), ("int64_t", "int")),
}
# The results of these, and of the routines with a callback, depend on the caller's language.
_BINDING_NAMES = (
    *("Grequest_start", "Op_create", "Cart_create", "Cart_sub", "Intercomm_merge"),
    "Info_get_string",
)
_MAX_STRING_SIZE = 1024  # Of any string that a handler writes.


class _Language(Enum):
    C = "c"
    FORTRAN = "fortran"  # mpif.h and `use mpi`.
    F08 = "f08"
    F08_DESCRIPTORS = "f08ts"  # Choice buffers are array descriptors.


def generate_source(abi: Abi) -> str:
    lines = ["#define _GNU_SOURCE", *_define_tables(abi)]
    lines += [
        f'#include "{name}.h"'
        for name in ("conversions", "local_routines", "system_operations", "generalized_requests")
    ]
    if abi is MPICH:
        lines.append('#include "sections.h"')
        lines += _define_wrappers()
    lines += define_procedures(abi)
    for routine in ROUTINES.values():
        if not routine.is_internal:
            lines += _define_entry_points(routine, abi)
    for name in REFUSED_NAMES:
        symbols = [*list_c_symbols(name), *list_fortran_symbols(name)]
        symbols += [*list_f08_symbols(name, "f08"), *list_f08_symbols(name, "f08ts")]
        body = f'return tideover_call("{name}", C_BINDING, NULL, 0);'
        lines += define_function("int", symbols, [], body)
    for name in REFUSED_EXTENSION_NAMES:
        body = f'return CALL("Refuse_call", C_BINDING, (int64_t)"MPIX_{name}");'
        symbols = [*list_c_symbols(name, "MPIX"), *list_fortran_symbols(name, "mpix")]
        for suffix in ("f08", "f08ts"):
            symbols += list_f08_symbols(name, suffix, "mpix")
        lines += define_function("int", symbols, [], body)
    return "\n".join(lines) + "\n"


def _is_wrappable(routine: Routine) -> bool:
    """Return whether Fortran's arguments can be given to the C routine.

    MPICH itself does not pass the values of attributes to it.
    """
    kinds = {parameter.kind for parameter in routine.parameters}
    has_fortran_values = "callback_adapter" not in kinds and kinds & {"value", "oldvalue"}
    return not (routine.is_internal or has_fortran_values or kinds & {"oldaint", "attribute_slots"})


def _define_wrappers() -> Iterator[str]:
    """MPICH's Fortran routines call those of C, which the program may have wrapped."""
    names = ["Wtime", "Pcontrol", *(item.name for item in filter(_is_wrappable, ROUTINES.values()))]
    yield from (f"static void *wrapper_{name};" for name in names)
    yield "static const struct { const char *name; void **function; } wrappers[] = {"
    yield from (f'    {{"PMPI_{name}", &wrapper_{name}}},' for name in names)
    yield "};"
    yield """EXPORT void MPIX_Find_wrappers(void *(*find_symbol)(const char *)) {
    for (size_t index = 0; index < sizeof wrappers / sizeof *wrappers; index++) {
        void *function = find_symbol(wrappers[index].name + 1);
        if (function != find_symbol(wrappers[index].name)) *wrappers[index].function = function;
    }
}"""


def _define_tables(abi: Abi) -> Iterator[str]:
    values = {
        "C_BINDING": int(abi.binding),
        **{f"ABI_{name}": abi.integers[name] for name in _CONVERTED_NAMES},
        **{f"ENGINE_{name}": MPICH.integers[name] for name in _CONVERTED_NAMES},
        "IS_MPICH": int(abi is MPICH),
        "IS_OPEN_MPI": int(abi is OPEN_MPI),
        "UNWEIGHTED": constants.UNWEIGHTED,
        "WEIGHTS_EMPTY": constants.WEIGHTS_EMPTY,
        "ATTRIBUTE_SLOT_COUNT": constants.ATTRIBUTE_SLOT_COUNT,
        **{name: MPICH.integers[name] for name in ("ERR_ARG", "ERR_NO_MEM")},
        "COMM_SELF": constants.HANDLES["COMM_SELF"],
        "INFO_NULL": constants.HANDLES["INFO_NULL"],
        **{f"SYSTEM_{item.name}": item.value for item in constants.SystemOperation},
        **{f"KIND_{kind.upper()}": index for index, kind in enumerate(HANDLE_KINDS)},
    }
    yield from (f"#define {name} ({value})" for name, value in values.items())
    if abi is MPICH:
        return
    classes = ", ".join(str(constants.convert_error_class(value, abi)) for value in range(128))
    yield f"static const unsigned char error_classes[] = {{{classes}}};"
    yield "typedef struct { const char *object; int handle, fortran_handle; } Predefined;"
    rows = dict.fromkeys(HANDLE_KINDS, "")
    for item in constants.PREDEFINED_HANDLES:
        if abi is STANDARD and (handle := item.standard_handle) is not None:
            rows[item.kind] += f"{{(char *){handle}, {item.handle}, {handle}}},"
        elif abi is OPEN_MPI and item.open_mpi_handle is not None:
            yield f'__attribute__((visibility("default"))) char {item.open_mpi_symbol}[8];'
            rows[item.kind] += f"{{{item.open_mpi_symbol}, {item.handle}, {item.open_mpi_handle}}},"
    yield "static const Predefined *const predefined_handles[] = {"
    yield from (f"    (const Predefined[]){{{row} {{0}}}}," for row in rows.values())
    yield "};"


def _define_entry_points(routine: Routine, abi: Abi) -> Iterator[str]:
    name, kinds = routine.name, {parameter.kind for parameter in routine.parameters}
    symbols = {_Language.C: list_c_symbols(name), _Language.FORTRAN: list_fortran_symbols(name)}
    if name in ("Alloc_mem", "Win_allocate", "Win_allocate_shared", "Win_shared_query"):
        symbols[_Language.FORTRAN] += list_fortran_symbols(f"{name}_cptr")
    # MPICH's mpi_f08 calls a wrapper only if the routine has a choice buffer.
    skips_wrapper = abi is MPICH and not kinds & {"buffer", "location"}
    is_distinct = skips_wrapper or kinds & {"address", "operation_adapter"}
    f08_language = _Language.F08 if is_distinct else _Language.FORTRAN
    symbols.setdefault(f08_language, []).extend(list_f08_symbols(name, "f08"))
    if abi is MPICH and kinds & {"buffer", "location"}:
        symbols[_Language.F08_DESCRIPTORS] = list_f08_symbols(name, "f08ts")
    for language, names in symbols.items():
        if abi is not STANDARD or language is _Language.C:
            yield from _EntryPoint(routine, abi, language).define(names)


@dataclass
class _EntryPoint:
    """The C function of one routine in one language.

    Parameter 2 is `a2`, its converted value is `values[2]`, and its temporary memory is `t2`.
    """

    routine: Routine
    abi: Abi
    language: _Language
    declarations: list[str] = field(default_factory=list)
    length_declarations: list[str] = field(default_factory=list)
    scalar_statements: list[str] = field(default_factory=list)
    prologue: list[str] = field(default_factory=list)
    epilogue: list[str] = field(default_factory=list)

    @property
    def is_fortran(self) -> bool:
        return self.language is not _Language.C

    def define(self, symbols: list[str]) -> Iterator[str]:
        name, parameters = self.routine.name, self.routine.parameters
        for index, parameter in enumerate(parameters):
            self._add_parameter(index, parameter)
        binding = str(int(self.abi.binding | (Binding.FORTRAN if self.is_fortran else 0)))
        is_wrappable = self.abi is MPICH and _is_wrappable(self.routine)
        uses_binding = name in _BINDING_NAMES or any(
            parameter.kind == "callback_adapter" for parameter in parameters
        )
        if is_wrappable and uses_binding and not self.is_fortran:
            binding = f"running_wrapper == &wrapper_{name} ? {Binding.FORTRAN:d} : C_BINDING"
        call = f'tideover_call("{name}", {binding}, values, {len(parameters)})'
        if name in LOCAL_NAMES:
            call = f"run_{name}({binding}, values)"
        if is_wrappable and self.language in (_Language.FORTRAN, _Language.F08_DESCRIPTORS):
            call = f"wrapper_{name} ? {self._call_wrapper(uses_binding)} : {call}"
        statements = [
            f"int64_t values[{len(parameters) or 1}]",
            *self.scalar_statements,
            *self.prologue,
            f"int result = {call}",
            *self.epilogue,
            "if (error) *error = result" if self.is_fortran else "return result",
        ]
        # Fortran passes each string's length after the other arguments.
        declarations = self.declarations + ["int *error"] * self.is_fortran
        return define_function(
            "void" if self.is_fortran else "int",
            symbols,
            declarations + self.length_declarations,
            "".join(f"\n    {statement};" for statement in statements) + "\n",
        )

    def _call_wrapper(self, uses_binding: bool) -> str:
        """Return an expression. A file's handle has 64 bits in C."""
        wrapper, before, after, arguments = f"wrapper_{self.routine.name}", [], [], []
        if uses_binding:
            before, after = [f"running_wrapper = &{wrapper}"], ["running_wrapper = NULL"]
        for index, parameter in enumerate(self.routine.parameters):
            if parameter.kind == "file" and parameter.direction:
                before.append(f"int64_t file = *(int *)a{index}")
                after.append(f"*(int *)a{index} = file")
                arguments.append("(int64_t)&file")
            elif not parameter.is_hidden:
                arguments.append(f"values[{index}]")
        types = ", ".join(["int64_t"] * len(arguments)) or "void"
        call = f"int code = ((int (*)({types})){wrapper})({', '.join(arguments)})"
        return f"({{ {'; '.join((*before, call, *after))}; code; }})"

    def _add_parameter(self, index: int, parameter: Parameter) -> None:
        kind, statements = parameter.kind, self.scalar_statements
        if kind == "operation_adapter" and self.language is _Language.F08:
            value = "run_f08_operation"
        elif parameter.is_hidden:
            value = f"get_{kind}({self.is_fortran:d})"
        elif parameter.is_c_only and self.is_fortran:
            value = "0"
        elif kind in _SCALAR_TYPES and not parameter.direction and parameter.length is None:
            value = self._convert_scalar(index, kind)
        else:
            self.declarations.append(f"void *a{index}")
            value, statements = self._convert_address(index, parameter), self.prologue
        statements.append(f"values[{index}] = (int64_t){value}")

    def _convert_scalar(self, index: int, kind: str) -> str:
        c_type = _SCALAR_TYPES[kind][self.is_fortran]
        if kind == "count" and self.routine.is_large:
            c_type = "int64_t"
        value = f"*a{index}" if self.is_fortran else f"a{index}"
        self.declarations.append(f"{c_type} {value}")
        if kind in HANDLE_KINDS:
            return f"import_handle({self.is_fortran:d}, KIND_{kind.upper()}, {value})"
        return f"import_{kind}({value})" if kind in _CONVERTED_KINDS else value

    def _convert_address(self, index: int, parameter: Parameter) -> str:
        kind, name = parameter.kind, f"a{index}"
        if self.abi is not MPICH and kind in (*HANDLE_KINDS, "status"):
            return self._convert_array(index, parameter)
        if self.abi is MPICH and not self.is_fortran:
            return name
        if kind in ("buffer", "location"):
            if self.language is _Language.F08_DESCRIPTORS:
                return self._convert_descriptor(index, parameter)
            return f"import_buffer({name})"
        if kind == "status":
            return f"(IS_IGNORED({name}) ? STATUS_IGNORE : {name})"
        if kind == "weights":
            return f"import_weights({name})"
        if kind == "address" and self.language is _Language.FORTRAN:
            return self._add_temporary(index) + "->data"
        if kind == "index" and self.is_fortran:
            count = f"*(int *)a{parameter.length}" if parameter.length else "1"
            self.prologue.append(f"*(int *)a{parameter.length or index} = {constants.UNDEFINED}")
            self.epilogue.append(f"export_indices({name}, {count})")
        if kind == "string" and self.is_fortran:
            self.length_declarations.append(f"int length{index}")
            if parameter.direction:
                self.epilogue.append(f"export_string(t{index}.data, {name}, length{index})")
            size = _MAX_STRING_SIZE if parameter.direction else 0
            return f"import_string({self._add_temporary(index)}, {name}, length{index}, {size})"
        return name

    def _add_temporary(self, index: int) -> str:
        self.prologue.append(f"TEMPORARY(t{index})")
        return f"(&t{index})"

    def _convert_array(self, index: int, parameter: Parameter) -> str:
        """Convert handles or statuses. One item is an array of length 1."""
        if parameter.kind == "status":
            suffix, arguments = "statuses", f"a{index}, count{index}"
        else:
            suffix = "handles"
            arguments = (
                f"{self.is_fortran:d}, KIND_{parameter.kind.upper()}, a{index}, count{index}"
            )
        self.prologue.append(f"int64_t count{index} = {self._get_length(index, parameter)}")
        if parameter.direction:
            is_array = f"{parameter.length is not None:d}, " * (parameter.kind == "status")
            self.epilogue.append(f"export_{suffix}((void *)values[{index}], {is_array}{arguments})")
        is_input = parameter.direction != ">"
        return f"import_{suffix}({self._add_temporary(index)}, {arguments}, {is_input:d})"

    def _get_length(self, index: int, parameter: Parameter) -> str:
        if parameter.length is None:
            return "1"
        if parameter.length.isdigit():
            return f"values[{parameter.length}]"
        communicator_index = [item.kind for item in self.routine.parameters].index("comm")
        length = f"get_{parameter.length}(values[{communicator_index}])"
        # The datatypes of a `w` collective follow their buffer, its counts and its displacements.
        return f"values[{index - 3}] == (int64_t)IN_PLACE ? 0 : {length}"

    def _convert_descriptor(self, index: int, parameter: Parameter) -> str:
        kinds, name = [item.kind for item in self.routine.parameters], f"a{index}"
        if parameter.kind == "buffer" and kinds[-1] not in ("request", "win"):
            if parameter.direction:
                self.epilogue.append(f"export_section(&t{index}, {name})")
            return f"import_section({self._add_temporary(index)}, {name})"
        is_one_block = (
            kinds.count("buffer") == 1 or "win" in kinds or "Isendrecv" in self.routine.name
        )
        if parameter.kind == "buffer" and is_one_block:
            self.prologue.append(
                f"int type{index} = describe_section({name}, values + {index + 1})"
            )
            self.epilogue.append(f"free_section_type(type{index})")
        elif parameter.kind == "buffer":
            description = f"MPI_{self.routine.name} on an array section with gaps"
            self.prologue.append(f'refuse_section({name}, "{description}")')
        return f"import_buffer(((ArrayDescriptor *){name})->address)"
