"""The binary interfaces of MPICH, Open MPI and the MPI 5 standard, as their headers define them.

The engine and the handlers see MPICH's handles. The client converts the others.
"""

from enum import IntEnum, IntFlag
from typing import NamedTuple

PROC_NULL, ANY_SOURCE, UNDEFINED = -1, -2, -32766
UNWEIGHTED, WEIGHTS_EMPTY = 2, 3  # The addresses that the client passes for these constants.
ATTRIBUTE_SLOT_COUNT = 512  # The 8-byte values in the client that an attribute can point to.


class Binding(IntFlag):
    """The caller's interface. 0 is MPICH's C binding. The numbers are stored."""

    OPEN_MPI = 1
    FORTRAN = 2
    STANDARD = 4


class SystemOperation(IntEnum):
    """What the client's `run_system_operation` does. The numbers are stored."""

    OPEN, CLOSE, UNLINK, SYNC, GET_SIZE, SET_SIZE, READ, WRITE = 0, 1, 2, 3, 4, 5, 6, 7
    ALLOCATE, FREE, MAP, UNMAP, START_PROGRESS, GATHER, CONTROL = 8, 9, 10, 11, 12, 13, 14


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
# The name, and the handle in the standard ABI.
_STANDARD_ROWS = """COMM_NULL 100, COMM_WORLD 101, COMM_SELF 102, DATATYPE_NULL 200, DOUBLE 214,
    DOUBLE_PRECISION 21c, REAL8 2da, INT 209, INTEGER 219, BYTE 247, PACKED 207, CHARACTER 21e,
    LOGICAL 218, INTEGER1 2c1, INTEGER2 2c9, INTEGER4 2d1, INTEGER8 2d9, INTEGER16 2e1, REAL 21a,
    REAL2 2ca, REAL4 2d2, REAL16 2e2, COMPLEX 21b, COMPLEX4 2d3, COMPLEX8 2db, COMPLEX16 2e3,
    COMPLEX32 2eb, DOUBLE_COMPLEX 21d, 2REAL 230, 2INTEGER 232, 2DOUBLE_PRECISION 231, LOGICAL1 2c0,
    LOGICAL2 2c8, LOGICAL4 2d0, LOGICAL8 2d8, LOGICAL16 2e0, WCHAR 23c, CHAR 243, UNSIGNED_CHAR 245,
    SIGNED_CHAR 244, SHORT 208, UNSIGNED_SHORT 20c, UNSIGNED 20d, LONG 20a, UNSIGNED_LONG 20e,
    LONG_LONG_INT 20b, UNSIGNED_LONG_LONG 20f, FLOAT 210, LONG_DOUBLE 220, FLOAT_INT 228,
    DOUBLE_INT 229, LONG_DOUBLE_INT 22d, LONG_INT 22a, 2INT 22b, SHORT_INT 22c, CXX_BOOL 239,
    CXX_FLOAT_COMPLEX 213, CXX_DOUBLE_COMPLEX 217, CXX_LONG_DOUBLE_COMPLEX 225, INT8_T 240,
    UINT8_T 241, INT16_T 248, UINT16_T 249, INT32_T 250, UINT32_T 251, INT64_T 258, UINT64_T 259,
    AINT 201, OFFSET 203, C_BOOL 238, C_FLOAT_COMPLEX 212, C_DOUBLE_COMPLEX 216,
    C_LONG_DOUBLE_COMPLEX 224, COUNT 202, GROUP_NULL 108, GROUP_EMPTY 109, REQUEST_NULL 180,
    INFO_NULL 130, INFO_ENV 131, ERRHANDLER_NULL 140, ERRORS_ARE_FATAL 141, ERRORS_RETURN 143,
    ERRORS_ABORT 142, OP_NULL 20, MAX 23, MIN 22, SUM 21, PROD 24, LAND 30, BAND 28, LOR 31, BOR 29,
    LXOR 32, BXOR 2a, MINLOC 38, MAXLOC 39, REPLACE 3c, NO_OP 3d, MESSAGE_NULL 128,
    MESSAGE_NO_PROC 129, FILE_NULL 118, WIN_NULL 110, SESSION_NULL 120"""
_STANDARD_HANDLES = {
    name: int(text, 16) for name, text in map(str.split, _STANDARD_ROWS.split(","))
}


