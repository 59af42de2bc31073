"""The input files that are open at a step boundary, as a part of a rank's piece.

Every process of a rank has those that set-up and step 0 open. A file that a later step has opened
is opened again, and assigned to the variables that held it.
"""

import collections
import fcntl
import io
import os
import stat
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import xxhash

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.output.open_files import is_compressor
from tideover.rank.failures import DivergenceError
from tideover.rank.files.offsets import native_streams, python_streams
from tideover.rank.files.offsets.native_streams import NativeStream
from tideover.rank.files.offsets.pipe_streams import PipeStreams
from tideover.rank.files.offsets.python_streams import OpenArguments, StreamPosition
from tideover.rank.files.offsets.stream_variables import (
    Binding,
    StreamVariables,
    VariableName,
    find_line_number,
)
from tideover.rank.files.scope import FileScope
from tideover.rank.messages import RankSpecification
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.system_calls import scan_directory

# Equal in all processes of a rank: the file's name, its holder, and an index among such streams.
_StreamKey = tuple[bytes, str, int]
_OUTPUT_PREFIX = b"\0output/"
_CONTEXT_BYTES = 4096


class _Descriptor(NamedTuple):
    number: int
    inode: int
    path: bytes
    is_writable: bool


class _SavedInput(msgspec.Struct, frozen=True):
    """`is_required`: steps cannot continue without this stream. `arguments` can reopen it.

    `context_digest` covers the `_CONTEXT_BYTES` that precede the position of a sequential reader,
    or `context_offset` if the position is no offset in the file.
    """

    key: _StreamKey
    position: StreamPosition
    is_required: bool
    arguments: OpenArguments | None
    bindings: list[Binding]
    field_names: list[str] | None
    context_digest: int | None = None
    context_offset: int | None = None
    line_number: int = -1  # Of its CSV reader.


class _SavedInputs(msgspec.Struct, frozen=True):
    """`cleared_names` are the variables that held a stream after step 0, and are None now.

    `setup_paths` are the inputs that were open after step 0 of the job `job_id`.
    """

    inputs: list[_SavedInput]
    cleared_names: list[VariableName]
    job_id: str | None = None
    setup_paths: list[bytes] = []


@dataclass
class _Input:
    """A Python stream, of which it has only a weak reference, or a native one."""

    descriptor: _Descriptor
    get_stream: Callable[[], Any] = lambda: None
    native: NativeStream | None = None
    bindings: list[Binding] = field(default_factory=list)
    get_dict_reader: Callable[[], Any] = lambda: None
    is_in_iterator: bool = False


