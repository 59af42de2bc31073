"""The binary interfaces of MPICH and Open MPI, as their mpi.h and mpif.h define them."""

from typing import NamedTuple

from tideover.mpi.interface import abi as libmpi_abi

# Per kind of handle: the name, the size of a dense datatype, MPICH's handle, Open MPI's Fortran
# handle, and the name of Open MPI's C object unless it is the name in lower case.
_HANDLES = {
    "comm": "COMM_NULL 0 04000000 2, COMM_WORLD 0 44000000 0, COMM_SELF 0 44000001 1",
    "group": "GROUP_NULL 0 08000000 0, GROUP_EMPTY 0 48000000 1",
    "request": "REQUEST_NULL 0 2c000000 0 ompi_request_null",
    "info": "INFO_NULL 0 1c000000 0, INFO_ENV 0 5c000001 1",
    "errhandler": """ERRHANDLER_NULL 0 14000000 0, ERRORS_ARE_FATAL 0 54000000 1,
        ERRORS_RETURN 0 54000001 2, ERRORS_ABORT 0 54000003 3""",
    "file": "FILE_NULL 0 00000000 0",
    "win": "WIN_NULL 0 20000000 0",
    "message": "MESSAGE_NULL 0 2c000000 0 ompi_message_null",
    "op": """OP_NULL 0 18000000 0, MAX 0 58000001 1 op_max, MIN 0 58000002 2 op_min,
        SUM 0 58000003 3 op_sum, PROD 0 58000004 4 op_prod, LAND 0 58000005 5 op_land,
        BAND 0 58000006 6 op_band, LOR 0 58000007 7 op_lor, BOR 0 58000008 8 op_bor,
        LXOR 0 58000009 9 op_lxor, BXOR 0 5800000a 10 op_bxor, MINLOC 0 5800000b 12 op_minloc,
        MAXLOC 0 5800000c 11 op_maxloc, REPLACE 0 5800000d 13 op_replace,
        NO_OP 0 5800000e 14 op_no_op""",
    "type": """DATATYPE_NULL 0 0c000000 0, BYTE 1 4c00010d 1, PACKED 1 4c00010f 2,
        CHARACTER 1 4c00011a 5, LOGICAL 4 4c00041d 6, INTEGER 4 4c00041b 7, INTEGER1 1 4c00012d 8,
        INTEGER2 2 4c00022f 9, INTEGER4 4 4c000430 10, INTEGER8 8 4c000831 11, REAL 4 4c00041c 13,
        REAL4 4 4c000427 14, REAL8 8 4c000829 15, REAL16 16 4c00102b 16,
        DOUBLE_PRECISION 8 4c00081f 17 dblprec, COMPLEX 8 4c00081e 18 cplex,
        COMPLEX8 8 4c000828 19, COMPLEX16 16 4c00102a 20, COMPLEX32 32 4c00202c 21,
        DOUBLE_COMPLEX 16 4c001022 22 dblcplex, 2REAL 8 4c000821 23,
        2DOUBLE_PRECISION 16 4c001023 24 2dblprec, 2INTEGER 8 4c000820 25, WCHAR 4 4c00040e 33,
        CHAR 1 4c000101 34, UNSIGNED_CHAR 1 4c000102 35, SIGNED_CHAR 1 4c000118 36,
        SHORT 2 4c000203 37, UNSIGNED_SHORT 2 4c000204 38, INT 4 4c000405 39,
        UNSIGNED 4 4c000406 40, LONG 8 4c000807 41, UNSIGNED_LONG 8 4c000808 42,
        LONG_LONG 8 4c000809 43 long_long_int, UNSIGNED_LONG_LONG 8 4c000819 44,
        FLOAT 4 4c00040a 45, DOUBLE 8 4c00080b 46, LONG_DOUBLE 16 4c00100c 47,
        FLOAT_INT 0 8c000000 48, DOUBLE_INT 0 8c000001 49,
        LONG_DOUBLE_INT 0 8c000004 50 longdbl_int, LONG_INT 0 8c000002 51, 2INT 8 4c000816 52,
        SHORT_INT 0 8c000003 53, CXX_BOOL 1 4c000133 54, CXX_FLOAT_COMPLEX 8 4c000834 55 cxx_cplex,
        CXX_DOUBLE_COMPLEX 16 4c001035 56 cxx_dblcplex,
        CXX_LONG_DOUBLE_COMPLEX 32 4c002036 57 cxx_ldblcplex, INT8_T 1 4c000137 58,
        UINT8_T 1 4c00013b 59, INT16_T 2 4c000238 60, UINT16_T 2 4c00023c 61,
        INT32_T 4 4c000439 62, UINT32_T 4 4c00043d 63, INT64_T 8 4c00083a 64,
        UINT64_T 8 4c00083e 65, AINT 8 4c000843 66, OFFSET 8 4c000844 67, C_BOOL 1 4c00013f 68,
        C_FLOAT_COMPLEX 8 4c000840 69, C_DOUBLE_COMPLEX 16 4c001041 70,
        C_LONG_DOUBLE_COMPLEX 32 4c002042 71, COUNT 8 4c000845 72""",
}
# Later additions, with their sizes. They follow all others, since images store a list of them.
_ADDED_TYPES = {f"LOGICAL{size}": size for size in (1, 2, 4, 8, 16)} | {
    "2COMPLEX": 16,
    "2DOUBLE_COMPLEX": 32,
    "INTEGER16": 16,
    "REAL2": 2,
    "COMPLEX4": 4,
}


