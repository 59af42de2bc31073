"""The constants, signatures and symbols, against those of the real libraries."""

import re

from elftools.elf.elffile import ELFFile

from tests.mpi.harness import (
    MPICH_4,
    MPICH_5,
    OPEN_MPI_5,
    STANDARD_ABI,
    build_program,
    run_command,
    use_libraries,
)
from tideover.mpi.interface import abi
from tideover.mpi.interface.build import build_libraries
from tideover.mpi.interface.routines import ROUTINES

# MPICH 5 has a later version of the standard than the client reports.
MISSING_NAMES = {
    "mpich5": {"2COMPLEX", "2DOUBLE_COMPLEX", "C_FLOAT16", "BFLOAT16", "VERSION", "SUBVERSION"},
    "mpich4": {"2COMPLEX", "2DOUBLE_COMPLEX", "C_FLOAT16", "BFLOAT16", "ERR_ABI"}
    | {"INTEGER16", "REAL2", "COMPLEX4", *(f"LOGICAL{size}" for size in (1, 2, 4, 8, 16))},
    "openmpi": {"INTEGER16", "REAL2", "COMPLEX4", "LB", "UB"},
    "standard": set(),
}


def evaluate_expressions(library, directory, expressions):
    """Return the value of each C expression, by its key."""
    lines = "".join(f'printf("%ld\\n", (long)({item}));' for item in expressions.values())
    source = directory / "constants.c"
    source.write_text(f"#include <mpi.h>\n#include <stdio.h>\nint main(void) {{ {lines} }}")
    output = run_command(library, [build_program(library, source, directory)])
    return dict(zip(expressions, map(int, output.split()), strict=True))


def list_symbols(*paths):
    names = set()
    for path in paths:
        with path.open("rb") as file:
            symbols = ELFFile(file).get_section_by_name(".dynsym").iter_symbols()
            names |= {item.name for item in symbols if item["st_shndx"] != "SHN_UNDEF"}
    return names


@use_libraries(MPICH_5, MPICH_4, OPEN_MPI_5, STANDARD_ABI)
def test_integers_are_those_of_the_header(library, tmp_path):
    expected = library.abi.integers | {"UNDEFINED": abi.UNDEFINED}
    if library.abi is abi.STANDARD:
        handles = (item for item in abi.PREDEFINED_HANDLES if item.standard_handle)
        expected |= {item.name: item.standard_handle for item in handles}
    if library.abi is abi.MPICH:
        expected |= {f"ERR_{item.name}": item.value for item in abi.ErrorClass} | abi.HANDLES
    expected = {
        key: value for key, value in expected.items() if key not in MISSING_NAMES[library.name]
    }

    expressions = {name: f"MPI_{name}" for name in expected}
    assert evaluate_expressions(library, tmp_path, expressions) == expected


@use_libraries(OPEN_MPI_5)
def test_open_mpi_handles_are_those_of_its_headers(library, tmp_path):
    handles = [item for item in abi.PREDEFINED_HANDLES if item.open_mpi_handle is not None]
    header = "".join(path.read_text() for path in library.prefix.glob("include/mpif-*handles.h"))
    fortran_handles = dict(re.findall(r"parameter \(MPI_(\w+)=(\d+)\)", header))
    expressions = {
        item.name: f"(void *)MPI_{item.name} == (void *)&{item.open_mpi_symbol}"
        for item in handles
        if item.name not in MISSING_NAMES[library.name]
    }

    assert evaluate_expressions(library, tmp_path, expressions) == dict.fromkeys(expressions, 1)
    assert {item.name: item.open_mpi_handle for item in handles} == {
        item.name: int(fortran_handles[item.name]) for item in handles
    }


def get_expected_pattern(routine, parameter):
    """Return a pattern for the parameter's type in MPICH's header."""
    wide = "MPI_(Count|Aint|Offset)"
    patterns = {"count": wide if routine.is_large else "int", "aint": wide, "oldaint": wide}
    patterns |= {"type": "MPI_Datatype", "string": "char", "weights": "int"}
    patterns |= dict.fromkeys(("int", "rank", "index", "tag", "lock", "assertion"), "int")
    patterns |= dict.fromkeys(("buffer", "location", "address", "value", "oldvalue"), "void")
    pattern = patterns.get(parameter.kind, f"MPI_{parameter.kind.capitalize()}")
    if parameter.kind == "pointer" or routine.name.endswith(("get_attr", "Attr_get")):
        return ".*"
    is_address = pattern in ("void", "char", "MPI_Status") or parameter.kind == "weights"
    is_address = is_address or parameter.direction or parameter.length is not None
    return f"(const )?{pattern}" + r" \*" * bool(is_address)


@use_libraries(MPICH_5)
def test_signatures_are_those_of_the_header(library, tmp_path):
    (tmp_path / "empty.c").write_text("#include <mpi.h>\n")
    run_command(library, ["mpicc", "-fsyntax-only", "-aux-info", "types", "empty.c"], tmp_path)
    prototypes = dict(re.findall(r"int MPI_(\w+) \((.*)\);", (tmp_path / "types").read_text()))

    for routine in (item for item in ROUTINES.values() if not item.is_internal):
        parameters = [item for item in routine.parameters if not item.is_hidden]
        pattern = ", ".join(get_expected_pattern(routine, item) for item in parameters) or "void"
        assert re.fullmatch(pattern, prototypes[routine.name]), routine.name


@use_libraries(MPICH_5, MPICH_4, OPEN_MPI_5, STANDARD_ABI)
def test_client_defines_every_public_symbol(library):
    paths = [library.prefix / "lib" / soname for soname in library.abi.sonames]
    symbols = list_symbols(*filter(lambda path: path.exists(), paths))
    pattern = re.compile(r"P?MPIX?_[A-Z][a-z_]\w*|p?mpi_\w+[a-z0-9]_|__mpi_\w+_MOD_o?mpi_\w+")
    expected = {name for name in symbols if pattern.fullmatch(name)}
    # The libraries' internal names, which no header or module gives to a program.
    internal_pattern = re.compile(
        r"^P?MPIX?_(F_[AES][RY]|.*_f(08)?$)|^pmpi_(sizeof|ineighbor_alltoallv_init)|_f90_$"
        r"|_MOD_.*(c2f|f2c|f082c|assign|fn_null_c)"
    )
    expected = {name for name in expected if not internal_pattern.search(name)}

    assert len(expected) > 800
    missing = expected - list_symbols(build_libraries() / f"{library.abi.name}.so")
    assert not missing, " ".join(sorted(missing))
