"""The predefined attributes of a communicator."""

from tideover.mpi.interface.abi import Abi, Binding

TAG_UPPER_BOUND = 2**31 - 1
# The index of a name is its slot in the client.
PREDEFINED_KEYVALS = (
    "TAG_UB",
    "HOST",
    "IO",
    "WTIME_IS_GLOBAL",
    "APPNUM",
    "UNIVERSE_SIZE",
    "LASTUSEDCODE",
)


def find_predefined_keyval(abi: Abi, keyval: int) -> str | None:
    for name in PREDEFINED_KEYVALS:
        # MPICH's Fortran keyvals are one higher.
        if keyval - abi.integers[name] in ((0,) if abi.binding & Binding.OPEN_MPI else (0, 1)):
            return name
    return None


def get_predefined_value(
    abi: Abi, name: str, rank_count: int, application_index: int
) -> int | None:
    """Return the attribute `name` as it is after MPI_Init, or None if it is not set."""
    return {
        "TAG_UB": TAG_UPPER_BOUND,
        "HOST": abi.integers["PROC_NULL"],
        "IO": abi.integers["ANY_SOURCE"],
        "WTIME_IS_GLOBAL": 0,
        "APPNUM": application_index,
        "UNIVERSE_SIZE": rank_count if abi.binding & Binding.OPEN_MPI else None,
        "LASTUSEDCODE": abi.integers["ERR_LASTCODE"],
    }[name]
