"""A rank's side of `outside_logs`: the descriptors that it keeps open on outside logs.

Temporary files that stay open are flushed in the same way.
"""

import fcntl
import os
from collections.abc import Collection, Mapping
from pathlib import Path

from tideover.errors import ProgramError
from tideover.output.open_files import OpenFileTracker, WritableFile, list_writable_files


class OpenLogs(OpenFileTracker):
    """Flushes the streams of the descriptors that the file monitor names."""

    def __init__(self) -> None:
        super().__init__(Path("/"))
        self._descriptors: Collection[int] = ()

    def flush_logs(self, descriptors: Collection[int]) -> None:
        """Flush `descriptors`. Raise `ProgramError` for a compressed stream."""
        self._descriptors = descriptors
        for file in self.flush_files() if descriptors else ():
            if file.descriptor in self._compressed_descriptors:
                raise ProgramError(
                    f"the compressed file {file.path!r} is open at a step boundary, so a fault "
                    "would corrupt it. Close it within the step, or name it with --ignore-file"
                )

    def _list_files(self) -> list[WritableFile]:
        return [file for file in list_writable_files("") if file.descriptor in self._descriptors]


def seek_to_end(descriptors: Collection[int]) -> None:
    """Continue restored files at their end. `OpenInputs` has the position of a readable one."""
    for descriptor in descriptors:
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_WRONLY:
            os.lseek(descriptor, 0, os.SEEK_END)


def reopen_logs(paths: Mapping[int, bytes]) -> None:
    """Make each descriptor append to its path in `paths`."""
    for descriptor, path in paths.items():
        if os.readlink(b"/proc/self/fd/%d" % descriptor) != path:
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
            # The filter exempts this `dir_fd`.
            replacement = os.open(path, flags | os.O_CREAT, 0o666, dir_fd=-1)
            os.dup2(replacement, descriptor, os.get_inheritable(descriptor))
            os.close(replacement)
            os.lseek(descriptor, 0, os.SEEK_END)
