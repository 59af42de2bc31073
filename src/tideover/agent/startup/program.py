"""The user's program, and a description of it that is equal on every compatible node."""

import ast
import functools
import os
import pkgutil
import re
import shlex
import sys
import threading
from collections.abc import Container, Iterator, Sequence
from importlib import machinery, metadata
from itertools import starmap
from pathlib import Path

import msgspec

from tideover.agent.startup.executable import describe_settings, is_python_command, list_libraries
from tideover.errors import ConfigurationError
from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES
from tideover.output.comparison import compute_file_digest
from tideover.protocol.records import SANDBOX_KEY
from tideover.rank.compiled.inputs import iterate_inputs
from tideover.rank.compiled.settings import EXECUTABLE_KEY, ModelSettings

RUNTIME_PACKAGE = "tideover"
# The libraries that it imports are part of a job's identity. Its source changes with the runtime.
ADAPTER_PACKAGE = "tideover.veros"
SCANNED_PACKAGES = ("tideover.examples", ADAPTER_PACKAGE)
# A rank gets the runtime's implementation under this name, whatever is installed.
REPLACED_PACKAGE = "mpi4py"
INPUT_KEY_PATTERN = re.compile(r"input file (?P<index>\d+) \((?P<name>.*)\)", re.DOTALL)


class SandboxOptions(msgspec.Struct, frozen=True, kw_only=True):
    """The options of a job that runs in sandboxes. Paths are real paths.

    Attributes:
        job_directories: Directories besides `launch_directory` in which the ranks may write.
        secret_paths: The token and key files, which are hidden from the ranks.
        passed_variables: Variables that reach the ranks although they hold a credential.
        may_reset_connections: A restore may reset a connection to an outside service.
    """

    launch_directory: str
    job_directories: tuple[str, ...] = ()
    secret_paths: tuple[str, ...] = ()
    passed_variables: tuple[str, ...] = ()
    may_reset_connections: bool = False


class Program(msgspec.Struct, frozen=True):
    """A script path, or a module name as for `python -m`, and its arguments.

    With `model`, the target is the path of an executable.
    """

    target: str
    is_module: bool
    arguments: tuple[str, ...]
    model: ModelSettings | None = None
    sandbox: SandboxOptions | None = None


# Concurrent calls of `ast.parse` can raise SystemError before Python 3.11.8 (CPython gh-106905).
_parser_lock = threading.Lock()


def get_default_job_name(program: Program) -> str:
    """Return the script's stem, or the last component of the module's name."""
    if program.model and is_python_command(program.target, program.arguments):
        return Path(program.arguments[0]).stem
    return program.target.rpartition(".")[2] if program.is_module else Path(program.target).stem


def compute_identity(
    program: Program, input_files: Sequence[Path], log_paths: Container[str] = ()
) -> dict[str, str]:
    """Describe the code, arguments, inputs and libraries, independently of their locations.

    The real paths `log_paths` are no inputs. Nothing of the program is imported. Raise
    `ConfigurationError` if the program or an input file is missing, or if a scanned source file has
    a syntax error.
    """
    model = program.model
    identity = _describe_executable(program, model) if model else _describe_script(program)
    inputs = [
        item for item in iterate_inputs(input_files) if os.path.realpath(item[1]) not in log_paths
    ]
    for index, (name, path) in enumerate(inputs, start=1):
        identity[format_input_key(index, name)] = _hash_file(path, "input file")
    return dict(sorted(identity.items()))


def format_input_key(index: int, name: str) -> str:
    """Return the key of an input file in an identity. `INPUT_KEY_PATTERN` matches it."""
    return f"input file {index} ({name})"


def list_input_names(identity: dict[str, str]) -> tuple[str, ...]:
    """Return the names of the input files of `identity`."""
    return tuple(match["name"] for key in identity if (match := INPUT_KEY_PATTERN.fullmatch(key)))


def _describe_executable(program: Program, model: ModelSettings) -> dict[str, str]:
    identity = {
        EXECUTABLE_KEY: _hash_file(Path(program.target), "executable"),
        "arguments": shlex.join(program.arguments),
        f"version of {RUNTIME_PACKAGE}": metadata.version(RUNTIME_PACKAGE),
        **describe_settings(model),
    }
    if program.sandbox:  # An image holds absolute paths.
        directories = (program.sandbox.launch_directory, *program.sandbox.job_directories)
        identity[SANDBOX_KEY] = shlex.join(directories)
    for name, path in list_libraries(program.target, model).items():
        identity[f"library {name}"] = _hash_file(path, "library")
    if is_python_command(program.target, program.arguments):
        identity |= _describe_script(Program(program.arguments[0], False, program.arguments[1:]))
    return identity