class OpenInputs:
    """Create it before the program's first line. See `FileScope` for `arguments`."""

    def __init__(self, specification: RankSpecification, arguments: Sequence[str]) -> None:
        self._scope = FileScope(arguments, [Path(specification.staging_directory)])
        self._strict_scope = self._scope.exclude([], [], specification.ignored_files)
        self._job_id = specification.job_id
        self._is_strict = Check.FILES not in specification.ignored_checks
        output_directory = specification.output_directory
        self._output_prefix = os.path.join(os.path.realpath(os.fsencode(output_directory)), b"")
        self._roots: tuple[object, object] = (None, None)
        self._runtime_descriptors: set[_Descriptor] = set()
        self._runtime_descriptors = set(self._list_descriptors())
        self._pipes = PipeStreams()
        self._descriptors: list[_Descriptor] = []
        self._python_inputs: list[_Input] = []
        self._bound_streams: weakref.WeakSet[Any] = weakref.WeakSet()
        self._native_descriptors: list[_Descriptor] = []
        self._fortran_units: dict[int, NativeStream] = {}
        self._unnamed_inodes: set[int] = set()
        self._setup_offsets: dict[_StreamKey, int] = {}
        self._setup_keys: set[_StreamKey] = set()
        self._setup_names: list[VariableName] = []
        self._cleared_names: list[VariableName] = []
        self._is_initially_none: dict[VariableName, bool] = {}

    def start(self, advance: object, state: object) -> list[bytes]:
        """End set-up. Return the paths of the open files that it has not read to their end."""
        self._roots = advance, state
        self._unnamed_inodes = {
            item.inode
            for item in self._list_descriptors()
            if item.is_writable or self._scope.is_temporary(item.path)
        }
        inputs = self._find_inputs()
        self._setup_offsets = {key: _get_file_offset(item) for key, item in inputs.items()}
        return [item.descriptor.path for item in inputs.values() if not _is_at_end(item)]

    def finish_setup(self) -> None:
        """Call after step 0."""
        self._pipes.finish_setup()
        inputs = self._find_inputs()
        self._setup_keys = set(inputs)
        self._setup_names = [binding.name for item in inputs.values() for binding in item.bindings]
        variables = StreamVariables(*self._roots)
        self._is_initially_none = {name: item is None for name, item in variables.values.items()}

    def release_program(self) -> None:
        """Drop the references to the program's objects."""
        self._roots = (None, None)

    def save(self) -> bytes:
        """Return the positions. Raise `DivergenceError` if another process could not use them."""
        if self._is_strict and (stream := self._pipes.find_read_stream()):
            raise DivergenceError(
                f"steps read the pipe {stream!r}, which is open since set-up, and a restore could "
                "not continue at the same position. Read a file instead, or read and close the "
                "pipe within one step"
            )
        inputs = (self._save_input(key, item) for key, item in self._find_inputs().items())
        saved = _SavedInputs(
            list(filter(None, inputs)), self._cleared_names, self._job_id, self._list_setup_paths()
        )
        return msgspec.msgpack.encode(saved)

    def restore(self, data: bytes, *, is_import: bool = False) -> None:
        """Return to a result of `save`. Call after all other variables are restored."""
        if not data:  # The piece is from version 0.1.0.
            return
        saved = msgspec.msgpack.decode(data, type=_SavedInputs)
        self._descriptors = []  # Variables may have changed.
        inputs = self._find_inputs()
        if not (inputs or saved.inputs):
            return
        if is_import if saved.job_id is None else saved.job_id != self._job_id:
            self._check_import(saved, inputs)
        variables, saved_keys = StreamVariables(*self._roots), {item.key for item in saved.inputs}
        # The assignments below must not close a stream that another variable is about to get.
        streams = {key: item.get_stream() for key, item in inputs.items()}
        for key in inputs.keys() - saved_keys:
            self._discard_input(key, inputs[key], variables)
        for name in saved.cleared_names:
            variables.assign(name, None)
        for item in saved.inputs:
            if item.key in inputs and (native := inputs[item.key].native):
                if native.seek:
                    native.seek(int(item.position.offset))
            else:
                self._restore_stream(item, streams.get(item.key), variables)
        self._descriptors = []

    def _list_setup_paths(self) -> list[bytes]:
        return sorted({key[0] for key in self._setup_keys if _is_named_input(key)})

    def _check_import(self, saved: _SavedInputs, inputs: dict[_StreamKey, _Input]) -> None:
        """Raise `ProgramError` unless another job's positions apply to this program's inputs."""
        own_paths, source_paths = set(self._list_setup_paths()), set(saved.setup_paths)
        if saved.job_id is None:  # Earlier pieces do not say which inputs set-up had opened.
            source_paths = {item.key[0] for item in saved.inputs if _is_named_input(item.key)}
        for item in (item for item in saved.inputs if _is_named_input(item.key)):
            path = os.path.join(self._scope.working_prefix, item.key[0])
            is_reopened = item.key[0] not in own_paths and (item.is_required or item.bindings)
            if is_reopened and source_paths - own_paths and own_paths - source_paths:
                replacement = os.fsdecode(min(own_paths - source_paths))
                raise self._create_import_error(path, f"set-up now opens {replacement!r}")
            is_comparable = item.context_digest is not None and os.path.exists(path)
            if is_comparable and self._is_checked(path):
                with open(path, "rb") as file:
                    offset = item.context_offset or int(item.position.offset)
                    if _hash_context(file.fileno(), offset) != item.context_digest:
                        raise self._create_import_error(path, "the data before it has changed")
        for key, each in inputs.items():
            if each.is_in_iterator and key[0] in own_paths - source_paths:
                raise self._create_import_error(each.descriptor.path, "the source did not read it")

    def _create_import_error(self, path: bytes, reason: str) -> ProgramError:
        return ProgramError(
            f"--restart-from cannot continue {self._scope.describe(path)} at the source's "
            f"position: {reason}. Use the source's input, or read the new one in set-up, or open "
            "it within each step"
        )

    def _save_input(self, key: _StreamKey, item: _Input) -> _SavedInput | None:
        stream, is_late = item.get_stream(), key not in self._setup_keys
        if (position := _get_position(item)) is None:
            has_moved = _get_file_offset(item) != self._setup_offsets.get(key, 0)
            if has_moved or not (item.native or _is_at_end(item)):
                reader = (
                    "a C++ stream, or one of two Fortran units"
                    if item.native
                    else type(stream).__name__
                )
                self._refuse(item, f"its reader ({reader}) conceals the position")
            return None
        arguments = None
        if item.bindings and not item.is_in_iterator and key[0]:
            arguments = python_streams.get_open_arguments(stream)
        # Libraries keep archives and mapped files open, and seek in them before each read.
        is_sequential = item.is_in_iterator or bool(item.bindings) or _is_text(stream)
        if item.native:
            is_sequential = position.offset != "0" and not _is_mapped(item.descriptor.path)
        is_required = is_sequential and not _is_at_end(item)
        if is_late and is_required and arguments is None:
            self._refuse(item, "a later step opened it, and an iterator or native code holds it")
        field_names = getattr(item.get_dict_reader(), "_fieldnames", None)
        digest = context_offset = None
        if is_sequential and _is_named_input(key):
            # A decompressor or a decoder has read beyond its position.
            is_compressed = is_compressor(type(getattr(stream, "buffer", stream)))
            if is_compressed or int(position.offset) > os.fstat(item.descriptor.number).st_size:
                context_offset = _get_file_offset(item)
            digest = _hash_context(item.descriptor.number, context_offset or int(position.offset))
        return _SavedInput(
            key,
            position,
            is_required,
            arguments,
            item.bindings,
            field_names,
            digest,
            context_offset,
            find_line_number(stream, item.bindings),
        )

    def _is_checked(self, path: bytes) -> bool:
        return self._is_strict and not self._strict_scope.is_excluded(path)

    def _refuse(self, item: _Input, reason: str) -> None:
        if self._is_checked(path := item.descriptor.path):
            raise DivergenceError(
                f"{self._scope.describe(path)} is open across steps, and a restore could not "
                f"continue reading it at the same position: {reason}. Open it with open() and keep "
                "it in a variable, or keep the position in the state and seek to it in each "
                f"step{self._scope.describe_exemption(path)}"
            )

    def _discard_input(self, key: _StreamKey, item: _Input, variables: StreamVariables) -> None:
        """The piece's process had closed the stream, or had not opened it yet."""
        stream = item.get_stream()
        if not isinstance(stream, io.IOBase):
            return
        if item.is_in_iterator and key in self._setup_keys:
            stream.seek(0, os.SEEK_END)
        elif item.is_in_iterator:
            raise self._create_relaunch_error(item.descriptor.path)
        elif item.bindings:
            stream.close()
        for binding in item.bindings:
            if binding.name not in self._is_initially_none:
                variables.delete(binding.name)
            elif self._is_initially_none[binding.name]:
                variables.assign(binding.name, None)

    def _restore_stream(self, item: _SavedInput, stream: Any, variables: StreamVariables) -> None:
        name = item.key[0]
        path = os.path.join(self._scope.working_prefix, name)
        if name.startswith(_OUTPUT_PREFIX):
            path = self._output_prefix + name.removeprefix(_OUTPUT_PREFIX)
        is_reopened = stream is None
        if is_reopened and item.arguments is None:
            if item.is_required and item.key in self._setup_keys:
                raise self._create_relaunch_error(path)
            return
        if item.arguments and is_reopened:
            if not (item.is_required or os.path.exists(path)):
                return
            stream = python_streams.open_stream(path, item.arguments)
        python_streams.set_position(stream, item.position)
        are_bound = [
            variables.bind(binding, stream, item.field_names, item.line_number)
            for binding in item.bindings
        ]
        if is_reopened and item.is_required and not any(are_bound) and self._is_checked(path):
            raise DivergenceError(
                f"{self._scope.describe(path)} was open at the checkpoint, in an object that a "
                "step created outside the state. Keep the file in a global variable, or in an "
                f"object that set-up creates{self._scope.describe_exemption(path)}"
            )

    def _create_relaunch_error(self, path: bytes) -> RelaunchRequiredError:
        return RelaunchRequiredError(
            f"a step has opened or closed {self._scope.describe(path)} since the checkpoint"
        )

    def _find_inputs(self) -> dict[_StreamKey, _Input]:
        descriptors = self._list_descriptors()
        streams = (item.get_stream() for item in self._python_inputs)
        if descriptors != self._descriptors or any(map(python_streams.is_closed, streams)):
            self._descriptors = descriptors
            self._find_readers()
        if not descriptors:
            return {}
        inputs = list(self._python_inputs)
        natives = native_streams.find_c_streams([item.number for item in self._native_descriptors])
        for item in self._native_descriptors:
            native = self._fortran_units.get(item.number) or natives.get(item.number)
            if native or not item.is_writable:
                native = native or native_streams.create_plain_stream(item.number)
                inputs.append(_Input(item, native=native))
        counts: collections.Counter[tuple[bytes, str]] = collections.Counter()
        keyed_inputs = {}
        for each in sorted(inputs, key=lambda item: item.descriptor):
            group = self._get_name(each.descriptor), self._describe_holder(each)
            keyed_inputs[(*group, counts[group])] = each
            counts[group] += 1
        return keyed_inputs

    def _describe_holder(self, item: _Input) -> str:
        """Tell the streams of one file apart, by something that opening a further one keeps."""
        if item.native or item.is_in_iterator:
            return "native" if item.native else "iterator"
        names = [binding.name for binding in item.bindings]
        return repr(next(filter(self._setup_names.__contains__, names), names[0] if names else ""))

    def _find_readers(self) -> None:
        """Visit every object, which is necessary only after a file was opened or closed."""
        descriptors = {item.number: item for item in self._descriptors}
        streams = python_streams.find_streams(descriptors) if descriptors else []
        self._python_inputs = []
        if streams or self._setup_names:
            variables = StreamVariables(*self._roots)
            values = variables.values
            self._cleared_names = [
                name for name in self._setup_names if values.get(name, 0) is None
            ]
        for number, stream in streams:
            bindings = variables.list_bindings(stream)
            item = _Input(descriptors[number], weakref.ref(stream), None, bindings)
            item.is_in_iterator = variables.is_in_iterator(stream)
            if bindings:
                self._bound_streams.add(stream)
            elif stream in self._bound_streams and not item.is_in_iterator:
                continue  # The program has dropped it, and garbage or a traceback keeps it open.
            for binding in filter(lambda each: each.is_dict_reader, bindings):
                item.get_dict_reader = weakref.ref(values[binding.name])
            self._python_inputs.append(item)
        owned = {descriptors[number] for number, _ in streams}
        self._native_descriptors = []
        for each in self._descriptors:
            others = (other.number for other in owned if other.inode == each.inode)
            if not (
                each in owned
                or native_streams.has_random_access_format(each.number)
                or any(native_streams.is_duplicate(each.number, other) for other in others)
            ):
                self._native_descriptors.append(each)
        numbers = {item.number for item in self._native_descriptors}
        self._fortran_units = native_streams.find_fortran_units(numbers)

    def _list_descriptors(self) -> list[_Descriptor]:
        with scan_directory("/proc/self/fd") as entries:
            numbers = sorted(int(entry.name) for entry in entries)
        descriptors = []
        for number in numbers:
            try:
                status = os.fstat(number)
                if number <= 2 or not stat.S_ISREG(status.st_mode):
                    continue
                path = os.readlink(b"/proc/self/fd/%d" % number).removesuffix(b" (deleted)")
                flags = fcntl.fcntl(number, fcntl.F_GETFL)
            except OSError:  # Closed since the listing.
                continue
            if path.startswith(b"/memfd:") or flags & (os.O_WRONLY | os.O_APPEND | os.O_PATH):
                continue
            item = _Descriptor(number, status.st_ino, path, bool(flags & os.O_RDWR))
            is_output = path.startswith(self._output_prefix)
            is_input = not item.is_writable if is_output else self._scope.includes(path)
            if is_input and item not in self._runtime_descriptors:
                descriptors.append(item)
        return descriptors

    def _get_name(self, descriptor: _Descriptor) -> bytes:
        """Return an empty name for set-up's temporary files, whose paths differ by process."""
        if descriptor.path.startswith(self._output_prefix):
            return _OUTPUT_PREFIX + descriptor.path.removeprefix(self._output_prefix)
        if descriptor.inode in self._unnamed_inodes:
            return b""
        return descriptor.path.removeprefix(self._scope.working_prefix)