class PredefinedHandle(NamedTuple):
    """In Open MPI's C binding it is the address of `open_mpi_symbol`."""

    kind: str
    name: str
    handle: int
    open_mpi_handle: int | None
    open_mpi_symbol: str
    standard_handle: int | None


def _parse_handle(kind: str, row: str) -> PredefinedHandle:
    name, mpich_handle, open_mpi_handle, *symbols = row.split()
    symbol = symbols[0] if symbols else name.lower()
    return PredefinedHandle(
        kind,
        name,
        int.from_bytes(bytes.fromhex(mpich_handle), signed=True),
        None if open_mpi_handle == "-" else int(open_mpi_handle),
        symbol if symbol.startswith("ompi_") else f"ompi_mpi_{symbol}",
        _STANDARD_HANDLES.get(name),
    )


PREDEFINED_HANDLES = [
    _parse_handle(kind, row) for kind, rows in _HANDLES.items() for row in rows.split(",")
]
HANDLES = {item.name: item.handle for item in PREDEFINED_HANDLES}

# The name after "MPI_ERR_", and the values in MPICH, in Open MPI and in the standard ABI.
_ERROR_CLASSES = """BUFFER 1 1 1, COUNT 2 2 2, TYPE 3 3 3, TAG 4 4 4, COMM 5 5 5, RANK 6 6 6,
    ROOT 7 8 8, GROUP 8 9 9, OP 9 10 10, TOPOLOGY 10 11 11, DIMS 11 12 12, ARG 12 13 13,
    UNKNOWN 13 14 14, TRUNCATE 14 15 15, OTHER 15 16 16, INTERN 16 17 17, IN_STATUS 17 18 19,
    PENDING 18 19 18, REQUEST 19 7 7, ACCESS 20 20 20, AMODE 21 21 21, BAD_FILE 22 23 23,
    CONVERSION 23 25 25, DUP_DATAREP 24 27 27, FILE_EXISTS 25 28 28, FILE_IN_USE 26 29 29,
    FILE 27 30 30, INFO 28 34 34, INFO_KEY 29 31 31, INFO_VALUE 30 33 33, INFO_NOKEY 31 32 32,
    IO 32 35 35, NAME 33 38 38, NO_MEM 34 39 39, NOT_SAME 35 40 40, NO_SPACE 36 41 41,
    NO_SUCH_FILE 37 42 42, PORT 38 43 43, QUOTA 39 44 44, READ_ONLY 40 45 45, SERVICE 41 48 51,
    SPAWN 42 50 53, UNSUPPORTED_DATAREP 43 51 54, UNSUPPORTED_OPERATION 44 52 55, WIN 45 53 56,
    BASE 46 24 24, LOCKTYPE 47 37 37, KEYVAL 48 36 36, RMA_CONFLICT 49 46 47, RMA_SYNC 50 47 50,
    SIZE 51 49 52, DISP 52 26 26, ASSERT 53 22 22, RMA_RANGE 55 68 48, RMA_ATTACH 56 69 46,
    RMA_SHARED 57 71 49, RMA_FLAVOR 58 70 57, SESSION 75 78 60, PROC_ABORTED 76 74 58,
    VALUE_TOO_LARGE 77 79 59"""
