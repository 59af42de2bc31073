"""Compares a rank's open files with those that it had after set-up."""

import gc
import os
import weakref
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from tideover.job import open_files
from tideover.job.open_files import Descriptor
from tideover.job.records import OpenFile
from tideover.state.modules import list_library_prefixes


class _InitialFile(NamedTuple):
    descriptor: Descriptor
    file: OpenFile
    is_variable: bool  # A variable of the program holds its file object.
    is_mapped: bool


class InitialFiles:
    """The open files after set-up. `has_object` tells whether a variable reaches an object."""

    def __init__(self, has_object: Callable[[object], bool]) -> None:
        if gc.isenabled() and open_files.list_descriptors():
            gc.collect()  # An unreachable file object would count as closed by a step.
        descriptors = [
            item
            for item in open_files.list_descriptors()
            if not open_files.is_structured_file(item)
        ]
        objects = open_files.find_file_objects() if descriptors else {}
        mapped_paths = open_files.list_mapped_paths() if descriptors else set()
        self._files = [
            _InitialFile(
                item,
                replace(file, pending_writes=[]),
                file.has_file_object and has_object(objects.get(item.number)),
                not file.has_file_object and item.path in mapped_paths,
            )
            for item, file in zip(descriptors, open_files.describe_files(descriptors), strict=True)
        ]
        self._unread_stdin = open_files.count_unread_stdin()
        self._outputs = {
            item.descriptor.number: weakref.ref(objects[item.descriptor.number])
            for item in self._files
            if item.is_variable and item.descriptor.is_writable
        }
        self._step = 0
        self._closing_steps: dict[int, int] = {}  # By descriptor: the step count after its close.

    def note_step(self, step: int) -> None:
        """The rank has completed `step` steps."""
        self._step = step
        for number, reference in self._outputs.items():
            try:
                is_closed = (stream := reference()) is None or stream.closed
            except ValueError:  # It is detached.
                continue
            if is_closed:
                self._closing_steps.setdefault(number, step)
            else:
                self._closing_steps.pop(number, None)

    def update_identities(self) -> None:
        """Take the files that the descriptors have now for those of set-up."""
        identities = {item.number: item.identity for item in open_files.list_descriptors()}
        for index, item in enumerate(self._files):
            if identity := identities.get(item.descriptor.number):
                descriptor = item.descriptor._replace(identity=identity)
                self._files[index] = item._replace(descriptor=descriptor)

    def may_have_read_stdin(self) -> bool:
        """Return False if standard input is no pipe, or provably has what it had after set-up."""
        if self._unread_stdin == (0, 0):
            return False
        return self._unread_stdin is None or open_files.count_unread_stdin() != self._unread_stdin

    def find_changes(self) -> tuple[list[OpenFile], list[str]]:
        """Return what an import continues, and the names of what it cannot.

        Raises:
            ProgramError: A NetCDF or HDF5 file is open for writing.
        """
        descriptors = open_files.omit_structured_files(open_files.list_descriptors())
        pairs, mapped_paths = self._pair_descriptors(descriptors), open_files.list_mapped_paths()
        prefixes = list_library_prefixes() if descriptors or self._files else ()
        descriptors = [
            item for item in descriptors if item.number in pairs or not _is_software(item, prefixes)
        ]
        log_numbers = open_files.list_appending_log_descriptors()
        files, shared_files, names = [], [], []
        for item, file in zip(descriptors, open_files.describe_files(descriptors), strict=True):
            is_output = item.is_shared and item.is_named
            shared_files += [file] * is_output
            if initial := pairs.get(item.number):
                names += _compare_file(item, file, initial)
                files.append(file if is_output else replace(file, pending_writes=[]))
                continue
            files += [file] * (is_output and item.is_writable)  # Its buffer belongs to the file.
            if is_output and item.number in log_numbers:
                continue
            if file.has_file_object or item.path not in mapped_paths:
                names.append(f"the file {os.fsdecode(item.path)}, which a step has opened")
        paired_numbers = {item.descriptor.number for item in pairs.values()}
        for initial in self._files:
            item = initial.descriptor
            if item.number in paired_numbers or _is_software(item, prefixes) or initial.is_mapped:
                continue
            if initial.is_variable and item.is_named:
                is_last = self._closing_steps.get(item.number) == self._step
                files.append(replace(initial.file, is_closed=True, is_closed_last=is_last))
                continue
            names.append(f"the file {os.fsdecode(item.path)}, which a step has closed")
            if item.is_writable and item.is_shared and os.path.isfile(item.path):
                # After --state-only, set-up's descriptor must not overwrite the records.
                files.append(OpenFile(item.path, True, os.path.getsize(item.path)))
        return files, names + open_files.list_native_outputs(shared_files)

    def _pair_descriptors(self, descriptors: list[Descriptor]) -> dict[int, _InitialFile]:
        """Return, by number, those that are still open, or open again at their path."""
        pairs: dict[int, _InitialFile] = {}
        remaining = {item.descriptor.number: item for item in self._files}
        for get_key in _KEY_FUNCTIONS:
            candidates: dict[object, list[int]] = {}
            for number, file in remaining.items():
                candidates.setdefault(get_key(file.descriptor), []).append(number)
            for item in descriptors:
                if item.number not in pairs and (numbers := candidates.get(get_key(item))):
                    pairs[item.number] = remaining.pop(numbers.pop(0))
        return pairs


# A restore changes the identity of a file outside the sandbox's file system, but not its number.
_KEY_FUNCTIONS: tuple[Callable[[Descriptor], object], ...] = (
    lambda item: (item.number, item.flags, item.identity),
    lambda item: (item.number, item.flags, item.path),
    lambda item: (item.flags, item.path),
)


def _is_software(descriptor: Descriptor, library_prefixes: tuple[bytes, ...]) -> bool:
    """A library outside the read-only mounts has files too, such as matplotlib's fonts."""
    is_in_library = descriptor.path.startswith(library_prefixes)
    return descriptor.is_installed or (is_in_library and not descriptor.is_writable)


def _compare_file(descriptor: Descriptor, file: OpenFile, initial: _InitialFile) -> list[str]:
    """Add the differences from `initial` to `file`. Name those that no import can continue."""
    old, old_file = initial.descriptor, initial.file
    file.is_advanced = (file.position, file.counts_characters) != (
        old_file.position,
        old_file.counts_characters,
    )
    name = f"the file {os.fsdecode(old.path)}"
    if descriptor.is_shared and descriptor.is_named:
        file.initial_path = old.path if old.path != descriptor.path else None
        return [f"{name}, which a step has renamed"] * bool(file.initial_path and initial.is_mapped)
    file.path, file.is_named = old.path, descriptor.is_named
    # The import has neither a temporary nor a removed file, so it must have set-up's bytes.
    is_moved = descriptor.is_named and descriptor.path != old.path
    is_written = descriptor.mtime_ns != old.mtime_ns and (old.is_writable or old.is_shared)
    if is_moved or is_written or (file.is_advanced and descriptor.is_writable):
        return [f"{name}, which is temporary or removed"]
    return []
