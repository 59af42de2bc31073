"""Finds the names of the environment variables that a child process may read."""

import contextlib
import functools
import mmap
import os
import re
import sys
from collections.abc import Collection, Iterator
from typing import Any

# For each audit event that starts a program, the index of its command or its arguments.
COMMAND_INDICES = {"os.posix_spawn": 1, "os.system": 0, "subprocess.Popen": 1}
_EXPANSION = re.compile(rb"\$\{*([A-Za-z_]\w*)")
# As in `os.environ["NAME"]`, `Sys.getenv('NAME')` and `$ENV{NAME}`.
_LOOKUP = re.compile(rb"""env(?:iron)?(?:\.get)?\s*[\[({]\s*["']?([A-Za-z_]\w*)""", re.IGNORECASE)
# As in `os.environ[name]`, `getenv(f"MODEL_{key}")`, `getenv("MODEL_" + key)` and `${!name}`.
_COMPUTED_LOOKUP = re.compile(
    rb"""(environ(\.get)?|getenv)\s*[\[(]\s*(?!["']\w+["']\s*[]),])|environ\.(items|keys)"""
    rb"|\$\{!|\$ENV\{\$|\bprintenv\b"
)
# The linker merges a string with a longer one that ends in it.
_CONSTANT = re.compile(rb"(?<![!-#%-~])[A-Z][A-Z0-9_]+(?![ -~])")
_NATIVE_READERS = (b"getenv\0", b"get_environment_variable")
_SCRIPT_SUFFIXES = (b".R", b".awk", b".bash", b".csh", b".jl", b".ncl", b".pl", b".py", b".sh")
_PROGRAM_NAME = re.compile(rb"[A-Za-z_][\w.+-]*")
_WORD = re.compile(rb"""[^\s;&|<>()'"`\0]+""")


class ChildVariables:
    """Reads each file once. `set_names` are the names of the variables that are set."""

    def __init__(self, set_names: Collection[str]) -> None:
        self._set_names = set_names
        self._examined_paths: set[bytes] = set()

    def list_command_names(self, command: Any) -> Iterator[str]:
        """Yield the names in `command`, and in the scripts and executables that it names."""
        parts = command if isinstance(command, list | tuple) else [command]
        text = b" ".join(os.fsencode(x) for x in parts if isinstance(x, str | bytes | os.PathLike))
        yield from _list_script_names(text)
        for word in map(self._locate_program, dict.fromkeys(_WORD.findall(text))):
            if (
                _is_own_program(word)
                and (path := os.path.realpath(word)) not in self._examined_paths
            ):
                self._examined_paths.add(path)
                with contextlib.suppress(OSError, ValueError):  # It is unreadable or empty.
                    yield from self._list_file_names(path)

    def _locate_program(self, word: bytes) -> bytes:
        is_name = _PROGRAM_NAME.fullmatch(word) and not os.path.isfile(word)
        return (_search_path(word, os.environb.get(b"PATH", b"")) if is_name else None) or word

    def _list_computed_names(self, text: bytes) -> list[str]:
        """Return each set name that is a word of the script, in any case, or begins with one."""
        if not _COMPUTED_LOOKUP.search(text):
            return []
        words = set(map(os.fsdecode, re.findall(rb"\w+", text.upper())))
        prefixes = tuple(word for word in words if len(word) > 2 and word[-1] == "_")
        return [
            name
            for name in self._set_names
            if name.upper() in words
            or name.upper().startswith(prefixes)
            or words.issuperset(name.upper().split("_", 1))
        ]

    def _list_file_names(self, path: bytes) -> list[str]:
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            if data[:4] != b"\x7fELF":
                is_script = data[:2] == b"#!" or path.endswith(_SCRIPT_SUFFIXES)
                text = data[:] if is_script else b""
                return [*self.list_command_names(text), *self._list_computed_names(text)]
            if all(data.find(name) < 0 for name in _NATIVE_READERS):
                return []
            names = map(os.fsdecode, _CONSTANT.findall(data))
            return [name for name in names if name in self._set_names]


def list_expanded_names(text: bytes) -> list[str]:
    """Return the names that a shell would expand in `text`."""
    return list(map(os.fsdecode, _EXPANSION.findall(text)))


@functools.lru_cache(maxsize=4096)
def _search_path(name: bytes, search_path: bytes) -> bytes | None:
    """Return None for a compiled tool of another installation, which has a directory `share`."""
    # The tests of `shutil.which` would count as the program's own.
    paths = (os.path.join(directory, name) for directory in search_path.split(b":"))
    path = next((item for item in paths if os.access(item, os.X_OK)), None)
    if path is None or not _is_own_program(path):
        return None
    with contextlib.suppress(OSError), open(path, "rb") as file:
        root = os.path.dirname(os.path.dirname(os.path.realpath(path)))
        is_tool = os.path.isdir(os.path.join(root, b"share")) and file.read(2) != b"#!"
        return None if is_tool else path
    return None


def _is_own_program(path: bytes) -> bool:
    """A tool of the system reads the variables of a session, such as `EDITOR`."""
    if not (os.path.isfile(path) and (path.endswith(_SCRIPT_SUFFIXES) or os.access(path, os.X_OK))):
        return False
    roots = map(os.path.realpath, ("/", "/usr", "/usr/local", sys.prefix, sys.base_prefix))
    prefixes = tuple(os.path.join(root, name) for root in roots for name in ("bin", "lib", "sbin"))
    return not os.path.realpath(os.fsdecode(path)).startswith(prefixes)


def _list_script_names(text: bytes) -> list[str]:
    return list_expanded_names(text) + list(map(os.fsdecode, _LOOKUP.findall(text)))
