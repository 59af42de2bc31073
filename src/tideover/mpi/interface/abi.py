"""The binary interfaces of MPICH and Open MPI, as their mpi.h and mpif.h define them.

The engine and the handlers see MPICH's handles. The client converts those of Open MPI.
"""

from enum import IntEnum, IntFlag
from typing import NamedTuple

PROC_NULL, ANY_SOURCE, UNDEFINED = -1, -2, -32766
UNWEIGHTED, WEIGHTS_EMPTY = 2, 3  # The addresses that the client passes for these constants.
IDENT, CONGRUENT, SIMILAR, UNEQUAL = range(4)
ATTRIBUTE_SLOT_COUNT = 512  # The 8-byte values in the client that an attribute can point to.


class Binding(IntFlag):
    """The caller's interface. 0 is MPICH's C binding. The numbers are stored."""

    OPEN_MPI = 1
    FORTRAN = 2


class FileOperation(IntEnum):
    """What the client's `run_file_operation` does. The numbers are stored."""

    OPEN, CLOSE, UNLINK, SYNC, GET_SIZE, SET_SIZE, READ, WRITE = 0, 1, 2, 3, 4, 5, 6, 7


# Per kind of handle: the name, MPICH's handle, Open MPI's Fortran handle, and the name of Open
# MPI's C object unless it is the name in lower case. "-" marks a handle that Open MPI lacks.
# The order of the kinds is stored.
_HANDLES = {
    "comm": "COMM_NULL 04000000 2, COMM_WORLD 44000000 0, COMM_SELF 44000001 1",
    "type": """DATATYPE_NULL 0c000000 0, DOUBLE 4c00080b 46, DOUBLE_PRECISION 4c00081f 17 dblprec,
        REAL8 4c000829 15, INT 4c000405 39, INTEGER 4c00041b 7, BYTE 4c00010d 1, PACKED 4c00010f 2,
        CHARACTER 4c00011a 5, LOGICAL 4c00041d 6, INTEGER1 4c00012d 8, INTEGER2 4c00022f 9,
        INTEGER4 4c000430 10, INTEGER8 4c000831 11, INTEGER16 4c001032 12, REAL 4c00041c 13,
        REAL2 4c000226 28, REAL4 4c000427 14, REAL16 4c00102b 16, COMPLEX 4c00081e 18 cplex,
        COMPLEX4 4c00042e 73, COMPLEX8 4c000828 19, COMPLEX16 4c00102a 20, COMPLEX32 4c00202c 21,
        DOUBLE_COMPLEX 4c001022 22 dblcplex, 2REAL 4c000821 23, 2INTEGER 4c000820 25,
        2DOUBLE_PRECISION 4c001023 24 2dblprec, 2COMPLEX 4c001024 26 2cplex,
        2DOUBLE_COMPLEX 4c002025 27 2dblcplex, LOGICAL1 4c000147 29, LOGICAL2 4c000248 30,
        LOGICAL4 4c000449 31, LOGICAL8 4c00084a 32, LOGICAL16 4c00104b -, WCHAR 4c00040e 33,
        CHAR 4c000101 34, UNSIGNED_CHAR 4c000102 35, SIGNED_CHAR 4c000118 36, SHORT 4c000203 37,
        UNSIGNED_SHORT 4c000204 38, UNSIGNED 4c000406 40, LONG 4c000807 41,
        UNSIGNED_LONG 4c000808 42, LONG_LONG_INT 4c000809 43, UNSIGNED_LONG_LONG 4c000819 44,
        FLOAT 4c00040a 45, LONG_DOUBLE 4c00100c 47, FLOAT_INT 8c000000 48, DOUBLE_INT 8c000001 49,
        LONG_DOUBLE_INT 8c000004 50 longdbl_int, LONG_INT 8c000002 51, 2INT 4c000816 52,
        SHORT_INT 8c000003 53, CXX_BOOL 4c000133 54, CXX_FLOAT_COMPLEX 4c000834 55 cxx_cplex,
        CXX_DOUBLE_COMPLEX 4c001035 56 cxx_dblcplex,
        CXX_LONG_DOUBLE_COMPLEX 4c002036 57 cxx_ldblcplex, INT8_T 4c000137 58, UINT8_T 4c00013b 59,
        INT16_T 4c000238 60, UINT16_T 4c00023c 61, INT32_T 4c000439 62, UINT32_T 4c00043d 63,
        INT64_T 4c00083a 64, UINT64_T 4c00083e 65, AINT 4c000843 66, OFFSET 4c000844 67,
        C_BOOL 4c00013f 68, C_FLOAT_COMPLEX 4c000840 69, C_DOUBLE_COMPLEX 4c001041 70,
        C_LONG_DOUBLE_COMPLEX 4c002042 71, COUNT 4c000845 72, LB 4c000010 4, UB 4c000011 3,
        C_FLOAT16 4c000246 -, BFLOAT16 4c00024c -""",
    "group": "GROUP_NULL 08000000 0, GROUP_EMPTY 48000000 1",
    "request": "REQUEST_NULL 2c000000 0 ompi_request_null",
    "info": "INFO_NULL 1c000000 0, INFO_ENV 5c000001 1",
    "errhandler": """ERRHANDLER_NULL 14000000 0, ERRORS_ARE_FATAL 54000000 1,
        ERRORS_RETURN 54000001 2, ERRORS_ABORT 54000003 3""",
    "op": """OP_NULL 18000000 0, MAX 58000001 1 op_max, MIN 58000002 2 op_min,
        SUM 58000003 3 op_sum, PROD 58000004 4 op_prod, LAND 58000005 5 op_land,
        BAND 58000006 6 op_band, LOR 58000007 7 op_lor, BOR 58000008 8 op_bor,
        LXOR 58000009 9 op_lxor, BXOR 5800000a 10 op_bxor, MINLOC 5800000b 12 op_minloc,
        MAXLOC 5800000c 11 op_maxloc, REPLACE 5800000d 13 op_replace, NO_OP 5800000e 14 op_no_op""",
    "message": """MESSAGE_NULL 2c000000 0 ompi_message_null,
        MESSAGE_NO_PROC 6c000000 1 ompi_message_no_proc""",
    "file": "FILE_NULL 00000000 0",
    "win": "WIN_NULL 20000000 0",
    "session": "SESSION_NULL 38000000 0 instance_null",
}
HANDLE_KINDS = tuple(_HANDLES)


