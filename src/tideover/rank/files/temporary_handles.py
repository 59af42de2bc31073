"""Shows the file monitor that a temporary file is used through a library's handle after `job.run`.

The monitor sees only opens, and reports one if a fault has lost the file.
"""

import os
import sys
import traceback
from typing import Any

_CLOSING_METHODS = frozenset(("__bool__", "__exit__", "close", "filename", "flush"))


def report_handle_uses(paths: set[bytes]) -> None:
    """Open each of `paths`: a file of h5py when it is next used, and any other now."""
    hdf5_paths: set[bytes] = set()
    if paths and (h5py := sys.modules.get("h5py")):
        files = h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_FILE)
        hdf5_paths = paths & {os.path.realpath(file.name) for file in files}
        for kind in (h5py.File, h5py.HLObject) if hdf5_paths else ():
            kind.id = _wrap_identifier(h5py, kind.id, hdf5_paths)
    for path in filter(os.path.exists, paths - hdf5_paths):
        os.close(os.open(path, os.O_RDONLY))


def _wrap_identifier(h5py: Any, original: Any, paths: set[bytes]) -> property:
    """Every method of h5py's objects reads this property."""

    def get_identifier(item: object) -> object:
        identifier = original.__get__(item)
        path = os.path.realpath(h5py.h5f.get_name(identifier)) if paths and identifier else b""
        names = (frame.f_code.co_name for frame, _ in traceback.walk_stack(sys._getframe()))
        if path in paths and _CLOSING_METHODS.isdisjoint(names):
            paths.discard(path)
            os.close(os.open(path, os.O_RDONLY))
        return identifier

    return property(get_identifier)
