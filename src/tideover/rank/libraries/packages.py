"""Tells the installed packages that may be a part of the model from general-purpose ones."""

import functools
import importlib.metadata
import os
import sys
import types
from pathlib import Path

from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES
from tideover.rank.variables import is_installed, is_program_module

# What these keep between calls is caches, settings and resources, or an adapter saves it.
GENERAL_PACKAGES = frozenset(
    "IPython PIL _cffi_backend _pytest hypothesis pluggy "  # noqa: SIM905
    "astropy attr attrs boto3 botocore cartopy cffi cftime click "
    "contourpy coverage cupy cycler cython Cython dask dateutil distributed fsspec h5netcdf h5py "
    "jax jaxlib jinja2 kiwisolver llvmlite loguru matplotlib mpi4py mpl_toolkits mpmath msgspec "
    "netCDF4 numba numcodecs numexpr numpy packaging pandas petsc4py pint pkg_resources psutil "
    "pyarrow pycparser pydantic pygments pyparsing pytest pytz pyximport requests rich scipy "
    "setuptools six sklearn sympy tables tensorflow threadpoolctl tideover torch tqdm typer "
    "typing_extensions urllib3 veros xarray yaml zarr".split()
)
# A package that names one of these has connections or threads, which a restore would contradict.
_RESOURCE_NAMES = frozenset(
    "Thread asyncio boto3 httpx requests selectors socket ssl urllib3 zmq".split()  # noqa: SIM905
)


def find_model_packages() -> tuple[dict[str, list[types.ModuleType]], list[str]]:
    """Return the modules of each package that the program reaches, and those with resources."""
    installed: dict[str, list[types.ModuleType]] = {}
    own_modules = []
    for name, module in sorted(sys.modules.items()):
        package = name.partition(".")[0]
        if type(module) is not types.ModuleType or _get_import_name(module) != name:
            continue
        if not (is_program_module(name) and vars(module).get("__file__")):
            continue
        if not is_installed(name) or is_package_from_source(package):
            own_modules.append(module)
        elif package not in GENERAL_PACKAGES:
            installed.setdefault(package, []).append(module)
    packages, omitted = {}, []
    pending = sorted(_list_references(own_modules) if installed else ())
    for package in pending:  # The list grows.
        if modules := installed.pop(package, None):
            if _RESOURCE_NAMES.isdisjoint(references := _list_references(modules)):
                packages[package] = modules
                pending += sorted(references)
            else:
                omitted.append(package)
    return packages, omitted


def _get_import_name(module: types.ModuleType) -> object:
    """An extension module may call itself otherwise."""
    is_extension = str(vars(module).get("__file__")).endswith(".so")
    name = vars(module).get("__name__")
    return getattr(vars(module).get("__spec__"), "name", name) if is_extension else name


def _list_references(modules: list[types.ModuleType]) -> set[str]:
    """Return the packages of the modules' variables, and the names that their functions use."""
    names: set[object] = set()
    for module in modules:
        for value in list(vars(module).values()):
            kind = type(value)
            owner = value.__self__ if kind is types.BuiltinFunctionType else value
            if issubclass(type(owner), types.ModuleType):
                names.add(_get_import_name(owner))
                continue
            is_class = issubclass(kind, type)
            is_definition = is_class or kind.__name__ == "cython_function_or_method"
            names.add(str(value.__module__ if is_definition else kind.__module__))
            for member in vars(value).values() if is_class else [value]:
                if type(member) is types.FunctionType:
                    names.add(member.__globals__.get("__name__"))
                    if member.__globals__ is vars(module):
                        names.update(member.__code__.co_names)
    return {str(name).partition(".")[0] for name in names}


def find_package(path: str) -> str | None:
    """Return the installed package that has the file `path`, if any."""
    entry = _find_installed_entry(path)
    return entry.name.partition(".")[0] if entry else None


def _find_installed_entry(path: str) -> Path | None:
    """Return `path` or the parent that an installer has put in its directory, as by `--target`."""
    for entry in reversed([Path(path), *Path(path).parents]):
        is_general = entry.name.partition(".")[0] in GENERAL_PACKAGES
        if entry.parent.name in INSTALLATION_DIRECTORY_NAMES or (
            is_general and any(entry.parent.glob("*.dist-info"))
        ):
            return entry
    return None


def is_built_from_source(path: str) -> bool:
    """Return whether the installed file came from a directory or a repository: `pip install .`"""
    entry = _find_installed_entry(path)
    records = entry.parent.glob("*.dist-info/direct_url.json") if entry else ()
    distributions = (importlib.metadata.Distribution.at(record.parent) for record in records)
    return any(
        path == str(file.locate())
        for item in distributions
        if (item.read_text("INSTALLER") or "").strip() != "conda"  # Its builds use pip.
        for file in item.files or ()
    )


@functools.cache
def is_package_from_source(package: str) -> bool:
    """Return whether the imported top-level `package` is installed, and yet the user's own."""
    path = getattr(sys.modules.get(package), "__dict__", {}).get("__file__")
    return package not in GENERAL_PACKAGES and isinstance(path, str) and is_built_from_source(path)


def is_system_path(path: str) -> bool:
    """Return whether `path` is in a directory for the libraries of the system or of Python."""
    prefixes = ("/", "/usr", "/usr/local", sys.prefix, sys.base_prefix)
    return os.path.realpath(path).startswith(
        tuple(os.path.join(os.path.realpath(prefix), "lib") for prefix in prefixes)
    )
