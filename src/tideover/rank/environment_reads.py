"""Records the environment variables that a program reads, so that a restore notices a change.

Only a keyed digest of each value is kept. Credentials are left out, since they rotate, and so are
variables that describe a node or a session: by their names, or because the ranks' values differ.
"""

import hashlib
import os
import re
import socket
import sys
from collections.abc import Iterator, Sequence
from types import CodeType, FrameType
from typing import Any

import msgspec

from tideover.rank.audit_hooks import add_audit_handler
from tideover.rank.child_variables import COMMAND_INDICES, ChildVariables, list_expanded_names
from tideover.rank.failures import EnvironmentChangeError
from tideover.rank.libraries.loader import LibraryLoader
from tideover.rank.libraries.packages import find_package, is_system_path
from tideover.rank.libraries.shared_objects import SharedObject
from tideover.rank.runtime_collectives import reduce_over_job
from tideover.rank.variables import is_installed, is_program_module
from tideover.transport.endpoint import Endpoint

_IGNORED_NAME = re.compile(
    # Schedulers, clouds, sessions and the runtime.
    r"^(SLURMD?|SBATCH|SRUN|PBS|LS[BF]|SGE|COBALT|FLUX|_?CONDOR|PMIX?|OMPI|HYDRA|KUBERNETES|K8S|ECS"
    r"|EC2|AWS|AZ|AZURE|GCE|GOOGLE|SSH|XDG|DBUS|TMUX|TERM|CONDA|LD|TIDEOVER)_"
    r"|^(_|HOME|USER|USERNAME|LOGNAME|MAIL|SHELL|SHLVL|PWD|OLDPWD|PATH|PYTHONPATH|VIRTUAL_ENV|TERM"
    r"|COLORTERM|TMUX|STY|COLUMNS|LINES|DISPLAY|TMP|TEMP|HOST|NODE|RANK|LOCAL_RANK|MACHINE"
    r"|JOURNAL_STREAM)$"
    # Nodes.
    r"|(^|_)(HOSTNAME|NODENAME|NODELIST|(HOST|NODE)FILE|TE?MPDIR|SCRATCH|POD|PID|JOBID|PROXY"
    r"|VISIBLE_DEVICES|AVAILABILITY_ZONE"
    r"|(HOST|NODE|INSTANCE|MACHINE|CONTAINER|JOB|INVOCATION)_(NAME|ID|IP|TYPE|RANK))(_|$)"
    r"|_(HOST|IP|ADDR|ADDRESS|PORT)$"
    # Credentials.
    r"|(^|_)(TOKEN|SECRET|CREDENTIALS?|AUTH|COOKIE|WEBHOOK)(_|$)|PASSW(OR)?D|PASSPHRASE"
    r"|(API|ACCESS|PRIVATE|LICEN[CS]E)_?KEY$|_PWD$",
    re.IGNORECASE,
)
# A name with one of these endings is a credential's, unless its value matches the pattern.
_PARAMETER_VALUES = {
    "_KEY": re.compile(r".{0,15}"),
    "_PASS": re.compile(r"-?\d{0,3}(\.\d*)?([eE][-+]?\d+)?|true|false|yes|no", re.IGNORECASE),
}
_NATIVE_READERS = rb"getenv|_gfortran_get_environment_variable_i[48]|for_get_environment_variable"
_NATIVE_NAME = re.compile(rb"(?<=[^ -~])[A-Za-z_]\w+(?=[^ -~]|%)")
_URL_CREDENTIALS = re.compile(r"(?<=://)[^/@]*@")
_ACCESSOR_MODULES = ("os", "collections.abc", "_collections_abc", "posixpath", __name__)
_SHELL_FUNCTIONS = frozenset(("getoutput", "getstatusoutput", "popen", "system"))
_UNSET = b""

Digests = dict[str, bytes]


