"""Tells the program's modules from those of libraries and the runtime."""

import functools
import glob
import os
import sys

_INSTALLATION_DIRECTORY_NAMES = frozenset({"site-packages", "dist-packages"})


def is_program_module(name: object) -> bool:
    """Return whether the module `name` is the program's own. The main module's package is."""
    if type(name) is not str:
        return False
    package = name.partition(".")[0]
    if package == "tideover":
        return name.startswith("tideover.examples")
    if package in ("__main__", (sys.modules["__main__"].__package__ or "").partition(".")[0]):
        return True
    path = _get_attribute(name, "__file__")
    return (
        package not in sys.stdlib_module_names
        and type(path) is str
        and _INSTALLATION_DIRECTORY_NAMES.isdisjoint(path.split(os.sep))
        and not _has_distribution(package)
    )


def list_library_prefixes() -> tuple[bytes, ...]:
    """Return the real directories of the imported packages of libraries, each with a slash."""
    prefixes = []
    for name in list(sys.modules):
        directories = _get_attribute(name, "__path__") if "." not in name else None
        if type(directories) is list and not is_program_module(name):
            prefixes += [os.fsencode(os.path.realpath(item)) + b"/" for item in directories]
    return tuple(prefixes)


def _get_attribute(module_name: str, name: str) -> object:
    """`getattr` would load a lazy module."""
    try:
        return object.__getattribute__(sys.modules.get(module_name), "__dict__").get(name)
    except AttributeError:
        return None


@functools.cache
def _has_distribution(package: str) -> bool:
    """Return whether an installer has put `package` in its directory, as `pip --target` does."""
    directories = _get_attribute(package, "__path__")
    return type(directories) is list and any(
        glob.glob(f"{glob.escape(directory)}-*.dist-info") for directory in directories
    )
