"""The directories whose files belong to libraries, and not to the user's program."""

import os
from pathlib import Path

INSTALLATION_DIRECTORY_NAMES = frozenset({"site-packages", "dist-packages"})
_CACHE_VARIABLES = ("XDG_CACHE_HOME", "NUMBA_CACHE_DIR")


def list_cache_directories() -> list[Path]:
    """Return the absolute paths of the cache directories that the environment names."""
    names = filter(None, map(os.environ.get, _CACHE_VARIABLES))
    return [Path(os.path.abspath(name)) for name in names]
