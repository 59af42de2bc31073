"""Continues the files that set-up has opened where the source's steps have left them."""

import functools
import os
from typing import Any

from tideover.errors import ProgramError
from tideover.job import open_files
from tideover.job.file_replacement import UsedPaths
from tideover.job.open_files import Descriptor
from tideover.job.records import OpenFile
from tideover.support.console import print_message
from tideover.support.libc import flush_streams

_WRITING_METHOD_NAMES = ("write", "writelines", "flush", "fileno", "tell", "seek")


class FileContinuation:
    """Flushes set-up's open files, and pairs each with the source's that set-up opened there.

    With `keeps_files_open`, an output that the source's steps have closed goes on at its end.
    """

    def __init__(self, saved_files: list[OpenFile], *, keeps_files_open: bool) -> None:
        self._reopened_paths: set[bytes] = set()
        if keeps_files_open:
            self._reopened_paths = {item.path for item in saved_files if item.is_closed}
            saved_files = [item for item in saved_files if not item.is_closed]
        self._objects, self._saved_files = open_files.find_file_objects(), saved_files
        descriptors = open_files.list_descriptors()
        for item in descriptors:
            if item.is_writable and item.number in self._objects:
                self._objects[item.number].flush()
        flush_streams()
        self._unpaired: list[Descriptor] = []
        self._unpaired_files = list(saved_files)
        self._pairs: list[tuple[Descriptor, OpenFile]] = []
        for own in open_files.omit_structured_files(descriptors):
            for index, saved in enumerate(self._unpaired_files):
                path = saved.initial_path or saved.path
                if (own.path, own.is_writable) == (path, saved.is_writable):
                    self._pairs.append((own, self._unpaired_files.pop(index)))
                    break
            else:
                self._unpaired.append(own)
        self.has_pending_bytes = any(item.pending_writes for item in saved_files)

    def check_inputs(self) -> None:
        """Raise `ProgramError` if another input may stand for one that the steps were reading."""
        own_paths = [item.path for item in self._unpaired if not item.is_writable]
        for saved in self._unpaired_files if own_paths else ():
            is_advanced = saved.is_advanced
            if is_advanced is None:
                is_advanced = saved.has_file_object and saved.position > 0
            if (is_advanced or saved.is_closed) and not saved.is_writable:
                raise ProgramError(
                    "the steps of the source of --restart-from were reading "
                    f"{os.fsdecode(saved.initial_path or saved.path)}, but this program has opened "
                    f"{', '.join(map(os.fsdecode, own_paths))}. Keep the input's path, or pass "
                    "--fresh --state-only to read on from where set-up has left it"
                )

    def list_used_paths(self) -> UsedPaths:
        """Return the shared files whose inodes matter to this rank."""
        outputs = [own for own in self._unpaired if own.is_writable and own.is_shared]
        pairs = [(own, saved) for own, saved in self._pairs if own.is_shared and own.is_named]
        return UsedPaths(
            [own.path for own in outputs if own.is_named],
            [own.path for own in outputs if own.is_named and not own.flags & os.O_APPEND],
            [own.path for own, saved in pairs if saved.is_named and own.path == saved.path],
            [own.path for own, saved in pairs if not saved.is_named],
            sorted(open_files.list_mapped_paths()),
        )

    def write_pending_bytes(self) -> None:
        """Call once the files are the source's."""
        for file in self._saved_files:
            for offset, data in file.pending_writes:
                with open(file.path, "ab" if offset is None else "r+b") as stream:
                    if offset is not None:
                        stream.seek(offset)
                    stream.write(data)

    def restore_positions(self) -> None:
        """Call once all ranks have written their pending bytes."""
        for own in self._unpaired:
            if own.is_writable and own.path in self._reopened_paths and own.number in self._objects:
                self._objects[own.number].seek(0, os.SEEK_END)
        for own, saved in self._pairs:
            stream = self._objects.get(own.number)
            if saved.is_closed_last and stream is not None and own.is_shared:
                _close_until_written(stream, own)
                continue
            if saved.is_closed and stream is not None:
                print_message(
                    f"a step of the source has closed {os.fsdecode(own.path)}, so it is closed "
                    "here too; with --fresh --state-only it stays open"
                )
                stream.close()
                continue
            if own.is_shared and saved.is_named and not saved.is_closed:
                _reopen_descriptor(own, saved.path)
            elif own.is_writable:  # It has only set-up's bytes.
                continue
            if saved.is_advanced is False and not own.is_writable:  # The input may be a new one.
                continue
            if stream is None:
                os.lseek(own.number, saved.position, os.SEEK_SET)
                continue
            stream.seek(0, os.SEEK_END)  # It drops what set-up has read ahead.
            stream.seek(0 if saved.counts_characters else saved.position)
            if saved.counts_characters:
                open_files.skip_characters(stream, saved.position)


def _close_until_written(stream: Any, own: Descriptor) -> None:
    """Close `stream`, but have its next use for writing continue it at the file's end.

    The source's last step has closed it, either for good or because it was the last. Only in the
    second case can a correct program write to it again.
    """
    raw = open_files.get_raw_file(stream)
    name, mode = raw.name, raw.mode

    def reopen_and_call(method_name: str, *arguments: Any) -> Any:
        for item in _WRITING_METHOD_NAMES:
            vars(stream).pop(item, None)
        if raw.closed and os.path.isfile(own.path):
            raw.__init__(os.open(own.path, own.flags), mode)
            raw.name = name
            vars(raw).pop("__IOBase_closed", None)  # `flush` would still raise.
            stream.seek(0, os.SEEK_END)
        return getattr(stream, method_name)(*arguments)

    print_message(
        f"the source's last step has closed {os.fsdecode(own.path)}; it is opened again if a step "
        "writes to it, and with --fresh --state-only it stays open"
    )
    raw.close()  # The layers above it keep their settings.
    for item in _WRITING_METHOD_NAMES:
        setattr(stream, item, functools.partial(reopen_and_call, item))


def _reopen_descriptor(own: Descriptor, path: bytes) -> None:
    """Make `own` refer to the file `path`, unless it does."""
    if os.path.samestat(os.fstat(own.number), os.stat(path)):
        return
    descriptor = os.open(path, own.flags)
    os.lseek(descriptor, os.lseek(own.number, 0, os.SEEK_CUR), os.SEEK_SET)
    os.dup2(descriptor, own.number, os.get_inheritable(own.number))
    os.close(descriptor)