def _describe_script(program: Program) -> dict[str, str]:
    scan = ImportScan(program)
    identity = {
        "python": f"{sys.version_info.major}.{sys.version_info.minor}",
        "arguments": shlex.join(program.arguments).encode(errors="backslashreplace").decode(),
        **_remove_adapter_digests(scan.source_digests),
    }
    if program.is_module:
        identity["main module"] = program.target
    for package in {RUNTIME_PACKAGE, "numpy", *scan.packages}:
        for name, version in find_versions(package).items():
            identity[f"version of {name}"] = version
    return identity


def _remove_adapter_digests(identity: dict[str, str]) -> dict[str, str]:
    prefix = f"module {ADAPTER_PACKAGE}"
    return {key: value for key, value in identity.items() if not is_inside(key, prefix)}


def describe_differences(expected: dict[str, str], actual: dict[str, str]) -> list[str]:
    """Return one line for each item in which two identities differ.

    An added or removed input file changes the index of every later one. Those are listed only if
    nothing else differs.
    """

    def format_value(value: str | None) -> str:
        return "none" if value is None else f'"{value}"'

    def remove_index(key: str, value: str) -> tuple[str, str]:
        return re.sub(r"^input file \d+", "", key), value

    expected = _remove_adapter_digests(expected)  # Version 0.1.0 recorded them.
    common = set(starmap(remove_index, expected.items()))
    common &= set(starmap(remove_index, actual.items()))
    changes = expected.items() ^ actual.items()
    keys = {key for key, value in changes if remove_index(key, value) not in common}
    return [
        f"{key}: expected {format_value(expected.get(key))}, found {format_value(actual.get(key))}"
        for key in sorted(keys or dict(changes))
    ]


def list_imported_packages(program: Program) -> set[str]:
    """Return the third-party packages that `program` imports, except tideover and mpi4py."""
    return set() if program.model else ImportScan(program).packages


def _hash_file(path: Path, description: str) -> str:
    """`description` names the file's role in the error message."""
    try:
        return compute_file_digest(path)
    except OSError as error:
        raise ConfigurationError(f"cannot read {description} {path}: {error.strerror}") from error


def find_versions(package: str) -> dict[str, str]:
    """Return the versions of the distributions that install the top-level `package`."""
    # Installing another version renames an entry of a directory in the search path.
    paths = (os.path.abspath(entry) for entry in sys.path)
    times = tuple((path, os.stat(path).st_mtime_ns) for path in paths if os.path.exists(path))
    return _read_versions(package, times)


@functools.lru_cache(maxsize=256)
def _read_versions(package: str, search_path_times: tuple[tuple[str, int], ...]) -> dict[str, str]:
    distributions = list(metadata.distributions(name=package))[:1]
    if not distributions:  # Slow, so only for a package that is not named after its distribution.
        distributions = [item for item in metadata.distributions() if has_package(item, package)]
    versions: dict[str, str] = {}
    for distribution in distributions:
        fields = distribution.metadata
        versions.setdefault(fields["Name"].lower(), fields["Version"])
    return versions


def has_package(distribution: metadata.Distribution, package: str) -> bool:
    """Return whether `distribution` installs the top-level `package`."""
    record = "\n" + (distribution.read_text("RECORD") or "")
    return (
        f"\n{package}/" in record
        or f"\n{package}." in record
        or package in (distribution.read_text("top_level.txt") or "").split()
    )


def is_inside(name: str, package: str) -> bool:
    """Return whether the module `name` is `package` or one of its submodules."""
    return f"{name}.".startswith(f"{package}.")


def iterate_statements(node: ast.AST) -> Iterator[ast.AST]:
    """Yield the statements at any depth. Skipping expressions makes this faster than `ast.walk`."""
    for field in ("body", "orelse", "finalbody", "handlers", "cases"):
        for child in getattr(node, field, ()):
            yield child
            yield from iterate_statements(child)


