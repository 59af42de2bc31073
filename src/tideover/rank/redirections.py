"""Describes and restores where steps have redirected standard output and standard error."""

import collections
import fcntl
import io
import os
import sys
from typing import Any

from tideover.live_objects import list_live_objects
from tideover.output.open_files import get_descriptor, list_writable_files
from tideover.output.streams import StreamDescription, describe_stream, reopen_stream
from tideover.output_paths import PLACEHOLDER, contract_paths, expand_paths
from tideover.rank.files.outside_logs import get_log_path
from tideover.rank.variables import is_installed, is_program_module

_STREAM_NAMES = ("stdout", "stderr")
_DESCRIPTORS = (1, 2)


class UnsavableValue(collections.UserString):
    """Stands for a value that a restore can replace, but that no checkpoint can hold."""


class Redirections:
    """Create it before the program starts."""

    def __init__(self, output_directory: str) -> None:
        self._directory = output_directory
        self._streams: dict[str, Any] = {}
        # Pipes and terminals cannot be opened by name. These descriptors keep them.
        self._agent_descriptors = {descriptor: os.dup(descriptor) for descriptor in _DESCRIPTORS}

    def finish_setup(self) -> None:
        """Call after step 0."""
        names = (*_STREAM_NAMES, "__stdout__", "__stderr__")
        self._streams = {name: getattr(sys, name) for name in names}

    def read_descriptors(self) -> dict[int, Any]:
        """Describe each descriptor as the agent's that it equals, or by its path and flags."""
        return {descriptor: self._describe_descriptor(descriptor) for descriptor in _DESCRIPTORS}

    def assign_descriptor(self, descriptor: int, target: Any) -> None:
        """Invert `read_descriptors`. Call after the output files are restored."""
        if isinstance(target, int):
            os.dup2(self._agent_descriptors[target], descriptor)
        elif isinstance(target, list):
            path, flags = os.path.realpath(expand_paths(os.fsdecode(target[0]))), target[1]
            # Two descriptors with offsets of their own would overwrite each other's text.
            for file in list_writable_files(path):
                if not file.path and _get_flags(file.descriptor) == flags:
                    os.dup2(file.descriptor, descriptor)
                    return
            opened = os.open(path, flags | os.O_CREAT, 0o666)
            os.lseek(opened, 0, os.SEEK_END)
            os.dup2(opened, descriptor)
            os.close(opened)

    def read_streams(self) -> dict[str, Any]:
        """Describe `sys.stdout` and `sys.stderr`."""
        return {
            name: self._describe_stream(name, stream)
            for name in _STREAM_NAMES
            if (stream := getattr(sys, name)) is not self._streams[name]
        }

    def reset_streams(self) -> None:
        """Return to the streams of step 0."""
        for name in _STREAM_NAMES if self._streams else ():
            setattr(sys, name, self._streams[name])

    def assign_stream(self, name: str, target: Any) -> None:
        """Invert `read_streams`. A stream that the program has on the same file is shared."""
        if isinstance(target, str):
            stream = self._streams.get(target)
        elif isinstance(target, bytes):
            path = os.fsdecode(target)
            stream = _find_stream(path) or open(path, "a")  # noqa: SIM115
        else:
            description = StreamDescription(*target)
            path = os.path.join(os.path.realpath(self._directory), description.path)
            stream = _find_stream(path) or reopen_stream(description, self._directory)
        setattr(sys, name, stream)

    def _describe_descriptor(self, descriptor: int) -> Any:
        path = _get_path(descriptor)
        for original in (descriptor, *_DESCRIPTORS):
            if path == _get_path(self._agent_descriptors[original]):
                return original
        if not os.path.exists(path):
            return UnsavableValue(f"descriptor {descriptor} to {path or 'a closed one'}")
        return [os.fsencode(contract_paths(path)), _get_flags(descriptor)]

    def _describe_stream(self, name: str, stream: Any) -> Any:
        for known_name, known in (*self._streams.items(), ("none", None)):
            if stream is known:
                return known_name
        if description := describe_stream(stream, self._directory):
            return list(description)
        kind = type(stream)
        if kind is io.TextIOWrapper and (descriptor := get_descriptor(stream)) is not None:
            if descriptor in _DESCRIPTORS:
                return "__stdout__" if descriptor == 1 else "__stderr__"
            path = _get_path(descriptor)
            if os.path.exists(path) and PLACEHOLDER not in contract_paths(path):
                return os.fsencode(path)
        if is_program_module(kind.__module__) and is_installed(kind.__module__):
            return name  # A library's wrapper, as for a progress bar, passes the text on.
        return UnsavableValue(f"sys.{name} to a {kind.__qualname__}")


def _get_path(descriptor: int | None) -> str:
    try:
        return get_log_path(os.readlink(f"/proc/self/fd/{descriptor}"))
    except FileNotFoundError:
        return ""


def _get_flags(descriptor: int) -> int:
    return fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)


def _find_stream(path: str) -> Any:
    for item in list_live_objects():
        is_text = type(item) is io.TextIOWrapper and get_descriptor(item) not in _DESCRIPTORS
        if is_text and _get_path(get_descriptor(item)) == path and item.writable():
            return item
    return None