class EnvironmentReads:
    """One process's reads. `seed` is the key of the digests."""

    def __init__(self, seed: str) -> None:
        self._key = hashlib.sha256(f"{seed} environment".encode()).digest()
        self._initial_values = dict(os.environ)
        self._read_names: set[str] = set()
        self._node_names: set[str] = set()
        self._assigned_names: set[str] = set()
        self._listed_names: set[str] = set()
        self._libraries: set[SharedObject] = set()
        self._examined_reads: set[tuple[str, CodeType, bool]] = set()
        self._child_variables = ChildVariables(self._initial_values)

    def start(self) -> None:
        """Observe `os.environ`, and with it `os.getenv`, and the commands of child processes."""
        reads, base = self, type(os.environ)

        class _Environ(base):  # type: ignore[misc, valid-type]
            def __getitem__(self, name: str) -> Any:
                reads._record_read(name, sys._getframe())
                return super().__getitem__(name)

            def __setitem__(self, name: str, value: str) -> None:
                super().__setitem__(name, value)
                reads._assigned_names.add(name)

            def __iter__(self) -> Iterator[str]:
                reads._listed_names = set(names := list(super().__iter__()))
                return iter(names)

            def __reduce__(self) -> tuple[Any, ...]:
                return dict, (self.copy(),)

        os.environ.__class__ = _Environ
        if LibraryLoader.current:  # Not in the driver of a compiled model.
            add_audit_handler(self._record_child_reads)

    def exclude_node_variables(self, endpoint: Endpoint) -> None:
        """Find the variables whose values differ between ranks. All ranks call this in set-up."""
        names = filter(self._is_comparable, self._initial_values)
        own = {name: self._compute_digest(name) for name in names}
        merged: Digests = reduce_over_job(endpoint, "job.run", own, _merge_digests)
        self._node_names = {name for name, digest in merged.items() if digest == _UNSET}
        # Also for a job with one node.
        host_name = socket.gethostname()
        self._node_names |= {name for name in own if self._initial_values[name] == host_name}

    def hash_command_variables(self, command: Sequence[str]) -> dict[str, str]:
        """Return the digest of each variable that is set, and that `command` may read."""
        return {
            name: self._compute_digest(name).hex()
            for name in filter(
                self._is_comparable, self._child_variables.list_command_names(command)
            )
            if self._initial_values.get(name) not in (None, socket.gethostname())
        }

    def save(self) -> bytes:
        """Return the digests of the variables that the rank has read."""
        self._record_native_reads()
        names = sorted(self._read_names - self._node_names)
        digests = {name: self._compute_digest(name) for name in names}
        return msgspec.msgpack.encode(digests) if digests else b""

    def restore(self, data: bytes, is_change_fatal: bool) -> None:
        """Invert `save`. A changed variable raises `EnvironmentChangeError`."""
        saved = msgspec.msgpack.decode(data, type=Digests) if data else {}
        self._read_names.update(saved)
        self._node_names -= saved.keys()
        changes = []
        for name, digest in saved.items():
            if (own_digest := self._compute_digest(name)) != digest:
                now = "is not set" if own_digest == _UNSET else "has another value"
                changes.append(f"{name} {'was not set' if digest == _UNSET else now}")
        if changes and is_change_fatal:
            raise EnvironmentChangeError(
                f"an environment variable that the program reads differs from the checkpoint's: "
                f"{', '.join(changes)}. Give every node the original value, or continue in a new "
                "--job with --restart-from"
            )

    def _is_comparable(self, name: str) -> bool:
        value = self._initial_values.get(name, "")
        return (
            name.isprintable()
            and not _IGNORED_NAME.search(name)
            and all(
                pattern.fullmatch(value)
                for ending, pattern in _PARAMETER_VALUES.items()
                if name.upper().endswith(ending)
            )
        )

    def _record_native_reads(self) -> None:
        """A library of the program that calls `getenv` may read each name among its constants."""
        loader = LibraryLoader.current
        for library in {*loader.libraries, *loader.omitted} - self._libraries if loader else ():
            self._libraries.add(library)
            constants = library.read_constants() if library.has_symbol(_NATIVE_READERS) else b""
            words = set(map(os.fsdecode, _NATIVE_NAME.findall(b"\0" + constants + b"\0")))
            prefixes = tuple(word for word in words if len(word) > 2 and word[-1] == "_")
            names = {word for word in words if word.isupper() or word in self._initial_values}
            names.update(name for name in self._initial_values if name.startswith(prefixes))
            self._read_names.update(filter(self._is_comparable, names - self._assigned_names))

    def _record_child_reads(self, event: str, arguments: tuple[Any, ...]) -> None:
        """`$NAME` in code that uses a shell counts at once, since the command may run late."""
        if event in COMMAND_INDICES:
            names = set(self._child_variables.list_command_names(arguments[COMMAND_INDICES[event]]))
        elif event == "exec" and _is_program_code(arguments[0]):
            text = " ".join(_iterate_shell_strings(arguments[0]))
            names = set(list_expanded_names(text.encode(errors="replace")))
        else:
            return
        self._read_names.update(filter(self._is_comparable, names - self._assigned_names))

    def _compute_digest(self, name: str) -> bytes:
        if (value := self._initial_values.get(name)) is None:
            return _UNSET
        data = os.fsencode(f"{name}={_URL_CREDENTIALS.sub('', value)}")
        return hashlib.blake2b(data, digest_size=8, key=self._key).digest()

    def _record_read(self, name: str, frame: FrameType) -> None:
        if type(name) is not str or name in self._read_names:
            return
        while frame.f_back and frame.f_globals.get("__name__") in _ACCESSOR_MODULES:
            frame = frame.f_back
        is_listed = name in self._listed_names
        self._listed_names.discard(name)
        if (name, frame.f_code, is_listed) in self._examined_reads:
            return
        self._examined_reads.add((name, frame.f_code, is_listed))
        # A copy of the whole environment, or a library's read, counts if the program has the name.
        is_parameter = self._is_comparable(name) and (
            (_is_program_frame(frame) and not is_listed) or _is_named_by_caller(name, frame)
        )
        if is_parameter and name not in self._assigned_names:
            self._read_names.add(name)