class ImportScan:
    """Follows a program's import statements through its local modules, without executing any."""

    def __init__(self, program: Program) -> None:
        self.source_digests: dict[str, str] = {}
        self.packages: set[str] = set()
        self._specs: dict[str, machinery.ModuleSpec | None] = {}
        self._visited: set[str] = set()
        self._pending: list[str] = []
        self._own_package = program.target.partition(".")[0] if program.is_module else None

        # The first entry is the one that `python` adds for this kind of program.
        directory = Path.cwd() if program.is_module else Path(program.target).resolve().parent
        self._search_path = [str(directory), *map(os.path.abspath, sys.path)]
        machinery.PathFinder.invalidate_caches()
        if program.is_module:
            self._pending.append(self._find_main_module(program.target))
        else:
            self._scan_source(Path(program.target), "script", package="")
        while self._pending:
            self._scan_module(self._pending.pop())

    def _find_main_module(self, name: str) -> str:
        spec = self._find_spec(name)
        if spec is None:
            raise ConfigurationError(f"module {name!r} was not found")
        if spec.submodule_search_locations is None:
            return name
        if self._find_spec(f"{name}.__main__") is None:
            raise ConfigurationError(f"package {name!r} has no __main__ module to run")
        return f"{name}.__main__"

    def _find_spec(self, name: str) -> machinery.ModuleSpec | None:
        if name not in self._specs:
            parent_name, _, child_name = name.rpartition(".")
            spec = None
            if name and "." not in name:
                # Finders other than PathFinder provide some editable installations.
                spec = machinery.PathFinder.find_spec(name, self._search_path)
                for finder in sys.meta_path:
                    spec = spec or finder.find_spec(name, None)
            elif child_name and (parent := self._find_spec(parent_name) if parent_name else None):
                # With the full name, a namespace package would need its parent to be imported.
                locations = get_search_locations(parent)
                spec = machinery.PathFinder.find_spec(child_name, locations)
            self._specs[name] = spec
        return self._specs[name]

    def _scan_module(self, name: str) -> None:
        if name in self._visited:
            return
        self._visited.add(name)
        parent_name = name.rpartition(".")[0]
        top_name = name.partition(".")[0]
        if parent_name:
            self._pending.append(parent_name)
        is_scanned = any(is_inside(name, package) for package in SCANNED_PACKAGES)
        if top_name in (RUNTIME_PACKAGE, REPLACED_PACKAGE) and not is_scanned:
            return
        top_spec = self._find_spec(top_name)
        if top_spec is None or self._is_standard_library(top_spec):
            return
        if top_name not in (self._own_package, RUNTIME_PACKAGE) and is_installed(top_spec):
            self.packages.add(top_name)
            return
        spec = self._find_spec(name)
        if spec is None or spec.origin is None or not spec.has_location:
            return
        path = Path(spec.origin)
        if path.suffix == ".py":
            is_package = spec.submodule_search_locations is not None
            self._scan_source(path, f"module {name}", name if is_package else parent_name)
        else:
            self.source_digests[f"module {name}"] = _hash_file(path, "module")

    def _is_standard_library(self, spec: machinery.ModuleSpec) -> bool:
        is_shadowed = Path(self._search_path[0]) in map(Path, get_import_roots(spec))
        return spec.name in sys.stdlib_module_names and not is_shadowed

    def _scan_source(self, path: Path, key: str, package: str) -> None:
        self.source_digests[key] = _hash_file(path, key)
        try:
            with _parser_lock:
                tree = ast.parse(path.read_bytes(), str(path))
        except (SyntaxError, ValueError) as error:
            raise ConfigurationError(f"syntax error in {path}: {error}") from error
        for node in iterate_statements(tree):
            if isinstance(node, ast.Import):
                self._pending += [alias.name for alias in node.names]
            elif isinstance(node, ast.ImportFrom):
                parts = package.split(".") if package else []
                if node.level > len(parts):
                    continue
                parts = parts[: len(parts) + 1 - node.level] if node.level else []
                base = ".".join([*parts, node.module] if node.module else parts)
                self._pending.append(base)
                # An imported name may be a submodule, and `*` may import any of them.
                for alias in node.names:
                    names = self._list_submodules(base) if alias.name == "*" else [alias.name]
                    self._pending += [f"{base}.{name}" for name in names]

    def _list_submodules(self, name: str) -> list[str]:
        spec = self._find_spec(name)
        locations = get_search_locations(spec) if spec else []
        return [module.name for module in pkgutil.iter_modules(locations)]


def get_search_locations(spec: machinery.ModuleSpec) -> list[str]:
    """Return the directories of a package, or an empty list for a plain module."""
    return list(spec.submodule_search_locations or ())


def get_import_roots(spec: machinery.ModuleSpec) -> list[str]:
    """Return the search path entries that contain a top-level module."""
    locations = get_search_locations(spec) or [spec.origin or ""]
    return [os.path.dirname(location) for location in locations]


def is_installed(spec: machinery.ModuleSpec) -> bool:
    """Return whether a top-level module was installed. An editable installation counts as local."""
    return all(
        os.path.basename(root) in INSTALLATION_DIRECTORY_NAMES
        or any(has_package(item, spec.name) for item in list_wheel_distributions(root))
        for root in get_import_roots(spec)
    )


def list_wheel_distributions(directory: str) -> list[metadata.Distribution]:
    """Return the distributions that `pip install --target` has put in `directory`."""
    return [metadata.Distribution.at(path) for path in Path(directory).glob("*.dist-info")]
