"""The replaced libraries' symbols bind as the real ones do."""

import re
import subprocess
import sys

import pytest

from tests.data_plane.harness import RankError, run_ranks
from tests.mpi.harness import (
    MPICH_4,
    MPICH_5,
    OPEN_MPI_5,
    PROGRAMS,
    build_program,
    run_command,
    run_reference,
    use_libraries,
)
from tests.mpi.test_headers import list_symbols
from tests.mpi.test_library_behavior import check_output
from tests.mpi.test_programs import compare_with_library
from tideover.mpi.interface.build import build_libraries
from tideover.mpi.interface.installation import install_client
from tideover.mpi.interface.routines import ROUTINES

EXTENSION = """subroutine add_ranks(total) bind(c)
    use {module}
    integer :: total
    call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
    call MPI_Sendrecv_replace(total, 1, MPI_INTEGER, 0, 0, 0, 0, MPI_COMM_SELF, &
                              MPI_STATUS_IGNORE, ierror)
    if ({status} /= 0) total = -1
    end"""
# Each argument is "mpi4py", or an extension and its flags for dlopen.
LOAD_EXTENSIONS = """
import ctypes, importlib, os, sys
libraries = []
for name, _, flag in (argument.partition(":") for argument in sys.argv[1:]):
    if name == "mpi4py":
        importlib.import_module("mpi4py.MPI")
    else:
        libraries.append(ctypes.CDLL(f"./{name}.so", getattr(os, f"RTLD_{flag or 'LOCAL'}")))
for library in libraries:
    library.add_ranks(ctypes.byref(total := ctypes.c_int(21)))
    print(total.value, end=" ")
"""
WRAPPER = """#include <mpi.h>
int MPI_Allreduce(const void *a, void *b, int count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
    int error = PMPI_Allreduce(a, b, count, type, op, comm);
    *(int *)b += a == MPI_IN_PLACE;
    return error;
}"""


def build_extension(library, directory, name, module, *options):
    status = "MPI_STATUS_IGNORE" + ("%MPI_TAG" if module == "mpi_f08" else "(1)")
    (directory / f"{name}.f90").write_text(EXTENSION.format(module=module, status=status))
    command = ["mpifort", "-shared", "-fPIC", f"{name}.f90", *options, "-o", f"{name}.so"]
    run_command(library, command, directory)


def run_extensions(library, directory, order):
    command = [sys.executable, "-c", LOAD_EXTENSIONS, *order.split()]
    return run_ranks(command, 2, environment=library.environment, working_directory=directory)[0]


@use_libraries(MPICH_4, OPEN_MPI_5)
def test_sentinels_in_every_load_order(library, tmp_path):
    for name, module in (("first", "mpi"), ("second", "mpi"), ("modern", "mpi_f08")):
        build_extension(library, tmp_path, name, module)

    for order in (
        "mpi4py first second modern",
        "first mpi4py second modern",
        "modern first second mpi4py",
        "mpi4py first:GLOBAL second modern",
        "mpi4py first:DEEPBIND second:GLOBAL modern",
    ):
        assert run_extensions(library, tmp_path, order) == "42 " * 3, order


@use_libraries(MPICH_4)
def test_wrapper_in_an_extension_that_is_loaded_after_the_library(library, tmp_path):
    (tmp_path / "wrapper.c").write_text(WRAPPER)
    build_extension(library, tmp_path, "wrapped", "mpi", "wrapper.c")
    assert run_extensions(library, tmp_path, "mpi4py wrapped") == "43 "


def write_tracer(path):
    """Wrap the routines. Each prints its name at its first call."""
    # MPICH calls the first ones itself, and since 4.2 has extensions for the last two.
    skipped = re.compile(
        r"Comm_(rank|size|get_info)$|Type_(free|commit|contiguous|.*hvector|size)|.*_c$"
        r"|File_set_errhandler|Op_create|.*_create_errhandler"
    )
    lines = ["#include <stdio.h>\n"]
    for routine in ROUTINES.values():
        if routine.is_internal or skipped.match(routine.name):
            continue
        names = [f"a{index}" for index, item in enumerate(routine.parameters) if not item.is_hidden]
        parameters = ", ".join(f"long {name}" for name in names) or "void"
        lines.append(
            f"int PMPI_{routine.name}({parameters}) __attribute__((weak));"
            f"int MPI_{routine.name}({parameters}) {{ static int count;"
            f'if (!count++) dprintf(1, "{routine.name} ");'
            f"return PMPI_{routine.name}({', '.join(names)}); }}\n"
        )
    path.write_text("".join(lines))


