"""Settings that shorten the whole suite. See journal/suite-time.md."""

import compileall
import os
from pathlib import Path

import tideover


def pytest_configure(config):
    # MPICH's waiting ranks otherwise spin, and most tests have more ranks than cores.
    os.environ.setdefault("MPIR_CVAR_ENABLE_HEAVY_YIELD", "1")
    # Where PYTHONDONTWRITEBYTECODE is set, every command would compile the package again.
    if not hasattr(config, "workerinput"):
        compileall.compile_dir(Path(tideover.__file__).parent, quiet=1)