class PredefinedHandle(NamedTuple):
    """In Open MPI's C binding it is the address of `open_mpi_symbol`."""

    kind: str
    name: str
    handle: int
    open_mpi_handle: int | None
    open_mpi_symbol: str


def _parse_handle(kind: str, row: str) -> PredefinedHandle:
    name, mpich_handle, open_mpi_handle, *symbols = row.split()
    symbol = symbols[0] if symbols else name.lower()
    return PredefinedHandle(
        kind,
        name,
        int.from_bytes(bytes.fromhex(mpich_handle), signed=True),
        None if open_mpi_handle == "-" else int(open_mpi_handle),
        symbol if symbol.startswith("ompi_") else f"ompi_mpi_{symbol}",
    )


PREDEFINED_HANDLES = [
    _parse_handle(kind, row) for kind, rows in _HANDLES.items() for row in rows.split(",")
]
HANDLES = {item.name: item.handle for item in PREDEFINED_HANDLES}

# The name after "MPI_ERR_", and the values in MPICH and in Open MPI.
_ERROR_CLASSES = """BUFFER 1 1, COUNT 2 2, TYPE 3 3, TAG 4 4, COMM 5 5, RANK 6 6, ROOT 7 8,
    GROUP 8 9, OP 9 10, TOPOLOGY 10 11, DIMS 11 12, ARG 12 13, UNKNOWN 13 14, TRUNCATE 14 15,
    OTHER 15 16, INTERN 16 17, IN_STATUS 17 18, PENDING 18 19, REQUEST 19 7, ACCESS 20 20,
    AMODE 21 21, BAD_FILE 22 23, CONVERSION 23 25, DUP_DATAREP 24 27, FILE_EXISTS 25 28,
    FILE_IN_USE 26 29, FILE 27 30, INFO 28 34, INFO_KEY 29 31, INFO_VALUE 30 33, INFO_NOKEY 31 32,
    IO 32 35, NAME 33 38, NO_MEM 34 39, NOT_SAME 35 40, NO_SPACE 36 41, NO_SUCH_FILE 37 42,
    PORT 38 43, QUOTA 39 44, READ_ONLY 40 45, SERVICE 41 48, SPAWN 42 50,
    UNSUPPORTED_DATAREP 43 51, UNSUPPORTED_OPERATION 44 52, WIN 45 53, BASE 46 24, LOCKTYPE 47 37,
    KEYVAL 48 36, RMA_CONFLICT 49 46, RMA_SYNC 50 47, SIZE 51 49, DISP 52 26, ASSERT 53 22,
    RMA_RANGE 55 68, RMA_ATTACH 56 69, RMA_SHARED 57 71, RMA_FLAVOR 58 70, SESSION 75 78,
    PROC_ABORTED 76 74, VALUE_TOO_LARGE 77 79"""