@pytest.mark.parametrize("binding", ["USE_MPI", "USE_MPI_F08"])
@pytest.mark.parametrize(("name", "rank_count"), [("bindings.F90", 3), ("objects.F90", 2)])
@use_libraries(MPICH_4)
def test_fortran_calls_the_wrappers_that_mpich_calls(library, binding, name, rank_count, tmp_path):
    write_tracer(tracer := tmp_path / "tracer.c")
    options = f"-D{binding}", "-fallow-argument-mismatch", tracer
    command = [build_program(library, PROGRAMS / name, tmp_path, *options)]

    compare_with_library(library, command, rank_count, tmp_path)

    expected = set(run_reference(library, command, rank_count, tmp_path).split())
    names = set("".join(run_ranks(command, rank_count, working_directory=tmp_path)).split())
    assert names
    assert names == expected


@pytest.mark.parametrize("module", ["mpi", "mpi_f08"])
@use_libraries(MPICH_4, OPEN_MPI_5)
def test_strings_lose_their_leading_blanks(library, module, tmp_path):
    source = tmp_path / "model.f90"
    source.write_text(f"""use {module}
        {"type(MPI_File)" if module == "mpi_f08" else "integer"} :: file
        character(MPI_MAX_OBJECT_NAME) :: name
        logical :: exists
        call MPI_Init(ierror)
        call MPI_File_open(MPI_COMM_SELF, '  12.bin ', &
            MPI_MODE_CREATE + MPI_MODE_WRONLY + MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, file, i)
        inquire(file='12.bin', exist=exists)
        call MPI_File_close(file, ierror)
        call MPI_Comm_set_name(MPI_COMM_SELF, '  own ', ierror)
        call MPI_Comm_get_name(MPI_COMM_SELF, name, length, ierror)
        print '(l1, a)', exists, trim(name)
        call MPI_Finalize(ierror)
        end""")
    check_output(library, build_program(library, source, tmp_path), tmp_path, "Town\n")


@use_libraries(MPICH_4, OPEN_MPI_5)
def test_callbacks_of_a_generalized_request_get_the_variable(library, tmp_path):
    source = tmp_path / "model.f90"
    source.write_text("""use mpi
        external query, release
        integer(MPI_ADDRESS_KIND), volatile :: state = 1
        call MPI_Init(ierror)
        call MPI_Grequest_start(query, release, release, state, irequest, ierror)
        state = 2
        call MPI_Grequest_complete(irequest, ierror)
        call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
        print '(i0)', state
        call MPI_Finalize(ierror)
        end
        subroutine query(state, istatus, ierror)
        ierror = 0
        end
        subroutine release(state, ierror)
        integer(8) :: state
        state = state + 40
        ierror = 0
        end""")
    check_output(library, build_program(library, source, tmp_path), tmp_path, "42\n")


@use_libraries(MPICH_4, OPEN_MPI_5)
def test_polymorphic_handles(library, tmp_path):
    source = tmp_path / "model.f90"
    source.write_text("""use mpi_f08
        class(*), allocatable :: item
        call MPI_Init()
        allocate(item, source=MPI_COMM_WORLD)
        print '(i0)', storage_size(item)
        call MPI_Finalize()
        end""")
    check_output(library, build_program(library, source, tmp_path), tmp_path, "32\n")


@use_libraries(OPEN_MPI_5)
def test_names_without_an_underscore(library, tmp_path):
    source = tmp_path / "model.f90"
    source.write_text("""call MPI_Init(ierror)
        call MPI_Comm_size(0, isize, ierror)
        print '(i0)', isize
        call MPI_Finalize(ierror)
        end""")
    executable = build_program(library, source, tmp_path, "-fno-underscoring")
    check_output(library, executable, tmp_path, "1\n")