def _merge_digests(left: Digests, right: Digests) -> Digests:
    return {
        name: left[name] if left.get(name) == right.get(name) else _UNSET for name in left | right
    }


def _is_program_frame(frame: FrameType) -> bool:
    name = frame.f_globals.get("__name__")
    return is_program_module(name) and not is_installed(name)


def _is_program_code(code: object) -> bool:
    path = code.co_filename if isinstance(code, CodeType) else "<"
    return not (path.startswith("<") or is_system_path(path) or find_package(path))


def _is_named_by_caller(name: str, frame: FrameType | None) -> bool:
    """Return whether the program's running code has `name`, or a prefix such as "MODEL_"."""
    while frame is not None:
        if _is_program_frame(frame) and _has_constant(frame.f_code.co_consts, name):
            return True
        frame = frame.f_back
    return False


def _has_constant(value: object, name: str) -> bool:
    return any(
        text == name or (len(text) > 2 and text[-1] == "_" and name.startswith(text))
        for text in _iterate_strings(value)
    )


def _iterate_shell_strings(code: CodeType) -> Iterator[str]:
    """The first constant is the docstring, which may show a command line."""
    strings = list(
        _iterate_strings(tuple(x for x in code.co_consts[1:] if type(x) is not CodeType))
    )
    if "shell" in strings or not _SHELL_FUNCTIONS.isdisjoint(code.co_names):
        yield from strings
    for item in code.co_consts:
        if type(item) is CodeType:
            yield from _iterate_shell_strings(item)


def _iterate_strings(value: object) -> Iterator[str]:
    items = value.co_consts if isinstance(value, CodeType) else value
    if isinstance(items, str):
        yield items
    elif isinstance(items, tuple | frozenset):
        for item in items:
            yield from _iterate_strings(item)
