"""Ends a step that a rollback has interrupted, and decides whether the process can go on.

The exception skips the rest of the step, so a figure, a transaction, a lock or a library's handle
can stay half changed, and no checkpoint holds those. The process is reused only if the program has
no means to create such a thing. Otherwise the rank gets a new one.
"""

import contextlib
import dis
import gc
import io
import os
import stat
import sys
import threading
import types
from collections.abc import Iterator
from typing import NoReturn

from tideover.live_objects import list_live_objects
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink, Rollback
from tideover.rank.standard_output import StepMarker
from tideover.rank.variables import is_installed, is_program_module
from tideover.system_calls import scan_directory

# Clean-up code may wait for something that the rest of the step would have done.
UNWIND_TIMEOUT_SECONDS = 10.0
# Whatever a call into these packages leaves behind is restored, or is an open descriptor.
_RESTORABLE_PACKAGES = frozenset(
    """abc argparse array bisect builtins calendar cmath collections copy csv dataclasses datetime
    decimal enum fnmatch fractions frozen_importlib frozen_importlib_external functools future
    genericpath glob hashlib heapq itertools json math mpi4py numba numbers numpy operator os
    pathlib pickle posix posixpath random re shutil statistics string struct sys textwrap tideover
    time tomllib types typing zlib""".split()  # noqa: SIM905
)
# Each of these names reaches code that no import statement shows.
_DYNAMIC_NAMES = frozenset(("__import__", "ctypeslib", "eval", "exec", "fork", "modules"))
_FILE_TYPES = (io.TextIOWrapper, io.BufferedReader, io.BufferedWriter, io.BufferedRandom, io.FileIO)
_DEFINITION_TYPES = (type, types.FunctionType, types.BuiltinFunctionType)


class Interruptions:
    """Handles the interruptions of the steps of `link`."""

    def __init__(self, link: AgentLink, marker: StepMarker) -> None:
        self._link, self._marker = link, marker
        self._timer: threading.Timer | None = None
        link.begin_interruption = self._begin_unwinding
        self._boundary_files: dict[tuple[int, int], str] = {}

    def note_boundary(self) -> None:
        """Call after step 0 and after a restore."""
        self._boundary_files = _list_open_files()

    def finish_unwinding(self) -> None:
        """Call after a step. If it was interrupted, exit unless the process can be reused."""
        if self._timer is None:
            return
        self._timer.cancel()
        self._timer.join()
        self._timer = None
        self._link.endpoint.stop_replay()
        gc.collect()  # Finalisers of the step's objects must not run after the restore.
        self._marker.unmute()
        if obstacle := self._find_obstacle():
            self._request_new_process(obstacle)

    def _begin_unwinding(self) -> None:
        if self._timer is not None:
            return
        self._marker.mute()
        # A replayed call sends nothing, so no peer gets a message from a `finally` block.
        endpoint = self._link.endpoint
        endpoint.stop_replay()
        endpoint.stop_recording()
        endpoint.start_replay(_raise_rollback)
        reason = f"the step has not ended within {UNWIND_TIMEOUT_SECONDS:g} s"
        self._timer = threading.Timer(UNWIND_TIMEOUT_SECONDS, self._request_new_process, [reason])
        self._timer.start()

    def _request_new_process(self, reason: str) -> NoReturn:
        message = f"rank {self._link.endpoint.rank} was interrupted in a step, and {reason}"
        self._link.send(messages.Failed("interrupted", message))
        os._exit(1)

    def _find_obstacle(self) -> str | None:
        if name := next(_iterate_unrestorable_names(), None):
            return f"the program uses {name}"
        for key, path in _list_open_files().items():
            if key not in self._boundary_files:
                return f"{path!r} is open"
        return None


def _raise_rollback(_: memoryview) -> NoReturn:
    raise Rollback


def _list_open_files() -> dict[tuple[int, int], str]:
    """Return the paths by descriptor and inode. The runtime's have no link, or are in /proc."""
    files = {}
    with scan_directory("/proc/self/fd") as entries:
        descriptors = [int(entry.name) for entry in entries]
    for descriptor in descriptors:
        with contextlib.suppress(OSError):  # The listing's own descriptor is closed.
            status = os.fstat(descriptor)
            is_file = stat.S_ISREG(status.st_mode) and status.st_nlink
            if is_file or stat.S_ISFIFO(status.st_mode):
                files[descriptor, status.st_ino] = os.readlink(f"/proc/self/fd/{descriptor}")
    return {key: path for key, path in files.items() if not path.startswith("/proc/")}


def _is_own_module(name: str) -> bool:
    return is_program_module(name) and not is_installed(name)


def _is_restorable(name: str) -> bool:
    package = name.partition(".")[0].strip("_")
    is_library = package == "mpi4py" or not is_program_module(name)
    return (is_library and package in _RESTORABLE_PACKAGES) or _is_own_module(name)


def _iterate_unrestorable_names() -> Iterator[str]:
    namespace_ids = set()
    for name, module in list(sys.modules.items()):
        # The runtime provides mpi4py, and `multiprocessing` has an alias of the agent's module.
        if not _is_own_module(name) or name.partition(".")[0] in ("mpi4py", "__mp_main__"):
            continue
        namespace = vars(module)
        namespace_ids.add(id(namespace))
        if str(namespace.get("__file__")).endswith(".so"):
            yield name
        origins = set(map(_get_origin, list(namespace.values())))
        yield from sorted(f"{item} in {name}" for item in origins if not _is_restorable(item))
    for code in {
        item.__code__
        for item in list_live_objects()
        if type(item) is types.FunctionType and id(item.__globals__) in namespace_ids
    }:
        yield from _iterate_unrestorable_imports(code)


def _get_origin(value: object) -> str:
    """Return the name of the module that `value` is, or that defines it or its class."""
    kind = type(value)
    if issubclass(kind, types.ModuleType):
        return str(vars(value).get("__name__"))
    if kind in _FILE_TYPES:
        return "builtins"
    definition = value if issubclass(kind, _DEFINITION_TYPES) else kind
    return str(getattr(definition, "__module__", None))


def _iterate_unrestorable_imports(code: types.CodeType) -> Iterator[str]:
    yield from _DYNAMIC_NAMES.intersection(code.co_names)
    for instruction in dis.get_instructions(code):
        is_import = instruction.opname == "IMPORT_NAME" and instruction.argval in sys.modules
        if is_import and not _is_restorable(instruction.argval):
            yield instruction.argval
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _iterate_unrestorable_imports(constant)