@use_libraries(MPICH_4, OPEN_MPI_5)
def test_fortran_libraries_export_the_names_of_the_real_ones(library):
    directory, name = build_libraries(), library.abi.name
    names = [item for item in library.abi.sonames[1:] if "cxx" not in item]
    paths = [path for item in names if (path := library.prefix / "lib" / item).exists()]
    # These are private to the libraries, or belong to MPICH's extension of streams.
    private_pattern = re.compile(
        r"^_(init|fini)$|^(MPIR_F_|MPI_F_[AE]|mpirinit|p?ompix?_|__mpi_c_interface)|_C_(fun)?ptr$"
        r"|_MOD_.*(c2f|f2c|f082c|assign|fn_null_c|stream)|^pmpi_ineighbor_alltoallv_init"
    )
    expected = {item for item in list_symbols(*paths) if not private_pattern.search(item)}

    assert len(expected) > 3000
    exported = list_symbols(directory / f"{name}.so", directory / f"{name}-fortran-alias.so")
    assert not expected - exported, " ".join(sorted(expected - exported))


@use_libraries(MPICH_4, OPEN_MPI_5)
def test_type_descriptors_have_the_real_hashes_and_sizes(library, tmp_path):
    path = build_libraries() / f"{library.abi.name}-fortran-alias.so"
    sonames = [item for item in library.abi.sonames if re.search("libmpifort|f08", item)]
    real_path = library.prefix / "lib" / sonames[0]
    names = sorted(name for name in list_symbols(real_path) & list_symbols(path) if "vtab" in name)
    script = f"""import ctypes
library = ctypes.CDLL({str(real_path)!r})
print([(ctypes.c_long * 2).in_dll(library, name)[:] for name in {names}])"""

    outputs = [
        subprocess.check_output([sys.executable, "-c", script], env=environment)
        for environment in ({}, install_client([], tmp_path))
    ]

    assert len(names) >= 12 and outputs[0] == outputs[1]


@use_libraries(MPICH_4, OPEN_MPI_5)
def test_every_name_of_the_library_file_is_replaced(library):
    directory = library.prefix / "lib"
    target = (directory / library.abi.sonames[0]).resolve()
    names = [
        target.name,
        *(str(path) for path in directory.glob("*mpi*") if path.resolve() == target),
    ]
    script = f"""import ctypes
for name in {names}:
    ctypes.CDLL(name).MPI_Get_library_version(text := bytes(8192), bytes(4))
    print(text[:8].decode())"""

    environment = {"LD_LIBRARY_PATH": str(directory)}
    outputs = run_ranks([sys.executable, "-c", script], 1, environment=environment)

    assert len(names) >= 4 and outputs == ["tideover\n" * len(names)]


def build_cxx_program(library, directory, statements):
    source = directory / "model.cc"
    source.write_text(
        "#include <mpi.h>\n#include <stdio.h>\n"
        f"int main() {{ MPI::Init(); {statements}; MPI::Finalize(); }}"
    )
    paths = library.prefix / "include", library.prefix / "lib"
    options = f"-I{paths[0]}", f"-L{paths[1]}", f"-Wl,-rpath,{paths[1]}", "-lmpicxx", "-lmpi"
    run_command(library, ["g++", "-w", source, *options, "-o", directory / "model"])
    return directory / "model"


@use_libraries(MPICH_4)
def test_cxx_bindings(library, tmp_path):
    statements = """int total = 21;
        MPI::COMM_WORLD.Dup().Allreduce(MPI::IN_PLACE, &total, 1, MPI::INT, MPI::SUM);
        printf("%d", total)"""
    assert run_ranks([build_cxx_program(library, tmp_path, statements)], 2) == ["42"] * 2


