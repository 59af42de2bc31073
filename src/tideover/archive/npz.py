"""Writes one rank's variables as a NumPy archive."""

import zipfile
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from tideover.archive.variables import Variable, list_coordinates


def write_npz(path: Path, variables: Sequence[Variable], attributes: Mapping[str, Any]) -> None:
    """Create the file `path`. `numpy.savez` would mistake a variable named `file` for its own."""
    with zipfile.ZipFile(path, "x") as archive:
        for variable in (*list_coordinates(attributes), *variables):
            with archive.open(f"{variable.name}.npy", "w", force_zip64=True) as file:
                np.lib.format.write_array(file, variable.array, allow_pickle=False)