# The name after "MPI_", and the values in MPICH, in Open MPI and in the standard ABI.
_INTEGERS = """PROC_NULL -1 -2 -3, ANY_SOURCE -2 -1 -1, ROOT -3 -4 -4, ORDER_C 56 0 12,
    ORDER_FORTRAN 57 1 15, GRAPH 1 2 212, CART 2 1 211, DIST_GRAPH 3 3 213,
    COMM_TYPE_SHARED 1 0 221, COMM_TYPE_HW_GUIDED 2 13 223, DISTRIBUTE_BLOCK 121 0 17,
    DISTRIBUTE_CYCLIC 122 1 18, DISTRIBUTE_NONE 123 2 16, DISTRIBUTE_DFLT_DARG -49767 -1 19,
    TYPECLASS_REAL 1 2 193, TYPECLASS_INTEGER 2 1 192, TYPECLASS_COMPLEX 3 3 194,
    KEYVAL_INVALID 0x24000000 -1 0, TAG_UB 0x64400001 0 501, HOST 0x64400003 1 503,
    IO 0x64400005 2 502, WTIME_IS_GLOBAL 0x64400007 3 504, UNIVERSE_SIZE 0x64400009 6 507,
    LASTUSEDCODE 0x6440000b 5 506, APPNUM 0x6440000d 4 505, COMBINER_NAMED 1 0 101,
    COMBINER_DUP 2 1 102, COMBINER_CONTIGUOUS 3 2 103, COMBINER_VECTOR 4 3 104,
    COMBINER_HVECTOR 6 5 105, COMBINER_INDEXED 7 6 106, COMBINER_HINDEXED 9 8 107,
    COMBINER_INDEXED_BLOCK 10 9 108, COMBINER_STRUCT 12 11 110, COMBINER_SUBARRAY 13 12 111,
    COMBINER_DARRAY 14 13 112, COMBINER_F90_REAL 15 14 113, COMBINER_F90_COMPLEX 16 15 114,
    COMBINER_F90_INTEGER 17 16 115, COMBINER_RESIZED 18 17 116, COMBINER_HINDEXED_BLOCK 19 18 109,
    MAX_PROCESSOR_NAME 128 256 256, MAX_ERROR_STRING 512 256 512, MAX_OBJECT_NAME 128 64 128,
    MAX_INFO_KEY 255 36 256, MAX_INFO_VAL 1024 256 1024, VERSION 4 3 5, SUBVERSION 1 1 0,
    ERR_LASTCODE 0x3fffffff 92 16383, SUCCESS 0 0 0, ANY_TAG -1 -1 -2, IDENT 0 0 201,
    CONGRUENT 1 1 202, SIMILAR 2 2 203, UNEQUAL 3 3 204, THREAD_SINGLE 0 0 0,
    THREAD_FUNNELED 1 1 1024, THREAD_SERIALIZED 2 2 2048, THREAD_MULTIPLE 3 3 4096,
    MODE_CREATE 1 1 2, MODE_RDONLY 2 2 16, MODE_WRONLY 4 4 256, MODE_RDWR 8 8 32,
    MODE_DELETE_ON_CLOSE 16 16 4, MODE_UNIQUE_OPEN 32 32 128, MODE_EXCL 64 64 8,
    MODE_APPEND 128 128 1, MODE_SEQUENTIAL 256 256 64, SEEK_SET 600 600 403, SEEK_CUR 602 602 401,
    SEEK_END 604 604 402, DISPLACEMENT_CURRENT -54278278 -54278278 -1, MODE_NOCHECK 1024 1 1024,
    MODE_NOSUCCEED 16384 16 16384, LOCK_EXCLUSIVE 234 1 301, LOCK_SHARED 235 2 302,
    WIN_BASE 0x66000001 7 601, WIN_SIZE 0x66000003 8 603, WIN_DISP_UNIT 0x66000005 9 602,
    WIN_CREATE_FLAVOR 0x66000007 10 604, WIN_MODEL 0x66000009 11 605, WIN_FLAVOR_CREATE 1 1 311,
    WIN_FLAVOR_ALLOCATE 2 2 312, WIN_FLAVOR_DYNAMIC 3 3 313, WIN_FLAVOR_SHARED 4 4 314,
    WIN_UNIFIED 2 0 321"""


class ErrorClass(IntEnum):
    """The classes that the handlers raise, with MPICH's values."""

    BUFFER, COUNT, TYPE, TAG, COMM, RANK = 1, 2, 3, 4, 5, 6
    GROUP, OP, TOPOLOGY, DIMS, ARG, UNKNOWN, TRUNCATE, OTHER = 8, 9, 10, 11, 12, 13, 14, 15
    FILE, INFO, INFO_KEY, INFO_VALUE, INFO_NOKEY = 27, 28, 29, 30, 31
    NO_MEM, KEYVAL, ERRHANDLER = 34, 48, 80
    IN_STATUS, WIN, SIZE, DISP, RMA_SHARED, RMA_FLAVOR = 17, 45, 51, 52, 57, 58


class Abi(NamedTuple):
    """Attributes:
    sonames: The libraries that the client replaces. The first is the C library. A C++ library
        is replaced only if the loader finds none.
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
STANDARD = Abi(
    "standard",
    Binding.STANDARD,
    ("libmpi_abi.so.1",),
    _parse_integers(3) | {"ERR_ERRHANDLER": 61, "ERR_ABI": 62, "COMM_TYPE_RESOURCE_GUIDED": 224},
)
ABIS = (MPICH, OPEN_MPI, STANDARD)


def get_abi(binding: int) -> Abi:
    return next((abi for abi in ABIS if abi.binding & binding), MPICH)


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