class Constant(NamedTuple):
    """A predefined handle. In C it is the address of `symbol`, if the ABI has one."""

    kind: str
    name: str
    size: int
    handle: int
    symbol: str | None


class Abi(NamedTuple):
    """Attributes:
    libraries: The sonames that the client replaces. The first is that of the C library.
    integers: The integer constants that differ between the ABIs.
    status_format: For `struct`.
    error_offset: That of MPI_ERROR in a status, in bytes.
    """

    name: str
    libraries: tuple[str, ...]
    constants: list[Constant]
    integers: dict[str, int]
    status_format: str
    error_offset: int


def _list_constants(is_open_mpi: bool) -> list[Constant]:
    constants = []
    for kind, rows in _HANDLES.items():
        for name, size, mpich_handle, open_mpi_handle, *symbols in map(str.split, rows.split(",")):
            handle, symbol = int.from_bytes(bytes.fromhex(mpich_handle), signed=True), None
            if is_open_mpi:
                handle, symbol = int(open_mpi_handle), symbols[0] if symbols else name.lower()
                symbol = symbol if symbol.startswith("ompi_") else f"ompi_mpi_{symbol}"
            constants.append(Constant(kind, name, int(size), handle, symbol))
    handles = {item.name: item for item in libmpi_abi.PREDEFINED_HANDLES}
    for name, type_size in _ADDED_TYPES.items():
        item = handles[name]
        if not is_open_mpi:
            constants.append(Constant("type", name, type_size, item.handle, None))
        elif item.open_mpi_handle is not None:
            handle, symbol = item.open_mpi_handle, item.open_mpi_symbol
            constants.append(Constant("type", name, type_size, handle, symbol))
    return constants


MPICH = Abi(
    "mpich",
    (
        *("libmpi.so.12", "libmpifort.so.12", "libmpicxx.so.12"),
        *("libmpich.so.12", "libmpichfort.so.12", "libmpichcxx.so.12"),  # Debian's names.
    ),
    _list_constants(is_open_mpi=False),
    libmpi_abi.MPICH.integers,
    "=I4i",  # The count's low word, its high word and the cancelled bit, source, tag, error.
    16,
)
OPEN_MPI = Abi(
    "openmpi",
    (
        *("libmpi.so.40", "libmpi_mpifh.so.40", "libmpi_usempi_ignore_tkr.so.40"),
        *("libmpi_usempif08.so.40", "libmpi_cxx.so.40"),
    ),
    _list_constants(is_open_mpi=True),
    libmpi_abi.OPEN_MPI.integers,
    "=4iq",  # Source, tag, error, cancelled, count.
    8,
)
ABIS = (MPICH, OPEN_MPI)
