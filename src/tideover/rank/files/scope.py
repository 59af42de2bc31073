"""Tells the user's files from those of the system, of libraries and of the runtime."""

import copy
import fnmatch
import os
import re
import shlex
import sys
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path

from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES
from tideover.real_paths import resolve_path

_SYSTEM_DIRECTORIES = (
    *("/bin", "/etc", "/lib", "/lib32", "/lib64", "/sbin", "/usr"),
    *("/run/user", "/run/lock", "/run/systemd", "/var/cache", "/var/db", "/var/lib"),
)
_LIBRARY_NAMES = frozenset(map(os.fsencode, INSTALLATION_DIRECTORY_NAMES | {"__pycache__"}))
# In or below a hidden directory, these hold version control's data, credentials, compiled code, or
# an index that any other process may rewrite.
_TOOL_PATTERN = re.compile(
    rb"/\.?(git|hg|svn|jj|aws|azure|gcloud|gnupg|kube|docker|ssh|tideover|conda|mamba|pip|uv|pixi"
    rb"|venv|ipython|jupyter|wandb|matplotlib|fontconfig|fonts|nv|triton|jax|numba|cupy|pocl|pycuda"
    rb"|pyopencl|pytools|loopy|torch_?(extensions|inductor)|taichi|warp|pytensor|theano|aesara|dace"
    rb"|dacecache|gt|gt4py|fenics|pyop2|tsfc|dijitso|devito|cython|pyxbld|s?ccache|julia|mesa|openmpi"
    rb"|[^/]*(jit|kernel|compil)[^/]*)([-_][^/]*)?/"
    rb"|\.(so|o|a|c|cc|cpp|cu|h|ll|ptx|cubin|pyc|nbi|nbc|lock|log)$",
    re.IGNORECASE,
)


