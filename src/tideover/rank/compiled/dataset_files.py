"""Recognises NetCDF and HDF5 files, whose libraries buffer data that the driver cannot see."""

import os
import re
from pathlib import Path

_NETCDF_MAGICS = (b"CDF\x01", b"CDF\x02", b"CDF\x05")
_HDF5_MAGIC = b"\x89HDF\r\n\x1a\n"
# After a user block, the HDF5 signature is at this offset times a power of two.
_MIN_USER_BLOCK_BYTES = 512
# A numeric suffix is a rank or a tile, as in ocean.nc.0003.
_NAME_PATTERN = re.compile(r"\.(nc4?|h5|hdf5)(\.[0-9]+)*$", re.IGNORECASE)


def is_dataset_file(path: Path) -> bool:
    """Decide by the signature, or by the name if the header is not written yet."""
    if not path.is_file():
        return False
    with path.open("rb", buffering=0) as file:
        header = file.read(len(_HDF5_MAGIC))
        if header.startswith((*_NETCDF_MAGICS, _HDF5_MAGIC)):
            return True
        offset = _MIN_USER_BLOCK_BYTES
        while data := os.pread(file.fileno(), len(_HDF5_MAGIC), offset):
            if data == _HDF5_MAGIC:
                return True
            offset *= 2
    return not any(header) and _NAME_PATTERN.search(path.name) is not None