def _is_named_input(key: _StreamKey) -> bool:
    return bool(key[0]) and not key[0].startswith(_OUTPUT_PREFIX)


def _hash_context(descriptor: int, offset: int) -> int | None:
    """Return None if the file ends before `offset`."""
    if offset > os.fstat(descriptor).st_size:
        return None
    byte_count = min(offset, _CONTEXT_BYTES)
    return xxhash.xxh3_64_intdigest(os.pread(descriptor, byte_count, offset - byte_count))


def _get_position(item: _Input) -> StreamPosition | None:
    if item.native:
        return StreamPosition(str(item.native.tell())) if item.native.seek else None
    return python_streams.get_position(item.get_stream())


def _get_file_offset(item: _Input) -> int:
    return os.lseek(item.descriptor.number, 0, os.SEEK_CUR)


def _is_at_end(item: _Input) -> bool:
    """Return whether nothing is left in the file or a buffer, as far as that is known."""
    size = os.fstat(item.descriptor.number).st_size
    if (position := _get_position(item)) is None:
        stream = item.get_stream()
        is_drained = not (getattr(stream, "charbuffer", True) or stream.linebuffer)
        return is_drained and _get_file_offset(item) >= size
    return int(position.offset) == size and position.read_ahead is None


def _is_text(stream: object) -> bool:
    return isinstance(stream, io.TextIOBase)


def _is_mapped(path: bytes) -> bool:
    return path + b"\n" in Path("/proc/self/maps").read_bytes()
