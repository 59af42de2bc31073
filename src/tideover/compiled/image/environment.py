"""The environment of a model's process, with no credential in its image.

A variable that looks like one stays in the control area, which each node fills from its own
environment. It enters the image only when the model reads it; see variables.c.
"""

import os
import re
from collections.abc import Sequence

from tideover.compiled.image.paused_process import (
    DIRECTORY_PATH,
    VARIABLE_SIZE,
    VARIABLES_ADDRESS,
    PausedProcess,
)

# The NetCDF library copies the store's keys when it starts, so the model gets none of these.
_WITHHELD_PREFIXES = ("TIDEOVER_", "AWS_", "AZURE_", "GOOGLE_", "PMI_", "PMIX_")
_SECRET_NAME = re.compile(
    r"TOKEN|SECRET|PASS|CREDENTIAL|COOKIE|JWT|KEY|AUTH|WEBHOOK|SESSION"
    r"|(^|_)(PAT|SAS|DSN)($|_)|._PWD$",
    re.IGNORECASE,
)
_SECRET_VALUE = re.compile(
    r"://[^/\s]*@|PRIVATE KEY-|(sig|signature|token|password)=", re.IGNORECASE
)
# With rseq the kernel writes to the thread's memory, which a restore unmaps.
_TUNABLE = "glibc.pthread.rseq=0"


def list_secret_names() -> tuple[str, ...]:
    """Return the variables that go to the control area."""
    return tuple(
        name
        for name, value in os.environ.items()
        if not name.startswith((*_WITHHELD_PREFIXES, "LD_"))
        and (_SECRET_NAME.search(name) or _SECRET_VALUE.search(value))
    )


def create_environment(rank: int, size: int) -> dict[str, str]:
    """Return the variables with which the process starts."""
    tunables = filter(None, (os.environ.get("GLIBC_TUNABLES"), _TUNABLE))
    secret_names = list_secret_names()
    return {
        **{
            name: value
            for name, value in os.environ.items()
            if not (name.startswith(_WITHHELD_PREFIXES) or name in secret_names)
        },
        "GLIBC_TUNABLES": ":".join(tunables),
        "PWD": DIRECTORY_PATH,
        # As from mpiexec. A model may read them before MPI_Init.
        **dict.fromkeys(("PMI_RANK", "OMPI_COMM_WORLD_RANK"), str(rank)),
        **dict.fromkeys(("PMI_SIZE", "OMPI_COMM_WORLD_SIZE"), str(size)),
    }


def write_secrets(process: PausedProcess, names: Sequence[str]) -> None:
    """Fill the control area's slots. A last byte of 1 marks a variable that this node lacks."""
    for index, name in enumerate(names):
        text = os.fsencode(f"{name}={os.environ.get(name, '')}\0")
        text += bytes([name not in os.environ])
        process.write_bytes(VARIABLES_ADDRESS + index * VARIABLE_SIZE, text)
