"""The environment of a model's process. sealed_variables.py keeps its values out of the pages."""

import os
from collections.abc import Sequence

from tideover.compiled.image.paused_process import (
    DIRECTORY_PATH,
    VARIABLE_SIZE,
    VARIABLES_ADDRESS,
    PausedProcess,
)

# The NetCDF library copies the store's keys when it starts, so the model gets none of these.
_WITHHELD_PREFIXES = ("TIDEOVER_", "AWS_", "AZURE_", "GOOGLE_", "PMI_", "PMIX_")
# These stay in the control area, which each node fills with its own values.
_NODE_DEFAULTS = {"TMPDIR": "/tmp"}
# With rseq the kernel writes to the thread's memory, which a restore unmaps.
_TUNABLE = "glibc.pthread.rseq=0"


def list_node_variables() -> tuple[str, ...]:
    """Return the variables that go to the control area."""
    return tuple(name for name in _NODE_DEFAULTS if name in os.environ)


def create_environment(rank: int, size: int) -> dict[str, str]:
    """Return the variables with which the process starts."""
    tunables = filter(None, (os.environ.get("GLIBC_TUNABLES"), _TUNABLE))
    return {
        **{
            name: value
            for name, value in os.environ.items()
            if not name.startswith(_WITHHELD_PREFIXES)
        },
        "GLIBC_TUNABLES": ":".join(tunables),
        "PWD": DIRECTORY_PATH,
        # As from mpiexec. A model may read them before MPI_Init.
        **dict.fromkeys(("PMI_RANK", "OMPI_COMM_WORLD_RANK"), str(rank)),
        **dict.fromkeys(("PMI_SIZE", "OMPI_COMM_WORLD_SIZE"), str(size)),
    }


def write_node_variables(process: PausedProcess, names: Sequence[str]) -> None:
    """Fill the control area's slots. Those of an earlier release's image also hold credentials."""
    for index, name in enumerate(names):
        text = os.fsencode(f"{name}={os.environ.get(name, _NODE_DEFAULTS.get(name, ''))}\0")
        process.write_bytes(VARIABLES_ADDRESS + index * VARIABLE_SIZE, text)
