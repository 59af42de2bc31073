"""Finds the names of the environment variables that a child process may read."""

import contextlib
import mmap
import os
import re
import sys
from collections.abc import Container, Iterator
from typing import Any

# For each audit event that starts a program, the index of its command or its arguments.
COMMAND_INDICES = {"os.posix_spawn": 1, "os.system": 0, "subprocess.Popen": 1}
_EXPANSION = re.compile(rb"\$\{*([A-Za-z_]\w*)")
# As in `os.environ["NAME"]`, `Sys.getenv('NAME')` and `$ENV{NAME}`.
_LOOKUP = re.compile(rb"""env(?:iron)?(?:\.get)?\s*[\[({]\s*["']?([A-Za-z_]\w*)""", re.IGNORECASE)
_CONSTANT = re.compile(rb"(?<![ -~])[A-Z][A-Z0-9_]+(?![ -~])")
_NATIVE_READERS = (b"getenv\0", b"get_environment_variable")
_SCRIPT_SUFFIXES = (b".R", b".awk", b".bash", b".csh", b".jl", b".ncl", b".pl", b".py", b".sh")
_WORD = re.compile(rb"""[^\s;&|<>()'"`\0]+""")


class ChildVariables:
    """Reads each file once. `set_names` are the names of the variables that are set."""

    def __init__(self, set_names: Container[str]) -> None:
        self._set_names = set_names
        self._examined_paths: set[bytes] = set()

    def list_command_names(self, command: Any) -> Iterator[str]:
        """Yield the names in `command`, and in the scripts and executables whose paths it has."""
        parts = command if isinstance(command, list | tuple) else [command]
        text = b" ".join(os.fsencode(x) for x in parts if isinstance(x, str | bytes | os.PathLike))
        yield from _list_script_names(text)
        for word in _WORD.findall(text):
            if (
                _is_own_program(word)
                and (path := os.path.realpath(word)) not in self._examined_paths
            ):
                self._examined_paths.add(path)
                with contextlib.suppress(OSError, ValueError):  # It is unreadable or empty.
                    yield from self._list_file_names(path)

    def _list_file_names(self, path: bytes) -> list[str]:
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            if data[:4] != b"\x7fELF":
                is_script = data[:2] == b"#!" or path.endswith(_SCRIPT_SUFFIXES)
                return list(self.list_command_names(data[:])) if is_script else []
            if all(data.find(name) < 0 for name in _NATIVE_READERS):
                return []
            names = map(os.fsdecode, _CONSTANT.findall(data))
            return [name for name in names if name in self._set_names]


def list_expanded_names(text: bytes) -> list[str]:
    """Return the names that a shell would expand in `text`."""
    return list(map(os.fsdecode, _EXPANSION.findall(text)))


def _is_own_program(path: bytes) -> bool:
    """A tool of the system reads the variables of a session, such as `EDITOR`."""
    if not (os.path.isfile(path) and (path.endswith(_SCRIPT_SUFFIXES) or os.access(path, os.X_OK))):
        return False
    roots = map(os.path.realpath, ("/", "/usr", "/usr/local", sys.prefix, sys.base_prefix))
    prefixes = tuple(os.path.join(root, name) for root in roots for name in ("bin", "lib", "sbin"))
    return not os.path.realpath(os.fsdecode(path)).startswith(prefixes)


def _list_script_names(text: bytes) -> list[str]:
    return list_expanded_names(text) + list(map(os.fsdecode, _LOOKUP.findall(text)))