# The name after "MPI_", and the values in MPICH and in Open MPI.
_INTEGERS = """PROC_NULL -1 -2, ANY_SOURCE -2 -1, ROOT -3 -4, ORDER_C 56 0, ORDER_FORTRAN 57 1,
    GRAPH 1 2, CART 2 1, DIST_GRAPH 3 3, COMM_TYPE_SHARED 1 0, COMM_TYPE_HW_GUIDED 2 13,
    DISTRIBUTE_BLOCK 121 0, DISTRIBUTE_CYCLIC 122 1, DISTRIBUTE_NONE 123 2,
    DISTRIBUTE_DFLT_DARG -49767 -1, TYPECLASS_REAL 1 2, TYPECLASS_INTEGER 2 1,
    TYPECLASS_COMPLEX 3 3, KEYVAL_INVALID 0x24000000 -1, TAG_UB 0x64400001 0, HOST 0x64400003 1,
    IO 0x64400005 2, WTIME_IS_GLOBAL 0x64400007 3, UNIVERSE_SIZE 0x64400009 6,
    LASTUSEDCODE 0x6440000b 5, APPNUM 0x6440000d 4, COMBINER_NAMED 1 0, COMBINER_DUP 2 1,
    COMBINER_CONTIGUOUS 3 2, COMBINER_VECTOR 4 3, COMBINER_HVECTOR 6 5, COMBINER_INDEXED 7 6,
    COMBINER_HINDEXED 9 8, COMBINER_INDEXED_BLOCK 10 9, COMBINER_STRUCT 12 11,
    COMBINER_SUBARRAY 13 12, COMBINER_DARRAY 14 13, COMBINER_F90_REAL 15 14,
    COMBINER_F90_COMPLEX 16 15, COMBINER_F90_INTEGER 17 16, COMBINER_RESIZED 18 17,
    COMBINER_HINDEXED_BLOCK 19 18, MAX_PROCESSOR_NAME 128 256, MAX_ERROR_STRING 512 256,
    MAX_OBJECT_NAME 128 64, MAX_INFO_KEY 255 36, MAX_INFO_VAL 1024 256, VERSION 4 3,
    SUBVERSION 1 1, ERR_LASTCODE 0x3fffffff 92, SUCCESS 0 0"""


class ErrorClass(IntEnum):
    """The classes that the handlers raise, with MPICH's values."""

    BUFFER, COUNT, TYPE, TAG, COMM, RANK = 1, 2, 3, 4, 5, 6
    GROUP, OP, TOPOLOGY, DIMS, ARG, UNKNOWN, TRUNCATE, OTHER = 8, 9, 10, 11, 12, 13, 14, 15
    FILE, INFO, INFO_KEY, INFO_VALUE, INFO_NOKEY = 27, 28, 29, 30, 31
    NO_MEM, KEYVAL, ERRHANDLER = 34, 48, 80


class Abi(NamedTuple):
    """Attributes:
    sonames: The libraries that the client replaces. The first is the C library.
    integers: The integer constants that may differ between the ABIs, without "MPI_".
    """

    name: str
    binding: Binding
    sonames: tuple[str, ...]
    integers: dict[str, int]


def _parse_integers(column: int) -> dict[str, int]:
    return {
        prefix + fields[0]: int(fields[column], 0)
        for prefix, rows in (("", _INTEGERS), ("ERR_", _ERROR_CLASSES))
        for fields in map(str.split, rows.split(","))
    }


MPICH = Abi(
    "mpich",
    Binding(0),
    (
        *("libmpi.so.12", "libmpifort.so.12", "libmpicxx.so.12"),
        *("libmpich.so.12", "libmpichfort.so.12", "libmpichcxx.so.12"),  # Debian's names.
    ),
    _parse_integers(1) | {"ERR_ERRHANDLER": 80, "ERR_ABI": 81, "COMM_TYPE_RESOURCE_GUIDED": 4},
)
OPEN_MPI = Abi(
    "openmpi",
    Binding.OPEN_MPI,
    (
        *("libmpi.so.40", "libmpi_mpifh.so.40", "libmpi_usempi_ignore_tkr.so.40"),
        *("libmpi_usempif08.so.40", "libmpi_cxx.so.40"),
    ),
    _parse_integers(2),
)
ABIS = (MPICH, OPEN_MPI)


def get_abi(binding: int) -> Abi:
    return OPEN_MPI if binding & Binding.OPEN_MPI else MPICH


def list_error_classes(abi: Abi) -> dict[int, str]:
    """Return the name of each predefined error class by its value."""
    return {
        value: name
        for name, value in abi.integers.items()
        if name == "SUCCESS" or (name.startswith("ERR_") and name != "ERR_LASTCODE")
    }


def convert_error_class(mpich_class: int, abi: Abi) -> int:
    name = list_error_classes(MPICH).get(mpich_class, "ERR_UNKNOWN")
    return abi.integers.get(name, abi.integers["ERR_ARG"])


def limit_count(count: int) -> int:
    """Return MPI_UNDEFINED if a C `int` cannot hold `count`."""
    return count if count < 2**31 else UNDEFINED