@use_libraries(MPICH_4)
def test_cxx_operations(library, tmp_path):
    statements = """MPI::Op operation;
        operation.Init([](const void *left, void *right, int count, const MPI::Datatype &type) {
            *(int *)right += *(int *)left * count * type.Get_size();
        }, false);
        int total = 2;
        MPI::COMM_WORLD.Allreduce(MPI::IN_PLACE, &total, 1, MPI::INT, operation);
        operation.Free();
        printf("%d", total)"""
    assert run_ranks([build_cxx_program(library, tmp_path, statements)], 2) == ["10"] * 2


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_cxx_operations_of_earlier_versions(library, tmp_path):
    """These are the calls of `MPI::Op::Init` in Open MPI 4, and in MPICH before 4.3."""
    source = tmp_path / "model.c"
    source.write_text("""#include <dlfcn.h>
        #include <mpi.h>
        #include <stdio.h>
        #ifdef OPEN_MPI
        static void proxy(int *left, int *right, int *count, MPI_Datatype *type, int (*get)(void)) {
            *right += *left * get() * (*count == 1 && *type == MPI_INT);
        }
        #define CREATE(get, name) MPI_Op_create((void *)proxy, 1, &name); set_cxx(name, get)
        #define SYMBOL "ompi_op_set_cxx_callback"
        #else
        static void proxy(int *left, int *right, int count, MPI_Datatype type, int (*get)(void)) {
            *right += *left * get() * (count == 1 && type == MPI_INT);
        }
        #define CREATE(get, name) MPI_Op_create((void *)get, 1, &name); set_cxx(name, proxy)
        #define SYMBOL "MPII_Op_set_cxx"
        #endif
        static int get_ten(void) { return 10; }
        static int get_hundred(void) { return 100; }
        int main(void) {
            void (*set_cxx)(MPI_Op, void *) = dlsym(dlopen(0, RTLD_LAZY), SYMBOL);
            int left = 1, right = 0;
            MPI_Op operation;
            MPI_Init(0, 0);
            for (int index = 0; index < 5; index++) {
                CREATE((index % 2 ? get_ten : get_hundred), operation);
                MPI_Reduce_local(&left, &right, 1, MPI_INT, operation);
                MPI_Op_free(&operation);
            }
            printf("%d", right);
            return MPI_Finalize();
        }""")
    assert run_ranks([build_program(library, source, tmp_path, "-ldl")], 1) == ["320"]


@use_libraries(MPICH_4)
def test_cxx_callback_is_refused(library, tmp_path):
    statements = "MPI::Comm::Create_keyval(MPI::Comm::NULL_COPY_FN, MPI::Comm::NULL_DELETE_FN, 0)"
    with pytest.raises(RankError, match=r"a C\+\+ routine that registers a callback"):
        run_ranks([build_cxx_program(library, tmp_path, statements)], 1)


@use_libraries(OPEN_MPI_5)
def test_cxx_library_of_open_mpi_4_finds_its_imports(library, tmp_path):
    """The names are the private imports of version 4.1.4 in Debian 12."""
    names = """attr_create_keyval errcode_intern_lastused errcodes_intern errhandler_create
        errhandler_invoke mpi_errors_throw_exceptions op_set_cxx_callback registered_datareps"""
    imports = [f"ompi_{name}" for name in names.split()]
    (tmp_path / "cxx.c").write_text(
        f"extern char {'[], '.join(imports)}[]; void *imports[] = {{{', '.join(imports)}}};"
    )
    command = ["mpicc", "-shared", "-fPIC", "cxx.c", "-Wl,--no-as-needed", "-lmpi"]
    run_command(library, [*command, "-o", "libmpi_cxx.so.40"], tmp_path)
    script = "import ctypes; ctypes.CDLL('libmpi_cxx.so.40').imports"
    environment = install_client([], tmp_path) | {"LD_LIBRARY_PATH": str(tmp_path)}
    subprocess.run([sys.executable, "-c", script], env=environment, check=True)


def test_absent_cxx_library_is_replaced(tmp_path):
    """A program may link it without using it."""
    script = "import ctypes; ctypes.CDLL('libmpichcxx.so.12').MPI_Init"
    subprocess.run([sys.executable, "-c", script], env=install_client([], tmp_path), check=True)


@pytest.mark.xfail(strict=True, reason="KB-40: Intel's convention is known only from a descriptor")
@use_libraries(MPICH_4)
def test_operation_of_intel_mpi_f08_that_c_uses_first(library, tmp_path):
    source = tmp_path / "model.c"
    source.write_text("""#include <mpi.h>
        #include <stdio.h>
        static double values[2];
        static void check(void **input, void **output) { printf("%d", *input == values); }
        int main(void) {
            int operation, is_commutative = 1;
            MPI_Init(0, 0);
            mpi_op_create_f08_(check, &is_commutative, &operation, 0);
            MPI_Reduce_local(values, values + 1, 1, MPI_DOUBLE, operation);
            return MPI_Finalize();
        }""")
    options = "-Wno-error=implicit-function-declaration", "-lmpifort"
    assert run_ranks([build_program(library, source, tmp_path, *options)], 1) == ["1"]
