"""The predefined attributes of communicators and windows."""

from tideover.mpi.interface.abi import MPICH, Abi, Binding

TAG_UPPER_BOUND = 2**31 - 1
# By the kind of their owner. The index of a communicator's is its slot in the client.
PREDEFINED_KEYVALS = {
    "comm": ("TAG_UB", "HOST", "IO", "WTIME_IS_GLOBAL", "APPNUM", "UNIVERSE_SIZE", "LASTUSEDCODE"),
    "win": ("WIN_BASE", "WIN_SIZE", "WIN_DISP_UNIT", "WIN_CREATE_FLAVOR", "WIN_MODEL"),
    "type": (),
}


def find_predefined_keyval(abi: Abi, kind: str, keyval: int) -> str | None:
    offsets = (0, 1) if abi is MPICH else (0,)  # MPICH's Fortran keyvals are one higher.
    names = PREDEFINED_KEYVALS[kind]
    return next((name for name in names if keyval - abi.integers[name] in offsets), None)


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
