"""The settings of a rank's process that steps can change, such as its current directory.

A piece holds only those that differ from their value after step 0. The others may depend on the
node, and every process gets them from its own set-up.
"""

import ctypes
import decimal
import locale
import logging
import os
import sys
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec
import numpy as np

from tideover.errors import ProgramError
from tideover.output_paths import contract_paths, expand_paths
from tideover.rank.library_settings import create_library_options
from tideover.rank.redirections import Redirections
from tideover.rank.shown_warnings import assign_shown_warnings, read_shown_warnings
from tideover.rank.variables import is_installed

_DECIMAL_FIELDS = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
_REDIRECTION_TABLES = ("descriptors", "streams")

_libm = ctypes.CDLL(None)


class _Table(NamedTuple):
    """Settings by name. `assign` gets None for a name that has no value."""

    read: Callable[[], dict[Any, Any]]
    assign: Callable[[Any, Any], object]


def _create_table(read: Callable[[], Any], assign: Callable[[Any], object]) -> _Table:
    return _Table(lambda: {"": read()}, lambda _, value: assign(value))


class ProcessAttributes:
    """Create it before the program starts."""

    def __init__(self, output_directory: str) -> None:
        self._start_directory = os.getcwd()
        self._redirections = redirections = Redirections(output_directory)
        self._initial: dict[str, dict[Any, Any]] = {}
        self._options = create_library_options()
        # In the order of a restore. The names are stored.
        self._tables = {
            "directory": _create_table(self._read_directory, self._change_directory),
            "environment": _Table(_read_environment, _assign_variable),
            "module_path": _create_table(self._read_module_path, self._assign_module_path),
            "time_zone": _create_table(lambda: str((time.tzname, time.timezone)), _reset_time_zone),
            "umask": _create_table(_read_umask, os.umask),
            "locale": _create_table(lambda: locale.setlocale(locale.LC_ALL), _assign_locale),
            "recursion_limit": _create_table(sys.getrecursionlimit, sys.setrecursionlimit),
            "rounding": _create_table(_libm.fegetround, _libm.fesetround),
            "numpy_errors": _create_table(np.geterr, lambda value: np.seterr(**value)),
            "numpy_buffer": _create_table(np.getbufsize, np.setbufsize),
            **{item.name: _Table(item.read, item.assign) for item in self._options},
            "decimal": _Table(_read_decimal_context, _assign_decimal_field),
            "log_levels": _create_logger_table("level", logging.NOTSET),
            "log_propagation": _create_logger_table("propagate", True),
            "disabled_loggers": _create_logger_table("disabled", False),
            "log_threshold": _create_table(lambda: logging.root.manager.disable, logging.disable),
            "warnings": _Table(read_shown_warnings, assign_shown_warnings),
            "descriptors": _Table(redirections.read_descriptors, redirections.assign_descriptor),
            "streams": _Table(redirections.read_streams, redirections.assign_stream),
        }
        self._initial_module_path: list[str] = []

    def finish_setup(self) -> None:
        """Call after step 0."""
        self._redirections.finish_setup()
        for options in self._options:
            options.finish_setup()
        self._initial_module_path = sys.path.copy()
        self._initial = {name: table.read() for name, table in self._tables.items()}

    def save(self) -> bytes:
        """Return the changes since step 0. Raise `ProgramError` for one that cannot be restored."""
        changes = {}
        for name, initial in self._initial.items():
            if (current := self._tables[name].read()) != initial:
                changes[name] = _find_changes(initial, current)
        return msgspec.msgpack.encode(changes, enc_hook=_refuse_value) if changes else b""

    def restore(self, data: bytes) -> None:
        """Invert `save`, except for standard output and standard error."""
        changes = msgspec.msgpack.decode(data) if data else {}
        for name in self._initial:
            if name not in _REDIRECTION_TABLES:
                self._restore_table(name, changes.get(name, {}))
        self._redirections.reset_streams()

    def restore_streams(self, data: bytes) -> None:
        """Call after the program's variables are restored, since one may hold the same stream."""
        changes = msgspec.msgpack.decode(data) if data else {}
        for name in _REDIRECTION_TABLES if self._initial else ():
            self._restore_table(name, changes.get(name, {}))

    def _restore_table(self, name: str, changes: dict[Any, Any]) -> None:
        table = self._tables[name]
        for key, value in _find_changes(table.read(), self._initial[name] | changes).items():
            table.assign(key, value)

    def _read_directory(self) -> bytes | None:
        """Below the directory in which the agent was started, the path is relative to that."""
        try:
            path = contract_paths(os.getcwd())
        except FileNotFoundError:
            return None
        if f"{path}/".startswith(f"{self._start_directory}/"):
            path = os.path.relpath(path, self._start_directory)
        return os.fsencode(path)

    def _change_directory(self, path: bytes | None) -> None:
        if path is not None:
            os.chdir(os.path.join(self._start_directory, expand_paths(os.fsdecode(path))))

    def _read_module_path(self) -> list[int | bytes]:
        """An entry from step 0 may depend on the node, so its index stands for it."""
        initial = self._initial_module_path
        return [
            initial.index(entry)
            if entry in initial
            else os.fsencode(contract_paths(os.fsdecode(entry)))
            for entry in sys.path
        ]

    def _assign_module_path(self, entries: list[int | bytes]) -> None:
        initial = self._initial_module_path
        sys.path[:] = [
            initial[entry] if isinstance(entry, int) else expand_paths(os.fsdecode(entry))
            for entry in entries
            if not isinstance(entry, int) or entry < len(initial)
        ]