class FileScope:
    """Classifies absolute, normalised paths.

    Args:
        arguments: The program's. Below a path among them, and below the current directory, a file
            is the user's even if that path is hidden or in a system directory.
        excluded_directories: The runtime's, such as the output directory.
    """

    def __init__(self, arguments: Sequence[str], excluded_directories: Iterable[Path]) -> None:
        self.working_prefix = os.path.join(os.getcwdb(), b"")
        # Veros downloads its forcing files to a hidden directory, also before `run_setup`.
        assets = os.environ.get("VEROS_ASSET_DIR") or str(Path.home() / ".veros" / "assets")
        self._asset_prefixes = _list_prefixes([assets])
        names = [".", assets, *(argument.rpartition("=")[2] for argument in arguments)]
        self._temporary_prefixes = _list_prefixes([tempfile.gettempdir()])
        self._root_prefixes = tuple(set(_list_prefixes(names)) - {b"/", *self._temporary_prefixes})
        installations = {sys.prefix, sys.base_prefix}
        self._system_prefixes = _list_prefixes([*_SYSTEM_DIRECTORIES, *installations])
        self._excluded_prefixes = _list_prefixes(
            [
                *("/proc", "/sys", "/dev/fd", Path(__file__).parents[2]),
                *excluded_directories,
                *filter(None, [os.environ.get("NUMBA_CACHE_DIR")]),
                *(Path(installation, "lib") for installation in installations),
            ]
        )
        self._run_prefixes: tuple[bytes, ...] = ()
        self._home = os.fsencode(Path.home())
        self._cache_prefixes = _list_prefixes(filter(None, [os.environ.get("XDG_CACHE_HOME")]))
        self._ignored_pattern: re.Pattern[str] | None = None

    def exclude(
        self,
        directories: Iterable[Path],
        run_directories: Iterable[Path] = (),
        ignored_patterns: Sequence[str] = (),
    ) -> "FileScope":
        """Return a copy that excludes more. Links in `run_directories` are followed.

        `ignored_patterns` are the values of `--ignore-file`.
        """
        scope = copy.copy(self)
        if ignored_patterns:
            scope._ignored_pattern = self._compile_patterns(ignored_patterns)
        scope._run_prefixes = _list_prefixes(run_directories)
        scope._excluded_prefixes += _list_prefixes(directories) + scope._run_prefixes
        return scope

    def include_system_directories(self) -> "FileScope":
        """Return a copy in which the files of `/usr` and the like are the user's."""
        scope = copy.copy(self)
        scope._system_prefixes = ()
        return scope

    @property
    def is_compiled(self) -> bool:
        """Whether the process is a compiled model, whose output goes to its run directory."""
        return bool(self._run_prefixes)

    def follow_links(self, path: bytes) -> bytes:
        """Return the real path of a file in a run directory, and any other `path` unchanged."""
        return resolve_path(path) if path.startswith(self._run_prefixes) else path

    def is_excluded(self, path: bytes) -> bool:
        """Return whether `path` is the kernel's, the runtime's, the interpreter's or exempt."""
        is_run_directory = path + b"/" in self._run_prefixes
        return is_run_directory or self.is_exempt(path) or path.startswith(self._excluded_prefixes)

    def is_exempt(self, path: bytes) -> bool:
        """Return whether `--ignore-file` names `path`."""
        pattern = self._ignored_pattern
        return pattern is not None and pattern.match(os.fsdecode(path)) is not None

    def includes(self, path: bytes) -> bool:
        """Return whether `path` is the user's."""
        directory, _, name = path.rpartition(b"/")
        is_setting = directory == self._home and name.startswith(b".")
        is_asset_lock = name.endswith(b".lock") and path.startswith(self._asset_prefixes)
        if self.is_excluded(path) or directory == b"/dev" or is_setting or is_asset_lock:
            return False
        root = self._find_root(path)
        if not root and (path.startswith(self._system_prefixes) or directory == b"/dev/shm"):
            return False
        is_tool_file = _TOOL_PATTERN.search(self._get_hidden_part(path, root))
        return not is_tool_file and _LIBRARY_NAMES.isdisjoint(directory[len(root) :].split(b"/"))

    def is_hidden(self, path: bytes) -> bool:
        """Return whether `path` is in a hidden or cache directory, where libraries also write."""
        return bool(self._get_hidden_part(path, self._find_root(path)))

    def is_optional(self, path: bytes) -> bool:
        """Return whether `path` may exist on only some nodes, or for only some time."""
        is_in_project = self._find_root(path) not in (b"", self._home + b"/")
        return self.is_temporary(path) or (not is_in_project and self.is_hidden(path))

    def is_ignored(self, path: bytes) -> bool:
        """Return whether the unnormalised `path` is surely not the user's. It does no I/O."""
        if b"/../" in path:
            return False
        path = os.path.normpath(path)
        return not (path.startswith(self._run_prefixes) or self.includes(path))

    def is_temporary(self, path: bytes) -> bool:
        """Return whether `path` is in the temporary directory, and in no root inside that."""
        temporary_roots = [root for root in self._temporary_prefixes if path.startswith(root)]
        return bool(temporary_roots) and not any(
            (path + b"/").startswith(root) and not temporary_roots[0].startswith(root)
            for root in self._root_prefixes
        )

    def describe(self, path: bytes) -> str:
        """Return the quoted name of `path` for a message."""
        return repr(path.removeprefix(self.working_prefix).decode(errors="backslashreplace"))

    def describe_exemption(self, path: bytes) -> str:
        """Return the last sentence of an error about `path`."""
        name = path.removeprefix(self.working_prefix).decode(errors="backslashreplace")
        return f". If this file cannot affect the results, pass --ignore-file {shlex.quote(name)}"

    def _find_root(self, path: bytes) -> bytes:
        return max(filter((path + b"/").startswith, self._root_prefixes), key=len, default=b"")

    def _get_hidden_part(self, path: bytes, root: bytes) -> bytes:
        for prefix in self._cache_prefixes:
            if path.startswith(prefix) and len(prefix) > len(root):
                return path[len(prefix) - 1 :]
        index = path.find(b"/.", max(0, len(root) - 1), path.rfind(b"/"))
        return path[index:] if index >= 0 else b""

    def _compile_patterns(self, patterns: Sequence[str]) -> re.Pattern[str]:
        """A pattern also matches its own text, and everything below a directory that it matches."""
        directory, expressions = os.fsdecode(self.working_prefix), []
        for pattern in map(os.path.expanduser, patterns):
            for resolve in (os.path.normpath, os.path.realpath):
                path = resolve(os.path.join(directory, pattern))
                head = directory if path.startswith(directory) else ""
                tails = (path.removeprefix(head), f"{path.removeprefix(head).rstrip('/')}/*")
                expressions += [re.escape(head) + fnmatch.translate(tail) for tail in tails]
                expressions.append(re.escape(path) + r"\Z")
        return re.compile("|".join(expressions))


def _list_prefixes(directories: Iterable[str | Path]) -> tuple[bytes, ...]:
    functions = (os.path.abspath, os.path.realpath)
    paths = {resolve(os.fsencode(name)) for name in directories for resolve in functions}
    return tuple(os.path.join(path, b"") for path in paths)