def _refuse_value(value: object) -> None:
    raise ProgramError(
        f"a step has changed {value}, which a checkpoint cannot hold; assign it before job.run, "
        "or undo the change within the step"
    )


def _find_changes(old: dict[Any, Any], new: dict[Any, Any]) -> dict[Any, Any]:
    return {key: new.get(key) for key in old | new if old.get(key) != new.get(key)}


def _read_environment() -> dict[bytes, bytes]:
    return {
        name: os.fsencode(contract_paths(os.fsdecode(value))) for name, value in os.environb.items()
    }


def _assign_variable(name: bytes, value: bytes | None) -> None:
    if value is None:
        del os.environb[name]
    else:
        os.environ[os.fsdecode(name)] = expand_paths(os.fsdecode(value))


def _reset_time_zone(_: str) -> None:
    time.tzset()


def _read_umask() -> int:
    os.umask(mask := os.umask(0o022))
    return mask


def _assign_locale(value: str) -> None:
    locale.setlocale(locale.LC_ALL, value)


def _read_decimal_context() -> dict[str, Any]:
    context = decimal.getcontext()
    fields = {name: getattr(context, name) for name in _DECIMAL_FIELDS}
    for name in ("traps", "flags"):
        fields[name] = {kind.__name__: bool(item) for kind, item in getattr(context, name).items()}
    return fields


def _assign_decimal_field(name: str, value: Any) -> None:
    if name not in _DECIMAL_FIELDS:
        value = {kind: value[kind.__name__] for kind in decimal.getcontext().traps}
    setattr(decimal.getcontext(), name, value)


def _create_logger_table(key: str, default: int) -> _Table:
    """Return the attribute `key` of each logger in which it differs from `default`."""

    def read_values() -> dict[str, int]:
        loggers = {**logging.root.manager.loggerDict, "": logging.root}
        return {
            name: getattr(logger, key)
            for name, logger in loggers.items()
            if isinstance(logger, logging.Logger) and getattr(logger, key) != default
        }

    def assign_value(name: str, value: int | None) -> None:
        """A library that a step has imported keeps the value that its import has set."""
        package = name.partition(".")[0]
        if value is not None or not (package in sys.modules and is_installed(package)):
            setattr(logger := logging.getLogger(name), key, default if value is None else value)
            logger.setLevel(logger.level)  # Clears the cache of enabled levels.

    return _Table(read_values, assign_value)
